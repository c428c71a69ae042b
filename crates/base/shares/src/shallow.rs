//! A shortcut for a busy holder that is far from its allowance, as all are while the ledger is awake and limits nobody.
//!
//! Such a copy runs whatever its credit is, draws on none, and needs no row for its key. So only a few sums change. A test
//! compares the result with that of the full verdict.

#[cfg(test)]
mod tests;

use tidewater_types::Class;

use crate::census::Period;
use crate::ledger::{CREDIT_KEEPS_DEBT_AT, Ledger};
use crate::table::Id;
use crate::{Offer, UNIT, price};

impl Ledger {
    /// Charges a copy if the full verdict would do no more than this. False, with nothing done, otherwise.
    #[inline(always)]
    pub fn charge_if_shallow(&mut self, offer: &Offer) -> bool {
        let (venue, class) = (&mut self.venue, offer.class as usize);
        let Some(place) = self.holders.find(Id::new(offer.holder.0, offer.class)) else { return false };
        let (row, figures, now) = (&self.holders[place], &venue.figures[class], Period::at(venue.now_ms));
        let (debt, price) = (row.debt(figures), price(1, offer.weight));
        let is_plain = offer.cost == 1
            && !offer.is_repeat
            && venue.is_of_the_crowd(offer)
            && !venue.are_tiny[class]
            && (venue.floods.is_none() || offer.class != Class::Take);
        let is_listed = debt > 0 && row.parked_in == 0 && row.seen == now && row.weight == offer.weight;
        let is_shallow =
            debt + price <= figures.allowance / CREDIT_KEEPS_DEBT_AT && row.large_until_ms <= venue.now_ms;
        if !(is_plain && is_listed && is_shallow) {
            return false;
        }
        let (paid, credit) = (figures.paid, venue.credit_again(offer));
        let row = &mut self.holders[place];
        row.note_credit(credit, paid);
        row.rivals.note_sender(now, offer.sender.0 == offer.holder.0);
        row.counts.add(venue.arrived_ms(offer), 1);
        row.due = row.due.wrapping_add(price);
        venue.owed[class] += price * i64::from(offer.weight);
        venue.excess += UNIT;
        true
    }
}
