//! One module for each command.

mod apply;
mod archive;
mod backup;
mod bench;
mod clock;
mod dashboard;
mod demo;
mod edit;
mod epochs;
mod export;
mod finalize;
mod init;
mod node;
mod sim;
mod status;
pub mod table;
mod trade;
mod up;
mod verify;

use std::process::ExitCode;
use std::time::Duration;

/// The venue's folder, unless `--dir` or `TIDEWATER_DIR` names another.
const DEFAULT_DIR: &str = "tidewater-data";

const OUTAGE_VARIABLE: &str = "TIDEWATER_OUTAGE_MS";

/// How long a command waits for an answer. On a test machine that may stall, that is as long as the nodes overlook a pause.
fn patience(usual: Duration) -> Duration {
    let outage_ms = std::env::var(OUTAGE_VARIABLE).ok().and_then(|text| text.parse().ok());
    usual.max(Duration::from_millis(outage_ms.unwrap_or(0)))
}

#[derive(clap::Args)]
struct Machine {
    /// Take no memory, disk or cores ahead of a burst, which is then slower. For a machine that is shared
    #[arg(long, env = "TIDEWATER_FRUGAL", value_parser = clap::builder::BoolishValueParser::new())]
    frugal: bool,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a seven-replica venue on this machine, with demo markets and accounts
    Up(up::Args),
    /// Start a cluster, play a signal burst sized to this machine, and show who was served
    Demo,
    /// Run a workload file against a cluster, and check every promise
    Bench(bench::Args),
    #[command(name = tidewater_bench::local::GENERATOR_COMMAND, hide = true)]
    BenchGenerator,
    /// Run the venue in a seeded simulator, with faults, and check every promise
    Sim(sim::Args),
    /// Turn a list of hosts into a cluster file, keys and a folder for each host
    Init(init::Args),
    /// Change a running venue to match its host list, and hand each host its files
    Apply(apply::Args),
    /// Run one node of a venue
    Node(node::Args),
    /// Copy a replica's or a follower's history to a new folder. The node may be running
    Backup(backup::BackupArgs),
    /// Put the venue back to a backup, in a new epoch
    Restore(backup::RestoreArgs),
    /// Start a venue that has lost most of its replicas from the data of the rest, in a new epoch
    ForceStart(epochs::ForceArgs),
    /// Give up a restore or forced start that was not carried out, and keep the epoch in which the venue trades
    KeepEpoch(epochs::KeepArgs),
    /// Show whether orders can run, what is slow, and each replica's height, hash, lag and lanes
    Status(status::Args),
    /// Make an upgrade final, once every node runs the new release. There is no way back
    Finalize(finalize::Args),
    /// Serve the operator's live page on loopback
    Dashboard(dashboard::Args),
    /// Run archived blocks again, and confirm their hashes and every balance
    Verify(verify::Args),
    /// Write archived fills and ledger lines as Parquet files
    Export(export::Args),
    #[command(flatten)]
    Trade(trade::Command),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Up(args) => up::run(args),
            Self::BenchGenerator => bench::serve_as_generator(),
            Self::Demo => demo::run(),
            Self::Bench(args) => bench::run(args),
            Self::Sim(args) => sim::run(args),
            Self::Init(args) => init::run(args),
            Self::Apply(args) => apply::run(args),
            Self::Node(args) => node::run(args),
            Self::Backup(args) => backup::back_up(args),
            Self::Restore(args) => backup::restore(args),
            Self::ForceStart(args) => epochs::force_start(args),
            Self::KeepEpoch(args) => epochs::keep(args),
            Self::Status(args) => status::run(args),
            Self::Finalize(args) => finalize::run(args),
            Self::Dashboard(args) => dashboard::run(args),
            Self::Verify(args) => verify::run(args),
            Self::Export(args) => export::run(args),
            Self::Trade(command) => trade::run(command),
        }
    }
}
