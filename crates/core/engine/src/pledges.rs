//! Who has made up a deficit that a frozen market may yet pay.
//!
//! An open market never waits for a frozen one. So when an account lacks money with frozen markets at their settled
//! values, the open markets in which it has lost make that up at once. They do so by a *pledge*, which the debtor gives
//! back as soon as it can spare it. What is left when its markets have all been settled is final.
//!
//! Deleveraging *pays* its pledges as it closes positions. The others, from `carry`, close nothing and change no balance
//! until they are final, but margin and liquidation count them as paid.

mod carry;
mod release;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, MarketId};

use crate::Engine;
use crate::store::Sum;

/// For whose loss, where, and whose money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    pub debtor: AccountId,
    pub market: MarketId,
    /// `None` is the market's cover.
    pub backer: Option<AccountId>,
    pub is_paid: bool,
    /// Each later loss of a spared debtor lies on top of the earlier ones. A paid pledge has 0.
    pub layer: u32,
}

impl Pledge {
    /// Sorts before all of the debtor's.
    fn first(debtor: AccountId) -> Self {
        Self { debtor, market: MarketId(0), backer: None, is_paid: false, layer: 0 }
    }
}

/// The sums of one account's pledges.
#[derive(Clone, Copy, Default)]
pub struct Promises {
    /// Of the unpaid ones.
    pub pledged_to: i128,
    pub pledged_by: i128,
    /// Of all that it has to give back.
    pub owed: i128,
}

impl Promises {
    /// What they add to its equity.
    pub fn net(self) -> i128 {
        self.pledged_to - self.pledged_by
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
    /// What each cover has yet to pay.
    #[borsh(skip)]
    covers: BTreeMap<MarketId, i128>,
    /// The debtor with which the next block goes on.
    next: AccountId,
}

impl Pledges {
    pub fn sum(&self) -> Sum {
        Sum::of(&(self.sum, self.next))
    }

    /// Works out what a snapshot leaves out.
    fn complete(&mut self) {
        std::mem::take(&mut self.each).into_iter().for_each(|(pledge, amount)| self.add(pledge, amount));
    }

    pub fn by_fund(&self) -> i128 {
        self.covers.values().sum()
    }

    pub fn by_cover(&self, market: MarketId) -> i128 {
        self.covers.get(&market).copied().unwrap_or(0)
    }

    fn to(&self, debtor: AccountId) -> impl Iterator<Item = (Pledge, i128)> {
        let rest = self.each.range(Pledge::first(debtor)..).map(|(&pledge, &amount)| (pledge, amount));
        rest.take_while(move |(it, _)| it.debtor == debtor)
    }

    fn by(&self, backer: AccountId) -> impl Iterator<Item = Pledge> {
        let rest = self.by_backer.range((backer, Pledge::first(AccountId(0)))..);
        rest.take_while(move |it| it.0 == backer).map(|it| it.1)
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
            None if pledge.is_paid => {}
            None => *self.covers.entry(pledge.market).or_default() += amount,
        }
    }
}

impl Engine {
    /// Every pledge, with its amount.
    pub fn pledges(&self) -> impl Iterator<Item = (Pledge, i128)> {
        self.pledges.each.iter().map(|(&pledge, &amount)| (pledge, amount))
    }

    pub(crate) fn restore_pledges(&mut self, saved: Pledges) {
        saved.each.iter().for_each(|(&pledge, &amount)| self.count_pledge(pledge, amount));
        self.pledges = saved;
    }

    /// Takes away if `amount` is negative. Call [`Self::guard_parties`] after the last.
    fn pledge(&mut self, pledge: Pledge, amount: i128) {
        self.pledges.add(pledge, amount);
        self.count_pledge(pledge, amount);
    }

    fn count_pledge(&mut self, pledge: Pledge, amount: i128) {
        let unpaid = if pledge.is_paid { 0 } else { amount };
        let to_debtor = Promises { pledged_to: unpaid, pledged_by: 0, owed: amount };
        self.ledger.promise(&self.markets, pledge.debtor, to_debtor);
        if let Some(backer) = pledge.backer {
            self.ledger.promise(
                &self.markets,
                backer,
                Promises { pledged_by: unpaid, ..Promises::default() },
            );
        }
    }

    /// One account may be party to thousands, so each is reviewed once. Returns the work done, in positions.
    fn guard_parties(&mut self, changes: &[(Pledge, i128)]) -> usize {
        parties(changes).into_iter().map(|account| self.ledger.review(&self.markets, account)).sum()
    }

    /// Whether the account may yet get money from a frozen market, itself or through those whom it backs.
    fn may_recover(&self, account: AccountId) -> bool {
        self.pledges.by(account).next().is_some() || self.holds_frozen(account)
    }

    /// Notes what deleveraging or the cover has paid, if the debtor [may recover](Self::may_recover).
    pub(crate) fn note_paid(
        &mut self,
        debtor: AccountId,
        market: MarketId,
        backer: Option<AccountId>,
        paid: i128,
    ) {
        if paid > 0 && self.may_recover(debtor) {
            self.pledge(Pledge { debtor, market, backer, is_paid: true, layer: 0 }, paid);
        }
    }
}

fn parties(changes: &[(Pledge, i128)]) -> BTreeSet<AccountId> {
    changes.iter().flat_map(|(it, _)| it.backer.into_iter().chain([it.debtor])).collect()
}
