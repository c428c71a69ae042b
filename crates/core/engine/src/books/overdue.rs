//! Dead-man switches and expiries of grants: firing them in turn, and out of turn.
//!
//! A timer is *overdue* if a seal found it due and had no time for it. Its orders have *ended*, just as dead ones have.
//! Whatever meets one fires the timer first, so that nobody can tell that it had to wait.

use std::collections::BTreeSet;
use std::mem;

use foldhash::HashSet;
use tidewater_types::block::Removal;
use tidewater_types::{AccountId, Key, SenderId, UnixMillis};

use super::order::{OrderId, Resting, name_of_id, order_id};
use super::{Books, Trading};
use crate::access::Access;
use crate::limits::SMALL_SWEEP;
use crate::scope::Scope;
use crate::store::{Keyed, Slot};

impl Trading<'_> {
    #[inline(always)]
    pub(super) fn any_ended(&self) -> bool {
        self.books.any_ended(self.access)
    }

    #[inline(always)]
    pub(super) fn is_ended(&self, order: &Resting) -> bool {
        self.books.is_ended(self.access, order)
    }

    pub fn fire_timers(&mut self) {
        let mut steps = 0;
        while steps < self.books.pace.timer_steps
            && let Some((at, sender)) = self.access.pop_dead_man()
        {
            steps += 1 + self.fire_switch(sender, at).min(SMALL_SWEEP as usize);
        }
        steps = 0;
        while steps < self.books.pace.timer_steps
            && let Some((account, agent)) = self.access.pop_expired()
        {
            let orders = self.sweep_all(Scope::of_agent(account, agent), Removal::GrantExpired);
            steps += 1 + orders.min(SMALL_SWEEP as usize);
        }
        self.note_overdue();
        self.remove_expired();
    }

    fn fire_switch(&mut self, sender: SenderId, at: UnixMillis) -> usize {
        self.fences.fire_switch(sender, at);
        self.sweep_all(Scope::of_sender(sender), Removal::DeadMan)
    }

    pub fn note_overdue(&mut self) {
        self.access.note_overdue(self.now);
        self.books.searched_for_overdue = HashSet::default();
        self.note_overdue_expiries();
        self.books.expiries.forget_searches();
        self.books.sweeps.forget_clear();
    }

    /// Fires the sender's switch, and ends its grant on the account, if they are overdue. That is nobody's cost.
    fn fire_overdue(&mut self, account: Option<AccountId>, sender: SenderId) {
        let steps = mem::take(&mut self.block.meter.steps);
        if let Some(at) = self.access.take_overdue_switch(sender) {
            self.fire_switch(sender, at);
        }
        if let Some(account) = account
            && self.access.take_overdue_grant(account, sender)
        {
            self.sweep_all(Scope::of_agent(account, sender), Removal::GrantExpired);
        }
        self.block.meter.steps = steps;
    }

    /// Fires the sender's switch, and the timers of the order of its own that it `names`.
    #[cold]
    pub fn fire_overdue_for(&mut self, sender: SenderId, names: Option<Key>) {
        self.fire_overdue(None, sender);
        names.into_iter().for_each(|key| self.fire_timers_of(order_id(sender, key)));
    }

    /// Comes before a message ends an order that it names, which its timers or its expiry may have ended already.
    #[inline]
    pub fn fire_overdue_of(&mut self, id: OrderId) {
        self.fire_timers_of(id);
        if self.books.expiries.any_overdue() {
            self.remove_expired_of(vec![name_of_id(id)]);
        }
    }

    #[inline]
    pub(super) fn fire_timers_of(&mut self, id: OrderId) {
        if self.access.any_overdue()
            && let Some(Resting { account, sender, .. }) = self.books.order_or_stop(name_of_id(id))
        {
            self.fire_overdue(Some(account), sender);
        }
    }

    /// Fires those with an order in `scope`. False if there were none.
    pub fn fire_overdue_in(&mut self, scope: Scope) -> bool {
        if !self.access.any_overdue() || !self.books.searched_for_overdue.insert(scope) {
            return false;
        }
        let order_groups = self.order_groups_in(scope).into_iter().map(|(id, _)| id);
        let stops = self
            .books
            .stops_in(scope)
            .0
            .into_iter()
            .map(|it| (it.order.account, it.name.sender, it.order.market));
        let overdue: BTreeSet<_> = order_groups
            .chain(stops)
            .filter(|&(account, sender, _)| self.access.is_overdue(account, sender))
            .collect();
        overdue.iter().for_each(|&(account, sender, _)| self.fire_overdue(Some(account), sender));
        !overdue.is_empty()
    }

    /// Frees what is held by the orders in `scope` that a timer or their own expiry has ended. False if there were none.
    pub fn release_overdue_in(&mut self, scope: Scope) -> bool {
        self.fire_overdue_in(scope) | self.remove_expired_in(scope)
    }

    /// Takes orders that have ended off the books.
    pub(super) fn remove_ended(&mut self, mut slots: Vec<Slot>) {
        let overdue = slots.extract_if(.., |slot| {
            self.access.any_overdue() && !self.books.is_dead(&self.books.orders[*slot])
        });
        let overdue: Vec<OrderId> = overdue.map(|slot| self.books.orders[slot].id()).collect();
        self.remove_rows(&slots, Removal::CancelAll);
        for id in overdue {
            // That leaves it dead, if its sweep is large.
            self.fire_timers_of(id);
            self.take_alive(id, self.books.orders.sight(id));
        }
    }
}

impl Books {
    /// If so, any message may have to fire a timer or remove an expired order, which only the full rules do.
    #[inline(always)]
    pub fn any_overdue(&self, access: &Access) -> bool {
        access.any_overdue() || self.expiries.any_overdue()
    }

    #[inline(always)]
    pub fn any_ended(&self, access: &Access) -> bool {
        self.sweeps.any() || access.any_overdue()
    }

    #[inline(always)]
    pub fn is_dead(&self, order: &Resting) -> bool {
        self.sweeps.any()
            && match order.basket() {
                Some(basket) => self.order_groups.baskets[basket].is_dead,
                None => self.order_groups.slab[order.order_group()].swept_by().is_some(),
            }
    }

    /// Whether the order only waits to be removed.
    #[inline(always)]
    pub fn is_ended(&self, access: &Access, order: &Resting) -> bool {
        self.is_dead(order)
            || access.is_overdue(order.account, order.sender) && !self.outlives_timers(access, order)
    }
}
