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
    outvoted: [Option<Height>; REPLICAS],
    /// Why this replica must stop.
    verdict: Option<String>,
    /// The newest checkpoint that a vertex has carried.
    announced: Height,
}

impl Divergence {
    pub fn new(me: ReplicaId) -> Self {
        Self {
            me,
            newest: Default::default(),
            reported: BTreeMap::new(),
            outvoted: [None; REPLICAS],
            verdict: None,
            announced: Height(0),
        }
    }

    /// What this replica's vertices carry.
    pub fn checkpoint(&mut self) -> (Height, Digest) {
        self.announced = self.newest.0;
        self.newest
    }

    /// Records a replica's hash, and fails if this replica is outvoted. If the others have not been sent its
    /// hash, it first writes one more vertex, so that they can tell the operator why it stopped.
    pub fn record(&mut self, replica: ReplicaId, height: Height, digest: Digest) -> Result<(), Halt> {
        if height.0 != 0 && height.0.is_multiple_of(CHECKPOINT_BLOCKS) {
            self.compare(replica, height, digest);
        }
        let is_due =
            self.outvoted[self.me.index()].is_some_and(|at| self.announced >= at || self.newest.0 > at);
        self.verdict.clone().filter(|_| is_due).map_or(Ok(()), |verdict| Err(Halt::Unsafe(verdict)))
    }

    fn compare(&mut self, replica: ReplicaId, height: Height, digest: Digest) {
        if replica == self.me {
            self.newest = (height, digest);
        }
        if self.reported.len() > KEPT_CHECKPOINTS {
            self.reported.pop_first();
        }
        let digests = self.reported.entry(height).or_default();
        digests[replica.index()] = Some(digest);
        let count = |digest: Digest| digests.iter().filter(|&&other| other == Some(digest)).count();
        // Three against one is enough: the other three may be dead.
        let winner_over = |own: Digest| {
            let needed = if count(own) == 1 { QUORUM - 1 } else { QUORUM };
            digests.iter().flatten().copied().find(|&other| other != own && count(other) >= needed)
        };
        for (outvoted, shown) in self.outvoted.iter_mut().zip(*digests) {
            let Some(shown) = shown else { continue };
            if winner_over(shown).is_some() {
                outvoted.get_or_insert(height);
            } else if count(shown) >= QUORUM - 1 && self.verdict.is_none() {
                outvoted.take_if(|since| *since < height);
            }
        }
        if let Some(own) = digests[self.me.index()]
            && let Some(other) = winner_over(own)
        {
            self.verdict = Some(format!(
                "outvoted: block {height} hashes to {own} here and to {other} on {} other replicas; check this \
                 machine and its build, then start it with an empty data folder",
                count(other)
            ));
        }
    }

    /// The replicas that were outvoted and have not agreed since, each with the block where that was first seen.
    pub fn outvoted(&self) -> impl Iterator<Item = (ReplicaId, Height)> {
        ReplicaId::all().zip(self.outvoted).filter_map(|(replica, height)| Some((replica, height?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outvoted_replica_stops_and_the_others_remember_it_until_it_agrees() {
        let (good, bad) = (Digest::of(b"good"), Digest::of(b"bad"));
        let mut witness = Divergence::new(ReplicaId(0));
        let mut hear = |height, hashes: &[(u8, Digest)]| {
            hashes
                .iter()
                .for_each(|&(by, hash)| witness.record(ReplicaId(by), Height(height), hash).unwrap());
            witness.outvoted().collect::<Vec<_>>()
        };
        assert_eq!(hear(4, &[(5, bad), (0, good), (1, good)]), []);
        assert_eq!(hear(4, &[(2, good)]), [(ReplicaId(5), Height(4))]);
        assert_eq!(hear(8, &[(0, good), (1, good), (2, good), (3, good)]), [(ReplicaId(5), Height(4))]);
        assert_eq!(hear(8, &[(5, good)]), []);

        let outvoted = || {
            let mut own = Divergence::new(ReplicaId(0));
            (1..4).for_each(|by| own.record(ReplicaId(by), Height(4), good).unwrap());
            own.record(ReplicaId(0), Height(4), bad).unwrap();
            own
        };
        let mut own = outvoted();
        assert_eq!(own.checkpoint(), (Height(4), bad));
        assert!(own.record(ReplicaId(1), Height(0), good).is_err(), "it stops once it has said so");
        assert!(outvoted().record(ReplicaId(0), Height(8), bad).is_err(), "or at the next checkpoint");
    }
}
