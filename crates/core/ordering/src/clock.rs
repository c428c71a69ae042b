//! What the venue's clock should read. It never goes back, so no key's time comes twice.
//!
//! It runs by the monotonic clock, and is steered gently toward the replicas' wall clocks. A leap cannot be undone, so
//! it makes one only as far as it has grounds for:
//!
//! | the wall clocks are | and | the venue's clock |
//! |---|---|---|
//! | ahead | the venue is running | runs on |
//! | up to 5 minutes ahead | it starts cold | leaps |
//! | further ahead, or may be | it starts cold | runs on [unconfirmed](ClockState::Unconfirmed) |
//! | ahead | it is restored or forced | first leaps as far as the operator's own clock agreed, and then as above |
//! | ahead | that was planned with no such clock | first leaps as far as four of them agree, and then as above |
//! | ahead | it is new, or leaves rules before 4, or the operator says `set-clock` | leaps |
//! | behind | | runs on |
//! | behind | the operator says `set-clock` | [eases](ClockState::Easing) |
//!
//! Workers stamp messages by the leader's clock, which replicas follow by the measured round trips of their
//! own vertices. A link that is slower one way than the other shifts its replica's stamps by half the
//! difference.

use std::ops::RangeInclusive;

use tidewater_policy::followed_clock::STEER_ONE_IN;
use tidewater_policy::planted::Bug;
use tidewater_types::clock::{ClockState, LONGEST_LEAP_MS, Reading};
use tidewater_types::dag::Standing;
use tidewater_types::machine::{Now, WRONG_CLOCKS};
use tidewater_types::peer::ClockOrder;
use tidewater_types::seal::Rules;
use tidewater_types::{Height, Micros, QUORUM, UnixMillis};

use crate::primary::{Primary, Role};
use crate::view::View;

/// Clocks this close agree. A key may be as far in the future.
const AGREE_MS: u64 = 1_000;
/// Wall clocks that are further off than this steer nothing.
const STEER_MS: u64 = 5_000;
/// While Linux slews a wall clock, the monotonic clock runs fast or slow with it, by a tenth at most.
const SLEW_ONE_IN: u64 = 10;
/// Two clocks that are read in whole milliseconds may seem to part by this much.
const ROUNDING_US: Micros = 2_000;
/// An order holds for long enough that a new leader would obey it too.
const ORDER_US: Micros = 2_000_000;
/// The leader's stamp clock runs evenly, and is set only when it is ahead of the venue's or this far behind.
const STAMP_LAG_US: Micros = 6_000;

/// What the chain says of the clock.
#[derive(Clone, Copy, Default)]
struct Tip {
    /// The time of the newest anchor.
    time: UnixMillis,
    state: ClockState,
    /// How far it may leap, if the venue has not been running.
    leap_ms: Option<u64>,
    /// That counts from here, if the wall clocks have come so far.
    vouched: UnixMillis,
}

impl Tip {
    fn of(view: &View) -> Self {
        let tip = view.chain.tip();
        let is_starting = view.standing != Standing::Active
            || view.is_starting_cold()
            || tip.seal.clock == ClockState::Unconfirmed;
        let is_new = tip.height == Height(0) || tip.rules < Rules::CURRENT && stopped_before_rules_4(view);
        let leap_ms = is_starting.then_some(if is_new { u64::MAX } else { LONGEST_LEAP_MS });
        Self {
            time: tip.time,
            state: tip.seal.clock,
            leap_ms,
            vouched: view.history.undone_until(&view.chain),
        }
    }
}

/// The manuals of the releases before 0.4.0 promised that an upgrade resumes by itself. The empty blocks on the way from their
/// rules keep the time of the stop.
fn stopped_before_rules_4(View { chain, .. }: &View) -> bool {
    chain.newest_first().take_while(|it| it.time == chain.tip().time).any(|it| it.rules < Rules::V4)
}

#[derive(Default)]
pub struct Clock {
    /// The venue's time in microseconds, and the monotonic time of that reading. A leap enters it only through an anchor.
    last: (u64, Micros),
    /// The true time lay in this range, at the last monotonic time at which four wall clocks were in reach.
    walls: Option<(RangeInclusive<UnixMillis>, Micros)>,
    leaps_until_us: Micros,
    eases_until_us: Micros,
    skip_to: UnixMillis,
    /// For the next seal.
    state: ClockState,
    /// How far ahead of four wall clocks it is, or behind if negative.
    error_ms: i64,
    /// How far steering has to have brought a lead down by now.
    due_lead_us: Micros,
    /// How far behind the true time it may be, for all that the wall clocks in reach can show.
    most_behind_ms: u64,
}

