//! The open-loop load generator: one process, which plays one slice of a workload's senders.
//!
//! Each [`driver`] thread owns some senders and their connections outright, and writes its own stream of
//! the history. While the clock runs it takes no shared lock and does no checking.
//!
//! A sender whose connection closes, or is silent for 5 s, connects again: to its own gateway if that answers
//! and has not just said `busy:`, otherwise to another. Its messages wait meanwhile. It then looks up each
//! key that is in doubt until the answer is final.
//!
//! With `failover`, the SDKs' own logic judges the two gateways. A late cancel gets one extra copy at the
//! second, which is in another region. New messages go there while the first is beaten, and after a second of
//! that the two swap places. When a gateway is left, another is dialled at once. On one machine the distance to the
//! second gateway is added to its pings, and not to its messages, so latencies through it lack that round trip.
//!
//! Connections that peak above 1,000 messages a second, and groups above 100,000, run on other threads than
//! the quiet ones, and handshakes on others again, so that a burst or a storm of reconnections does not delay
//! a quiet sender. Checking starts after the drain. When the connections would not fit in one process's limit
//! on open files, the run uses more generator processes and more gateways. Blocks are read through one extra
//! gateway that no sender uses.
//!
//! The drain ends when every key has its fate, or after 20 s. The final audit then waits up to 75 s for
//! liquidations to end, and every block is read again, with its certificates. A message that has not reached
//! a socket 10 s after the measured time is never sent, and counts as missed.
//!
//! On many machines, slices take equal runs of the connections, in order of region and gateway, so each uses
//! few gateways. A load machine's distance from a gateway counts as latency. So does the wait of a busy
//! connection, which is written at most four times in a batch interval, as often as a gateway reads.

mod connections;
mod deafness;
mod driver;
mod fallbacks;
mod gateways;
mod ledger;
mod line;
mod link;
mod requote;
mod shelf;
mod thread_load;
mod trader;
mod websocket;

use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use nix::sys::resource::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use tidewater_check::history::Recorder;
use tidewater_types::Micros;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::units::Catalog;
use tidewater_workload::Population;

use self::deafness::Deafness;
use self::driver::Driver;
use self::gateways::Gateways;
use crate::site::log_in;
use crate::{Roster, Site, Slice, clock, headers, host, parts, wiring};

/// How long after the measured time a generator waits for replies: past the last key's deadline.
pub const DRAIN_US: Micros = KEY_LIFETIME_MS * 1000 + 10_000_000;
const PREPARATION: Duration = Duration::from_secs(300);
const REPORTING: Duration = Duration::from_millis(50);
/// Open files that a process needs besides its senders' connections.
pub(crate) const SPARE_FILES: usize = 500;

/// Totals since the clock started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Every sender is logged in and has its resting quotes.
    pub ready: bool,
    pub copies: u64,
    pub outcomes: u64,
    pub refusals: u64,
    pub feed_updates: u64,
}

impl std::iter::Sum for Progress {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self { ready: true, ..Self::default() }, |a, b| Self {
            ready: a.ready && b.ready,
            copies: a.copies + b.copies,
            outcomes: a.outcomes + b.outcomes,
            refusals: a.refusals + b.refusals,
            feed_updates: a.feed_updates + b.feed_updates,
        })
    }
}

struct Shared {
    population: Arc<Population>,
    roster: Arc<Roster>,
    gateways: Arc<Gateways>,
    start_us: Arc<OnceLock<Micros>>,
}

pub struct Job<'a> {
    pub site: Arc<Site>,
    pub population: Arc<Population>,
    pub slice: Slice,
    pub history: &'a Path,
    /// It may be set as late as when every slice is ready.
    pub start_us: Arc<OnceLock<Micros>>,
    /// The cores that this process may count on.
    pub cores: usize,
    /// Those that it has to itself. If there are enough, each thread that sends keeps to one.
    pub own_cores: &'a [usize],
}

