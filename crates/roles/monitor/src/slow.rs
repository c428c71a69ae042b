//! Names the parts of a venue that are slow now. Each is judged by a measure of its own, and not by the latency, which also
//! grows for everything that merely waits for it. `docs/diagnosing.md` lists the limits.

mod links;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use serde::Serialize;
use tidewater_config::NodeName;
use tidewater_node::RECENT_SECONDS;
use tidewater_types::NodeId;

use crate::sample::label;
use crate::{Sample, stages};

/// A sound disk takes under 1 ms, and one on a cloud's network 2.
const SLOW_SYNC_MS: f64 = 5.0;
/// One sync alone may have waited for a new file.
const FEW_SYNCS: f64 = 2.0;
/// Parts of the time.
const STALLED: f64 = 0.04;
const FULL: f64 = 0.8;
/// A calm venue's messages wait 1 or 2 ms for an executor.
const LONG_QUEUE_MS: f64 = 25.0;
/// A sound worker's watermark comes within this and two of the longest round trips.
const LATE_WATERMARK_MS: f64 = 50.0;
/// The part of the time that such waits must take. An idle venue has a few, and its blocks are in no hurry.
const HELD_UP: f64 = 0.2;
/// A sentence names no more, worst first.
const MOST_NAMED: usize = 4;

/// Causes come first, and what may only follow from them last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    Disk,
    Loss,
    Link,
    Stall,
    Full,
    Backlog,
    Seal,
}

#[derive(Clone, Debug, Serialize)]
pub struct Slow {
    pub part: Part,
    /// All that it is true of, worst first. For links, the nodes at both ends.
    pub nodes: Vec<NodeName>,
    pub text: String,
}

/// One node or link that is over a limit.
struct Case {
    nodes: Vec<NodeId>,
    /// Higher is worse.
    measure: f64,
    text: String,
}

/// `round_trip_ms` is what the cluster file says of the way between two nodes.
pub(crate) fn find(now: &Sample, round_trip_ms: impl Fn(NodeId, NodeId) -> f64) -> Vec<Slow> {
    let each = |judge: fn(&Sample, NodeId) -> Option<(f64, String)>| {
        let case = |&node| judge(now, node).map(|(measure, text)| Case { nodes: vec![node], measure, text });
        Vec::from_iter(now.reports.keys().filter_map(case))
    };
    [
        (Part::Disk, "Slow disk", each(slow_disk)),
        (Part::Loss, "Lossy link", links::lossy(now)),
        (Part::Link, "Slow link", links::slow(now, &round_trip_ms)),
        (Part::Stall, "Stalled node", each(stalled)),
        (Part::Full, "Full node", each(full)),
        (Part::Backlog, "Backlog", each(backlog)),
        (Part::Seal, "Late seals", late_workers(now, &round_trip_ms)),
    ]
    .into_iter()
    .filter(|(.., cases)| !cases.is_empty())
    .map(|(part, title, cases)| sum_up(part, title, cases))
    .collect()
}

fn sum_up(part: Part, title: &str, mut cases: Vec<Case>) -> Slow {
    cases.sort_by(|a, b| b.measure.total_cmp(&a.measure));
    let mut texts = Vec::from_iter(cases.iter().take(MOST_NAMED).map(|it| it.text.clone()));
    texts.extend((cases.len() > MOST_NAMED).then(|| format!("and {} more", cases.len() - MOST_NAMED)));
    let mut text = format!("{title}: {}.", texts.join("; "));
    if let Some(shared) = links::shared_end(&cases) {
        text += &format!(" All of them end at {shared}.");
    }
    let mut seen = BTreeSet::new();
    let nodes = cases.into_iter().flat_map(|it| it.nodes).filter(|&it| seen.insert(it));
    Slow { part, nodes: nodes.map(NodeName).collect(), text }
}

