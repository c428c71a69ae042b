//! Pages of orders. Orders are most of the traffic, so the index holds little of them: the blocks in which an
//! account placed some, and their later changes. The orders themselves are read from those blocks, or from
//! the index's [copy](crate::order_events) of one that has been discarded.

use std::io;
use std::ops::Range;

use tidewater_types::block::OrderRef;
use tidewater_types::label::Label;
use tidewater_types::orders::Predecessor;
use tidewater_types::query::QueryError;
use tidewater_types::query::past::{FullOrder, Page, PastOrder, Row, Which};
use tidewater_types::{AccountId, Height, SenderId, Size, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::activity::{self, Doing};
use crate::changes::Changes;
use crate::lists::{EVERYWHERE, List, Spot, spot};
use crate::order_events::{OrderEvent, order_events};
use crate::pages::Failure;
use crate::reach::Reach;
use crate::{Blocks, Index, Placed, sweeps};

/// A page that has a row ends after reading this much.
const PAGE_BLOCKS: usize = 8;
const PAGE_BYTES: usize = 1 << 20;

/// Labels that share a list cost a longer read, and no more.
pub fn label_list(account: AccountId, sender: SenderId, label: Label) -> List {
    List::Labelled(xxh3_64(&codec::encode(&(account, sender, label))))
}

fn is_among(which: Which, placed: &Placed) -> bool {
    match which {
        Which::All => true,
        Which::Labelled { sender, label } | Which::Fenced { sender, label } => {
            placed.order.name.sender == sender && placed.label == Some(label)
        }
        Which::Named(name) => placed.order.name == name,
    }
}

/// Where the blocks that a page must read are named.
#[derive(Clone, Copy)]
enum Listed {
    In(List),
    As(Doing),
}

impl Index {
    pub(crate) fn orders(
        &self,
        blocks: &dyn Blocks,
        account: AccountId,
        which: Which,
        reach: &Reach,
    ) -> Result<Page<FullOrder>, Failure> {
        if self.last() < blocks.newest().height.number() {
            // An order's status may have changed in any later block.
            return Err(QueryError::Unavailable.into());
        }
        let list = match which {
            Which::Labelled { sender, label } | Which::Fenced { sender, label } => {
                Listed::In(label_list(account, sender, label))
            }
            Which::All | Which::Named(_) => Listed::As(Doing::Placing),
        };
        let wanted = |event: OrderEvent| event.placed().filter(|placed| is_among(which, placed));
        let Page { rows, more, incomplete } = self.read_listed(blocks, (account, list), reach, wanted)?;
        let first = rows.iter().map(|row| row.cursor.height.number()).min().unwrap_or(0);
        let mut changes = Changes::new(&self.lists, account, (first, 0));
        let full = |row: Row<Placed>| {
            let Row { cursor, time, item: state } = changes.state(row)?;
            io::Result::Ok(Row {
                cursor,
                time,
                item: FullOrder { state, trigger: row.item.trigger, expires: row.item.expires },
            })
        };
        let mut rows: Vec<_> = rows.into_iter().map(full).collect::<Result<_, _>>()?;
        sweeps::end_dead(&self.lists, account, first..=self.last(), &mut rows)?;
        let page = self.page_of_blocks(reach, rows)?;
        // An order may have ended in blocks that were passed over.
        let holes_end = self.progress.holes.last().map_or(0, |&(_, end)| end);
        let may_have_ended =
            |row: &Row<FullOrder>| row.item.order.status.is_live() && row.cursor.height.number() < holes_end;
        let incomplete = incomplete || page.incomplete || page.rows.iter().any(may_have_ended);
        Ok(Page { more, incomplete, ..page })
    }

    /// As [`Self::orders`], with what each inherited. That takes a walk along its chain.
    pub(crate) fn order_states(
        &self,
        blocks: &dyn Blocks,
        account: AccountId,
        which: Which,
        reach: &Reach,
    ) -> Result<Page<FullOrder>, Failure> {
        let mut page = self.orders(blocks, account, which, reach)?;
        let mut changes = Changes::new(&self.lists, account, EVERYWHERE.start);
        for Row { item, .. } in &mut page.rows {
            let PastOrder { name, order, filled, .. } = item.order;
            let is_amendment = matches!(item.after, Some(Predecessor::Amend(_)));
            if is_amendment && order.reduce_only && filled.0.saturating_add(item.unfilled.0) < order.size.0 {
                item.state.inherited = Size(changes.inherited_by(name)?);
            }
        }
        Ok(page)
    }

    pub(crate) fn order_changes(
        &self,
        blocks: &dyn Blocks,
        account: AccountId,
        reach: &Reach,
    ) -> Result<Page<OrderRef>, Failure> {
        let wanted = |event| if let OrderEvent::Changed(name) = event { Some(name) } else { None };
        let read = self.read_listed(blocks, (account, Listed::As(Doing::Changing)), reach, wanted)?;
        let page = self.page_of_blocks(reach, read.rows)?;
        Ok(Page { more: read.more || page.more, incomplete: read.incomplete || page.incomplete, ..page })
    }

    /// The block in which this order ran, if the index has a copy of it.
    pub fn block_of_copied(
        &mut self,
        blocks: &dyn Blocks,
        account: AccountId,
        name: OrderRef,
    ) -> Result<Option<Height>, QueryError> {
        self.serve(blocks, |index| {
            let spots = index.lifetime_of(blocks, name.key)?.0.spots;
            let rows = index.lists.rows_across(List::Copied(account), &spots, false, usize::MAX)?;
            let is_its = |row: &Row<OrderEvent>| row.item.placed().is_some_and(|it| it.order.name == name);
            Ok(rows.into_iter().find(is_its).map(|row| row.cursor.height))
        })
    }

    fn next_listed(
        &self,
        (account, list): (AccountId, Listed),
        ranges: &[Range<Spot>],
        newest_first: bool,
    ) -> io::Result<Vec<u64>> {
        let (lists, limit) = (&self.lists, PAGE_BLOCKS + 1);
        match list {
            Listed::In(list) => lists.rows_across(list, ranges, newest_first, limit),
            Listed::As(doing) => activity::next_blocks(lists, (account, doing), ranges, newest_first, limit),
        }
    }

    /// A page of what is `wanted` of the account's in the blocks that `list` names. It is `incomplete` if one has been
    /// discarded since it was filed, and was not copied.
    fn read_listed<T>(
        &self,
        blocks: &dyn Blocks,
        (account, list): (AccountId, Listed),
        reach: &Reach,
        wanted: impl Fn(OrderEvent) -> Option<T>,
    ) -> Result<Page<T>, Failure> {
        let mut page = Page { rows: Vec::new(), more: false, incomplete: false };
        let (mut unread, mut count, mut bytes) = (EVERYWHERE, 0, 0);
        'page: loop {
            let ranges = reach.within(unread.clone()).spots.into_iter().filter(|spots| !spots.is_empty());
            let whole_blocks: Vec<_> = ranges.map(|spots| (spots.start.0, 0)..spots.end).collect();
            let numbers = self.next_listed((account, list), &whole_blocks, reach.newest_first)?;
            if numbers.is_empty() {
                break;
            }
            for number in numbers {
                let has_read_enough = !page.rows.is_empty() && (count >= PAGE_BLOCKS || bytes >= PAGE_BYTES);
                if page.rows.len() >= reach.limit || has_read_enough {
                    page.more = true;
                    break 'page;
                }
                if reach.newest_first {
                    unread.end = (number, 0);
                } else {
                    unread.start = unread.start.max((number + 1, 0));
                }
                let first = page.rows.len();
                let mut take = |Row { cursor, time, item }| {
                    if let Some(item) = wanted(item)
                        && reach.spots.iter().any(|spots| spots.contains(&spot(cursor)))
                    {
                        page.rows.push(Row { cursor, time, item });
                    }
                };
                match blocks.block(number) {
                    Err(QueryError::TooOld) => {
                        let whole = (number, 0)..(number + 1, 0);
                        let copied = self.lists.rows(List::Copied(account), &whole, false, usize::MAX)?;
                        if copied.is_empty() {
                            // The oldest blocks are discarded first, and there may be very many.
                            let oldest = blocks.first_from(1).unwrap_or(0);
                            (page.incomplete, unread.start) = (true, unread.start.max((oldest, 0)));
                            continue 'page;
                        }
                        copied.into_iter().for_each(take);
                    }
                    block => {
                        let block = block?;
                        bytes += block.body.len();
                        let found = order_events(&block, |of, row| {
                            if of == account {
                                take(row);
                            }
                        });
                        found.map_err(|_| QueryError::Unavailable)?;
                    }
                }
                count += 1;
                if reach.newest_first {
                    page.rows[first..].reverse();
                }
            }
        }
        page.more |= page.rows.len() > reach.limit;
        page.rows.truncate(reach.limit);
        Ok(page)
    }
}
