//! Pages of orders. Orders are most of the traffic, so the index holds little of them: the blocks in which an
//! account placed some, and a few bytes for each later change. The orders themselves are read from those blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::OrderRef;
use tidewater_types::query::QueryError;
use tidewater_types::query::past::{OrderStatus, PastOrder, Row};
use tidewater_types::{AccountId, Size};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::lists::{List, Lists, Spot, spot};
use crate::{Blocks, Event, events};

/// Changes are filed by when their order's key was made, in periods of 16 s.
const PERIOD_BITS: u32 = 14;
/// A page that has a row ends after reading this much.
const PAGE_BLOCKS: usize = 16;
const PAGE_BYTES: usize = 2 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Change {
    Filled(Size),
    Ended(OrderStatus),
}

fn period(order: OrderRef) -> u32 {
    (order.key.created() >> PERIOD_BITS) as u32
}

/// Tells apart one account's orders of one period.
fn short_name(order: OrderRef) -> u64 {
    xxh3_64_with_seed(&order.key.0, order.sender.0.into())
}

pub fn note(lists: &mut Lists, account: AccountId, spot: Spot, order: OrderRef, change: Change) {
    lists.push(List::OrderChanges(account, period(order)), spot, &(short_name(order), change));
}

/// An order as it ran, and what it left resting.
pub type Placing = (Row<PastOrder>, Size);

/// The blocks that a page within `spots` may have to read, in its order.
pub fn blocks_to_read(
    lists: &Lists,
    account: AccountId,
    spots: &Range<Spot>,
    newest_first: bool,
) -> io::Result<Vec<u64>> {
    let whole_blocks = (spots.start.0, 0)..spots.end;
    lists.rows(List::Placings(account), &whole_blocks, newest_first, PAGE_BLOCKS + 1)
}

/// Up to `limit` orders from those blocks, and whether there may be more.
pub fn read(
    blocks: &dyn Blocks,
    numbers: Vec<u64>,
    account: AccountId,
    spots: &Range<Spot>,
    newest_first: bool,
    limit: usize,
) -> Result<(Vec<Placing>, bool), QueryError> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for (count, number) in numbers.into_iter().enumerate() {
        if page.len() >= limit || !page.is_empty() && (count == PAGE_BLOCKS || bytes >= PAGE_BYTES) {
            page.truncate(limit);
            return Ok((page, true));
        }
        let (block, first) = (blocks.block(number)?, page.len());
        bytes += block.body.len();
        let found = events(&block, |of, Row { cursor, time, item }| {
            if let (true, Event::Placed(item, resting)) =
                (of == account && spots.contains(&spot(cursor)), item)
            {
                page.push((Row { cursor, time, item }, resting));
            }
        });
        found.map_err(|_| QueryError::Unavailable)?;
        if newest_first {
            page[first..].reverse();
        }
    }
    let more = page.len() > limit;
    page.truncate(limit);
    Ok((page, more))
}

/// Applies all that has happened to these orders since they ran.
pub fn bring_up_to_date(
    lists: &Lists,
    account: AccountId,
    mut page: Vec<Placing>,
) -> io::Result<Vec<Row<PastOrder>>> {
    let open = page.iter().enumerate().filter(|(_, (row, _))| row.item.status == OrderStatus::Open);
    let periods: BTreeSet<u32> = open.clone().map(|(_, (row, _))| period(row.item.name)).collect();
    let places: BTreeMap<u64, usize> =
        open.map(|(place, (row, _))| (short_name(row.item.name), place)).collect();
    for period in periods {
        lists.each(List::OrderChanges(account, period), |(name, change): (u64, Change)| {
            let Some((Row { item: order, .. }, resting)) = places.get(&name).map(|&place| &mut page[place])
            else {
                return;
            };
            match change {
                Change::Ended(status) => order.status = status,
                Change::Filled(size) => {
                    (order.filled.0, resting.0) = (order.filled.0 + size.0, resting.0.saturating_sub(size.0));
                    if resting.0 == 0 {
                        order.status = OrderStatus::Filled;
                    }
                }
            }
        })?;
    }
    Ok(page.into_iter().map(|(row, _)| row).collect())
}
