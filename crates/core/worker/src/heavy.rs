//! Tells heavy cancels from light ones, by how fast each holder is sending them to this worker.

use tidewater_types::{HolderId, Micros};

/// A holder's cancels are light up to 5,000 a second, in bursts of up to 50.
const SPACING_US: Micros = 200;
const BURST_US: Micros = 10_000;

pub struct Heavy {
    shards: u32,
    /// When each holder's recent cancels will have been paid off. The engine numbers holders densely.
    clear_us: Vec<Micros>,
}

impl Heavy {
    pub fn new(shards: u8) -> Self {
        Self { shards: shards.into(), clear_us: Vec::new() }
    }

    /// Counts a message of so many cancels, and says whether it is heavy.
    pub fn count(&mut self, now_us: Micros, holder: HolderId, cancels: u32) -> bool {
        let place = (holder.0 / self.shards) as usize;
        if place >= self.clear_us.len() {
            self.clear_us.resize(place + 1, 0);
        }
        let clear_us = &mut self.clear_us[place];
        *clear_us = (*clear_us + SPACING_US * Micros::from(cancels)).clamp(now_us, now_us + 2 * BURST_US);
        *clear_us > now_us + BURST_US
    }
}
