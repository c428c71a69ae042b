//! Answers a query with one page.

use std::io;

use borsh::BorshDeserialize;
use tidewater_types::balance::BalanceChange;
use tidewater_types::block::{Fill, Party};
use tidewater_types::key::KEY_LEAD_MS;
use tidewater_types::query::past::{
    FROM_NUMBER_IS_GONE, FullOrder, Lines, MOST_ROWS, Page, PastAnswer, PastFill, PastQuery, Row, Span,
    TaggedCursor, Which,
};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::{AccountId, Height, Key};

use crate::clock::block_from;
use crate::lists::{EVERYWHERE, List, Spot, spot};
use crate::reach::{NEAR_BLOCKS, Reach};
use crate::{Blocks, Event, Index};

/// A query first files up to this much, which is twice what gathers between the index's own turns at 800,000 messages a
/// second.
const CATCH_UP_BYTES: usize = 16 << 20;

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

impl Index {
    pub fn answer(&mut self, blocks: &dyn Blocks, query: PastQuery) -> Result<PastAnswer, QueryError> {
        self.serve(blocks, |index| match query {
            PastQuery::Fills { account, span } => {
                let reach = index.reach_of(blocks, account, span)?;
                index.page(&reach, index.rows(List::Fills(account), &reach)?).map(PastAnswer::Fills)
            }
            PastQuery::LabelledFills { account, span } => {
                index.labelled_fills(blocks, account, span).map(PastAnswer::LabelledFills)
            }
            PastQuery::Orders { account, span } => {
                let page =
                    index.orders(blocks, account, Which::All, &index.reach_of(blocks, account, span)?)?;
                Ok(PastAnswer::Orders(page.map(|it| it.order)))
            }
            PastQuery::LabelledOrders { account, span } => {
                let page =
                    index.orders(blocks, account, Which::All, &index.reach_of(blocks, account, span)?)?;
                Ok(PastAnswer::LabelledOrders(page.map(|it| (it.order, it.label))))
            }
            PastQuery::OrderStates { account, which, span } => index
                .full_orders(blocks, account, which, span)
                .map(|page| PastAnswer::OrderStates(page.map(|it| it.state))),
            PastQuery::FullOrders { account, which, span } => {
                index.full_orders(blocks, account, which, span).map(PastAnswer::FullOrders)
            }
            PastQuery::OrderChanges { account, span } => index
                .order_changes(blocks, account, &index.reach_of(blocks, account, span)?)
                .map(PastAnswer::OrderNames),
            PastQuery::OperatorBlocks { span } => {
                let reach = index.reach(blocks, span)?;
                let rows = index.lists.rows_across(
                    List::Operator,
                    &reach.spots,
                    reach.newest_first,
                    reach.limit + 1,
                )?;
                index.page_of_blocks(&reach, rows).map(PastAnswer::Blocks)
            }
            PastQuery::Marks { account, height } => {
                let block = Some(blocks.block(height.number())?).filter(|it| it.header.height == height);
                Ok(PastAnswer::Marks(crate::events::marks(&block.ok_or(QueryError::EpochEnded)?, account)))
            }
            PastQuery::KeyBlocks { key } => index.blocks_of_key(blocks, key).map(PastAnswer::Blocks),
            PastQuery::Ledger { account, lines, span } => {
                index.ledger(account, lines, &index.reach_of(blocks, account, span)?).map(PastAnswer::Ledger)
            }
            PastQuery::Certificate { .. }
            | PastQuery::FullCertificate { .. }
            | PastQuery::Certificates { .. } => Err(QueryError::NotFound.into()),
            PastQuery::Withdrawals { from_number: 2.., .. } => {
                tracing::warn!("refusing the operator's query: {FROM_NUMBER_IS_GONE}");
                Err(QueryError::Forbidden.into())
            }
            PastQuery::Withdrawals { span, .. } => {
                index.withdrawals(blocks, None, span).map(PastAnswer::Ledger)
            }
            PastQuery::TaggedWithdrawals { tag, span } => {
                index.withdrawals(blocks, tag, span).map(PastAnswer::TaggedWithdrawals)
            }
        })
    }

