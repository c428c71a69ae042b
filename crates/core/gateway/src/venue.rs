//! What a gateway knows of the venue: its height, its clock, and whether it is making blocks.

use tidewater_policy::failover::{LONGEST_WAIT_US, UsualWait};
use tidewater_policy::timers::Timers;
use tidewater_types::clock::{ClockState, Reading};
use tidewater_types::machine::Now;
use tidewater_types::seal::Rules;
use tidewater_types::{Epoch, Height, Micros, UnixMillis};

use crate::clock::Clock;

/// No executor serves with a longer lag.
const MAX_LAG_US: Micros = 10_000_000;

/// A block takes about this many round trips or commits, when those are what is slow.
const ROUND_TRIPS_PER_BLOCK: Micros = 6;

pub struct Venue {
    published: Height,
    published_at_us: Micros,
    /// A node that serves has gone from one block to the next. Until then all that was heard may be from long ago.
    has_moved: bool,
    /// The time of the newest anchor that any executor has run.
    time: UnixMillis,
    epoch: Epoch,
    /// Those that every node is known to have.
    pub rules: Rules,
    /// The cold start that `clock` runs from.
    start: u64,
    clock: Clock,
    /// When a worker last read it out.
    read_at_us: Micros,
    /// The block that its state was last told for.
    stated: Height,
    /// How old `time` was when it came.
    lag_us: Micros,
    /// What `lag_us` was before commits began to take longer, and when it last was that low.
    calm_lag: (Micros, Micros),
    /// How long copies are held with no sign of progress. It outlasts a change of leader, and grows while
    /// blocks, commits or the links to all replicas are slow.
    pub outage_us: Micros,
    pub least_outage_us: Micros,
    /// An older cancel could not be told of a throttle within the time that is promised.
    pub refusable_us: Micros,
    starved_us: Micros,
    /// The gaps between the last few blocks, newest first.
    gaps_us: [Micros; 8],
    /// How long a copy may take to be committed while all is well.
    pub patience_us: Micros,
}

impl Venue {
    pub fn new(timers: &Timers) -> Self {
        Self {
            published: Height(0),
            published_at_us: 0,
            has_moved: false,
            time: 0,
            epoch: Epoch(0),
            rules: Rules::CURRENT,
            start: 0,
            clock: Clock::default(),
            read_at_us: 0,
            stated: Height(0),
            lag_us: 0,
            calm_lag: (0, 0),
            outage_us: timers.unavailable_us,
            least_outage_us: timers.unavailable_us,
            refusable_us: timers.stall_us() * 4 / 5,
            starved_us: timers.starved_us,
            gaps_us: [0; _],
            patience_us: timers.copy_check_us,
        }
    }

    /// The newest block that clients of this gateway can see. It never goes back.
    pub fn published(&self) -> Height {
        self.published
    }

    /// The gap between the last two blocks, or the time since them if that is longer.
    pub fn block_gap_us(&self, now_us: Micros) -> Micros {
        let last_us = Some(self.gaps_us[0]).filter(|&gap_us| gap_us > 0).unwrap_or(Micros::MAX);
        last_us.max(now_us.saturating_sub(self.published_at_us))
    }

    /// Says whether `height` is new.
    pub fn publish(&mut self, now: Now, height: Height) -> bool {
        let new = height > self.published;
        if new {
            let gap_us = now.mono_us.saturating_sub(self.published_at_us).min(self.outage_us);
            self.gaps_us.rotate_right(1);
            self.gaps_us[0] = if self.published > Height(0) { gap_us } else { 0 };
            (self.published, self.published_at_us) = (height, now.mono_us);
        }
        new
    }

    /// Sets [`Self::outage_us`], given how long each shard's copies take to be committed, and an executor
    /// to answer.
    pub fn review(&mut self, now: Now, waits: impl Iterator<Item = UsualWait>, round_trip_us: Micros) {
        // Patience also grows with each worker that delivers nothing. While blocks keep their pace, that
        // shows copies being lost, and only those that were committed show how slow the venue is.
        let blocks_are_late = self.is_starved(now) || self.gaps_us[0] >= self.starved_us;
        let commits_us = waits.map(|it| if blocks_are_late { it.patience_us() } else { 2 * it.usual_us() });
        // One long gap is an outage. Two, so close together, are how the venue now runs.
        let mut gaps_us = self.gaps_us;
        let gap_us = *gaps_us.select_nth_unstable(self.gaps_us.len() - 2).1;
        let slower_us = (self.lag_us - self.calm_lag.0).saturating_sub(self.patience_us);
        let links_us = self.least_outage_us + ROUND_TRIPS_PER_BLOCK * round_trip_us.max(slower_us);
        let measured_us = links_us.max(gap_us * 5 / 2).max(2 * commits_us.max().unwrap_or(0));
        self.outage_us = measured_us.min(LONGEST_WAIT_US).max(self.least_outage_us);
    }

    /// How often a copy with no verdict is checked on. Giving up takes two checks, and must not come much later for that.
    pub fn check_every_us(&self) -> Micros {
        self.patience_us.min(self.least_outage_us / 6)
    }

