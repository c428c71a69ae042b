//! Notices a burst of traffic, so that snapshots and history writes can wait until it has passed.

/// The average follows this many blocks.
const MEMORY_BLOCKS: u64 = 128;
/// A block is part of a burst if it has this many times the average entries, and no fewer than this.
const FACTOR: u64 = 4;
const LEAST_ENTRIES: u64 = 2_048;

/// Load that stays high raises the average, so a surge ends by itself within a few dozen blocks.
#[derive(Default)]
pub struct Surge {
    /// The average, times [`MEMORY_BLOCKS`].
    weighted_entries: u64,
    surging: bool,
}

impl Surge {
    pub fn note_block(&mut self, entries: u64) {
        let average = self.weighted_entries / MEMORY_BLOCKS;
        self.surging = entries > LEAST_ENTRIES.max(FACTOR * average);
        self.weighted_entries += entries;
        self.weighted_entries -= average;
    }

    pub fn is_surging(&self) -> bool {
        self.surging
    }
}
