//! A hash index that grows one segment at a time.
//!
//! A library hash map stops for milliseconds when it doubles at a million entries, and cannot be
//! prefetched. Here the top bits of a hash pick a segment, the low bits a cache line in it, and a full
//! segment doubles without reading any row.

use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::LazyLock;

use foldhash::quality::RandomState;
use wide::u32x8;

use super::prefetch;
use crate::limits::sized;

/// A segment of a million entries' index doubles in 30 µs.
const SEGMENTS: usize = sized(256, 2);
const CELLS: usize = 7;
/// Five eighths full, at which one group in twelve overflows.
const EIGHTHS_USED: usize = 5;
/// No hash has this value.
const EMPTY: u32 = 0;

/// The hash by which every index finds this id. The seed is secret, so clients cannot choose keys that collide; and no
/// index can be iterated, so the seed changes nothing but speed.
#[inline(always)]
#[expect(clippy::manual_hash_one, reason = "that is not always inlined")]
pub fn hash_of(id: impl Hash) -> u32 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    let mut hasher = HASHER.build_hasher();
    id.hash(&mut hasher);
    (hasher.finish() as u32).max(EMPTY + 1)
}

/// `hash`, unless it is 0 and so has yet to be worked out.
#[inline(always)]
pub fn or_hash_of(hash: u32, id: impl Hash + Copy) -> u32 {
    debug_assert!(hash == EMPTY || hash == hash_of(id));
    if hash == EMPTY { hash_of(id) } else { hash }
}

/// Maps hashes to slots.
pub struct Index {
    segments: Box<[Segment; SEGMENTS]>,
}

/// One cache line, searched without a branch per cell.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Group {
    /// The last is always empty. It fills the vector.
    hashes: [u32; CELLS + 1],
    slots: [u32; CELLS],
    /// How many entries found this group full and went on to the next.
    passed: u32,
}

impl Group {
    /// A bit for each cell that holds `hash`.
    #[inline(always)]
    fn matches(&self, hash: u32) -> u32 {
        u32x8::from_array(self.hashes).simd_eq(u32x8::splat(hash)).to_bitmask()
    }
}

struct Segment {
    /// A power of two.
    groups: Box<[Group]>,
    len: u32,
}

impl Segment {
    fn new(groups: usize) -> Self {
        let group = Group { hashes: [EMPTY; CELLS + 1], slots: [0; CELLS], passed: 0 };
        Self { groups: vec![group; groups].into(), len: 0 }
    }

    /// The group with this number, counting round.
    #[inline(always)]
    fn at(&self, number: u32) -> usize {
        number as usize & self.groups.len().wrapping_sub(1)
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.len as usize >= self.groups.len().wrapping_mul(CELLS * EIGHTHS_USED) / 8
    }

    /// The group, cell and slot with this hash that `is_match` accepts.
    #[inline(always)]
    fn find(&self, hash: u32, mut is_match: impl FnMut(u32) -> bool) -> Option<(usize, usize, u32)> {
        let mut at = self.at(hash);
        loop {
            let group = &self.groups[at];
            let mut cells = group.matches(hash);
            while cells != 0 {
                let cell = cells.trailing_zeros() as usize;
                if is_match(group.slots[cell]) {
                    return Some((at, cell, group.slots[cell]));
                }
                cells &= cells - 1;
            }
            at = self.at(at as u32 + 1);
            if group.passed == 0 || at == self.at(hash) {
                return None;
            }
        }
    }

    #[inline(always)]
    fn insert(&mut self, hash: u32, slot: u32) {
        self.len += 1;
        let mut at = self.at(hash);
        loop {
            let group = &mut self.groups[at];
            let cell = group.matches(EMPTY).trailing_zeros() as usize;
            if cell < CELLS {
                return (group.hashes[cell], group.slots[cell]) = (hash, slot);
            }
            group.passed += 1;
            at = self.at(at as u32 + 1);
        }
    }

    #[inline(always)]
    fn take(&mut self, hash: u32, is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        let (at, cell, slot) = self.find(hash, is_match)?;
        self.groups[at].hashes[cell] = EMPTY;
        self.len -= 1;
        let mut passed = self.at(hash);
        while passed != at {
            self.groups[passed].passed -= 1;
            passed = self.at(passed as u32 + 1);
        }
        Some(slot)
    }

    #[cold]
    fn double(&mut self) {
        let half = std::mem::replace(self, Self::new(2 * self.groups.len()));
        half.entries().for_each(|(hash, slot)| self.insert(hash, slot));
    }

    fn entries(&self) -> impl Iterator<Item = (u32, u32)> {
        let cells = self.groups.iter().flat_map(|group| group.hashes.into_iter().zip(group.slots));
        cells.filter(|&(hash, _)| hash != EMPTY)
    }
}

impl Default for Index {
    fn default() -> Self {
        Self { segments: Box::new(std::array::from_fn(|_| Segment::new(1))) }
    }
}

impl Index {
    /// The slot with this hash that `is_match` accepts.
    #[inline(always)]
    pub fn find(&self, hash: u32, is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        self.segments[segment_of(hash)].find(hash, is_match).map(|(.., slot)| slot)
    }

    /// The first slot with this hash in its own group, or else `none`. It has no branch on what it reads.
    #[inline(always)]
    pub fn glance(&self, hash: u32, none: u32) -> u32 {
        let segment = &self.segments[segment_of(hash)];
        let group = &segment.groups[segment.at(hash)];
        let cells = group.matches(hash);
        prefetch(std::ptr::from_ref(group).wrapping_add(((cells == 0) & (group.passed > 0)).into()));
        let cell = (cells | 1 << (CELLS - 1)).trailing_zeros() as usize;
        std::hint::select_unpredictable(cells == 0, none, group.slots[cell])
    }

    #[inline(always)]
    pub fn insert(&mut self, hash: u32, slot: u32) {
        let segment = &mut self.segments[segment_of(hash)];
        if segment.is_full() {
            segment.double();
        }
        segment.insert(hash, slot);
    }

    /// Removes what [`find`](Self::find) would return.
    #[inline(always)]
    pub fn take(&mut self, hash: u32, is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        self.segments[segment_of(hash)].take(hash, is_match)
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u32) {
        prefetch(self.home(hash));
    }

    /// Also loads the next group, since several insertions in a hundred find the first one full.
    #[inline(always)]
    pub fn prefetch_insertion(&self, hash: u32) {
        let home = self.home(hash);
        prefetch(home);
        prefetch(home.wrapping_add(1));
    }

    /// Follows that, and waits for the first group if the prefetch was dropped.
    #[inline(always)]
    pub fn fetch(&self, hash: u32) {
        let segment = &self.segments[segment_of(hash)];
        std::hint::black_box(segment.groups[segment.at(hash)].passed);
    }

    #[inline(always)]
    fn home(&self, hash: u32) -> *const Group {
        let segment = &self.segments[segment_of(hash)];
        segment.groups.as_ptr().wrapping_add(segment.at(hash))
    }
}

#[inline(always)]
fn segment_of(hash: u32) -> usize {
    (hash >> (u32::BITS - SEGMENTS.ilog2())) as usize
}
