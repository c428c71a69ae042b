//! The threads that help an engine.
//!
//! On a virtual machine a thread takes about 50 µs to wake, and its waker loses 15 µs. A commit lasts a few hundred. So
//! the engine's thread wakes only the first helper, which wakes the rest, and they spin between a commit's jobs. A job never
//! waits for a helper that has not come. `journal/a-table-to-a-thread.md` says why this is not a library's pool.
//!
//! Spinning costs CPU, so helpers come only while the engine is behind. They also stay away from a machine that is crowded.

mod crowding;
mod loan;
mod seat;

use std::hint::spin_loop;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use tidewater_engine::{Crew, Helpers};

use self::crowding::Crowding;
use self::loan::Loan;
use self::seat::Seat;

/// How long a helper spins for its next job. That outlasts the gaps within a commit. Longer gained nothing.
const PATIENCE: Duration = Duration::from_micros(50);
/// How long one stays away from a crowded machine.
const ABSENCE: Duration = Duration::from_millis(500);

/// How many threads suit an engine on this machine, which runs so many executors. Each one's archive and its replica's other
/// nodes need twice the cores that it does. A fourth thread has gained nothing where it was measured.
pub fn suitable(executors: usize) -> usize {
    thread::available_parallelism().map_or(1, |cores| cores.get() / executors.max(1) / 3).clamp(1, 3)
}

/// A crew of up to so many threads, of which the engine's own is one. The others end when it is dropped.
pub fn start(threads: usize) -> io::Result<Crew> {
    let count @ 1.. = threads.saturating_sub(1).min(Crew::MOST_HELPERS) else { return Ok(Crew::default()) };
    let mut pool = Pool { shared: Arc::default(), helpers: Vec::new() };
    for number in (0..count).rev() {
        let (shared, others) =
            (pool.shared.clone(), if number == 0 { pool.helpers.clone() } else { Vec::new() });
        let helper = thread::Builder::new().name(format!("helper-{number}"));
        pool.helpers.insert(
            0,
            helper.spawn(move || shared.serve(number, Seat::take(number, count), &others))?.thread().clone(),
        );
    }
    Ok(Crew::of(Arc::new(pool)))
}

struct Pool {
    shared: Arc<Shared>,
    helpers: Vec<Thread>,
}

#[derive(Default)]
struct Shared {
    job: Loan,
    calls: AtomicU64,
    /// At the last call.
    engines_core: AtomicUsize,
    is_behind: AtomicBool,
    /// The helpers that have found the machine crowded.
    absent: AtomicU64,
    is_ending: AtomicBool,
}

impl Shared {
    /// `others` are the helpers that this one wakes.
    fn serve(&self, number: usize, mut seat: Seat, others: &[Thread]) {
        let (mut heard, mut until, mut crowding) = (0, Instant::now(), Crowding::new());
        while !self.is_ending.load(Relaxed) {
            let calls = self.calls.load(Relaxed);
            if calls != heard {
                seat.avoid(self.engines_core.load(Relaxed));
                others.iter().for_each(Thread::unpark);
                (heard, until) = (calls, Instant::now() + PATIENCE);
            }
            if self.job.use_while_lent(number) {
                until = Instant::now() + PATIENCE;
                if crowding.is_crowded(until) {
                    self.absent.fetch_add(1, Relaxed);
                    thread::sleep(ABSENCE);
                    self.absent.fetch_sub(1, Relaxed);
                }
            } else if Instant::now() < until {
                spin_loop();
            } else {
                thread::park();
            }
        }
    }
}

impl Helpers for Pool {
    fn count(&self) -> usize {
        let are_wanted = self.shared.is_behind.load(Relaxed) && self.shared.absent.load(Relaxed) == 0;
        if are_wanted { self.helpers.len() } else { 0 }
    }

    fn set_behind(&self, is_behind: bool) {
        self.shared.is_behind.store(is_behind, Relaxed);
    }

    fn rouse(&self) {
        self.shared.engines_core.store(seat::current_core(), Relaxed);
        self.shared.calls.fetch_add(1, Relaxed);
        self.helpers[0].unpark();
    }

    fn beside(&self, help: &(dyn Fn(usize) + Sync), lead: &mut dyn FnMut()) {
        self.rouse();
        self.shared.job.lend(help, lead);
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.is_ending.store(true, Relaxed);
        self.helpers.iter().for_each(Thread::unpark);
    }
}
