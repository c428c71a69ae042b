//! How long a gateway's messages were held up on their way to this worker: on a link that stalled, or unread while
//! the worker was paused. The two clocks have nothing in common, so each message is compared with the quickest lately.

use tidewater_policy::failover::LONGEST_WAIT_US;
use tidewater_types::Micros;

use crate::window::Pair;

/// Half the window, by the gateway's clock. No backlog that is worth judging spans more, and clocks drift little in it.
const HALF_US: Micros = LONGEST_WAIT_US;

/// For one link, while it stays up.
#[derive(Default)]
pub struct Transit {
    opened_us: Micros,
    /// The least by which this worker's clock was ahead of a message's time.
    least_us: Pair<Option<i64>>,
}

impl Transit {
    /// Takes a message that was sent at `sent_us` by the gateway's clock, and says how long it was held up.
    #[inline]
    pub fn note(&mut self, now_us: Micros, sent_us: Micros) -> u32 {
        if sent_us.abs_diff(self.opened_us) >= HALF_US {
            self.opened_us = sent_us;
            self.least_us.shift(1);
        }
        let ahead_us = now_us.wrapping_sub(sent_us) as i64;
        let [least_us, _] = [&mut self.least_us.old, &mut self.least_us.young]
            .map(|least_us| *least_us.insert(least_us.map_or(ahead_us, |us| us.min(ahead_us))));
        ahead_us.abs_diff(least_us).min(LONGEST_WAIT_US) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_shows_each_wait_and_a_lasting_delay_none() {
        for gateway_us in [0, 900_000_000] {
            let mut transit = Transit::default();
            let mut note = |now_ms: u64, sent_ms: u64| {
                transit.note(50_000_000 + now_ms * 1_000, gateway_us + sent_ms * 1_000) / 1_000
            };
            assert!((0..4_800).all(|ms| note(ms + 8, ms) == 0));
            assert!((4_800..5_500).all(|ms| u64::from(note(5_508, ms)) == 5_500 - ms));
            assert_eq!((5_500..16_000).map(|ms| note(ms + 300, ms)).last(), Some(0));
        }
    }
}
