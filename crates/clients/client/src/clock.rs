//! The venue's time as this client knows it, and the keys made from it.

use std::time::{Duration, Instant, SystemTime};

use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::{Height, Key, UnixMillis};

/// Keys take the local clock while it is this near the venue's, so that the keys of two processes on one
/// host stay in order. A cancel-all relies on that order.
const TOLERANCE_MS: u64 = KEY_FUTURE_MS / 2;
/// Keys that are ahead of the venue by up to this much are kept, and retried until it takes them.
const MOST_AHEAD_MS: u64 = KEY_LIFETIME_MS / 2;
/// More messages than a client can send while their keys last.
const RESERVED_KEYS: u128 = 1 << 28;

#[derive(Default)]
pub struct Clock {
    reading: Option<Reading>,
    last_key: Key,
}

/// The venue's time lay within these bounds when the reading was taken.
struct Reading {
    height: Height,
    bounds: (UnixMillis, UnixMillis),
    taken: Instant,
    local: UnixMillis,
}

fn local_ms() -> UnixMillis {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

impl Clock {
    /// Takes a gateway's reading, which may be as old as the `round_trip` that fetched it. One without a
    /// newer block comes from a stopped clock, and is ignored.
    pub fn observe(&mut self, height: Height, time: UnixMillis, round_trip: Duration) {
        if height > self.reading.as_ref().map_or(Height(0), |reading| reading.height) {
            let latest = time.saturating_add(round_trip.as_millis() as u64);
            let (low, high) = self.bounds().unwrap_or((time, latest));
            let bounds = (low.clamp(time, latest), high.clamp(time, latest));
            self.reading = Some(Reading { height, bounds, taken: Instant::now(), local: local_ms() });
        }
    }

    pub fn is_set(&self) -> bool {
        self.reading.is_some()
    }

    /// The local clock was set forward, or this machine has slept and the bounds are behind. Only a gateway knows which.
    pub fn has_leapt(&self) -> bool {
        let expected = |it: &Reading| it.local + it.taken.elapsed().as_millis() as u64;
        self.reading.as_ref().is_some_and(|it| local_ms() > expected(it) + KEY_LIFETIME_MS / 2)
    }

    fn bounds(&self) -> Option<(UnixMillis, UnixMillis)> {
        let Reading { bounds: (low, high), taken, .. } = self.reading.as_ref()?;
        let elapsed_ms = taken.elapsed().as_millis() as u64;
        Some((low + elapsed_ms, high + elapsed_ms))
    }

    /// The local clock, moved as little as the bounds allow.
    pub fn now(&self) -> UnixMillis {
        self.bounds().map_or(local_ms(), |(low, high)| local_ms().clamp(low, high))
    }

    pub fn fresh_key(&mut self) -> Key {
        let local = local_ms();
        let is_far = |&(low, high): &_| local.abs_diff(local.clamp(low, high)) > TOLERANCE_MS;
        self.key_at(self.bounds().filter(is_far).map_or(local, |(low, _)| low))
    }

    /// Rising keys of this moment, which are below every key that is made later.
    pub fn reserve_keys(&mut self) -> impl Iterator<Item = Key> + use<> {
        let first = self.fresh_key().as_u128();
        self.last_key = Key((first + RESERVED_KEYS).to_be_bytes());
        (first..).map(|key| Key(key.to_be_bytes()))
    }

    /// A UUIDv7 above every earlier key, except those so far ahead that the venue would never take them.
    pub fn key_at(&mut self, now: UnixMillis) -> Key {
        self.last_key = if (now..=now + MOST_AHEAD_MS).contains(&self.last_key.created()) {
            Key((self.last_key.as_u128() + 1).to_be_bytes())
        } else {
            Key(uuid::Builder::from_unix_timestamp_millis(now, &rand::random()).into_uuid().into_bytes())
        };
        self.last_key
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_is_the_venues_when_the_local_clock_is_a_little_out_or_a_restore_takes_the_venues_back() {
        let mut clock = Clock::default();
        for (height, ahead_ms) in [(1, 400), (2, -400), (3, 3_600_000), (4, -3_600_000)] {
            let (began, venue) = (Instant::now(), local_ms().saturating_add_signed(ahead_ms));
            clock.observe(Height(height), venue, Duration::ZERO);
            let (now, key) = (clock.now(), clock.fresh_key());
            let latest = venue + began.elapsed().as_millis() as u64;
            assert!((venue..=latest).contains(&now), "{ahead_ms}");
            assert!((venue - TOLERANCE_MS..=latest + TOLERANCE_MS).contains(&key.created()), "{ahead_ms}");
        }
    }

    #[test]
    fn a_sleep_is_noticed_until_a_gateway_has_told_the_time() {
        let mut clock = Clock::default();
        clock.observe(Height(1), local_ms() - 15_000, Duration::ZERO);
        assert!(!clock.has_leapt());
        clock.reading.as_mut().unwrap().local -= 15_000;
        assert!(clock.has_leapt());
        let venue = local_ms();
        clock.observe(Height(2), venue, Duration::ZERO);
        assert!(!clock.has_leapt() && clock.fresh_key().created() >= venue);
    }

    #[test]
    fn late_replies_never_turn_keys_back() {
        let local = Clock::default().now();
        for venue in [local, local + 3_600_000] {
            for (late_ms, round_trip_ms) in [(1_300, 1_300), (8_000, 8_000), (1_300, 0)] {
                let mut clock = Clock::default();
                clock.observe(Height(1), venue, Duration::ZERO);
                let before = clock.fresh_key();
                clock.observe(Height(2), venue - late_ms, Duration::from_millis(round_trip_ms));
                assert!(clock.fresh_key() > before, "{late_ms} ms late");
            }
        }
    }
}
