//! `tidewater backup` and `tidewater restore`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tidewater_archive::Archive;
use tidewater_cluster::status::{fetch, metric};
use tidewater_config::{ClusterFile, Folder, NodeName};
use tidewater_monitor::Sample;
use tidewater_node::backup::{self, Manifest, Restored};
use tidewater_types::NodeId;
use tidewater_verify::{VerifyError, check_beginning, check_span};

use super::epochs::{AfterEpoch, ask_primaries};
use super::table::{print, remark};

/// A node that runs no block for this long will store no snapshot.
const PATIENCE: Duration = Duration::from_secs(15);
const SAVED_WITHIN: Duration = Duration::from_secs(1);
/// A node that has been down for longer was not stopped for this backup.
const LONGEST_STOP: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct BackupArgs {
    /// A new folder for the backup
    to: PathBuf,
    /// The host's folder, or that of `tidewater up`
    #[arg(long, env = "TIDEWATER_DIR", default_value = crate::commands::DEFAULT_DIR)]
    dir: PathBuf,
    /// Such as primary-4 or follower-0 [default: the first that runs there, or else that has data there]
    #[arg(long)]
    node: Option<NodeName>,
    /// Copy this archive instead of a node's: s3://BUCKET/PREFIX, or a folder
    #[arg(long, conflicts_with = "node", value_name = "ARCHIVE")]
    from: Option<String>,
    /// Copy only what a restore needs of a store. The venue then reads its past from there
    #[arg(long, requires = "from")]
    recent: bool,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A backup, or a copy of an archive or of one stopped replica's data folders
    backup: PathBuf,
    /// The operator's folder first, and then each host's. For `tidewater up`, its folder
    #[arg(long, env = "TIDEWATER_DIR", default_value = crate::commands::DEFAULT_DIR)]
    dir: PathBuf,
    /// Leave out the backup's logs, and with them what was not archived yet
    #[arg(long)]
    archive_only: bool,
    #[command(flatten)]
    after_epoch: AfterEpoch,
}

pub fn back_up(BackupArgs { to, dir, node, from, recent }: BackupArgs) -> Result<ExitCode> {
    let cluster = ClusterFile::load(&Folder::new(&dir).cluster_file())?;
    if let Some(from) = from {
        ensure!(!recent || super::archive::is_store(&from), "`--recent` is for a store, and {from} is none");
        Manifest::check_finished(Path::new(&from))?;
        // The store may be all that is left of the venue.
        let mut has_left_out = false;
        let manifest =
            backup::back_up_archive(&cluster, &*super::archive::open(&from, &dir, recent)?, &to, |damage| {
                if !super::archive::is_store(&from) {
                    return Err(damage);
                }
                has_left_out = true;
                remark(format_args!("{damage:#}. It is left out."));
                Ok(())
            })?;
        print(format_args!("{} holds the history in {from} up to block {}.", to.display(), manifest.height))?;
        let verdict = report_gaps(&to, &manifest, super::archive::is_store(&from) && !recent);
        return Ok(if has_left_out { ExitCode::FAILURE } else { verdict });
    }
    let node = backup::source_node(&cluster, node.map(|name| name.0))?;
    let is_running = backup::is_running(&cluster, node);
    let may_be_old = is_running && !await_blocks(&cluster, node)?;
    let venue = (!is_running).then(|| ask_primaries(&cluster));
    let manifest = backup::back_up(&cluster, node, &to)?;
    let logs = if manifest.has_logs() { ", and its logs beyond that" } else { "" };
    print(format_args!("{} holds {node}'s history up to block {}{logs}.", to.display(), manifest.height))?;
    if !is_running && !manifest.has_logs() && node.replica().is_some() {
        remark("Its logs are left out, since not all of its workers are here and stopped.");
    }
    let is_old = venue.is_some_and(|venue| report_age(&to, node, &venue));
    let verdict = report_gaps(&to, &manifest, false);
    Ok(if may_be_old || is_old { ExitCode::FAILURE } else { verdict })
}

/// A backup with a gap is kept, since there may be no better one.
fn report_gaps(backup: &Path, manifest: &Manifest, is_all_of_a_store: bool) -> ExitCode {
    super::archive::remark_on_the_store(manifest.files.keys());
    let files = Arc::new(tidewater_store::Folder(backup.to_owned()));
    let beginning = if is_all_of_a_store { check_beginning(files.clone(), None) } else { Ok(()) };
    match beginning.and_then(|()| check_span(files)) {
        Ok(()) | Err(VerifyError::Empty) => ExitCode::SUCCESS,
        Err(gap) => {
            remark(format_args!(
                "But it is not whole: {gap}. Take another, from a source that has all blocks."
            ));
            ExitCode::FAILURE
        }
    }
}

