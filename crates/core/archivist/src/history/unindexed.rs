//! The newest blocks, until the index has them. So fills can be read even while a slow disk makes the writer give records up.

use tidewater_types::block::Block;

use super::Item;

const MOST_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Unindexed {
    /// Consecutive. They share their bodies with the writer's.
    pub blocks: imbl::Vector<Block>,
    bytes: usize,
}

impl Unindexed {
    pub fn push(&mut self, block: Block) {
        if self.blocks.back().is_some_and(|last| !block.height().follows(last.height())) {
            *self = Self::default();
        }
        self.bytes += block.bytes();
        self.blocks.push_back(block);
        self.release(0);
    }

    /// Drops those up to this number.
    pub fn release(&mut self, last: u64) {
        while self.bytes > MOST_BYTES
            || self.blocks.front().is_some_and(|first| first.height().number() <= last)
        {
            self.bytes -= self.blocks.pop_front().map_or(0, |first| first.bytes());
        }
    }
}
