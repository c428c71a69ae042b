//! `tidewater sim`

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Instant;

use indicatif::ProgressBar;
use tidewater_sim::{Coverage, Outcome};
use tracing_subscriber::EnvFilter;

use super::table::announce;

#[derive(clap::Args)]
pub struct Args {
    /// How many seeds to run, on all cores
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..=1 << 40))]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1 << 62))]
    from: u64,
    /// Stop once this many have failed
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
    /// Tell stories of restores, forced starts and duplicate replicas instead
    #[arg(long)]
    histories: bool,
    /// Tell stories of forced starts that faults interrupt, or that are given up, instead
    #[arg(long, conflicts_with = "histories")]
    forced_starts: bool,
    /// Replay one seed, and tell its whole story
    #[arg(long, conflicts_with_all = ["seeds", "from", "max_failures"])]
    seed: Option<u64>,
    /// With --seed, print logs: `info`, `debug` (links and clients too) or `trace` (every message)
    #[arg(long, requires = "seed", value_name = "FILTER", num_args = 0..=1, default_missing_value = "info")]
    trace: Option<String>,
}

impl Args {
    /// With the option that chooses it.
    fn story(&self) -> (fn(u64) -> Outcome, &'static str) {
        match self {
            Self { histories: true, .. } => (tidewater_sim::run_history, " --histories"),
            Self { forced_starts: true, .. } => (tidewater_sim::run_forced_start, " --forced-starts"),
            _ => (tidewater_sim::run, ""),
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (story, _) = args.story();
    let passed = match args.seed {
        Some(seed) => replay(story, seed, args.trace.as_deref())?,
        None => sweep(story, &args),
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn replay(story: fn(u64) -> Outcome, seed: u64, trace: Option<&str>) -> anyhow::Result<bool> {
    let filter = EnvFilter::try_new(trace.unwrap_or("off"))?;
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_target(false).with_ansi(false);
    let outcome = tracing::subscriber::with_default(logs.log_internal_errors(false).finish(), || story(seed));
    announce(&outcome);
    Ok(outcome.failure.is_none())
}

fn sweep(story: fn(u64) -> Outcome, args: &Args) -> bool {
    let (started, progress) = (Instant::now(), ProgressBar::new(args.seeds));
    let (mut coverage, mut failures) = (Coverage::default(), BTreeSet::new());
    tidewater_sim::run_many_of(story, args.from..args.from + args.seeds, |outcome| {
        progress.inc(1);
        coverage.merge(&outcome.coverage);
        if let Some(failure) = &outcome.failure {
            progress.suspend(|| announce(format_args!("seed {} failed: {failure}", outcome.seed)));
            failures.insert(outcome.seed);
        }
        failures.len() < args.max_failures.max(1)
    });
    progress.finish_and_clear();
    coverage.0.iter().for_each(|(name, count)| announce(format_args!("{count:>12} {name}")));
    let (ran, seconds) = (progress.position(), started.elapsed().as_secs_f64());
    match failures.first() {
        None => announce(format_args!("all {ran} seeds passed in {seconds:.1} s")),
        Some(seed) => announce(format_args!(
            "{} of {ran} seeds failed; replay one with `tidewater sim --seed {seed}{}`",
            failures.len(),
            args.story().1
        )),
    }
    failures.is_empty()
}
