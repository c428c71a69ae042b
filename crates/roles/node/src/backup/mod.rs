//! Backups, and restoring a venue from one.
//!
//! A backup is a folder: an executor's archive and snapshots, and a [`Manifest`]. That of a stopped replica
//! also has its logs, under `logs/primary` and `logs/worker-SHARD`, which hold what was not archived yet.

mod logs;
mod manifest;
mod restore;
mod source;
mod staging;
mod take;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use tidewater_config::ClusterFile;
use tidewater_store::Folder;
use tidewater_types::dag::Anchor;
use tidewater_types::{NodeId, ReplicaId};
use tidewater_verify::{RolledForward, fold_tail};

pub use self::manifest::Manifest;
pub use self::restore::{Restored, restore};
pub use self::take::{back_up, back_up_archive, is_running, source_node};

/// Checks that `folder` has all that `tidewater backup` wrote. The inner error is what is wrong with it. Otherwise
/// it gives the number of files, or `None` if this is no backup.
pub fn check(folder: &Path) -> Result<Result<Option<usize>>> {
    if let Err(flaw) = Manifest::check_finished(folder) {
        return Ok(Err(flaw));
    }
    let Some(manifest) = Manifest::load(folder)? else { return Ok(Ok(None)) };
    Ok(manifest.check(folder).and_then(|()| logs::check_whole(folder)).map(|()| Some(manifest.files.len())))
}

/// Never a link, since logs are written in place. The copy can be written, whatever the original's mode.
fn copy(from: &Path, to: &Path) -> io::Result<()> {
    copy_from(File::open(from)?, to)
}

fn copy_from(mut from: impl io::Read, to: &Path) -> io::Result<()> {
    to.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(to)?;
    io::copy(&mut from, &mut file)?;
    file.sync_all()
}

/// The state at the end of the archive in `folder`, or at the block of the number `last`.
fn roll_forward(cluster: &ClusterFile, folder: &Path, last: u64) -> io::Result<RolledForward> {
    RolledForward::run(Arc::new(Folder(folder.to_owned())), &cluster.genesis(), last)
}

/// Makes a copy of an archive fit to begin a chain, and returns its last block's anchor. `logs_reach` is the number
/// of the last block that the logs beside it seal, if it has any. What follows a gap in the input is removed, if
/// `on_gap` lets it be.
fn settle_archive(
    cluster: &ClusterFile,
    folder: &Path,
    logs_reach: Option<u64>,
    on_gap: impl FnOnce(anyhow::Error) -> anyhow::Result<()>,
) -> anyhow::Result<Arc<Anchor>> {
    tidewater_upgrade::upgrade_folder(NodeId::Executor(ReplicaId(0)), folder)?;
    fold_tail(Arc::new(Folder(folder.to_owned())), folder)?;
    let end = roll_forward(cluster, folder, logs_reach.unwrap_or(u64::MAX))?;
    let anchor = end.anchor().clone();
    match logs_reach.map_or_else(|| end.check_complete(), |_| Ok(())) {
        Err(gap) if anchor.height.number() > 0 => on_gap(gap.into())?,
        checked => checked?,
    }
    end.store(folder)?;
    Ok(anchor)
}
