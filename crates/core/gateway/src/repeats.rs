//! How often a gateway with nothing to send repeats its watermark.
//!
//! A take runs only once every gateway has forwarded all that reached it earlier. A worker learns that from a gateway's next message,
//! and waits up to 10 ms for one. So a single idle gateway would hold every take back by that long.

use tidewater_policy::timers::Timers;
use tidewater_types::Micros;

/// All the gateways beside one replica together repeat at most once in this time, since each packet costs a worker about 10 µs.
const SHARED_US: Micros = 200;

pub struct Repeats {
    timers: Timers,
    every_us: Micros,
}

impl Repeats {
    /// For a gateway that is one of `neighbours` beside its replica.
    pub fn new(timers: Timers, neighbours: usize) -> Self {
        Self { timers, every_us: timers.pace_us.max(neighbours as Micros * SHARED_US) }
    }

    /// Blocks come about `gap_us` apart. It is `None` where no take would gain: nobody trades, or the worker's wait is shorter.
    pub fn every_us(&self, gap_us: Micros) -> Option<Micros> {
        let is_busy = gap_us < self.timers.idle_block_us * 3 / 4;
        Some(self.every_us).filter(|&every_us| is_busy && every_us < self.timers.quiet_gateway_us)
    }
}
