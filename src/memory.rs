//! The allocator, set up so that a node's machines do not wait for the kernel to find memory.
//!
//! The first touch of a huge page can take several milliseconds on a virtual machine, and a burst makes
//! every heap grow at the worst moment. So a node never gives memory back, and a spare thread touches
//! what the allocator will hand out next. It finds that by asking for it. See `journal/page-faults.md`.

#![allow(unsafe_code)]

mod allocator;

use std::collections::BTreeSet;
use std::hint::black_box;
use std::ops::Range;
use std::time::Duration;
use std::{io, thread};

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// `mi_option_purge_delay`, which the bindings leave unnamed.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The next block begins within this many of the last.
const PAGES_AHEAD: usize = 2;
/// mimalloc keeps three ranges of sizes apart. For each, a large block of it, and its eighths of the reserve.
const SIZES: [(usize, usize); 3] = [(8 << 10, 1), (32 << 10, 3), (256 << 10, 4)];
/// Touching slows the whole machine, so a burst should be over before the reserve is refilled.
const INTERVAL: Duration = Duration::from_millis(250);
/// What is left of mimalloc's first arena.
const MOST_PREPARED_BYTES: usize = 896 << 20;
const PREPARING_THREADS: usize = 3;

/// Call it before any other thread starts.
pub fn keep_freed_memory() {
    // SAFETY: it stores one number, and no other thread is reading it yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, -1) };
}

/// Touches this much at once, on several threads, for a heap that is about to grow faster than one could.
pub fn prepare_for(bytes: usize) -> io::Result<()> {
    // A block this large begins where all that follows is free.
    let block = black_box(Vec::<u8>::with_capacity(64 << 20));
    let first = block.as_ptr() as usize / HUGE_PAGE_BYTES;
    drop(block);
    let end = first + bytes.min(MOST_PREPARED_BYTES) / HUGE_PAGE_BYTES;
    (first..end.min(first + PREPARING_THREADS))
        .try_for_each(|start| spawn(move || (start..end).step_by(PREPARING_THREADS).for_each(touch)))
}

/// Keeps this much free memory touched. That takes a while at first, which a restart must not wait for.
pub fn stay_ahead_of_the_heap(megabytes: usize, delay: Duration) -> io::Result<()> {
    spawn(move || {
        thread::sleep(delay);
        let mut touched = BTreeSet::new();
        loop {
            for (bytes, eighths) in SIZES {
                while let Some(pages) = next_untouched(bytes, (megabytes << 20) / 8 * eighths, &touched) {
                    pages.filter(|&page| touched.insert(page)).for_each(touch);
                }
            }
            thread::sleep(INTERVAL);
        }
    })
}

fn spawn(work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name("memory".to_owned()).spawn(work).map(drop)
}

/// Takes `total` bytes in blocks of this size, and gives them back. It stops short of any huge page that is not
/// `touched`, and returns the numbers of the next few: to wait for one with the whole reserve in hand would send
/// other threads beyond it.
fn next_untouched(bytes: usize, total: usize, touched: &BTreeSet<usize>) -> Option<Range<usize>> {
    let mut blocks: Vec<Vec<u8>> = Vec::with_capacity(total / bytes);
    (0..total / bytes).find_map(|_| {
        let block = black_box(Vec::with_capacity(bytes));
        let first = block.as_ptr() as usize / HUGE_PAGE_BYTES;
        blocks.push(block);
        Some(first..first + PAGES_AHEAD).filter(|pages| touched.range(pages.clone()).count() < PAGES_AHEAD)
    })
}

/// One page at a time, since the kernel holds the process's memory map meanwhile. A kernel that lacks the
/// call costs only time.
fn touch(page: usize) {
    let start = std::ptr::without_provenance_mut(page * HUGE_PAGE_BYTES);
    // SAFETY: this advice changes no content, whoever owns the range, and fails if it is unmapped.
    unsafe { libc::madvise(start, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
}
