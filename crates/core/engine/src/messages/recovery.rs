//! Recovery from a stolen key. It begins when the key of a frozen account's owner is replaced, and ends with the last freeze.
//!
//! The customer can see and revoke grants. So this ends the rest: what the old key set for itself, and keys that no grant shows.

use std::collections::BTreeSet;

use tidewater_types::SenderId;
use tidewater_types::block::Removal;

use crate::Engine;
use crate::scope::Scope;

impl Engine {
    pub(super) fn has_frozen_account(&self, owner: SenderId) -> bool {
        self.accounts.owned_by(owner).any(|account| self.access.registry().is_frozen(account))
    }

    pub(super) fn begin_recovery(&mut self, owner: SenderId) {
        // Orders on an account that is not frozen must not outlive the switch that guarded them.
        if self.access.senders().has_switch(owner) {
            self.trading().sweep_all(Scope::of_sender(owner), Removal::DeadMan);
        }
        self.access.begin_recovery(owner);
        self.trading().forget_self_trade_choice(owner);
        self.continue_recovery(owner);
    }

    /// Each unfreezing looks again, since a thief can have a grant expire, or a supervisor revoke it, before anyone has seen it.
    pub(super) fn continue_recovery(&mut self, owner: SenderId) {
        let Some(suspects) = self.access.suspect_keys(owner) else { return };
        let grants = self.accounts.owned_by(owner).flat_map(|account| self.access.grants().views(account));
        let shown = BTreeSet::from_iter(grants.map(|it| it.agent));
        for agent in suspects.into_iter().filter(|it| !shown.contains(it)) {
            // It fails for a key that the operator has made an oracle or given an account.
            self.retire_key(owner, agent).ok();
        }
        if !self.has_frozen_account(owner) {
            self.access.end_recovery(owner);
        }
    }
}
