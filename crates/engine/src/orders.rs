//! The only ways onto and off the books, which keep the levels, the stakes and the margins in step.

use tidewater_types::block::{Record, Removal};
use tidewater_types::{AccountId, MarketId, SenderId, Size};

use crate::Engine;
use crate::order::Resting;
use crate::store::Slot;

impl Engine {
    /// The stake with these names, which must all exist.
    pub(crate) fn stake(&mut self, account: AccountId, sender: SenderId, market: MarketId) -> Slot {
        self.stakes.slab.find((account, sender, market)).unwrap_or_else(|| {
            let position = self.ledger.position(account, market);
            self.stakes.open(account, sender, market, position)
        })
    }

    #[inline]
    pub(crate) fn rest(&mut self, order: Resting) {
        let slot = self.orders.insert(order);
        self.books.add(&mut self.orders, slot);
        self.stakes.add(&mut self.orders, slot);
        self.expose(&order, order.remaining.0.into(), 1);
    }

    #[inline]
    pub(crate) fn unrest(&mut self, slot: Slot) -> Resting {
        let order = self.orders.remove(slot);
        self.books.remove(&mut self.orders, &order);
        self.stakes.remove(&mut self.orders, &order);
        self.expose(&order, -i64::from(order.remaining.0), -1);
        order
    }

    /// Takes a filled part off an order.
    pub(crate) fn reduce(&mut self, slot: Slot, by: Size) {
        let order = self.orders[slot];
        if by == order.remaining {
            self.unrest(slot);
        } else {
            self.orders.update(slot, |order| order.remaining.0 -= by.0);
            self.books.reduce(&order, by);
            self.expose(&order, -i64::from(by.0), 0);
        }
    }

    /// Takes an order off the books, and records why.
    #[inline]
    pub(crate) fn remove(&mut self, slot: Slot, cause: Removal) {
        let order = self.unrest(slot);
        let Resting { account, market, remaining: size, .. } = order;
        self.block.record(&Record::Removed { order: order.name(), account, market, size, cause });
    }

    #[inline(always)]
    fn expose(&mut self, order: &Resting, lots: i64, orders: i32) {
        let position = self.stakes.slab[order.stake].position;
        self.ledger.expose(&self.markets, position, order.side, lots, orders);
    }
}
