//! When restarted replicas are a quorum again, by their own word.

use std::collections::BTreeSet;

use tidewater_types::machine::Status;
use tidewater_types::{QUORUM, ReplicaId};

/// It is over once the votes of four replicas count. Whatever else they wait for, such as workers, a new leader or the
/// replay of their logs, is the venue's own time.
#[derive(Default)]
pub struct CatchingUp {
    voters: BTreeSet<ReplicaId>,
}

impl CatchingUp {
    /// Takes the status of that replica's primary.
    pub fn note(&mut self, replica: ReplicaId, status: &Status) {
        if status.metrics.iter().any(|metric| metric.name == "caught_up" && metric.value == 1.0) {
            self.voters.insert(replica);
        }
    }

    pub fn is_over(&self) -> bool {
        self.voters.len() >= QUORUM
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
    fn four_that_have_caught_up_are_a_quorum_though_they_have_no_leader_and_have_not_replayed() {
        assert!(is_over(&[(1, 1), (1, 0), (1, 0), (1, 0)]));
        assert!(!is_over(&[(1, 1), (1, 1), (1, 1), (0, 1)]));
        assert!(is_over(&[(1, 0), (1, 0), (1, 0), (1, 0), (0, 1)]));
    }
}
