//! Answers a query with one page.

use std::io;
use std::ops::Range;

use borsh::BorshDeserialize;
use tidewater_types::balance::BalanceChange;
use tidewater_types::block::{Fill, Party};
use tidewater_types::query::past::{
    Lines, MOST_ROWS, OrderStatus, Page, PastAnswer, PastFill, PastQuery, Row, Span,
};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::{AccountId, Height, UnixMillis};

use crate::lists::{EVERYWHERE, List, Spot, spot};
use crate::{Blocks, Event, Index, orders};

/// A query first files up to this much, which is several times what gathers between the index's own turns.
const CATCH_UP_BYTES: usize = 4 << 20;
/// An index that is further behind sends clients to another gateway, where a nearer one has them wait.
const NEAR_BLOCKS: u64 = 4_096;

pub(crate) enum Failure {
    Store(io::Error),
    Query(QueryError),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Store(error)
    }
}

impl From<QueryError> for Failure {
    fn from(error: QueryError) -> Self {
        Self::Query(error)
    }
}

/// A span, worked out against the index.
pub(crate) struct Reach {
    pub spots: Range<Spot>,
    newest_first: bool,
    limit: usize,
    /// The span goes on into blocks that have yet to be filed.
    is_cut_short: bool,
}

impl Index {
    pub fn answer(&mut self, blocks: &dyn Blocks, query: PastQuery) -> Result<PastAnswer, QueryError> {
        self.serve(blocks, |index| match query {
            PastQuery::Fills { account, span } => {
                let reach = index.reach(blocks, span)?;
                index.page(&reach, index.rows(List::Fills(account), &reach)?).map(PastAnswer::Fills)
            }
            PastQuery::Orders { account, span } => {
                Ok(PastAnswer::Orders(index.orders(blocks, account, span)?.map(|(order, _)| order)))
            }
            PastQuery::LabelledOrders { account, span } => {
                index.orders(blocks, account, span).map(PastAnswer::LabelledOrders)
            }
            PastQuery::Ledger { account, lines, span } => {
                index.ledger(account, lines, &index.reach(blocks, span)?).map(PastAnswer::Ledger)
            }
            PastQuery::Certificate { .. } | PastQuery::Certificates { .. } => {
                Err(QueryError::NotFound.into())
            }
            PastQuery::Withdrawals { from_number, span } => {
                index.withdrawals(from_number, index.reach(blocks, span)?).map(PastAnswer::Ledger)
            }
        })
    }

    /// The fills of whole blocks, from that height on.
    pub fn fills_from(
        &mut self,
        blocks: &dyn Blocks,
        account: AccountId,
        from: Height,
    ) -> Result<Answer, QueryError> {
        self.serve(blocks, |index| {
            let (first, newest) = (from.number().max(1), blocks.newest().height);
            let hole = index.progress.holes.iter().find(|&&(_, end)| first < end);
            let mut end = hole.map_or(index.last().min(newest.number()) + 1, |&(start, _)| start);
            match hole {
                Some(&(start, _)) if start <= first => return Err(QueryError::TooOld.into()),
                _ if end <= first && first <= newest.number() => return Err(QueryError::Unavailable.into()),
                _ => {}
            }
            let list = List::Fills(account);
            let many: Vec<Row<PastFill>> =
                index.lists.rows(list, &((first, 0)..(end, 0)), false, MOST_ROWS.into())?;
            if let Some(last) = many.get(usize::from(MOST_ROWS) - 1) {
                end = last.cursor.height.number() + 1;
            }
            let rows: Vec<Row<PastFill>> =
                index.lists.rows(list, &((first, 0)..(end, 0)), false, usize::MAX)?;
            let fills = rows.into_iter().map(|row| (row.cursor.height, shown(account, row.item))).collect();
            let next = index.block_from(end - 1)?.map_or(from, |block| Height(block.cursor.height.0 + 1));
            Ok(Answer::Fills { fills, next: next.max(from) })
        })
    }

