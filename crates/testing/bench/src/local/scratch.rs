//! The folders of a local run. Those that the user did not name go when the run ends.

use std::path::{Path, PathBuf};
use std::sync::Weak;
use std::{fs, io, process, thread};

use anyhow::{Context, Result, ensure};
use futures_util::future::select_all;
use nix::sys::statvfs::statvfs;
use tempfile::{Builder, TempDir};
use tidewater_cluster::{LocalCluster, Target};
use tokio::signal::unix::{SignalKind, signal};

use super::Run;

const MEMORY_FOLDER: &str = "/dev/shm";
/// A copy, its replies, its records in a block, and the checker's working files.
const HISTORY_BYTES_PER_MESSAGE: f64 = 500.0;

pub(super) struct Scratch {
    pub cluster: PathBuf,
    pub history: PathBuf,
    temporary: Vec<TempDir>,
}

impl Scratch {
    pub fn new(run: &Run) -> Result<Self> {
        let mut temporary = Vec::new();
        let mut folder = |named: Option<&Path>, parent: PathBuf| {
            if let Some(path) = named {
                return fresh(path).with_context(|| format!("cannot use {}", path.display()));
            }
            let folder = Builder::new().prefix("tidewater-").tempdir_in(parent)?;
            let path = folder.path().to_owned();
            temporary.push(folder);
            Ok(path)
        };
        // A history in memory does not compete with the replicas for the disk.
        let free_bytes = statvfs(MEMORY_FOLDER).map_or(0, |it| it.blocks_available() * it.fragment_size());
        let fits =
            2.0 * run.workload.expected_messages() * HISTORY_BYTES_PER_MESSAGE + 1e9 < free_bytes as f64;
        let history = folder(run.history, if fits { MEMORY_FOLDER.into() } else { std::env::temp_dir() })?;
        Ok(Self { cluster: folder(run.keep, std::env::temp_dir())?, history, temporary })
    }

    /// A history can be gigabytes, so an interrupted run clears up too, and exits with 2.
    pub fn clear_if_interrupted(&self, cluster: Weak<LocalCluster>) -> Result<()> {
        let folders: Vec<PathBuf> = self.temporary.iter().map(|folder| folder.path().into()).collect();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
        let mut signals =
            runtime.block_on(async { kinds.map(signal).into_iter().collect::<io::Result<Vec<_>>>() })?;
        thread::spawn(move || {
            runtime.block_on(select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))));
            // Nothing is left to report a failure to. The generators end when this process does.
            let _ = cluster.upgrade().map(|cluster| cluster.kill(Target::All));
            folders.iter().for_each(|folder| drop(fs::remove_dir_all(folder)));
            process::exit(2)
        });
        Ok(())
    }
}

/// Records of another run would be read as part of this one.
fn fresh(path: &Path) -> Result<PathBuf> {
    fs::create_dir_all(path)?;
    ensure!(path.read_dir()?.next().is_none(), "the folder is not empty");
    Ok(path.into())
}
