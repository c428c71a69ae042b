//! Dead-man switches and expiries of grants: firing them in turn, and out of turn.
//!
//! A timer is *overdue* if a seal found it due and had no time for it. Its orders have *ended*, just as dead ones have.
//! Whatever meets one fires the timer first, so that nobody can tell that it had to wait.

use std::mem;

use foldhash::HashSet;
use tidewater_types::block::Removal;
use tidewater_types::{AccountId, Action, Entry, Key, SenderId, UnixMillis};

use crate::Engine;
use crate::fences::Scope;
use crate::limits::SMALL_SWEEP;
use crate::order::{OrderId, Resting, order_id};
use crate::store::{Keyed, Slot};

/// Derived, and made anew at the end of each block.
#[derive(Default)]
pub struct Overdue {
    /// The time of the last seal, if that left timers due. Otherwise 0.
    before: UnixMillis,
    /// Every overdue timer with an order in these has been fired.
    searched: HashSet<Scope>,
}

impl Engine {
    pub(crate) fn fire_timers(&mut self) {
        let mut steps = 0;
        while steps < self.pace.timer_steps
            && let Some((at, sender)) = self.senders.pop_dead_man(&mut self.totals.next_to_fire)
        {
            steps += 1 + self.fire_switch(sender, at).min(SMALL_SWEEP as usize);
        }
        steps = 0;
        while steps < self.pace.timer_steps
            && let Some((account, agent)) = self.grants.pop_expired(&mut self.totals.next_to_expire)
        {
            let orders = self.sweep_all(Scope::of_agent(account, agent), Removal::GrantExpired);
            steps += 1 + orders.min(SMALL_SWEEP as usize);
        }
        self.note_overdue();
    }

    fn fire_switch(&mut self, sender: SenderId, at: UnixMillis) -> usize {
        self.fences.raise(Scope::of_sender(sender), Key::new(at, 0));
        self.sweep_all(Scope::of_sender(sender), Removal::DeadMan)
    }

    pub(crate) fn note_overdue(&mut self) {
        let is_any_due = self.senders.switches.any_due() || self.grants.any_due();
        self.overdue = Overdue { before: if is_any_due { self.now } else { 0 }, ..Overdue::default() };
        self.sweeps.forget_clear();
    }

    #[inline(always)]
    pub(crate) fn any_overdue(&self) -> bool {
        self.overdue.before > 0
    }

    #[inline(always)]
    pub(crate) fn any_ended(&self) -> bool {
        self.sweeps.any() || self.any_overdue()
    }

    /// Whether the order only waits to be removed.
    #[inline(always)]
    pub(crate) fn is_ended(&self, order: &Resting) -> bool {
        self.sweeps.is_dead(order) || self.is_overdue(order.account, order.sender)
    }

    #[inline(always)]
    pub(crate) fn is_overdue(&self, account: AccountId, sender: SenderId) -> bool {
        self.any_overdue()
            && (self.overdue_switch(sender).is_some() || self.is_grant_overdue(account, sender))
    }

    fn overdue_switch(&self, sender: SenderId) -> Option<UnixMillis> {
        self.senders.overdue_switch(sender).filter(|&at| at < self.overdue.before)
    }

    fn is_grant_overdue(&self, account: AccountId, agent: SenderId) -> bool {
        self.grants.expiry(account, agent).is_some_and(|at| at < self.overdue.before)
    }

    /// Why the orders of this sender on this account are as good as removed, if a timer of theirs is due.
    #[inline]
    pub(crate) fn overdue(&self, account: AccountId, sender: SenderId) -> Option<Removal> {
        let switch = self.senders.overdue_switch(sender).map(|_| Removal::DeadMan);
        switch.or(self.grants.is_overdue(account, sender).then_some(Removal::GrantExpired))
    }

    /// Fires the sender's switch, and ends its grant on the account, if they are overdue. That is nobody's cost.
    fn fire_overdue(&mut self, account: Option<AccountId>, sender: SenderId) {
        let steps = mem::take(&mut self.meter.steps);
        if let Some(at) = self.overdue_switch(sender) {
            let set_by = self.senders.table[sender.0].dead_man_key;
            self.senders.set_dead_man(sender, set_by, None).expect("no key has overtaken the last");
            self.fire_switch(sender, at);
        }
        if let Some(account) = account.filter(|&account| self.is_grant_overdue(account, sender)) {
            self.grants.expire(account, sender);
            self.sweep_all(Scope::of_agent(account, sender), Removal::GrantExpired);
        }
        self.meter.steps = steps;
    }

    /// Before a message runs, while any is overdue: its sender's switch, and the timers of an order that it names.
    #[cold]
    pub(crate) fn fire_overdue_before(&mut self, &Entry { sender, ref action, .. }: &Entry) {
        if self.senders.check(sender).is_ok() {
            self.fire_overdue(None, sender);
        }
        let cancelled = if let Action::Cancel { order } = *action { Some(order) } else { None };
        if let Some(key) = cancelled.or(action.predecessor().map(|old| old.key())) {
            self.fire_overdue_of(order_id(sender, key));
        }
    }

    #[inline]
    pub(crate) fn fire_overdue_of(&mut self, id: OrderId) {
        if self.any_overdue()
            && let Some(&Resting { account, sender, .. }) = self.orders.by_id(id)
        {
            self.fire_overdue(Some(account), sender);
        }
    }

    /// Fires those with an order in `scope`. False if there were none.
    pub(crate) fn fire_overdue_in(&mut self, scope: Scope) -> bool {
        if !self.any_overdue() || !self.overdue.searched.insert(scope) {
            return false;
        }
        let lists = self.order_index.in_scope(scope).into_iter().filter(|&list| self.has_orders(list));
        let names = lists.map(|list| self.order_index.slab[list].id());
        let overdue: Vec<_> =
            names.filter(|&(account, sender, _)| self.is_overdue(account, sender)).collect();
        overdue.iter().for_each(|&(account, sender, _)| self.fire_overdue(Some(account), sender));
        !overdue.is_empty()
    }

    /// Takes orders that have ended off the books.
    pub(crate) fn remove_ended(&mut self, mut slots: Vec<Slot>) {
        let overdue =
            slots.extract_if(.., |slot| self.any_overdue() && !self.sweeps.is_dead(&self.orders[*slot]));
        let overdue: Vec<OrderId> = overdue.map(|slot| self.orders[slot].id()).collect();
        self.remove_dead(&slots);
        for id in overdue {
            // That leaves it dead, if its sweep is large.
            self.fire_overdue_of(id);
            self.take_alive(id, self.orders.sight(id));
        }
    }
}
