//! Which of a market's prices may be sent, given those that were.
//!
//! The venue lets a far price act once a second has passed since the last price that was not so far. It counts that second by
//! the messages, which leave later than the sources were read, and not all equally late. So a reading is sent only once, and a
//! far price waits until the sources too have shown it for a second.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_types::Price;

/// For how long the venue holds a replaced price against the later ones.
const GUARD: Duration = Duration::from_secs(1);
/// Keys go by the venue's clock, which may gain a little on this machine's.
const SLACK: Duration = Duration::from_millis(100);
/// A move of less than the maintenance rate divided by this never waits. Or else most prices of a calm market would.
const TOLERANCE_PARTS: u64 = 20;

pub struct Sent {
    newest: Price,
    /// When the sources had that.
    seen: Option<Instant>,
    /// The earlier prices that still count, and when each was replaced. The oldest is first.
    replaced: VecDeque<(Price, Instant)>,
}

impl Sent {
    pub fn after(mark: Price) -> Self {
        Self { newest: mark, seen: None, replaced: VecDeque::new() }
    }

    /// Whether to send a price that the sources had at `seen` or later. If so, it counts as sent `now`.
    pub fn offer(&mut self, price: Price, seen: Instant, max_leverage: u16, now: Instant) -> bool {
        if Some(seen) <= self.seen {
            return false;
        }
        self.replaced.retain(|&(_, at)| seen < at + GUARD);
        // The venue may have forgotten the oldest. The prices that it knows must hold its mark back as well as those would.
        let forgotten = self.replaced.partition_point(|&(_, at)| now + SLACK >= at + GUARD);
        let known = self.replaced.range(forgotten..).map(|it| it.0).chain([self.newest]);
        let (low, high) = known.fold((price, price), |(low, high), it| (low.min(it), high.max(it)));
        let is_far = |old: Price| {
            let maintenance_parts = 2 * u64::from(max_leverage);
            u64::from(old.0.abs_diff(old.clamp(low, high).0)) * maintenance_parts * TOLERANCE_PARTS
                > old.0.into()
        };
        if self.replaced.range(..forgotten).any(|it| is_far(it.0)) {
            return false;
        }
        self.replaced.push_back((self.newest, now));
        (self.newest, self.seen) = (price, Some(seen));
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SOUND: Price = Price(50_000);
    const WICK: Price = Price(46_000);

    /// Each request is (the wait before it, the time until the source reads its price, the time until the answer comes).
    /// Returns what is sent, and when. All times are in milliseconds.
    fn play(requests: &[(u64, u64, u64)], source: impl Fn(u64) -> Price) -> Vec<(u64, Price)> {
        let (start, mut answers, mut end) = (Instant::now(), Vec::new(), 0);
        for &(wait, there, back) in requests {
            let asked = end + wait;
            end = asked + there + back;
            answers.push((asked, source(asked + there), end));
        }
        let (at, mut sent) = (|ms| start + Duration::from_millis(ms), Sent::after(SOUND));
        let tick = |now| {
            let &(asked, price, _) = answers.iter().rfind(|it| it.2 <= now)?;
            sent.offer(price, at(asked), 20, at(now)).then_some((now, price))
        };
        (0..end + 3_000).step_by(250).filter_map(tick).collect()
    }

    /// When the venue would make the far price its mark.
    fn acts_at(sent: &[(u64, Price)]) -> Option<u64> {
        let mut runs = sent.chunk_by(|a, b| a.1 == b.1).filter(|run| run[0].1 == WICK);
        runs.find_map(|run| run.iter().map(|it| it.0).find(|&at| at >= run[0].0 + 1_000))
    }

    #[test]
    fn each_reading_is_sent_once_and_a_real_jump_acts_one_request_late() {
        let requests = [(460, 20, 20); 10];
        let calm = play(&requests, |ms| Price(SOUND.0 + ms as u32 / 100));
        assert_eq!(Vec::from_iter(calm.iter().map(|it| it.0)), Vec::from_iter((1..=10).map(|it| it * 500)));
        let jump = play(&requests, |ms| if ms < 1_900 { SOUND } else { WICK });
        assert!(jump.contains(&(2_000, WICK)));
        assert_eq!(acts_at(&jump), Some(3_500));
    }

    proptest! {
        #[test]
        fn a_price_that_is_wrong_for_under_a_second_never_acts(
            requests in prop::collection::vec(
                [0, 1, 2].map(|_| prop_oneof![3 => 0..200u64, 1 => 0..1_500u64]).prop_map(Into::into),
                1..12,
            ),
            (from, length) in (0..3_000u64, 0..1_000u64),
        ) {
            let sent = play(&requests, |ms| if (from..from + length).contains(&ms) { WICK } else { SOUND });
            prop_assert_eq!(acts_at(&sent), None, "{:?}", sent);
        }
    }
}
