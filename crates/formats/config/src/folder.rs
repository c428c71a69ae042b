use std::path::{Path, PathBuf};

use tidewater_types::NodeId;

/// Where a venue's files are, under the folder that holds its cluster file.
///
/// ```text
/// cluster.toml  ca.pem     public, and the same on every host
/// certs/NODE.pem  .key     each node's own, on its host only
/// secrets/NAME.key         the authority's, operator's and oracle's keys; no node needs them
/// marks/NODE/              what each node knows of the venue's past, whatever becomes of its data
/// data/NODE/  logs/NODE.log
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The folder that is made to be copied to `host`.
    pub fn host(&self, host: &str) -> Self {
        Self(self.0.join("hosts").join(host))
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    /// The cluster file from before a run of `init` that has yet to say what it changed, or of `apply` that has left steps to take.
    pub(crate) fn reported_cluster_file(&self) -> PathBuf {
        self.0.join("cluster.before.toml")
    }

    pub fn ca_certificate(&self) -> PathBuf {
        self.0.join("ca.pem")
    }

    pub fn secrets(&self) -> PathBuf {
        self.0.join("secrets")
    }

    pub fn ca_key(&self) -> PathBuf {
        self.secrets().join("ca.pem.key")
    }

    pub fn operator_key(&self) -> PathBuf {
        self.sender_key("operator")
    }

    pub fn oracle_key(&self) -> PathBuf {
        self.sender_key("oracle")
    }

    pub fn sender_key(&self, name: &str) -> PathBuf {
        self.secrets().join(format!("{name}.key"))
    }

    pub fn certificate(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("certs/{node}.pem"))
    }

    pub fn certificate_key(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("certs/{node}.key"))
    }

    pub fn data(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("data/{node}"))
    }

    pub fn marks(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("marks/{node}"))
    }

    pub fn log(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("logs/{node}.log"))
    }
}
