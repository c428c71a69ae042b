//! Reads the nodes' metrics as an operator would, and sums how they rose over the measured time and over its bursts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use tidewater_check::history::{ClassPath, Facts, Profile, StageTime};
use tidewater_cluster::{Report, status};
use tidewater_policy::stages::{self, Stage};
use tidewater_types::machine::Metric;
use tidewater_types::{Class, Micros, NodeId};

use crate::{Site, clock, host};

/// Each reading is this long before a burst, so that it does not slow it.
const BURST_LEAD_US: Micros = 50_000;
/// A message counts in a stage once it has left it, so a burst lasts this much longer.
const BURST_TAIL_US: Micros = 500_000;
/// It lasts longer still while more than this part of its copies await a verdict.
const LEFT_OF_A_BURST: f64 = 0.02;
const BACKLOG_READING_US: Micros = 100_000;
const LONGEST_BACKLOG_US: Micros = 2_000_000;
/// Outside bursts there is a reading this often, so that little is lost with a node that is killed.
const READING_US: Micros = 2_000_000;
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Counter {
    /// By role and thread.
    CpuS(&'static str, String),
    /// By the metric's name and the values of its labels.
    Metric(String, Vec<String>),
}

type Counters = BTreeMap<Counter, f64>;

/// Returns once the measured time is over, with its profile and that of its bursts. There is none if no node answered.
pub(crate) fn watch(site: &Site, facts: &Facts) -> [Option<Profile>; 2] {
    let within = |at_us: Micros| (at_us - BURST_LEAD_US).clamp(facts.start_us, facts.end_us);
    let bursts = facts.cancel_bursts(BURST_LEAD_US + BURST_TAIL_US).into_iter();
    let mut bursts = Vec::from_iter(bursts.map(|it| within(it.start)..within(it.end)));
    let mut reader = Reader { site, nodes: Nodes::default(), read_us: 0, own_cpu_s: 0.0, pending: 0.0 };
    let (mut whole, mut in_bursts) = (Counters::new(), Counters::new());
    reader.read_at(facts.start_us);
    for place in 0..bursts.len() {
        let next_us = bursts.get(place + 1).map_or(facts.end_us, |next| next.start);
        let burst = &mut bursts[place];
        add(&mut whole, &reader.read_until(burst.start));
        let (usual_pending, mut rise) = (reader.pending, reader.read_at(burst.end));
        let copies = rise.get(&Counter::Metric(COPIES.into(), Vec::new())).copied().unwrap_or(0.0);
        let latest_us = next_us.min(burst.end + LONGEST_BACKLOG_US);
        while reader.pending > usual_pending + LEFT_OF_A_BURST * copies && burst.end < latest_us {
            burst.end = latest_us.min(burst.end + BACKLOG_READING_US);
            add(&mut rise, &reader.read_at(burst.end));
        }
        add(&mut whole, &rise);
        add(&mut in_bursts, &rise);
    }
    add(&mut whole, &reader.read_until(facts.end_us));
    let has_answers = |rise: &Counters| rise.keys().any(|it| matches!(it, Counter::Metric(..)));
    [(whole, vec![facts.start_us..facts.end_us; 1]), (in_bursts, bursts)]
        .map(|(rise, spans_us)| has_answers(&rise).then(|| profile(&rise, spans_us)))
}

fn add(sums: &mut Counters, rise: &Counters) {
    rise.iter().for_each(|(counter, amount)| *sums.entry(counter.clone()).or_default() += amount);
}

struct Reader<'a> {
    site: &'a Site,
    nodes: Nodes,
    /// When the last reading was due, this process's CPU time then, and the copies that awaited a verdict.
    read_us: Micros,
    own_cpu_s: f64,
    pending: f64,
}

impl Reader<'_> {
    /// As [`Self::read_at`], with regular readings on the way.
    fn read_until(&mut self, at_us: Micros) -> Counters {
        let mut rise = Counters::new();
        while self.read_us < at_us {
            add(&mut rise, &self.read_at(at_us.min(self.read_us + READING_US)));
        }
        rise
    }

    /// Waits until then, and says how far all counters have risen since the last reading.
    fn read_at(&mut self, at_us: Micros) -> Counters {
        thread::sleep(clock::until(at_us));
        let (file, own_cpu_s) = (&self.site.file, host::own_cpu_s());
        let mut rise =
            Counters::from([(Counter::CpuS("conductor", "all".into()), own_cpu_s - self.own_cpu_s)]);
        (self.read_us, self.own_cpu_s, self.pending) = (at_us, own_cpu_s, 0.0);
        let processes = Vec::from_iter(file.processes());
        for (&node, answer) in processes.iter().zip(status::fetch(file, &processes, PATIENCE)) {
            if let Some(reports) = answer.ok().filter(|all| all.iter().all(|it| it.responsive)) {
                let is_observer = self.site.observer.map(NodeId::Gateway) == Some(node);
                self.nodes.note(
                    node,
                    reports[0].usage.cpu_s,
                    counters(node, is_observer, &reports),
                    &mut rise,
                );
                self.pending += status::metric(&reports[0], "gateway_pending_copies").unwrap_or(0.0);
            }
        }
        rise
    }
}

/// Each process's CPU time and counters, when it last answered.
#[derive(Default)]
struct Nodes(BTreeMap<NodeId, (f64, Counters)>);

