//! The allocator, set up so that a node's machines do not wait for the kernel to find memory.
//!
//! The first touch of a huge page can take several milliseconds on a virtual machine, and a burst makes
//! every heap grow at the worst moment. So a node never gives memory back, and a spare thread touches
//! what the allocator will hand out next. See `journal/page-faults.md`.

#![allow(unsafe_code)]

mod allocator;

use std::collections::BTreeSet;
use std::hint::black_box;
use std::time::{Duration, Instant};
use std::{io, thread};

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// `mi_option_purge_delay`, which the bindings leave unnamed.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// mimalloc fills its arena in aligned chunks of this size, taking the lowest that is free.
const CHUNK_BYTES: usize = 32 << 20;
/// One huge page.
const STEP_BYTES: usize = 2 << 20;
/// What is left of mimalloc's first arena.
const MOST_PREPARED_BYTES: usize = 896 << 20;
const PREPARING_THREADS: usize = 3;
const MAX_GAP_CHUNKS: usize = 16;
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
    let first = next_address(2 * CHUNK_BYTES);
    let end = first + bytes.min(MOST_PREPARED_BYTES);
    (first..end).step_by(STEP_BYTES).take(PREPARING_THREADS).try_for_each(|start| {
        let steps = (start..end).step_by(PREPARING_THREADS * STEP_BYTES);
        spawn(Duration::ZERO, move || steps.for_each(|step| touch(step, 1)))
    })
}

/// Keeps this much free memory touched. It goes by whole chunks, since a burst asks for blocks of every size.
pub fn stay_ahead_of_the_heap(megabytes: fn() -> usize, delay: Duration) -> io::Result<()> {
    // By the end of the delay the heap has left its first chunks, with parts of them still untouched.
    let start = next_address(64) / CHUNK_BYTES;
    let (mut touched, mut short_since) = (BTreeSet::from([start]), None);
    spawn(delay, move || {
        touch(start * CHUNK_BYTES, CHUNK_BYTES);
        loop {
            let megabytes = megabytes();
            let far = next_address(megabytes << 20) + (megabytes << 20) - 1;
            let short = !touched.contains(&(far / CHUNK_BYTES));
            short_since = short.then(|| short_since.unwrap_or_else(Instant::now));
            let refill = short_since.is_some_and(|since| since.elapsed() > REFILL_AFTER);
            // Only wholly free chunks can hold the last probe. The others find the chunks first in use.
            for bytes in [64, 64 << 10, if refill { megabytes << 20 } else { CHUNK_BYTES / 2 }] {
                let start = next_address(bytes);
                let (first, last) = (start / CHUNK_BYTES, (start + bytes - 1) / CHUNK_BYTES);
                // The heap may have grown past whole chunks since the last look.
                let below = touched.range(first.saturating_sub(MAX_GAP_CHUNKS)..first).next();
                let chunks = below.copied().unwrap_or(first)..=last;
                for chunk in chunks.filter(|&chunk| touched.insert(chunk)) {
                    touch(chunk * CHUNK_BYTES, CHUNK_BYTES);
                }
            }
            thread::sleep(INTERVAL);
        }
    })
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

/// In small steps, since the kernel holds the process's memory map meanwhile. A kernel that lacks the
/// call costs only time.
fn touch(from: usize, bytes: usize) {
    for start in (from - from % STEP_BYTES..from + bytes).step_by(STEP_BYTES) {
        // SAFETY: this advice changes no content, whoever owns the range, and fails if it is unmapped.
        unsafe {
            libc::madvise(std::ptr::without_provenance_mut(start), STEP_BYTES, libc::MADV_POPULATE_WRITE)
        };
    }
}
