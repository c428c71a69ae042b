//! Follows another node's clock, from readings that each arrive a little late.

use crate::Micros;

/// Steering changes the rate of the venue's clock by one part in this many at most.
pub const STEER_ONE_IN: u64 = 20;
/// The least delayed reading of this window and the one before is believed.
const WINDOW_US: Micros = 250_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct FollowedClock {
    /// The other clock less this node's monotonic one.
    offsets_us: [Option<i64>; 2],
    window: u64,
}

impl FollowedClock {
    /// The other clock read at least `reading_us` at `now_us`.
    pub fn sample(&mut self, now_us: Micros, reading_us: Micros) {
        if std::mem::replace(&mut self.window, now_us / WINDOW_US) != self.window {
            self.offsets_us = [None, self.offsets_us[0]];
        }
        self.offsets_us[0] = self.offsets_us[0].max(Some(reading_us.wrapping_sub(now_us) as i64));
    }

    /// Forgets all readings but this one.
    pub fn set(&mut self, now_us: Micros, reading_us: Micros) {
        *self = Self::default();
        self.sample(now_us, reading_us);
    }

    /// 0 before the first reading.
    pub fn read(&self, now_us: Micros) -> Micros {
        self.offsets_us[0].max(self.offsets_us[1]).map_or(0, |offset| now_us.saturating_add_signed(offset))
    }
}
