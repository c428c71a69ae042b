//! Limits the part of the executor's thread that readers get. A machine cannot time its own work, so
//! costs are estimates.

use tidewater_types::Micros;

use crate::bucket::Bucket;

/// Work may take one part in this many of the time.
const SHARE: Micros = 5;
/// The most work to start in one go.
pub const BURST_US: Micros = 400;
/// How many bytes can be read, decoded or encoded in a microsecond.
const BYTES_PER_US: usize = 400;

#[derive(Clone, Copy, Default)]
pub struct Allowance {
    used: Bucket,
    /// The cost of all work so far.
    pub spent_us: Micros,
}

impl Allowance {
    /// When the next piece of work may start.
    pub fn opens_us(&self) -> Micros {
        self.used.ahead_us(BURST_US * SHARE)
    }

    pub fn spend(&mut self, now_us: Micros, bytes: usize) {
        self.charge(now_us, 1 + (bytes / BYTES_PER_US) as Micros);
    }

    pub fn charge(&mut self, now_us: Micros, cost_us: Micros) {
        self.spent_us += cost_us;
        self.used.fill(now_us, cost_us, 1_000_000 / SHARE);
    }

    /// Forgets what would still be owed at `at_us`.
    pub fn forgive_after(&mut self, at_us: Micros) {
        self.used.forgive_after(at_us);
    }
}
