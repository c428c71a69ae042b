//! Finds the capacity that the machines really carry. The leader runs this, and its seals commit the figure.
//!
//! While there is a backlog, what gets done is the venue's speed. The figure lies a tenth below that speed, and by
//! more to work the backlog off. While there is none the estimate rises, ever faster, until it meets one or all that is
//! offered fits.

mod late_workers;
mod standing;

use tidewater_types::Micros;

use self::late_workers::LateWorkers;
use self::standing::Standing;
use crate::seconds;

/// With two paces more, the backlog that a full venue is held to.
const TARGET_US: Micros = 2_000;
/// A backlog must last this much longer, and reach this, so that neither a signal nor a stall throttles anybody.
const PATIENCE_S: f64 = 0.2;
const ONSET_S: f64 = 0.1;
/// Nor does one that is shrinking fast enough to be gone this long after its peak. The machines carry that load.
const PASSING_S: f64 = 1.0;
/// Where throttling began less than this long ago, a backlog needs no patience. More is offered than the
/// ceiling, and until there is a figure that much is admitted.
const FRESH_S: f64 = 0.5;
/// The most of the speed that is admitted. Executors that are always busy never make up for a stall, and a slower
/// one falls behind for good.
const MOST_PART: f64 = 0.9;
/// A backlog is worked off over about this time, but with no less than this part of the speed admitted. Quiet holders
/// pass it meanwhile, and a figure that swings would split the capacity unevenly. But an overload begins with a second's work or
/// more, which must be gone after two.
const DRAIN_S: f64 = 0.6;
const LEAST_PART: f64 = 0.3;
/// So once the executors' is this old, it is worked off faster. Copies that wait behind it find less capacity left.
const OVERDUE_S: f64 = 1.0;
const OVERDUE_DRAIN_S: f64 = 0.2;
/// How slowly the estimate follows what gets done.
const LEARN_S: f64 = 0.3;
/// After `t` seconds with no backlog, the estimate's logarithm rises by this times `t` a second.
const PROBE_PER_S2: f64 = 0.1;
/// The same while the executors are busy for less than this part of the time.
const BOLD_PROBE_PER_S2: f64 = 2.0;
const IDLE_PART: f64 = 0.75;
/// A figure of which less than this part is used says nothing of a higher one, and stays where it is. After this
/// long it is given up, since it must be the operator's ceiling that throttles.
const USED_PART: f64 = 0.7;
const UNUSED_S: f64 = 1.0;
/// A backlog at less than this rate more likely comes from a busy host than from the load, and shedding would
/// reach quiet holders without curing it. So the figure falls further only as the backlog grows past `SEVERE_S`.
const MODEST_PER_S: f64 = 100_000.0;
const SEVERE_S: f64 = 0.5;
/// The most that one step counts for, so that a pause of the leader's own is no evidence.
const LONGEST_STEP_US: Micros = 50_000;

/// What the leader sees of the whole venue.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// How long a message that is admitted now would wait for the executors, and for the workers.
    pub backlog_us: Micros,
    pub workers_us: Micros,
    /// The cost that the executors run.
    pub done_per_s: u32,
    /// For how much of the time they are busy, which is above 0.
    pub busy_part: f64,
    pub is_throttling: bool,
}

pub struct CapacityFinder {
    target_s: f64,
    stepped_us: Micros,
    /// Of the longer of the two backlogs, and of the executors' alone.
    standing: Standing,
    executors: Standing,
    /// The backlog's last peak, and the time since.
    peak_s: f64,
    since_peak_s: f64,
    /// How long the backlog has been over the target, and how long under it. One of them is 0.
    behind_s: f64,
    clear_s: f64,
    unused_s: f64,
    /// When the venue was last seen not to throttle.
    unthrottled_us: Option<Micros>,
    /// Set while the venue admits less than the operator's ceiling.
    speed_per_s: Option<f64>,
    workers: LateWorkers,
}

impl CapacityFinder {
    /// Carries on from the figure that the last leader `committed`.
    pub fn new(now_us: Micros, pace_us: Micros, committed: Option<u32>) -> Self {
        let target_us = TARGET_US + 2 * pace_us;
        Self {
            target_s: seconds(target_us),
            stepped_us: now_us,
            standing: Standing::new(now_us, target_us),
            executors: Standing::new(now_us, target_us),
            peak_s: 0.0,
            since_peak_s: 0.0,
            behind_s: 0.0,
            clear_s: 0.0,
            unused_s: 0.0,
            unthrottled_us: None,
            speed_per_s: committed.map(|per_s| f64::from(per_s) / MOST_PART),
            workers: LateWorkers::after(committed.unwrap_or(0).into()),
        }
    }

