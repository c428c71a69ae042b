use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use tidewater_config::{ClusterFile, Folder, NodeName, durable, read_text};
use tidewater_node::{LogQueue, Options};
use tidewater_types::NodeId;
use tidewater_types::disk::Files;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::memory;

/// Touching memory can take most of a machine for a second, so a node first gets the venue going again.
const RESTART: Duration = Duration::from_secs(3);
/// A loaded snapshot takes at least this much.
const MEMORY_PER_SNAPSHOT_BYTE: usize = 3;
/// What a cancel leaves in an executor's memory: its entry, its record and its key.
const BYTES_PER_CANCEL: usize = 200;
/// `EX_CONFIG`, for a node that would only stop again, or do harm.
const DO_NOT_RESTART: u8 = 78;

#[derive(clap::Args)]
pub struct Args {
    /// Such as primary-0, worker-0-1, gateway-0, follower-0 or relay-0
    name: NodeName,
    /// The folder with cluster.toml and this node's certificate. Its data goes there too
    #[arg(long, env = "TIDEWATER_DIR", default_value = crate::commands::DEFAULT_DIR)]
    dir: PathBuf,
    /// Only so that its error can name the command that replaced it.
    #[arg(long, hide = true)]
    force_start: bool,
    /// Release 0.5.0 gave its engine helper threads. This is ignored, so that its command lines still work.
    #[arg(long, hide = true)]
    threads: Option<NonZeroUsize>,
    /// No shorter pause of the venue is an outage. Raise it only on a venue for tests, whose
    /// machine may stall: takes then trade at once against quotes that makers could not cancel
    #[arg(long, env = super::OUTAGE_VARIABLE, value_parser = clap::value_parser!(u64).range(1_000..=600_000))]
    outage_ms: Option<u64>,
    #[arg(long, env = "TIDEWATER_API_CONNECTIONS", hide = true)]
    api_connections: Option<NonZeroUsize>,
    #[command(flatten)]
    machine: super::Machine,
    #[arg(long, hide = true)]
    launched: bool,
    #[arg(long, hide = true)]
    core: Option<usize>,
    #[arg(long, env = "TIDEWATER_BACKGROUND_CORE", hide = true)]
    background_core: Option<usize>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    start_logging();
    let code = load_and_run(&args);
    LogQueue::drain();
    Ok(code)
}

fn load_and_run(args: &Args) -> ExitCode {
    if args.force_start {
        tracing::error!(
            "`--force-start` is gone. Run `tidewater force-start --lost REPLICAS` in the operator's folder, and then \
             `tidewater force-start` on each host, as docs/recovery.md says"
        );
        return ExitCode::from(DO_NOT_RESTART);
    }
    if let Err(error) = crate::address_space::check_for_a_node() {
        tracing::error!("{error}");
        return ExitCode::from(DO_NOT_RESTART);
    }
    let path = Folder::new(&args.dir).cluster_file();
    match read_text(&path).map(|text| ClusterFile::parse(&text, &path)) {
        Ok(Ok(cluster)) => {
            run_in(&cluster, args).map_or_else(|error| exit_code(&error), |()| ExitCode::SUCCESS)
        }
        Ok(Err(error)) => {
            tracing::error!("{error}");
            ExitCode::from(DO_NOT_RESTART)
        }
        Err(error) => {
            tracing::error!("{}: {error}", path.display());
            // Its disk may yet be mounted, or its owner put right.
            if error.kind() == io::ErrorKind::InvalidData {
                ExitCode::from(DO_NOT_RESTART)
            } else {
                ExitCode::FAILURE
            }
        }
    }
}

