//! `tidewater restore`.
//!
//! In the operator's folder it chooses the new epoch, and writes that and the backup's hash into the cluster
//! file. In a host's folder it puts that backup in place. So all hosts begin one epoch from one backup.

use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use tidewater_config::{ClusterFile, Restore};
use tidewater_types::dag::Replicas;
use tidewater_types::epoch::Lineage;
use tidewater_types::{Epoch, Height, NodeId, QUORUM};

use super::nodes_here;
use super::source::Source;
use super::staging::Staged;
use crate::data::{Data, set_name};
use crate::marks::Marks;

/// An empty file in a backup's folder, and one in the operator's, name the last epoch that each began. A saved cluster file may not
/// know of it.
const RESTORED_PREFIX: &str = ".restored-in-epoch-";

pub struct Restored {
    pub epoch: Epoch,
    /// The venue gets back every block up to this one.
    pub height: Height,
    /// The backup's logs may name later messages, which they do not hold.
    pub is_cut: bool,
    /// The cluster file has changed, and hosts need it.
    pub planned: bool,
    /// The processes that were given the backup.
    pub nodes: Vec<NodeId>,
    /// Where their former data is now.
    pub discarded: Vec<PathBuf>,
}

/// Whether this is the operator's folder, where a restore chooses its epoch.
pub fn plans_here(cluster: &ClusterFile) -> bool {
    cluster.folder.ca_key().exists() || nodes_here(cluster).next().is_none()
}

/// Whether most replicas have run in this folder, as in that of `tidewater up`. One of them then knows of each epoch.
pub fn has_run_here(cluster: &ClusterFile) -> bool {
    let has_run = |&node: &NodeId| {
        Marks::of(&cluster.folder, node).lineage().is_ok_and(Lineage::is_born)
            || crate::data::contents(&cluster.folder.data(node)).is_ok_and(|files| !files.is_empty())
    };
    nodes_here(cluster).filter(|node| matches!(node, NodeId::Primary(_))).filter(has_run).count() >= QUORUM
}

/// Epochs up to `used` are known to be taken.
pub fn restore(cluster: &ClusterFile, backup: &Path, archive_only: bool, used: Epoch) -> Result<Restored> {
    let planned = plans_here(cluster);
    let mut nodes: Vec<NodeId> =
        nodes_here(cluster).filter(|node| !matches!(node, NodeId::Gateway(_) | NodeId::Relay(_))).collect();
    let lock = |&node: &NodeId| Data::lock(cluster, node).context("stop every node here first");
    let folders: Vec<Data> = nodes.iter().map(lock).collect::<Result<_>>()?;
    let failure = || format!("cannot restore {}", backup.display());
    let source = Source::open(cluster, backup, archive_only).with_context(failure)?;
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

    let named = (!planned).then(|| check_plan(cluster, &source, known)).transpose()?;
    let staged = Staged::new(cluster, &source, &nodes).with_context(failure)?;
    let restore = named.map_or_else(|| plan(cluster, backup, &source, known.epoch.max(used)), Ok)?;
    let (epoch, lineage) = (restore.epoch, lineage_of(&restore).expect("a digest is in hex"));
    // From here on, a node that is started too soon finds data of an ended epoch, and sets it aside.
    for &node in &nodes {
        let marks = Marks::of(&cluster.folder, node);
        marks.set_lineage(lineage).and_then(|()| marks.set_stored(0))?;
        marks.change_survivors(marks.survivors()?, Replicas::NONE).and_then(|()| marks.sync())?;
    }
    let mut discarded = Vec::new();
    for data in &folders {
        discarded.extend(data.discard()?);
        data.mark(Lineage::default())?;
    }
    staged.put_in_place().context("cannot put the restored files in place")?;
    folders.iter().try_for_each(|data| data.mark(lineage))?;
    for &node in &nodes {
        hand_over(cluster, node).context("cannot give the restored files to the folder's owner")?;
    }
    nodes.retain(|node| !matches!(node, NodeId::Executor(_)));
    let height = staged.logs.map_or(staged.archived, |logs| logs.height);
    let is_cut = source.has_logs() && staged.logs.is_none_or(|logs| logs.is_cut);
    Ok(Restored { epoch, height, is_cut, planned, nodes, discarded })
}

