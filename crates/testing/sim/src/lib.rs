//! The simulator: the venue's real state machines over a fake clock, network and disk.
//!
//! A seed decides everything, so a failure replays exactly. A run starts a venue, trades on it while
//! faults strike, heals it, demands progress, and gives the clients' history to the checker.
//!
//! | module | job |
//! |---|---|
//! | `scenario` | what a seed draws: the kind of run, the topology and the settings |
//! | `story` | the course of one run |
//! | `world` | the event loop, over `agenda`, `network` and `node` |
//! | `nemesis` | faults, and the limits that the fault model sets them |
//! | `clients` | traders, and the history that they record |
//! | `witness` | what no client sees: every replica's commits and blocks |
//! | `proofs` | works each committed anchor out again from its history |
//! | `disks` | which batches have really been on each replica's disks |
//! | `probes` | whether each gateway serves |

mod agenda;
mod clients;
mod disks;
mod nemesis;
mod network;
mod node;
mod outcome;
mod probes;
mod proofs;
mod scenario;
mod story;
mod witness;
mod world;

use std::sync::{Mutex, mpsc};
use std::thread;

pub use clients::Kind;
pub use nemesis::{Ambush, Blow};
pub use outcome::{Coverage, Outcome};
pub use story::histories::run as run_history;
pub use story::timings::{Timings, run as time};
pub use story::{describe, run, run_ambush};

type Random = rand_xoshiro::Xoshiro256PlusPlus;

const MS: tidewater_types::Micros = 1000;

/// Runs seeds on all cores, and gives each outcome to `report` until it returns `false`.
pub fn run_many(seeds: impl Iterator<Item = u64> + Send, report: impl FnMut(Outcome) -> bool) {
    run_many_of(run, seeds, report);
}

/// As [`run_many`], for the stories that `run` tells.
pub fn run_many_of(
    run: fn(u64) -> Outcome,
    seeds: impl Iterator<Item = u64> + Send,
    mut report: impl FnMut(Outcome) -> bool,
) {
    let seeds = Mutex::new(seeds);
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        let (sender, outcomes) = mpsc::sync_channel(cores);
        for sender in std::iter::repeat_n(sender, cores) {
            let claim = || seeds.lock().expect("no holder of this lock panics").next();
            scope.spawn(move || {
                std::iter::from_fn(claim).try_for_each(|seed| sender.send(run_named(run, seed)).ok())
            });
        }
        outcomes.into_iter().all(&mut report);
    });
}

/// A panic prints the name of its thread, so each seed gets a thread that is named after it.
fn run_named(run: fn(u64) -> Outcome, seed: u64) -> Outcome {
    let thread = thread::Builder::new().name(format!("seed {seed}")).spawn(move || run(seed));
    thread.expect("a thread can be started").join().unwrap_or_else(|_| Outcome::panicked(seed))
}
