//! Who has made up a deficit that a frozen market may yet pay.
//!
//! An open market never waits for a frozen one. So an account that lacks money with frozen markets at their settled values
//! is deleveraged in the open ones at once, like any bankrupt account. What it is given is a *pledge*, which it gives back
//! as soon as it can spare it. What is left when its markets have all been settled is final.
//!
//! A pledge is paid as it is made, and its debtor's position is closed with it. So it is only ever a claim: no later price
//! can add to what a backer has given up, or move that to somebody else.

mod release;
mod rings;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, MarketId};

use super::RiskPass;
use crate::accounts::{Pool, Position};
use crate::store::{FrozenSection, Reader, Section, Sum};

/// For whose loss, where, and whose money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    pub debtor: AccountId,
    pub market: MarketId,
    /// `None` is the market's cover.
    pub backer: Option<AccountId>,
}

impl Pledge {
    /// Sorts before all of the debtor's.
    fn first(debtor: AccountId) -> Self {
        Self { debtor, market: MarketId(0), backer: None }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = complete)]
pub struct Pledges {
    /// None is 0.
    each: BTreeMap<Pledge, i128>,
    /// Their hash, so that a block need not read them.
    #[borsh(skip)]
    sum: Sum,
    #[borsh(skip)]
    by_backer: BTreeSet<(AccountId, Pledge)>,
    /// The debtor with which the next block goes on.
    next: AccountId,
}

impl Section for Pledges {
    fn sum(&mut self) -> Sum {
        Sum::of(&(self.sum, self.next))
    }

    fn freeze(&mut self) -> Arc<dyn FrozenSection> {
        Arc::new(self.clone())
    }

    fn read(&mut self, reader: &mut Reader) -> io::Result<()> {
        Self::deserialize_reader(reader).map(|pledges| *self = pledges)
    }
}

impl Pledges {
    pub fn iter(&self) -> impl Iterator<Item = (Pledge, i128)> {
        self.each.iter().map(|(&pledge, &amount)| (pledge, amount))
    }

    /// Works out what a snapshot leaves out.
    fn complete(&mut self) {
        std::mem::take(&mut self.each).into_iter().for_each(|(pledge, amount)| self.add(pledge, amount));
    }

    fn to(&self, debtor: AccountId) -> impl Iterator<Item = (Pledge, i128)> {
        let rest = self.each.range(Pledge::first(debtor)..).map(|(&pledge, &amount)| (pledge, amount));
        rest.take_while(move |(it, _)| it.debtor == debtor)
    }

    fn by(&self, backer: AccountId) -> impl Iterator<Item = Pledge> {
        let rest = self.by_backer.range((backer, Pledge::first(AccountId(0)))..);
        rest.take_while(move |it| it.0 == backer).map(|it| it.1)
    }

    fn is_backer(&self, account: AccountId) -> bool {
        self.by(account).next().is_some()
    }

    fn add(&mut self, pledge: Pledge, amount: i128) {
        let row = |amount: i128| if amount == 0 { Sum::default() } else { Sum::of(&(pledge, amount)) };
        let before = self.each.remove(&pledge).unwrap_or(0);
        let after = before + amount;
        self.sum.subtract(row(before));
        self.sum.add(row(after));
        self.each.extend((after != 0).then_some((pledge, after)));
        match pledge.backer {
            Some(backer) if after == 0 => _ = self.by_backer.remove(&(backer, pledge)),
            Some(backer) => _ = self.by_backer.insert((backer, pledge)),
            None => {}
        }
    }
}

impl RiskPass<'_> {
    /// Takes away if `amount` is negative.
    fn pledge(&mut self, pledge: Pledge, amount: i128) {
        self.risk.pledges.add(pledge, amount);
        self.accounts.owe(self.markets, pledge.debtor, amount);
    }

    /// Whether the pool may yet get money from a frozen market, itself or through those whom it backs. An isolated one never
    /// does: what it gave up on the lots that were closed goes back to its account's cross pool, as their profit would have.
    fn may_recover(&self, pool: Pool) -> bool {
        pool.is_cross() && (self.risk.pledges.is_backer(pool.account) || self.holds_frozen(pool))
    }

    /// Whether a pending price favours the position.
    pub(super) fn may_gain(&self, position: &Position) -> bool {
        self.markets[position.market].imminent_gain(position.lots, self.now) > 0
    }

    /// Notes what deleveraging or the cover has paid, if the debtor [may recover](Self::may_recover), or gain in another market.
    pub(super) fn note_paid(
        &mut self,
        debtor: Pool,
        market: MarketId,
        backer: Option<AccountId>,
        paid: i128,
    ) {
        let may_gain =
            || self.accounts.positions_in(debtor).any(|(_, it)| it.market != market && self.may_gain(it));
        if paid > 0 && (self.may_recover(debtor) || may_gain()) {
            self.pledge(Pledge { debtor: debtor.account, market, backer }, paid);
        }
    }
}
