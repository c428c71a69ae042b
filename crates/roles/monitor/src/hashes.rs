//! Compares the state hashes that nodes show.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{Height, NodeId, ReplicaId};

use crate::Sample;
use crate::sample::label;

pub(crate) struct Hashes {
    /// The newest of the blocks that the most nodes showed.
    pub height: Option<Height>,
    /// Where two nodes differ, or did before one of them stopped.
    pub diverged: BTreeSet<Height>,
    /// Those that are not with the most. In a tie, nobody is.
    pub disagreeing: BTreeSet<NodeId>,
}

impl Hashes {
    pub fn compare(now: &Sample) -> Self {
        let mut shown = BTreeMap::<Height, BTreeMap<&str, Vec<NodeId>>>::new();
        for (&node, report) in &now.reports {
            for (height, hash) in &report.status.hashes {
                shown.entry(*height).or_default().entry(hash).or_default().push(node);
            }
        }
        let fullest = shown.iter().max_by_key(|(_, sides)| sides.values().flatten().count());
        let mut hashes = Self {
            height: fullest.map(|(&height, _)| height),
            diverged: BTreeSet::new(),
            disagreeing: BTreeSet::new(),
        };
        for (&height, sides) in shown.iter().filter(|(_, sides)| sides.len() > 1) {
            let is_outdone =
                |side: &&Vec<_>| sides.values().any(|other| other != *side && other.len() >= side.len());
            hashes.diverged.insert(height);
            hashes.disagreeing.extend(sides.values().filter(is_outdone).flatten());
        }
        // A replica that is outvoted exits, so only the others can tell it from one that is down.
        for (_, metric) in now.metrics("outvoted", &[]) {
            let replica = label(metric, "replica").and_then(|number| number.parse().ok());
            hashes.diverged.insert(Height(metric.value as u64));
            hashes.disagreeing.extend(replica.map(|number| NodeId::Executor(ReplicaId(number))));
        }
        hashes
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tidewater_cluster::Report;
    use tidewater_config::NodeName;
    use tidewater_types::machine::Status;

    use super::*;

    /// Each letter is one replica's hash, and a space is a replica that is down.
    fn disagreeing(hashes: &str, outvoted: Option<&str>) -> Vec<u8> {
        let report = |(number, hash): (u8, char)| {
            let mut status = Status { hashes: vec![(Height(16), hash.into())], ..Status::default() };
            outvoted.inspect(|&replica| status.add("outvoted", &[("replica", replica)], 8.0));
            let (node, venue, usage) =
                (NodeName(NodeId::Executor(ReplicaId(number))), String::new(), Default::default());
            (node.0, Report { node, venue, responsive: true, status, usage })
        };
        let reports = (0..).zip(hashes.chars()).filter(|&(_, hash)| hash != ' ').map(report).collect();
        let found =
            Hashes::compare(&Sample { taken: Instant::now(), unix_s: 0.0, reports, silent: BTreeMap::new() });
        assert_eq!(found.diverged.is_empty(), found.disagreeing.is_empty());
        found.disagreeing.iter().map(|node| node.replica().unwrap().0).collect()
    }

    #[test]
    fn a_replica_that_is_down_disagrees_only_if_the_others_say_so() {
        assert_eq!(disagreeing("aa aaaa", None), [0; 0]);
        assert_eq!(disagreeing("aa abaa", None), [4]);
        assert_eq!(disagreeing("aa aaaa", Some("2")), [2]);
        assert_eq!(disagreeing("aabb   ", None), [0, 1, 2, 3]);
    }
}
