//! Hints to the processor's cache.

const LINE_BYTES: usize = 64;

/// Asks the processor to start loading the cache line at `value`, which need not be valid.
#[inline(always)]
pub fn prefetch<T>(value: *const T) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: a prefetch has no effect that a program can see, and every x86-64 has the instruction.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(value.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}

/// As [`prefetch`], for a line that another core may have read, and that this one is about to write.
#[inline(always)]
pub fn prefetch_to_write<T>(value: *const T) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: as above. A processor that lacks the instruction passes over it. No stable intrinsic gives it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) value.addr(), options(nomem, nostack, preserves_flags));
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}

/// As [`prefetch`], for every line of `value`.
#[inline(always)]
pub fn prefetch_all<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..size_of::<T>() + LINE_BYTES - 1).step_by(LINE_BYTES).for_each(|at| prefetch(start.wrapping_add(at)));
}
