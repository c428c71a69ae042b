//! When restarted replicas are a quorum again, by their own word.

use std::collections::BTreeSet;

use tidewater_types::machine::Status;
use tidewater_types::{QUORUM, ReplicaId};

/// It is over once the votes of four replicas count, and one has run again all that was committed before it started.
/// Whatever else they wait for, such as workers or a new leader, is the venue's own time.
#[derive(Default)]
pub struct CatchingUp {
    voters: BTreeSet<ReplicaId>,
    has_replayed: bool,
}

impl CatchingUp {
    /// Takes the status of that replica's primary.
    pub fn note(&mut self, replica: ReplicaId, status: &Status) {
        let says = |name| status.metrics.iter().any(|metric| metric.name == name && metric.value == 1.0);
        if says("caught_up") {
            self.voters.insert(replica);
            self.has_replayed |= says("replayed");
        }
    }

    pub fn is_over(&self) -> bool {
        self.voters.len() >= QUORUM && self.has_replayed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_over(replicas: &[(u8, u8)]) -> bool {
        let mut catching_up = CatchingUp::default();
        for (replica, &(caught_up, replayed)) in ReplicaId::all().zip(replicas) {
            let mut status = Status { waiting_for: Some("a leader".into()), ..Status::default() };
            status.add("caught_up", &[], caught_up.into());
            status.add("replayed", &[], replayed.into());
            (0..QUORUM).for_each(|_| catching_up.note(replica, &status));
        }
        catching_up.is_over()
    }

    #[test]
    fn four_that_have_caught_up_are_a_quorum_though_they_have_no_leader() {
        assert!(is_over(&[(1, 1), (1, 0), (1, 0), (1, 0)]));
        assert!(!is_over(&[(1, 1), (1, 1), (1, 1), (0, 1)]));
        assert!(!is_over(&[(1, 0), (1, 0), (1, 0), (1, 0), (0, 1)]));
    }
}
