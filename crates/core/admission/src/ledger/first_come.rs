//! The baseline for benchmarks: drops the excess evenly over all copies, as one full queue would.

use tidewater_types::Micros;
use tidewater_types::peer::Throttle;

use super::account::Grant;

/// The worker stops after this long, so that no venue can be left running this build.
const LIFETIME_US: Micros = 600_000_000;

#[derive(Default)]
pub struct FirstCome {
    /// The part of all copies to admit.
    pub fitting: f64,
    credit: f64,
    started_us: Option<Micros>,
}

impl FirstCome {
    pub fn judge(&mut self, now_us: Micros) -> Result<Grant, Throttle> {
        let ends_us = *self.started_us.get_or_insert(now_us) + LIFETIME_US;
        assert!(
            now_us < ends_us,
            "this build has the first-come baseline, which runs for ten minutes at most"
        );
        self.credit += self.fitting;
        if self.credit < 1.0 {
            return Err(Throttle { rate_per_s: 1, retry_after_ms: 1, ban_us: 0, rationed: false });
        }
        self.credit -= 1.0;
        Ok(Grant::Plain)
    }
}