    pub(crate) fn serve<T>(
        &mut self,
        blocks: &dyn Blocks,
        read: impl FnOnce(&Self) -> Result<T, Failure>,
    ) -> Result<T, QueryError> {
        let has_more = self.advance(blocks, CATCH_UP_BYTES);
        let is_near = has_more && blocks.newest().height.number().saturating_sub(self.last()) < NEAR_BLOCKS;
        match read(self) {
            Ok(answer) => Ok(answer),
            Err(Failure::Query(QueryError::Unavailable)) if is_near => Err(QueryError::Busy),
            Err(Failure::Query(error)) => Err(error),
            Err(Failure::Store(error)) => self.unless_damaged(Err(error)),
        }
    }

    /// The height and time of the first block that is filed, from this number on.
    fn block_from(&self, number: u64) -> io::Result<Option<Row<()>>> {
        Ok(self.lists.rows(List::Clock, &((number, 0)..EVERYWHERE.end), false, 1)?.pop())
    }

    /// The number of the first block sealed at `time` or later, or else the next to be filed. A block that is
    /// dated after the newest was sealed by a clock that has since been set back, and counts as early.
    fn number_at(&self, time: UnixMillis, newest_time: UnixMillis) -> io::Result<u64> {
        let (mut low, mut high) = (1, self.last() + 1);
        while low < high {
            let middle = low + (high - low) / 2;
            match self.block_from(middle)? {
                Some(block) if !(time..=newest_time).contains(&block.time) => {
                    low = block.cursor.height.number() + 1
                }
                _ => high = middle,
            }
        }
        Ok(low)
    }

    pub(crate) fn reach(&self, blocks: &dyn Blocks, span: Span) -> Result<Reach, Failure> {
        let (newest, filed) = (blocks.newest(), self.last() + 1);
        if self.last() > newest.height.number() {
            // This node has restarted, and has yet to run again what it had filed.
            return Err(QueryError::Unavailable.into());
        }
        let number_at =
            |time: Option<UnixMillis>| time.map(|time| self.number_at(time, newest.time)).transpose();
        let mut spots =
            (number_at(span.since)?.unwrap_or(1), 0)..(number_at(span.until)?.unwrap_or(filed), 0);
        if let Some(after) = span.after {
            let (number, place) = spot(after);
            let height =
                self.block_from(number)?.map(|block| block.cursor.height).filter(|it| it.number() == number);
            let lies_ahead = number > newest.height.number() && after.height.epoch() < newest.height.epoch();
            if height.map_or(lies_ahead, |height| height != after.height) {
                return Err(QueryError::EpochEnded.into());
            }
            if span.newest_first {
                spots.end = spots.end.min((number, place));
            } else {
                spots.start =
                    spots.start.max(place.checked_add(1).map_or((number + 1, 0), |next| (number, next)));
            }
        }
        // A cursor from a gateway that is ahead of this node lies a little beyond the newest block.
        let soon = filed..filed + NEAR_BLOCKS;
        let is_behind = filed <= newest.height.number()
            || span.newest_first && span.after.is_some_and(|after| soon.contains(&after.height.number()));
        let is_cut_short = is_behind && spots.end >= (filed, 0);
        if is_cut_short && span.newest_first {
            return Err(QueryError::Unavailable.into());
        }
        let limit = span.limit.clamp(1, MOST_ROWS).into();
        Ok(Reach { spots, newest_first: span.newest_first, limit, is_cut_short })
    }

    /// One row more than a page holds, if there are so many.
    pub(crate) fn rows<T: BorshDeserialize>(&self, list: List, reach: &Reach) -> io::Result<Vec<Row<T>>> {
        self.lists.rows(list, &reach.spots, reach.newest_first, reach.limit + 1)
    }

