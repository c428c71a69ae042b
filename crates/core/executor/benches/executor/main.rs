//! Times one executor from batches to notices, with its archive, index and snapshots, but no sockets:
//! `MIMALLOC_PURGE_DELAY=-1 cargo bench -p tidewater-executor [-- ROW[:SECONDS]...]`.
//!
//! A workload with bursts is played in real time, and any other as fast as the executor takes it. It runs under the
//! newest rules, or those that `RULES` names. `TRAFFIC=FOLDER` keeps each row's commits there for later runs. `SLOW_MS=10`
//! lists the commits that took more CPU than that, with their times as `perf record -k monotonic` and `perf report --time` have them.
//!
//! `scripts/time-executor.py` also builds this file, `kept` and `turns` into the last release, beside that release's own
//! versions of the other modules. So these three use only what both have. It sets `TURNS`.

mod kept;
mod replica;
mod rows;
mod traffic;
mod turns;

use std::hint::black_box;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use kept::Row;
use nix::time::{ClockId, clock_gettime};
use replica::Replica;
use tidewater_types::seal::Rules;
use traffic::{BEAT_US, Commit};
use turns::Turns;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A node touches memory before it needs it, which on a virtual machine is slow. So does this.
const TOUCHED_MB: usize = 2_500;
/// A commit with more cancels than this, and few other entries, is part of a burst.
const BURST_CANCELS: usize = 1_000;
/// The commits that wait, where they are played as fast as they run.
const BACKLOG: u64 = 10;

fn main() {
    let mut chosen: Vec<String> = std::env::args().skip(1).filter(|word| !word.starts_with('-')).collect();
    if chosen.is_empty() {
        chosen = rows::ROWS.map(|row| row.0.to_owned()).into();
    }
    let rules =
        std::env::var("RULES").map_or(Rules::NEWEST, |it| Rules(it.parse().expect("RULES is a number")));
    let (kept, takes_turns) = (std::env::var_os("TRAFFIC"), std::env::var_os("TURNS").is_some());
    for word in chosen {
        let row = Row::load(&word, kept.as_deref().map(Path::new), rules);
        let run = || {
            let folder = tempfile::tempdir().expect("there is a folder for temporary files");
            let open = || Replica::open(folder.path());
            println!("{word}, under rules {rules}");
            let replica = measure(&row, open, Turns::new(takes_turns));
            if !takes_turns {
                restart(replica, open, row.setup.iter().chain(&row.measured));
            }
        };
        let engine = thread::Builder::new().name("engine".into());
        thread::scope(|scope| drop(engine.spawn_scoped(scope, run).expect("a thread can be started")));
    }
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).expect("the clock exists").into()
}

/// The work of the executor's own thread on some commits.
#[derive(Default)]
struct Part {
    entries: usize,
    cpu: Duration,
    /// With its waits for other threads.
    wall: Duration,
    longest: Duration,
    longest_cpu: Duration,
    /// Of each commit that ends in a seal.
    seals: Vec<Duration>,
    /// How long after it was due each commit was answered, and its entries.
    delays: Vec<(Duration, usize)>,
}

impl Part {
    fn print(mut self, name: &str, is_paced: bool) {
        let Some(each_ns) = self.cpu.as_nanos().checked_div(self.entries as u128) else { return };
        let (wall_ns, longest_ms) =
            (self.wall.as_nanos() / self.entries as u128, self.longest.as_secs_f64() * 1e3);
        print!(
            "  {name}: {} entries, {each_ns} ns each, {wall_ns} with waits, longest commit {longest_ms:.1}ms",
            self.entries
        );
        print!(" ({:.1}ms of CPU)", self.longest_cpu.as_secs_f64() * 1e3);
        self.seals.sort_unstable();
        self.seals.get(self.seals.len() / 2).inspect(|median| print!(", median with a seal {median:.1?}"));
        self.delays.sort_unstable();
        let mut below = 0;
        let p99 = self.delays.iter().find(|(_, entries)| {
            below += entries;
            below >= self.entries * 99 / 100
        });
        match p99.filter(|_| is_paced) {
            Some((delay, _)) => println!(", p99 from commit to notice {delay:.1?}"),
            None => println!(),
        }
    }
}

