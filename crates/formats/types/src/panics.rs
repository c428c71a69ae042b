//! What a panic does to a process: it ends it, unless it came from serving a read.
//!
//! A read changes no replicated state, so the node that votes can go on without it. Nothing is caught until
//! [`contain_reads`] has been called, so in a test or the simulator such a panic still fails the run.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe, PanicHookInfo};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static CONTAINS_READS: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_READING: Cell<bool> = const { Cell::new(false) };
}

/// From now on a panic on any thread is given to `report`, and then aborts the process unless it is in a [`read`].
pub fn abort_after(report: impl Fn(&PanicHookInfo) + Send + Sync + 'static) {
    contain_reads();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !IS_READING.get() {
            std::process::abort();
        }
    }));
}

pub fn contain_reads() {
    CONTAINS_READS.store(true, Relaxed);
}

/// `None` if `serve` panicked. Whatever it may have left half changed must be able to tell.
pub fn read<T>(serve: impl FnOnce() -> T) -> Option<T> {
    if !CONTAINS_READS.load(Relaxed) {
        return Some(serve());
    }
    let was_reading = IS_READING.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(serve));
    IS_READING.set(was_reading);
    result.ok()
}