/// Says whether the `venue` had gone on without the stopped `node` for longer than it takes to stop one for a backup.
fn report_age(backup: &Path, node: NodeId, venue: &Sample) -> bool {
    let last = Archive::open(Arc::new(tidewater_store::Folder(backup.to_owned())))
        .ok()
        .and_then(|archive| archive.any_header(archive.numbers().last()?.end - 1).ok()?);
    let (Some(last), Some(height), Some(time)) = (last, venue.committed_height(), venue.committed_time())
    else {
        return false;
    };
    let age = Duration::from_millis(time.saturating_sub(last.time));
    if age > SAVED_WITHIN {
        remark(format_args!(
            "But {node} is stopped, and its archive is {} s behind the venue, which has reached block {height}. For a current \
             backup, use a node that runs.",
            age.as_secs()
        ));
    }
    age > LONGEST_STOP
}

/// The newest block that any replica in reach knows of.
fn venue_height(cluster: &ClusterFile) -> Option<u64> {
    ask_primaries(cluster).committed_height()
}

/// Says whether the node is shown to have all that the venue has answered. A follower that hears no replica has stored all that it
/// ran within a second, but cannot tell whether it has outlived them or is cut off.
fn await_blocks(cluster: &ClusterFile, node: NodeId) -> Result<bool> {
    match await_snapshot(cluster, node) {
        Err(_) if matches!(node, NodeId::Follower(_)) && venue_height(cluster).is_none() => {
            thread::sleep(SAVED_WITHIN);
            remark(format_args!("No replica answers, so this holds only what {node} had been sent."));
            Ok(false)
        }
        waited => waited.map(|()| true),
    }
}

/// Waits until a running node has stored all that the venue has answered so far, and has fetched all that came before.
fn await_snapshot(cluster: &ClusterFile, node: NodeId) -> Result<()> {
    let advice = "Back up another node, or stop this one's processes and back up what they hold";
    let heights = || -> Result<[u64; 6]> {
        let reports = fetch(cluster, &[node], PATIENCE)
            .remove(0)
            .with_context(|| format!("{node} does not answer. {advice}"))?;
        let report = reports.iter().find(|report| report.node.0 == node).context("it has no report")?;
        if let Some(what) = &report.status.waiting_for {
            anyhow::bail!("{node} may be out of date, since it is waiting for: {what}. {advice}");
        }
        let names = [
            "height",
            "snapshot_height",
            "archive_awaits_input",
            "archive_fetching",
            "archive_fetched_pieces_total",
            "archive_replayed_blocks_total",
        ];
        Ok(names.map(|name| metric(report, name).unwrap_or(0.0) as u64))
    };
    // This node may lag, and others have answered from later blocks.
    let sealed = heights()?[0].max(venue_height(cluster).unwrap_or(0));
    remark(format_args!("Waiting for {node}'s next snapshot."));
    let mut progress = (None, Instant::now());
    loop {
        let [height, snapshot, awaits_input, fetching, fetched, replayed] = heights()?;
        // Cancels are answered while their block is still open.
        let (count, cause) = if snapshot <= sealed {
            (height, "gets no blocks")
        } else if fetching > 0 {
            (fetched + replayed, "lacks old blocks, and is not getting them back")
        } else {
            return Ok(());
        };
        if progress.0 != Some(count) {
            progress = (Some(count), Instant::now());
        }
        // Under heavy load only input is fetched, and a replay makes the rest.
        if progress.1.elapsed() >= PATIENCE && snapshot > sealed && awaits_input == 0 {
            return Ok(());
        }
        ensure!(progress.1.elapsed() < PATIENCE, "{node} {cause}. {advice}");
        thread::sleep(Duration::from_millis(200));
    }
}

pub fn restore(RestoreArgs { backup, dir, archive_only, after_epoch }: RestoreArgs) -> Result<ExitCode> {
    let cluster = ClusterFile::load(&Folder::new(dir).cluster_file())?;
    let taken = after_epoch.taken(&cluster)?;
    let Restored { epoch, height, is_cut, planned, nodes, discarded } =
        backup::restore(&cluster, &backup, archive_only, taken)?;
    print(format_args!("Epoch {epoch} begins from this backup, which reaches block {height}."))?;
    if is_cut {
        print("Its logs hold no more than that in full, so later commits are left out.")?;
    }
    discarded
        .iter()
        .try_for_each(|folder| print(format_args!("What it replaces is kept in {}", folder.display())))?;
    if !nodes.is_empty() {
        let names: Vec<String> = nodes.iter().map(NodeId::to_string).collect();
        print(format_args!("Restored {}. Start them again.", names.join(" ")))?;
    } else if planned {
        let path = cluster.folder.cluster_file();
        print(format_args!(
            "Copy {} and the backup to each host, and run `tidewater restore` there.",
            path.display()
        ))?;
    } else {
        print("No node here keeps data, so there is nothing to restore.")?;
    }
    Ok(ExitCode::SUCCESS)
}
