//! Sums a few milliseconds of copies by sender and class.

use crate::gossip::Used;

const PLACES: usize = 512;

pub struct Tally {
    pub entries: Vec<Used>,
    /// Where a sender's entry may be, by a hash. A miss costs only a second entry for that sender.
    places: [u32; PLACES],
}

impl Default for Tally {
    fn default() -> Self {
        Self { entries: Vec::new(), places: [0; PLACES] }
    }
}

impl Tally {
    #[inline]
    pub fn add(&mut self, used: Used) {
        let hash = (used.sender.0 << 2 | used.class as u32).wrapping_mul(0x9e37_79b9);
        let place = &mut self.places[(hash >> (32 - PLACES.ilog2())) as usize];
        match self.entries.get_mut(*place as usize) {
            Some(entry) if (entry.sender, entry.class) == (used.sender, used.class) => {
                entry.offered += used.offered;
                entry.admitted += used.admitted;
                entry.relieved += used.relieved;
                entry.pulls += used.pulls;
                entry.largest = entry.largest.max(used.largest);
                entry.waited_us = entry.waited_us.max(used.waited_us);
            }
            _ => {
                *place = self.entries.len() as u32;
                self.entries.push(used);
            }
        }
    }
}
