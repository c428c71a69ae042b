//! Prefetches that are issued back to back.
//!
//! A prefetch holds up the instructions behind it until its address is translated, which on a virtual machine can take as long as
//! the miss itself. So only as many overlap as fit in the processor's window, with the work between them. A pass therefore first
//! gathers its addresses. `journal/the-executors-thread.md` has the figures. Nothing here changes any result.

use std::cell::Cell;
use std::ptr;

use tidewater_types::cache;

const MOST_GATHERED: usize = 2048;

struct Gathered {
    /// It is full outside a pass.
    len: Cell<usize>,
    lines: [Cell<*const u8>; MOST_GATHERED],
}

thread_local! {
    static GATHERED: Gathered =
        const { Gathered { len: Cell::new(MOST_GATHERED), lines: [const { Cell::new(ptr::null()) }; _] } };
}

/// Starts loading the cache line at `value`, which need not be valid. Within [`together`] that waits for the end of the pass.
#[inline(always)]
pub fn prefetch<T>(value: *const T) {
    GATHERED.with(
        #[inline(always)]
        |Gathered { len, lines }| match lines.get(len.get()) {
            Some(line) => {
                len.set(len.get() + 1);
                line.set(value.cast());
            }
            None => cache::prefetch(value),
        },
    );
}

/// Runs a pass that reads nothing which it prefetches itself.
#[inline(always)]
pub fn together<R>(pass: impl FnOnce() -> R) -> R {
    GATHERED.with(|it| it.len.set(0));
    (pass(), issue(cache::prefetch)).0
}

/// Likewise, for lines that are about to be written.
#[inline(always)]
pub fn together_to_write<R>(pass: impl FnOnce() -> R) -> R {
    GATHERED.with(|it| it.len.set(0));
    (pass(), issue(cache::prefetch_to_write)).0
}

#[inline(never)]
fn issue(prefetch: impl Fn(*const u8)) {
    GATHERED
        .with(|it| it.lines[..it.len.replace(MOST_GATHERED)].iter().for_each(|line| prefetch(line.get())));
}
