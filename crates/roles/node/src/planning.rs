//! What a restore and a forced start have in common. Each is planned once in the operator's folder, which chooses the epoch and
//! writes it into the cluster file. The same command then carries that plan out on each host.

use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;
use std::{fs, io};

use anyhow::{Result, ensure};
use tidewater_config::ClusterFile;
use tidewater_types::epoch::Lineage;
use tidewater_types::{Epoch, NodeId, QUORUM, UnixMillis};

use crate::data::{self, set_name};
use crate::marks::Marks;

/// An empty file in the operator's folder, and one in a backup's, name the last epoch that was planned from each. A saved cluster
/// file may not know of it.
const PLANNED_PREFIX: &str = ".restored-in-epoch-";

/// How far the operator's word may lie above every epoch that is known of. There are only 9,000, and none is ever taken back.
const MOST_UNKNOWN_EPOCHS: u16 = 100;

/// The epochs that are taken, besides those that the operator's folder knows of.
#[derive(Clone, Copy, Default)]
pub struct Taken {
    /// The highest that a store, a backup or a node's folder shows.
    pub seen: Epoch,
    /// The highest, as the operator says.
    pub told: Epoch,
}

impl Taken {
    pub(crate) fn and(self, seen: Epoch) -> Self {
        Self { seen: self.seen.max(seen), ..self }
    }
}

/// The nodes whose certificates are in the cluster file's folder.
pub(crate) fn nodes_here(cluster: &ClusterFile) -> impl Iterator<Item = NodeId> {
    cluster.nodes().filter(|&node| cluster.folder.certificate(node).exists())
}

/// Whether this is the operator's folder.
pub fn plans_here(cluster: &ClusterFile) -> bool {
    cluster.folder.ca_key().exists() || nodes_here(cluster).next().is_none()
}

/// Whether most replicas have run in this folder, as in that of `tidewater up`. One of them then knows of each epoch.
pub fn has_run_here(cluster: &ClusterFile) -> bool {
    let has_run = |&node: &NodeId| {
        Marks::of(&cluster.folder, node).lineage().is_ok_and(Lineage::is_born)
            || data::contents(&cluster.folder.data(node)).is_ok_and(|files| !files.is_empty())
    };
    nodes_here(cluster).filter(|node| matches!(node, NodeId::Primary(_))).filter(has_run).count() >= QUORUM
}

/// The time for a plan that is made now. A clock that the replicas share is no witness against theirs.
pub(crate) fn time_of_plan(cluster: &ClusterFile) -> UnixMillis {
    if has_run_here(cluster) { 0 } else { tidewater_net::now().wall_ms }
}

pub(crate) fn draw_id() -> u32 {
    rand::random_range(1..=u32::MAX)
}

/// Takes the `next` epoch after the `taken` ones and after all that this folder has planned, so that none is chosen twice.
pub(crate) fn choose_epoch(cluster: &ClusterFile, taken: Taken, next: fn(Epoch) -> Epoch) -> Result<Epoch> {
    let own = cluster.folder.path().join(".");
    let Taken { seen, told } = taken.and(cluster.plan().epoch).and(last_planned(&own)?);
    ensure!(
        told.0 <= seen.0 + MOST_UNKNOWN_EPOCHS,
        "`--after-epoch {told}` is more than {MOST_UNKNOWN_EPOCHS} above epoch {seen}, the highest that is known here. It takes a \
         height without its last 12 digits, so a height of 12 digits or fewer gives 0. If the venue has really been in \
         epoch {told}, this cluster file is old: copy the present one here from any host"
    );
    let epoch = next(seen.max(told));
    ensure!(epoch <= Epoch::LAST, "the venue has used all of its {} epochs", Epoch::LAST);
    note_planned(&own, epoch)?;
    Ok(epoch)
}

pub(crate) fn last_planned(folder: &Path) -> io::Result<Epoch> {
    // An old copy that was put over the folder has brought a second.
    let names = data::names(folder)?;
    let epochs = names.iter().filter_map(|name| name.strip_prefix(PLANNED_PREFIX)?.parse().ok());
    Ok(Epoch(epochs.max().unwrap_or(0)))
}

pub(crate) fn note_planned(folder: &Path, epoch: Epoch) -> io::Result<()> {
    set_name(folder, PLANNED_PREFIX, &epoch.to_string()).and_then(|()| fs::File::open(folder)?.sync_all())
}

/// Root may carry a plan out, and the node runs as the owner of the host's folder.
pub(crate) fn hand_over(cluster: &ClusterFile, node: NodeId) -> io::Result<()> {
    let owner = fs::metadata(cluster.folder.path().join("."))?;
    let is_root = fs::metadata("/proc/self")?.uid() == 0;
    for folder in [cluster.folder.data(node), cluster.folder.marks(node)].iter().filter(|it| it.exists()) {
        let inside = data::names(folder)?.into_iter().map(|name| folder.join(name));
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
