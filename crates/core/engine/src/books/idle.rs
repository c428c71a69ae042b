//! Bounds the rows that outlast their orders: empty stakes, and blank positions.
//!
//! They are worth keeping, since the next order will most likely need them again. Past a generous number,
//! each order that may add one first looks at a few others in turn, and drops those that are idle. A table
//! so stops growing when a quarter of it is idle. Which rows are kept decides nothing.

use super::Trading;
use crate::limits::sized;
use crate::store::Cursor;

/// Nothing is dropped from a table that is smaller than either of these.
const KEPT_ROWS: usize = sized(1 << 19, 12);
const KEPT_ROWS_PER_ACCOUNT: usize = sized(8, 0);
const LOOKS: usize = sized(4, 2);
/// The looks of this many orders are taken together, so that their cache misses overlap.
const ORDERS_TOGETHER: usize = sized(16, 2);

#[derive(Default)]
pub struct EvictionCursors {
    stakes: Cursor,
    positions: Cursor,
    orders: usize,
}

impl Trading<'_> {
    /// The caller must hold no slot of an empty stake or a blank position.
    pub(super) fn drop_idle_rows(&mut self) {
        let EvictionCursors { stakes, positions, orders } = &mut self.books.eviction;
        let kept = KEPT_ROWS.max(KEPT_ROWS_PER_ACCOUNT * self.accounts.len());
        *orders = (*orders + 1) % ORDERS_TOGETHER;
        if *orders == 0 && self.books.stakes.slab.len() >= kept {
            self.books.stakes.drop_idle(self.books.stakes.slab.next_slots(stakes, LOOKS * ORDERS_TOGETHER));
        }
        if *orders == 0 && self.accounts.positions().len() >= kept {
            let slots = self.accounts.positions().next_slots(positions, LOOKS * ORDERS_TOGETHER);
            self.accounts.drop_idle(slots);
        }
    }
}
