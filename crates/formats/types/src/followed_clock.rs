//! Follows another node's clock, from readings that each arrive a little late.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Epoch, Micros};

/// Steering changes the rate of the venue's clock by one part in this many at most.
pub const STEER_ONE_IN: u64 = 20;
/// The least delayed reading of this window and the one before is believed.
const WINDOW_US: Micros = 250_000;

/// What a clock read. A new epoch may set the venue's clock back, and it may have stood still before a cold start. So
/// readings compare only if they have the same of both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reading {
    pub epoch: Epoch,
    /// The number of the term of that epoch's last cold start, or 0.
    pub start: u64,
    /// In Unix microseconds.
    pub time_us: Micros,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FollowedClock {
    epoch: Epoch,
    start: u64,
    /// The other clock less this node's monotonic one.
    offsets_us: [Option<i64>; 2],
    window: u64,
}

impl FollowedClock {
    /// The other clock read at least this at `now_us`.
    pub fn sample(&mut self, now_us: Micros, Reading { epoch, start, time_us }: Reading) {
        if (epoch, start) != (self.epoch, self.start) {
            *self = Self { epoch, start, ..Self::default() };
        }
        if std::mem::replace(&mut self.window, now_us / WINDOW_US) != self.window {
            self.offsets_us = [None, self.offsets_us[0]];
        }
        self.offsets_us[0] = self.offsets_us[0].max(Some(time_us.wrapping_sub(now_us) as i64));
    }

    /// Forgets all readings but this one.
    pub fn set(&mut self, now_us: Micros, reading: Reading) {
        *self = Self::default();
        self.sample(now_us, reading);
    }

    /// 0 before the first reading.
    pub fn read(&self, now_us: Micros) -> Reading {
        let offset_us = self.offsets_us[0].max(self.offsets_us[1]);
        let time_us = offset_us.map_or(0, |it| now_us.saturating_add_signed(it));
        Reading { epoch: self.epoch, start: self.start, time_us }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_goes_back_at_once_with_a_new_epoch_and_not_with_a_late_reading() {
        let mut clock = FollowedClock::default();
        for (epoch, time_us, expected_us) in [(0, 9_000, 9_000), (0, 5_000, 9_000), (1, 5_000, 5_000)] {
            let epoch = Epoch(epoch);
            clock.sample(0, Reading { epoch, start: 0, time_us });
            assert_eq!(clock.read(0), Reading { epoch, start: 0, time_us: expected_us });
        }
    }
}
