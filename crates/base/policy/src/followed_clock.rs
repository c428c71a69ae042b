//! Follows another node's clock, from readings that each arrive a little late.

use tidewater_types::Micros;
use tidewater_types::clock::Reading;

/// Steering changes the rate of the venue's clock by one part in this many at most.
pub const STEER_ONE_IN: u64 = 20;
/// The least delayed reading of this window and the one before is believed.
const WINDOW_US: Micros = 250_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct FollowedClock {
    /// What the readings have in common. Its time is 0.
    source: Reading,
    /// The other clock less this node's monotonic one, were that to run at the same pace.
    offsets_us: [Option<i64>; 2],
    window: u64,
}

impl FollowedClock {
    /// The other clock read at least this at `now_us`.
    pub fn sample(&mut self, now_us: Micros, reading: Reading) {
        let source = Reading { time_us: 0, ..reading };
        if source != self.source {
            *self = Self { source, ..Self::default() };
        }
        if std::mem::replace(&mut self.window, now_us / WINDOW_US) != self.window {
            self.offsets_us = [None, self.offsets_us[0]];
        }
        let offset_us = reading.time_us.wrapping_sub(source.state.pace(now_us)) as i64;
        self.offsets_us[0] = self.offsets_us[0].max(Some(offset_us));
    }

    /// Forgets all readings but this one.
    pub fn set(&mut self, now_us: Micros, reading: Reading) {
        *self = Self::default();
        self.sample(now_us, reading);
    }

    /// 0 before the first reading.
    #[inline]
    pub fn read(&self, now_us: Micros) -> Reading {
        let offset_us = self.offsets_us[0].max(self.offsets_us[1]);
        let time_us = offset_us.map_or(0, |it| self.source.state.pace(now_us).saturating_add_signed(it));
        Reading { time_us, ..self.source }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::Epoch;
    use tidewater_types::clock::ClockState;

    use super::*;

    #[test]
    fn it_goes_back_at_once_with_a_new_epoch_and_not_with_a_late_reading() {
        let mut clock = FollowedClock::default();
        for (epoch, time_us, expected_us) in [(0, 9_000, 9_000), (0, 5_000, 9_000), (1, 5_000, 5_000)] {
            let reading = Reading { epoch: Epoch(epoch), time_us, ..Reading::default() };
            clock.sample(0, reading);
            assert_eq!(clock.read(0), Reading { time_us: expected_us, ..reading });
        }
    }

    #[test]
    fn it_keeps_the_pace_of_a_clock_that_eases() {
        let mut clock = FollowedClock::default();
        clock.sample(1_000, Reading { state: ClockState::Easing, time_us: 9_000, ..Reading::default() });
        assert_eq!(clock.read(201_000).time_us, 109_000);
    }
}
