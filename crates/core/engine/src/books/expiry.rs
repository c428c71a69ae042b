//! Orders and stops that are good till a time. Nothing trades between seals, so they need end only there.
//!
//! Those that a seal has no time to remove are *overdue*. An order that meets them passes them, as it does the dead. They are
//! removed out of turn if their margin, or their part of a limit, is in the way of their account or their sender.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use tidewater_types::UnixMillis;
use tidewater_types::block::{OrderRef, Removal};

use super::order::{Resting, order_id};
use super::sweeps::{Book, Place, place};
use super::{Books, Trading};
use crate::limits::{SEARCHED_PER_BLOCK, SMALL_SWEEP};
use crate::scope::Scope;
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

    // Empty at the end of a block.
    /// These have no overdue order left, and finding that out has read so many orders.
    searched: HashSet<Scope>,
    orders_read: u32,
}

impl Expiries {
    pub fn forget_searches(&mut self) {
        (self.searched, self.orders_read) = Default::default();
    }

    #[inline(always)]
    pub fn any_overdue(&self) -> bool {
        self.overdue_before > 0
    }

    #[inline(always)]
    pub fn is_overdue(&self, order: &Resting) -> bool {
        self.any_overdue() && order.is_noted() && self.is_overdue_name(order.name())
    }

    /// Of an order or a stop.
    pub fn is_overdue_name(&self, name: OrderRef) -> bool {
        self.has_passed(name, self.overdue_before)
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
        for _ in 0..self.books.pace.expired {
            let Some(name) = self.books.expiries.first_due(self.now) else { break };
            self.expire(name);
        }
        self.note_overdue_expiries();
    }

    /// Removes the overdue orders in `scope`, and an account's stops, which is nobody's cost. False if there were none.
    pub(super) fn remove_expired_in(&mut self, scope: Scope) -> bool {
        if !self.books.expiries.any_overdue() || !self.books.expiries.searched.insert(scope) {
            return false;
        }
        let stops = scope.account.map_or(0, |it| self.books.stops_on(it)) as u32;
        let found = self.order_groups_in(scope);
        let Books { expiries, order_groups, orders, .. } = &mut *self.books;
        let found = found.iter().map(|&(_, slot)| &order_groups.slab[slot]);
        let count = found.clone().map(|order_group| order_groups.len_of(order_group)).sum::<u32>() + stops;
        if count > SMALL_SWEEP && expiries.orders_read >= SEARCHED_PER_BLOCK {
            return false;
        }
        expiries.orders_read += count;
        let mut names = Vec::from_iter(
            found.flat_map(|order_group| order_groups.orders_in(order_group)).map(|slot| orders[slot].name()),
        );
        if stops > 0 {
            names.extend(self.books.stops_in(scope).0.iter().map(|it| it.name));
        }
        self.remove_expired_of(names)
    }

    /// Likewise, among these orders and stops.
    pub fn remove_expired_of(&mut self, mut names: Vec<OrderRef>) -> bool {
        names.retain(|&name| self.books.expiries.is_overdue_name(name));
        names.sort_unstable();
        let steps = mem::take(&mut self.block.meter.steps);
        names.iter().for_each(|&name| self.expire(name));
        self.block.meter.steps = steps;
        !names.is_empty()
    }

    fn expire(&mut self, OrderRef { sender, key }: OrderRef) {
        self.fire_timers_of(order_id(sender, key));
        self.remove(order_id(sender, key), Removal::EXPIRED);
    }

    /// A block ends with this, so a restore that calls it changes nothing.
    pub fn note_overdue_expiries(&mut self) {
        let expiries = &mut self.books.expiries;
        let earliest = expiries.sorted.first().map_or(UnixMillis::MAX, |first| first.at);
        expiries.overdue_before = if earliest < self.now { self.now } else { 0 };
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
