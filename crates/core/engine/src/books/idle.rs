//! Bounds the rows that outlast their orders: empty order groups, and blank positions.
//!
//! They are worth keeping, since the next order will most likely need them again. Past a generous number,
//! each order that may add one first looks at a few others in turn, and drops those that are idle. A table
//! so stops growing when a quarter of it is idle. Which rows are kept decides nothing.

use tidewater_types::{AccountId, MarketId};

use super::Trading;
use super::order_groups::OrderGroups;
use crate::accounts::Accounts;
use crate::limits::sized;
use crate::store::{Cursor, Slot};

/// Nothing is dropped from a table that is smaller than either of these.
const KEPT_ROWS: usize = sized(1 << 19, 12);
const KEPT_ROWS_PER_ACCOUNT: usize = sized(8, 0);
const LOOKS: usize = sized(4, 2);
/// The looks of this many orders are taken together, so that their cache misses overlap.
const ORDERS_TOGETHER: usize = sized(16, 2);

#[derive(Default)]
pub struct EvictionCursors {
    order_groups: Cursor,
    positions: Cursor,
    /// Those whose looks have yet to be taken.
    orders: usize,
}

impl EvictionCursors {
    /// Call for each order group or position that may be new.
    #[inline(always)]
    pub(super) fn note_opening(&mut self) {
        self.orders += 1;
    }

    #[inline]
    pub(super) fn open_position(
        &mut self,
        accounts: &mut Accounts,
        account: AccountId,
        market: MarketId,
    ) -> Slot {
        accounts.positions().find((account, market)).unwrap_or_else(|| {
            self.note_opening();
            accounts.position(account, market)
        })
    }

    #[inline(never)]
    fn drop_idle(&mut self, order_groups: &mut OrderGroups, accounts: &mut Accounts) {
        let (looks, kept) =
            (LOOKS * std::mem::take(&mut self.orders), KEPT_ROWS.max(KEPT_ROWS_PER_ACCOUNT * accounts.len()));
        if order_groups.slab.len() >= kept {
            order_groups.drop_idle(order_groups.slab.next_slots(&mut self.order_groups, looks));
        }
        if accounts.positions().len() >= kept {
            accounts.drop_idle(accounts.positions().next_slots(&mut self.positions, looks));
        }
    }
}

impl Trading<'_> {
    /// The caller must hold no slot of an empty order group or a blank position.
    #[inline(always)]
    pub(super) fn drop_idle_rows(&mut self) {
        if self.books.eviction.orders >= ORDERS_TOGETHER {
            self.books.eviction.drop_idle(&mut self.books.order_groups, self.accounts);
        }
    }
}
