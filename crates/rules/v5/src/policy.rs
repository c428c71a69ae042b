//! The operator's policy for admission: the capacity, the classes' budgets and the holders' weights.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_types::HolderId;
use tidewater_types::venue::Policy;

use crate::store::{FrozenSection, Reader, Section, Sum};

#[derive(Default)]
pub struct VersionedPolicy {
    // State.
    policy: Policy,

    // Local to this engine.
    version: u64,
    /// Until the policy changes.
    sum: Option<Sum>,
}

impl VersionedPolicy {
    pub fn get(&self) -> &Policy {
        &self.policy
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Raises the version, which also covers the restrictions on holders.
    pub fn change(&mut self) -> &mut Policy {
        (self.version, self.sum) = (self.version + 1, None);
        &mut self.policy
    }

    pub fn set_weight(&mut self, holder: HolderId, weight: u32) {
        match (self.policy.weights.binary_search_by_key(&holder, |&(holder, _)| holder), weight) {
            (Ok(at), 1) => drop(self.change().weights.remove(at)),
            (Ok(at), _) => self.change().weights[at].1 = weight,
            (Err(_), 1) => {}
            (Err(at), _) => self.change().weights.insert(at, (holder, weight)),
        }
    }
}

impl Section for VersionedPolicy {
    fn sum(&mut self) -> Sum {
        *self.sum.get_or_insert_with(|| Sum::of(&self.policy))
    }

    fn freeze(&mut self) -> Arc<dyn FrozenSection> {
        Arc::new(self.policy.clone())
    }

    fn read(&mut self, reader: &mut Reader) -> io::Result<()> {
        Policy::deserialize_reader(reader).map(|policy| (self.policy, self.sum) = (policy, None))
    }
}
