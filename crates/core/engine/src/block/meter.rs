//! What a message costs beyond its list price. The rule is published in `docs/admission.md`.
//!
//! Work that is not constant is counted in *steps*, each of well under the time of an ordinary message. So a venue
//! whose whole capacity goes on steps is still far from full. Only what every replica does alike may be counted.

use std::collections::BTreeMap;
use std::mem;

use tidewater_types::peer::Bill;
use tidewater_types::{Class, SenderId};

use crate::limits::FREE_STEPS;

/// None of it is state.
#[derive(Default)]
pub struct Meter {
    /// Of the message that is running.
    pub steps: usize,
    /// All cost beyond list prices since this engine started.
    extra_total: u64,
    /// Dead orders that have been cleared. That is nobody's cost, but takes as long as a message.
    cleared_total: u64,
    bills: BTreeMap<(SenderId, Class), Bill>,
}

impl Meter {
    /// Ends a message, and returns what its steps cost beyond the list price, if anything.
    #[inline(always)]
    pub fn take_extra(&mut self) -> Option<u32> {
        let steps = mem::take(&mut self.steps);
        (steps > FREE_STEPS).then(|| (steps - FREE_STEPS) as u32)
    }

    pub fn bill(&mut self, bill: Bill) {
        self.extra_total += u64::from(bill.extra);
        let all = self.bills.entry((bill.sender, bill.class)).or_insert(Bill { listed: 0, extra: 0, ..bill });
        (all.listed, all.extra) =
            (all.listed.saturating_add(bill.listed), all.extra.saturating_add(bill.extra));
    }

    pub fn note_cleared(&mut self, orders: u32) {
        self.cleared_total += u64::from(orders);
    }

    pub fn take_bills(&mut self) -> Vec<Bill> {
        mem::take(&mut self.bills).into_values().collect()
    }

    #[inline]
    pub fn extra_total(&self) -> u64 {
        self.extra_total
    }

    pub fn work_total(&self) -> u64 {
        self.extra_total + self.cleared_total
    }
}
