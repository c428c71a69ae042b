//! A leaky bucket, kept as the time at which it will be empty.

use tidewater_types::Micros;

const NANOS_PER_US: u64 = 1_000;

/// Each use takes some time at the allowed rate. A caller limits how far [ahead](Self::ahead_us) it may run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bucket {
    empty_ns: u64,
}

impl Bucket {
    /// How long it takes until all use so far is paid for.
    #[inline]
    pub fn ahead_us(self, now_us: Micros) -> Micros {
        (self.empty_ns / NANOS_PER_US).saturating_sub(now_us)
    }

    #[inline]
    pub fn fill(&mut self, now_us: Micros, amount: u64, rate_per_s: u64) {
        let takes_ns = amount.saturating_mul(1_000_000_000) / rate_per_s.max(1);
        self.empty_ns = self.empty_ns.max(now_us * NANOS_PER_US).saturating_add(takes_ns);
    }

    /// Forgets what would still be owed at `at_us`.
    #[inline]
    pub fn forgive_after(&mut self, at_us: Micros) {
        self.empty_ns = self.empty_ns.min(at_us.saturating_mul(NANOS_PER_US));
    }
}
