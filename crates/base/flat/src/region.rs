//! Untyped memory that grows at its end. A small region is on the heap. A large one is mapped by itself, so that the kernel moves
//! it without a copy, and only the part in use takes memory.
//!
//! No addresses are reserved for a distant future: a mapping doubles as a `Vec` would. So a process whose addresses or overcommit
//! are limited needs at most three times what a large region holds, or 16 MiB, and for a moment its old addresses too.

use std::alloc::{self, Layout};
use std::cell::Cell;
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::Duration;

/// Of every region's start.
pub const ALIGN: usize = 128;
/// One huge page. Tests cross many small steps.
const STEP: usize = if cfg!(test) { 64 << 10 } else { 2 << 20 };
const MOST_ON_HEAP: usize = STEP / 2;
const LEAST_MAPPED: usize = 8 * STEP;
/// Rows of two tables often have the same number. If the tables began on one boundary, those would evict one another from the cache.
const STAGGER: usize = STEP / 56 / ALIGN * ALIGN;
const STAGGERS: usize = 16;

static UNTOUCHED: OnceLock<mpsc::Sender<usize>> = OnceLock::new();
/// How many threads are changing a mapping.
static CHANGES: AtomicUsize = AtomicUsize::new(0);

thread_local!(static MAPPED_BYTES: Cell<isize> = const { Cell::new(0) });

/// Takes the page faults of all vectors that grow, a little ahead of them, and never returns. The first touch of a huge page can take
/// milliseconds on a virtual machine. Give it a thread of its own. Only the first call in a process does anything.
pub fn touch_ahead() {
    let (sender, steps) = mpsc::channel();
    _ = UNTOUCHED.set(sender);
    steps.into_iter().for_each(touch);
}

/// Takes the page faults of the huge page around any address. A kernel that lacks the call costs only time.
///
/// The kernel holds the process's memory map meanwhile, and each call that changes a mapping would wait for one more page. So
/// no page is begun while a vector's mapping changes.
pub fn touch(address: usize) {
    while CHANGES.load(Relaxed) > 0 {
        thread::sleep(Duration::from_micros(200));
    }
    let start = ptr::without_provenance_mut(address - address % STEP);
    // SAFETY: this advice changes no content, whoever has the range by now, and fails if it is unmapped.
    unsafe { libc::madvise(start, STEP, libc::MADV_POPULATE_WRITE) };
}

/// Holds off [`touch`].
fn change_mappings<R>(change: impl FnOnce() -> R) -> R {
    CHANGES.fetch_add(1, Relaxed);
    let result = change();
    CHANGES.fetch_sub(1, Relaxed);
    result
}

/// The memory that this thread's vectors have taken beside the allocator, less what it has given back.
pub fn mapped_bytes() -> isize {
    MAPPED_BYTES.get()
}

/// Whole steps of addresses.
struct Mapping {
    base: NonNull<u8>,
    bytes: usize,
    /// How much of it is in use, or has been handed to [`touch_ahead`].
    touched: usize,
}

impl Mapping {
    fn new(bytes: usize) -> Self {
        let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: the mapping is new, and only its own ends are unmapped, to leave it on a boundary.
        change_mappings(|| unsafe {
            let whole = checked(libc::mmap(ptr::null_mut(), bytes + STEP, access, flags, -1, 0), bytes);
            let before = whole.addr().get().wrapping_neg() % STEP;
            let base = whole.add(before);
            libc::munmap(whole.as_ptr().cast(), before);
            libc::munmap(base.add(bytes).as_ptr().cast(), STEP - before);
            libc::madvise(base.as_ptr().cast(), bytes, libc::MADV_HUGEPAGE);
            Self { base, bytes, touched: 0 }
        })
    }

    fn enlarge(&mut self, bytes: usize) {
        let (larger, flags) =
            (std::mem::ManuallyDrop::new(Self::new(bytes)), libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED);
        // SAFETY: both ranges are this one's, and the content moves to the new. To a boundary, huge pages move whole.
        let moved = unsafe {
            libc::mremap(self.base.as_ptr().cast(), self.bytes, bytes, flags, larger.base.as_ptr())
        };
        (self.base, self.bytes) = (checked(moved, bytes), bytes);
    }

