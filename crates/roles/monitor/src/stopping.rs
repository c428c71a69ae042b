//! May these nodes be stopped now? The replicas decide, so that one dead gateway among hundreds holds up no runbook.

use std::collections::BTreeSet;

use serde::Serialize;
use tidewater_config::{ClusterFile, NodeName};
use tidewater_types::{GatewayId, NodeId, QUORUM, ReplicaId, Shard};

use crate::Sample;
use crate::certificates::would_lose_its_public_certificate;
use crate::hashes::Hashes;
use crate::sample::label;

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
            !relays.is_empty()
                && !nodes.contains(&it)
                && may_be_fed_through(it, &relays, cluster, now)
                && !is_fed(it, &relays, cluster, now)
        };
        if let Some(gateway) = cluster.gateway_ids().map(NodeId::Gateway).find(starves) {
            this.causes.push(format!("No other relay could feed {gateway}."));
            if now.metrics("needs_restart", &[]).any(|(node, it)| node.replica().is_none() && it.value > 0.0)
            {
                this.causes.push("Gateways and relays use new relays only once they have restarted.".into());
            }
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

    /// The same for replicas' nodes whose keys are to be shut out. Nothing is lost with machines that are already gone.
    pub fn to_shut_out(nodes: &[NodeId], cluster: &ClusterFile, now: &Sample) -> Self {
        let mut this = Self::default();
        if nodes.iter().any(|&node| is_alive(node, now)) {
            this.judge_replicas(nodes, cluster, now);
        }
        Self { ok: this.causes.is_empty(), ..this }
    }

    fn judge_replicas(&mut self, nodes: &[NodeId], cluster: &ClusterFile, now: &Sample) {
        let hashes = Hashes::compare(now);
        let others = Vec::from_iter(
            ReplicaId::all().filter(|&it| nodes.iter().all(|node| node.replica() != Some(it))),
        );
        let flaw = |replica| flaw(replica, cluster.shards, now, &hashes);
        let mut flaws = Vec::from_iter(others.iter().copied().filter_map(flaw));
        let flawless = Vec::from_iter(others.into_iter().filter(|&it| flaw(it).is_none()));
        let cuts = cuts_among(&flawless, cluster.shards, now);
        flaws.extend(cuts.iter().map(|(node, peer)| format!("{node} has no link to replica {peer}")));
        let sound = most_in_touch(&flawless, &cuts);
        if sound < QUORUM {
            self.causes.push(format!(
                "{sound} sound replicas that reach each other would be left, and trading takes {QUORUM}."
            ));
            if sound == QUORUM - 1
                && cuts.is_empty()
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
        let gateways = |is_one: fn(&ClusterFile, GatewayId) -> bool| {
            Vec::from_iter(cluster.gateway_ids().filter(|&id| is_one(cluster, id)).map(NodeId::Gateway))
        };
        let takes_the_last = |all: &[NodeId]| {
            all.iter().any(|&it| nodes.contains(&it) && may_be_ready(it, now))
                && all.iter().all(|&it| nodes.contains(&it) || not_ready(it, now).is_some())
        };
        for node in nodes.iter().filter(|&&node| would_lose_its_public_certificate(node, now)) {
            self.causes.push(format!(
                "{node} would lose its public certificate, since it cannot use the new files."
            ));
        }
        let for_traders = gateways(ClusterFile::is_for_traders);
        let is_quick =
            |it: &NodeId| now.metrics("slow_gateway", &[("gateway", &it.to_string())]).next().is_none();
        if takes_the_last(&for_traders) {
            self.causes.push("No other gateway for traders is ready.".into());
        } else if takes_the_last(&Vec::from_iter(for_traders.into_iter().filter(is_quick))) {
            self.causes
                .push("The other gateways for traders are slow, so blocks would wait for no cancel.".into());
        }
        let private = gateways(ClusterFile::is_private);
        if takes_the_last(&private) {
            // Where there is no other to wait for, a refusal would stand for ever.
            let list =
                if private.iter().all(|it| nodes.contains(it)) { &mut self.notes } else { &mut self.causes };
            list.push("No other private gateway is ready, so the oracle's prices go stale meanwhile.".into());
        }
    }
}

/// Whether a replica's node answers, or its like in another replica has a link to it.
pub(crate) fn is_alive(node: NodeId, now: &Sample) -> bool {
    let replica = node.replica().map(|it| it.to_string()).unwrap_or_default();
    let is_its_like = |peer| match (peer, node) {
        (NodeId::Worker(_, shard), NodeId::Worker(_, its)) => shard == its,
        pair => matches!(pair, (NodeId::Primary(_), NodeId::Primary(_))),
    };
    now.reports.contains_key(&node)
        || now
            .metrics("linked", &[("replica", &replica)])
            .any(|(peer, it)| is_its_like(peer) && it.value > 0.0)
}

/// Whether relays that are ready, and not `stopped`, lead from an executor to `node`.
fn is_fed(node: NodeId, stopped: &[NodeId], cluster: &ClusterFile, now: &Sample) -> bool {
    let passes_on = |it| !stopped.contains(&it) && not_ready(it, now).is_none();
    upstream_of(node, cluster, now, passes_on).iter().any(|source| source.replica().is_some())
}

/// Whether one of the `stopped` relays may be on the way to `node`.
fn may_be_fed_through(node: NodeId, stopped: &[NodeId], cluster: &ClusterFile, now: &Sample) -> bool {
    let upstream = upstream_of(node, cluster, now, |it| may_be_ready(it, now));
    stopped.iter().any(|it| upstream.contains(it))
}

/// The executors and relays from which feeds reach `node`, through relays that pass them on.
fn upstream_of(
    node: NodeId,
    cluster: &ClusterFile,
    now: &Sample,
    passes_on: impl Fn(NodeId) -> bool,
) -> BTreeSet<NodeId> {
    let (mut found, mut next) = (BTreeSet::new(), feed_sources(node, cluster, now));
    while let Some(source) = next.pop() {
        if (source.replica().is_some() || passes_on(source)) && found.insert(source) {
            next.extend(feed_sources(source, cluster, now));
        }
    }
    found
}

/// A node keeps those that it started with. One that is silent, or of release 0.6.0 or earlier, does not say which.
fn feed_sources(node: NodeId, cluster: &ClusterFile, now: &Sample) -> Vec<NodeId> {
    match now.reports.get(&node).filter(|_| now.gauge(node, "needs_restart").is_some()) {
        Some(report) => {
            let own = report.status.metrics.iter().filter(|it| it.name == "feed_source");
            own.filter_map(|it| label(it, "source")?.parse().ok()).map(|NodeName(it)| it).collect()
        }
        None if cluster.contains(node) => cluster.feed_sources(node),
        None => Vec::new(),
    }
}

/// Each node of these replicas that says it has no link to its like in another of them.
fn cuts_among(replicas: &[ReplicaId], shards: u8, now: &Sample) -> Vec<(NodeId, ReplicaId)> {
    let nodes = Vec::from_iter(replicas.iter().flat_map(|&it| nodes_of(it, shards, now)));
    let mut cuts = Vec::new();
    for &peer in replicas {
        let label = [("replica", &*peer.to_string())];
        let unlinked =
            now.metrics("linked", &label).filter(|(node, it)| it.value == 0.0 && nodes.contains(node));
        cuts.extend(unlinked.map(|(node, _)| (node, peer)));
    }
    cuts
}

/// The size of the largest group of `replicas` that has no cut in it.
fn most_in_touch(replicas: &[ReplicaId], cuts: &[(NodeId, ReplicaId)]) -> usize {
    let Some((&first, rest)) = replicas.split_first() else { return 0 };
    let is_cut = |from, to| cuts.iter().any(|&(node, peer)| (node.replica(), peer) == (Some(from), to));
    let linked = Vec::from_iter(rest.iter().copied().filter(|&it| !is_cut(first, it) && !is_cut(it, first)));
    most_in_touch(rest, cuts).max(1 + most_in_touch(&linked, cuts))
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
    let is_full = |node| now.gauge(node, "disk_low").is_some_and(|it| it > 0.0);
    nodes_of(replica, shards, now).find_map(|node| {
        not_ready(node, now).or(is_full(node).then(|| format!("{node}'s disk is nearly full")))
    })
}

fn nodes_of(replica: ReplicaId, shards: u8, now: &Sample) -> impl Iterator<Item = NodeId> {
    // While their number changes, the workers that have no holders may not be ready.
    let shards = now.gauge(NodeId::Primary(replica), "shards_dealt").map_or(shards, |dealt| dealt as u8);
    let workers = (0..shards).map(move |shard| NodeId::Worker(replica, Shard(shard)));
    [NodeId::Primary(replica), NodeId::Executor(replica)].into_iter().chain(workers)
}

/// One that does not answer may be serving all the same.
fn may_be_ready(node: NodeId, now: &Sample) -> bool {
    now.reports.get(&node).is_none_or(|report| !report.responsive || report.status.waiting_for.is_none())
}

fn not_ready(node: NodeId, now: &Sample) -> Option<String> {
    let Some(report) = now.reports.get(&node) else { return Some(format!("{node} does not answer")) };
    Some(format!("{node} is waiting for: {}", report.status.waiting_for.as_ref()?))
}