impl Clock {
    fn obey(&mut self, now_us: Micros, order: ClockOrder) {
        self.eases_until_us = now_us + ORDER_US;
        match order {
            ClockOrder::Set(_) => self.leaps_until_us = now_us + ORDER_US,
            ClockOrder::SkipTo(time) => self.skip_to = time,
        }
    }

    /// The time and the state for the next anchor.
    pub fn read_in(&mut self, now: Now, view: &View) -> (UnixMillis, ClockState) {
        self.note_walls(now.mono_us, &view.peers.clocks(now, &view.layout));
        (self.read(now.mono_us, Tip::of(view)), self.state)
    }

    /// Each wall clock in reach is known to read within its range.
    fn note_walls(&mut self, now_us: Micros, clocks: &[RangeInclusive<UnixMillis>]) {
        let mut least = Vec::from_iter(clocks.iter().map(|it| *it.start()));
        let mut most = Vec::from_iter(clocks.iter().map(|it| *it.end()));
        least.sort_unstable_by(|a, b| b.cmp(a));
        most.sort_unstable();
        // With three wrong at most, the true time lies between these. With all seven in reach, both are the median.
        let wrong = if Bug::TrustTheClocksInReach.is_planted() { (clocks.len() - 1) / 2 } else { QUORUM - 1 };
        if let (Some(&earliest), Some(&latest)) = (least.get(wrong), most.get(wrong)) {
            self.walls = Some((earliest..=latest, now_us));
        }
    }

    /// The nearest time to `time` that the wall clocks allow.
    fn wall(&self, now_us: Micros, time: UnixMillis) -> Option<UnixMillis> {
        let (range, at_us) = self.walls.as_ref()?;
        let since_ms = (now_us - at_us) / 1_000;
        Some(time.min(range.end() + since_ms).max(range.start() + since_ms))
    }

    /// A lead must shrink even while this machine's own clock adds to it.
    fn steer(&mut self, time_us: u64, wall_us: u64, elapsed_us: Micros) -> u64 {
        let (most_us, slewed_us) = (elapsed_us / STEER_ONE_IN, elapsed_us / SLEW_ONE_IN);
        let lead_us = time_us.saturating_sub(wall_us);
        // What a slew cannot have added is a step of the wall clocks.
        let stepped_us = lead_us.saturating_sub(ROUNDING_US + slewed_us.min(ROUNDING_US));
        self.due_lead_us = self.due_lead_us.max(stepped_us).saturating_sub(most_us);
        let back_us = lead_us.saturating_sub(self.due_lead_us).clamp(most_us, most_us + slewed_us);
        wall_us.clamp(time_us.saturating_sub(back_us), time_us + most_us)
    }

    fn read(&mut self, now_us: Micros, tip: Tip) -> UnixMillis {
        let elapsed_us = now_us - self.last.1;
        // A new clock has no reading to run on from.
        let run_on_us = if self.last.0 == 0 { 0 } else { self.last.0 + tip.state.pace(elapsed_us) };
        let mut time_us = run_on_us.max(tip.time.max(self.skip_to) * 1_000);
        let known = self.wall(now_us, time_us / 1_000);
        let wall = known.unwrap_or(time_us / 1_000);
        if tip.state != ClockState::Easing && (1..=STEER_MS).contains(&wall.abs_diff(time_us / 1_000)) {
            time_us = self.steer(time_us, wall * 1_000, elapsed_us);
        } else {
            self.due_lead_us = 0;
        }
        self.last = (time_us, now_us);

        let time = (time_us / 1_000).max(tip.time).max(tip.vouched.min(wall));
        let is_confirmed = now_us < self.leaps_until_us || Bug::TrustTheClocksInReach.is_planted();
        let leap_ms = if is_confirmed { u64::MAX } else { tip.leap_ms.unwrap_or(0) };
        let time = if wall.saturating_sub(time) <= leap_ms { time.max(wall) } else { time };
        self.error_ms = time as i64 - wall as i64;
        let begins_to_ease = now_us < self.eases_until_us && time > wall + AGREE_MS;
        self.most_behind_ms =
            self.wall(now_us, UnixMillis::MAX).map_or(0, |latest| latest.saturating_sub(time));
        let is_in_doubt = known.is_none_or(|wall| wall > time) || self.most_behind_ms > leap_ms;
        self.state = if tip.leap_ms.is_some() && is_in_doubt {
            ClockState::Unconfirmed
        } else if begins_to_ease || tip.state == ClockState::Easing && time > wall {
            ClockState::Easing
        } else {
            ClockState::Steady
        };
        time
    }

