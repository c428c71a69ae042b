//! Makes the reserve of nearly full disks last, whatever clients send. Even a cancel of nothing is archived.

use tidewater_types::dag::Anchor;

/// About what a cancel takes in a batch.
const CANCEL_BYTES: usize = 64;
/// For exits, and for the orders that were on their way.
const SPARE_MESSAGES: usize = 50_000;
/// The default reserve lasts for about ten hours at this rate.
const CAPACITY: u32 = 1_000;

#[derive(Default)]
pub struct Reserve {
    /// Since the disks became nearly full.
    used_bytes: usize,
    /// Enough to cancel each order that rested then.
    allowed_bytes: Option<usize>,
}

impl Reserve {
    /// Counts the batches of an anchor.
    pub fn note(&mut self, anchor: &Anchor, bytes: impl FnOnce() -> usize) {
        if anchor.seal.disks_full { self.used_bytes += bytes() } else { *self = Self::default() }
    }

    /// The most cost that workers may pass in a second, once that allowance is used up.
    pub fn capacity(&mut self, resting_orders: impl FnOnce() -> usize) -> Option<u32> {
        let allowance = || (resting_orders() + SPARE_MESSAGES) * CANCEL_BYTES;
        (self.used_bytes > 0 && self.used_bytes > *self.allowed_bytes.get_or_insert_with(allowance))
            .then_some(CAPACITY)
    }
}
