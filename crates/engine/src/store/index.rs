//! A hash index that grows one small segment at a time (extendible hashing).
//!
//! A library hash map stops for milliseconds when it doubles at a million entries, and cannot be
//! prefetched. Here the top bits of a hash pick a segment, the low bits a cell in it, and a full
//! segment splits in two without reading any row.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::RandomState;

use super::{Slot, prefetch};

const CELLS: usize = 1024;
const SPLIT_AT: u32 = 640;

/// Maps hashes to slots. The seed is secret, so clients cannot choose keys that collide; and the index
/// cannot be iterated, so the seed changes nothing but speed.
pub struct Index {
    hasher: RandomState,
    /// The segment for each value of a hash's top `depth` bits.
    directory: Vec<u32>,
    depth: u32,
    segments: Vec<Segment>,
}

#[derive(Clone, Copy)]
struct Cell {
    hash: u32,
    slot: Slot,
}

impl Cell {
    const EMPTY: Self = Self { hash: 0, slot: Slot::MAX };

    #[inline(always)]
    fn is_empty(self) -> bool {
        self.slot == Slot::MAX
    }
}

/// Linear probing. Never full, so every probe ends.
struct Segment {
    cells: Box<[Cell; CELLS]>,
    len: u32,
    /// How many top bits all of its hashes share.
    depth: u32,
}

impl Segment {
    fn new(depth: u32) -> Self {
        Self { cells: Box::new([Cell::EMPTY; CELLS]), len: 0, depth }
    }

    /// The first cell on `hash`'s path that is empty or that `stop` accepts.
    #[inline(always)]
    fn probe(&self, hash: u32, mut stop: impl FnMut(Cell) -> bool) -> usize {
        let mut at = hash as usize % CELLS;
        while !self.cells[at].is_empty() && !stop(self.cells[at]) {
            at = (at + 1) % CELLS;
        }
        at
    }

    #[inline(always)]
    fn insert(&mut self, cell: Cell) {
        self.cells[self.probe(cell.hash, |_| false)] = cell;
        self.len += 1;
    }

    /// Closes the hole by moving later cells back, so that churn leaves no tombstones.
    #[inline]
    fn remove(&mut self, hash: u32, slot: Slot) {
        let mut hole = self.probe(hash, |cell| cell.slot == slot);
        assert!(!self.cells[hole].is_empty(), "a row is missing from its index");
        let mut at = (hole + 1) % CELLS;
        while !self.cells[at].is_empty() {
            let from_home = at.wrapping_sub(self.cells[at].hash as usize) % CELLS;
            if from_home >= at.wrapping_sub(hole) % CELLS {
                self.cells[hole] = self.cells[at];
                hole = at;
            }
            at = (at + 1) % CELLS;
        }
        self.cells[hole] = Cell::EMPTY;
        self.len -= 1;
    }
}

impl Default for Index {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl Index {
    pub fn with_capacity(entries: usize) -> Self {
        let segments = entries.div_ceil(SPLIT_AT as usize).next_power_of_two() as u32;
        let depth = segments.ilog2();
        Self {
            hasher: RandomState::default(),
            directory: (0..segments).collect(),
            depth,
            segments: (0..segments).map(|_| Segment::new(depth)).collect(),
        }
    }

    #[inline(always)]
    pub fn hash(&self, id: impl Hash) -> u32 {
        self.hasher.hash_one(id) as u32
    }

    /// The slot with this hash that `is_match` accepts.
    #[inline(always)]
    pub fn find(&self, hash: u32, mut is_match: impl FnMut(Slot) -> bool) -> Option<Slot> {
        let segment = &self.segments[self.segment_of(hash)];
        let cell = segment.cells[segment.probe(hash, |cell| cell.hash == hash && is_match(cell.slot))];
        (!cell.is_empty()).then_some(cell.slot)
    }

    #[inline]
    pub fn insert(&mut self, hash: u32, slot: Slot) {
        while self.segments[self.segment_of(hash)].len >= SPLIT_AT {
            self.split(hash);
        }
        let segment = self.segment_of(hash);
        self.segments[segment].insert(Cell { hash, slot });
    }

    #[inline]
    pub fn remove(&mut self, hash: u32, slot: Slot) {
        let segment = self.segment_of(hash);
        self.segments[segment].remove(hash, slot);
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u32) {
        prefetch(&self.segments[self.segment_of(hash)].cells[hash as usize % CELLS]);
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
        for &cell in self.segments[low].cells.iter().filter(|cell| !cell.is_empty()) {
            halves[top_bits(cell.hash, depth) & 1].insert(cell);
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
