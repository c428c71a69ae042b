//! `tidewater restore`.
//!
//! In the operator's folder it chooses the new epoch, and writes that and the backup's hash into the cluster
//! file. In a host's folder it puts that backup in place. So all hosts begin one epoch from one backup.

use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, Result, bail, ensure};
use tidewater_config::tls::Authority;
use tidewater_config::{ClusterFile, Restore};
use tidewater_ordering::Primary;
use tidewater_store::RealDisk;
use tidewater_types::epoch::Lineage;
use tidewater_types::{Epoch, Height, NodeId};

use super::source::Source;
use super::{copy, nodes_here, roll_forward};
use crate::data::Data;
use crate::marks::Marks;

pub struct Restored {
    pub epoch: Epoch,
    /// The venue gets back every block up to this one, and any more that the backup's input or logs hold.
    pub height: Height,
    /// The cluster file has changed, and hosts need it.
    pub planned: bool,
    /// The processes that were given the backup.
    pub nodes: Vec<NodeId>,
    /// Where their former data is now.
    pub discarded: Vec<PathBuf>,
}

/// `shards` is the number of workers a replica from now on, if that is to change.
pub fn restore(
    cluster: &ClusterFile,
    backup: &Path,
    archive_only: bool,
    shards: Option<u8>,
) -> Result<Restored> {
    let planned = cluster.folder.secrets().exists() || nodes_here(cluster).next().is_none();
    let resharded = shards.filter(|&shards| shards != cluster.shards);
    ensure!(
        planned || resharded.is_none(),
        "`--shards` is for the operator's folder. Copy its cluster.toml here"
    );
    let runs_here = nodes_here(cluster).next().is_some();
    let cluster = &resharded.map_or_else(|| Ok(cluster.clone()), |shards| cluster.with_shards(shards))?;
    if resharded.is_some() && runs_here {
        // The folder of `tidewater up` is also the new workers' own.
        let authority = Authority::open(&cluster.folder)?;
        cluster.nodes().try_for_each(|node| authority.issue(cluster, node, &cluster.folder).map(drop))?;
    }
    let mut nodes: Vec<NodeId> =
        nodes_here(cluster).filter(|node| !matches!(node, NodeId::Gateway(_))).collect();
    let lock = |&node: &NodeId| Data::lock(cluster, node).context("stop every node here first");
    let folders: Vec<Data> = nodes.iter().map(lock).collect::<Result<_>>()?;
    let source = Source::open(cluster, backup, archive_only)
        .with_context(|| format!("cannot restore {}", backup.display()))?;
    ensure!(
        !source.has_logs() || source.shards() == usize::from(cluster.shards),
        "the backup holds the logs of {} workers, which {} cannot run. Back up a replica that is running, or give \
         `--archive-only` to drop what was not archived yet",
        source.shards(),
        cluster.shards
    );
    if let Some(data) = folders.iter().find(|data| is_within(backup, &data.path)) {
        bail!("the backup is inside {}, which the restore replaces. Copy it out first", data.path.display());
    }
    let mut known = Lineage::default();
    for (&node, data) in nodes.iter().zip(&folders) {
        let held = [known, Marks::of(&cluster.folder, node).lineage()?, crate::data::lineage(&data.path)?];
        known = held.into_iter().max_by_key(|it| (it.epoch, it.begun)).unwrap_or(known);
    }

    let epoch =
        if planned { plan(cluster, &source, known.epoch)? } else { check_plan(cluster, &source, known)? };
    let backup = u32::from_be_bytes(*source.digest.0.first_chunk().expect("a digest is longer"));
    let lineage = Lineage { epoch, backup, since: epoch, begun: false };
    // From here on, a node that is started too soon finds data of an ended epoch, and sets it aside.
    for &node in &nodes {
        let marks = Marks::of(&cluster.folder, node);
        marks.set_lineage(lineage).and_then(|()| marks.set_stored(0))?;
    }
    let mut discarded = Vec::new();
    for (&node, data) in nodes.iter().zip(&folders) {
        discarded.extend(data.discard()?);
        data.mark(Lineage::default())?;
        for (name, path) in source.files_for(node) {
            copy(path, &data.path.join(name))
                .with_context(|| format!("cannot copy {} to {}", path.display(), data.path.display()))?;
        }
    }
    if !source.has_logs() {
        nodes.iter().try_for_each(|&node| start_chain(cluster, node))?;
    }
    folders.iter().try_for_each(|data| data.mark(lineage))?;
    for &node in &nodes {
        hand_over(cluster, node).context("cannot give the restored files to the folder's owner")?;
    }
    nodes.retain(|node| !matches!(node, NodeId::Executor(_)));
    Ok(Restored { epoch, height: source.height, planned, nodes, discarded })
}

