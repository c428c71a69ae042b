//! The versions of the rules that this engine runs.
//!
//! A block is only ever replayed under the rules that made it, and must then have the same records and state hash.
//! So whatever a release's rules did stays, mistakes too, behind `self.rules < Rules::V3`. That includes:
//!
//! - the encoding of every row, of `Totals` and of the policy, since it is what is hashed. Newer state goes in
//!   `added_state`, which only newer rules hash and store;
//! - the steps that a message is billed for, and the order of a block's records.
//!
//! The rules change between two blocks, in [`Engine::adopt`].

use tidewater_types::seal::Rules;

use crate::Engine;
use crate::registry::Fact;

impl Engine {
    pub fn rules(&self) -> Rules {
        self.rules
    }

    /// Runs the next block and all later ones under `rules`, if they are newer and this build has them. The header's
    /// state hash is by the rules before, so the next snapshot must wait for a seal.
    ///
    /// State that the newer rules need is worked out here, from state alone: replicas come to this point from
    /// different snapshots.
    pub fn adopt(&mut self, rules: Rules) {
        if self.rules < rules && rules <= Rules::CURRENT {
            if let Some(height) = self.old_keys_until() {
                self.registry.put(Fact::OldKeysUntil(height));
            }
            self.rules = rules;
            self.sweeps.restore(self.sweeps.list(), rules);
            self.leave_recent_marks();
        }
    }
}
