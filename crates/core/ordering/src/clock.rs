//! What the venue's clock should read. It never goes back, so a leap ahead cannot be undone: it leaps
//! only on the word of four replicas, and otherwise runs on by this replica's monotonic clock.

use tidewater_types::planted::Bug;
use tidewater_types::{Micros, QUORUM, UnixMillis};

/// Clocks this close agree. A key may be as far in the future.
const AGREE_MS: u64 = 1_000;

#[derive(Default)]
pub struct Clock {
    /// What it was last set to, and when.
    set: (UnixMillis, Micros),
    /// Four clocks have agreed with it, so one of them was right.
    confirmed: bool,
}

impl Clock {
    /// `clocks` are those of the replicas in reach, and `reached` is the time of the newest anchor.
    pub fn read(&mut self, now_us: Micros, mut clocks: Vec<UnixMillis>, reached: UnixMillis) -> UnixMillis {
        clocks.sort_unstable();
        // With three wrong at most, the true time lies between these. With all seven in reach, both are the median.
        let wrong = if Bug::TrustTheClocksInReach.is_planted() { clocks.len() / 2 } else { QUORUM - 1 };
        let earliest = clocks.iter().rev().nth(wrong).copied().unwrap_or(0);
        let latest = clocks.get(QUORUM - 1).copied().unwrap_or(UnixMillis::MAX);
        let running = self.set.0 + (now_us - self.set.1) / 1_000;
        let corrected = running.max(reached).min(latest).max(earliest);
        let agreeing =
            |time: UnixMillis| clocks.iter().filter(|clock| clock.abs_diff(time) <= AGREE_MS).count();
        // Time does not leap. If it seems to, and a single clock says otherwise, that one is right.
        let leaps = corrected.abs_diff(running) > AGREE_MS;
        if leaps && self.confirmed && agreeing(running) > 0 && reached <= running + AGREE_MS {
            return running;
        }
        if corrected != running {
            self.set = (corrected, now_us);
        }
        self.confirmed = (self.confirmed && !leaps) || agreeing(corrected) >= QUORUM;
        corrected
    }
}

#[cfg(test)]
mod tests;
