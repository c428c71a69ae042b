//! Money that is set aside for a deficit which has to wait, because its market cannot liquidate.
//!
//! A pledge comes from the market's cover, or from a winner's profit in the move that caused the deficit. Margin and
//! liquidation count it as paid, so the market can settle. But no balance changes until the position is closed, and a
//! pledge shrinks as the price comes back or the account gets money.
//!
//! A change that rests on an unsettled move is *provisional*. It stands if the same block settles that market, and is
//! otherwise undone. It is never more than a position has gained or lost by the move.

mod backers;
mod backing;
mod recall;
mod release;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, MarketId};

use crate::Engine;
use crate::store::Sum;

/// Whose money is set aside, for whose loss, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    pub market: MarketId,
    pub debtor: AccountId,
    /// `None` is the market's cover.
    pub backer: Option<AccountId>,
}

/// None of them is 0.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Amounts<K: Ord>(BTreeMap<K, i128>);

impl<K: Ord> Default for Amounts<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Copy> Amounts<K> {
    fn of(&self, key: K) -> i128 {
        self.0.get(&key).copied().unwrap_or(0)
    }

    fn add(&mut self, key: K, amount: i128) {
        let sum = self.0.remove(&key).unwrap_or(0) + amount;
        self.0.extend((sum != 0).then_some((key, sum)));
    }
}

impl Amounts<Pledge> {
    /// From `first` on, in its market.
    fn starting_at(&self, market: MarketId, first: AccountId) -> impl Iterator<Item = (Pledge, i128)> {
        let rest = self.0.range(Pledge { market, debtor: first, backer: None }..);
        rest.map(|(&pledge, &amount)| (pledge, amount)).take_while(move |(it, _)| it.market == market)
    }

    fn to(&self, market: MarketId, debtor: AccountId) -> impl Iterator<Item = (Pledge, i128)> {
        self.starting_at(market, debtor).take_while(move |(it, _)| it.debtor == debtor)
    }
}

impl Amounts<(AccountId, MarketId)> {
    fn by_market(&self, account: AccountId) -> impl Iterator<Item = (MarketId, i128)> {
        let its = self.0.range((account, MarketId(0))..=(account, MarketId(u16::MAX)));
        its.map(|(&(_, market), &amount)| (market, amount))
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = complete)]
pub struct Pledges {
    each: Amounts<Pledge>,
    /// Their hash, so that a block need not read them.
    #[borsh(skip)]
    sum: Sum,
    /// Changes to those. None is left when a block ends.
    #[borsh(skip)]
    provisional: Amounts<Pledge>,
    /// What they add to an account's equity, and to what a cover has pledged.
    #[borsh(skip)]
    provisional_gains: Amounts<(AccountId, MarketId)>,
    #[borsh(skip)]
    provisional_covers: Amounts<MarketId>,
    /// Sums of the pledges that stand: by backer, by debtor, and by cover.
    #[borsh(skip)]
    backings: Amounts<(AccountId, MarketId)>,
    #[borsh(skip)]
    debts: Amounts<(AccountId, MarketId)>,
    #[borsh(skip)]
    covers: Amounts<MarketId>,
    /// The accounts whose triggers have yet to follow their pledges. One account may back thousands.
    #[borsh(skip)]
    unguarded: BTreeSet<AccountId>,
    /// The debtor with which the next block goes on.
    next: AccountId,
    /// For each market in which nobody can trade, how far it has been settled since anybody could. In billionths a lot.
    drifts: Amounts<MarketId>,
}

impl Pledges {
    pub fn sum(&self) -> Sum {
        Sum::of(&(self.sum, self.next, &self.drifts))
    }

    /// Works out what a snapshot leaves out.
    fn complete(&mut self) {
        std::mem::take(&mut self.each).0.into_iter().for_each(|(pledge, amount)| self.add(pledge, amount));
    }

    pub fn by_fund(&self) -> i128 {
        self.covers.0.values().chain(self.provisional_covers.0.values().filter(|&&it| it > 0)).sum()
    }

    /// What a cover gets back provisionally, it can only pledge again in the same way.
    pub fn by_cover(&self, market: MarketId) -> i128 {
        self.covers.of(market) + self.provisional_covers.of(market).max(0)
    }

    /// What stands pledged to the account.
    pub fn to(&self, debtor: AccountId) -> i128 {
        self.debts.by_market(debtor).map(|(_, amount)| amount).sum()
    }

    #[inline]
    pub fn stand_in(&self, market: MarketId) -> bool {
        !self.each.0.is_empty() && self.each.starting_at(market, AccountId(0)).next().is_some()
    }

    pub fn is_provisional(&self, market: MarketId) -> bool {
        self.provisional.starting_at(market, AccountId(0)).next().is_some()
    }

