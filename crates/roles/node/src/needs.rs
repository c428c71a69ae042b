//! What the process's machines know of the load that may come, for the threads that have memory ready for it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

static RESTING_ORDERS: AtomicUsize = AtomicUsize::new(0);
static CEILING_PER_S: AtomicU32 = AtomicU32::new(0);
static UNTOUCHED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// In the books of this process's executor.
pub fn resting_orders() -> usize {
    RESTING_ORDERS.load(Relaxed)
}

/// The capacity that the operator has set, or 0 until this process knows it.
pub fn ceiling_per_s() -> u32 {
    CEILING_PER_S.load(Relaxed)
}

/// How much of its reserve of memory the process has yet to touch.
pub fn note_untouched(bytes: usize) {
    UNTOUCHED_BYTES.store(bytes, Relaxed);
}

pub(crate) fn untouched_bytes() -> usize {
    UNTOUCHED_BYTES.load(Relaxed)
}

pub(crate) fn note_resting_orders(count: usize) {
    RESTING_ORDERS.store(count, Relaxed);
}

pub(crate) fn note_ceiling(per_s: u32) {
    CEILING_PER_S.store(per_s, Relaxed);
}
