//! Tells an overload from a signal or a stall, which must throttle nobody.

/// A backlog must reach this, and last this long.
const LEAST_S: f64 = 0.1;
pub const PATIENCE_S: f64 = 0.2;
/// No signal leaves so long a one, so it need not last.
const MOST_S: f64 = 0.75;
/// One that shrinks fast enough to be gone this long after its peak needs no limit.
const PASSING_S: f64 = 1.0;

#[derive(Default)]
pub struct Onset {
    /// The backlog's last peak, and the time since.
    peak_s: f64,
    since_peak_s: f64,
}

impl Onset {
    /// Takes the backlog of each step, and for how long there has been one. A flood needs no patience.
    pub fn is_due(&mut self, span_s: f64, backlog_s: f64, behind_s: f64, is_flood: bool) -> bool {
        self.since_peak_s += span_s;
        let is_passing = backlog_s < self.peak_s * (1.0 - self.since_peak_s / PASSING_S);
        if !is_passing || backlog_s == 0.0 {
            (self.peak_s, self.since_peak_s) = (backlog_s, 0.0);
        }
        backlog_s > LEAST_S && (is_flood || (behind_s >= PATIENCE_S || backlog_s > MOST_S) && !is_passing)
    }
}