    pub(crate) fn page<T>(&self, reach: &Reach, mut rows: Vec<Row<T>>) -> Result<Page<T>, Failure> {
        if rows.is_empty() && reach.is_cut_short {
            return Err(QueryError::Unavailable.into());
        }
        let more = rows.len() > reach.limit || reach.is_cut_short;
        rows.truncate(reach.limit);
        let reaches =
            |&(start, end): &(u64, u64)| reach.spots.start < (end, 0) && (start, 0) <= reach.spots.end;
        Ok(Page { rows, more, incomplete: self.progress.holes.iter().any(reaches) })
    }

    fn orders(
        &self,
        blocks: &dyn Blocks,
        account: AccountId,
        span: Span,
    ) -> Result<Page<orders::LabelledOrder>, Failure> {
        if self.last() < blocks.newest().height.number() {
            // An order's status may have changed in any later block.
            return Err(QueryError::Unavailable.into());
        }
        let reach = self.reach(blocks, span)?;
        let numbers = orders::blocks_to_read(&self.lists, account, &reach.spots, reach.newest_first)?;
        let (placings, more) =
            orders::read(blocks, numbers, account, &reach.spots, reach.newest_first, reach.limit)?;
        let page = self.page(&reach, orders::bring_up_to_date(&self.lists, account, placings)?)?;
        // An order may have ended in blocks that were passed over.
        let holes_end = self.progress.holes.last().map_or(0, |&(_, end)| end);
        let may_have_ended = |row: &Row<orders::LabelledOrder>| {
            row.item.0.status == OrderStatus::Open && row.cursor.height.number() < holes_end
        };
        Ok(Page { more, incomplete: page.incomplete || page.rows.iter().any(may_have_ended), ..page })
    }

    fn ledger(
        &self,
        account: AccountId,
        lines: Lines,
        reach: &Reach,
    ) -> Result<Page<BalanceChange>, Failure> {
        let mut rows = Vec::new();
        if lines != Lines::Transfers {
            rows.extend(self.rows(List::Funding(account), reach)?);
        }
        if lines != Lines::Funding {
            rows.extend(self.rows(List::Transfers(account), reach)?);
        }
        if lines == Lines::All {
            let spots = reach.spots.start.max(self.first_with_ledger())..reach.spots.end;
            let fills = self.rows::<PastFill>(List::Fills(account), &Reach { spots, ..*reach })?.into_iter();
            rows.extend(fills.filter_map(|Row { cursor, time, item }| {
                Some(Row { cursor, time, item: Event::Fill(item).ledger_line(account)? })
            }));
        }
        rows.sort_by_key(|row| row.cursor);
        if reach.newest_first {
            rows.reverse();
        }
        self.page(reach, rows)
    }

    /// Fills before this spot have no ledger line.
    fn first_with_ledger(&self) -> Spot {
        (self.progress.last_without_ledger + 1, 0)
    }

    fn withdrawals(&self, from_number: u64, mut reach: Reach) -> Result<Page<BalanceChange>, Failure> {
        if from_number > 1 {
            // It follows the one before, which a reader that is up to date has seen.
            let mut start = None;
            self.lists.each(List::Withdrawal(from_number - 1), |(number, place): Spot| {
                start = Some((number, place + 1))
            })?;
            self.lists.each(List::Withdrawal(from_number), |spot: Spot| start = start.or(Some(spot)))?;
            let unknown =
                if self.progress.holes.is_empty() { Ok(EVERYWHERE.end) } else { Err(QueryError::TooOld) };
            reach.spots.start = reach.spots.start.max(start.map_or(unknown, Ok)?);
        }
        self.page(&reach, self.rows(List::Withdrawals, &reach)?)
    }
}

/// The fill as a block has it, with nothing of the other side.
fn shown(account: AccountId, fill: PastFill) -> Fill {
    let PastFill { market, side, price, size, order, fee, .. } = fill;
    let own = Party { account, order, fee };
    let (maker, taker, taker_side) =
        if fill.is_maker { (own, Party::HIDDEN, side.opposite()) } else { (Party::HIDDEN, own, side) };
    Fill { market, price, size, taker_side, maker, taker }
}
