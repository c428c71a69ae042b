use std::collections::{BTreeMap, BTreeSet};
use std::ops::Add;

use serde::Serialize;
use tidewater_config::{ClusterFile, NodeName};
use tidewater_types::machine::HolderLoad;
use tidewater_types::{Height, NodeId, QUORUM, REPLICAS, ReplicaId, Shard};

use crate::builds::{Build, builds};
use crate::hashes::Hashes;
use crate::sample::label;
use crate::{
    ClassLoad, Finances, Latency, Sample, Slow, StageTime, Upgrade, Verdict, load, shards, slow, stages,
};

const CLOCK_TOLERANCE_S: f64 = 5.0;
/// It allows for the time over which a sample is taken.
const HOST_CLOCK_TOLERANCE_S: f64 = 10.0;
/// A request to a silent store fails only after a minute.
const STORE_PATIENCE_S: f64 = 10.0;

/// A figure that no node has given is `None`, here and in all its parts.
#[derive(Clone, Debug, Serialize)]
pub struct Overview {
    pub orders: Verdict,
    /// Says so if orders can run, but not on all replicas.
    pub caution: Option<String>,
    /// The parts that have been slow in the last few seconds.
    pub slow: Vec<Slow>,
    pub stages: Vec<StageTime>,
    /// The venue's id, in hex.
    pub venue: String,
    /// What needs a person, though every node may be ready.
    pub warnings: Vec<String>,
    pub replicas: Vec<ReplicaView>,
    /// The block that the replicas' `hash` is of: the newest of those that the most nodes showed.
    pub hash_height: Option<Height>,
    /// Heights at which two nodes showed different state hashes. It must always be empty.
    pub diverged: Vec<Height>,
    pub finances: Option<Finances>,
    pub classes: [ClassLoad; 4],
    pub capacity_per_s: Option<f64>,
    pub ceiling_per_s: Option<f64>,
    pub holders: Vec<HolderLoad>,
    pub cancel_latency: Latency,
    pub order_latency: Latency,
    pub connections: Option<f64>,
    pub builds: Vec<Build>,
    pub upgrade: Option<Upgrade>,
    pub nodes: usize,
    pub ready_nodes: usize,
    /// Why each of the other nodes is not ready, and which nodes lack old blocks, this cluster file or the right time.
    pub problems: Vec<(NodeName, String)>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ReplicaView {
    pub replica: ReplicaId,
    pub region: u8,
    /// "leader", "ready", "waiting", "down", or "disagrees" if its state differs from the majority's.
    pub state: &'static str,
    pub height: Option<u64>,
    /// Blocks behind the highest replica.
    pub lag_blocks: Option<u64>,
    pub hash: Option<String>,
    /// By shard. `None` for a worker that does not answer.
    pub lanes: Vec<Option<Lanes>>,
    pub cpu_cores: Option<f64>,
    pub rss_bytes: Option<u64>,
}

/// One worker's two lanes.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Lanes {
    pub healthy: bool,
    /// The age of its oldest batch that is not committed.
    pub lag_ms: f64,
}

