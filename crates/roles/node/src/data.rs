//! A node's data folder: one process at a time, and only ever for one node of one venue.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;

use anyhow::{Context, Result, bail};
use tidewater_config::ClusterFile;
use tidewater_types::NodeId;

const OWNER_PREFIX: &str = "owner-";

/// Makes the folder if need be, and locks it until the returned file is dropped.
pub(crate) fn claim(cluster: &ClusterFile, node: NodeId) -> Result<Option<File>> {
    if matches!(node, NodeId::Gateway(_)) {
        return Ok(None);
    }
    let path = cluster.folder.data(node);
    let claim = || {
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        let folder = File::open(&path)?;
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process is running {node} on it"),
            other => other?,
        }

        // The mark is a name and not content, so that a damaged disk cannot lock a node out.
        let owner = format!("{OWNER_PREFIX}{node}-of-{:.16}", cluster.venue_id());
        for entry in fs::read_dir(&path)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.starts_with(OWNER_PREFIX) && name != owner {
                bail!("it belongs to another node or venue: it is marked {name}, not {owner}");
            }
        }
        File::create(path.join(owner))?;
        Ok(Some(folder))
    };
    claim().with_context(|| format!("cannot use {}", path.display()))
}