    fn touch_until(&mut self, end: usize) {
        while self.touched < end.min(self.bytes) {
            UNTOUCHED.get().inspect(|it| _ = it.send(self.base.addr().get() + self.touched));
            self.touched += STEP;
            MAPPED_BYTES.set(MAPPED_BYTES.get() + STEP as isize);
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        MAPPED_BYTES.set(MAPPED_BYTES.get() - self.touched as isize);
        // SAFETY: it is this one's.
        unsafe { libc::munmap(self.base.as_ptr().cast(), self.bytes) };
    }
}

/// Ends the process if the call failed, as the allocator would.
fn checked(address: *mut libc::c_void, bytes: usize) -> NonNull<u8> {
    NonNull::new(address.cast()).filter(|_| address != libc::MAP_FAILED).unwrap_or_else(|| {
        let (cause, megabytes) = (std::io::Error::last_os_error(), bytes >> 20);
        eprintln!("a table could not get {megabytes} MiB: {cause}. Add memory, or raise `ulimit -v` or the limit on overcommit");
        std::process::abort()
    })
}

fn layout(bytes: usize) -> Layout {
    Layout::from_size_align(bytes, ALIGN).expect("it is small")
}

pub struct Region {
    start: NonNull<u8>,
    bytes: usize,
    is_mapped: bool,
    /// It is made one doubling before it is needed, so that it has been touched by then.
    mapping: Option<Mapping>,
}

// SAFETY: it only owns memory.
unsafe impl Send for Region {}
unsafe impl Sync for Region {}

impl Default for Region {
    fn default() -> Self {
        let start = NonNull::without_provenance(ALIGN.try_into().expect("it is not 0"));
        Self { start, bytes: 0, is_mapped: false, mapping: None }
    }
}

impl Region {
    pub fn start(&self) -> NonNull<u8> {
        self.start
    }

    pub fn is_mapped(&self) -> bool {
        self.is_mapped
    }

    /// How far beyond so many bytes it wants to have touched.
    fn lead(&self, bytes: usize) -> usize {
        if self.is_mapped { STEP + bytes / 32 } else { 0 }
    }

    pub fn fits(&self, bytes: usize) -> bool {
        bytes + self.lead(bytes) <= self.bytes
    }

    /// Moves to where so many bytes fit. The content comes along.
    pub fn enlarge(&mut self, least: usize) {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let mapped = (least + self.lead(least) + STEP).next_power_of_two().max(LEAST_MAPPED);
        if !self.is_mapped && least <= MOST_ON_HEAP {
            let bytes = least.next_power_of_two();
            // SAFETY: the size is not 0.
            let start = NonNull::new(unsafe { alloc::alloc(layout(bytes)) });
            self.leave_heap(start.unwrap_or_else(|| alloc::handle_alloc_error(layout(bytes))), bytes);
            if bytes == MOST_ON_HEAP {
                self.mapping.insert(Mapping::new(LEAST_MAPPED)).touch_until(STEP);
            }
            return;
        }
        let mapping = self.mapping.get_or_insert_with(|| Mapping::new(mapped));
        let offset = match self.is_mapped {
            true => mapping.bytes - self.bytes,
            false => MADE.fetch_add(1, Relaxed) % STAGGERS * STAGGER,
        };
        if mapping.bytes < mapped {
            change_mappings(|| mapping.enlarge(mapped));
        }
        // SAFETY: the offset is less than a step.
        let (start, bytes) = (unsafe { mapping.base.add(offset) }, mapping.bytes - offset);
        if !self.is_mapped {
            self.leave_heap(start, bytes);
        }
        (self.start, self.bytes, self.is_mapped) = (start, bytes, true);
    }

    /// For a new place that is no smaller.
    fn leave_heap(&mut self, start: NonNull<u8>, bytes: usize) {
        if self.bytes > 0 {
            // SAFETY: the old place came from the allocator with this layout, and is not used again.
            unsafe {
                self.start.copy_to_nonoverlapping(start, self.bytes);
                alloc::dealloc(self.start.as_ptr(), layout(self.bytes));
            }
        }
        (self.start, self.bytes) = (start, bytes);
    }

    /// Says that so many bytes, which fit, are in use. Returns how many may be before it must be told again.
    pub fn note_use(&mut self, bytes: usize) -> usize {
        let lead = self.lead(bytes);
        let Some(mapping) = self.mapping.as_mut().filter(|_| self.is_mapped) else { return self.bytes };
        let offset = mapping.bytes - self.bytes;
        mapping.touch_until(offset + bytes + lead);
        (offset + bytes).next_multiple_of(STEP / 2) - offset
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        if !self.is_mapped && self.bytes > 0 {
            // SAFETY: it came from the allocator with this layout.
            unsafe { alloc::dealloc(self.start.as_ptr(), layout(self.bytes)) };
        }
    }
}

#[cfg(test)]
#[test]
fn no_page_is_begun_while_a_mapping_changes() {
    let (touched, was_touched) = mpsc::channel();
    change_mappings(|| {
        thread::spawn(move || {
            touch(0);
            touched.send(())
        });
        assert!(was_touched.recv_timeout(Duration::from_millis(50)).is_err());
    });
    was_touched.recv().unwrap();
}