impl Overview {
    /// Rates are those between the two samples.
    pub fn new(cluster: &ClusterFile, before: &Sample, now: &Sample) -> Self {
        let hashes = Hashes::compare(now);
        let replicas =
            Vec::from_iter(ReplicaId::all().map(|it| ReplicaView::new(cluster, it, before, now, &hashes)));
        let (orders, round_trips_us) = (Verdict::of(now), cluster.layout().round_trips_us);
        let regions =
            BTreeMap::from_iter(cluster.nodes().map(|node| (node, usize::from(cluster.region(node)))));
        let round_trip_ms = |from, to| {
            regions
                .get(&from)
                .zip(regions.get(&to))
                .map_or(0.0, |(&from, &to)| round_trips_us[from][to] as f64 / 1e3)
        };
        Self {
            caution: caution(&replicas).filter(|_| orders.can_run == Some(true)),
            orders,
            slow: slow::find(now, round_trip_ms),
            stages: stages::all(now),
            venue: cluster.venue_id().to_string(),
            warnings: warnings(cluster, now),
            replicas,
            hash_height: hashes.height,
            diverged: hashes.diverged.into_iter().collect(),
            finances: Finances::of(now),
            classes: load::classes(before, now),
            capacity_per_s: load::highest(now, "admission_capacity_per_s"),
            ceiling_per_s: load::highest(now, "admission_ceiling_per_s"),
            holders: load::busiest(now),
            cancel_latency: load::latency(before, now, "cancel"),
            order_latency: load::latency(before, now, "order"),
            connections: now.metrics("gateway_connections", &[]).map(|(_, it)| it.value).reduce(f64::add),
            builds: builds(now),
            upgrade: Upgrade::of(now),
            nodes: cluster.nodes().count(),
            ready_nodes: now.reports.values().filter(|report| report.status.waiting_for.is_none()).count(),
            problems: (problems(now).into_iter())
                .filter(|(node, _)| !shards::is_retiring(cluster, node.0) || now.silent.contains_key(&node.0))
                .chain(short_archives(cluster, now))
                .chain(other_members(cluster, now))
                .chain(crate::certificates::problems(cluster, now))
                .chain(wrong_clocks(now).into_iter().filter(|(node, _)| steers_the_clock(*node)))
                .chain(shards::problem(cluster, now))
                .collect(),
        }
    }

    pub fn is_healthy(&self) -> bool {
        self.problems.is_empty() && self.diverged.is_empty()
    }
}

fn caution(replicas: &[ReplicaView]) -> Option<String> {
    let serving = replicas.iter().filter(|it| ["leader", "ready"].contains(&it.state)).count();
    let outlook = match serving {
        REPLICAS.. => return None,
        ..=QUORUM => "and losing one more would stop trading".to_owned(),
        _ => format!("and it takes {QUORUM}"),
    };
    Some(format!("Only {serving} of {REPLICAS} replicas serve, {outlook}"))
}

fn problems(now: &Sample) -> Vec<(NodeName, String)> {
    let silent =
        now.silent.iter().map(|(&node, error)| (NodeName(node), format!("does not answer: {error}")));
    let waiting = now.reports.values().filter_map(|report| {
        Some((report.node, format!("is waiting for: {}", report.status.waiting_for.as_ref()?)))
    });
    // Another machine may be the last to hold what it lacks, so none must be given up yet.
    let fetching = now.reports.values().filter(|report| {
        report.status.waiting_for.is_none() && now.gauge(report.node.0, "archive_fetching") > Some(0.0)
    });
    let fetching = fetching.map(|report| (report.node, "is still fetching old blocks".to_owned()));
    silent.chain(waiting).chain(fetching).collect()
}

/// Such a node may still let in a machine that this file shuts out.
fn other_members(cluster: &ClusterFile, now: &Sample) -> Option<(NodeName, String)> {
    let digest = f64::from(cluster.members_digest());
    let mut others = now.metrics("members_digest", &[]).filter(|(_, it)| it.value != digest);
    let ((first, _), more) = (others.next()?, others.count());
    let problem = format!(
        "and {more} more nodes have other members or private gateways than this cluster file. Run `tidewater apply`, or copy the newest to every host"
    );
    Some((NodeName(first), problem))
}

/// The venue's clock follows the primaries' alone.
fn steers_the_clock(node: NodeName) -> bool {
    matches!(node.0, NodeId::Primary(_))
}

