//! The files that a node now goes by, which may be newer than those that it started with.

use std::sync::Arc;

use tidewater_config::ClusterFile;
use tidewater_config::tls::NodeTls;
use tidewater_types::NodeId;
use tidewater_types::machine::Status;
use tokio::sync::watch;

pub(crate) struct Following {
    node: NodeId,
    started_with: ClusterFile,
    pub cluster: watch::Sender<ClusterFile>,
    pub tls: watch::Sender<Arc<NodeTls>>,
    /// Metrics of the cluster file, which are too costly to work out for each status.
    figures: [(&'static str, u32); 4],
}

impl Following {
    pub(crate) fn new(cluster: &ClusterFile, node: NodeId, tls: Arc<NodeTls>) -> Self {
        Self {
            node,
            started_with: cluster.clone(),
            cluster: watch::Sender::new(cluster.clone()),
            tls: watch::Sender::new(tls),
            figures: figures(cluster, false),
        }
    }

    pub(crate) fn set_cluster_file(&mut self, cluster: ClusterFile) {
        self.figures = figures(&cluster, cluster.asks_to_restart(self.node, &self.started_with));
        self.cluster.send_replace(cluster);
    }

    pub(crate) fn describe(&self, status: &mut Status) {
        let trust = self.tls.borrow().trust;
        status.add("authorities_digest", &[], trust.authorities.into());
        status.add("issuer_digest", &[], trust.issuer.unwrap_or(0).into());
        self.figures.iter().for_each(|&(name, value)| status.add(name, &[], value.into()));
        let (node, started_with) = (self.node, &self.started_with);
        for source in started_with.feed_sources(node) {
            status.add("feed_source", &[("source", &source.to_string())], 1.0);
        }
        if let Some(limit_mb) = started_with.history_limit_mb(node) {
            status.add("archive_limit_bytes", &[], limit_mb as f64 * 1e6);
        }
    }
}

fn figures(cluster: &ClusterFile, needs_restart: bool) -> [(&'static str, u32); 4] {
    [
        ("members_digest", cluster.members_digest()),
        ("members_revision", cluster.revision()),
        ("cluster_file_digest", cluster.digest()),
        ("needs_restart", needs_restart.into()),
    ]
}
