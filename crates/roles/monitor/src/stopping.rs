//! May these nodes be stopped now? The replicas decide, so that one dead gateway among hundreds holds up no runbook.

use serde::Serialize;
use tidewater_config::ClusterFile;
use tidewater_types::{NodeId, QUORUM, ReplicaId, Shard};

use crate::Sample;
use crate::hashes::Hashes;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Clearance {
    pub ok: bool,
    /// Why not.
    pub causes: Vec<String>,
    /// What to know before going ahead.
    pub notes: Vec<String>,
}

impl Clearance {
    pub fn to_stop(nodes: &[NodeId], cluster: &ClusterFile, now: &Sample) -> Self {
        let mut this = Self::default();
        if nodes.iter().any(|node| node.replica().is_some()) {
            this.judge_replicas(nodes, cluster, now);
        }
        this.judge_gateways(nodes, cluster, now);
        let relays = Vec::from_iter(nodes.iter().copied().filter(|it| matches!(it, NodeId::Relay(_))));
        let starves = |&it: &NodeId| {
            !nodes.contains(&it) && is_fed(it, &[], cluster, now) && !is_fed(it, &relays, cluster, now)
        };
        if let Some(gateway) = cluster.gateway_ids().map(NodeId::Gateway).find(starves) {
            this.causes.push(format!("No other relay could feed {gateway}."));
        }
        for archive in cluster.follower_ids().filter(|&id| cluster.follower(id).archive).map(NodeId::Follower)
        {
            if nodes.contains(&archive) {
                this.notes.push(format!(
                    "{archive} is an archive. Blocks that it alone has cannot be read meanwhile."
                ));
            }
        }
        Self { ok: this.causes.is_empty(), ..this }
    }

    fn judge_replicas(&mut self, nodes: &[NodeId], cluster: &ClusterFile, now: &Sample) {
        let hashes = Hashes::compare(now);
        let others = Vec::from_iter(
            ReplicaId::all().filter(|&it| nodes.iter().all(|node| node.replica() != Some(it))),
        );
        let flaws =
            Vec::from_iter(others.iter().filter_map(|&replica| flaw(replica, cluster.shards, now, &hashes)));
        let sound = others.len() - flaws.len();
        if sound < QUORUM {
            self.causes.push(format!(
                "{sound} replicas that are caught up would be left, and trading takes {QUORUM}."
            ));
            if sound == QUORUM - 1
                && now.metrics("readmits_with_three", &[]).filter(|(_, it)| it.value > 0.0).count() >= QUORUM
            {
                self.notes.push(
                    "Trading would pause, and go on by itself once the replica had caught up again.".into(),
                );
            }
            return self.causes.extend(flaws);
        } else if sound == QUORUM {
            self.notes
                .push(format!("Just {QUORUM} replicas will be left, so one more failure stops trading."));
        }
        self.notes.extend(flaws);
        for (node, _) in now.metrics("archive_fetching", &[]).filter(|(_, it)| it.value > 0.0) {
            self.notes.push(format!("{node} is still fetching old blocks, so give up no disk."));
        }
    }

    fn judge_gateways(&mut self, nodes: &[NodeId], cluster: &ClusterFile, now: &Sample) {
        let takes_the_last =
            |ready: Vec<NodeId>| !ready.is_empty() && ready.iter().all(|it| nodes.contains(it));
        if takes_the_last(
            now.metrics("taking_traders", &[]).filter(|(_, it)| it.value > 0.0).map(|it| it.0).collect(),
        ) {
            self.causes.push("No other gateway for traders is ready.".into());
        }
        let private = Vec::from_iter(
            cluster.gateway_ids().filter(|&id| cluster.gateway(id).private).map(NodeId::Gateway),
        );
        if takes_the_last(private.iter().copied().filter(|&node| not_ready(node, now).is_none()).collect()) {
            // Where there is no other to wait for, a refusal would stand for ever.
            let list = if takes_the_last(private) { &mut self.notes } else { &mut self.causes };
            list.push("No other private gateway is ready, so the oracle's prices go stale meanwhile.".into());
        }
    }
}

/// Whether relays that are ready, and not `stopped`, lead from an executor to `node`.
fn is_fed(node: NodeId, stopped: &[NodeId], cluster: &ClusterFile, now: &Sample) -> bool {
    let passes_on =
        |it| !stopped.contains(&it) && not_ready(it, now).is_none() && is_fed(it, stopped, cluster, now);
    cluster.feed_sources(node).into_iter().any(|source| source.replica().is_some() || passes_on(source))
}

/// Why a replica cannot be counted on.
fn flaw(replica: ReplicaId, shards: u8, now: &Sample, hashes: &Hashes) -> Option<String> {
    let executor = NodeId::Executor(replica);
    if hashes.disagreeing.contains(&executor) {
        return Some(format!("{executor} has another state than the others"));
    }
    // One that is cut off has not heard of its strike.
    let newest =
        now.metrics("committed_index", &[]).max_by(|a, b| a.1.value.total_cmp(&b.1.value)).map(|it| it.0);
    if now
        .metrics("struck", &[("replica", &replica.to_string())])
        .any(|(by, it)| Some(by) == newest && it.value > 0.0)
    {
        return Some(format!("{} is struck out, and has yet to rejoin", NodeId::Primary(replica)));
    }
    // While their number changes, the workers that have no holders may not be ready.
    let shards = now.gauge(NodeId::Primary(replica), "shards_dealt").map_or(shards, |dealt| dealt as u8);
    let workers = (0..shards).map(|shard| NodeId::Worker(replica, Shard(shard)));
    [NodeId::Primary(replica), executor].into_iter().chain(workers).find_map(|node| not_ready(node, now))
}

fn not_ready(node: NodeId, now: &Sample) -> Option<String> {
    let Some(report) = now.reports.get(&node) else { return Some(format!("{node} does not answer")) };
    Some(format!("{node} is waiting for: {}", report.status.waiting_for.as_ref()?))
}
