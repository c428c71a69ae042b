//! A read reflects only the outcomes of its own connection. Any other may be answered by a node that is a little behind.

use std::thread;
use std::time::{Duration, Instant};

use tidewater_cluster::status;
use tidewater_config::ClusterFile;
use tidewater_types::{NodeId, QUORUM};

/// Waits until every node that answers queries has run all that anybody has been told so far.
pub fn settle(cluster: &ClusterFile) {
    let start = Instant::now();
    let readers = cluster.processes().filter(|it| matches!(it, NodeId::Primary(_) | NodeId::Follower(_)));
    let (readers, mut newest) = (Vec::from_iter(readers), None);
    loop {
        let reports =
            status::fetch(cluster, &readers, Duration::from_secs(3)).into_iter().flatten().flatten();
        let ready = reports.filter(|it| {
            matches!(it.node.0, NodeId::Executor(_) | NodeId::Follower(_)) && it.status.waiting_for.is_none()
        });
        let heights = Vec::from_iter(ready.filter_map(|it| Some(status::metric(&it, "height")? as u64)));
        // Cancels are answered while their block is still open, so that one is waited for too.
        if heights.len() >= QUORUM
            && heights.iter().min().copied() > *newest.get_or_insert(heights.iter().max().copied())
        {
            return;
        }
        assert!(start.elapsed() < Duration::from_secs(120), "{heights:?} never passed {newest:?}");
        thread::sleep(Duration::from_millis(20));
    }
}
