//! Tells busy holders from quiet ones in a fixed space, so that only the busy ones need rows.
//!
//! Holders share counters, by a hash. A count is therefore never too low, and one that is too high costs only a row.

use tidewater_types::HolderId;

const COUNTERS: usize = 1 << 16;
/// One holder in so many always has a row. Those stand for the rest in the count of the crowd.
const SAMPLED: u64 = 64;

#[derive(Default)]
pub struct Door {
    /// What came here in this period. It is empty until a holder is counted.
    costs: Vec<u8>,
    /// The most that a quiet holder sends here in a period.
    pub most: u8,
}

#[inline]
fn counter(holder: HolderId) -> usize {
    (holder.0.wrapping_mul(0x9e37_79b9) >> (32 - COUNTERS.ilog2())) as usize
}

#[inline]
pub fn is_sampled(holder: HolderId) -> bool {
    counter(holder) < COUNTERS / SAMPLED as usize
}

/// A crowd with so many sampled holders is all but sure to be larger than this.
pub fn least_crowd(sampled: u64) -> u64 {
    sampled.saturating_sub(8) * SAMPLED / 2
}

impl Door {
    /// Counts a copy, if its holder is still quiet with it.
    #[inline]
    pub fn lets_by(&mut self, holder: HolderId, cost: u32) -> bool {
        self.costs.resize(COUNTERS, 0);
        let count = &mut self.costs[counter(holder)];
        let is_quiet = cost <= self.most.saturating_sub(*count).into();
        *count += if is_quiet { cost as u8 } else { 0 };
        is_quiet
    }

    pub fn count(&self, holder: HolderId) -> u8 {
        self.costs.get(counter(holder)).copied().unwrap_or(0)
    }

    pub fn end_period(&mut self) {
        self.costs.clear();
    }
}
