//! Whether a helper has a core when it wants one. If it loses its core in a job, the engine waits for it.

use std::time::{Duration, Instant};

use procfs::FromRead;
use procfs::process::Schedstat;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A verdict needs so much time in which the thread wanted a core.
const LEAST_WANTED_NS: u64 = 30_000_000;
/// A helper that waits for one part in so many of that gains the engine nothing.
const MOST_WAITING: u64 = 5;

/// Watches the thread that made it.
pub struct Crowding {
    looked: Instant,
    /// At the last verdict.
    before: [u64; 2],
}

/// How long this thread has run, and waited to, in nanoseconds.
fn times() -> Option<[u64; 2]> {
    Schedstat::from_file("/proc/thread-self/schedstat").ok().map(|it| [it.sum_exec_runtime, it.run_delay])
}

impl Crowding {
    pub fn new() -> Self {
        Self { looked: Instant::now(), before: times().unwrap_or_default() }
    }

    /// It says so once for each time. A kernel that keeps no such figures is taken to have room.
    pub fn is_crowded(&mut self, now: Instant) -> bool {
        if now < self.looked + LOOK_EVERY {
            return false;
        }
        self.looked = now;
        times().is_some_and(|times| self.judge(times))
    }

    fn judge(&mut self, times: [u64; 2]) -> bool {
        let [ran, waited] = [0, 1].map(|at| times[at].saturating_sub(self.before[at]));
        if ran + waited < LEAST_WANTED_NS {
            return false;
        }
        self.before = times;
        waited * MOST_WAITING > ran + waited
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_waits_of_late_count() {
        let mut crowding = Crowding { looked: Instant::now(), before: [0; 2] };
        let totals_ms = [[1, 4], [1_000, 5], [1_020, 25], [1_060, 26]];
        let verdicts = totals_ms.map(|times| crowding.judge(times.map(|ms| ms * 1_000_000)));
        assert_eq!(verdicts, [false, false, true, false]);
    }
}
