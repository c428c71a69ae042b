//! Dead-man switches and expiries of grants that are due. `books::overdue` ends their orders.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::Removal;
use tidewater_types::orders::ClientSwitch;
use tidewater_types::{AccountId, HolderId, Key, Rejection, SenderId, UnixMillis};

use super::Access;

/// Whose turn it is, among the holders with dead-man switches that are due, and with expired grants.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct TimerTurns {
    next_to_fire: HolderId,
    next_to_expire: HolderId,
}

impl Access {
    pub fn set_dead_man(
        &mut self,
        sender: SenderId,
        key: Key,
        switch: ClientSwitch,
        latest_heeded: UnixMillis,
    ) -> Result<(), Rejection> {
        self.senders.set_dead_man(sender, key, switch, latest_heeded)
    }

    pub fn disarm_clients(&mut self, sender: SenderId, key: Key, latest_heeded: UnixMillis) {
        self.senders.disarm_clients(sender, key, latest_heeded);
    }

    /// Disarms and returns the due switch whose turn it is.
    pub fn pop_dead_man(&mut self) -> Option<(UnixMillis, SenderId)> {
        self.senders.pop_dead_man(&mut self.turns.next_to_fire)
    }

    /// Ends and returns the lapsed grant whose turn it is.
    pub fn pop_expired(&mut self) -> Option<(AccountId, SenderId)> {
        self.grants.pop_expired(&mut self.turns.next_to_expire)
    }

    /// Makes the timers that are still due overdue.
    pub fn note_overdue(&mut self, now: UnixMillis) {
        self.overdue_before = if self.any_due() { now } else { 0 };
    }

    pub fn any_due(&self) -> bool {
        self.senders.switches.any_due() || self.grants.any_due()
    }

    /// Disarms the sender's switches that are overdue, and returns the latest of their times.
    pub fn take_overdue_switch(&mut self, sender: SenderId) -> Option<UnixMillis> {
        self.senders.take_switches_before(sender, self.overdue_before)
    }

    /// Ends the grant if it is overdue, and says so.
    pub fn take_overdue_grant(&mut self, account: AccountId, agent: SenderId) -> bool {
        let is_overdue = self.is_grant_overdue(account, agent);
        if is_overdue {
            self.grants.expire(account, agent);
        }
        is_overdue
    }

    #[inline(always)]
    pub fn any_overdue(&self) -> bool {
        self.overdue_before > 0
    }

    #[inline(always)]
    pub fn is_overdue(&self, account: AccountId, sender: SenderId) -> bool {
        self.any_overdue()
            && (self.overdue_switch(sender).is_some() || self.is_grant_overdue(account, sender))
    }

    fn overdue_switch(&self, sender: SenderId) -> Option<UnixMillis> {
        self.senders.switch_before(sender, self.overdue_before)
    }

    pub fn is_grant_overdue(&self, account: AccountId, agent: SenderId) -> bool {
        self.grants.expiry(account, agent).is_some_and(|at| at < self.overdue_before)
    }

    /// Why the orders of this sender on this account are as good as removed, if a timer of theirs is due.
    #[inline]
    pub fn why_due(&self, account: AccountId, sender: SenderId) -> Option<Removal> {
        let switch = self.senders.overdue_switch(sender).map(|_| Removal::DeadMan);
        switch.or(self.grants.is_overdue(account, sender).then_some(Removal::GrantExpired))
    }
}