fn run_in(cluster: &ClusterFile, args: &Args) -> anyhow::Result<()> {
    // A launcher has written them itself.
    if !args.launched {
        durable::adopt_configuration(&cluster.folder, args.name.0)?;
    }
    memory::keep_freed_memory();
    // On one machine a long pace means few cores, and thirty reserves would cost more than their stalls.
    let longest_pace_us = if cluster.emulate { 3_000 } else { 8_000 };
    if cluster.pace_us <= longest_pace_us && !args.machine.frugal {
        memory::reserve::keep(cluster, args.name.0)?;
        match args.name.0 {
            NodeId::Worker(..) | NodeId::Relay(_) => memory::stay_ahead_of_the_heap(|| 32, RESTART)?,
            NodeId::Gateway(_) => memory::stay_ahead_of_the_heap(|| 150, RESTART)?,
            node => {
                memory::stay_ahead_of_the_tables()?;
                memory::prepare_for(MEMORY_PER_SNAPSHOT_BYTE * snapshot_bytes(cluster, node))?;
                memory::stay_ahead_of_the_heap(megabytes_for_a_burst, Duration::ZERO)?;
            }
        }
    }
    let options = Options {
        launched: args.launched,
        core: args.core,
        background_core: args.background_core,
        frugal: args.machine.frugal,
        least_outage_us: 1_000 * args.outage_ms.unwrap_or(0),
        api_connections: args.api_connections,
    };
    tidewater_node::run(cluster, args.name.0, options)
}

/// Every resting order may be cancelled at once.
fn megabytes_for_a_burst() -> usize {
    ((tidewater_node::resting_orders() * BYTES_PER_CANCEL) >> 20).clamp(32, 256)
}

fn exit_code(error: &anyhow::Error) -> ExitCode {
    tracing::error!("{error:#}");
    if tidewater_node::needs_a_person(error) { ExitCode::from(DO_NOT_RESTART) } else { ExitCode::FAILURE }
}

fn log_level(setting: &str) -> Option<LevelFilter> {
    match setting.trim().to_lowercase().as_str() {
        "" => None,
        "warning" => Some(LevelFilter::WARN),
        word => word.parse().ok(),
    }
}

/// The size of the largest snapshot that this node's process may be about to load.
fn snapshot_bytes(cluster: &ClusterFile, node: NodeId) -> usize {
    let folder = cluster.folder.data(node.replica().map_or(node, NodeId::Executor));
    let (files, _) = tidewater_store::Folder(folder).list_recent().unwrap_or_default();
    let snapshots = files.iter().filter(|(name, _)| tidewater_verify::newest_snapshot([name]).is_some());
    snapshots.map(|&(_, bytes)| bytes as usize).max().unwrap_or(0)
}

/// One JSON object a line, or plain text for a person at a terminal. `TIDEWATER_LOG` holds a level, and any
/// number of `module=level`. Whatever it says, the reason for an exit is written.
pub(super) fn start_logging() {
    let setting = std::env::var_os("TIDEWATER_LOG").unwrap_or_default().to_string_lossy().into_owned();
    // The index's library announces each write.
    let mut filter =
        Targets::new().with_default(LevelFilter::INFO).with_target("lsm_tree", LevelFilter::WARN);
    let mut ignored = Vec::new();
    for part in setting.split(',').filter(|part| !part.trim().is_empty()) {
        let (module, level) =
            part.split_once('=').map_or((None, part), |(module, level)| (Some(module.trim()), level));
        match (module, log_level(level)) {
            (Some(module), Some(level)) => filter = filter.with_target(module, level),
            (None, Some(level)) => filter = filter.with_default(level),
            (_, None) => ignored.push(part),
        }
    }
    let filter = filter.with_target(module_path!(), LevelFilter::WARN);
    // The library would report a failed write with `eprintln!`, which then panics.
    let logs = tracing_subscriber::fmt::layer().with_writer(|| LogQueue).log_internal_errors(false);
    let logs = logs.with_target(false).with_thread_names(true);
    let logs =
        if io::stderr().is_terminal() { logs.boxed() } else { logs.json().flatten_event(true).boxed() };
    tracing_subscriber::registry().with(filter).with(logs).init();
    // The usual hook would wait for standard error, and so leave the process half alive.
    tidewater_types::panics::abort_after(|panic| {
        let backtrace = Some(Backtrace::capture()).filter(|it| it.status() == BacktraceStatus::Captured);
        tracing::error!(backtrace = backtrace.map(|it| it.to_string()), "{panic}");
        LogQueue::drain();
    });
    for part in ignored {
        tracing::warn!(
            "ignoring {part:?} in TIDEWATER_LOG: the levels are off, error, warn, info, debug and trace"
        );
    }
}
