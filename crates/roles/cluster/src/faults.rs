//! Which nodes and links a fault touches. A region is struck as a whole, so links inside it are spared.

use std::collections::BTreeMap;

use tidewater_config::ClusterFile;
use tidewater_net::{Faults, Limp};
use tidewater_types::{Micros, NodeId};

use crate::Target;

/// Which of a target's traffic is cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    #[default]
    Both,
    Out,
    In,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(u64);

/// A fault that leaves its target's processes running.
#[derive(Clone, Copy)]
pub enum Harm {
    /// Silently cuts the target's links to other replicas and to other regions.
    Isolate(Direction),
    /// Delays what the target sends to other replicas.
    Lag(Micros),
    /// Silently cuts the target's replicas from the other replicas. Gateways still reach all of them.
    Partition,
    Limp(Limp),
    /// Delays each synced write.
    SlowDisk(Micros),
}

/// The faults in force. They add up, and each heals alone.
#[derive(Default)]
pub(crate) struct ActiveFaults {
    faults: BTreeMap<FaultId, (Target, Harm)>,
    issued: u64,
}

impl ActiveFaults {
    pub(crate) fn add(&mut self, target: Target, harm: Harm) -> FaultId {
        self.issued += 1;
        self.faults.insert(FaultId(self.issued), (target, harm));
        FaultId(self.issued)
    }

    pub(crate) fn heal(&mut self, fault: FaultId) {
        self.faults.remove(&fault);
    }

    pub(crate) fn disk_delay_us(&self, cluster: &ClusterFile, process: NodeId) -> Micros {
        let delays_us = self.faults.values().map(|&(target, harm)| match harm {
            Harm::SlowDisk(delay_us) if target.covers(cluster, process) => delay_us,
            _ => 0,
        });
        delays_us.sum()
    }

    pub(crate) fn faults_of(&self, cluster: &ClusterFile, node: NodeId) -> Faults {
        let mut faults = Faults::default();
        for &(target, harm) in self.faults.values() {
            let leaves = |from, to| {
                let spared = matches!(target, Target::Region(_)) && target.covers(cluster, to);
                target.covers(cluster, from) && !spared
            };
            let severs = |from, to| {
                leaves(from, to)
                    && (is_other_replica(cluster, from, to) || cluster.region(from) != cluster.region(to))
            };
            for peer in cluster.nodes() {
                match harm {
                    Harm::Lag(lag_us) if leaves(node, peer) && is_other_replica(cluster, node, peer) => {
                        *faults.lag_us.entry(peer).or_default() += lag_us;
                    }
                    Harm::Partition
                        if node.replica().and(peer.replica()).is_some()
                            && target.covers(cluster, node) != target.covers(cluster, peer) =>
                    {
                        faults.deaf_to.insert(peer);
                        faults.unheard_by.insert(peer);
                    }
                    Harm::Limp(limp) if target.covers(cluster, node) => faults.limp = Some(limp),
                    Harm::Lag(_) | Harm::Partition | Harm::Limp(_) | Harm::SlowDisk(_) => {}
                    Harm::Isolate(direction) => {
                        let cut = |from, to| {
                            (direction != Direction::In && severs(from, to))
                                || (direction != Direction::Out && severs(to, from))
                        };
                        faults.deaf_to.extend(cut(peer, node).then_some(peer));
                        faults.unheard_by.extend(cut(node, peer).then_some(peer));
                    }
                }
            }
        }
        faults
    }
}

/// Whether `other` is part of a replica that `node` is neither part of nor beside.
fn is_other_replica(cluster: &ClusterFile, node: NodeId, other: NodeId) -> bool {
    let own = match node {
        NodeId::Gateway(id) => Some(cluster.gateway(id).home),
        _ => node.replica(),
    };
    other.replica().is_some() && other.replica() != own
}
