//! Readies a backup beside a host's data, which stays as it is until all of that has worked.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_config::ClusterFile;
use tidewater_log::DISTRUST_MARK;
use tidewater_ordering::Primary;
use tidewater_store::RealDisk;
use tidewater_types::{Height, NodeId};
use tidewater_verify::RolledForward;

use super::logs::{self, Reach};
use super::source::{Source, part};
use super::{copy, settle_archive};
use crate::data;

/// Nodes pass over names that begin with a dot.
const NAME: &str = ".restoring";

/// A folder that is removed with all that is left in it.
struct Scratch(PathBuf);

impl Scratch {
    fn within(folder: &Path) -> Result<Self> {
        let path = folder.join(NAME);
        let cleared = fs::remove_dir_all(&path)
            .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) });
        cleared
            .and_then(|()| fs::create_dir(&path))
            .with_context(|| format!("cannot make {}", path.display()))?;
        Ok(Self(path))
    }

    fn add(&self, name: &str, from: &Path) -> Result<()> {
        copy(from, &self.0.join(name))
            .with_context(|| format!("cannot copy {} to {}", from.display(), self.0.display()))
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.0);
    }
}

pub(super) struct Staged {
    /// One in each node's data folder.
    folders: Vec<Scratch>,
    /// The last block of the archive's input.
    pub archived: Height,
    pub logs: Option<Reach>,
}

impl Staged {
    /// Every host comes to the same result, whichever `nodes` it has. With none, this only tries the backup.
    pub(super) fn new(cluster: &ClusterFile, source: &Source, nodes: &[NodeId]) -> Result<Self> {
        let end = RolledForward::run(source.archive(), &cluster.genesis(), u64::MAX)?;
        let of_logs = Scratch::within(cluster.folder.path())?;
        source
            .files
            .iter()
            .filter(|(name, _)| name.contains('/'))
            .try_for_each(|(name, path)| of_logs.add(name, path))?;
        let logs =
            if source.has_logs() { logs::settle(&of_logs.0, cluster.shards, end.anchor())? } else { None };
        logs.map_or_else(|| end.check_complete(), |_| Ok(()))?;
        let archived = end.anchor().height;
        drop(end);

        let folders: Vec<_> =
            nodes.iter().map(|&node| Scratch::within(&cluster.folder.data(node))).collect::<Result<_>>()?;
        for (&node, folder) in nodes.iter().zip(&folders) {
            if matches!(node, NodeId::Executor(_) | NodeId::Follower(_)) {
                source.files_for(node).try_for_each(|(name, path)| folder.add(name, path))?;
                let anchor = settle_archive(cluster, &folder.0, logs.map(|logs| logs.height.number()), Err)?;
                // With no logs, a primary's chain begins at the last block of its executor's archive.
                let primary = nodes.iter().position(|&it| Some(it) == node.replica().map(NodeId::Primary));
                if let (Some(primary), None) = (primary, logs) {
                    let disk = Box::new(RealDisk::open(&folders[primary].0, Arc::new(|| {}))?);
                    let anchor = Arc::new(anchor.with_shards(cluster.wanted_shards()));
                    Primary::seed(disk, cluster.shards, anchor, || thread::sleep(Duration::from_millis(1)))?;
                }
            } else if logs.is_some() {
                let from = of_logs.0.join(part(node));
                // Whatever these logs lack is given up.
                let mut names = data::names(&from)?.into_iter().filter(|name| name != DISTRUST_MARK);
                names.try_for_each(|name| folder.add(&name, &from.join(&name)))?;
            }
        }
        Ok(Self { folders, archived, logs })
    }

    /// Moves the files into the nodes' data folders, which must be empty.
    pub(super) fn put_in_place(&self) -> io::Result<()> {
        for Scratch(folder) in &self.folders {
            let data = folder.parent().expect("it is within a folder");
            data::names(folder)?
                .iter()
                .try_for_each(|name| fs::rename(folder.join(name), data.join(name)))?;
            File::open(data)?.sync_all()?;
        }
        Ok(())
    }
}
