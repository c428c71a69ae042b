//! How far a change of the number of workers has got.

use tidewater_config::{ClusterFile, NodeName};
use tidewater_types::{NodeId, QUORUM, ReplicaId, Shard};

use crate::Sample;

/// Fails with the cause, unless the venue can do without the workers beyond `keep_shards`.
///
/// A primary stops needing a shard once four replicas have snapshots and archives of all its batches. And while four ask for
/// fewer shards, no leader opens more.
pub fn check_retired(cluster: &ClusterFile, now: &Sample) -> Result<(), String> {
    if let Some((node, problem)) = unfinished(cluster, now) {
        return Err(format!("{node} {problem}"));
    }
    match caught_up(now).count() {
        count @ ..QUORUM => {
            Err(format!("{count} replicas answer and are caught up, and it takes {QUORUM} to tell"))
        }
        _ => Ok(()),
    }
}

/// Whether it is a worker that is to go. It is not ready once its lanes have ended, which is no problem of its own.
pub(crate) fn is_retiring(cluster: &ClusterFile, node: NodeId) -> bool {
    matches!(node, NodeId::Worker(_, shard) if shard.0 >= cluster.wanted_shards())
}

/// What a change that is under way waits for, which in the end is the operator.
pub(crate) fn problem(cluster: &ClusterFile, now: &Sample) -> Option<(NodeName, String)> {
    let first = NodeId::Worker(ReplicaId(0), Shard(cluster.wanted_shards()));
    let retired = (cluster.contains(first) && check_retired(cluster, now).is_ok()).then(|| {
        (first, "and all other workers beyond `keep_shards` are retired. Run `tidewater apply` or `init` again to remove them".into())
    });
    unfinished(cluster, now).or(retired).map(|(node, problem)| (NodeName(node), problem))
}

fn caught_up(now: &Sample) -> impl Iterator<Item = NodeId> {
    ReplicaId::all().map(NodeId::Primary).filter(|&node| now.gauge(node, "caught_up") == Some(1.0))
}

fn unfinished(cluster: &ClusterFile, now: &Sample) -> Option<(NodeId, String)> {
    let wanted = cluster.wanted_shards();
    let differs = |name, node| Some((node, now.gauge(node, name).filter(|&it| it != f64::from(wanted))?));
    if let Some((node, its)) = now.reports.keys().find_map(|&node| differs("shards_wanted", node)) {
        Some((
            node,
            format!(
                "has a cluster file that asks for {its} shards, and not {wanted}. Copy this one to its host"
            ),
        ))
    } else if let Some((node, its)) = caught_up(now).find_map(|node| differs("shards_dealt", node)) {
        Some((node, format!("deals holders to {its} shards, until the workers of all {wanted} run")))
    } else {
        let (node, its) = caught_up(now).find_map(|node| differs("shards_needed", node))?;
        let until = "four workers of each have stored its last batches, and the next snapshot covers those";
        Some((node, format!("needs {its} shards, until {until}")))
    }
}
