//! The rule for one stage.
//!
//! Its *speed* is what it delivers in a second of being busy. It sets no limit until the [onset](super::onset) of an overload.
//! The limit is then a tenth below the speed, and by more to work the backlog off by a deadline. While there is no backlog a
//! higher speed is tried, ever faster, until that meets one or all that is offered fits.
//!
//! That tenth, and what throttling itself costs, would go on throttling a load that the stage had just been carrying. So under a
//! [usual](super::carried) load the limit is lifted as soon as the backlog is short.

use tidewater_types::Micros;

use super::onset::{LEAST_S, Onset, PATIENCE_S};
use super::standing::Standing;
use crate::seconds;

/// The most of the speed that is admitted. A stage that is always busy never makes up for a stall, and a slower replica falls
/// behind for good.
const MOST_PART: f64 = 0.9;
/// The least. Quiet holders pass a backlog, so a deep cut would hurt them more than a long one does.
pub const LEAST_PART: f64 = 0.4;
/// From this long into an overload, shares must be even and the capacity used. What is left of a backlog would take a part of it.
const FAIR_S: f64 = 2.0;
/// So the first backlog is to be gone after this long, and its rest over the shorter time.
const DRAIN_S: f64 = 1.5;
const REST_DRAIN_S: f64 = 0.2;
/// Any later one is worked off over this time.
const LATER_DRAIN_S: f64 = 0.4;
/// The speed is a mean over about this time.
const MEMORY_S: f64 = 0.5;
/// A stage that has caught up, and runs so many times faster than that, was only slow for a while. That is forgotten over this time.
const FASTER: f64 = 1.25;
const SLOWED_MEMORY_S: f64 = 0.04;
/// After `t` seconds with no backlog, the logarithm of the speed that is tried rises by this times `t` a second.
const PROBE_PER_S2: f64 = 0.1;
/// The same for `t³`, where nothing shows how busy the stage is and nothing at all has waited. It stays near what was measured
/// for a second, and finds three times that in two.
const BLIND_PROBE_PER_S4: f64 = 0.3;
/// A limit of which less than this part is used says nothing of a higher one, and stays where it is. After this long it is
/// given up, since something else must be what throttles.
const USED_PART: f64 = 0.7;
const UNUSED_S: f64 = 1.0;
/// A backlog at less than this rate more likely comes from a busy host than from the load, and shedding would
/// reach quiet holders without curing it. So the limit falls further only as the backlog grows past `SEVERE_S`.
const MODEST_PER_S: f64 = 100_000.0;
const SEVERE_S: f64 = 0.5;
/// A queue for links or disks does go when less is admitted, at any rate. So once one is this long the stage is *narrow*, and has no
/// such floor while its limit lasts.
const NARROW_S: f64 = 0.25;
/// Links may be widened many times over at once, so their probe finds ten times the speed within two seconds. Sockets hide a queue
/// at first, so what is offered must then fit for this long before the limit is lifted.
const NARROW_PROBE_PER_S4: f64 = 1.0;
const FITTED_S: f64 = 0.5;

/// What is known of a stage at one step.
#[derive(Clone, Copy)]
pub struct Report {
    pub now_us: Micros,
    pub span_s: f64,
    pub backlog_us: Micros,
    /// The backlog is known to be a queue, and not the delays of a busy host.
    pub is_queued: bool,
    /// With none, the stage is known to be busy only while it has a backlog.
    pub busy_part: Option<f64>,
    /// The least and the most that its work is worth, in admitted cost.
    pub work_per_s: (f64, f64),
    pub is_throttling: bool,
    pub is_flood: bool,
    /// The cost a second of what is offered, while that is no more than the venue has carried.
    pub usual_per_s: Option<f64>,
    /// A limit has been lifted since it last carried anything.
    pub is_in_doubt: bool,
}

pub struct Stage {
    target_s: f64,
    standing: Standing,
    backlog_s: f64,
    onset: Onset,
    /// How long the backlog has been over the target, and how long under it. One of them is 0.
    behind_s: f64,
    clear_s: f64,
    /// How long nothing at all has waited.
    empty_s: f64,
    unused_s: f64,
    /// How long all that is offered has fitted under the limit.
    fitted_s: f64,
    /// How long the load has been usual, with a short backlog.
    usual_s: f64,
    speed_per_s: f64,
    /// The busy time that the speed rests on. It fades.
    busy_s: f64,
    /// The speed that the limit goes by. It is higher while there is no backlog.
    tried_per_s: f64,
    is_limiting: bool,
    limited_s: f64,
    is_swamped: bool,
    is_narrow: bool,
}

impl Stage {
    pub fn new(target_us: Micros) -> Self {
        Self {
            target_s: seconds(target_us),
            standing: Standing::new(target_us),
            backlog_s: 0.0,
            onset: Onset::default(),
            behind_s: 0.0,
            clear_s: 0.0,
            empty_s: 0.0,
            unused_s: 0.0,
            fitted_s: 0.0,
            usual_s: 0.0,
            speed_per_s: 0.0,
            busy_s: 0.0,
            tried_per_s: 0.0,
            is_limiting: false,
            limited_s: 0.0,
            is_swamped: false,
            is_narrow: false,
        }
    }

    pub fn is_limiting(&self) -> bool {
        self.is_limiting
    }

    /// The backlog that stood at the last step.
    pub fn backlog_s(&self) -> f64 {
        self.backlog_s
    }

    /// The speed that its limit goes by.
    pub fn tried_per_s(&self) -> f64 {
        self.tried_per_s
    }

