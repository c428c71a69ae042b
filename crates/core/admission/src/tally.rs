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
            Some(entry) if *entry == Used { cost: entry.cost, waited_ms: entry.waited_ms, ..used } => {
                entry.cost = entry.cost.saturating_add(used.cost);
                entry.waited_ms = entry.waited_ms.max(used.waited_ms);
            }
            _ => {
                *place = self.entries.len() as u32;
                self.entries.push(used);
            }
        }
    }
}