    /// Whether a block is overdue, so that replicas out of sight may be making them.
    pub fn is_starved(&self, now: Now) -> bool {
        now.mono_us >= self.published_at_us + self.starved_us
    }

    /// A worker has read the venue's clock. Executors that fall behind must not slow ours down, or honest keys would
    /// seem to come from the future. Only an executor's word begins an epoch, since a worker's may not be committed.
    pub fn hear_clock(&mut self, now: Now, reading: Reading) {
        if reading.epoch != self.epoch || reading.start < self.start || reading.time_us == 0 {
            return;
        }
        // Ours has counted the outage. The venue's has not, if the replicas' wall clocks are behind it.
        if std::mem::replace(&mut self.start, reading.start) != reading.start {
            self.clock.forget_readings();
        }
        self.clock.hear(now.mono_us, reading.time_us / 1_000);
        self.read_at_us = now.mono_us;
    }

    pub fn hear_clock_state(&mut self, now: Now, height: Height, state: ClockState) {
        if height >= self.stated {
            self.stated = height;
            self.clock.set_state(now.mono_us, state);
        }
    }

    /// Whether only cancels and exits run, until the operator confirms a leap of the clock.
    #[inline]
    pub fn is_unconfirmed(&self) -> bool {
        self.clock.state() == ClockState::Unconfirmed
    }

    pub fn note_move(&mut self) {
        self.has_moved = true;
    }

    /// An executor has run the anchor of this time, in this epoch. A restore undoes the clock's past too.
    pub fn hear_time(&mut self, now: Now, epoch: Epoch, time: UnixMillis) {
        if epoch > self.epoch {
            (self.epoch, self.start, self.time) = (epoch, 0, 0);
            self.clock.forget_readings();
        }
        if epoch == self.epoch && time > self.time {
            if self.has_moved {
                self.clock.hear(now.mono_us, time);
            }
            (self.time, self.lag_us) = (time, self.age_us(now, time).min(MAX_LAG_US));
            // After a while the gaps between blocks show the slowness.
            let (calm_us, calm_at_us) = self.calm_lag;
            if self.lag_us <= calm_us || now.mono_us >= calm_at_us + LONGEST_WAIT_US {
                self.calm_lag = (self.lag_us, now.mono_us);
            } else if self.lag_us <= calm_us + self.patience_us {
                self.calm_lag.1 = now.mono_us;
            }
        }
    }

    /// A time that the venue's clock has certainly reached.
    pub fn committed_time(&self) -> UnixMillis {
        self.time
    }

    /// The best guess at the venue's clock, once a node has told it.
    pub fn clock(&self, now: Now) -> Option<UnixMillis> {
        self.clock.read(now.mono_us)
    }

    /// The latest that the venue's clock can be, where `clock` is the best guess. Workers' readings come late by as much as the
    /// venue has slowed down, and stop once commits are far behind. Only the local clock can then show how late the guess is.
    #[inline]
    pub fn latest(&self, now: Now, clock: UnixMillis) -> UnixMillis {
        let is_read = now.mono_us < self.read_at_us + self.least_outage_us;
        let late_us = if is_read { self.outage_us - self.least_outage_us } else { MAX_LAG_US };
        now.wall_ms.clamp(clock, clock + late_us / 1_000)
    }

    fn age_us(&self, now: Now, time: UnixMillis) -> Micros {
        self.clock(now).unwrap_or(0).saturating_sub(time).saturating_mul(1_000)
    }

    /// Whether a node that has run the anchor of `time` may speak of the present. Blocks alone do not show that: one
    /// that wakes from a pause has old ones to publish.
    pub fn is_current(&self, now: Now, time: UnixMillis) -> bool {
        self.is_live(now) && self.age_us(now, time) < self.outage_us + self.least_outage_us
    }

    /// A time that no block sealed so far can bear, even at replicas that are ahead of this gateway's.
    pub fn beyond_the_present(&self, now: Now) -> UnixMillis {
        let Some(clock) = self.clock(now) else { return now.wall_ms + self.patience_us / 1000 };
        // Only the local clock can show a delay that has been there from the start. One that is further ahead than
        // any executor lags is wrong.
        let is_plausible = now.wall_ms <= clock + MAX_LAG_US / 1000;
        (if is_plausible { clock.max(now.wall_ms) } else { clock }) + self.patience_us / 1000
    }

    /// Blocks come also when the venue is idle, so their absence means no quorum within reach.
    pub fn is_live(&self, now: Now) -> bool {
        self.has_moved && self.published > Height(0) && !self.is_out(now)
    }

    /// Whether it has waited too long for a block. One that has just started is neither live nor out.
    pub fn is_out(&self, now: Now) -> bool {
        self.published > Height(0) && now.mono_us >= self.published_at_us + self.outage_us
    }

    /// This process did not run for a while, which says nothing about the venue.
    pub fn excuse(&mut self, now_us: Micros, gap_us: Micros) {
        self.published_at_us = (self.published_at_us + gap_us).min(now_us);
    }
}