/// Root may restore, and the node runs as the owner of the host's folder.
fn hand_over(cluster: &ClusterFile, node: NodeId) -> io::Result<()> {
    let owner = fs::metadata(cluster.folder.path().join("."))?;
    let is_root = fs::metadata("/proc/self")?.uid() == 0;
    for folder in [cluster.folder.data(node), cluster.folder.marks(node)].iter().filter(|it| it.exists()) {
        let inside = crate::data::names(folder)?.into_iter().map(|name| folder.join(name));
        for path in inside.chain(folder.ancestors().take(2).map(Path::to_owned)) {
            if fs::symlink_metadata(&path)?.uid() == 0 && owner.uid() != 0 && is_root {
                lchown(path, Some(owner.uid()), Some(owner.gid()))?;
            }
        }
    }
    Ok(())
}

fn is_within(path: &Path, folder: &Path) -> bool {
    matches!((fs::canonicalize(path), fs::canonicalize(folder)), (Ok(path), Ok(folder)) if path.starts_with(&folder))
}

/// Records a new epoch in the operator's cluster file, and in those that are to be copied to the hosts.
fn plan(cluster: &ClusterFile, source: &Source, known: Epoch) -> Result<Epoch> {
    let last = cluster.restore.as_ref().map(|restore| restore.epoch).unwrap_or_default();
    let epoch = last.max(known).max(source.epoch).after_restore();
    let restore = Some(Restore { epoch, backup: source.digest.to_string() });
    let cluster = ClusterFile { restore, ..cluster.clone() };
    cluster.save(&cluster.folder)?;
    let hosts = cluster.nodes_by_host().into_keys().map(|host| cluster.folder.host(host));
    hosts.filter(|host| host.path().exists()).try_for_each(|host| cluster.save(&host))?;
    Ok(epoch)
}

fn check_plan(cluster: &ClusterFile, source: &Source, known: Lineage) -> Result<Epoch> {
    let advice = "Run `tidewater restore` in the operator's folder first, and copy its cluster.toml here";
    let path = cluster.folder.cluster_file();
    let Some(Restore { epoch, backup }) = &cluster.restore else {
        bail!("{} names no restore. {advice}", path.display())
    };
    ensure!(
        (known.epoch, known.begun) <= (*epoch, false),
        "{} names a restore in epoch {epoch}, and this host has already run in epoch {}. {advice}",
        path.display(),
        known.epoch
    );
    ensure!(*backup == source.digest.to_string(), "{} names another backup. {advice}", path.display());
    Ok(*epoch)
}

/// With no logs, a primary's chain begins at the last block of its executor's archive.
fn start_chain(cluster: &ClusterFile, node: NodeId) -> Result<()> {
    if !matches!(node, NodeId::Executor(_) | NodeId::Follower(_)) {
        return Ok(());
    }
    let anchor =
        roll_forward(cluster, &cluster.folder.data(node)).context("the backup cannot be restored")?;
    let Some(replica) = node.replica() else { return Ok(()) };
    let disk = RealDisk::open(&cluster.folder.data(NodeId::Primary(replica)), Arc::new(|| {}))?;
    let anchor = Arc::new(anchor.with_shards(cluster.shards));
    Ok(Primary::seed(Box::new(disk), cluster.shards, anchor, || thread::sleep(Duration::from_millis(1)))?)
}