    /// A speed that has been measured counts for more than this limit, which may have been working a backlog off.
    pub fn limit_to(&mut self, per_s: f64) {
        if self.is_limiting {
            return;
        }
        if self.busy_s == 0.0 {
            (self.speed_per_s, self.busy_s) = (per_s / MOST_PART, MEMORY_S / 5.0);
        }
        (self.is_limiting, self.clear_s, self.empty_s, self.unused_s, self.usual_s) =
            (true, 0.0, 0.0, 0.0, 0.0);
    }

    pub fn note_seal(&mut self, now_us: Micros) {
        self.standing.note_seal(now_us);
    }

    /// The cost a second to admit, if this stage sets a limit.
    pub fn step(&mut self, report: Report) -> Option<f64> {
        let Report { span_s, work_per_s: (_, done_per_s), .. } = report;
        let backlog_s = self.standing.part_s(report.now_us, report.backlog_us);
        self.backlog_s = backlog_s;
        let excess_s = (backlog_s - self.target_s).max(0.0);
        let is_behind = excess_s > 0.0;
        (self.behind_s, self.clear_s) =
            if is_behind { (self.behind_s + span_s, 0.0) } else { (0.0, self.clear_s + span_s) };
        self.empty_s = if report.backlog_us == 0 { self.empty_s + span_s } else { 0.0 };
        self.measure(report, is_behind);
        if is_behind || !self.is_limiting || self.tried_per_s < self.speed_per_s {
            self.tried_per_s = self.speed_per_s;
        }

        let is_used = is_behind || done_per_s > USED_PART * MOST_PART * self.tried_per_s;
        self.unused_s = if is_used { 0.0 } else { self.unused_s + span_s };
        let may_carry = |usual_per_s| !report.is_in_doubt || self.speed_per_s >= usual_per_s;
        let is_usual = excess_s <= LEAST_S && report.usual_per_s.is_some_and(may_carry);
        self.usual_s = if is_usual { self.usual_s + span_s } else { 0.0 };
        self.fitted_s = if report.is_throttling || is_behind { 0.0 } else { self.fitted_s + span_s };
        let has_fitted = self.clear_s >= PATIENCE_S && !report.is_throttling;
        let is_over = has_fitted && (!self.is_narrow || self.fitted_s >= FITTED_S)
            || self.usual_s >= PATIENCE_S
            || self.unused_s >= UNUSED_S;
        self.is_limiting &= !is_over;
        self.is_limiting |= self.onset.is_due(report, excess_s, self.behind_s);
        self.limited_s = if self.is_limiting { self.limited_s + span_s } else { 0.0 };
        self.is_narrow = self.is_limiting && (self.is_narrow || report.is_queued && backlog_s > NARROW_S);
        if !self.is_limiting {
            return None;
        }
        if is_used {
            let probe_per_s4 = if self.is_narrow { NARROW_PROBE_PER_S4 } else { BLIND_PROBE_PER_S4 };
            let blind_per_s =
                if report.busy_part.is_none() { probe_per_s4 * self.empty_s.powi(3) } else { 0.0 };
            self.tried_per_s *= 1.0 + blind_per_s.max(PROBE_PER_S2 * self.clear_s) * span_s;
        }
        let severity = if self.is_narrow { 10.0 } else { backlog_s / SEVERE_S }.clamp(1.0, 10.0).powi(2);
        self.speed_per_s = self.speed_per_s.max(MODEST_PER_S / severity);
        // A stage that is slow for other reasons has a backlog at any rate, and delivers only what is admitted. Each cut would then
        // lower its speed, and call for the next. So a usual load is cut only once, unless a severe backlog outlasts that cut.
        self.is_swamped = self.limited_s >= FAIR_S && (self.is_swamped || backlog_s > SEVERE_S);
        let usual_per_s = report.usual_per_s.filter(|_| !self.is_swamped);
        let least_per_s = MODEST_PER_S.max(LEAST_PART * usual_per_s.unwrap_or(0.0)) / severity;
        let drain_s = if self.limited_s < FAIR_S {
            (DRAIN_S - self.limited_s).max(REST_DRAIN_S)
        } else {
            LATER_DRAIN_S
        };
        let part = MOST_PART - excess_s / drain_s;
        Some((self.tried_per_s * part.max(LEAST_PART)).max(least_per_s))
    }

    fn measure(
        &mut self,
        Report { span_s, busy_part, work_per_s: (least, most), .. }: Report,
        is_behind: bool,
    ) {
        if busy_part.is_none() && !is_behind {
            self.speed_per_s = self.speed_per_s.max(least);
        }
        let busy_part = busy_part.unwrap_or(is_behind.into());
        let is_faster = busy_part > 0.0 && least > FASTER * self.speed_per_s * busy_part;
        let was_slowed = self.is_limiting && self.backlog_s < LEAST_S && is_faster;
        let memory_s = if was_slowed { SLOWED_MEMORY_S } else { MEMORY_S };
        self.busy_s = self.busy_s * (-span_s / memory_s).exp() + busy_part * span_s;
        if busy_part * span_s > 0.0 {
            // A stage works in larger lots as it gets busier, so only a backlog shows that a limit is too high.
            let most = if self.is_limiting && !is_behind { f64::MAX } else { most / busy_part };
            let seen_per_s = self.speed_per_s.clamp(least / busy_part, most);
            self.speed_per_s += (seen_per_s - self.speed_per_s) * busy_part * span_s / self.busy_s;
        }
    }
}
