//! The contract's first test: in every time `t` of up to 1 s that ends with a copy, its holder sent at most
//! 1 + `r` × (`t` + 100 ms).
//!
//! This goes by whole slices of 100 ms, and allows 50 ms more for the way to the gateway. So it passes all that the test does.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Amount, UNIT};

pub const SLICE_MS: u64 = 100;
pub const SLICES: usize = 16;
const TESTED_SLICES: usize = 9;
const LEAD_MS: u64 = 150;

/// What a holder sent in a class, refused copies too.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Counts {
    newest: u64,
    /// By how far each slice is behind the newest.
    costs: [u32; SLICES],
}

impl Counts {
    #[inline]
    pub fn add(&mut self, at_ms: u64, cost: u32) {
        let slice = at_ms / SLICE_MS;
        if slice > self.newest {
            let gone = (slice - self.newest).min(SLICES as u64) as usize;
            self.costs.copy_within(..SLICES - gone, gone);
            self.costs[..gone].fill(0);
            self.newest = slice;
        }
        if let Some(count) = self.costs.get_mut((self.newest - slice) as usize) {
            *count = count.saturating_add(cost);
        }
    }

    /// All that is remembered.
    pub fn total(&self) -> u64 {
        self.costs.iter().copied().map(u64::from).sum()
    }

    /// Whether what was added at that time still counts.
    #[inline]
    pub fn remembers(&self, at_ms: u64) -> bool {
        at_ms / SLICE_MS + SLICES as u64 > self.newest
    }

    /// How much more a rate allows at that time, in whole messages. It is negative if the rate has been passed.
    #[inline]
    pub fn room(&self, at_ms: u64, per_ms: Amount) -> i64 {
        let (slice, mut sent, mut room) = (at_ms / SLICE_MS, 0, i64::MAX);
        for back in 0..TESTED_SLICES as u64 {
            let place = (self.newest + back).wrapping_sub(slice) as usize;
            sent += self.costs.get(place).map_or(0, |&cost| i64::from(cost));
            room = room.min(1 + per_ms * ((back + 1) * SLICE_MS + LEAD_MS) as i64 / UNIT - sent);
        }
        room
    }
}