/// By the median of all, so that this machine's own clock does not matter.
fn wrong_clocks(now: &Sample) -> Vec<(NodeName, String)> {
    let mut clocks =
        Vec::from_iter(now.metrics("wall_clock_seconds", &[]).map(|(node, it)| (node, it.value)));
    clocks.sort_by(|a, b| a.1.total_cmp(&b.1));
    let problem = |&(node, clock_s): &(NodeId, f64)| {
        let error_s = clock_s - clocks[clocks.len() / 2].1;
        (error_s.abs() > HOST_CLOCK_TOLERANCE_S).then(|| {
            (NodeName(node), format!("has a clock that differs from most nodes' by {error_s:+.0} s"))
        })
    };
    clocks.iter().filter_map(problem).collect()
}

/// Where blocks leave the replicas' disks, an archive may be unable to fetch what another disk still holds.
fn short_archives(cluster: &ClusterFile, now: &Sample) -> Vec<(NodeName, String)> {
    let blocks_leave = cluster.history.discard_beyond_mb.is_some() || cluster.store.is_some();
    let is_archive = |&id: &_| cluster.follower(id).archive && blocks_leave;
    let problem = |id| {
        let node = NodeId::Follower(id);
        let oldest = now.gauge(node, "archive_whole_from_block")? as u64;
        let some = if now.gauge(node, "archive_oldest_block")? < oldest as f64 { "some of " } else { "" };
        let problem = format!(
            "is an archive, and lacks {some}the blocks before {oldest}. Keep any disk that has them, and see \"Replace an \
             archive\" in docs/changes.md. If none has, give it `archive_from = {oldest}` in the host list"
        );
        (oldest > cluster.follower(id).archive_from.unwrap_or(1)).then_some((NodeName(node), problem))
    };
    let has_fetched = |&id: &_| now.gauge(NodeId::Follower(id), "archive_fetching") == Some(0.0);
    cluster.follower_ids().filter(is_archive).filter(has_fetched).filter_map(problem).collect()
}

/// With `discard_beyond_mb`, an index that is made anew lacks the blocks that its node no longer keeps.
fn incomplete_past(cluster: &ClusterFile, now: &Sample) -> Option<String> {
    let starts = || now.metrics("index_whole_from_block", &[]);
    let before = starts().map(|(_, it)| it.value as u64).filter(|&from| from > 1).max()?;
    let whole: Vec<_> =
        starts().filter(|(_, it)| it.value == 1.0).map(|(node, _)| node.to_string()).collect();
    let elsewhere = match (whole.is_empty(), &cluster.store) {
        (false, _) => format!("Only {} still list them all, so keep those disks.", whole.join(", ")),
        (true, Some(store)) => {
            format!("No node lists them all. `tidewater export {}` reads the store.", store.url)
        }
        (true, None) => "No node lists them all.".to_owned(),
    };
    Some(format!(
        "The past is incomplete: fills, withdrawals, trades and other rows from before block {before} are missing. \
         {elsewhere}"
    ))
}

/// The nodes of a host share a folder and a user, so whoever breaks into a public gateway has all of their keys.
fn exposed_keys(cluster: &ClusterFile) -> impl Iterator<Item = String> {
    let is_private = |node| matches!(node, NodeId::Gateway(id) if cluster.is_private(id));
    let is_public = move |node| matches!(node, NodeId::Gateway(id) if !cluster.is_private(id) && !cluster.gateway(id).clients.is_loopback());
    cluster.nodes_by_host().into_iter().filter_map(move |(host, nodes)| {
        let public = nodes.iter().find(|&&it| is_public(it))?;
        let trusted = nodes.iter().find(|&&it| is_private(it) || it.replica().is_some())?;
        Some(format!(
            "The public {public} shares {host} with {trusted}, whose key can speak for the operator and the oracles. Give \
             public gateways hosts of their own."
        ))
    })
}

/// No rule can tell a lone oracle's wrong price from a true jump.
fn lone_oracle(now: &Sample) -> Option<String> {
    let (node, _) = now.metrics("serving", &[]).find(|(_, it)| it.value > 0.0)?;
    let has_markets = ["markets_open", "markets_halted", "markets_stale"]
        .into_iter()
        .any(|name| now.gauge(node, name).is_some_and(|it| it > 0.0));
    (has_markets && now.gauge(node, "oracles_counted")? < 2.0).then(|| {
        "One oracle sets every mark, so a wrong price of its can empty accounts. Before the venue holds real money, run two \
         more: see `tidewater operator add-oracle`."
            .into()
    })
}

