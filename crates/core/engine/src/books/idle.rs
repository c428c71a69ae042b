//! Bounds the rows that outlast their orders: empty order lists, and blank positions.
//!
//! They are worth keeping, since the next order will most likely need them again. Past a generous number,
//! each order that may add one first looks at a few others in turn, and drops those that are idle. A table
//! so stops growing when a quarter of it is idle. Which rows are kept decides nothing.

use crate::Engine;
use crate::limits::sized;
use crate::store::Cursor;

/// Nothing is dropped from a table that is smaller than this.
const KEPT_ROWS: usize = sized(1 << 19, 12);
const LOOKS: usize = sized(4, 2);
/// The looks of this many orders are taken together, so that their cache misses overlap.
const ORDERS_TOGETHER: usize = sized(16, 2);

#[derive(Default)]
pub struct EvictionCursors {
    lists: Cursor,
    positions: Cursor,
    orders: usize,
}

impl Engine {
    /// The caller must hold no slot of an empty order list or a blank position.
    pub(crate) fn drop_idle_rows(&mut self) {
        let EvictionCursors { lists, positions, orders } = &mut self.eviction;
        *orders = (*orders + 1) % ORDERS_TOGETHER;
        if *orders == 0 && self.order_index.slab.len() >= KEPT_ROWS {
            self.order_index.drop_idle(self.order_index.slab.next_slots(lists, LOOKS * ORDERS_TOGETHER));
        }
        if *orders == 0 && self.ledger.positions.len() >= KEPT_ROWS {
            self.ledger.drop_idle(self.ledger.positions.next_slots(positions, LOOKS * ORDERS_TOGETHER));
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
