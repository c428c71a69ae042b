//! What a node finds on its disk when it comes back.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_config::Folder;
use tidewater_types::NodeId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disk {
    #[default]
    Kept,
    Empty,
    /// The copy that was saved earlier.
    Old,
}

/// The node may be running, so the copy may be torn as after a power cut.
pub(crate) fn save(folder: &Folder, node: NodeId) -> Result<()> {
    let saved = saved(folder, node);
    remove(&saved)
        .and_then(|()| copy(&folder.data(node), &saved))
        .with_context(|| format!("cannot save {node}'s disk"))
}

pub(crate) fn swap(folder: &Folder, node: NodeId, disk: Disk) -> Result<()> {
    let (data, saved) = (folder.data(node), saved(folder, node));
    ensure!(disk != Disk::Old || saved.exists(), "no copy of {node}'s disk was saved");
    let swapped = match disk {
        Disk::Kept => Ok(()),
        Disk::Empty => remove(&data),
        Disk::Old => remove(&data).and_then(|()| copy(&saved, &data)),
    };
    swapped.with_context(|| format!("cannot swap {node}'s disk"))
}

fn saved(folder: &Folder, node: NodeId) -> PathBuf {
    folder.path().join(format!("saved/{node}"))
}

fn remove(path: &Path) -> io::Result<()> {
    unless_missing(fs::remove_dir_all(path))
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    unless_missing(fs::read_dir(from).and_then(|mut entries| {
        entries.try_for_each(|entry| {
            let name = entry?.file_name();
            let (from, to) = (from.join(&name), to.join(&name));
            if from.is_dir() { copy(&from, &to) } else { unless_missing(fs::copy(from, to).map(drop)) }
        })
    }))
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
