//! Loads what a window of messages will touch, before they run.
//!
//! A cancel touches about ten cache lines, each found through the one before. Taking a window through
//! those steps together overlaps the misses. Nothing here changes any result.

use tidewater_types::batch::Routed;
use tidewater_types::{Action, Entry};

use crate::Engine;
use crate::book::level_id;
use crate::open_block::Claim;
use crate::order::order_id;
use crate::store::{Keyed, Slab, Slot};

pub const WINDOW: usize = 64;

impl Engine {
    pub(crate) fn prefetch_commit(&self, window: &[Routed]) {
        let (mut orders, mut names) = (Found::default(), [Default::default(); WINDOW]);
        for Routed { entry, .. } in window {
            self.keys.prefetch(entry.sender, entry.key);
            if let Action::Cancel { order: old } | Action::Replace { old, .. } = entry.action {
                names[orders.len] = (entry.sender, old);
                orders.look_up(&self.orders, order_id(entry.sender, old));
            }
        }
        // An order that is not resting is looked for among the keys.
        self.prefetch_removal(
            orders.guess_or(&self.orders, |at| self.keys.prefetch(names[at].0, names[at].1)),
        );
    }

    /// Most stakes hold a few orders, so their two ends are much of them.
    pub(crate) fn prefetch_stakes(&self, stakes: &[Slot]) {
        for &stake in stakes {
            let list = self.stakes.slab[stake].orders;
            list.first().into_iter().chain(list.last()).for_each(|slot| self.orders.prefetch_row(slot));
        }
    }

    pub(crate) fn prefetch_sweep(&self, orders: &[Slot]) {
        orders.iter().for_each(|&slot| self.orders.prefetch_row(slot));
        orders.iter().for_each(|&slot| self.orders.prefetch_index(self.orders.hash(self.orders[slot].id())));
        self.prefetch_removal(orders);
    }

    /// For orders whose own rows are on their way.
    fn prefetch_removal(&self, orders: &[Slot]) {
        let mut levels = Found::default();
        for &slot in orders {
            let order = &self.orders[slot];
            self.stakes.slab.prefetch_row(order.stake);
            levels.look_up(&self.books.slab, level_id(order.market, order.side, order.price));
            self.ledger.prefetch_tally(order.account);
            order.prefetch_neighbours(&self.orders);
        }
        levels.guess(&self.books.slab);
        for &slot in orders {
            self.ledger.positions.prefetch_row(self.stakes.slab[self.orders[slot].stake].position);
        }
    }

    pub(crate) fn prefetch_seal(&self, window: &[(Entry, Claim)]) {
        let (mut stakes, mut levels) = (Found::default(), Found::default());
        for (entry, claim) in window {
            self.keys.prefetch_ticket(claim.ticket);
            if let Action::Place(order) | Action::Replace { order, .. } = &entry.action {
                stakes.look_up(&self.stakes.slab, (order.account, entry.sender, order.market));
                levels.look_up(&self.books.slab, level_id(order.market, order.side, order.price));
                self.orders.prefetch_index(self.orders.hash(order_id(entry.sender, entry.key)));
                self.ledger.prefetch_tally(order.account);
            }
        }
        let (stakes, levels) = (stakes.guess(&self.stakes.slab), levels.guess(&self.books.slab));
        self.orders.prefetch_free(stakes.len());
        let prefetch_order = |slot: Option<Slot>| slot.inspect(|&slot| self.orders.prefetch_row(slot));
        for &slot in stakes {
            let stake = &self.stakes.slab[slot];
            self.ledger.positions.prefetch_row(stake.position);
            prefetch_order(stake.orders.last());
        }
        for &slot in levels {
            prefetch_order(self.books.slab[slot].orders.last());
        }
    }
}

/// A window's look-ups in one slab: first their hashes, and then their slots.
struct Found {
    items: [u32; WINDOW],
    len: usize,
}

impl Default for Found {
    fn default() -> Self {
        Self { items: [0; WINDOW], len: 0 }
    }
}

impl Found {
    /// Starts loading the id's cell of the index.
    #[inline(always)]
    fn look_up<T: Keyed>(&mut self, slab: &Slab<T>, id: T::Id) {
        self.items[self.len] = slab.hash(id);
        slab.prefetch_index(self.items[self.len]);
        self.len += 1;
    }

    /// Starts loading the rows that the cells point to.
    #[inline(always)]
    fn guess<T: Keyed>(&mut self, slab: &Slab<T>) -> &[Slot] {
        self.guess_or(slab, |_| {})
    }

    /// Also tells `missing` the number of each look-up that finds nothing.
    #[inline(always)]
    fn guess_or<T: Keyed>(&mut self, slab: &Slab<T>, mut missing: impl FnMut(usize)) -> &[Slot] {
        let mut len = 0;
        for at in 0..self.len {
            if let Some(slot) = slab.guess(self.items[at]) {
                slab.prefetch_row(slot);
                self.items[len] = slot;
                len += 1;
            } else {
                missing(at);
            }
        }
        &self.items[..len]
    }
}
