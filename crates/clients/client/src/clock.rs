//! The venue's time as this client knows it, and the keys made from it.

use std::time::{Instant, SystemTime};

use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::{Height, Key, UnixMillis};

/// The local clock is used while it is this near the venue's, so that the keys of two processes on one
/// host stay in order. A cancel-all relies on that order.
const TOLERANCE_MS: u64 = KEY_FUTURE_MS / 2;

#[derive(Default)]
pub struct Clock {
    reading: Option<Reading>,
    last_key: Key,
}

struct Reading {
    height: Height,
    time: UnixMillis,
    taken: Instant,
}

impl Clock {
    /// Takes a gateway's reading. One without a newer block comes from a stopped clock, and is ignored.
    pub fn observe(&mut self, height: Height, time: UnixMillis) {
        if height > self.reading.as_ref().map_or(Height(0), |reading| reading.height) {
            self.reading = Some(Reading { height, time, taken: Instant::now() });
        }
    }

    pub fn now(&self) -> UnixMillis {
        let local = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
        let Some(reading) = &self.reading else { return local };
        let venue = reading.time + reading.taken.elapsed().as_millis() as u64;
        if local.abs_diff(venue) <= TOLERANCE_MS { local } else { venue }
    }

    /// A UUIDv7 above every earlier key, except those so far ahead that the venue refuses them.
    pub fn fresh_key(&mut self) -> Key {
        let now = self.now();
        self.last_key = if (now..=now + KEY_FUTURE_MS).contains(&self.last_key.created()) {
            Key((self.last_key.as_u128() + 1).to_be_bytes())
        } else {
            Key(uuid::Builder::from_unix_timestamp_millis(now, &rand::random()).into_uuid().into_bytes())
        };
        self.last_key
    }
}
