//! Bounds what a holder's minted keys are passed for being starved, since a key that is new is always starved.

use tidewater_shares::overdraft;
use tidewater_types::Micros;

use crate::meter::LEAD_S;
use crate::seconds;

/// A leaky bucket, in which a key need not wait for another's large message.
#[derive(Default)]
pub struct Relief {
    cost: f64,
    /// The costliest message since it was last within its lead.
    largest: u32,
    at_us: Micros,
    rate_per_s: f64,
}

impl Relief {
    /// Counts a copy, if there is room for it.
    #[inline]
    pub fn take(&mut self, now_us: Micros, rate_per_s: f64, cost: u32, is_quiet: bool) -> bool {
        let idle_s = seconds(now_us.saturating_sub(std::mem::replace(&mut self.at_us, now_us)));
        let meanwhile_per_s = std::mem::replace(&mut self.rate_per_s, rate_per_s).max(rate_per_s);
        let lead = 1.0 + rate_per_s * LEAD_S;
        self.cost = (self.cost - idle_s * meanwhile_per_s).clamp(0.0, lead + 2.0 * f64::from(self.largest));
        let has_room = self.cost <= lead + overdraft(self.largest.into(), cost.into(), is_quiet) as f64;
        if has_room {
            self.largest = if self.cost > lead { self.largest.max(cost) } else { cost };
            self.cost += f64::from(cost);
        }
        has_room
    }
}
