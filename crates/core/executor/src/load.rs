//! Notices heavy load that lasts, so that all that a replay can make again is left for later.

use tidewater_types::{Micros, UnixMillis};

/// At this rate, records, fates and the index would take about a core between them.
const HEAVY_ENTRIES: u64 = 300_000;
const WINDOW_MS: u64 = 1_000;

/// The rate is by the venue's clock, so catching up with quiet blocks is no load. It ends by the node's own
/// clock, which runs even when no block comes.
#[derive(Default)]
pub struct Load {
    window_began: UnixMillis,
    entries: u64,
    heavy_until_us: Micros,
}

impl Load {
    pub fn note_block(&mut self, entries: u64, time: UnixMillis, now_us: Micros) {
        if time.abs_diff(self.window_began) >= WINDOW_MS {
            (self.window_began, self.entries) = (time, 0);
        }
        self.entries += entries;
        if self.entries >= HEAVY_ENTRIES {
            (self.window_began, self.entries) = (time, 0);
            self.heavy_until_us = now_us + WINDOW_MS * 1_000;
        }
    }

    pub fn is_heavy(&self, now_us: Micros) -> bool {
        now_us < self.heavy_until_us
    }
}
