//! The only ways onto and off the books, which keep the levels, the order groups and the margins in step.

use std::collections::BTreeSet;

use tidewater_types::block::Removal;
use tidewater_types::{AccountId, MarketId, Price, SenderId, Side, Size};

use super::order::{Location, OrderId, Resting, name_of_id};
use super::order_groups::OrderGroupId;
use super::prefetch::Guesses;
use super::{Books, Trading};
use crate::access::GrantTerms;
use crate::scope::Scope;
use crate::store::{Cell, Keyed, NONE, Sighting, Slot};

impl Trading<'_> {
    /// The account's position in the market, which is made blank if it has none.
    #[inline]
    pub(super) fn position(&mut self, account: AccountId, market: MarketId) -> Slot {
        self.books.eviction.open_position(self.accounts, account, market)
    }

    /// Where a netted order goes that has these names, which must all exist. `guess` is at its order group.
    #[inline(always)]
    pub(super) fn open_order_group(
        &mut self,
        id @ (account, _, market): OrderGroupId,
        guess: Slot,
    ) -> Location {
        // An empty order group may have lost its position.
        let is_its =
            |slot| self.accounts.positions().get(slot).is_some_and(|it| it.id() == (account, market));
        match self
            .books
            .order_groups
            .slab
            .find_near(id, guess)
            .filter(|(_, order_group)| order_group.swept_by().is_none())
        {
            Some((slot, order_group)) if order_group.netted() > 0 || is_its(order_group.position) => {
                Location::new(slot, order_group.position)
            }
            _ => self.aside().open_order_group_afresh(id),
        }
    }

    #[inline(never)]
    fn open_order_group_afresh(&mut self, id @ (account, _, market): OrderGroupId) -> Location {
        self.books.eviction.note_opening();
        let (order_group, position) =
            (self.books.order_groups.find_or_open(id), self.accounts.position(account, market));
        self.books.order_groups.slab[order_group].position = position;
        Location::new(order_group, position)
    }

    /// Puts an order that will have this slot in its order group and behind its position. Returns both, and its cell.
    #[inline(never)]
    fn join_order_group(&mut self, order: &Resting, slot: Slot, guess: Slot) -> (Slot, Slot, Cell) {
        let location = self.open_order_group(order.order_group_id(), guess);
        self.expose(&Resting { location, ..*order }, order.remaining.0.into());
        (
            location.order_group,
            location.position,
            self.books.order_groups.add(location.order_group, order, slot),
        )
    }

    /// An order may go [unnetted](super::netting) only if it is not reduce-only, and its side of its position reaches no tier.
    /// The caller must hold no slot of an empty order group or a blank position.
    #[inline(always)]
    pub(super) fn rest(&mut self, mut order: Resting, guesses: Guesses, may_go_unnetted: bool) -> Slot {
        let slot = self.books.orders.next_slot();
        let unnetted = if may_go_unnetted { self.join_basket(&order, slot) } else { None };
        order.location = match unnetted {
            Some(location) => location,
            None => {
                self.drop_idle_rows();
                let (order_group, position, cell) =
                    self.aside().join_order_group(&{ order }, slot, guesses.order_group);
                Location::in_cell(order_group, position, cell)
            }
        };
        order.location.enqueue(self.books.levels.add(&order, slot, guesses.level));
        self.books.orders.insert_by(guesses.hash, order);
        if order.reduce_only {
            self.books.reduce_only.add(&order, slot);
        }
        if order.is_quote() {
            self.books.quotes.add(order.order_group_id(), slot);
        }
        slot
    }

    /// Takes a live order that was just located off the books.
    #[inline(always)]
    pub fn unrest(&mut self, found: Sighting) -> Resting {
        let order = self.books.orders.remove_found(found);
        self.books.levels.remove(&order);
        if self.release(&order, found.slot) {
            self.books.order_groups.tighten(&mut self.books.orders, order.order_group());
        }
        order
    }

    /// Does the same for orders that have been [lifted](Books::lift), one table after another.
    #[inline(always)]
    pub fn unlink<'a>(&mut self, orders: impl Iterator<Item = (Sighting, &'a Resting)> + Clone) {
        self.books.orders.forget_lifted(orders.clone());
        for (_, order) in orders.clone() {
            self.books.levels.remove(order);
        }
        let mut is_any_loose = false;
        for (found, order) in orders.clone() {
            is_any_loose |= self.release(order, found.slot);
        }
        // It moves an order group's other orders, so all must have left.
        for (_, order) in orders.take_while(|_| is_any_loose) {
            self.books.order_groups.tighten(&mut self.books.orders, order.order_group());
        }
    }

    /// Undoes all that an order had beside its row and its level. True if its order group must then be tightened.
    #[inline(always)]
    fn release(&mut self, order: &Resting, slot: Slot) -> bool {
        let is_loose = self.books.order_groups.remove(order);
        self.expose(order, -i64::from(order.remaining.0));
        self.books.drop_notes(order);
        if order.reduce_only {
            self.books.reduce_only.reduce(&{ *order }, order.remaining);
        }
        if order.is_quote() {
            self.books.quotes.remove(order.order_group_id(), slot);
        }
        is_loose
    }

    /// Takes the order with this id off the books, or ends the stop. `None` if it was not there, or dead.
    #[inline(always)]
    pub fn take_alive(&mut self, id: OrderId, sighting: Sighting) -> Option<Resting> {
        let Some((found, order)) = self.books.orders.locate(id, sighting) else {
            return if self.books.stops.any() { self.books.take_stop(name_of_id(id)) } else { None };
        };
        if self.books.is_dead(order) {
            self.aside().bury(found);
            return None;
        }
        Some(self.unrest(found))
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
        // One that has expired may have left the book.
        if order.place().0 != NONE {
            self.books.levels.reduce(&order, by);
        }
        self.books.order_groups.shrink(&order, by);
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
        orders.len() + self.clear_stops(market, most - orders.len())
    }

    /// The markets that `terms` leave out and in which the agent has orders.
    pub fn left_out(
        &mut self,
        account: AccountId,
        agent: SenderId,
        terms: &GrantTerms,
    ) -> BTreeSet<MarketId> {
        if terms.markets.is_empty() && !terms.supervises() {
            return BTreeSet::new();
        }
        self.net(account);
        let order_groups = self.order_groups_in(Scope::of_agent(account, agent)).into_iter();
        let stops =
            self.books.stops_in(Scope::of_agent(account, agent)).0.into_iter().map(|it| it.order.market);
        order_groups
            .map(|((.., market), _)| market)
            .chain(stops)
            .filter(|&market| !terms.covers(market))
            .collect()
    }

    #[inline(always)]
    pub(super) fn expose(&mut self, order: &Resting, lots: i64) {
        if let Some(position) = order.position() {
            self.accounts.expose(self.markets, position, order.side, lots);
        }
    }
}

impl Books {
    /// Moves a live order from its row to `into`. Until it is [unlinked](Trading::unlink), nothing may use the books but
    /// this and [`alive_at`](Self::alive_at).
    #[inline(always)]
    pub fn lift(&mut self, slot: Slot, into: &mut Option<Resting>) {
        self.orders.lift(slot, into);
    }

    /// And all else that is tied to it.
    #[inline(always)]
    pub(super) fn drop_notes(&mut self, order: &Resting) {
        if order.is_noted() {
            self.notes.take(order.name());
            self.labels.forget(order.name());
            self.stops.note_end(order.name());
            self.stops.forget_firing(order.name());
            self.expiries.forget(order.name());
            if order.reduce_only {
                self.exits.remove((order.order_group_id(), order.key));
            }
        }
    }
}