    /// The leader's clock reads `most_us` at most. This one is further on if it missed some easing, or if it followed an
    /// anchor that was dropped. It must not bring that lead back on the day that it leads.
    pub fn follow_leader(&mut self, now_us: Micros, most_us: u64) {
        if self.last.0 > most_us + AGREE_MS * 1_000 {
            self.last = (most_us, now_us);
        }
    }

    pub fn error_seconds(&self) -> f64 {
        self.error_ms as f64 / 1e3
    }

    /// What to tell the operator, if most wall clocks disagree with the venue's.
    pub fn complaint(&self) -> Option<String> {
        if self.state == ClockState::Unconfirmed
            && self.error_ms >= 0
            && self.most_behind_ms > LONGEST_LEAP_MS
        {
            return Some(format!(
                "{WRONG_CLOCKS}: the venue's is {} s behind some replicas', and too few are in reach to outvote those, so only \
                 cancels and exits run. Put the wrong ones right, and if this remains run `tidewater operator set-clock`",
                self.most_behind_ms / 1_000
            ));
        }
        let seconds = self.error_ms.unsigned_abs() / 1_000;
        let side = if self.error_ms > 0 { "ahead of" } else { "behind" };
        let advice = match self.state {
            ClockState::Steady => {
                "and runs on. Put theirs right, and if this remains run `tidewater operator set-clock`"
            }
            ClockState::Unconfirmed => {
                "too far for a start to follow, so only cancels and exits run. If theirs are right, run \
                 `tidewater operator set-clock`, which cannot be undone. If not, put them right"
            }
            // Nothing is left for the operator to do.
            ClockState::Easing => return None,
        };
        (self.error_ms.unsigned_abs() > AGREE_MS)
            .then(|| format!("{WRONG_CLOCKS}: the venue's is {seconds} s {side} most replicas', {advice}"))
    }
}

impl Primary {
    pub(crate) fn order_clock(&mut self, now_us: Micros, order: ClockOrder) {
        // An executor replays commands too. One from before this start says nothing of the wall clocks since.
        let is_old =
            |height: Height| self.joined.as_ref().is_none_or(|it| height.number() <= it.height.number() + 1);
        if !matches!(order, ClockOrder::Set(height) if is_old(height)) {
            self.clock.obey(now_us, order);
        }
    }

    /// Takes the stamp clock from a vertex of the leader's that has just come.
    pub(crate) fn hear_time(&mut self, now_us: Micros, reading: Reading) {
        let (view, leader) = (&self.view, self.view.chain.term().leader);
        let Some(measured_us) = view.peers.one_way_us(leader) else { return };
        // A round trip that spans a pause of this process says nothing of the link.
        let is_measured = view.peers.has_spoken_since(leader, view.stalls.woke_us());
        let given_us = view.layout.round_trip_us(view.me, leader) / 2;
        let one_way_us = if is_measured { measured_us } else { measured_us.min(given_us) };
        self.reached = reading;
        let time_us = reading.time_us + reading.state.pace(one_way_us);
        self.stamp_clock.sample(now_us, Reading { time_us, ..reading });
        if let Some(age_us) = view.peers.age_us(now_us, leader).filter(|_| reading.time_us > 0) {
            self.clock.follow_leader(now_us, reading.time_us + STAMP_LAG_US + age_us);
        }
    }

    /// A follower keeps the venue's clock too, against the day that it leads.
    pub(crate) fn keep_time(&mut self, now: Now) {
        let (now_us, view) = (now.mono_us, &self.view);
        let time_us = 1_000 * self.clock.read_in(now, view).0;
        if !matches!(self.role, Role::Leading(_)) {
            return;
        }
        let (tip, stamp) = (view.chain.tip(), self.stamp_clock.read(now_us));
        let (epoch, state) = (tip.height.epoch(), tip.seal.clock);
        // This replica may never have heard the last leader.
        let readings = view.peers.all().map(|it| it.gossip.stamp_clock).chain([stamp]);
        let start = readings.filter(|it| it.epoch == epoch).map(|it| it.start).max().unwrap_or(0);
        let is_same = (stamp.epoch, stamp.start, stamp.state) == (epoch, start, state);
        if time_us.checked_sub(stamp.time_us).filter(|_| is_same).is_none_or(|lag_us| lag_us > STAMP_LAG_US) {
            let time_us = time_us.saturating_sub(STAMP_LAG_US / 2);
            self.stamp_clock.set(now_us, Reading { epoch, start, state, time_us });
        }
        self.reached = self.stamp_clock.read(now_us);
    }
}

#[cfg(test)]
mod tests;
