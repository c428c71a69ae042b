//! Counts of what prices have done too briefly for a gauge to show. They are not state.

use std::collections::BTreeMap;

use tidewater_types::{MarketId, Price, SenderId};

use super::market::Market;

/// Since this engine was loaded.
#[derive(Default)]
pub struct Incidents {
    /// How often each oracle has come back from a far price that nothing bore out.
    pub slips: BTreeMap<SenderId, u64>,
    /// How often each mark has moved at once by over the maintenance rate, which can bankrupt a sound account.
    pub jumps: BTreeMap<MarketId, u64>,
}

impl Market {
    /// Whether an oracle's `new` price comes back, to the mark or to the other oracles, from its `old` one.
    pub(super) fn is_retraction(&self, old: Price, new: Price) -> bool {
        !self.is_near(old, new)
            && (self.is_near(new, self.mark) && !self.is_near(old, self.mark)
                || self.is_in_step(new) && !self.is_in_step(old))
    }

    pub(super) fn has_jumped_from(&self, mark: Price) -> bool {
        !self.is_near(Price(self.mark.0.midpoint(mark.0)), mark)
    }
}
