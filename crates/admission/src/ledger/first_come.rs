//! The baseline for benchmarks: drops the excess evenly over all copies, as one full queue would.

use super::account::Grant;
use crate::Throttle;

#[derive(Default)]
pub struct FirstCome {
    /// The part of all copies to admit.
    pub fitting: f64,
    credit: f64,
}

impl FirstCome {
    pub fn judge(&mut self) -> Result<Grant, Throttle> {
        self.credit += self.fitting;
        if self.credit < 1.0 {
            return Err(Throttle { rate_per_s: 1, retry_after_ms: 1 });
        }
        self.credit -= 1.0;
        Ok(Grant::Plain)
    }
}