pub fn run(job: Job, mut report: impl FnMut(Progress) -> Result<()>) -> Result<()> {
    let Job { site, population, slice, history, start_us, cores, own_cores } = job;
    let roster = Arc::new(Roster::load(&site, &population.workload)?);
    let bundles = wiring::bundles(&population.workload, &site, slice)?;
    let thread_loads =
        thread_load::thread_loads(&population, &roster, bundles, (cores, own_cores.len()), &site.file);
    let (connections, files) =
        (thread_loads.iter().map(|thread_load| thread_load.lines.len()).sum::<usize>(), most_open_files()?);
    ensure!(
        connections + SPARE_FILES <= files,
        "slice {slice} has {connections} connections, and a process may open {files} files: use more slices"
    );

    let mut dialling = tokio::runtime::Builder::new_multi_thread();
    dialling
        .worker_threads(cores.div_ceil(4))
        .thread_name("dialling")
        .on_thread_start(tidewater_net::give_way);
    let dialling = dialling.enable_all().build()?;
    let following = headers::runtime()?;
    let catalog = dialling.block_on(open_markets(&site, &roster))?;
    let deafness = Deafness::new(&site, &population.workload, start_us.clone());
    let gateways = Gateways::new(site, slice, roster.clone(), catalog, deafness, &dialling, &following)?;
    let (name, duration_us) = (format!("slice-{}", slice.index), population.workload.duration_us);
    let host = host::watch(name, history.into(), start_us.clone(), duration_us)?;
    let shared = Arc::new(Shared { population, roster, gateways: Arc::new(gateways), start_us });

    let (mut threads, mut published) = (Vec::<JoinHandle<Result<()>>>::new(), Vec::new());
    let count = thread_loads.len();
    for (thread_load, number) in thread_loads.into_iter().zip(0..) {
        let recorder =
            Recorder::create(history, &parts::name(slice, Slice { index: number as usize, count }))?;
        let (shared, progress) = (shared.clone(), Arc::new(Mutex::new(Progress::default())));
        published.push(progress.clone());
        let core = own_cores.get(number as usize).copied().filter(|_| count <= own_cores.len());
        let drive = move || {
            core.map(|core| tidewater_cluster::confine(&[core])).transpose()?;
            Driver::new(shared, thread_load, (slice.index as u32) << 8 | number, recorder, progress)?.run()
        };
        threads.push(thread::Builder::new().name(format!("generator-{number}")).spawn(drive)?);
    }
    if threads.is_empty() {
        Recorder::create(history, &parts::name(slice, Slice { index: 0, count: 1 }))?.finish()?;
    }
    let began = Instant::now();
    while !threads.is_empty() {
        thread::sleep(REPORTING);
        for thread in threads.extract_if(.., |thread| thread.is_finished()) {
            thread.join().map_err(|_| anyhow!("a generator thread panicked"))??;
        }
        let progress: Progress = published.iter().map(|part| *part.lock().expect("no holder panics")).sum();
        let overdue = shared.start_us.get().map_or(began.elapsed() > PREPARATION, |&it| clock::now_us() > it);
        let error = || shared.gateways.last_error();
        ensure!(progress.ready || !overdue, "slice {slice} was not ready in time; last error: {}", error());
        report(progress)?;
    }
    // A slice with no senders is ready and done at once, and may not have been told the start.
    if count > 0 {
        host.join().map_err(|_| anyhow!("watching the machine panicked"))??;
    }
    Ok(())
}

/// Raises the limit as far as it goes, and returns it.
pub(crate) fn most_open_files() -> Result<usize> {
    tidewater_cluster::raise_open_file_limit()?;
    Ok(getrlimit(Resource::RLIMIT_NOFILE)?.0.try_into().unwrap_or(usize::MAX))
}

/// Waits until the markets take orders, which needs the conductor's oracle.
async fn open_markets(site: &Site, roster: &Roster) -> Result<Catalog> {
    let options = site.options(site.gateways_from(rand::random::<u16>().into()));
    let house = log_in(options, roster.secret.key(roster.house.number)).await?;
    let began = Instant::now();
    loop {
        let markets = house.markets().await?;
        if !markets.iter().any(|market| market.stale && roster.markets.contains(&market.id)) {
            return Ok(markets.into_iter().map(|market| market.spec).collect());
        }
        ensure!(began.elapsed() < PREPARATION, "the markets have no oracle price: is the conductor running?");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
