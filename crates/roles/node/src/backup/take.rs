//! `tidewater backup`.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tidewater_archive::{Fault, Piece};
use tidewater_config::{ClusterFile, tls};
use tidewater_store::Folder;
use tidewater_types::disk::Files;
use tidewater_types::{Epoch, NodeId};
use tidewater_verify::{check_file, fold_tail, newest_snapshot};

use super::manifest::{Manifest, UNFINISHED, hash};
use super::source::{self, Listing};
use super::{copy, copy_from, logs, settle_archive};
use crate::data::{self, Data};
use crate::planning::nodes_here;

/// The executor or follower to back up: that of the process `named`, or else one that has data here.
///
/// A host keeps the folders of nodes that have moved away, and its cluster file may not know that they have. So one that
/// runs comes first, and one that is shut out must be named.
pub fn source_node(cluster: &ClusterFile, named: Option<NodeId>) -> Result<NodeId> {
    let is_wanted = |node: NodeId| {
        named.is_none_or(|it| it == node || it.replica().is_some() && it.replica() == node.replica())
    };
    let keepers =
        nodes_here(cluster).filter(|node| matches!(node, NodeId::Executor(_) | NodeId::Follower(_)));
    let ranked = keepers
        .filter(|&node| is_wanted(node) && cluster.folder.data(node).exists())
        .map(|node| Ok((!tls::is_current(cluster, node)?, !is_running(cluster, node), node)))
        .collect::<Result<Vec<_>>>()?;
    let path = cluster.folder.path().display();
    let (has_moved, _, node) = ranked.into_iter().min().with_context(|| {
        let what = named.map_or("a replica or a follower".into(), |it| it.to_string());
        format!("{path} holds no data of {what}. Run this on its host")
    })?;
    ensure!(
        !has_moved || named.is_some(),
        "{path} holds only what {node} left when another machine replaced it. Run this on a host of today's, or give \
         `--node {node}` to copy it all the same"
    );
    Ok(node)
}

pub fn is_running(cluster: &ClusterFile, node: NodeId) -> bool {
    Data::lock(cluster, node).is_err()
}

/// Copies `node`'s archive to the new folder `to`, and its replica's logs if all of that is here and stopped.
pub fn back_up(cluster: &ClusterFile, node: NodeId, to: &Path) -> Result<Manifest> {
    fill(to, || copy_node(cluster, node, to))
}

fn copy_node(cluster: &ClusterFile, node: NodeId, to: &Path) -> Result<Manifest> {
    let folder = cluster.folder.data(node);
    let epoch = data::lineage(&folder)?.epoch;
    let keepers = node.replica().map(|replica| source::log_keepers(cluster, replica)).unwrap_or_default();
    // A worker that has moved away has left an old log. That fits only a replica that moved with it.
    let is_current = |node| tls::is_current(cluster, node).unwrap_or(false);
    let is_here = |it| cluster.folder.data(it).exists() && is_current(it) == is_current(node);
    let lock = |&node: &NodeId| is_here(node).then(|| Data::lock(cluster, node).ok()).flatten();
    let stopped: Vec<Data> = keepers.iter().map(lock).collect::<Option<_>>().unwrap_or_default();

    let mut names = Vec::new();
    if stopped.is_empty() {
        copy_archive(node, &folder, to)?;
        settle_archive(cluster, to, None, Err)
            .with_context(|| format!("{} is of no use as a backup", folder.display()))?;
        names = data::names(to)?;
    } else {
        for node in keepers.into_iter().chain([node]) {
            // One that was stopped as it started has no file yet.
            fs::create_dir_all(to.join(source::part(node)))?;
            for (name, path) in source::list(node, &cluster.folder.data(node))? {
                check_copy(copy(&path, &to.join(&name)), &name, &path, to)?;
                names.push(name);
            }
            File::open(to.join(source::part(node)))?.sync_all()?;
        }
        logs::check_whole(to).context("back up another replica")?;
        tidewater_upgrade::upgrade_folder(node, to)?;
        fold_tail(Arc::new(Folder(to.to_owned())), to)?;
        names.retain(|name| name.contains('/'));
        names.extend(data::names(to)?.into_iter().filter(|name| to.join(name).is_file()));
        let is_of_a_block = |name: &String| {
            Piece::parse(name).is_some() || newest_snapshot([name]).is_some_and(|height| height.0 > 0)
        };
        ensure!(
            names.iter().any(is_of_a_block) || !logs::lack_the_first_block(to),
            "{node} holds no block, so nothing could be restored from it. Back up another replica"
        );
    }
    ensure!(data::lineage(&folder)?.epoch == epoch, "a new epoch began during the backup. Take another");
    finish(cluster, epoch, names, to)
}

