//! Bounds the rows that outlast their orders: empty order lists, and blank positions.
//!
//! They are worth keeping, since the next order will most likely need them again. Past a generous number,
//! each order that may add one first looks at a few others in turn, and drops those that are idle. A table
//! so stops growing when a quarter of it is idle. Which rows are kept decides nothing.

use crate::Engine;
use crate::store::Slot;

/// Nothing is dropped from a table that is smaller than this.
const KEPT_ROWS: usize = 1 << 19;
const LOOKS: usize = 4;

/// The next order list and the next position to look at.
#[derive(Default)]
pub struct EvictionCursors([Slot; 2]);

/// The slots to look at now, in a table of `rows` that uses `slots`.
fn turn(cursor: &mut Slot, rows: usize, slots: usize) -> impl Iterator<Item = Slot> + use<> {
    let first = *cursor as usize % slots.max(1);
    let end = if rows < KEPT_ROWS { first } else { slots.min(first + LOOKS) };
    *cursor = end as Slot;
    first as Slot..end as Slot
}

impl Engine {
    /// The caller must hold no slot of an empty order list or a blank position.
    pub(crate) fn drop_idle_rows(&mut self) {
        let EvictionCursors([list, position]) = &mut self.eviction;
        for slot in turn(list, self.order_index.slab.len(), self.order_index.slab.slots()) {
            self.order_index.drop_if_idle(slot);
        }
        for slot in turn(position, self.ledger.positions.len(), self.ledger.positions.slots()) {
            self.ledger.drop_if_idle(slot);
        }
    }

    /// How many rows the engine keeps for combinations of account, sender and market, and for positions.
    pub fn derived_rows(&self) -> [usize; 2] {
        [self.order_index.slab.len(), self.ledger.positions.len()]
    }

    pub fn resting_orders(&self) -> usize {
        self.orders.len()
    }
}
