//! Which keys may be throttled here, with no word from a worker.
//!
//! A gateway cannot know that a key has not run by way of another. But a flood's keys follow one another on one connection,
//! by one clock. A key that does not continue a run which a worker has throttled goes to its worker, which knows.

use tidewater_types::{Entry, Micros, SenderId, UnixMillis};

use crate::pending::Copy;
use crate::{ConnectionId, Map};

/// A key may be so much further ahead of the last than the time between their arrivals, and still be of the same clock.
const JITTER_MS: u64 = 50;
/// A run is forgotten after between one and two times this with no key.
const IDLE_US: Micros = 1_000_000;

/// When a run's newest key was made, and when it came.
type Newest = (UnixMillis, Micros);

#[derive(Default)]
pub struct Floods {
    runs: Map<(ConnectionId, SenderId), Newest>,
    sweep_at_us: Micros,
}

impl Floods {
    /// A worker has throttled this copy, and named a ration.
    pub fn note(&mut self, copy: &Copy) {
        let this = (copy.entry.key.created(), copy.arrived_us);
        let newest = self.runs.entry((copy.connection, copy.entry.sender)).or_insert(this);
        *newest = this.max(*newest);
    }

    #[inline]
    pub fn is_continued_by(&mut self, now_us: Micros, connection: ConnectionId, entry: &Entry) -> bool {
        let Some(newest) = self.runs.get_mut(&(connection, entry.sender)) else { return false };
        let is_in_step =
            entry.key.created() <= newest.0 + now_us.saturating_sub(newest.1) / 1_000 + JITTER_MS;
        if is_in_step {
            *newest = (entry.key.created(), now_us).max(*newest);
        }
        is_in_step
    }

    pub fn forget_idle(&mut self, now_us: Micros) {
        if now_us >= self.sweep_at_us {
            self.sweep_at_us = now_us + IDLE_US;
            self.runs.retain(|_, newest| now_us < newest.1 + IDLE_US);
        }
    }
}
