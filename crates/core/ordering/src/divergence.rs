//! Compares this replica's block hashes with those in the others' vertices.

use std::collections::BTreeMap;

use tidewater_types::machine::Halt;
use tidewater_types::{Digest, Height, QUORUM, REPLICAS, ReplicaId};

/// Replicas report the same heights, and each for long enough that a vertex carries it. A header's hash
/// covers all blocks before it.
const CHECKPOINT_BLOCKS: u64 = 4;
const KEPT_CHECKPOINTS: usize = 4_096;

pub struct Divergence {
    me: ReplicaId,
    newest: (Height, Digest),
    reported: BTreeMap<Height, [Option<Digest>; REPLICAS]>,
}

impl Divergence {
    pub fn new(me: ReplicaId) -> Self {
        Self { me, newest: Default::default(), reported: BTreeMap::new() }
    }

    /// What this replica's vertices carry.
    pub fn checkpoint(&self) -> (Height, Digest) {
        self.newest
    }

    /// Records a replica's hash, and fails if it shows that this replica is outvoted.
    pub fn record(&mut self, replica: ReplicaId, height: Height, digest: Digest) -> Result<(), Halt> {
        if height.0 == 0 || !height.0.is_multiple_of(CHECKPOINT_BLOCKS) {
            return Ok(());
        }
        if replica == self.me {
            self.newest = (height, digest);
        }
        if self.reported.len() > KEPT_CHECKPOINTS {
            self.reported.pop_first();
        }
        let digests = self.reported.entry(height).or_default();
        digests[replica.index()] = Some(digest);
        let Some(own) = digests[self.me.index()] else { return Ok(()) };
        let count = |digest: Digest| digests.iter().filter(|&&other| other == Some(digest)).count();
        // Three against one is enough: the other three may be dead.
        let needed = if count(own) == 1 { QUORUM - 1 } else { QUORUM };
        match digests.iter().flatten().find(|&&other| other != own && count(other) >= needed) {
            Some(other) => Err(Halt::Unsafe(format!(
                "outvoted: block {height} hashes to {own} here and to {other} on {} other replicas; check this \
                 machine and its build, then start it with an empty data folder",
                count(*other)
            ))),
            None => Ok(()),
        }
    }
}
