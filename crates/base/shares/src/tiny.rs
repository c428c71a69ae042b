//! Shares of a few messages a second or less. One message for each holder is then much of the capacity.
//!
//! So the debts can add up to seconds of it, and their bounds no longer keep the venue to it. The ledger then also counts what
//! has run, and holds such classes back while that *leads* the capacity.

use tidewater_types::Class;

use crate::ledger::{Venue, paid_in};
use crate::{Amount, Figures, Offer, UNIT, price};

/// Holders' turns are staggered if they are further apart than this.
const STAGGERED_MS: u64 = 300;
/// The venue may run so far ahead of its capacity before such shares wait.
const LEAD_MS: i64 = 100;
/// More is forgiven, so that a crowd's first messages leave no hole behind them.
const MOST_LEAD_MS: i64 = 150;

/// Whether `one` message takes its holder that long to pay. A holder of great weight may have a large share among tiny ones.
#[inline(always)]
pub fn is_tiny(one: Amount, figures: &Figures) -> bool {
    one > paid_in(STAGGERED_MS, figures)
}

/// What to take off a holder's allowance: from -1/4 to 3/4 of `one` message. Or else all that flood have their turns together.
#[inline(always)]
pub fn stagger(offer: &Offer, one: Amount, figures: &Figures) -> Amount {
    if is_tiny(one, figures) {
        one / 256 * (Amount::from(offer.holder.0.wrapping_mul(0x9e37_79b9) >> 24) - 64)
    } else {
        0
    }
}

/// Whether one message for each of so many debtors takes the class that long to pay.
pub fn are_tiny(debtors: usize, figures: &Figures) -> bool {
    debtors as i64 * UNIT > figures.budget_per_ms * STAGGERED_MS as i64
}

impl Venue {
    /// Call it before each payment.
    pub fn note_lead(&mut self, span_ms: i64) {
        let per_ms = self.terms.capacity_per_ms();
        let added: Amount = self.owed.iter().zip(&self.figures).map(|(owed, last)| owed - last.owed).sum();
        let lead = (self.lead + added - per_ms * span_ms).clamp(0, per_ms * MOST_LEAD_MS);
        self.lead = if self.are_tiny.contains(&true) { lead } else { 0 };
    }

    /// Whether to pay an eighth more, since such debts may be falling by as much.
    pub fn lags(&self) -> bool {
        self.lead == 0 && self.are_tiny.contains(&true)
    }

    /// What a cost adds to a debt. A share that is not tiny must not shrink while its class is held back, so it is charged as much
    /// less as it is paid.
    #[inline(always)]
    pub fn price(&mut self, offer: &Offer, cost: u32) -> Amount {
        let (whole, figures) = (price(cost, offer.weight), &self.figures[offer.class as usize]);
        if !self.holds_back(offer.class) || is_tiny(price(1, offer.weight), figures) {
            return whole;
        }
        self.lead += whole / 4 * Amount::from(offer.weight);
        whole - whole / 4
    }

    /// Whether the class is paid a quarter less, and its debtors with tiny shares must wait.
    #[inline]
    pub fn holds_back(&self, class: Class) -> bool {
        self.are_tiny[class as usize] && self.lead > self.terms.capacity_per_ms() * LEAD_MS
    }
}