    fn full_orders(
        &self,
        blocks: &dyn Blocks,
        account: AccountId,
        which: Which,
        span: Span,
    ) -> Result<Page<FullOrder>, Failure> {
        match which {
            Which::Fenced { sender, label } => self.fenced_orders(blocks, account, (sender, label), span),
            _ => self.order_states(blocks, account, which, &self.reach_of(blocks, account, span)?),
        }
    }

    /// As [`Self::answer`] to `FullOrders`, reading no block but this one, or none.
    pub fn orders_in(
        &mut self,
        blocks: &dyn Blocks,
        height: Option<Height>,
        (account, which, span): (AccountId, Which, Span),
    ) -> Result<Page<FullOrder>, QueryError> {
        let numbers = height.map_or(0..0, |height| height.number()..height.number() + 1);
        self.serve(blocks, |index| {
            let reach = index.reach_of(blocks, account, span)?.within((numbers.start, 0)..(numbers.end, 0));
            index.order_states(blocks, account, which, &reach)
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
            let hole = index.unlisted().into_iter().find(|&(_, end)| first < end);
            let mut end = hole.map_or(index.last().min(newest.number()) + 1, |(start, _)| start);
            match hole {
                Some((start, _)) if start <= first => return Err(QueryError::TooOld.into()),
                _ if end <= first && first <= newest.number() => return Err(QueryError::Unavailable.into()),
                _ => {}
            }
            // A reader goes on from the height after the last that it read, which may have ended an epoch.
            if first > 1 && (first <= newest.number() || from.epoch() < newest.epoch()) {
                let before = index.height_of(first - 1)?;
                if before.is_none() && first == newest.number() + 1 {
                    return Err(QueryError::Unavailable.into());
                }
                if before != Some(Height(from.0 - 1)) && index.height_of(first)? != Some(from) {
                    return Err(QueryError::EpochEnded.into());
                }
            }
            let list = List::Fills(account);
            let many: Vec<Row<PastFill>> =
                index.rows_of_both(list, &[(first, 0)..(end, 0)], false, MOST_ROWS.into())?;
            if let Some(last) = many.get(usize::from(MOST_ROWS) - 1) {
                end = last.cursor.height.number() + 1;
            }
            let rows: Vec<Row<PastFill>> =
                index.rows_of_both(list, &[(first, 0)..(end, 0)], false, usize::MAX)?;
            let fills = rows.into_iter().map(|row| (row.cursor.height, shown(account, row.item))).collect();
            let next =
                block_from(&index.lists, end - 1)?.map_or(from, |block| Height(block.cursor.height.0 + 1));
            Ok(Answer::Fills { fills, next: next.max(from) })
        })
    }

    pub(crate) fn serve<T>(
        &mut self,
        blocks: &dyn Blocks,
        read: impl FnOnce(&Self) -> Result<T, Failure>,
    ) -> Result<T, QueryError> {
        let has_more = self.advance(blocks, CATCH_UP_BYTES);
        if self.is_torn {
            return Err(QueryError::Unavailable);
        }
        let is_near = has_more && blocks.newest().height.number().saturating_sub(self.last()) < NEAR_BLOCKS;
        match read(self) {
            Ok(answer) => Ok(answer),
            Err(Failure::Query(QueryError::Unavailable)) if is_near => Err(QueryError::Busy),
            Err(Failure::Query(error)) => Err(error),
            Err(Failure::Store(error)) => self.unless_damaged(Err(error)),
        }
    }

    /// One row more than a page holds, if there are so many.
    pub(crate) fn rows<T: BorshDeserialize>(
        &self,
        list: List,
        reach: &Reach,
    ) -> Result<Vec<Row<T>>, Failure> {
        self.rows_of_both(list, &reach.spots, reach.newest_first, reach.limit + 1)
    }

