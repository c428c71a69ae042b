//! *Exits*: reduce-only stops that have fired and now rest. The sweeps that spare a stop while it waits spare these too.

use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::fixes::Fix;
use tidewater_types::{Key, Rejection};

use super::order::{Resting, order_id};
use super::order_groups::OrderGroupId;
use super::{Books, Trading};
use crate::access::Access;
use crate::limits::in_range;
use crate::store::{NONE, Slot};

impl Books {
    pub(super) fn mark_exit(&mut self, order: &Resting) {
        self.exits.insert((order.order_group_id(), order.key));
        self.mark_noted(order.name());
    }

    #[inline]
    pub(super) fn is_exit(&self, order: &Resting) -> bool {
        order.reduce_only && self.exits.contains(&(order.order_group_id(), order.key))
    }

    /// Those that are not dead.
    pub(super) fn exits_of(&self, order_group @ (_, sender, _): OrderGroupId) -> impl Iterator<Item = Slot> {
        let keys =
            self.exits.range((order_group, Key::default())..).take_while(move |it| it.0 == order_group);
        keys.map(move |it| self.orders.find(order_id(sender, it.1)).expect("an exit rests"))
            .filter(|&slot| !self.is_dead(&self.orders[slot]))
    }

    /// For an order with a timer that is overdue: whether it will outlive that.
    pub(super) fn outlives_timers(&self, access: &Access, order: &Resting) -> bool {
        self.is_exit(order) && !access.is_grant_overdue(order.account, order.sender)
    }

    /// Why the order is as good as removed, if a timer that ends it is due.
    #[inline]
    pub(super) fn why_due(&self, access: &Access, order: &Resting) -> Option<Removal> {
        match access.why_due(order.account, order.sender)? {
            cause if cause.spares_exits() && self.is_exit(order) => {
                access.grants().is_overdue(order.account, order.sender).then_some(Removal::GrantExpired)
            }
            cause => Some(cause),
        }
    }
}

impl Trading<'_> {
    /// Call when the exits have been read, and when the rules have changed.
    pub fn favour_exits(&mut self) {
        for (sender, key) in
            Vec::from_iter(self.books.exits.iter().map(|&((_, sender, _), key)| (sender, key)))
        {
            self.favour_exit(self.books.orders.find(order_id(sender, key)).expect("an exit rests"));
        }
    }

    /// For a stop that came to rest under rules 4, which took it for a plain order.
    pub fn recall_exit(&mut self, OrderRef { sender, key }: OrderRef) -> Result<(), Rejection> {
        let id = order_id(sender, key);
        self.fire_overdue_of(id);
        let slot = self.books.orders.find(id).filter(|&slot| !self.books.is_dead(&self.books.orders[slot]));
        let slot = slot.ok_or(Rejection::OrderGone)?;
        let order = self.books.orders[slot];
        in_range(order.reduce_only)?;
        self.books.mark_exit(&order);
        self.favour_exit(slot);
        Ok(())
    }

    pub(super) fn favour_exit(&mut self, slot: Slot) {
        if self.block.has(Fix::FiredStopGivesWayLast) {
            self.books.reduce_only.favour_exit(&self.books.orders[slot], slot);
        }
    }

    /// Keeps the exits out of their order groups while those are killed. They do not leave their places on the book.
    pub(super) fn sparing(&mut self, exits: &[Slot], kill: impl FnOnce(&mut Self)) {
        for &slot in exits {
            let order = self.books.orders[slot];
            self.books.order_groups.remove(&order);
            self.books.reduce_only.reduce(&order, order.remaining);
        }
        kill(self);
        for &slot in exits {
            let order = self.books.orders[slot];
            let order_group = self.open_order_group(order.order_group_id(), NONE).order_group;
            let location = self.books.orders.derived_mut(slot);
            (location.order_group, location.cell) =
                (order_group, self.books.order_groups.add(order_group, &order, slot));
            self.books.reduce_only.add(&order, slot);
            self.favour_exit(slot);
        }
    }
}
