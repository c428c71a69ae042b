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
/// mimalloc fills its arena in chunks of this size, taking the lowest that is free. An arena may begin anywhere.
const CHUNK_BYTES: usize = 32 << 20;
/// One huge page.
const STEP_BYTES: usize = 2 << 20;
/// What is left of mimalloc's first arena.
const MOST_PREPARED_BYTES: usize = 896 << 20;
const PREPARING_THREADS: usize = 3;
const MAX_GAP_CHUNKS: usize = 16;
const INTERVAL: Duration = Duration::from_millis(20);
/// Touching slows the whole machine, so the reserve is refilled only after a burst. A snapshot has by then given back what it took.
const REFILL_AFTER: Duration = Duration::from_millis(1500);
const LOOKS_PER_COUNT: usize = 25;
/// Only a chunk that is wholly free has room for this.
const WHOLE_CHUNK_BYTES: usize = CHUNK_BYTES - (128 << 10);
/// This takes as much room as a page for blocks of 10 to 64 KiB, which tables are made of, and in the same chunks.
const TABLE_PAGE_BYTES: usize = 480 << 10;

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
        spawn(Duration::ZERO, move || steps.for_each(touch))
    })
}

/// Keeps this much free memory touched, or an eighth of the heap if that is more. Holes in the heap count. Up to a third of it
/// begins a chunk that is wholly free, since a burst asks for blocks of every size.
pub fn stay_ahead_of_the_heap(megabytes: usize, delay: Duration) -> io::Result<()> {
    // By the end of the delay the heap has left its first chunks, with parts of them still untouched.
    let (start, bytes) = (next_address(64), megabytes << 20);
    spawn(delay, move || {
        let (mut touched, mut refill_at) = (Touched([start / STEP_BYTES].into()), Some(Instant::now()));
        for look in (0..LOOKS_PER_COUNT).cycle() {
            let bytes = bytes.max(touched.0.len() * STEP_BYTES / 8);
            touched.extend_to(next_address(WHOLE_CHUNK_BYTES) + WHOLE_CHUNK_BYTES.min(bytes / 3));
            if look == 0 {
                let lacking = touched.lacking_for(bytes);
                refill_at = lacking.first().map(|_| refill_at.unwrap_or(Instant::now() + REFILL_AFTER));
                if refill_at.take_if(|at| *at <= Instant::now()).is_some() {
                    lacking.into_iter().for_each(|address| touched.extend_to(address));
                }
            }
            thread::sleep(INTERVAL);
        }
    })
}

/// The numbers of the steps.
struct Touched(BTreeSet<usize>);

impl Touched {
    /// The heap may have grown past whole chunks since the last look, or into a new arena.
    fn extend_to(&mut self, address: usize) {
        let (last, per_chunk) = (address / STEP_BYTES, CHUNK_BYTES / STEP_BYTES);
        let below = self.0.range(last.saturating_sub(MAX_GAP_CHUNKS * per_chunk)..=last).next_back();
        let first = below.copied().unwrap_or(last.saturating_sub(2 * per_chunk));
        (first..=last).filter(|&step| self.0.insert(step)).for_each(|step| touch(step * STEP_BYTES));
    }

    /// The untouched addresses that tables would reach if they grew by this much.
    fn lacking_for(&self, bytes: usize) -> Vec<usize> {
        let page = |_| black_box(Vec::<u8>::with_capacity(TABLE_PAGE_BYTES));
        let pages = Vec::from_iter((0..bytes / TABLE_PAGE_BYTES.next_power_of_two()).map(page));
        let addresses = pages.iter().map(|page| page.as_ptr().addr());
        addresses.filter(|address| !self.0.contains(&(address / STEP_BYTES))).collect()
    }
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

/// One step at a time, since the kernel holds the process's memory map meanwhile. A kernel that lacks the
/// call costs only time.
fn touch(address: usize) {
    let start = std::ptr::without_provenance_mut(address - address % STEP_BYTES);
    // SAFETY: this advice changes no content, whoever owns the range, and fails if it is unmapped.
    unsafe { libc::madvise(start, STEP_BYTES, libc::MADV_POPULATE_WRITE) };
}