/// Makes a backup in the new folder `to` of an archive that no node holds, such as a store's. A file that is damaged,
/// or that follows a gap in the input, is left out if `on_damage` lets it be.
pub fn back_up_archive(
    cluster: &ClusterFile,
    archive: &dyn Files,
    to: &Path,
    on_damage: impl FnMut(anyhow::Error) -> Result<()>,
) -> Result<Manifest> {
    fill(to, || copy_files(cluster, archive, to, on_damage))
}

fn copy_files(
    cluster: &ClusterFile,
    archive: &dyn Files,
    to: &Path,
    mut on_damage: impl FnMut(anyhow::Error) -> Result<()>,
) -> Result<Manifest> {
    for (name, _) in archive.list()?.into_iter().filter(|(name, _)| source::is_archived(name)) {
        let mut file = File::create(to.join(&name))?;
        let copied = archive.open(&name).and_then(|mut from| io::copy(&mut from, &mut file));
        copied.and_then(|_| file.sync_all()).with_context(|| format!("cannot copy {name}"))?;
        match check_file(&Folder(to.to_owned()), &name) {
            Err(error) if Fault::of(&error).needs_another_copy() => {
                on_damage(anyhow::Error::from(error).context(format!("{name} is damaged")))?;
                fs::remove_file(to.join(&name))?;
            }
            checked => checked.with_context(|| format!("cannot check {name}"))?,
        }
    }
    let on_gap = |gap: anyhow::Error| on_damage(gap.context("the archive has history beyond a gap"));
    let anchor = settle_archive(cluster, to, None, on_gap).context("the archive is of no use as a backup")?;
    finish(cluster, anchor.height.epoch(), data::names(to)?, to)
}

/// A part of a backup must not pass for a copy of an archive. So `to` is marked until it is whole, and a failure
/// leaves it empty.
fn fill(to: &Path, copy: impl FnOnce() -> Result<Manifest>) -> Result<Manifest> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(to)
        .with_context(|| format!("cannot make {}", to.display()))?;
    ensure!(data::names(to)?.is_empty(), "{} is not empty", to.display());
    let sync = || File::open(to)?.sync_all();
    File::create(to.join(UNFINISHED)).and_then(|_| sync())?;
    let copied = copy();
    if copied.is_err() {
        for path in data::names(to)?.iter().filter(|&name| name != UNFINISHED).map(|name| to.join(name)) {
            if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
        }
    }
    fs::remove_file(to.join(UNFINISHED)).and_then(|()| sync())?;
    copied
}

fn finish(cluster: &ClusterFile, epoch: Epoch, names: Vec<String>, to: &Path) -> Result<Manifest> {
    let height = newest_snapshot(&names).context("there is no snapshot to back up")?;
    let files = names
        .into_iter()
        .filter(|name| name != UNFINISHED)
        .map(|name| Ok((name.clone(), hash(&to.join(name))?)))
        .collect::<Result<_>>()?;
    let manifest = Manifest::new(cluster.venue_id().to_string(), epoch, height, files);
    manifest.save(to)?;
    Ok(manifest)
}

/// A running node removes a file only to discard it or once a newer one covers it, so this ends with a pass that missed none.
fn copy_archive(node: NodeId, folder: &Path, to: &Path) -> Result<()> {
    let files = Folder(folder.to_owned());
    loop {
        let mut listing: Listing = source::list(node, folder)?;
        // What the node has discarded since could leave a gap behind it.
        let mut copied = data::names(to)?.into_iter().filter(source::is_archived);
        copied.try_for_each(|name| {
            if listing.contains_key(&name) { Ok(()) } else { fs::remove_file(to.join(name)) }
        })?;
        listing.retain(|name, _| source::is_archived(name) && !to.join(name).exists());
        // These soon give way to newer ones, however slow the copy is. An open file stays whole.
        let snapshots = listing.keys().rev().filter(|name| newest_snapshot([*name]).is_some()).take(2);
        let fleeting = snapshots.chain(listing.keys().filter(|name| Piece::parse_tail(name).is_some()));
        let mut opened: BTreeMap<_, _> = fleeting.map(|name| (name, files.open(name))).collect();
        let mut is_whole = true;
        for (name, path) in &listing {
            match opened.remove(name).unwrap_or_else(|| files.open(name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => is_whole = false,
                file => check_copy(file.and_then(|file| copy_from(file, &to.join(name))), name, path, to)?,
            }
        }
        if is_whole {
            return Ok(());
        }
    }
}

/// The checksums of a piece or a snapshot are checked on its copy in `to`.
fn check_copy(copied: io::Result<()>, name: &str, path: &Path, to: &Path) -> Result<()> {
    copied.with_context(|| format!("cannot copy {} to {}", path.display(), to.display()))?;
    check_file(&Folder(to.to_owned()), name)
        .with_context(|| format!("{} is damaged. Back up another replica", path.display()))
}