fn warnings(cluster: &ClusterFile, now: &Sample) -> Vec<String> {
    let most = |name| now.metrics(name, &[]).map(|(_, it)| it.value).reduce(f64::max);
    let mut warnings = Vec::new();
    if !cluster.gateways.iter().any(|it| it.private) {
        warnings.push("No gateway is private, so the operator and the oracle cannot log in. Run `tidewater init` again.".into());
    }
    // The clock stands still while no block is made.
    let is_live = now.metrics("taking_traders", &[]).any(|(_, it)| it.value > 0.0);
    if let Some(ahead_s) = most("venue_time_seconds").map(|venue_s| venue_s - now.unix_s)
        && is_live
        && ahead_s.abs() > CLOCK_TOLERANCE_S
    {
        warnings.push(format!("The venue's clock differs from this machine's by {ahead_s:+.0} s."));
    }
    let others = wrong_clocks(now).into_iter().filter(|(node, _)| !steers_the_clock(*node));
    warnings.extend(others.map(|(node, fault)| format!("{} {fault}.", node.0)));
    warnings.extend(crate::epochs::warning(cluster.plan(), now));
    warnings.extend(incomplete_past(cluster, now));
    warnings.extend(lone_oracle(now));
    warnings.extend(exposed_keys(cluster).next());
    warnings.extend(crate::certificates::warnings(now));
    let mut leaders = now.metrics("leading", &[]).filter(|(_, it)| it.value > 0.0).map(|(node, _)| node);
    if let Some((leader, wanted)) = leaders.next().zip(cluster.leader_region)
        && cluster.region(leader) != wanted
    {
        warnings.push(format!(
            "The leader is {leader}, outside region {wanted}, whose replicas may be down or slow."
        ));
    }
    let mut outdated = now
        .metrics("needs_restart", &[])
        .filter(|(node, it)| it.value > 0.0 && !matches!(node, NodeId::Executor(_)));
    warnings.extend(outdated.next().map(|(node, _)| {
        format!("{node}{} must restart to use the settings in the cluster file.", and_more(outdated.count()))
    }));
    let mut without_bbr = now.metrics("links_without_bbr", &[]).filter(|(_, it)| it.value > 0.0);
    warnings.extend(without_bbr.next().map(|(node, _)| {
        let others = and_more(without_bbr.count());
        format!(
            "Lost packets would slow the links of {node}{others}, which cannot use BBR. Run `modprobe tcp_bbr` on their \
             hosts, and restart them."
        )
    }));
    let blocked: BTreeSet<_> =
        now.metrics("datagrams_blocked", &[]).filter_map(|(_, it)| label(it, "peer")).collect();
    warnings.extend(blocked.first().map(|node| {
        format!(
            "Lost packets would delay links to {node}{}, which other regions cannot reach over UDP. Open the links' \
             ports for UDP as well as TCP.",
            and_more(blocked.len() - 1)
        )
    }));
    let slow: BTreeSet<_> =
        now.metrics("slow_gateway", &[]).filter_map(|(_, it)| label(it, "gateway")).collect();
    warnings.extend(slow.iter().map(|gateway| format!("{gateway} is slow, so blocks do not wait for it.")));
    for (metric, warning) in [
        (
            "authority_violations_total",
            "A gateway has exceeded its authority. Its key may be stolen: see the replicas' logs.",
        ),
        ("peers_with_other_settings", "The nodes' cluster files differ."),
        ("negative_equity_accounts", "Some accounts have negative equity."),
        ("disk_low", "A disk is nearly full."),
        (
            "archive_store_failing",
            "The store is down, or some of the past is damaged there: see the replicas' logs.",
        ),
    ] {
        if most(metric).is_some_and(|value| value > 0.0) {
            warnings.push(warning.into());
        }
    }
    if now.metrics("archive_store_up", &[]).any(|(_, it)| it.value == 0.0) {
        warnings.push("Some nodes cannot copy new blocks to the store: see their logs.".into());
    } else if let Some(waited_s) = most("archive_store_wait_seconds").filter(|&it| it >= STORE_PATIENCE_S) {
        warnings.push(format!("A node has waited {waited_s:.0} s for the store, which is silent or slow."));
    }
    warnings
}

