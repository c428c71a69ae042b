//! Follows edits to the cluster file, so that a machine can be replaced or removed on a running venue.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use tidewater_config::ClusterFile;
use tidewater_types::NodeId;

/// How often to call [`AddressBook::settled`].
pub(crate) const WATCH_EVERY: Duration = Duration::from_millis(500);

/// A file's time and length.
type Version = Option<(SystemTime, u64)>;

pub(crate) struct AddressBook {
    cluster: ClusterFile,
    /// The version that was last read, and whether it held a new file that has yet to be handed on.
    read: (Version, bool),
    watched: Version,
}

impl AddressBook {
    pub(crate) fn new(cluster: &ClusterFile) -> Self {
        Self { cluster: cluster.clone(), read: (None, false), watched: None }
    }

    fn refresh(&mut self) {
        let path = self.cluster.folder.cluster_file();
        let version = fs::metadata(&path).and_then(|it| Ok((it.modified()?, it.len()))).ok();
        if version == self.read.0 {
            return;
        }
        self.read.0 = version;
        match ClusterFile::load(&path) {
            Ok(cluster) if cluster.link_id() != self.cluster.link_id() => {
                tracing::warn!(
                    "the cluster file is now another venue's, or has other shards; keeping what was read before"
                );
            }
            Ok(cluster) if let Some(node) = cluster.renumbered_since(&self.cluster) => {
                tracing::error!(
                    "the cluster file now gives {node}'s address to another number; keeping what was read before. \
                     Give each gateway and follower in it the `number` that it has had, or run `tidewater init`"
                );
            }
            Ok(cluster) => {
                self.read.1 |= cluster != self.cluster;
                self.cluster = cluster;
            }
            Err(error) => tracing::warn!(%error, "keeping the cluster file that was read before"),
        }
    }

    pub(crate) fn look_up(&mut self, peer: NodeId) -> io::Result<SocketAddr> {
        self.refresh();
        let address = self.cluster.peer_address(peer);
        address.ok_or_else(|| io::Error::other("the cluster file has no address for it"))?.resolve()
    }

    /// A new cluster file, once it has stood still between two calls: half of a copy may lack nodes.
    pub(crate) fn settled(&mut self) -> Option<ClusterFile> {
        self.refresh();
        let is_still = std::mem::replace(&mut self.watched, self.read.0) == self.read.0;
        (is_still && std::mem::take(&mut self.read.1)).then(|| self.cluster.clone())
    }
}
