//! What is kept while a customer recovers from a stolen key. `messages::recovery` has the steps.

use tidewater_types::SenderId;

use super::Access;
use super::registry::{Fact, Subject};

impl Access {
    /// Also leaves the owner as if it had never set a switch or protection.
    pub fn begin_recovery(&mut self, owner: SenderId) {
        self.senders.forget_switches(owner);
        self.protectors.forget(owner);
        self.registry.put(Fact::Recovery { owner, trusted_from: SenderId(self.senders.len() as u32) });
    }

    /// During a recovery: the keys that the owner had minted before it, and that still work.
    pub fn suspect_keys(&self, owner: SenderId) -> Option<Vec<SenderId>> {
        let &Fact::Recovery { trusted_from, .. } = self.registry.table.by_id(Subject::Recovery(owner))?
        else {
            return None;
        };
        let is_its = |&it: &SenderId| self.senders.holder(it).is_some_and(|holder| holder.0 == owner.0);
        let minted = (owner.0 + 1..trusted_from.0).map(SenderId).filter(is_its);
        let most = self.senders.table[owner.0].minted as usize;
        Some(minted.take(most).filter(|&it| !self.registry.is_retired(it)).collect())
    }

    pub fn end_recovery(&mut self, owner: SenderId) {
        self.registry.table.take(Subject::Recovery(owner));
    }
}
