//! Containers that grow without pausing, keep a running hash, and can be frozen for a snapshot.

mod index;
mod pages;
mod table;

pub use index::Index;
pub use pages::{Frozen, Pages};
pub use table::{FrozenTable, Keyed, Row, Slab, Sum, Table};

/// A row's place in its container. It differs between replicas, so it never decides anything.
pub type Slot = u32;

/// Asks the processor to start loading `value`'s cache line.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: a prefetch has no effect that a program can see, and every x86-64 has the instruction.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
