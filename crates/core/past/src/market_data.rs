//! Answers queries for a market's trades, candles and funding rates.

use tidewater_types::MarketId;
use tidewater_types::query::QueryError;
use tidewater_types::query::market::{
    Candle, FundingRate, INTERVALS, MINUTE_MS, MOST_CANDLES, MarketAnswer, MarketQuery, Trade,
};
use tidewater_types::query::past::Span;

use crate::candles::{DAY_MS, HOUR_MS, floor, join, part_of};
use crate::index::Progress;
use crate::lists::{EVERYWHERE, List};
use crate::pages::Failure;
use crate::{Blocks, Index};

impl Index {
    pub fn market_data(
        &mut self,
        blocks: &dyn Blocks,
        query: MarketQuery,
    ) -> Result<MarketAnswer, QueryError> {
        self.serve(blocks, |index| match query {
            MarketQuery::Trades { market, span } => {
                let reach = index.reach_in::<Trade>(blocks, List::Trades(market), span)?;
                index.page(&reach, index.rows(List::Trades(market), &reach)?).map(MarketAnswer::Trades)
            }
            MarketQuery::Candles { market, minutes, since, until, limit }
                if INTERVALS.iter().any(|&(_, known)| known == minutes) =>
            {
                let length_ms = u64::from(minutes) * MINUTE_MS;
                let until = until.map(|until| floor(until.saturating_add(length_ms - 1), length_ms));
                let since = since.map(|since| floor(since, length_ms));
                let span = Span { since, until, limit: limit.clamp(1, MOST_CANDLES), ..Span::default() };
                Ok(MarketAnswer::Candles { market, candles: index.candles(blocks, market, length_ms, span)? })
            }
            MarketQuery::FundingRates { market, span } => {
                let reach = index.reach_in::<FundingRate>(blocks, List::FundingRates(market), span)?;
                let mut page = index.page(&reach, index.rows(List::FundingRates(market), &reach)?)?;
                let first = index.lists.rows(List::RatesFrom, &EVERYWHERE, false, 1)?.pop();
                // The first rules recorded no rate, and an older index has none for the blocks that it stands in for.
                let first = first.unwrap_or(index.last() + 1).max(index.progress.last_without_ledger + 1);
                let unlisted = index.progress.holes.iter().copied().chain([(1, first)]);
                page.incomplete |= unlisted.filter(|(start, end)| start < end).any(|it| reach.touches(it));
                Ok(MarketAnswer::FundingRates(page))
            }
            MarketQuery::Days { market } => index.days(blocks, market).map(MarketAnswer::Days),
            MarketQuery::Candles { .. }
            | MarketQuery::Tickers { .. }
            | MarketQuery::FullTickers { .. }
            | MarketQuery::Depth { .. } => Err(QueryError::NotFound.into()),
        })
    }

    /// A list of candles has no way to say that it lacks trades or candles, so none is given that might.
    fn candles(
        &self,
        blocks: &dyn Blocks,
        market: MarketId,
        length_ms: u64,
        span: Span,
    ) -> Result<Vec<Candle>, Failure> {
        let (part_ms, limit) = (part_of(length_ms), usize::from(span.limit));
        // So many parts hold `limit` whole candles, also if the oldest that they reach into is cut.
        let most = limit * (length_ms / part_ms) as usize;
        let mut parts = Vec::new();
        for spots in self.reach(blocks, Span { newest_first: true, ..span })?.spots {
            parts.extend(self.progress.candles.last(&self.lists, (market, part_ms), &spots, most)?);
        }
        let mut candles = join(parts, |start| floor(start, length_ms));
        candles.drain(..candles.len().saturating_sub(limit));
        let since = if candles.len() == limit { Some(candles[0].start) } else { span.since };
        if self.progress.clock.has_lost(since.unwrap_or(0), span.until) {
            return Err(QueryError::TooOld.into());
        }
        Ok(candles)
    }

    /// The day begins on a whole minute. It is read as minutes up to the next whole hour, and as hours from there.
    fn days(&self, blocks: &dyn Blocks, only: Option<MarketId>) -> Result<Vec<(MarketId, Candle)>, Failure> {
        let (Progress { clock, candles, .. }, now) = (&self.progress, blocks.newest().time);
        let start = floor(now.saturating_sub(DAY_MS), MINUTE_MS);
        let (hour, end) = (start.next_multiple_of(HOUR_MS), floor(now, HOUR_MS) + HOUR_MS);
        if self.last() != blocks.newest().height.number() {
            return Err(QueryError::Unavailable.into());
        }
        if clock.has_lost(start, Some(end)) {
            return Err(QueryError::TooOld.into());
        }
        let mut reads = Vec::new();
        for run in clock.runs(self.last()) {
            // Trades that are dated in the future were made before the set-back, and count for a day after it.
            let until = run.set_back_to.is_some_and(|time| time < start).then_some(end);
            reads.push((MINUTE_MS, run.within(&self.lists, Some(start), Some(hour))?));
            reads.push((HOUR_MS, run.within(&self.lists, Some(hour), until)?));
        }
        let mut days = Vec::new();
        for market in candles.markets().filter(|&market| only.is_none_or(|only| only == market)) {
            let mut parts = Vec::new();
            for (length_ms, spots) in &reads {
                parts.extend(candles.last(&self.lists, (market, *length_ms), spots, usize::MAX)?);
            }
            days.extend(join(parts, |_| start).pop().map(|day| (market, day)));
        }
        Ok(days)
    }
}
