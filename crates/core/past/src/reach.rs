//! Works a span out against the index.

use std::io;
use std::ops::Range;

use borsh::BorshDeserialize;
use tidewater_types::query::QueryError;
use tidewater_types::query::past::{Cursor, MOST_ROWS, PastFill, Row, Span};
use tidewater_types::{AccountId, Epoch, Height, SenderId};

use crate::clock::block_from;
use crate::lists::{EVERYWHERE, List, Spot, spot};
use crate::pages::Failure;
use crate::{Blocks, Index, events};

/// An index that is further behind sends clients to another gateway, where a nearer one has them wait.
pub const NEAR_BLOCKS: u64 = 4_096;

pub struct Reach {
    /// One range for each run of the clock, oldest first. Any may be empty.
    pub spots: Vec<Range<Spot>>,
    pub newest_first: bool,
    pub limit: usize,
    /// The span may go on into blocks that have yet to be filed.
    pub is_cut_short: bool,
    /// No block before this one can have a row.
    born: u64,
}

impl Reach {
    pub fn within(&self, bounds: Range<Spot>) -> Self {
        let cut = |spots: &Range<Spot>| spots.start.max(bounds.start)..spots.end.min(bounds.end);
        Self { spots: self.spots.iter().map(cut).collect(), ..*self }
    }

    /// Whether these blocks, whose times are not known, may be in it.
    pub fn touches(&self, (start, end): (u64, u64)) -> bool {
        end > self.born && self.spots.iter().any(|spots| spots.start < (end, 0) && (start, 0) <= spots.end)
    }
}

/// Any row of the account's will do, so that a page of fills may follow an order.
fn check_event(blocks: &dyn Blocks, account: AccountId, cursor: Cursor) -> Result<(), QueryError> {
    let block = match blocks.block(cursor.height.number()) {
        Err(QueryError::TooOld) => return Ok(()),
        block => block?,
    };
    let mut is_found = false;
    let read = events(&block, |whose, row| is_found |= (whose, row.cursor) == (account, cursor));
    if is_found || read.is_err() { Ok(()) } else { Err(QueryError::EpochEnded) }
}

impl Index {
    pub(crate) fn reach(&self, blocks: &dyn Blocks, span: Span) -> Result<Reach, Failure> {
        let (newest, filed, clock) = (blocks.newest(), self.last() + 1, &self.progress.clock);
        if self.last() > newest.height.number() {
            // This node has restarted, and has yet to run again what it had filed.
            return Err(QueryError::Unavailable.into());
        }
        let mut bounds = EVERYWHERE;
        if let Some(after) = span.after {
            let (number, place) = spot(after);
            let lies_ahead = number > newest.height.number() && after.height.epoch() < newest.height.epoch();
            if self.height_of(number)?.map_or(lies_ahead, |height| height != after.height) {
                return Err(QueryError::EpochEnded.into());
            }
            if span.newest_first {
                bounds.end = (number, place);
            } else {
                bounds.start = place.checked_add(1).map_or((number + 1, 0), |next| (number, next));
            }
        }
        let within = clock.runs(self.last()).map(|run| run.within(&self.lists, span.since, span.until));
        let spots = within.collect::<io::Result<Vec<_>>>()?;
        // A cursor from a gateway that is ahead of this node lies a little beyond the newest block.
        let soon = filed..filed + NEAR_BLOCKS;
        let is_behind = filed <= newest.height.number()
            || span.newest_first && span.after.is_some_and(|after| soon.contains(&after.height.number()));
        let goes_on = clock.may_fall_by(newest) || spots.last().is_some_and(|spots| spots.end >= (filed, 0));
        let is_cut_short = is_behind && goes_on && bounds.end >= (filed, 0);
        if is_cut_short && span.newest_first {
            return Err(QueryError::Unavailable.into());
        }
        let limit = span.limit.clamp(1, MOST_ROWS).into();
        Ok(Reach { spots, newest_first: span.newest_first, limit, is_cut_short, born: 0 }.within(bounds))
    }

    /// For one account's rows, which no block that was lost before its opening can have held.
    pub(crate) fn reach_of(
        &self,
        blocks: &dyn Blocks,
        account: AccountId,
        span: Span,
    ) -> Result<Reach, Failure> {
        let mut reach = self.reach(blocks, span)?;
        if let Some(after) = self.doubtful_cursor(span)
            && !self.lists_row::<PastFill>(List::Fills(account), after)?
        {
            check_event(blocks, account, after)?;
        }
        if !self.progress.holes.is_empty() {
            self.lists.each(List::Opened(account), |number| reach.born = number)?;
        }
        Ok(reach)
    }

    /// For what one sender did on any account, which no block that was lost before its registration can have held.
    pub(crate) fn reach_by(
        &self,
        blocks: &dyn Blocks,
        sender: SenderId,
        span: Span,
    ) -> Result<Reach, Failure> {
        let mut reach = self.reach(blocks, span)?;
        if !self.progress.holes.is_empty() {
            reach.born = self.lists.rows(List::Registered(sender), &EVERYWHERE, false, 1)?.pop().unwrap_or(0);
        }
        Ok(reach)
    }

    /// For a list of a market's.
    pub(crate) fn reach_in<T: BorshDeserialize>(
        &self,
        blocks: &dyn Blocks,
        list: List,
        span: Span,
    ) -> Result<Reach, Failure> {
        let reach = self.reach(blocks, span)?;
        match self.doubtful_cursor(span) {
            Some(after) if !self.lists_row::<T>(list, after)? => Err(QueryError::EpochEnded.into()),
            _ => Ok(reach),
        }
    }

    /// Two restores or forced starts may begin one epoch, and so use the same heights. Only the row at such a cursor then says
    /// whether this history gave it. The ends of a block stand for no row.
    fn doubtful_cursor(&self, span: Span) -> Option<Cursor> {
        span.after.filter(|Cursor { height, place }| {
            let is_lost =
                self.progress.holes.iter().any(|&(start, end)| (start..end).contains(&height.number()));
            height.epoch() > Epoch(0)
                && (1..u32::MAX).contains(place)
                && height.number() <= self.last()
                && !is_lost
        })
    }

    fn lists_row<T: BorshDeserialize>(&self, list: List, cursor: Cursor) -> io::Result<bool> {
        let (number, place) = spot(cursor);
        Ok(!self.lists.rows::<Row<T>>(list, &((number, place)..(number, place + 1)), false, 1)?.is_empty())
    }

    /// `None` if that block is not filed.
    pub(crate) fn height_of(&self, number: u64) -> io::Result<Option<Height>> {
        let height = block_from(&self.lists, number)?.map(|block| block.cursor.height);
        Ok(height.filter(|height| height.number() == number))
    }
}
