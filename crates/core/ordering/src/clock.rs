//! What the venue's clock should read.
//!
//! A cold start takes the time from the replicas' wall clocks. From then on it runs by the monotonic clock
//! and is steered gently toward theirs, so it follows no leap. If they are far from it, nobody can tell
//! which is right: it runs on, says so, and moves only on the operator's command.
//!
//! Workers stamp messages by the leader's clock, which replicas follow by the measured round trips of their
//! own vertices. A link that is slower one way than the other shifts its replica's stamps by half the
//! difference.

use tidewater_policy::planted::Bug;
use tidewater_types::followed_clock::STEER_ONE_IN;
use tidewater_types::machine::{Now, WRONG_CLOCKS};
use tidewater_types::peer::ClockOrder;
use tidewater_types::{Epoch, Micros, QUORUM, UnixMillis};

use crate::view::View;

/// Clocks this close agree. A key may be as far in the future.
const AGREE_MS: u64 = 1_000;
/// Wall clocks that are further off than this steer nothing.
const STEER_MS: u64 = 5_000;
/// An order holds for long enough that a new leader would obey it too.
const COMMAND_US: Micros = 2_000_000;

#[derive(Default)]
pub struct Clock {
    /// The venue's time in microseconds, and the monotonic time of that reading.
    last: (u64, Micros),
    /// This replica has been caught up, so the anchors that it has seen are of the present.
    running: bool,
    /// The epoch and the time of the newest anchor.
    tip: (Epoch, UnixMillis),
    commanded_until_us: Micros,
    easing_until_us: Micros,
    skip_to: UnixMillis,
    set_back_to: Option<UnixMillis>,
    /// How far ahead of four wall clocks it is, or behind if negative. A lead that is on purpose is left out.
    error_ms: i64,
}

impl Clock {
    pub fn note_caught_up(&mut self) {
        self.running = true;
    }

    /// A command from before the present `epoch` has been carried out.
    pub fn obey(&mut self, now_us: Micros, order: ClockOrder, epoch: Epoch) {
        match order {
            ClockOrder::Set(given) if given == epoch => self.commanded_until_us = now_us + COMMAND_US,
            ClockOrder::Set(_) => {}
            ClockOrder::SkipTo(time) => self.skip_to = time,
            ClockOrder::Ease => self.easing_until_us = now_us + COMMAND_US,
        }
    }

    /// The time for the next anchor instead of the last reading, if the operator has it go back.
    pub fn set_back_to(&self) -> Option<UnixMillis> {
        self.set_back_to
    }

    pub fn read_in(&mut self, now: Now, view: &View) -> UnixMillis {
        let tip = view.chain.tip();
        self.follow(tip.height.epoch(), tip.time);
        self.read(now.mono_us, view.peers.clocks(now, &view.layout), tip.time)
    }

    /// The newest anchor's time also falls when a new leader drops anchors that were never
    /// committed, but only one that begins an epoch sets the clock back.
    fn follow(&mut self, epoch: Epoch, time: UnixMillis) {
        let before = std::mem::replace(&mut self.tip, (epoch, time));
        if epoch != before.0 && time + AGREE_MS < before.1 {
            (self.last.0, self.commanded_until_us, self.skip_to) = (0, 0, 0);
        }
    }

    /// `clocks` are those of the replicas in reach, and `reached` is the time of the newest anchor.
    fn read(&mut self, now_us: Micros, mut clocks: Vec<UnixMillis>, reached: UnixMillis) -> UnixMillis {
        clocks.sort_unstable();
        // With three wrong at most, the true time lies between these. With all seven in reach, both are the median.
        let wrong = if Bug::TrustTheClocksInReach.is_planted() { clocks.len() / 2 } else { QUORUM - 1 };
        let earliest = clocks.iter().rev().nth(wrong).copied().unwrap_or(0);
        let latest = clocks.get(QUORUM - 1).copied().unwrap_or(UnixMillis::MAX);

        let elapsed_us = now_us - self.last.1;
        // A new clock has no reading to run on from.
        let run_on_us = if self.last.0 == 0 { 0 } else { self.last.0 + elapsed_us };
        let mut time_us = run_on_us.max(reached.max(self.skip_to) * 1_000);
        let (time, most_us) = (time_us / 1_000, elapsed_us / STEER_ONE_IN);
        let wall = time.min(latest).max(earliest);
        let (is_commanded, is_easing) =
            (now_us < self.commanded_until_us, now_us < self.easing_until_us && wall < time);
        self.set_back_to = (is_commanded && wall + AGREE_MS < reached).then_some(wall);
        if wall > time && (is_commanded || Bug::TrustTheClocksInReach.is_planted()) {
            time_us = wall * 1_000;
        } else if self.running && wall != time && (wall.abs_diff(time) <= STEER_MS || is_easing) {
            time_us = (wall * 1_000).clamp(time_us.saturating_sub(most_us), time_us + most_us);
        }
        self.last = (time_us, now_us);
        // Until this replica has caught up, only an anchor of a cold start can make that leap the venue's.
        let time = if self.running { time_us / 1_000 } else { (time_us / 1_000).max(wall) };
        self.error_ms = if is_easing { 0 } else { time as i64 - wall as i64 };
        time.max(reached)
    }

    /// Whether it may have been ahead of most wall clocks, so that they cannot have told it how long it was stopped.
    /// One that is told to ease was ahead on purpose, even if the stop has used that lead up.
    pub fn may_lead(&self, now_us: Micros) -> bool {
        now_us < self.easing_until_us || self.error_ms > AGREE_MS as i64
    }

    pub fn error_seconds(&self) -> f64 {
        self.error_ms as f64 / 1e3
    }

    /// What to tell the operator, if most wall clocks disagree with the venue's.
    pub fn complaint(&self) -> Option<String> {
        (self.error_ms.unsigned_abs() > AGREE_MS).then(|| {
            format!(
                "{WRONG_CLOCKS}: the venue's is {} s {} most replicas', and runs on. Put theirs right, and \
                 if this remains run `tidewater operator set-clock`",
                self.error_ms.unsigned_abs() / 1_000,
                if self.error_ms > 0 { "ahead of" } else { "behind" },
            )
        })
    }
}

#[cfg(test)]
mod tests;