    pub fn note_seal(&mut self, now_us: Micros) {
        self.standing.note_seal(now_us);
        self.executors.note_seal(now_us);
    }

    /// Whether the backlog is under the line that falls from its peak to nothing in [`PASSING_S`].
    fn is_passing(&mut self, excess_s: f64, span_s: f64) -> bool {
        self.since_peak_s += span_s;
        let is_passing = excess_s < self.peak_s * (1.0 - self.since_peak_s / PASSING_S);
        if !is_passing || excess_s == 0.0 {
            (self.peak_s, self.since_peak_s) = (excess_s, 0.0);
        }
        is_passing
    }

    /// The cost a second to admit, or `None` if the machines set no limit.
    pub fn step(&mut self, now_us: Micros, load: Load) -> Option<u32> {
        let span_s = seconds((now_us - std::mem::replace(&mut self.stepped_us, now_us)).min(LONGEST_STEP_US));
        let (workers_us, done_per_s) =
            (self.workers.queue_us(span_s, load.workers_us), f64::from(load.done_per_s));
        let backlog_s = self.standing.part_s(now_us, load.backlog_us.max(workers_us));
        let are_executors_full = self.executors.part_s(now_us, load.backlog_us) > ONSET_S;
        if self.speed_per_s.is_none() {
            self.workers.follow(span_s, done_per_s);
        }
        let excess_s = (backlog_s - self.target_s).max(0.0);
        (self.behind_s, self.clear_s) =
            if excess_s > 0.0 { (self.behind_s + span_s, 0.0) } else { (0.0, self.clear_s + span_s) };

        self.unthrottled_us = if load.is_throttling { self.unthrottled_us } else { Some(now_us) };
        let is_fresh =
            load.is_throttling && self.unthrottled_us.is_some_and(|at_us| seconds(now_us - at_us) < FRESH_S);
        // Workers take longer than the patience to get so late, though a new leader has not seen that.
        let has_lasted = self.behind_s >= PATIENCE_S || seconds(workers_us) > SEVERE_S;
        let is_onset = excess_s > ONSET_S && (is_fresh || has_lasted);
        // Their lateness varies from turn to turn, and they need a few turns to begin throttling.
        let awaits_workers = workers_us > 0 && self.speed_per_s.is_some();
        if self.is_passing(excess_s, span_s) && !load.is_throttling && !awaits_workers {
            self.speed_per_s = None;
            return None;
        }
        // Workers get no slack: their queue shows only once it is long, so a probe from far below would overshoot.
        let busy_part = if workers_us > 0 { MOST_PART } else { load.busy_part };
        let measured_per_s = done_per_s / busy_part;
        let mut speed_per_s = self.speed_per_s.take().or(is_onset.then_some(measured_per_s))?;
        let is_used = excess_s > 0.0 || done_per_s > USED_PART * MOST_PART * speed_per_s;
        self.unused_s = if is_used { 0.0 } else { self.unused_s + span_s };
        if excess_s > 0.0 {
            speed_per_s += (measured_per_s - speed_per_s) * span_s / LEARN_S;
        } else if self.clear_s >= PATIENCE_S && !load.is_throttling || self.unused_s >= UNUSED_S {
            return None;
        } else if is_used {
            let probe_per_s2 = if busy_part < IDLE_PART { BOLD_PROBE_PER_S2 } else { PROBE_PER_S2 };
            speed_per_s *= 1.0 + probe_per_s2 * self.clear_s * span_s;
        }
        let least_per_s = MODEST_PER_S / (backlog_s / SEVERE_S).clamp(1.0, 10.0).powi(2);
        let speed_per_s = *self.speed_per_s.insert(speed_per_s.max(least_per_s));
        let is_overdue = self.behind_s > OVERDUE_S && load.backlog_us > workers_us;
        let part = MOST_PART - excess_s / if is_overdue { OVERDUE_DRAIN_S } else { DRAIN_S };
        let figure_per_s = (speed_per_s * part.max(LEAST_PART)).max(least_per_s);
        if workers_us == 0 {
            self.workers.rest(done_per_s.min(figure_per_s));
        }
        if workers_us == 0 || are_executors_full {
            return Some(figure_per_s as u32);
        }
        let (figure_per_s, least_speed_per_s) = self.workers.try_figure(span_s, figure_per_s, load);
        self.speed_per_s = Some(speed_per_s.max(least_speed_per_s));
        Some(figure_per_s as u32)
    }
}