/// Where a node stands that has been given this restore. `None` if the backup's hash is malformed.
pub fn lineage_of(Restore { epoch, backup }: &Restore) -> Option<Lineage> {
    let tag = backup.rsplit('-').next()?;
    let backup = u32::from_str_radix(tag.get(..8)?, 16).ok()?;
    Some(Lineage { epoch: *epoch, backup, since: *epoch, ..Lineage::default() })
}

/// Root may restore, and the node runs as the owner of the host's folder.
fn hand_over(cluster: &ClusterFile, node: NodeId) -> io::Result<()> {
    let owner = fs::metadata(cluster.folder.path().join("."))?;
    let is_root = fs::metadata("/proc/self")?.uid() == 0;
    for folder in [cluster.folder.data(node), cluster.folder.marks(node)].iter().filter(|it| it.exists()) {
        let inside = crate::data::names(folder)?.into_iter().map(|name| folder.join(name));
        for path in inside.chain(folder.ancestors().take(2).map(Path::to_owned)) {
            if fs::symlink_metadata(&path)?.uid() == 0 && owner.uid() != 0 && is_root {
                lchown(&path, Some(owner.uid()), Some(owner.gid()))?;
                if !path.is_symlink() {
                    fs::File::open(path)?.sync_all()?;
                }
            }
        }
    }
    Ok(())
}

fn is_within(path: &Path, folder: &Path) -> bool {
    matches!((fs::canonicalize(path), fs::canonicalize(folder)), (Ok(path), Ok(folder)) if path.starts_with(&folder))
}

/// Records a new epoch in the operator's cluster file, and in those that are to be copied to the hosts.
fn plan(cluster: &ClusterFile, backup: &Path, source: &Source, known: Epoch) -> Result<Restore> {
    let last = cluster.restore.as_ref().map(|restore| restore.epoch).unwrap_or_default();
    let own = cluster.folder.path().join(".");
    let noted = |folder: &Path| -> io::Result<Epoch> {
        // An old copy that was put over the folder has brought a second.
        let names = crate::data::names(folder)?;
        let epochs = names.iter().filter_map(|name| name.strip_prefix(RESTORED_PREFIX)?.parse().ok());
        Ok(epochs.max().map_or(last, Epoch))
    };
    let epoch = last.max(noted(&own)?).max(noted(backup)?).max(known).max(source.epoch).after_restore();
    let note = |folder: &Path| {
        set_name(folder, RESTORED_PREFIX, &epoch.to_string())
            .and_then(|()| fs::File::open(folder)?.sync_all())
    };
    note(&own)?;
    let planned_ms = if has_run_here(cluster) { 0 } else { tidewater_net::now().wall_ms };
    let restore = Restore {
        epoch,
        backup: format!("{}-{planned_ms}-{:08x}", source.digest, rand::random_range(1..=u32::MAX)),
    };
    let cluster = ClusterFile { restore: Some(restore.clone()), ..cluster.clone() };
    cluster.save(&cluster.folder)?;
    // A backup may be read-only.
    let _ = note(backup);
    let hosts = cluster.nodes_by_host().into_keys().map(|host| cluster.folder.host(host));
    hosts.filter(|host| host.path().exists()).try_for_each(|host| cluster.save(&host))?;
    Ok(restore)
}

fn check_plan(cluster: &ClusterFile, source: &Source, known: Lineage) -> Result<Restore> {
    let advice = "Run `tidewater restore` in the operator's folder first, and copy its cluster.toml here";
    let path = cluster.folder.cluster_file();
    let Some(restore @ Restore { epoch, backup }) = &cluster.restore else {
        bail!("{} names no restore. {advice}", path.display())
    };
    ensure!(
        (known.epoch, known.begun) <= (*epoch, false),
        "{} names a restore in epoch {epoch}, and this host has already run in epoch {}. {advice}",
        path.display(),
        known.epoch
    );
    ensure!(
        backup.starts_with(&source.digest.to_string()),
        "{} names another backup. {advice}",
        path.display()
    );
    Ok(restore.clone())
}