impl Nodes {
    fn note(&mut self, node: NodeId, cpu_s: f64, now: Counters, rise: &mut Counters) {
        // What a process counted before it first answered may be from before the run.
        let Some((cpu_before_s, before)) = self.0.insert(node, (cpu_s, now.clone())) else { return };
        let has_fallen = |(counter, &was): (&Counter, &f64)| {
            matches!(counter, Counter::Metric(..)) && now.get(counter).is_none_or(|&it| it < was)
        };
        let has_restarted = cpu_s < cpu_before_s || before.iter().any(has_fallen);
        for (counter, value) in &now {
            let was = before.get(counter).filter(|_| !has_restarted).unwrap_or(&0.0);
            *rise.entry(counter.clone()).or_default() += value - was;
        }
    }
}

fn counters(node: NodeId, is_observer: bool, reports: &[Report]) -> Counters {
    let role = |thread: &str| match node {
        NodeId::Gateway(_) if is_observer => "conductor",
        NodeId::Gateway(_) => "gateway",
        NodeId::Worker(..) => "worker",
        NodeId::Relay(_) => "relay",
        NodeId::Follower(_) => "follower",
        NodeId::Primary(_) | NodeId::Executor(_) => match thread {
            "primary" => "primary",
            "executor" | "helper" | "executor-io" => "executor",
            _ => "storage",
        },
    };
    let (mut counters, mut unnamed_s) = (Counters::new(), reports[0].usage.cpu_s);
    for Metric { name, labels, value } in reports.iter().flat_map(|it| &it.status.metrics) {
        let values = Vec::from_iter(labels.iter().map(|(_, value)| value.clone()));
        if let ("thread_cpu_seconds_total", [thread]) = (&**name, &values[..]) {
            counters.insert(Counter::CpuS(role(thread), thread.clone()), *value);
            unnamed_s -= value;
        } else if [stages::METRIC, LATENCY, TAKE_LATENCY, COPIES].iter().any(|it| name.starts_with(it)) {
            counters.insert(Counter::Metric(name.clone(), values), *value);
        }
    }
    // Threads that have ended, and each thread's part of a clock tick.
    counters.insert(Counter::CpuS(role(""), "other".into()), unnamed_s);
    counters
}

/// The gateway's histograms: of cancels and of all orders, and of takes.
const LATENCY: &str = "gateway_latency_seconds";
const TAKE_LATENCY: &str = "gateway_take_seconds";
const COPIES: &str = "gateway_copies_total";

#[derive(Default)]
struct Histogram {
    sum_ms: f64,
    /// Each bound in rising order, with the samples within it.
    buckets: Vec<(f64, f64)>,
}

impl Histogram {
    fn of(rise: &Counters, metric: &str, labels: &[&str]) -> Self {
        let mut found = Self::default();
        for (counter, &value) in rise {
            let Counter::Metric(name, values) = counter else { continue };
            let Some((_, bound)) =
                values.split_at_checked(labels.len()).filter(|(first, _)| first == &labels)
            else {
                continue;
            };
            match (name.strip_prefix(metric), bound) {
                (Some("_sum"), []) => found.sum_ms = 1e3 * value,
                (Some("_bucket"), [bound]) => {
                    found.buckets.extend(bound.parse().map(|s: f64| (1e3 * s, value)))
                }
                _ => {}
            }
        }
        found.buckets.sort_by(|a, b| a.0.total_cmp(&b.0));
        found
    }

    fn count(&self) -> f64 {
        self.buckets.last().map_or(0.0, |&(_, count)| count)
    }

    fn stage_time(&self, stage: &str) -> Option<StageTime> {
        let count = Some(self.count()).filter(|&it| it > 0.0)?;
        let p99_ms = self.buckets.iter().find(|&&(_, within)| within >= 0.99 * count).map(|it| it.0);
        Some(StageTime {
            stage: stage.into(),
            mean_ms: self.sum_ms / count,
            p99_ms: p99_ms.filter(|it| it.is_finite()),
        })
    }
}

fn profile(rise: &Counters, spans_us: Vec<Range<Micros>>) -> Profile {
    let mut profile = Profile { spans_us, ..Profile::default() };
    for (counter, &cpu_s) in rise {
        if let Counter::CpuS(role, thread) = counter {
            profile.cpu_s.entry((*role).into()).or_default().insert(thread.clone(), cpu_s);
        }
    }
    for class in stages::CLASSES {
        let takes = || Histogram::of(rise, TAKE_LATENCY, &["take"]);
        let (all, others) = match class {
            Class::Make => (Histogram::of(rise, LATENCY, &["order"]), takes()),
            Class::Take => (takes(), Histogram::default()),
            Class::Cancel | Class::Exit => (Histogram::of(rise, LATENCY, &["cancel"]), Histogram::default()),
        };
        let time = |&(_, stage): &(Stage, &str)| {
            Histogram::of(rise, stages::METRIC, &[stage, class.name()]).stage_time(stage)
        };
        if all.count() > others.count() {
            let at_gateway_ms = (all.sum_ms - others.sum_ms) / (all.count() - others.count());
            profile.paths.insert(
                class,
                ClassPath { at_gateway_ms, stages: Stage::ALL.iter().filter_map(time).collect() },
            );
        }
    }
    profile
}

#[cfg(test)]
mod tests {
    use tidewater_types::ReplicaId;

    use super::*;

    #[test]
    fn a_node_counts_from_its_first_answer_and_from_nothing_once_it_has_restarted() {
        let (mut nodes, mut rise) = (Nodes::default(), Counters::new());
        let counter = Counter::Metric("a".into(), Vec::new());
        for (cpu_s, count) in [(9.0, 1_000.0), (10.0, 1_100.0), (1.0, 2_000.0), (3.0, 5.0), (4.0, 6.0)] {
            nodes.note(NodeId::Primary(ReplicaId(0)), cpu_s, [(counter.clone(), count)].into(), &mut rise);
        }
        assert_eq!(rise[&counter], 100.0 + 2_000.0 + 5.0 + 1.0);
    }
}
