//! The only ways onto and off the books, which keep the levels, the order lists and the margins in step.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::block::Removal;
use tidewater_types::orders::QuoteSlot;
use tidewater_types::{AccountId, MarketId, Price, SenderId, Side, Size};

use super::Trading;
use super::order::{OrderId, Resting};
use crate::access::GrantTerms;
use crate::scope::Scope;
use crate::store::{Keyed, Sighting, Slot};

impl Trading<'_> {
    /// The order list with these names, which must all exist. An empty one may have lost its position.
    pub(super) fn order_list(&mut self, account: AccountId, sender: SenderId, market: MarketId) -> Slot {
        let known = self.books.lists.slab.find((account, sender, market));
        let list = known.unwrap_or_else(|| self.books.lists.open(account, sender, market));
        self.books.lists.slab[list].position = self.accounts.position(account, market);
        list
    }

    /// `level` is a guess.
    #[inline]
    pub(super) fn rest(&mut self, order: Resting, level: Slot) -> Slot {
        let slot = self.books.orders.insert(order);
        self.books.orders.derived_mut(slot).enqueue(self.books.levels.add(&order, slot, level));
        self.books.lists.add(&mut self.books.orders, slot);
        self.books.tombstones.count_new_order(&order);
        self.expose(&order, order.remaining.0.into());
        if self.books.sweeps.any() {
            self.books.sweeps.note_later(&order);
        }
        if order.reduce_only {
            self.books.reduce_only.add(&order, slot);
        }
        slot
    }

    /// Takes an order that was just located off the books.
    #[inline(always)]
    pub fn unrest(&mut self, found: Sighting) {
        let order = &{ *self.books.orders.unlist(found) };
        self.unlink(order);
        let account = order.account;
        let (below, is_full) = self.books.tombstones.push(order, found.slot);
        self.books.orders.derived_mut(found.slot).entomb(below);
        if is_full {
            self.aside().reclaim_excess(account);
        }
    }

    /// Takes a dead order off the books, and leaves no tombstone.
    #[inline(always)]
    pub(super) fn discard(&mut self, slot: Slot) {
        let order = self.books.orders[slot];
        self.unlink(&order);
        self.books.tombstones.count_gone(&order);
        self.detach(slot);
        self.books.orders.abandon(slot);
    }

    #[inline(always)]
    fn unlink(&mut self, order: &Resting) {
        self.books.levels.remove(order);
        if order.is_noted() {
            self.books.notes.take(order.name());
            self.books.labels.forget(order.name());
        }
        if order.reduce_only {
            self.books.reduce_only.reduce(order, order.remaining);
        }
    }

    /// Takes the order with this id off the books. `None` if it was not there, or dead.
    #[inline(always)]
    pub fn take_alive(&mut self, id: OrderId, sighting: Sighting) -> Option<Resting> {
        let (found, &order) = self.books.orders.locate(id, sighting)?;
        self.unrest(found);
        if self.books.sweeps.any() && self.aside().bury(&{ order }) { None } else { Some(order) }
    }

    /// Takes a filled part off an order.
    pub(super) fn reduce(&mut self, slot: Slot, by: Size) {
        let order = self.books.orders[slot];
        if by == order.remaining {
            self.unrest(Sighting { slot, ..self.books.orders.sight(order.id()) });
        } else {
            self.shrink(slot, by);
            self.books.annotate(&order, |note| note.add_fill(by));
        }
    }

    /// Takes less than all off an order.
    pub(super) fn shrink(&mut self, slot: Slot, by: Size) {
        let order = self.books.orders[slot];
        self.books.orders.update(slot, |order| order.remaining.0 -= by.0);
        self.books.levels.reduce(&order, by);
        self.expose(&order, -i64::from(by.0));
        if order.reduce_only {
            self.books.reduce_only.reduce(&order, by);
        }
    }

    /// Takes the order with this id off the books and records why. False if it was not there, or dead.
    #[inline]
    pub fn remove(&mut self, id: OrderId, cause: Removal) -> bool {
        let Some(order) = self.take_alive(id, self.books.orders.sight(id)) else { return false };
        order.record_removal(self.block, cause);
        true
    }

    /// Removes up to `most` of the orders of a market that is delisted, and returns how many.
    pub fn clear_book(&mut self, market: MarketId, most: usize) -> usize {
        let mut orders = Vec::new();
        for (side, limit) in [(Side::Buy, Price(0)), (Side::Sell, Price(u32::MAX))] {
            let mut price = None;
            while orders.len() < most
                && let Some((next, level)) =
                    self.books.levels.next_level(&mut self.books.orders, (market, side), price, limit)
            {
                price = Some(next);
                let slots =
                    self.books.levels.in_turn(&self.books.orders, level, false).take(most - orders.len());
                orders.extend(slots.map(|slot| self.books.orders[slot].id()));
            }
        }
        orders.iter().for_each(|&order| _ = self.remove(order, Removal::Delisted));
        orders.len()
    }

    /// The quotes in an order list. Their keys are the least, so they come first. The dead are cleared, or each mass
    /// quote would pass them again.
    pub fn quotes_of(&mut self, list: Slot) -> BTreeMap<QuoteSlot, Resting> {
        let (mut quotes, mut dead) = (BTreeMap::new(), Vec::new());
        for row in self.books.rows_of(list) {
            let order = self.books.orders[row];
            match QuoteSlot::of(order.key) {
                None => break,
                Some(_) if order.is_tombstone() => {}
                Some(_) if self.books.sweeps.is_dead(&order) => dead.push(row),
                Some(slot) => _ = quotes.insert(slot, order),
            }
        }
        if !dead.is_empty() {
            self.remove_dead(&dead);
        }
        quotes
    }

    /// The markets that `terms` leave out and in which the agent has orders.
    pub fn left_out(
        &mut self,
        account: AccountId,
        agent: SenderId,
        terms: &GrantTerms,
    ) -> BTreeSet<MarketId> {
        if terms.markets.is_empty() {
            return BTreeSet::new();
        }
        let lists = self.books.lists.in_scope(Scope::of_agent(account, agent)).into_iter();
        let markets =
            lists.filter(|&list| self.books.has_orders(list)).map(|list| self.books.lists.slab[list].market);
        markets.filter(|&market| !terms.covers(market)).collect()
    }

    #[inline(always)]
    pub(super) fn expose(&mut self, order: &Resting, lots: i64) {
        let position = self.books.lists.slab[order.list()].position;
        self.accounts.expose(self.markets, position, order.side, lots);
    }
}
