//! The index of 0.2.0, which may be all that is left of blocks that were discarded before the upgrade.
//!
//! It is only ever read, so a kill cannot harm it. This index is made from the archive as usual, and *inherits* each
//! stretch of blocks that is gone and that the older one lists.
//!
//! | lists | for an inherited block |
//! |---|---|
//! | Fills, trades, ledger lines and withdrawals | Are read from the older index, where they have the same form |
//! | The clock and the candles | Are filed again, from the older index's times and trades |
//! | Orders, and the operator's blocks | Point into blocks, so they are `incomplete` |

use std::io;
use std::ops::Range;

use borsh::BorshDeserialize;
use tidewater_types::query::QueryError;
use tidewater_types::query::market::Trade;
use tidewater_types::query::past::Row;

use crate::candles::Candles;
use crate::lists::{List, Lists, Spot, Spotted};
use crate::pages::Failure;
use crate::{Blocks, Index, Store};

/// So many are inherited in one step.
const STEP_BLOCKS: u64 = 1_024;

/// The older index's [`Progress`](crate::index::Progress).
#[derive(Default, BorshDeserialize)]
struct Reached {
    last: u64,
    holes: Vec<(u64, u64)>,
    last_without_ledger: u64,
    candles: Candles,
}

pub struct Older {
    lists: Lists,
    /// `None` until it has been read.
    reached: Option<Reached>,
    is_damaged: bool,
    /// Whether the archive discards blocks, and so may yet lose some that it has now.
    may_discard: bool,
}

/// Consecutive blocks of one run of the clock, and their trades by market.
struct Stretch {
    blocks: Vec<Row<()>>,
    trades: Vec<Row<Trade>>,
}

impl Older {
    pub fn new(store: Box<dyn Store>, may_discard: bool) -> Self {
        Self { lists: Lists::new(store), reached: None, is_damaged: false, may_discard }
    }

    /// The number of the newest block that it covers.
    pub fn last(&self) -> u64 {
        self.reached.as_ref().map_or(0, |reached| reached.last)
    }

    /// The first block that it lists, from `number` on.
    fn first_from(&self, number: u64) -> Option<u64> {
        let Reached { last, holes, .. } = self.reached.as_ref()?;
        let first =
            holes.iter().fold(number, |at, &(start, end)| if (start..end).contains(&at) { end } else { at });
        (first <= *last).then_some(first)
    }

