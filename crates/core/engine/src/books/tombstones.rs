//! Tombstones: orders that have left the book and still have a row.
//!
//! A cancel does only what others can see: the order leaves the state, the index and its level. Its row
//! stays in its order list, and its lots in its position's open lots, until the account's next order
//! *reclaims* it. That moves most of the cache misses from cancels, which come in bursts and must be
//! quick, to the quotes that follow.
//!
//! Which rows are tombstones differs between replicas, so it must decide nothing. They can only overstate an
//! account's margin and open lots. A check that passes with them therefore passes without them, and one
//! that fails is made again after [`Trading::reclaim_all`]. Every walk of an order list skips them.

use std::iter;

use tidewater_types::{AccountId, SenderId};

use super::order::Resting;
use super::{Books, Trading};
use crate::limits::sized;
use crate::store::{NONE, Pages, Slot, some};

/// Bounds the work of reclaiming or skipping all of one account's.
const MAX_TOMBSTONES_PER_ACCOUNT: u32 = sized(256, 6) as u32;
/// Rows reclaimed or accounts passed in each block, for the sake of those that place nothing more.
const TIDY_STEPS_PER_BLOCK: usize = sized(16, 1);

#[derive(Clone, Copy)]
struct AccountOrders {
    open_orders: u32,
    tombstones: u32,
    /// The newest tombstone, which names the one below.
    top: Slot,
}

impl Default for AccountOrders {
    fn default() -> Self {
        Self { open_orders: 0, tombstones: 0, top: NONE }
    }
}

/// Each account's count of open orders, and its tombstones.
#[derive(Default)]
pub struct Tombstones {
    accounts: Pages<AccountOrders, 4096>,
    /// Each sender's count of open orders.
    sent: Pages<u32, 4096>,
    next_to_tidy: u32,
}

impl Tombstones {
    pub fn grow(&mut self, senders: usize, accounts: usize) {
        while self.sent.len() < senders {
            self.sent.push(0);
        }
        while self.accounts.len() < accounts {
            self.accounts.push(AccountOrders::default());
        }
    }

    #[inline(always)]
    pub fn open_orders(&self, account: AccountId) -> u32 {
        self.accounts[account.0].open_orders
    }

    #[inline(always)]
    pub fn sent_orders(&self, sender: SenderId) -> u32 {
        self.sent[sender.0]
    }

    #[inline(always)]
    pub fn count_new_order(&mut self, order: &Resting) {
        self.accounts[order.account.0].open_orders += 1;
        self.sent[order.sender.0] += 1;
    }

    #[inline(always)]
    pub fn count_gone(&mut self, order: &Resting) {
        self.accounts[order.account.0].open_orders -= 1;
        self.sent[order.sender.0] -= 1;
    }

    /// Makes a row that has just left the book its account's newest tombstone. Returns the one before, and whether
    /// the account must now reclaim one.
    #[inline(always)]
    pub fn push(&mut self, order: &Resting, slot: Slot) -> (Slot, bool) {
        self.sent[order.sender.0] -= 1;
        let counts = &mut self.accounts[order.account.0];
        let below = counts.top;
        *counts = AccountOrders {
            open_orders: counts.open_orders - 1,
            tombstones: counts.tombstones + 1,
            top: slot,
        };
        (below, counts.tombstones > MAX_TOMBSTONES_PER_ACCOUNT)
    }

    /// The row that the account's next order will reclaim. `None` also if there is no such account.
    #[inline(always)]
    pub fn top(&self, account: AccountId) -> Option<Slot> {
        some(self.accounts.get(account.0)?.top)
    }

    #[inline(always)]
    pub fn prefetch(&self, account: AccountId, sender: SenderId) {
        self.accounts.prefetch(account.0);
        self.sent.prefetch(sender.0);
    }
}

impl Trading<'_> {
    /// Frees the account's newest tombstone. False if it has none.
    #[inline(always)]
    pub(super) fn reclaim(&mut self, account: AccountId) -> bool {
        let Some(slot) = self.books.tombstones.top(account) else { return false };
        self.detach(slot);
        let counts = &mut self.books.tombstones.accounts[account.0];
        (counts.top, counts.tombstones) = (self.books.orders[slot].below(), counts.tombstones - 1);
        self.books.orders.release(slot);
        true
    }

    /// For an account that has too many.
    #[inline(never)]
    pub(super) fn reclaim_excess(&mut self, account: AccountId) {
        self.reclaim(account);
    }

    /// Makes the account's margin exact. False if it was already.
    pub fn reclaim_all(&mut self, account: AccountId) -> bool {
        iter::from_fn(|| self.reclaim(account).then_some(())).count() > 0
    }

    /// Takes a tombstone out of its order list and its position, unless that has been done.
    #[inline(always)]
    pub(super) fn detach(&mut self, slot: Slot) {
        let order = self.books.orders[slot];
        if order.is_attached() {
            self.books.orders.derived_mut(slot).list = NONE;
            self.books.lists.remove(&mut self.books.orders, &order);
            self.expose(&order, -i64::from(order.remaining.0));
        }
    }

    pub(super) fn tidy(&mut self) {
        for _ in 0..TIDY_STEPS_PER_BLOCK.min(self.books.tombstones.accounts.len()) {
            if !self.reclaim(AccountId(self.books.tombstones.next_to_tidy)) {
                self.books.tombstones.next_to_tidy =
                    (self.books.tombstones.next_to_tidy + 1) % self.books.tombstones.accounts.len() as u32;
            }
        }
    }
}

impl Books {
    /// The account's tombstones that still count in its positions' open lots.
    pub(super) fn overstating(&self, account: AccountId) -> impl Iterator<Item = &Resting> {
        let slots = iter::successors(self.tombstones.top(account), |&slot| some(self.orders[slot].below()));
        slots.map(|slot| &self.orders[slot]).filter(|order| order.is_attached())
    }
}
