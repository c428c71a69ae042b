//! Tells an overload from a signal or a stall, which must throttle nobody.

use super::stage::Report;

/// A backlog must reach this, and last this long.
pub const LEAST_S: f64 = 0.1;
pub const PATIENCE_S: f64 = 0.2;
/// Under a [usual](super::carried) load it must be over the least for this long. Machines that are nine tenths busy need that to make
/// up for a stall of 400 ms.
const USUAL_PATIENCE_S: f64 = 3.0;
/// Or it must reach this. More could not be run within three blocks while that load goes on, so every heavy message would be late.
const USUAL_MOST_S: f64 = 0.4;
/// No signal leaves so long a one, so it need not last.
const MOST_S: f64 = 0.75;
/// One that shrinks fast enough to be gone this long after its peak needs no limit.
const PASSING_S: f64 = 1.0;

#[derive(Default)]
pub struct Onset {
    /// The backlog's last peak, and the time since.
    peak_s: f64,
    since_peak_s: f64,
    /// For how long it has been over the least.
    long_s: f64,
}

impl Onset {
    /// Takes the backlog of each step, and for how long there has been one. A flood needs no patience.
    pub fn is_due(
        &mut self,
        Report { span_s, is_flood, usual_per_s, .. }: Report,
        backlog_s: f64,
        behind_s: f64,
    ) -> bool {
        self.long_s = if backlog_s > LEAST_S { self.long_s + span_s } else { 0.0 };
        self.since_peak_s += span_s;
        let is_passing = backlog_s < self.peak_s * (1.0 - self.since_peak_s / PASSING_S);
        if !is_passing || backlog_s == 0.0 {
            (self.peak_s, self.since_peak_s) = (backlog_s, 0.0);
        }
        let (is_flood, has_lasted) = match usual_per_s {
            Some(_) => (false, self.long_s >= USUAL_PATIENCE_S || backlog_s > USUAL_MOST_S),
            None => (is_flood, behind_s >= PATIENCE_S),
        };
        backlog_s > LEAST_S && (is_flood || (has_lasted || backlog_s > MOST_S) && !is_passing)
    }
}