    /// Damage costs what it has hit, which is then `None`. Any other failure is worth another try.
    fn unless_damaged<T>(&mut self, read: io::Result<T>) -> io::Result<Option<T>> {
        match read {
            Err(error) if !self.lists.may_pass(&error) => {
                if !std::mem::replace(&mut self.is_damaged, true) {
                    tracing::warn!(%error, "the index of the last release is damaged");
                }
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    fn open(&mut self) -> io::Result<()> {
        if self.reached.is_none() {
            let mut reached = Reached::default();
            let read =
                self.lists.store.open().and_then(|()| self.lists.each(List::Progress, |it| reached = it));
            self.unless_damaged(read)?;
            self.reached = Some(reached);
        }
        Ok(())
    }

    /// It begins with the first of `numbers`, or is empty.
    fn stretch(&self, numbers: Range<u64>) -> io::Result<Stretch> {
        let mut blocks: Vec<Row<()>> =
            self.lists.rows(List::Clock, &((numbers.start, 0)..(numbers.end, 0)), false, usize::MAX)?;
        let goes_on = |&at: &usize| {
            blocks[at].spot().0 == numbers.start + at as u64
                && blocks[at.saturating_sub(1)].time <= blocks[at].time
        };
        blocks.truncate((0..blocks.len()).take_while(goes_on).count());
        let (spots, mut trades) = ((numbers.start, 0)..(numbers.start + blocks.len() as u64, 0), Vec::new());
        for market in self.reached.iter().flat_map(|reached| reached.candles.markets()) {
            trades.extend(self.lists.rows::<Row<Trade>>(List::Trades(market), &spots, false, usize::MAX)?);
        }
        Ok(Stretch { blocks, trades })
    }
}

impl Index {
    /// Opens the older index, and removes it once the archive is known to have all that it lists.
    pub(crate) fn review_older(&mut self, blocks: &dyn Blocks, stored: Option<u64>) -> io::Result<()> {
        let Some(older) = &mut self.older else { return Ok(()) };
        older.open()?;
        let first = older.first_from(1).unwrap_or(1);
        let is_stored = blocks.stored().is_some_and(|stored| first <= stored.reading.mark.number());
        let will_be_filed = !older.may_discard && !is_stored && blocks.first_from(first) == Some(first);
        let is_filed = !older.is_damaged && stored >= Some(older.last());
        if self.progress.inherited.is_empty()
            && (will_be_filed || is_filed)
            && let Some(mut older) = self.older.take()
            && let Err(error) = older.lists.clear()
        {
            tracing::warn!(%error, "the index of the last release cannot be removed");
        }
        Ok(())
    }

    /// Takes one step through blocks that are `gone`. Returns the number after that step, and how many rows it read.
    pub(crate) fn inherit(&mut self, gone: Range<u64>) -> io::Result<(u64, usize)> {
        let Some(older) = &mut self.older else { return Ok((gone.end, 0)) };
        match older.first_from(gone.start) {
            Some(first) if first == gone.start => {}
            later => return Ok((later.map_or(gone.end, |first| first.min(gone.end)), 0)),
        }
        let end = gone.end.min(gone.start + STEP_BLOCKS);
        let stretch = older.stretch(gone.start..end);
        let Some(Stretch { blocks, trades }) =
            older.unless_damaged(stretch)?.filter(|it| !it.blocks.is_empty())
        else {
            return Ok((end, 0));
        };
        let (progress, end) = (&mut self.progress, gone.start + blocks.len() as u64);
        blocks.iter().for_each(|block| progress.clock.add(&mut self.lists, block));
        let run_start = progress.clock.run_start();
        trades.iter().for_each(|trade| progress.candles.add(&mut self.lists, trade, run_start));
        let without_ledger = older.reached.as_ref().map_or(0, |reached| reached.last_without_ledger);
        progress.last_without_ledger = progress.last_without_ledger.max(without_ledger.min(end - 1));
        extend(&mut progress.inherited, gone.start..end);
        Ok((end, blocks.len() + trades.len()))
    }

    /// None, if the older index has been removed since.
    fn inherited(&self) -> &[(u64, u64)] {
        if self.older.as_ref().is_some_and(|older| older.last() > 0) { &self.progress.inherited } else { &[] }
    }

    /// The parts of the holes that are not inherited, in order.
    pub(crate) fn unlisted(&self) -> Vec<(u64, u64)> {
        let mut unlisted = Vec::new();
        for &(mut from, end) in &self.progress.holes {
            for &(first, after) in self.inherited().iter().filter(move |it| (from..end).contains(&it.0)) {
                unlisted.push((std::mem::replace(&mut from, after), first));
            }
            unlisted.push((from, end));
        }
        unlisted.retain(|(start, end)| start < end);
        unlisted
    }

    /// As [`Lists::rows_across`], with the rows of inherited blocks.
    pub(crate) fn rows_of_both<T: Spotted>(
        &self,
        list: List,
        ranges: &[Range<Spot>],
        newest_first: bool,
        limit: usize,
    ) -> Result<Vec<T>, Failure> {
        let mut rows = self.lists.rows_across(list, ranges, newest_first, limit)?;
        if let Some(older) = &self.older {
            let inherited = ranges.iter().flat_map(|spots| {
                self.inherited()
                    .iter()
                    .map(|&(start, end)| spots.start.max((start, 0))..spots.end.min((end, 0)))
            });
            let inherited: Vec<_> = inherited.collect();
            rows.extend(older.lists.rows_across(list, &inherited, newest_first, limit).map_err(unreadable)?);
            // Rows that share a spot keep their order.
            rows.sort_by(
                |a: &T, b| if newest_first { b.spot().cmp(&a.spot()) } else { a.spot().cmp(&b.spot()) },
            );
            rows.truncate(limit);
        }
        Ok(rows)
    }
}

/// Another node may have a sound copy, and this index must not be made again for it.
fn unreadable(error: io::Error) -> Failure {
    tracing::warn!(%error, "the index of the last release cannot be read");
    QueryError::Unavailable.into()
}

/// Adds blocks at the end of `stretches`.
pub fn extend(stretches: &mut Vec<(u64, u64)>, numbers: Range<u64>) {
    let before = stretches.pop_if(|(_, end)| *end == numbers.start);
    stretches.push((before.map_or(numbers.start, |(start, _)| start), numbers.end));
}
