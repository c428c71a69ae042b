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
    /// What the take that is running may cost beyond its list price.
    pub room: u32,
    /// That has cut it short.
    pub is_cut: bool,
    /// The share of a unit of weight when a take was last cut, until the workers have been told.
    pub cut_level_per_s: Option<u32>,
    /// All steps beyond list prices since this engine started, whether anybody paid for them or not.
    steps_total: u64,
    /// Dead orders that have been cleared. That is nobody's cost, but takes as long as a message.
    cleared_total: u64,
    bills: BTreeMap<(SenderId, Class), Bill>,
}

impl Meter {
    /// How many orders the running take may meet at so many steps each. It rounds up, so that one which is cut has had
    /// all its room.
    #[inline]
    pub fn orders_paid_for(&self, steps_each: usize) -> usize {
        (FREE_STEPS + self.room as usize).div_ceil(steps_each)
    }

    /// Makes the running message's steps nobody's cost.
    pub fn waive(&mut self) {
        self.take_extra();
    }

    /// Ends a message, and returns what its steps cost beyond the list price, if they do or if it was cut.
    #[inline(always)]
    pub fn take_extra(&mut self) -> Option<u32> {
        let steps = mem::take(&mut self.steps);
        (steps > FREE_STEPS || self.is_cut).then(|| {
            let extra = steps.saturating_sub(FREE_STEPS);
            self.steps_total += extra as u64;
            extra as u32
        })
    }

    pub fn bill(&mut self, bill: Bill) {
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
    pub fn steps_total(&self) -> u64 {
        self.steps_total
    }

    pub fn work_total(&self) -> u64 {
        self.steps_total + self.cleared_total
    }
}
