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
//! - Deleveraging closes between the two, and only as many lots as the bankrupt account can pay for.
//!
//! So a deficit can always be made up from profit in doubt in the markets that moved. Nobody may add to
//! the winning side of an unsettled market, so those who give that profit back are those who made it.
//!
//! Doubt only ever holds money back, and ends when the deficit is made up. It never waits for a market in which nobody can
//! trade: see `frozen`.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, MarketId, Side};

use crate::Engine;
use crate::account::{Position, Standing};
use crate::ledger::Ledger;
use crate::market::{BILLION, Market, Markets};
use crate::settling_budget::Steps;

/// What a market's profit is measured from.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Basis {
    /// What a lot is worth at the last mark that all its holders could pay for, plus the funding since. It is in
    /// billionths of the smallest unit of money, as funding is.
    Settled(i128),
    /// The same, while nobody can trade in the market.
    Frozen(i128),
}

impl Basis {
    pub fn at(worth: i128) -> Self {
        Self::Settled(worth * BILLION)
    }
}

impl Market {
    /// How far a lot's worth lies above its settled value, in billionths.
    #[inline]
    pub fn unsettled_move(&self) -> i128 {
        let (Basis::Settled(billionths) | Basis::Frozen(billionths)) = self.basis;
        self.worth() * BILLION - billionths
    }

    /// The side that has gained by that, unless the market is frozen.
    pub fn winners(&self) -> Option<Side> {
        let has_gained = |side: &Side| i128::from(side.sign()) * self.unsettled_move() > 0;
        [Side::Buy, Side::Sell].into_iter().find(has_gained).filter(|_| !self.is_frozen())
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
            _ => {
                let side = if lots > 0 { Side::Buy } else { Side::Sell };
                i128::from(lots.abs()) * self.frozen_gain(side).max(0)
            }
        }
    }
}

impl Position {
    /// What it has lost since its market was settled, or 0. A frozen market bears no loss yet.
    pub fn unsettled_loss(&self, market: &Market) -> i128 {
        if market.is_frozen() { 0 } else { (-market.unsettled_gain(self.lots)).max(0) }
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
    /// What a lot is worth at the market's settled value, in billionths.
    pub fn settled_value(&self, market: MarketId) -> i128 {
        self.markets[market].worth() * BILLION - self.markets[market].unsettled_move()
    }

    /// The account's equity with all funding paid. Frozen markets, and those that `counts` picks, are at their settled values.
    pub(crate) fn settled_equity(&self, account: AccountId, counts: impl Fn(MarketId) -> bool) -> i128 {
        let positions =
            self.ledger.open_positions(account).map(|(_, it)| (&self.markets[it.market], it.lots));
        let picked = positions.filter(|(market, _)| !market.is_frozen() && counts(market.id));
        let swing = self.ledger.swing(&self.markets, account);
        self.ledger.appraise(&self.markets, account).equity + swing.losses
            - swing.gains
            - self.debtors().owed_by(account, &self.ledger, &self.markets)
            - picked.map(|(market, lots)| market.unsettled_gain(lots)).sum::<i128>()
    }

    pub(crate) fn settle_markets(&mut self) {
        let held = self.markets_to_hold();
        for id in self.markets.ids() {
            let (market, is_unsettled) = (&self.markets[id], held.contains(&id));
            let basis = if is_unsettled { market.basis } else { Basis::at(market.worth()) };
            if !market.is_frozen() && (market.basis, market.is_unsettled) != (basis, is_unsettled) {
                self.markets.change(id, |market| (market.basis, market.is_unsettled) = (basis, is_unsettled));
            }
        }
    }

    /// A frozen market can't be settled, nor one that may hold a bankrupt loser. Nor can one whose losers need profit from
    /// such a market, and so on. If that search runs out of steps, none can.
    fn markets_to_hold(&mut self) -> BTreeSet<MarketId> {
        let (markets, index) = (&self.markets, &mut self.ledger.risk_index);
        let mut held = BTreeSet::from_iter(markets.ids().filter(|&id| markets[id].is_frozen()));
        index.catch_up(usize::MAX);
        let mut moved = Vec::new();
        for (market, winners) in markets.table.iter().filter_map(|it| Some((it, it.winners()?))) {
            moved.push(market.id);
            held.extend(index.may_hold_bankrupt_on(market, winners.opposite()).then_some(market.id));
        }
        self.with_settling_steps(|engine, steps| {
            while moved.iter().any(|id| !held.contains(id)) {
                match engine.find_unpayable(&held, steps) {
                    Some(more) if more.is_empty() => break,
                    more => held.extend(more.as_ref().unwrap_or(&moved)),
                }
            }
        });
        held
    }

    /// The other markets in which accounts have lost that need profit from those in `held` to pay all their losses. That is
    /// all of them, since which ones share a deficit must not depend on others' deficits. `None` if `steps` run out. The risk
    /// index must have caught up.
    fn find_unpayable(&self, held: &BTreeSet<MarketId>, steps: &mut Steps) -> Option<Vec<MarketId>> {
        let mut at_risk = BTreeSet::new();
        for market in self.markets.table.iter() {
            for side in [Side::Buy, Side::Sell] {
                let withheld =
                    if held.contains(&market.id) { market.unsettled_gain(-side.sign()) } else { 0 };
                let least = i128::from(side.sign()) * market.worth() + withheld
                    - self.debtors().most_owed(market, side);
                for account in self.ledger.risk_index.at_risk(market.id, side, [least; 2]) {
                    if at_risk.insert(account) {
                        steps.take(self.ledger.open_positions(account).count())?;
                    }
                }
            }
        }
        let mut unpayable = Vec::new();
        for account in at_risk {
            let positions = self.ledger.open_positions(account).map(|(_, it)| it);
            let losing = positions.filter(|it| it.unsettled_loss(&self.markets[it.market]) > 0);
            let losing = Vec::from_iter(losing.map(|it| it.market));
            if self.settled_equity(account, |it| held.contains(&it) && losing.binary_search(&it).is_err()) < 0
            {
                unpayable.extend(losing.into_iter().filter(|it| !held.contains(it)));
            }
        }
        if !unpayable.is_empty() {
            steps.take(self.markets.table.len())?;
        }
        Some(unpayable)
    }
}