fn slow_disk(now: &Sample, node: NodeId) -> Option<(f64, String)> {
    let syncs = now.rise(node, "disk_sync_seconds_bucket", &[]);
    let mean_ms = 1e3 * now.rise(node, "disk_sync_seconds_sum", &[]) / syncs;
    (syncs >= FEW_SYNCS && mean_ms >= SLOW_SYNC_MS)
        .then(|| (mean_ms, format!("{node} takes {mean_ms:.0} ms to sync")))
}

fn stalled(now: &Sample, node: NodeId) -> Option<(f64, String)> {
    let (span_s, stalled_s) =
        (now.gauge(node, RECENT_SECONDS)?, now.rise(node, "loop_stalled_seconds_total", &[]));
    let stalled_s = stalled_s.min(span_s);
    (stalled_s >= STALLED * span_s).then(|| {
        (stalled_s / span_s, format!("{node} stood still for {stalled_s:.1} s of the last {span_s:.0}"))
    })
}

/// A stall in the middle of a turn counts as work, so it says how much of that time the thread really ran.
fn full(now: &Sample, node: NodeId) -> Option<(f64, String)> {
    let span_s = now.gauge(node, RECENT_SECONDS)?;
    let busy = (now.rise(node, "loop_busy_seconds_total", &[]) / span_s).min(1.0);
    let ran = now.rise(node, "loop_cpu_seconds_total", &[]) / span_s;
    let starved = match ran < busy / 2.0 {
        true => format!(", and gets only {:.0}% of a core", 100.0 * ran),
        false => String::new(),
    };
    (busy >= FULL).then(|| (busy, format!("{node} is busy for {:.0}% of the time{starved}", 100.0 * busy)))
}

fn backlog(now: &Sample, node: NodeId) -> Option<(f64, String)> {
    let [queue_ms, pacer_ms] = ["queue", "pacer"]
        .map(|stage| stages::mean_ms(now, |it| it == node, &[("stage", stage)]).unwrap_or(0.0));
    if queue_ms >= LONG_QUEUE_MS {
        return Some((queue_ms, format!("messages wait {queue_ms:.0} ms for {node}")));
    }
    let replica = node.replica()?;
    (pacer_ms >= LONG_QUEUE_MS).then(|| {
        (pacer_ms, format!("the leader holds replica {replica}'s messages back for {pacer_ms:.0} ms, since the executors are full"))
    })
}

fn late_workers(now: &Sample, round_trip_ms: impl Fn(NodeId, NodeId) -> f64) -> Vec<Case> {
    let case = |(leader, seals): (NodeId, &tidewater_types::machine::Metric)| {
        let worker = label(seals, "worker")?;
        let mean_ms = 1e3 * now.rise(leader, "seal_wait_seconds_total", &[("worker", worker)]) / seals.value;
        let node = worker.parse::<NodeName>().ok()?.0;
        let longest_ms = now.reports.keys().map(|&it| round_trip_ms(node, it)).fold(0.0, f64::max);
        let is_often = seals.value * mean_ms / 1e3 >= HELD_UP * now.gauge(leader, RECENT_SECONDS)?;
        (is_often && mean_ms >= LATE_WATERMARK_MS + 2.0 * longest_ms).then(|| {
            let text = format!(
                "{} blocks waited {mean_ms:.0} ms each for {node}{}",
                seals.value,
                its_gateway(now, node, seals.value * mean_ms)
            );
            Case { nodes: vec![node], measure: seals.value * mean_ms, text }
        })
    };
    now.metrics("recent/seal_waits_total", &[]).filter_map(case).collect()
}

/// The gateway that accounts for much of the time that seals waited for `worker`, if one does.
fn its_gateway(now: &Sample, worker: NodeId, waited_ms: f64) -> String {
    let waits = now.metrics("recent/gateway_wait_seconds_total", &[]).filter(|&(node, _)| node == worker);
    let longest = waits.map(|(_, it)| it).max_by(|a, b| a.value.total_cmp(&b.value));
    let gateway = longest.filter(|it| 1e3 * it.value >= waited_ms / 4.0).and_then(|it| label(it, "gateway"));
    gateway.map_or(String::new(), |gateway| format!(", which waited for {gateway}"))
}
