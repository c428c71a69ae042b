//! Orders and stops that are good till a time. Nothing trades between seals, so they need end only there.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::UnixMillis;
use tidewater_types::block::{OrderRef, Removal};

use super::order::order_id;
use super::{Books, Trading};
use crate::limits::EXPIRED_PER_BLOCK;
use crate::store::{Keyed, Row, Table};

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
    sorted: BTreeSet<Expiry>,
}

impl Expiries {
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
            let Some(OrderRef { sender, key }) = self.books.expiries.first_due(self.now) else { return };
            self.fire_overdue_of(order_id(sender, key));
            self.remove(order_id(sender, key), Removal::EXPIRED);
        }
    }
}
