//! mimalloc, asked in the ways that waste nothing.
//!
//! Its usual binding gives every request an alignment. For a block of over 4 KiB mimalloc then adds room to align
//! it, which takes a power of two to the next size: a quarter more, or even twice as much.

use std::alloc::{GlobalAlloc, Layout};

use libmimalloc_sys as mi;

/// Every block is aligned to this or to its size, whichever is less.
const PLAIN_ALIGN: usize = 16;
/// mimalloc aligns any multiple of this at no cost, but only if it is asked for exactly this.
const PAGE_BYTES: usize = 4 << 10;

pub struct Allocator;

/// The alignment to ask for, if any.
#[inline(always)]
fn alignment(size: usize, align: usize) -> Option<usize> {
    let whole_pages = if size.is_multiple_of(PAGE_BYTES) { PAGE_BYTES } else { 1 };
    (align > PLAIN_ALIGN.min(size)).then_some(align.max(whole_pages))
}

// SAFETY: each call passes on to mimalloc, with at least the layout's alignment.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match alignment(layout.size(), layout.align()) {
            None => unsafe { mi::mi_malloc(layout.size()).cast() },
            Some(align) => unsafe { mi::mi_malloc_aligned(layout.size(), align).cast() },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match alignment(layout.size(), layout.align()) {
            None => unsafe { mi::mi_zalloc(layout.size()).cast() },
            Some(align) => unsafe { mi::mi_zalloc_aligned(layout.size(), align).cast() },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match alignment(size, layout.align()) {
            None => unsafe { mi::mi_realloc(block.cast(), size).cast() },
            Some(align) => unsafe { mi::mi_realloc_aligned(block.cast(), size, align).cast() },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        unsafe { mi::mi_free(block.cast()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size of each of several blocks, all of which must be aligned, also once they have grown.
    fn block_bytes(size: usize, align: usize) -> usize {
        let layout = Layout::from_size_align(size, align).unwrap();
        // SAFETY: each block is given back once, with the layout that it has by then.
        unsafe {
            let blocks = [(); 20].map(|()| Allocator.alloc(layout));
            let bytes = mi::mi_usable_size(blocks[0].cast());
            for block in blocks {
                assert!(block.addr().is_multiple_of(align), "{layout:?}");
                let grown = Allocator.realloc(block, layout, 3 * size);
                assert!(grown.addr().is_multiple_of(align), "{layout:?}, grown");
                Allocator.dealloc(grown, Layout::from_size_align(3 * size, align).unwrap());
            }
            bytes
        }
    }

    #[test]
    fn blocks_are_aligned_and_a_power_of_two_wastes_nothing() {
        for align in [1, 8, 16, 32, 64, 8192] {
            (1..200).chain([5_000, 12_288, 100_000, 1 << 20]).for_each(|size| _ = block_bytes(size, align));
        }
        for (size, align) in [(8 << 10, 1), (32 << 10, 16), (64 << 10, 64)] {
            assert_eq!(block_bytes(size, align), size);
        }
    }
}
