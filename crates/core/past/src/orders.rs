//! Pages of orders. Orders are most of the traffic, so the index holds little of them: the blocks in which an
//! account placed some, and a few bytes for each later change. The orders themselves are read from those blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::OrderRef;
use tidewater_types::label::Label;
use tidewater_types::orders::QuoteSlot;
use tidewater_types::query::QueryError;
use tidewater_types::query::past::{OrderStatus, PastOrder, Row};
use tidewater_types::{AccountId, MarketId, Size, UnixMillis, codec};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::lists::{EVERYWHERE, List, Lists, Spot, spot};
use crate::{Blocks, Event, events};

/// Changes are filed by when their order's key was made, in periods of 16 s.
const PERIOD_BITS: u32 = 14;
/// Most orders end within this many. The few changes after that are kept apart, so that old files stay as they are.
const SOON_PERIODS: u32 = 4;
/// A page that has a row ends after reading this much.
const PAGE_BLOCKS: usize = 8;
const PAGE_BYTES: usize = 1 << 20;
/// A slot's list is read this many rows at a time.
const SLOT_ROWS: usize = 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Change {
    Filled(Size),
    Ended(OrderStatus),
    Reduced(Size),
}

impl Change {
    fn apply(self, (Row { item: (order, _), .. }, resting): &mut Placing) {
        match self {
            Self::Ended(status) => order.status = status,
            Self::Reduced(size) => resting.0 = resting.0.saturating_sub(size.0),
            Self::Filled(size) => {
                (order.filled.0, resting.0) = (order.filled.0 + size.0, resting.0.saturating_sub(size.0));
                if resting.0 == 0 {
                    order.status = OrderStatus::Filled;
                }
            }
        }
    }
}

fn period(order: OrderRef) -> u32 {
    (order.key.created() >> PERIOD_BITS) as u32
}

/// Tells apart one account's orders of one period.
fn short_name(order: OrderRef) -> u64 {
    xxh3_64_with_seed(&order.key.0, order.sender.0.into())
}

/// The list of the slot that a mass quote put this order in. Slots that share one cost a longer read, and no more.
fn slot_list(account: AccountId, order: OrderRef, market: MarketId) -> Option<List> {
    let slot = QuoteSlot::of(order.key)?;
    Some(List::SlotChanges(
        account,
        xxh3_64(&codec::encode(&(order.sender, market, slot.side, slot.number))) as u32,
    ))
}

pub fn note(
    lists: &mut Lists,
    account: AccountId,
    (spot, time): (Spot, UnixMillis),
    (order, market): (OrderRef, MarketId),
    change: Change,
) {
    let row = (short_name(order), change);
    match slot_list(account, order, market) {
        Some(list) => lists.push(list, spot, &(spot, row)),
        None if period(order).abs_diff((time >> PERIOD_BITS) as u32) > SOON_PERIODS => {
            lists.push(List::LateChanges(account, period(order)), spot, &row)
        }
        None => lists.push(List::OrderChanges(account, period(order)), spot, &row),
    }
}

/// An order as it ran, and what it left resting.
pub type Placing = (Row<LabelledOrder>, Size);
pub type LabelledOrder = (PastOrder, Option<Label>);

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
            if let (true, Event::Placed(item, resting, label)) =
                (of == account && spots.contains(&spot(cursor)), item)
            {
                page.push((Row { cursor, time, item: (item, label) }, resting));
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
) -> io::Result<Vec<Row<LabelledOrder>>> {
    let (mut periods, mut places) = (BTreeSet::new(), BTreeMap::new());
    for (place, placing) in
        page.iter_mut().enumerate().filter(|(_, (row, _))| row.item.0.status == OrderStatus::Open)
    {
        let PastOrder { name, order, .. } = placing.0.item.0;
        if let Some(list) = slot_list(account, name, order.market) {
            follow_slot(lists, list, placing)?;
        } else {
            periods.insert(period(name));
            places.insert(short_name(name), place);
        }
    }
    let of_period = |period| [List::OrderChanges(account, period), List::LateChanges(account, period)];
    for list in periods.into_iter().flat_map(of_period) {
        lists.each(list, |(name, change): (u64, Change)| {
            if let Some(&place) = places.get(&name) {
                change.apply(&mut page[place]);
            }
        })?;
    }
    Ok(page.into_iter().map(|(row, _)| row).collect())
}

/// A slot holds one order at a time, so this order's changes are the next in its list.
fn follow_slot(lists: &Lists, list: List, placing: &mut Placing) -> io::Result<()> {
    let (name, mut from) = (short_name(placing.0.item.0.name), spot(placing.0.cursor));
    while placing.0.item.0.status == OrderStatus::Open {
        let changes: Vec<(Spot, (u64, Change))> =
            lists.rows(list, &(from..EVERYWHERE.end), false, SLOT_ROWS)?;
        let Some(&((number, place), _)) = changes.last() else { break };
        from = (number, place + 1);
        changes
            .into_iter()
            .filter(|(_, (of, _))| *of == name)
            .for_each(|(_, (_, change))| change.apply(placing));
    }
    Ok(())
}
