//! The allocator, set up so that a node's machines do not wait for the kernel to find memory.
//!
//! The first touch of a huge page can take several milliseconds on a virtual machine, and a burst makes
//! every heap grow at the worst moment. So a node never gives memory back, and a spare thread touches
//! what the allocator will hand out next. See `journal/page-faults.md`. The [reserve] covers a load that lasts.

#![allow(unsafe_code)]

mod allocator;
pub mod reserve;

use std::collections::BTreeSet;
use std::hint::black_box;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};
use std::{io, thread};

use tidewater_flat::touch;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// `mi_option_purge_delay`, which the bindings leave unnamed.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// mimalloc fills its arena in chunks of this size, taking the lowest that is free. `.cargo/config.toml` sets it.
const CHUNK_BYTES: usize = 16 << 20;
/// One huge page.
const STEP_BYTES: usize = 2 << 20;
/// What is left of mimalloc's first arena.
const MOST_PREPARED_BYTES: usize = 896 << 20;
const PREPARING_THREADS: usize = 3;
const MAX_GAP_STEPS: usize = 256;
const INTERVAL: Duration = Duration::from_millis(20);
/// Touching slows the whole machine, so a reserve that a burst draws on is refilled after the burst.
const REFILL_AFTER: Duration = Duration::from_millis(500);

/// Call it before any other thread starts.
pub fn keep_freed_memory() {
    // SAFETY: it stores one number, and no other thread is reading it yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, -1) };
}

/// Touches this much at once, on several threads, for a heap that is about to grow faster than one could.
pub fn prepare_for(bytes: usize) -> io::Result<()> {
    // A block this large begins where all that follows is free.
    let first = next_address(4 * CHUNK_BYTES);
    let end = first + bytes.min(MOST_PREPARED_BYTES);
    (first..end).step_by(STEP_BYTES).take(PREPARING_THREADS).try_for_each(|start| {
        let steps = (start..end).step_by(PREPARING_THREADS * STEP_BYTES);
        spawn(Duration::ZERO, move || steps.for_each(touch))
    })
}

/// Keeps this much memory touched beyond the chunks that are in use, and all of those, since a burst asks for blocks of
/// every size.
pub fn stay_ahead_of_the_heap(megabytes: fn() -> usize, delay: Duration) -> io::Result<()> {
    // By the end of the delay the heap has left its first chunks, with parts of them still untouched.
    let (mut touched, mut short_since) = (BTreeSet::from([next_address(64) / STEP_BYTES]), None);
    spawn(delay, move || {
        loop {
            let reserve = free_steps(megabytes() << 20);
            let short = !touched.contains(reserve.end());
            short_since = short.then(|| short_since.unwrap_or_else(Instant::now));
            let refill = short_since.is_some_and(|since| since.elapsed() > REFILL_AFTER);
            let (first, last) = if refill { reserve } else { free_steps(2 * CHUNK_BYTES) }.into_inner();
            // The heap may have grown past whole chunks since the last look.
            let below = touched.range(first.saturating_sub(MAX_GAP_STEPS)..first).next_back();
            for step in (below.copied().unwrap_or(first)..=last).filter(|&step| touched.insert(step)) {
                touch(step * STEP_BYTES);
            }
            thread::sleep(INTERVAL);
        }
    })
}

/// The engine's large tables are not on the heap.
pub fn stay_ahead_of_the_tables() -> io::Result<()> {
    spawn(Duration::ZERO, tidewater_flat::touch_ahead)
}

/// The lowest stretch of this size that is free, in steps. One of a chunk or more lies in chunks that are wholly free.
fn free_steps(bytes: usize) -> RangeInclusive<usize> {
    // With its header, a block of the full size would reach into one more chunk.
    let bytes = bytes - STEP_BYTES / 2;
    let start = next_address(bytes);
    start / STEP_BYTES..=(start + bytes) / STEP_BYTES
}

/// Touching takes half a second, which a restart must not wait for.
fn spawn(delay: Duration, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let work = move || {
        thread::sleep(delay);
        work();
    };
    thread::Builder::new().name("memory".to_owned()).spawn(work).map(drop)
}

/// Where the allocator would put a block of this size now.
fn next_address(bytes: usize) -> usize {
    let probe = black_box(Vec::<u8>::with_capacity(bytes));
    probe.as_ptr().addr()
}
