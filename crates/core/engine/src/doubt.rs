//! Profit that the other side may not be able to pay.
//!
//! Beside its mark, each market has a *settled value* for a lot. One rule keeps the venue whole:
//!
//! > With every market at its settled value, and all funding paid, no account has negative equity.
//!
//! A seal moves the settled values to the marks wherever that keeps the rule, which is nearly always. Elsewhere the
//! market is *unsettled*, and what its winners have gained since is *in doubt*. Nothing else can break the rule:
//!
//! - Funding moves the settled value by what it charges a lot.
//! - Initial margin holds back the distance between the two, and a closing trade may not spend profit in doubt.
//! - Deleveraging closes between the two, and charges neither side more than it has.
//!
//! So a deficit can always be made up from profit in doubt, in the markets that moved. Nobody may add to the winning side
//! of an unsettled market, so those who give that profit back are those who made it.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, MarketId, Side};

use crate::Engine;
use crate::account::{Position, Standing};
use crate::ledger::Ledger;
use crate::limits::SETTLING_STEPS;
use crate::market::{BILLION, Market, Markets};

/// What a market's profit is measured from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Basis {
    /// What a lot is worth at the last mark that all its holders could pay for, plus the funding since. It is in
    /// billionths of the smallest unit of money, as funding is.
    Settled(i128),
    /// Under rules 2, its recent marks, and for each side whether the profit since is in doubt.
    RecentMarks([bool; 2]),
}

/// Rules 2 stored two booleans, so no market of theirs begins with this.
const SETTLED_TAG: u8 = 2;

impl Basis {
    pub fn at(worth: i128) -> Self {
        Self::Settled(worth * BILLION)
    }
}

impl BorshSerialize for Basis {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Settled(value) => (SETTLED_TAG, value).serialize(writer),
            Self::RecentMarks(sides) => sides.serialize(writer),
        }
    }
}

impl BorshDeserialize for Basis {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u8::deserialize_reader(reader)? {
            SETTLED_TAG => Self::Settled(i128::deserialize_reader(reader)?),
            longs => Self::RecentMarks([bool::try_from_slice(&[longs])?, bool::deserialize_reader(reader)?]),
        })
    }
}

impl Market {
    /// How far a lot's worth lies above its settled value, in billionths.
    #[inline]
    pub fn unsettled_move(&self) -> i128 {
        if let Basis::Settled(billionths) = self.basis { self.worth() * BILLION - billionths } else { 0 }
    }

    /// The side that has gained by that.
    pub fn winners(&self) -> Option<Side> {
        [Side::Buy, Side::Sell].into_iter().find(|side| i128::from(side.sign()) * self.unsettled_move() > 0)
    }

    /// What a position of `lots` has gained by it, rounded down. A loss is negative.
    #[inline]
    pub fn unsettled_gain(&self, lots: i64) -> i128 {
        (i128::from(lots) * self.unsettled_move()).div_euclid(BILLION)
    }

    /// What is in doubt of a position of `lots`.
    #[inline]
    pub fn doubt(&self, lots: i64) -> i128 {
        match self.basis {
            Basis::Settled(_) if self.is_unsettled => self.unsettled_gain(lots).max(0),
            _ => i128::from(lots.abs()) * self.doubt_v2(if lots > 0 { Side::Buy } else { Side::Sell }),
        }
    }
}

impl Position {
    /// What it has lost since its market was settled, or 0.
    pub fn unsettled_loss(&self, market: &Market) -> i128 {
        (-market.unsettled_gain(self.lots)).max(0)
    }
}

impl Ledger {
    /// `standing` without the account's profit that is in doubt, in the markets that `counts` picks.
    pub fn without_doubt(
        &self,
        markets: &Markets,
        account: AccountId,
        standing: Standing,
        counts: impl Fn(MarketId) -> bool,
    ) -> Standing {
        let positions = self.open_positions(account).map(|(_, position)| position);
        let in_doubt: i128 = positions
            .filter(|position| counts(position.market))
            .map(|it| markets[it.market].doubt(it.lots))
            .sum();
        Standing { equity: standing.equity - in_doubt, ..standing }
    }
}

impl Engine {
    /// Settles every market that can be. One that may hold a bankrupt loser can't. Nor can one with a loser that needs
    /// profit in doubt to pay, and so on. If the budget ends before that search does, none is settled.
    ///
    /// Returns the losers of the second kind, if they wait only for markets that cannot liquidate.
    pub(crate) fn settle_markets(&mut self) -> BTreeSet<AccountId> {
        let (markets, index) = (&self.markets, &mut self.ledger.risk_index);
        index.catch_up(usize::MAX);
        let moved: Vec<(&Market, Side)> =
            markets.table.iter().filter_map(|market| Some((market, market.winners()?.opposite()))).collect();
        let with_bankrupt =
            moved.iter().filter(|&&(market, losers)| index.may_hold_bankrupt_on(market, losers));
        let mut held: BTreeSet<MarketId> = with_bankrupt.map(|(market, _)| market.id).collect();
        let is_passing = held.iter().any(|&market| self.liquidates_in(market));

        let (mut steps, mut waiting) = (self.budget(SETTLING_STEPS), BTreeSet::new());
        while held.len() < moved.len() {
            match self.find_unpayable(&held, &mut steps) {
                None => held.extend(moved.iter().map(|(market, _)| market.id)),
                Some(losses) if losses.is_empty() => break,
                Some(losses) => {
                    held.extend(losses.iter().map(|&(_, market)| market));
                    waiting.extend(losses.iter().map(|&(account, _)| account).filter(|_| !is_passing));
                }
            }
        }
        for id in self.markets.ids() {
            let (market, is_unsettled) = (&self.markets[id], held.contains(&id));
            let basis = if is_unsettled { market.basis } else { Basis::at(market.worth()) };
            if (market.basis, market.is_unsettled) != (basis, is_unsettled) {
                self.markets.change(id, |market| (market.basis, market.is_unsettled) = (basis, is_unsettled));
            }
        }
        waiting
    }

    /// The losing positions, outside the markets in `held`, of the accounts that would have negative equity if all
    /// other markets were settled. `None` if `steps` run out. The risk index must have caught up.
    fn find_unpayable(
        &self,
        held: &BTreeSet<MarketId>,
        steps: &mut usize,
    ) -> Option<Vec<(AccountId, MarketId)>> {
        let withheld =
            |market: &Market, lots| if held.contains(&market.id) { market.unsettled_gain(lots) } else { 0 };
        let mut at_risk = BTreeSet::new();
        for market in self.markets.table.iter() {
            for side in [Side::Buy, Side::Sell] {
                let least = i128::from(side.sign()) * market.worth() + withheld(market, -side.sign())
                    - self.debtors().most_owed(market, side);
                for account in self.ledger.risk_index.at_risk(market.id, side, least) {
                    if at_risk.insert(account) {
                        *steps = steps.checked_sub(self.ledger.open_positions(account).count())?;
                    }
                }
            }
        }
        let mut losses = Vec::new();
        for account in at_risk {
            let positions =
                || self.ledger.open_positions(account).map(|(_, it)| (it, &self.markets[it.market]));
            let equity = self.ledger.appraise(&self.markets, account).equity
                - self.debtors().owed_by(account, &self.ledger, &self.markets)
                - positions().map(|(it, market)| withheld(market, it.lots)).sum::<i128>();
            if equity < 0 {
                let lost = positions().filter(|&(it, market)| it.unsettled_loss(market) > 0);
                losses.extend(lost.map(|(it, _)| (account, it.market)).filter(|it| !held.contains(&it.1)));
            }
        }
        Some(losses)
    }
}
