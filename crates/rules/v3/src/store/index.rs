//! A hash index that grows one small segment at a time (extendible hashing).
//!
//! A library hash map stops for milliseconds when it doubles at a million entries, and cannot be
//! prefetched. Here the top bits of a hash pick a segment, the low bits a cache line in it, and a full
//! segment splits in two without reading any row.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::RandomState;
use wide::u32x8;

use super::prefetch;

const GROUPS: usize = 128;
const CELLS: usize = 7;
/// Five eighths full, at which one group in twelve overflows.
const SPLIT_AT: u32 = 560;
/// No hash has this value.
const EMPTY: u32 = 0;

/// Maps hashes to slots. The seed is secret, so clients cannot choose keys that collide; and the index
/// cannot be iterated, so the seed changes nothing but speed.
pub struct Index {
    hasher: RandomState,
    /// The segment for each value of a hash's top `depth` bits.
    directory: Vec<u32>,
    depth: u32,
    segments: Vec<Segment>,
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
    groups: Box<[Group; GROUPS]>,
    len: u32,
    /// How many top bits all of its hashes share.
    depth: u32,
}

/// The groups that may hold `hash`, in the order to try them.
#[inline(always)]
fn path(hash: u32) -> impl Iterator<Item = usize> {
    (0..GROUPS).map(move |step| (hash as usize).wrapping_add(step) % GROUPS)
}

impl Segment {
    fn new(depth: u32) -> Self {
        let group = Group { hashes: [EMPTY; CELLS + 1], slots: [0; CELLS], passed: 0 };
        Self { groups: Box::new([group; GROUPS]), len: 0, depth }
    }

    /// The group and cell with this hash whose slot `is_match` accepts.
    #[inline(always)]
    fn find(&self, hash: u32, mut is_match: impl FnMut(u32) -> bool) -> Option<(usize, usize)> {
        for at in path(hash) {
            let group = &self.groups[at];
            let mut cells = group.matches(hash);
            while cells != 0 {
                let cell = cells.trailing_zeros() as usize;
                if is_match(group.slots[cell]) {
                    return Some((at, cell));
                }
                cells &= cells - 1;
            }
            if group.passed == 0 {
                break;
            }
        }
        None
    }

    #[inline(always)]
    fn insert(&mut self, hash: u32, slot: u32) {
        self.len += 1;
        for at in path(hash) {
            let group = &mut self.groups[at];
            let cell = group.matches(EMPTY).trailing_zeros() as usize;
            if cell < CELLS {
                (group.hashes[cell], group.slots[cell]) = (hash, slot);
                return;
            }
            group.passed += 1;
        }
        unreachable!("a segment splits before it is full");
    }

    #[inline(always)]
    fn take(&mut self, hash: u32, is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        let (at, cell) = self.find(hash, is_match)?;
        self.groups[at].hashes[cell] = EMPTY;
        self.len -= 1;
        for passed in path(hash).take_while(|&passed| passed != at) {
            self.groups[passed].passed -= 1;
        }
        Some(self.groups[at].slots[cell])
    }

    fn entries(&self) -> impl Iterator<Item = (u32, u32)> {
        let cells = self.groups.iter().flat_map(|group| group.hashes.into_iter().zip(group.slots));
        cells.filter(|&(hash, _)| hash != EMPTY)
    }
}

impl Default for Index {
    fn default() -> Self {
        Self { hasher: RandomState::default(), directory: vec![0], depth: 0, segments: vec![Segment::new(0)] }
    }
}

impl Index {
    #[inline(always)]
    pub fn hash(&self, id: impl Hash) -> u32 {
        (self.hasher.hash_one(id) as u32).max(EMPTY + 1)
    }

    /// The slot with this hash that `is_match` accepts.
    #[inline(always)]
    pub fn find(&self, hash: u32, is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        let segment = &self.segments[self.segment_of(hash)];
        segment.find(hash, is_match).map(|(at, cell)| segment.groups[at].slots[cell])
    }

    #[inline(always)]
    pub fn insert(&mut self, hash: u32, slot: u32) {
        while self.segments[self.segment_of(hash)].len >= SPLIT_AT {
            self.split(hash);
        }
        let segment = self.segment_of(hash);
        self.segments[segment].insert(hash, slot);
    }

    /// Removes what [`find`](Self::find) would return.
    #[inline(always)]
    pub fn take(&mut self, hash: u32, is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        let segment = self.segment_of(hash);
        self.segments[segment].take(hash, is_match)
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u32) {
        prefetch(&self.segments[self.segment_of(hash)].groups[hash as usize % GROUPS]);
    }

    /// Also loads the next group, since several insertions in a hundred find the first one full.
    #[inline(always)]
    pub fn prefetch_insertion(&self, hash: u32) {
        let groups = &self.segments[self.segment_of(hash)].groups;
        path(hash).take(2).for_each(|at| prefetch(&groups[at]));
    }

    #[inline(always)]
    fn segment_of(&self, hash: u32) -> usize {
        self.directory[top_bits(hash, self.depth)] as usize
    }

    #[cold]
    fn split(&mut self, hash: u32) {
        let low = self.segment_of(hash);
        let depth = self.segments[low].depth + 1;
        if depth > self.depth {
            self.directory = self.directory.iter().flat_map(|&segment| [segment; 2]).collect();
            self.depth = depth;
        }
        let mut halves = [Segment::new(depth), Segment::new(depth)];
        for (hash, slot) in self.segments[low].entries() {
            halves[top_bits(hash, depth) & 1].insert(hash, slot);
        }
        let span = 1 << (self.depth - depth);
        let first = (top_bits(hash, depth) | 1) * span;
        self.directory[first..first + span].fill(self.segments.len() as u32);
        let [low_half, high_half] = halves;
        self.segments[low] = low_half;
        self.segments.push(high_half);
    }
}

#[inline(always)]
fn top_bits(hash: u32, bits: u32) -> usize {
    (u64::from(hash) << bits >> 32) as usize
}
