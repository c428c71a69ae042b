//! How long a log's syncs take.

use tidewater_types::Micros;

use crate::Position;

/// Times are rounded down to this, so that a sound disk's never changes, and costs a vertex no bytes.
const GRAIN_US: Micros = 8_000;

/// One sync alone speaks of the disk for no longer than this. It may have hung, and an idle log has no other to tell.
const ALONE_US: Micros = 1_200_000;

#[derive(Default)]
pub(crate) struct SyncTime {
    /// The sync that is running, and when it began.
    running: Option<(Position, Micros)>,
    /// How long the last took, and until when that says anything of the disk.
    last: (Micros, Micros),
    /// The newest segment that a finished sync wrote to.
    segment: u64,
}

impl SyncTime {
    pub fn running_since_us(&self) -> Option<Micros> {
        self.running.map(|(_, began_us)| began_us)
    }

    pub fn follow(&mut self, now_us: Micros, woke_us: Micros, running: Option<Position>) -> Micros {
        let known_us = if now_us < self.last.1 { self.last.0 } else { 0 };
        let mut running_us = self.running.map(|(position, began_us)| {
            let took_us = now_us - began_us.max(woke_us);
            // A segment's first may also wait for its file or its header, and all replicas begin one together.
            if position.segment == self.segment { took_us } else { took_us.min(known_us).max(took_us / 2) }
        });
        if running != self.running.map(|(position, _)| position) {
            self.segment = self.running.map_or(self.segment, |(position, _)| position.segment);
            if let Some(took_us) = running_us.take() {
                self.last = (took_us, now_us + (4 * took_us).min(ALONE_US.max(4 * self.last.0)));
            }
            self.running = running.map(|position| (position, now_us));
        }
        let last_us = if now_us < self.last.1 { self.last.0 } else { 0 };
        running_us.unwrap_or(0).max(last_us) / GRAIN_US * GRAIN_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_sync_shows_while_it_runs_and_a_stall_of_the_process_does_not() {
        let sync = |offset| Some(Position { offset, ..Position::default() });
        let mut time = SyncTime::default();
        assert_eq!(time.follow(0, 0, sync(1)), 0);
        assert_eq!(time.follow(80_000, 0, sync(1)), 80_000);
        assert_eq!(time.follow(160_000, 0, None), 160_000);
        assert_eq!(time.follow(900_000, 0, sync(2)), 0);
        assert_eq!(time.follow(5_000_000, 5_000_000, None), 0);
    }

    #[test]
    fn a_sync_that_hung_is_soon_forgotten_and_a_second_is_believed() {
        let sync = |offset| Some(Position { offset, ..Position::default() });
        let mut time = SyncTime::default();
        time.follow(0, 0, sync(1));
        assert_eq!(time.follow(8_000_000, 0, None), 8_000_000);
        assert_eq!(time.follow(10_000_000, 0, sync(2)), 0);
        time.follow(18_000_000, 0, None);
        assert_eq!(time.follow(28_000_000, 0, None), 8_000_000);
    }

    #[test]
    fn the_two_requests_that_begin_a_segment_do_not_pass_for_a_slower_disk() {
        let sync = |segment, offset| Some(Position { segment, offset, ..Position::default() });
        let mut time = SyncTime::default();
        time.follow(0, 0, sync(0, 1));
        assert_eq!(time.follow(80_000, 0, sync(1, 1)), 80_000);
        assert_eq!(time.follow(240_000, 0, sync(1, 2)), 80_000);
        assert_eq!(time.follow(400_000, 0, sync(2, 1)), 160_000);
        assert_eq!(time.follow(560_000, 0, None), 160_000);
    }
}
