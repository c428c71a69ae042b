use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};
use std::thread::available_parallelism;

use anyhow::{Context, Result, ensure};
use tidewater_bench::generator::{self, Job};
use tidewater_bench::{Meter, Roster, Site, Slice, Start, conductor, local, parts, setup};
use tidewater_check::{History, Report};
use tidewater_workload::{Population, Workload};

use super::table::print;
use crate::memory;

#[derive(clap::Args)]
pub struct Args {
    /// The workload file
    file: PathBuf,
    /// Write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write a page of charts here
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Keep all that each client sent and got, and each replica's blocks, in this empty folder
    #[arg(long, value_name = "DIR")]
    #[arg(required_if_eq_any([("step", "conduct"), ("step", "generate"), ("step", "check")]))]
    history: Option<PathBuf>,
    /// Use this seed in place of the file's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Keep the local cluster's logs and data in this empty folder
    #[arg(long, value_name = "DIR", conflicts_with = "step")]
    keep: Option<PathBuf>,
    #[command(flatten)]
    machine: super::Machine,
    /// Do only this step, against a cluster that is already running
    #[arg(long, help_heading = "On many machines")]
    step: Option<Step>,
    /// The folder with that cluster's cluster.toml and ca.pem
    #[arg(long, value_name = "DIR", requires = "step", help_heading = "On many machines")]
    #[arg(required_if_eq_any([("step", "setup"), ("step", "conduct"), ("step", "generate")]))]
    cluster: Option<PathBuf>,
    /// When the measured time begins, in seconds since the Unix epoch. With `-`, print `ready` and then read that from
    /// standard input
    #[arg(long, value_name = "TIME", requires = "step", help_heading = "On many machines")]
    #[arg(required_if_eq_any([("step", "conduct"), ("step", "generate")]))]
    start: Option<Start>,
    /// The part of the senders that this generator plays
    #[arg(
        long,
        value_name = "I/N",
        default_value = "0/1",
        requires = "step",
        help_heading = "On many machines"
    )]
    slice: Slice,
    /// Keep senders off the cluster's last gateway, and read blocks through it. Give it to every step
    #[arg(long, requires = "cluster", help_heading = "On many machines")]
    spare_gateway: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Make the markets, senders and accounts
    Setup,
    /// Be the oracle, and record the blocks
    Conduct,
    /// Send one slice of the load
    Generate,
    /// Judge the records of the conductor and every generator
    Check,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut workload = Workload::load(&args.file)?;
    workload.seed = args.seed.unwrap_or(workload.seed);
    // Finding out now that a path is bad spares the whole run.
    for path in args.report.iter().chain(&args.html) {
        check_writable(path).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let history = || args.history.as_deref().context("this step needs --history");
    let site = || open_site(&args).map(Arc::new);
    let start = || args.start.context("this step needs --start");
    match args.step {
        None => {
            ensure!(
                !workload.has_conditions || std::env::var_os("LOSSY_FOLDER").is_some(),
                "{0} has [conditions], which take the kernel's help. Run `scripts/lossy.py BINARY {0}`",
                args.file.display()
            );
            let (history, keep) = (args.history.as_deref(), args.keep.as_deref());
            let run = local::Run { workload, history, keep, frugal: args.machine.frugal };
            return conclude(&args, &local::run(run)?.report);
        }
        Some(Step::Check) => {
            let history = History::open(history()?)?;
            parts::require_all(&history)?;
            return conclude(&args, &tidewater_check::check(&history)?);
        }
        Some(Step::Setup) => {
            let site = site()?;
            setup::run(&site, &Population::new(workload))?;
            print(format_args!(
                "Copy {} to every generator's cluster folder.",
                Roster::path(&site).display()
            ))?;
        }
        Some(Step::Conduct) => {
            conductor::run(&site()?, &Population::new(workload), made(history()?)?, start()?)?
        }
        Some(Step::Generate) => {
            avoid_page_faults()?;
            let mut meter = Meter::new(workload.duration_us);
            let start_us = Arc::new(match start()? {
                Start::At(start_us) => start_us.into(),
                Start::Told => OnceLock::new(),
            });
            let job = Job {
                site: site()?,
                population: Arc::new(Population::new(workload)),
                slice: args.slice,
                history: made(history()?)?,
                start_us: start_us.clone(),
                // A generator takes about a quarter of these, and here it has the machine to itself.
                cores: 3 * available_parallelism()?.get(),
                own_cores: &[],
            };
            generator::run(job, |progress| {
                match start_us.get() {
                    Some(&start_us) => meter.update(start_us, progress),
                    None if progress.ready => _ = start_us.set(start()?.when_ready()?),
                    None => {}
                }
                Ok(())
            })?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn open_site(args: &Args) -> Result<Site> {
    let site = Site::open(args.cluster.as_deref().context("this step needs --cluster")?)?;
    if args.spare_gateway { site.with_observer() } else { Ok(site) }
}

/// The child process of a local run.
pub fn serve_as_generator() -> Result<ExitCode> {
    avoid_page_faults()?;
    local::serve_as_generator().map(|()| ExitCode::SUCCESS)
}

/// A generator's heap grows in a burst, just as a node's does, and a pause there would count as latency.
fn avoid_page_faults() -> Result<()> {
    memory::keep_freed_memory();
    Ok(memory::stay_ahead_of_the_heap(|| 128, std::time::Duration::ZERO)?)
}

fn conclude(args: &Args, report: &Report) -> Result<ExitCode> {
    if let Some(path) = &args.report {
        write(path, &(serde_json::to_string_pretty(report)? + "\n"))?;
    }
    if let Some(path) = &args.html {
        write(path, &report.html())?;
    }
    print(format_args!("\n{report}"))?;
    Ok(if report.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Leaves the path as it was, so that a run which fails to start costs no earlier report.
fn check_writable(path: &Path) -> io::Result<()> {
    match File::create_new(path) {
        Ok(_) => fs::remove_file(path),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            File::options().append(true).create(true).open(path).map(drop)
        }
        Err(error) => Err(error),
    }
}

fn write(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

fn made(folder: &Path) -> Result<&Path> {
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    Ok(folder)
}