fn measure(Row { is_paced, setup, measured }: &Row, open: impl Fn() -> Replica, turns: Turns) -> Replica {
    drop(black_box((0..TOUCHED_MB).map(|_| vec![1u8; 1 << 20]).collect::<Vec<_>>()));
    let (mut replica, is_paced) = (open(), *is_paced);
    setup.iter().for_each(|commit| replica.run(commit, 0));
    assert_eq!(replica.rejections, 0, "the set-up failed");
    replica.outcomes = 0;

    let began_cpu = cpu(ClockId::CLOCK_PROCESS_CPUTIME_ID);
    let ([burst, rest], took) = play(&mut replica, measured, is_paced, turns);
    let all_cpu = cpu(ClockId::CLOCK_PROCESS_CPUTIME_ID) - began_cpu;
    let entries = burst.entries + rest.entries;
    burst.print("its thread, in bursts", is_paced);
    rest.print("its thread", is_paced);
    println!(
        "  all threads, with the disk's: {}; {:.0} entries a second; {:.1}% answered here, {:.1}% of them rejected; last block {}",
        all_cpu.as_nanos() / entries as u128,
        entries as f64 / took.as_secs_f64(),
        100.0 * replica.outcomes as f64 / entries as f64,
        100.0 * replica.rejections as f64 / replica.outcomes as f64,
        &replica.machine.executor.header().digest().to_string()[..16],
    );
    replica
}

/// Opens the folder again, and runs the commits after its newest snapshot.
fn restart<'a>(replica: Replica, open: impl Fn() -> Replica, commits: impl Iterator<Item = &'a Commit>) {
    let last = replica.machine.executor.header();
    drop(replica);
    let began = Instant::now();
    let mut replica = open();
    let (loaded, stored) = (began.elapsed(), replica.machine.executor.header().height);
    let mut entries = 0;
    for commit in commits.skip_while(|commit| commit.anchor.height < stored) {
        entries += commit.entries;
        replica.run(commit, BACKLOG);
    }
    // A seal waits for the disk, to compare its block with the archived one.
    while replica.machine.executor.header().height < last.height && began.elapsed().as_secs() < 600 {
        replica.poll();
    }
    assert_eq!(replica.machine.executor.header(), last);
    println!(
        "  a restart: {loaded:.2?} to load, and {:.2?} to run {entries} entries",
        began.elapsed() - loaded
    );
}

/// Returns the commits of bursts and the rest, and how long all took, without the other build's turns.
#[inline(never)]
fn play(
    replica: &mut Replica,
    commits: &[Commit],
    is_paced: bool,
    mut turns: Turns,
) -> ([Part; 2], Duration) {
    let (mut parts, mut began) = (<[Part; 2]>::default(), Instant::now());
    let slow = std::env::var("SLOW_MS")
        .map_or(Duration::MAX, |it| Duration::from_millis(it.parse().expect("SLOW_MS is a number")));
    for (commit, beat) in commits.iter().zip(0..) {
        began += turns.before(commit.entries);
        let due = began + Duration::from_micros(beat * BEAT_US);
        if is_paced {
            thread::sleep(due.saturating_duration_since(Instant::now()));
        }
        let is_burst = is_paced && commit.cancels > BURST_CANCELS.max(commit.entries * 3 / 4);
        let (start_cpu, height) =
            (cpu(ClockId::CLOCK_THREAD_CPUTIME_ID), replica.machine.executor.header().height);
        let late_beats = due.elapsed().as_micros() as u64 / BEAT_US;
        let start = Instant::now();
        replica.run(commit, if is_paced { late_beats } else { BACKLOG });
        let wall = start.elapsed();
        let (part, took) =
            (&mut parts[usize::from(!is_burst)], cpu(ClockId::CLOCK_THREAD_CPUTIME_ID) - start_cpu);
        if took > slow {
            let (end_s, entries) = (cpu(ClockId::CLOCK_MONOTONIC).as_secs_f64(), commit.entries);
            println!(
                "  commit {beat}, of {entries} entries, took {took:.1?}: {:.6},{end_s:.6}",
                end_s - wall.as_secs_f64()
            );
        }
        part.entries += commit.entries;
        part.cpu += took;
        part.wall += wall;
        (part.longest, part.longest_cpu) = (part.longest.max(wall), part.longest_cpu.max(took));
        part.seals.extend((commit.anchor.height > height).then_some(took));
        part.delays.push((due.elapsed(), commit.entries));
    }
    (parts, began.elapsed())
}