    pub fn provisional_gains(&self, account: AccountId) -> impl Iterator<Item = (MarketId, i128)> {
        self.provisional_gains.by_market(account)
    }

    /// What has been pledged to the account provisionally, in the markets that `counts` picks.
    pub fn provisionally_to(&self, debtor: AccountId, counts: impl Fn(MarketId) -> bool) -> i128 {
        let markets = self.provisional_gains(debtor).map(|(market, _)| market).filter(|&it| counts(it));
        markets.flat_map(|market| self.provisional.to(market, debtor)).map(|(_, amount)| amount.max(0)).sum()
    }

    fn add(&mut self, pledge: Pledge, amount: i128) {
        let row = |amount: i128| if amount == 0 { Sum::default() } else { Sum::of(&(pledge, amount)) };
        self.sum.subtract(row(self.each.of(pledge)));
        self.each.add(pledge, amount);
        self.sum.add(row(self.each.of(pledge)));
        self.debts.add((pledge.debtor, pledge.market), amount);
        match pledge.backer {
            Some(backer) => self.backings.add((backer, pledge.market), amount),
            None => self.covers.add(pledge.market, amount),
        }
    }

    fn add_provisionally(&mut self, pledge: Pledge, amount: i128) {
        self.provisional.add(pledge, amount);
        self.provisional_gains.add((pledge.debtor, pledge.market), amount);
        match pledge.backer {
            Some(backer) => self.provisional_gains.add((backer, pledge.market), -amount),
            None => self.provisional_covers.add(pledge.market, amount),
        }
    }
}

impl Engine {
    /// Every pledge, with its amount.
    pub fn pledges(&self) -> impl Iterator<Item = (Pledge, i128)> {
        self.pledges.each.0.iter().map(|(&pledge, &amount)| (pledge, amount))
    }

    pub(crate) fn restore_pledges(&mut self, saved: Pledges) {
        self.pledges = saved;
        for (pledge, &amount) in &self.pledges.each.0 {
            self.ledger.count_pledge(&self.markets, pledge.debtor, amount);
            pledge.backer.inspect(|&backer| self.ledger.count_pledge(&self.markets, backer, -amount));
        }
    }

    /// Takes away if `amount` is negative, as does the next.
    fn pledge(&mut self, pledge: Pledge, amount: i128) {
        self.pledges.add(pledge, amount);
        self.shift_equity(pledge, amount);
    }

    fn pledge_provisionally(&mut self, pledge: Pledge, amount: i128) {
        self.pledges.add_provisionally(pledge, amount);
        self.shift_equity(pledge, amount);
    }

    fn shift_equity(&mut self, Pledge { debtor, backer, .. }: Pledge, amount: i128) {
        let sides = backer.map(|backer| (backer, -amount)).into_iter().chain([(debtor, amount)]);
        for (account, gain) in sides.filter(|_| amount != 0) {
            self.ledger.count_pledge(&self.markets, account, gain);
            self.pledges.unguarded.insert(account);
        }
    }

    /// Ends a run of changes to pledges. Returns the accounts whose equity they changed.
    fn guard_accounts(&mut self) -> BTreeSet<AccountId> {
        let accounts = std::mem::take(&mut self.pledges.unguarded);
        accounts.iter().for_each(|&account| self.ledger.keep_guarded(&self.markets, account));
        accounts
    }

    /// What the account's position has gained since its market was settled, after provisional pledges.
    pub(crate) fn net_gain(&self, account: AccountId, market: MarketId) -> i128 {
        let lots = self.ledger.positions.by_id((account, market)).map_or(0, |it| it.lots);
        self.markets[market].unsettled_gain(lots) + self.pledges.provisional_gains.of((account, market))
    }

    /// What the account could give up, at both the settled values and the marks.
    fn spare(&self, account: AccountId) -> i128 {
        self.settled_equity(account, |_| true).min(self.settled_equity(account, |_| false))
    }

    /// Lets the provisional changes in a market that has just been settled stand.
    pub(crate) fn confirm_pledges(&mut self, market: MarketId) {
        for (pledge, amount) in Vec::from_iter(self.pledges.provisional.starting_at(market, AccountId(0))) {
            self.pledges.add_provisionally(pledge, -amount);
            self.pledges.add(pledge, amount);
        }
    }

    /// In the markets that `counts` picks. Returns the accounts whose equity changes.
    pub(crate) fn undo_provisional_pledges(
        &mut self,
        counts: fn(&Self, MarketId) -> bool,
    ) -> BTreeSet<AccountId> {
        for (pledge, amount) in self.pledges.provisional.0.clone() {
            if counts(self, pledge.market) {
                self.pledge_provisionally(pledge, -amount);
            }
        }
        self.guard_accounts()
    }
}
