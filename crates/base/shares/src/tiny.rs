//! Shares of a few messages a second or less. One message for each holder is then much of the capacity.

use tidewater_types::fixes::AdmissionFix;

use crate::ledger::paid_in;
use crate::{Amount, Figures, Offer};

/// Holders' turns are staggered if they are further apart than this.
const STAGGERED_MS: u64 = 300;

/// What to take off a holder's allowance: from -1/4 to 3/4 of `one` message. Or else all that flood have their turns together.
#[inline(always)]
pub fn stagger(offer: &Offer, one: Amount, figures: &Figures) -> Amount {
    if one > paid_in(STAGGERED_MS, figures) && offer.fixes.has(AdmissionFix::TinySharesFit) {
        one / 256 * (Amount::from(offer.holder.0.wrapping_mul(0x9e37_79b9) >> 24) - 64)
    } else {
        0
    }
}
