//! `tidewater restore`.
//!
//! In the operator's folder it chooses the new epoch, and writes that and the backup's hash into the cluster
//! file. In a host's folder it puts that backup in place. So all hosts begin one epoch from one backup.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tidewater_config::{ClusterFile, Restore};
use tidewater_types::epoch::Lineage;
use tidewater_types::{Epoch, Height, NodeId};

use super::source::Source;
use super::staging::Staged;
use crate::data::Data;
use crate::marks::Marks;
use crate::planning::{self, Taken, hand_over, nodes_here, plans_here};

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

pub fn restore(cluster: &ClusterFile, backup: &Path, archive_only: bool, taken: Taken) -> Result<Restored> {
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
    let restore = named.map_or_else(|| plan(cluster, backup, &source, taken.and(known.epoch)), Ok)?;
    let (epoch, lineage) = (restore.epoch, restore.plan().expect("the file was checked").lineage());
    // From here on, a node that is started too soon finds data of an ended epoch, and sets it aside.
    for &node in &nodes {
        let marks = Marks::of(&cluster.folder, node);
        marks.set_stored(0).and_then(|()| marks.set_lineage(lineage))?;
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

fn is_within(path: &Path, folder: &Path) -> bool {
    matches!((fs::canonicalize(path), fs::canonicalize(folder)), (Ok(path), Ok(folder)) if path.starts_with(&folder))
}

/// Records a new epoch in the operator's cluster file, and in those that are to be copied to the hosts.
fn plan(cluster: &ClusterFile, backup: &Path, source: &Source, taken: Taken) -> Result<Restore> {
    let taken = taken.and(source.epoch).and(planning::last_planned(backup)?);
    let epoch = planning::choose_epoch(cluster, taken, Epoch::after_restore)?;
    let (planned_ms, id) = (planning::time_of_plan(cluster), planning::draw_id());
    let restore = Restore { epoch, backup: format!("{}-{planned_ms}-{id:08x}", source.digest) };
    ClusterFile { restore: Some(restore.clone()), epoch: None, ..cluster.clone() }.save_for_all_hosts()?;
    // A backup may be read-only.
    let _ = planning::note_planned(backup, epoch);
    Ok(restore)
}

fn check_plan(cluster: &ClusterFile, source: &Source, known: Lineage) -> Result<Restore> {
    let advice = "Run `tidewater restore` in the operator's folder first, and copy its cluster.toml here";
    let path = cluster.folder.cluster_file();
    let Some(restore @ Restore { epoch, backup }) =
        cluster.restore.as_ref().filter(|_| cluster.epoch.is_none())
    else {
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
