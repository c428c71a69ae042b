//! Can an order run now, and if not, why? The alert `OrdersCannotRun` in `deploy/alerts.yml` has the same
//! rule over the same metrics, and a test holds the two together.

use std::collections::BTreeMap;

use serde::Serialize;
use tidewater_types::{NodeId, QUORUM, ReplicaId};

use crate::Sample;
use crate::sample::label;

/// The first that holds is the one that is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    NoQuorum,
    NoGateway,
    DisksFull,
    UnconfirmedClock,
    Stopped,
    StaleOracle,
    /// Every market is halted, or none is listed.
    NoMarket,
    Reopening,
}

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// `None` if too few nodes answer to tell.
    pub can_run: Option<bool>,
    pub cause: Option<Cause>,
    pub text: String,
}

impl Verdict {
    pub fn of(now: &Sample) -> Self {
        let unknown =
            |why| Self { can_run: None, cause: None, text: format!("Unknown whether orders can run: {why}") };
        if now.reports.is_empty() {
            return unknown("no node answers");
        }
        let serving: Vec<NodeId> =
            now.metrics("serving", &[]).filter(|(_, it)| it.value > 0.0).map(|(node, _)| node).collect();
        let most = |name| serving.iter().filter_map(|&node| now.gauge(node, name)).fold(0.0, f64::max);
        let (open, halted, stale) = (most("markets_open"), most("markets_halted"), most("markets_stale"));
        let voting = now
            .reports
            .iter()
            .filter(|(node, it)| matches!(node, NodeId::Primary(_)) && it.status.waiting_for.is_none());
        let replicas =
            serving.iter().filter(|node| matches!(node, NodeId::Executor(_))).count().min(voting.count());
        let answering = now.reports.keys().filter(|node| matches!(node, NodeId::Primary(_))).count();

        // Blocks may stop for want of a shard, and then no replica serves and no gateway is ready. So it comes first.
        let (cause, why) = if let Some((shard, workers)) = short_of_workers(now) {
            (
                Cause::NoQuorum,
                format!(
                    "there is no quorum in shard {shard}. {workers} of its workers run, and it takes {QUORUM}"
                ),
            )
        } else if !now.metrics("taking_traders", &[]).any(|(_, it)| it.value > 0.0) {
            match replicas {
                ..QUORUM => (
                    Cause::NoQuorum,
                    format!(
                        "there is no quorum. {answering} replicas answer, {replicas} of them serve, and it takes {QUORUM}"
                    ),
                ),
                _ => (Cause::NoGateway, "no gateway for traders is ready".into()),
            }
        } else if serving.is_empty() {
            return unknown("a gateway is ready, but no replica serves");
        } else if most("trading_disks_full") > 0.0 {
            (Cause::DisksFull, "the disks are nearly full. Cancels still run".into())
        } else if most("trading_unconfirmed_clock") > 0.0 {
            let why = "the venue was down for over 5 minutes, or its hosts' clocks are wrong. Check them, and run \
                       `tidewater operator set-clock`. Cancels still run";
            (Cause::UnconfirmedClock, why.into())
        } else if most("trading_stopped") > 0.0 {
            (Cause::Stopped, "the operator has stopped trading. Cancels still run".into())
        } else if open == 0.0 && stale > 0.0 {
            (Cause::StaleOracle, "the oracle's prices are stale. Cancels still run".into())
        } else if open == 0.0 {
            (
                Cause::NoMarket,
                if halted > 0.0 { "every market is halted" } else { "no market is listed" }.into(),
            )
        } else if most("trading_reopening") > 0.0 {
            (Cause::Reopening, "the venue is reopening. Orders may rest, and none trades yet".into())
        } else {
            let (all, reducing) = (open + halted + stale, most("markets_reduce_only"));
            let rest = format!("{halted} halted, {stale} with a stale price, {reducing} reduce-only");
            let text = match open - reducing {
                free if free == all => "Orders can run".into(),
                0.0 => format!("Only closing orders can run. Of {all} markets: {rest}"),
                free => format!("Orders can run in {free} of {all} markets: {rest}"),
            };
            return Self { can_run: Some(true), cause: None, text };
        };
        Self { can_run: Some(false), cause: Some(cause), text: format!("Orders cannot run: {why}") }
    }
}

/// The first shard whose holders can neither order nor cancel, and how many of its workers run.
fn short_of_workers(now: &Sample) -> Option<(u8, usize)> {
    let mut shards = BTreeMap::<u8, BTreeMap<ReplicaId, bool>>::new();
    for (primary, metric) in now.metrics("worker_up", &[]) {
        shards
            .entry(label(metric, "shard")?.parse().ok()?)
            .or_default()
            .insert(primary.replica()?, metric.value > 0.0);
    }
    // Fewer primaries say too little of the rest.
    shards.into_iter().filter(|(_, heard)| heard.len() >= QUORUM).find_map(|(shard, heard)| {
        let runs = |replica: &ReplicaId| {
            heard.get(replica).copied().unwrap_or_else(|| is_reached(now, *replica, shard))
        };
        Some((shard, ReplicaId::all().filter(runs).count())).filter(|&(_, workers)| workers < QUORUM)
    })
}

/// For a replica that may only be out of this machine's reach: whether others have links to its primary and to this worker.
fn is_reached(now: &Sample, replica: ReplicaId, shard: u8) -> bool {
    let label = [("replica", &*replica.to_string())];
    let peers = || now.metrics("linked", &label).filter(|(_, it)| it.value > 0.0).map(|(node, _)| node);
    peers().any(|it| matches!(it, NodeId::Primary(_)))
        && peers().any(|it| matches!(it, NodeId::Worker(_, its) if its.0 == shard))
}
