//! A second way to a table's rows, by the hash of something other than their ids.

use super::Slot;
use super::index::Index;

/// It knows only hashes, so its owner says whether a row is the one that is wanted. Few rows may have one hash.
#[derive(Default)]
pub struct Lookup(Index);

impl Lookup {
    #[inline(always)]
    pub fn find(&self, hash: u32, is_it: impl Fn(Slot) -> bool) -> Option<Slot> {
        self.0.find(hash, |slot| is_it(Slot(slot))).map(Slot)
    }

    #[inline(always)]
    pub fn insert(&mut self, hash: u32, slot: Slot) {
        self.0.insert(hash, slot.0);
    }

    #[inline(always)]
    pub fn remove(&mut self, hash: u32, slot: Slot) {
        self.0.take(hash, |held| held == slot.0).expect("the row is in its index");
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u32) {
        self.0.prefetch(hash);
    }
}
