//! Large sweeps. Their orders end at once, and each gets its own record only within the next 2 s.

use std::collections::hash_map::{Entry, HashMap};
use std::io;
use std::ops::RangeInclusive;

use tidewater_types::AccountId;
use tidewater_types::orders::Sweep;
use tidewater_types::query::past::{FullOrder, OrderStatus, PastOrder, Row};

use crate::lists::{EVERYWHERE, List, Lists, spot};

/// Only the newest of a list can still have orders without a record.
const NEWEST: usize = 1024;
const NEWEST_BLOCKS: u64 = 16_384;

pub fn note(lists: &mut Lists, row: &Row<Sweep>) {
    if let Some(list) = row.item.account.map(List::AccountSweeps).or(row.item.sender.map(List::SenderSweeps))
    {
        lists.push(list, spot(row.cursor), row);
    }
}

/// Ends each open order of the account's that a later sweep has killed. `numbers` are the blocks since the first ran.
pub fn end_dead(
    lists: &Lists,
    account: AccountId,
    numbers: RangeInclusive<u64>,
    page: &mut [Row<FullOrder>],
) -> io::Result<()> {
    let spots = (numbers.end().saturating_sub(NEWEST_BLOCKS).max(*numbers.start()), 0)..EVERYWHERE.end;
    let mut read: HashMap<List, Vec<Row<Sweep>>> = HashMap::new();
    for row in page.iter_mut().filter(|row| row.item.order.status == OrderStatus::Open) {
        let PastOrder { name, order, .. } = row.item.order;
        let its_lists = [List::AccountSweeps(account), List::SenderSweeps(name.sender)];
        for list in its_lists {
            if let Entry::Vacant(place) = read.entry(list) {
                place.insert(lists.rows(list, &spots, true, NEWEST)?);
            }
        }
        let kills = |sweep: &&Row<Sweep>| {
            spot(sweep.cursor) > spot(row.cursor)
                // A stop may have outlived a sweep before it came to rest.
                && (row.item.trigger.is_none() || sweep.time > row.item.changed)
                && !(row.item.trigger.is_some() && order.reduce_only && sweep.item.cause.spares_exits())
                && sweep.item.sender.is_none_or(|sender| sender == name.sender)
                && sweep.item.market.is_none_or(|market| market == order.market)
        };
        let sweeps = its_lists.iter().flat_map(|list| &read[list]);
        if let Some(sweep) = sweeps.filter(kills).min_by_key(|sweep| spot(sweep.cursor)) {
            (row.item.state.order.status, row.item.state.changed) =
                (OrderStatus::Removed(sweep.item.cause), sweep.time);
        }
    }
    Ok(())
}
