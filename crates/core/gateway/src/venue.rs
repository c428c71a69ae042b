//! What a gateway knows of the venue: its height, its clock, and whether it is making blocks.

use tidewater_types::machine::Now;
use tidewater_types::venue::Layout;
use tidewater_types::{Height, Micros, UnixMillis};

/// The most that the clock is taken to be ahead of what executors say, since it may really stand still.
const MAX_LAG_US: Micros = 10_000_000;
/// The lag is forgotten at one part in this many of the time that passes, more than any clock drifts.
const FORGET_ONE_IN: Micros = 1_000;

pub struct Venue {
    published: Height,
    published_at_us: Micros,
    /// The time of the newest anchor that any executor has run.
    time: UnixMillis,
    time_at_us: Micros,
    /// How old `time` was when it came. Executors that fall behind must not slow the clock down, or
    /// honest keys would seem to come from the future.
    lag_us: Micros,
    /// How long copies are held with no sign of progress. It outlasts a change of leader.
    pub outage_us: Micros,
    /// How long a copy may take to be committed while all is well.
    pub patience_us: Micros,
}

impl Venue {
    pub fn new(layout: &Layout) -> Self {
        let round_trips_us = 2 * layout.longest_round_trip_us();
        Self {
            published: Height(0),
            published_at_us: 0,
            time: 0,
            time_at_us: 0,
            lag_us: 0,
            outage_us: 1_000_000 + 3 * layout.longest_round_trip_us(),
            patience_us: 40_000 + round_trips_us + 10 * layout.pace_us,
        }
    }

    /// The newest block that clients of this gateway can see. It never goes back.
    pub fn published(&self) -> Height {
        self.published
    }

    /// Says whether `height` is new.
    pub fn publish(&mut self, now: Now, height: Height) -> bool {
        let new = height > self.published;
        if new {
            (self.published, self.published_at_us) = (height, now.mono_us);
        }
        new
    }

    pub fn hear_time(&mut self, now: Now, time: UnixMillis) {
        if time > self.time {
            let elapsed_us = now.mono_us.saturating_sub(self.time_at_us);
            let gained_us =
                (time - self.time).saturating_mul(1000).saturating_add(elapsed_us.div_ceil(FORGET_ONE_IN));
            self.lag_us = (self.lag_us + elapsed_us).saturating_sub(gained_us).min(MAX_LAG_US);
            (self.time, self.time_at_us) = (time, now.mono_us);
        }
    }

    /// A time that the venue's clock has certainly reached.
    pub fn committed_time(&self) -> UnixMillis {
        self.time
    }

    /// The best guess at the venue's clock, once an executor has told it.
    pub fn clock(&self, now: Now) -> Option<UnixMillis> {
        (self.time > 0)
            .then(|| self.time + (self.lag_us + now.mono_us.saturating_sub(self.time_at_us)) / 1000)
    }

    /// A time that no block sealed so far can bear, even at replicas that are ahead of this gateway's.
    pub fn beyond_the_present(&self, now: Now) -> UnixMillis {
        let Some(clock) = self.clock(now) else { return now.wall_ms + self.patience_us / 1000 };
        // Only the local clock can show a lag that has been there from the start. No executor serves
        // with a lag above the limit, so a clock that far ahead is wrong.
        let is_plausible = now.wall_ms <= clock + MAX_LAG_US / 1000;
        (if is_plausible { clock.max(now.wall_ms) } else { clock }) + self.patience_us / 1000
    }

    /// Blocks come also when the venue is idle, so their absence means no quorum within reach.
    pub fn is_live(&self, now: Now) -> bool {
        self.published > Height(0) && now.mono_us < self.published_at_us + self.outage_us
    }

    /// This process did not run for a while, which says nothing about the venue.
    pub fn excuse(&mut self, now_us: Micros, gap_us: Micros) {
        self.published_at_us = (self.published_at_us + gap_us).min(now_us);
    }
}
