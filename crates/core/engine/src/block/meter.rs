//! What a message costs beyond its list price. The rule is published in `docs/admission.md`.
//!
//! Work that is not constant is counted in *steps*, each of well under the time of an ordinary message. So a venue
//! whose whole capacity goes on steps is still far from full. Only what every replica does alike may be counted.

use std::collections::BTreeMap;
use std::mem;

use tidewater_types::detail::Detail;
use tidewater_types::peer::Bill;
use tidewater_types::{Class, Entry, GatewayId, SenderId};

use crate::Engine;
use crate::limits::FREE_STEPS;

/// None of it is state.
#[derive(Default)]
pub struct Meter {
    /// Of the message that is running.
    pub steps: usize,
    /// All cost beyond list prices since this engine started.
    pub extra_total: u64,
    /// Dead orders that have been cleared. That is nobody's cost, but takes as long as a message.
    pub cleared_total: u64,
    bills: BTreeMap<(SenderId, Class), Bill>,
}

/// What so many steps cost beyond the list price, if anything.
#[inline(always)]
pub fn extra_cost(steps: usize) -> Option<u32> {
    (steps > FREE_STEPS).then(|| (steps - FREE_STEPS) as u32)
}

impl Engine {
    /// Call it as a message ends, before its record.
    #[inline(always)]
    pub(crate) fn charge(&mut self, entry: &Entry, gateway: GatewayId) {
        if let Some(extra) = extra_cost(mem::take(&mut self.meter.steps)) {
            self.bill(entry, gateway, extra);
        }
    }

    #[cold]
    fn bill(&mut self, entry: &Entry, gateway: GatewayId, extra: u32) {
        let (sender, listed) = (entry.sender, entry.action.cost());
        let (Some(class), Some(holder)) = (entry.action.class(), self.senders.holder(sender)) else { return };
        self.explain(entry, gateway, Detail::Cost(listed + extra));
        self.meter.extra_total += u64::from(extra);
        let bill = self.meter.bills.entry((sender, class));
        let bill = bill.or_insert(Bill { holder, sender, class, listed: 0, extra: 0 });
        (bill.listed, bill.extra) = (bill.listed.saturating_add(listed), bill.extra.saturating_add(extra));
    }

    /// What each sender has been charged beyond list prices since the last call.
    pub fn take_bills(&mut self) -> Vec<Bill> {
        mem::take(&mut self.meter.bills).into_values().collect()
    }

    /// All work beyond list prices since this engine started, whether anybody paid for it or not.
    pub fn extra_work_total(&self) -> u64 {
        self.meter.extra_total + self.meter.cleared_total
    }
}
