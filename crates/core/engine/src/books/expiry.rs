//! Orders and stops that are good till a time. Nothing trades between seals, so they need end only there.
//!
//! Those that a seal has no time to remove are *overdue*. An order that meets them passes them, as it does the dead.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::UnixMillis;
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::fixes::OrderFix;

use super::order::{Resting, order_id};
use super::sweeps::{Book, Place, place};
use super::{Books, Trading};
use crate::limits::EXPIRED_PER_BLOCK;
use crate::store::{Keyed, Ordered, Row, Slot, Table};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Expiry {
    at: UnixMillis,
    order: OrderRef,
}

impl Keyed for Expiry {
    type Id = OrderRef;

    fn id(&self) -> OrderRef {
        self.order
    }
}

impl Row for Expiry {}

#[derive(Default)]
pub struct Expiries {
    pub table: Table<Expiry>,
    /// Those that were overdue at this time have left this book, as far as this place. Rules 4 have none.
    pub passed: Ordered<(UnixMillis, Book, Place)>,

    // Derived.
    sorted: BTreeSet<Expiry>,
    /// The time of the last seal, if that left any overdue. Otherwise 0.
    overdue_before: UnixMillis,
}

impl Expiries {
    #[inline(always)]
    pub fn any_overdue(&self) -> bool {
        self.overdue_before > 0
    }

    #[inline(always)]
    pub fn is_overdue(&self, order: &Resting) -> bool {
        self.any_overdue() && order.is_noted() && self.has_passed(order.name(), self.overdue_before)
    }

    pub fn note_pass(&mut self, last: &Resting) {
        if self.any_overdue() {
            self.passed.insert((self.overdue_before, (last.market, last.side), place(last)));
        }
    }

    /// If so it only waits for a seal that has time for it, and must not trade.
    #[inline]
    pub fn has_passed(&self, order: OrderRef, now: UnixMillis) -> bool {
        self.first_due(now).is_some() && self.table.by_id(order).is_some_and(|it| it.at < now)
    }

    #[inline]
    fn first_due(&self, now: UnixMillis) -> Option<OrderRef> {
        self.sorted.first().filter(|first| first.at < now).map(|first| first.order)
    }

    #[inline]
    pub fn forget(&mut self, order: OrderRef) {
        if !self.sorted.is_empty()
            && let Some(expiry) = self.table.take(order)
        {
            self.sorted.remove(&expiry);
        }
    }
}

impl Books {
    pub fn expiry(&self, order: OrderRef) -> Option<UnixMillis> {
        self.expiries.table.by_id(order).map(|it| it.at)
    }

    /// For an order that has just run, whether it rests, waits or neither.
    #[cold]
    pub fn expire_at(&mut self, order: OrderRef, at: UnixMillis) {
        if self.mark_noted(order) || self.stops.get(order).is_some() {
            self.expiries.table.insert(Expiry { at, order });
            self.expiries.sorted.insert(Expiry { at, order });
        }
    }

    pub(super) fn derive_expiries(&mut self) {
        let sorted = BTreeSet::from_iter(self.expiries.table.sorted().copied());
        sorted.iter().for_each(|it| _ = self.mark_noted(it.order));
        self.expiries.sorted = sorted;
    }
}

impl Trading<'_> {
    pub(super) fn remove_expired(&mut self) {
        for _ in 0..EXPIRED_PER_BLOCK {
            let Some(OrderRef { sender, key }) = self.books.expiries.first_due(self.now) else { break };
            self.fire_overdue_of(order_id(sender, key));
            self.remove(order_id(sender, key), Removal::EXPIRED);
        }
        self.note_overdue_expiries();
    }

    fn note_overdue_expiries(&mut self) {
        let expiries = &mut self.books.expiries;
        let earliest = expiries.sorted.first().map_or(UnixMillis::MAX, |first| first.at);
        let has_any = earliest < self.now && self.block.has(OrderFix::ExpiredOrdersGiveWay);
        expiries.overdue_before = if has_any { self.now } else { 0 };
        while expiries.passed.pop_first_if(|&(time, ..)| time <= earliest).is_some() {}
    }

    /// For a restore: the orders that had been passed.
    pub(super) fn derive_passed_expiries(&mut self) -> Vec<Slot> {
        self.books.expiries.passed.derive();
        self.note_overdue_expiries();
        let Books { expiries, orders, .. } = &*self.books;
        let (mut passes, mut reached) =
            (expiries.passed.iter().rev().peekable(), BTreeMap::<Book, Place>::new());
        let overdue = expiries.sorted.iter().rev().filter(|it| it.at < expiries.overdue_before);
        let passed = overdue.filter_map(|&Expiry { at, order }| {
            while let Some(&(_, book, place)) = passes.next_if(|&&(time, ..)| time > at) {
                reached.entry(book).and_modify(|it| *it = place.max(*it)).or_insert(place);
            }
            let slot = orders.find(order_id(order.sender, order.key))?;
            let order = &orders[slot];
            (place(order) <= *reached.get(&(order.market, order.side))?).then_some(slot)
        });
        passed.collect()
    }
}
