//! The only ways onto and off the books, which keep the levels, the order lists and the margins in step.

use tidewater_types::block::Removal;
use tidewater_types::{AccountId, MarketId, SenderId, Size};

use crate::Engine;
use crate::order::{OrderId, Resting};
use crate::store::{Keyed, Sighting, Slot};

impl Engine {
    /// The order list with these names, which must all exist. An empty one may have lost its position.
    pub(crate) fn order_list(&mut self, account: AccountId, sender: SenderId, market: MarketId) -> Slot {
        let known = self.order_index.slab.find((account, sender, market));
        let list = known.unwrap_or_else(|| self.order_index.open(account, sender, market));
        self.order_index.slab[list].position = self.ledger.position(account, market);
        list
    }

    /// `level` is a guess.
    #[inline]
    pub(crate) fn rest(&mut self, order: Resting, level: Slot) -> Slot {
        let slot = self.orders.insert(order);
        self.orders.derived_mut(slot).enqueue(self.books.add(&order, slot, level));
        self.order_index.add(&mut self.orders, slot);
        self.tombstones.count_new_order(&order);
        self.expose(&order, order.remaining.0.into());
        if self.sweeps.any() {
            self.sweeps.note_later(&order);
        }
        if order.reduce_only {
            self.reduce_only.add(&order, slot);
        }
        slot
    }

    /// Takes an order that was just located off the books.
    #[inline(always)]
    pub(crate) fn unrest(&mut self, found: Sighting) {
        let order = &{ *self.orders.unlist(found) };
        self.unlink(order);
        let account = order.account;
        let (below, is_full) = self.tombstones.push(order, found.slot);
        self.orders.derived_mut(found.slot).entomb(below);
        if is_full {
            self.reclaim(account);
        }
    }

    /// Takes a dead order off the books, and leaves no tombstone.
    #[inline(always)]
    pub(crate) fn discard(&mut self, slot: Slot) {
        let order = self.orders[slot];
        self.unlink(&order);
        self.tombstones.count_gone(&order);
        self.detach(slot);
        self.orders.abandon(slot);
    }

    #[inline(always)]
    fn unlink(&mut self, order: &Resting) {
        self.books.remove(order);
        if order.is_noted() {
            self.notes.take(order.name());
            self.labels.forget(order.name());
        }
        if order.reduce_only {
            self.reduce_only.reduce(order, order.remaining);
        }
    }

    /// Takes the order with this id off the books. `None` if it was not there, or dead.
    #[inline(always)]
    pub(crate) fn take_alive(&mut self, id: OrderId, sighting: Sighting) -> Option<Resting> {
        let (found, &order) = self.orders.locate(id, sighting)?;
        self.unrest(found);
        if self.sweeps.any() && self.bury(&{ order }) { None } else { Some(order) }
    }

    /// Takes a filled part off an order.
    pub(crate) fn reduce(&mut self, slot: Slot, by: Size) {
        let order = self.orders[slot];
        if by == order.remaining {
            self.unrest(Sighting { slot, ..self.orders.sight(order.id()) });
        } else {
            self.shrink(slot, by);
            self.annotate(&order, |note| note.add_fill(by));
        }
    }

    /// Takes less than all off an order.
    pub(crate) fn shrink(&mut self, slot: Slot, by: Size) {
        let order = self.orders[slot];
        self.orders.update(slot, |order| order.remaining.0 -= by.0);
        self.books.reduce(&order, by);
        self.expose(&order, -i64::from(by.0));
        if order.reduce_only {
            self.reduce_only.reduce(&order, by);
        }
    }

    /// Takes the order with this id off the books and records why. False if it was not there, or dead.
    #[inline]
    pub(crate) fn remove(&mut self, id: OrderId, cause: Removal) -> bool {
        let Some(order) = self.take_alive(id, self.orders.sight(id)) else { return false };
        self.block.removed(&order, cause);
        true
    }

    #[inline(always)]
    pub(crate) fn expose(&mut self, order: &Resting, lots: i64) {
        let position = self.order_index.slab[order.list()].position;
        self.ledger.expose(&self.markets, position, order.side, lots);
    }
}
