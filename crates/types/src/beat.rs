//! A beat that machines share through their wall clocks.
//!
//! Batches, syncs and anchors each come at most once a pace. Timed apart, every one of them would make
//! a message wait half a pace. On a common beat each follows straight on the one before. A wrong clock
//! only brings that wait back.

use crate::Micros;
use crate::machine::Now;

#[derive(Clone, Copy, Debug)]
pub struct Beat {
    period_us: Micros,
    phase_us: Micros,
}

impl Beat {
    /// Ticks whenever the wall clock is a multiple of `period_us`.
    pub fn every(period_us: Micros) -> Self {
        Self { period_us: period_us.max(1), phase_us: 0 }
    }

    pub fn later(self, by_us: Micros) -> Self {
        Self { phase_us: (self.phase_us + by_us) % self.period_us, ..self }
    }

    pub fn earlier(self, by_us: Micros) -> Self {
        self.later(self.period_us - by_us % self.period_us)
    }

    /// The first tick after `after_us`. Both are monotonic times.
    pub fn next_us(self, now: Now, after_us: Micros) -> Micros {
        let wall_us = now.wall_us + self.period_us - self.phase_us;
        let since_tick_us = (i128::from(wall_us) + i128::from(after_us) - i128::from(now.mono_us))
            .rem_euclid(self.period_us.into());
        after_us + self.period_us - since_tick_us as Micros
    }
}
