//! Finds the rate that a cluster can really carry, when that is less than its configured capacity.

use tidewater_types::Micros;

use crate::seconds;

/// The backlog that a strained cluster is held to. An absorbed burst leaves far less.
pub const TARGET_S: f64 = 0.1;
/// A backlog must stay over the target for this long to count, so that one stall throttles nobody.
const PATIENCE_S: f64 = 0.15;
/// The excess backlog is worked off over about this time.
const DRAIN_S: f64 = 0.5;
/// How slowly the estimate of the cluster's speed moves.
const LEARN_S: f64 = 0.5;
/// A backlog at less than this rate, or half the configured one, more likely comes from a busy host than
/// from the load, and shedding would reach quiet holders without curing it. So the capacity falls
/// further only as the backlog grows past `SEVERE_S`.
const MODEST_PER_S: f64 = 100_000.0;
const SEVERE_S: f64 = 0.5;

#[derive(Default)]
pub struct Strain {
    pub backlog_us: Micros,
    behind_s: f64,
    /// What the cluster is thought to carry, while it is strained.
    speed_per_s: Option<f64>,
}

impl Strain {
    /// The capacity to admit to, after another `span_s`. The strain is over once all that is offered fits.
    pub fn capacity_per_s(
        &mut self,
        span_s: f64,
        configured_per_s: f64,
        admitted_per_s: f64,
        offered_per_s: f64,
    ) -> f64 {
        let excess_s = seconds(self.backlog_us) - TARGET_S;
        self.behind_s = if excess_s > 0.0 { self.behind_s + span_s } else { 0.0 };
        let onset = (self.behind_s > PATIENCE_S).then_some(admitted_per_s.min(configured_per_s));
        let Some(speed_per_s) = self.speed_per_s.or(onset) else { return configured_per_s };

        let correction = (-excess_s / DRAIN_S).max(-0.75);
        let speed_per_s = speed_per_s * (correction * span_s / LEARN_S).exp();
        let severity = (seconds(self.backlog_us) / SEVERE_S).clamp(1.0, 10.0);
        let least_per_s = MODEST_PER_S.min(configured_per_s / 2.0) / severity.powi(2);
        let speed_per_s = speed_per_s.max(least_per_s);
        let recovered = excess_s < 0.0 && speed_per_s > configured_per_s.min(1.25 * offered_per_s);
        self.speed_per_s = (!recovered).then_some(speed_per_s);
        (speed_per_s * (1.0 + correction)).clamp(least_per_s, configured_per_s)
    }
}
