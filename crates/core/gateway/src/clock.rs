//! The gateway's estimate of the venue's clock, which it gives to clients and judges their keys by.
//!
//! Every reading comes late, by a link's delay or an executor's backlog, so the furthest ahead is the best. But the
//! venue's clock may run slow while it is steered, so an old reading must lose its weight faster than that.

use tidewater_types::followed_clock::STEER_ONE_IN;
use tidewater_types::{Micros, UnixMillis};

/// An old reading is discounted by one part in this many of its age.
const FORGET_ONE_IN: Micros = STEER_ONE_IN * 4 / 5;

#[derive(Default)]
pub struct Clock {
    /// The venue's time in microseconds, and the monotonic time at which it was that.
    last: Option<(Micros, Micros)>,
}

impl Clock {
    /// The venue's clock has reached `time`.
    pub fn hear(&mut self, now_us: Micros, time: UnixMillis) {
        let run_on_us = self.last.map_or(0, |(time_us, at_us)| {
            let elapsed_us = now_us.saturating_sub(at_us);
            time_us.saturating_add(elapsed_us - elapsed_us.div_ceil(FORGET_ONE_IN))
        });
        self.last = Some((run_on_us.max(time.saturating_mul(1_000)), now_us));
    }

    pub fn read(&self, now_us: Micros) -> Option<UnixMillis> {
        self.last.map(|(time_us, at_us)| time_us.saturating_add(now_us.saturating_sub(at_us)) / 1_000)
    }
}
