//! The payment of funding, position by position.

use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::balance::Cause;
use tidewater_types::{AccountId, Side};

use super::Accounts;
use super::account::Position;
use super::ledger::Ledger;
use super::pool::Pool;
use crate::markets::{BILLION, Market, Markets, div_up};
use crate::store::Slot;

/// The payment of the last hour's rates, which goes through the accounts over several blocks.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Collection {
    /// An hour has ended. Its rates are set once the last hour's are paid.
    is_due: bool,
    next: Option<AccountId>,
    /// Paid, less received. What rounding leaves at the end joins the fees.
    in_passing: i128,
}

impl Position {
    /// What it has yet to pay, or to receive if negative. Rounding is against the account, by less than one unit in all.
    #[inline]
    pub(super) fn unpaid_funding(&self, market: &Market) -> Option<i128> {
        let is_unpaid = self.lots != 0 && self.funding_round != market.funding.round;
        is_unpaid.then(|| div_up(market.owed(self.lots), BILLION))
    }
}

/// The accounts that may owe funding which is not yet booked: those from this one on.
#[derive(Clone, Copy)]
pub struct Debtors(Option<AccountId>);

impl Debtors {
    #[inline(always)]
    pub fn include(self, account: AccountId) -> bool {
        self.0.is_some_and(|first| account >= first)
    }

    /// What the pool's equity leaves out. Every check of margin must take it off.
    #[inline]
    pub fn owed_by(self, pool: Pool, accounts: &Accounts, markets: &Markets) -> i128 {
        if !self.include(pool.account) {
            return 0;
        }
        accounts.positions_in(pool).filter_map(|(_, it)| it.unpaid_funding(&markets[it.market])).sum()
    }

    /// The most that a lot held on `side` may owe.
    pub fn most_owed(self, market: &Market, side: Side) -> i128 {
        self.0.map_or(0, |_| div_up(market.owed(side.sign()), BILLION).max(0))
    }
}

impl Collection {
    pub fn in_passing(&self) -> i128 {
        self.in_passing
    }

    pub fn end_hour(&mut self) {
        self.is_due = true;
    }

    /// Whether the rates are to be set now. It says so once for an hour.
    pub fn take_due(&mut self) -> bool {
        self.next.is_none() && mem::take(&mut self.is_due)
    }

    /// Call when a rate has been set.
    pub fn begin(&mut self) {
        self.next = Some(AccountId(0));
    }
}

impl Accounts {
    pub fn collection(&self) -> &Collection {
        &self.collection
    }

    pub fn collection_mut(&mut self) -> &mut Collection {
        &mut self.collection
    }

    #[inline]
    pub fn debtors(&self) -> Debtors {
        Debtors(self.collection.next)
    }
}

impl Ledger<'_> {
    /// Goes on through the accounts, for about `budget` positions.
    pub fn collect_funding(&mut self, budget: usize) {
        let mut steps = 0;
        while let Some(account) = self.accounts.collection.next.filter(|_| steps < budget) {
            if self.accounts.owner(account).is_ok() {
                let open = Vec::from_iter(self.accounts.open_positions(account).map(|(slot, _)| slot));
                open.iter().for_each(|&slot| self.pay_funding(slot));
                steps += open.len().max(1);
                self.accounts.collection.next = Some(AccountId(account.0 + 1));
            } else {
                self.accounts.treasury.add_to_fees(mem::take(&mut self.accounts.collection.in_passing));
                self.accounts.collection.next = None;
            }
        }
    }

    pub fn pay_all_funding(&mut self, pool: Pool) {
        if self.accounts.collection.next.is_some() {
            let open = Vec::from_iter(self.accounts.positions_in(pool).map(|(slot, _)| slot));
            open.into_iter().for_each(|slot| self.pay_funding(slot));
        }
    }

    /// Call before a position changes.
    #[inline]
    pub(super) fn pay_funding(&mut self, slot: Slot) {
        let position = self.accounts.positions[slot];
        let market = &self.markets[position.market];
        if let Some(owed) = position.unpaid_funding(market) {
            let rate_ppb = market.funding.rate_ppb;
            self.accounts.positions.update(slot, |position| position.funding_round ^= true);
            self.accounts.collection.in_passing += owed;
            let cause = Cause::Funding { market: position.market, size: position.lots, rate_ppb };
            self.credit(position.pool(), -owed, cause);
        }
    }
}
