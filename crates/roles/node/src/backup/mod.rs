//! Backups, and restoring a venue from one.
//!
//! A backup is a folder: an executor's archive and snapshots, and a [`Manifest`]. That of a stopped replica
//! also has its logs, under `logs/primary` and `logs/worker-SHARD`, which hold what was not archived yet.

mod manifest;
mod restore;
mod source;
mod take;

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewater_config::ClusterFile;
use tidewater_types::NodeId;
use tidewater_types::dag::Anchor;

pub use self::manifest::Manifest;
pub use self::restore::{Restored, restore};
pub use self::take::{back_up, back_up_archive, is_running, source_node};

/// The nodes whose certificates are in the cluster file's folder.
fn nodes_here(cluster: &ClusterFile) -> impl Iterator<Item = NodeId> {
    cluster.nodes().filter(|&node| cluster.folder.certificate(node).exists())
}

/// Never a link, since a node shortens a large file before it removes it.
fn copy(from: &Path, to: &Path) -> io::Result<()> {
    to.parent().map_or(Ok(()), fs::create_dir_all)?;
    fs::copy(from, to)?;
    File::open(to)?.sync_all()
}

fn roll_forward(cluster: &ClusterFile, folder: &Path) -> io::Result<Arc<Anchor>> {
    tidewater_executor::roll_forward(
        folder,
        Arc::new(tidewater_store::Folder(folder.to_owned())),
        &cluster.genesis(),
    )
}
