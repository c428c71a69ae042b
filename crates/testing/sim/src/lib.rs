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
//!
//! # A run
//!
//! 1. Start seven replicas, three or four gateways and sometimes a follower or relays, and set up markets and accounts.
//! 2. Trade while the faults strike. Clients retry, fail over as the SDKs do, reuse keys, cancel orders that are
//!    still on their way, revoke agents and get liquidated. Subscribers come and go, and relays fail. In three seeds of
//!    seven, accounts are read at every gateway, and each read must show the outcomes that were given before it.
//! 3. Heal. Every node must catch up, and a new message must run through every gateway and shard. Some
//!    ambushes are then followed by a second, on the cold start, and by this step again.
//! 4. Move the clocks past every key's deadline, then look keys up and send them again.
//! 5. End the reopening, take an audit, and give the clients' history to the checker.
//!
//! Most seeds take snapshots several times a second, so pruning and state transfer run all the time.
//! Throughout, a witness:
//!
//! - compares every anchor that any primary commits, and every block that any executor seals;
//! - works each committed anchor out again from its history, and finds a certificate for each batch;
//! - reads what workers write, and sees that each batch was on four replicas' disks by the time that it
//!   committed;
//! - sees that a replica which claims to have caught up holds the batches;
//! - holds the venue's clock to true time, unless four clocks have been ahead, and sees that it never goes back, nor
//!   leaps far unconfirmed;
//! - sees that a seal says an outage after each cold start, and none while blocks and batches flow.
//!
//! | of every 50 seeds | kind | faults | promises held to |
//! |---|---|---|---|
//! | 1 | overload | None; three times the capacity | All |
//! | 1 | calm | None | All |
//! | 3 | mild | One kill, pause, cut or lag of a worker, a replica or a region; then, twice, of two or three workers of a shard; then, in half of them, a slight lag of a gateway's replica | All |
//! | 2 | sick | A primary, worker, executor or gateway limps; a gateway freezes; a replica hears late; up to three replicas are cut from the others and not from the gateways; everything restarts, slowly; or every link or disk is slow, and half the time the leader is killed | All, and service |
//! | 5 | siege | Up to nine lasting faults that spare four replicas, the gateways and the links between them | Safety, and service |
//! | 16 | ambush | A chain aimed at a weak point, such as wiping the one replica that two quorums share | Safety, and progress after healing |
//! | 22 | storm | A random mix of all below | Safety, and progress after healing |
//!
//! *Service* means that a new cancel runs through every gateway that is not itself struck, on every shard, and that a read is answered there,
//! while the faults still stand. With every link or disk up to 300 ms slower the leader must keep its term,
//! and if it is killed the cancels must run within 5 s.
//!
//! | part | faults |
//! |---|---|
//! | Processes | Kills, pauses, power cuts of any part or of everything, workers that start late, replicas lost for good |
//! | Links | Jitter, wandering delays, lag, cuts one way or both, resets that lose what is in flight, lost packets, capped rates, late messages from dead processes |
//! | Disks | Slow, capped, full, wiped or rolled back; damaged bytes and headers; files lost, emptied, zeroed or cut short; writes torn or lost at a crash |
//! | The engine | In a third of the storms, ambushes and sieges it refuses one attempt in four, whatever its holder's share |
//! | Clocks | One site's or most sites' wrong by hours; the operator confirms them, right or not |
//!
//! The ambushes include an anchor whose batches are lost with two workers' disks, a cut-off replica with the
//! only good disk, and three wrong clocks while two right ones are away. Those on the cold start bring back
//! five replicas, two of them with old disks, or lose the only two copies of a cancel that has votes. Where a
//! replica is destroyed and the other six ask for the operator's word, the simulator gives it.
//!
//! Faults stay within the fault model. A failing seed prints its settings, each fault with its time, every
//! node's status and the checker's examples.
//!
//! `crates/testing/sim/tests/timings.rs` plays `calm`, each fault of `takeover` and failing workers at a pace
//! of 2 ms, and holds each to its p99 in virtual time. `sdk/python/benches/ties.py` measures ties and head
//! starts on a running venue.
//!
//! Other stories step all the clocks together. Trading must go on, and each page of the past that is asked for by time
//! must be a plain filter of all the rows.
//!
//! Others draw rows of disasters, with forced starts, empty replicas that restart, and stray machines.
//!
//! Others draw rows of disk faults that pass: failed reads and writes, hangs and nearly full disks, with restarts among them. After
//! each an order must be placed, and at the end every archive must be whole.
//!
//! The tests run seeds 0 to 299, and more of the mild and slow kinds.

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
mod shortcuts;
mod story;
mod witness;
mod world;

use std::sync::{Mutex, mpsc};
use std::thread;

pub use clients::Kind;
pub use nemesis::{Ambush, Blow, Loss};
pub use outcome::{Coverage, Outcome};
pub use story::forced_starts::run as run_forced_start;
pub use story::histories::run as run_history;
pub use story::many_gateways::median_take_us;
pub use story::timings::{Timings, run as time, time_beside_a_limper, time_with_spare_cores};
pub use story::{
    change_shards_in_an_overload_between_continents, describe, restart_between_continents, run, run_ambush,
    run_ambush_with_readers, run_with_no_preferred_region, run_with_refusals, run_with_usual_loss,
};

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
