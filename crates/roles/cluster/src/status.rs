//! Asks nodes how they are, through their admin endpoints.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_config::ClusterFile;
use tidewater_node::Report;
use tidewater_types::NodeId;

const MAX_THREADS: usize = 64;

/// The reports of each of `processes`, in the same order.
pub fn fetch(cluster: &ClusterFile, processes: &[NodeId], patience: Duration) -> Vec<Result<Vec<Report>>> {
    let agent = &ureq::Agent::config_builder().proxy(None).timeout_global(Some(patience)).build().new_agent();
    let ask = move |&node: &NodeId| {
        let address = cluster.admin_address(node);
        let body = agent.get(format!("http://{address}/status")).call()?.body_mut().read_to_vec()?;
        let reports: Vec<Report> = serde_json::from_slice(&body)?;
        // Every host has its own loopback, so this address may be another node's here.
        ensure!(reports.iter().any(|report| report.node.0 == node), "another node answers at {address}");
        Ok(reports)
    };
    thread::scope(|scope| {
        let shares = processes.chunks(processes.len().div_ceil(MAX_THREADS).max(1));
        let threads: Vec<_> =
            shares.map(|share| scope.spawn(move || share.iter().map(ask).collect::<Vec<_>>())).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("asking does not panic")).collect()
    })
}

/// The sum of a metric over its labels.
pub fn metric(report: &Report, name: &str) -> Option<f64> {
    let values = report.status.metrics.iter().filter(|metric| metric.name == name).map(|metric| metric.value);
    values.reduce(|sum, value| sum + value)
}
