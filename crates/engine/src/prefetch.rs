//! Loads what a window of messages will touch, before they run.
//!
//! A message touches several cache lines, each found through the one before. Taking a window through
//! those steps together overlaps the misses. Nothing here changes any result.

use tidewater_types::batch::Routed;
use tidewater_types::{AccountId, Action, Entry};

use crate::Engine;
use crate::book::level_id;
use crate::open_block::Claim;
use crate::order::{Resting, order_id};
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
        let mut missing = 0;
        let resting = orders.guess_or(&self.orders, |at| {
            self.keys.prefetch(names[at].0, names[at].1);
            names[missing] = names[at];
            missing += 1;
        });
        resting.iter().for_each(|&slot| self.prefetch_removal(&self.orders[slot]));
        names[..missing].iter().for_each(|&(sender, key)| self.keys.prefetch_row(sender, key));
    }

    /// Most stakes hold a few orders, so their two ends are much of them.
    pub(crate) fn prefetch_stakes(&self, stakes: &[Slot]) {
        for &stake in stakes {
            let list = self.stakes.slab[stake].orders;
            list.first().into_iter().chain(list.last()).for_each(|slot| self.orders.prefetch_row(slot));
        }
    }

    pub(crate) fn prefetch_sweep(&self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.orders.prefetch_row(slot));
        for order in slots.iter().map(|&slot| &self.orders[slot]).filter(|order| !order.is_spent()) {
            self.orders.prefetch_index(self.orders.hash(order.id()));
            self.prefetch_removal(order);
        }
        self.prefetch_detachment(slots);
    }

    #[inline(always)]
    fn prefetch_removal(&self, order: &Resting) {
        self.books.prefetch_removal(order);
        self.piles.prefetch(order.account);
    }

    /// For rows that are themselves on their way.
    fn prefetch_detachment(&self, slots: &[Slot]) {
        let orders = slots.iter().map(|&slot| &self.orders[slot]).filter(|order| order.is_attached());
        for order in orders.clone() {
            self.stakes.slab.prefetch_row(order.stake);
            self.orders.prefetch_row(order.link.previous);
            self.orders.prefetch_row(order.link.next);
        }
        orders.for_each(|order| self.ledger.positions.prefetch_row(self.stakes.slab[order.stake].position));
    }

    pub(crate) fn prefetch_seal(&self, window: &[(Entry, Claim)]) {
        let (mut stakes, mut levels, mut spent) = (Found::default(), Found::default(), Found::default());
        let mut accounts = Found::default();
        for (entry, claim) in window {
            self.keys.prefetch_ticket(claim.ticket);
            if let Action::Place(order) | Action::Replace { order, .. } = &entry.action {
                stakes.look_up(&self.stakes.slab, (order.account, entry.sender, order.market));
                levels.look_up(&self.books.slab, level_id(order.market, order.side, order.price));
                self.orders.prefetch_index(self.orders.hash(order_id(entry.sender, entry.key)));
                self.ledger.prefetch_tally(order.account);
                self.piles.prefetch(order.account);
                accounts.push(order.account.0);
            }
        }
        let (stakes, levels) = (stakes.guess(&self.stakes.slab), levels.guess(&self.books.slab));
        for slot in accounts.items().iter().filter_map(|&account| self.piles.top(AccountId(account))) {
            self.orders.prefetch_row(slot);
            spent.push(slot);
        }
        self.orders.prefetch_free(accounts.len - spent.len);
        for &slot in stakes {
            let stake = &self.stakes.slab[slot];
            self.ledger.positions.prefetch_row(stake.position);
            stake.orders.last().inspect(|&slot| self.orders.prefetch_row(slot));
        }
        levels.iter().for_each(|&slot| self.books.queues.prefetch_end(self.books.slab[slot].orders));
        self.prefetch_detachment(spent.items());
    }
}

/// A number for each of a window's messages. For look-ups in a slab, first hashes and then slots.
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
    #[inline(always)]
    fn push(&mut self, item: u32) {
        self.items[self.len] = item;
        self.len += 1;
    }

    #[inline(always)]
    fn items(&self) -> &[u32] {
        &self.items[..self.len]
    }

    /// Starts loading the id's cell of the index.
    #[inline(always)]
    fn look_up<T: Keyed>(&mut self, slab: &Slab<T>, id: T::Id) {
        let hash = slab.hash(id);
        slab.prefetch_index(hash);
        self.push(hash);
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
