//! Finds the labels of a link's orders for a page of fills. It reads the index's [copy](crate::order_events) of those
//! orders, and no block.

use std::ops::Range;

use foldhash::HashMap;
use tidewater_types::AccountId;
use tidewater_types::block::OrderRef;
use tidewater_types::label::Label;
use tidewater_types::query::past::{Page, PastFill, Row, Span};

use crate::lists::{EVERYWHERE, List, Spot, spot};
use crate::order_events::OrderEvent;
use crate::pages::Failure;
use crate::{Blocks, Index};

/// The copy is read this many rows at a time. Most orders that fill were placed within as many of their fill.
const STEP_ROWS: usize = 256;
/// A page ends once it has searched for so many that were not.
const MOST_SEARCHES: usize = 32;

/// The orders that have been seen so far.
struct Labels<'a> {
    index: &'a Index,
    account: AccountId,
    seen: HashMap<OrderRef, Option<Label>>,
    searches: usize,
}

impl Labels<'_> {
    /// Reads one step, and says where it ended, unless `spots` have no more.
    fn read(&mut self, spots: &Range<Spot>, newest_first: bool) -> Result<Option<Spot>, Failure> {
        let rows: Vec<Row<OrderEvent>> =
            self.index.lists.rows(List::Copied(self.account), spots, newest_first, STEP_ROWS)?;
        for row in &rows {
            if let Some(placed) = row.item.placed() {
                self.seen.insert(placed.order.name, placed.label);
            }
        }
        Ok(rows.get(STEP_ROWS - 1).map(|last| spot(last.cursor)))
    }

    /// `None` also if the order's block was never filed.
    fn of(
        &mut self,
        blocks: &dyn Blocks,
        name: OrderRef,
        fill: &Row<PastFill>,
    ) -> Result<Option<Label>, Failure> {
        if !self.seen.contains_key(&name) {
            // A taker's own record follows its fills.
            let (at, is_maker) = (spot(fill.cursor), fill.item.is_maker);
            self.read(&if is_maker { EVERYWHERE.start..at } else { at..EVERYWHERE.end }, is_maker)?;
        }
        if !self.seen.contains_key(&name) {
            self.searches += 1;
            for mut spots in self.index.lifetime_of(blocks, name.key)?.0.spots {
                while !self.seen.contains_key(&name)
                    && let Some((number, place)) = self.read(&spots, false)?
                {
                    spots.start = (number, place + 1);
                }
            }
        }
        Ok(*self.seen.entry(name).or_default())
    }
}

impl Index {
    pub(crate) fn labelled_fills(
        &self,
        blocks: &dyn Blocks,
        account: AccountId,
        span: Span,
    ) -> Result<Page<(PastFill, Option<Label>)>, Failure> {
        let reach = self.reach_of(blocks, account, span)?;
        let fills: Page<PastFill> = self.page(&reach, self.rows(List::Fills(account), &reach)?)?;
        let mut labels = Labels { index: self, account, seen: HashMap::default(), searches: 0 };
        let mut rows = Vec::new();
        for row @ &Row { cursor, time, item } in &fills.rows {
            if labels.searches == MOST_SEARCHES {
                break;
            }
            let label = match item.order.filter(|name| name.key.is_of_link_order()) {
                Some(name) => labels.of(blocks, name, row)?,
                None => None,
            };
            rows.push(Row { cursor, time, item: (item, label) });
        }
        Ok(Page { more: fills.more || rows.len() < fills.rows.len(), incomplete: fills.incomplete, rows })
    }
}