impl ReplicaView {
    fn new(
        cluster: &ClusterFile,
        replica: ReplicaId,
        before: &Sample,
        now: &Sample,
        compared: &Hashes,
    ) -> Self {
        let (primary, executor) = (NodeId::Primary(replica), NodeId::Executor(replica));
        let workers = (0..cluster.shards).map(|shard| NodeId::Worker(replica, Shard(shard)));
        let is_ready =
            |node| now.reports.get(&node).is_some_and(|report| report.status.waiting_for.is_none());
        let state = match now.gauge(primary, "leading") {
            _ if compared.disagreeing.contains(&executor) => "disagrees",
            _ if !now.reports.contains_key(&primary) => "down",
            _ if !is_ready(primary) || !is_ready(executor) => "waiting",
            Some(1.0) => "leader",
            _ => "ready",
        };

        let height = now.gauge(executor, "height");
        let highest = now.committed_height().map(|it| it as f64);
        let hashes = now.reports.get(&executor).into_iter().flat_map(|report| &report.status.hashes);
        let lanes = |worker| {
            let lag_ms = 1000.0 * now.gauge(worker, "lane_lag_seconds")?;
            Some(Lanes { healthy: now.gauge(worker, "lanes_healthy")? > 0.0, lag_ms })
        };

        let processes = || workers.clone().chain([primary]).filter_map(|node| now.reports.get(&node));
        let cpu_s = processes().filter_map(|report| {
            Some(report.usage.cpu_s - before.reports.get(&report.node.0)?.usage.cpu_s)
                .filter(|&rise| rise >= 0.0)
        });
        let cpu_cores = cpu_s.reduce(f64::add).and_then(|cpu_s| now.per_second(before, cpu_s));
        let rss_bytes = processes().map(|report| report.usage.rss_bytes).reduce(u64::add);
        Self {
            replica,
            region: cluster.region(primary),
            state,
            height: height.map(|height| height as u64),
            lag_blocks: height.zip(highest).map(|(height, highest)| (highest - height) as u64),
            hash: hashes
                .filter(|(height, _)| Some(*height) == compared.height)
                .map(|(_, hash)| hash.clone())
                .next(),
            lanes: workers.map(lanes).collect(),
            cpu_cores,
            rss_bytes,
        }
    }
}

fn and_more(count: usize) -> String {
    if count == 0 { String::new() } else { format!(" and {count} more") }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tidewater_cluster::Report;
    use tidewater_types::machine::Status;

    use super::*;

    #[test]
    fn a_node_that_is_still_fetching_old_blocks_is_a_problem() {
        let report = |(replica, awaits): (u8, f64)| {
            let (node, mut status) = (NodeName(NodeId::Executor(ReplicaId(replica))), Status::default());
            status.add("archive_fetching", &[], awaits);
            (
                node.0,
                Report { node, venue: String::new(), responsive: true, status, usage: Default::default() },
            )
        };
        let reports = [(0, 0.0), (1, 1.0)].map(report).into();
        let found =
            problems(&Sample { taken: Instant::now(), unix_s: 0.0, reports, silent: Default::default() });
        assert_eq!(
            found.iter().map(|(node, _)| node.0).collect::<Vec<_>>(),
            [NodeId::Executor(ReplicaId(1))]
        );
    }
}
