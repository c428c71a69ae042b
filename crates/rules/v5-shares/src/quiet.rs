//! Holders that are far below the level, as most are, and so need no row.
//!
//! What they spend goes into one sum for each class, which is paid first, as their small debts would have been. All that is kept
//! of each is when it was last seen, and what it spent in that period.

use crate::census::Period;
use crate::ledger::Ledger;
use crate::table::Id;
use crate::{Figures, Offer, UNIT, price};

/// The sum holds so much of its class's budget at most. So a crowd that comes at once has rows, and debts.
const MOST_OWED_MS: i64 = 20;
const MOST_COST: i64 = 64;
const COST_BITS: u32 = 8;

/// The most that a quiet holder spends in a period: a twentieth of the level.
#[inline]
pub fn most_cost(figures: &Figures) -> u32 {
    (figures.allowance / (4 * UNIT)).min(MOST_COST) as u32
}

/// What the table keeps in place of a row.
#[inline]
pub fn note(seen: Period, cost: u32) -> u32 {
    seen.short() << COST_BITS | cost
}

#[inline]
pub fn last_seen(note: u32, now: Period) -> Period {
    if note == 0 { Period::default() } else { now.back_to(note >> COST_BITS) }
}

impl Ledger {
    /// Charges a copy of the crowd, if its holder has no row and still needs none.
    #[inline]
    pub fn charge_if_quiet(&mut self, offer: &Offer) -> bool {
        let (id, class) = (Id::new(offer.holder.0, offer.class), offer.class as usize);
        let Some(before) = self.holders.note(id) else { return false };
        let (venue, price) = (&mut self.venue, price(offer.cost, 1));
        let (figures, now) = (&venue.figures[class], Period::at(venue.now_ms));
        let mut seen = last_seen(before, now);
        let cost = offer.cost.saturating_add(if seen == now { before % (1 << COST_BITS) } else { 0 });
        if cost > most_cost(figures) || venue.quiet_owed[class] + price > figures.budget_per_ms * MOST_OWED_MS
        {
            return false;
        }
        venue.crowds[class].note(now, &mut seen, offer.weight);
        for sum in [&mut venue.quiet_owed[class], &mut venue.owed[class], &mut venue.excess] {
            *sum += price;
        }
        self.holders.set_note(id, note(now, cost));
        true
    }
}
