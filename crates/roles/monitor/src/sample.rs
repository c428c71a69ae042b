use std::collections::BTreeMap;
use std::ops::Add;
use std::time::{Duration, Instant, UNIX_EPOCH};

use tidewater_cluster::{Report, status};
use tidewater_config::ClusterFile;
use tidewater_node::RECENT;
use tidewater_types::machine::Metric;
use tidewater_types::{NodeId, UnixMillis};

const LONGEST_SPAN: Duration = Duration::from_secs(10);

/// What every node said at about one time.
#[derive(Clone, Debug)]
pub struct Sample {
    pub taken: Instant,
    /// The same time, by this machine's clock.
    pub unix_s: f64,
    pub reports: BTreeMap<NodeId, Report>,
    /// The processes that did not answer, and why.
    pub silent: BTreeMap<NodeId, String>,
}

/// Labels that a metric must have.
pub(crate) type Filter<'a> = &'a [(&'a str, &'a str)];

impl Sample {
    /// Blocks for up to `patience` on a node that hangs.
    pub fn take(cluster: &ClusterFile, patience: Duration) -> Self {
        Self::of(cluster, &Vec::from_iter(cluster.processes()), patience)
    }

    /// The same of these processes alone.
    pub fn of(cluster: &ClusterFile, processes: &[NodeId], patience: Duration) -> Self {
        let unix_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let mut sample =
            Self { taken: Instant::now(), unix_s, reports: BTreeMap::new(), silent: BTreeMap::new() };
        for (&node, answer) in processes.iter().zip(status::fetch(cluster, processes, patience)) {
            match answer {
                Ok(reports) => {
                    sample.reports.extend(reports.into_iter().map(|report| (report.node.0, report)))
                }
                Err(error) => drop(sample.silent.insert(node, format!("{error:#}"))),
            }
        }
        sample.disregard_strays(cluster.plan());
        sample
    }

    /// The newest block that any of the venue's replicas knows of.
    pub fn committed_height(&self) -> Option<u64> {
        self.metrics("committed_height", &[]).map(|(_, it)| it.value as u64).max()
    }

    /// The venue's time at the newest commit.
    pub fn committed_time(&self) -> Option<UnixMillis> {
        self.metrics("venue_time_seconds", &[]).map(|(_, it)| (it.value * 1e3) as UnixMillis).max()
    }

    /// Whether the node's cluster file has the same members and private gateways as this one. `None` if it has not said.
    pub fn has_members_of(&self, cluster: &ClusterFile, node: NodeId) -> Option<bool> {
        self.gauge(node, "members_digest").map(|digest| digest == f64::from(cluster.members_digest()))
    }

    /// Each node's samples of the metric `name`.
    pub(crate) fn metrics<'a>(
        &'a self,
        name: &'a str,
        filter: Filter<'a>,
    ) -> impl Iterator<Item = (NodeId, &'a Metric)> {
        let all = self
            .reports
            .iter()
            .flat_map(|(&node, report)| report.status.metrics.iter().map(move |it| (node, it)));
        all.filter(move |(_, metric)| metric.name == name && has_labels(metric, filter))
    }

    pub(crate) fn gauge(&self, node: NodeId, name: &str) -> Option<f64> {
        status::metric(self.reports.get(&node)?, name)
    }

    /// By how much one node's counter has risen in the last few seconds, by its own account.
    pub(crate) fn rise(&self, node: NodeId, name: &str, filter: Filter<'_>) -> f64 {
        let metrics = self.reports.get(&node).into_iter().flat_map(|report| &report.status.metrics);
        let rises = metrics.filter(|it| it.name.strip_prefix(RECENT) == Some(name) && has_labels(it, filter));
        rises.fold(0.0, |sum, it| sum + it.value)
    }

    /// How fast a counter rose since `before`, summed over the nodes that show it at both times and did not restart.
    pub(crate) fn rate_per_s(&self, before: &Self, name: &str, filter: Filter<'_>) -> Option<f64> {
        let earlier: BTreeMap<_, _> =
            before.metrics(name, filter).map(|(node, it)| ((node, &it.labels), it.value)).collect();
        let rise = |(node, metric): (NodeId, &Metric)| {
            Some(metric.value - earlier.get(&(node, &metric.labels))?).filter(|&rise| rise >= 0.0)
        };
        self.per_second(before, self.metrics(name, filter).filter_map(rise).reduce(f64::add)?)
    }

    /// `None` unless `before` is earlier, and recent enough for the rate to be that of now.
    pub(crate) fn per_second(&self, before: &Self, amount: f64) -> Option<f64> {
        let span = self.taken.duration_since(before.taken);
        (!span.is_zero() && span <= LONGEST_SPAN).then(|| amount / span.as_secs_f64())
    }
}

fn has_labels(metric: &Metric, filter: Filter<'_>) -> bool {
    filter.iter().all(|&(key, value)| label(metric, key) == Some(value))
}

pub(crate) fn label<'a>(metric: &'a Metric, key: &str) -> Option<&'a str> {
    metric.labels.iter().find(|(name, _)| name == key).map(|(_, value)| value.as_str())
}