    pub(crate) fn page<T>(&self, reach: &Reach, mut rows: Vec<Row<T>>) -> Result<Page<T>, Failure> {
        if rows.is_empty() && reach.is_cut_short {
            return Err(QueryError::Unavailable.into());
        }
        let more = rows.len() > reach.limit || reach.is_cut_short;
        rows.truncate(reach.limit);
        Ok(Page { rows, more, incomplete: self.unlisted().into_iter().any(|hole| reach.touches(hole)) })
    }

    /// For rows that point into blocks, which are not inherited.
    pub(crate) fn page_of_blocks<T>(&self, reach: &Reach, rows: Vec<Row<T>>) -> Result<Page<T>, Failure> {
        let incomplete = self.progress.holes.iter().any(|&hole| reach.touches(hole));
        Ok(Page { incomplete, ..self.page(reach, rows)? })
    }

    /// The blocks of its lifetime, and one more at each end: the block that was open at the deadline is sealed after it,
    /// and the block that sets the clock back has the new time. It also says whether more are to come.
    pub(crate) fn lifetime_of(&self, blocks: &dyn Blocks, key: Key) -> Result<(Reach, bool), Failure> {
        let (since, until) = (Some(key.created().saturating_sub(KEY_LEAD_MS)), Some(key.deadline() + 1));
        let mut reach = self.reach(blocks, Span { since, until, newest_first: true, ..Span::default() })?;
        let more = reach.spots.last().is_some_and(|spots| spots.end > (self.last(), 0));
        let mut from = (1, 0);
        for spots in &mut reach.spots {
            *spots = from.max((spots.start.0 - 1, 0))..(spots.end.0 + 1, 0);
            from = spots.end;
        }
        Ok((reach, more))
    }

    fn blocks_of_key(&self, blocks: &dyn Blocks, key: Key) -> Result<Page<()>, Failure> {
        let (reach, more) = self.lifetime_of(blocks, key)?;
        let rows = self.lists.rows_across(List::Clock, &reach.spots, false, usize::MAX)?;
        let overlaps = |&(start, end): &(u64, u64)| {
            reach.spots.iter().any(|spots| spots.start < (end, 0) && (start, 0) < spots.end)
        };
        Ok(Page { rows, more, incomplete: self.progress.holes.iter().any(overlaps) })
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
            let reach = reach.within(self.first_with_ledger()..EVERYWHERE.end);
            let fills = self.rows::<PastFill>(List::Fills(account), &reach)?.into_iter();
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

    fn withdrawals(
        &self,
        blocks: &dyn Blocks,
        tag: Option<u32>,
        span: Span,
    ) -> Result<Page<BalanceChange>, Failure> {
        let reach = self.reach(blocks, span)?;
        if let Some(cursor) = span.after {
            self.check_withdrawal(blocks, TaggedCursor { cursor, tag })?;
        }
        self.page(&reach, self.rows(List::Withdrawals, &reach)?)
    }

    /// Whoever has paid the withdrawal at `after` must hear if this history has no such one.
    fn check_withdrawal(&self, blocks: &dyn Blocks, after: TaggedCursor) -> Result<(), Failure> {
        let (number, place) = spot(after.cursor);
        let rest_of_block = (number, place)..(number + 1, 0);
        let rows: Vec<Row<BalanceChange>> =
            self.rows_of_both(List::Withdrawals, &[rest_of_block], false, 1)?;
        let is_named = |row: &Row<BalanceChange>| after == row.tagged_cursor() || after == row.cursor.into();
        // The page then says that it is incomplete.
        let is_lost = self.unlisted().into_iter().any(|(start, end)| (start..end).contains(&number));
        if rows.first().is_some_and(is_named) || is_lost {
            return Ok(());
        }
        // Another gateway's replica may be a little ahead of this one.
        let may_come = (self.last() + 1..blocks.newest().height.number() + NEAR_BLOCKS).contains(&number);
        Err(if may_come { QueryError::Unavailable } else { QueryError::EpochEnded }.into())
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
