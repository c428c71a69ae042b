//! Reads the venue's history, a page at a time.

use std::ops::RangeInclusive;

use axum::http::StatusCode;
use tidewater_types::query::market::{MarketAnswer, MarketQuery, Trade};
use tidewater_types::query::past::{Cursor, MOST_ROWS, Page, PastAnswer, PastQuery, Row, Span};
use tidewater_types::query::{Answer, Query};
use tidewater_types::{Height, MarketId, UnixMillis};

use crate::channel::{Channel, unpack};
use crate::failure::{Failure, Result};

/// The rows in an answer, as at Hyperliquid.
pub const MOST_SHOWN: usize = 2_000;
/// The most pages that are read for one search.
const MOST_PAGES: usize = 256;

pub fn oldest_first() -> Span {
    Span { limit: MOST_ROWS, ..Span::default() }
}

pub fn newest_first() -> Span {
    Span { newest_first: true, ..oldest_first() }
}

pub fn end_of(height: Height) -> Cursor {
    Cursor { height, place: u32::MAX }
}

/// From the end of this block. No cursor names its start, since the block before may be of another epoch.
pub fn back_from(height: Height) -> Span {
    Span { after: Some(end_of(height)), ..newest_first() }
}

/// Reads pages until they are `enough`, or no more may be read.
pub async fn pages<T, F: Future<Output = Result<Page<T>>>>(
    span: Span,
    read: impl Fn(Span) -> F,
    enough: impl FnMut(&mut Vec<Row<T>>) -> bool,
) -> Result<Page<T>> {
    pages_up_to(MOST_PAGES, span, read, enough).await
}

pub async fn pages_up_to<T, F: Future<Output = Result<Page<T>>>>(
    most: usize,
    mut span: Span,
    read: impl Fn(Span) -> F,
    mut enough: impl FnMut(&mut Vec<Row<T>>) -> bool,
) -> Result<Page<T>> {
    let mut all = Page { rows: Vec::new(), more: true, incomplete: false };
    for _ in 0..most {
        let page = read(span).await?;
        span.after = page.rows.last().map(|row| row.cursor).or(span.after);
        (all.more, all.incomplete) = (page.more, all.incomplete || page.incomplete);
        all.rows.extend(page.rows);
        if enough(&mut all.rows) || !all.more {
            break;
        }
    }
    Ok(all)
}

/// The newest `count` rows of `span`. They are `incomplete` only if some of those may be missing, and not for what was
/// lost before them.
pub async fn newest<T, F: Future<Output = Result<Page<T>>>>(
    count: usize,
    span: Span,
    read: impl Fn(Span) -> F,
) -> Result<Page<T>> {
    let span = Span { limit: count.min(MOST_ROWS.into()) as u16, ..span };
    // A page of large blocks may have a single row.
    let mut page = pages_up_to(count.max(MOST_PAGES), span, &read, |rows| rows.len() >= count).await?;
    page.more |= page.rows.len() > count;
    page.rows.truncate(count);
    if page.incomplete && page.more {
        let since = page.rows.iter().map(|row| row.time).min();
        page.incomplete = read(Span { since, limit: 1, ..span }).await?.incomplete;
    }
    Ok(page)
}

/// The first `count` rows from one time to another, which are both included, or `None` if some may be missing. A client
/// goes on from the last time that it got, so all rows of that time follow.
pub async fn between<T, F: Future<Output = Result<Page<T>>>>(
    count: usize,
    since: UnixMillis,
    last: Option<UnixMillis>,
    read: impl Fn(Span) -> F,
) -> Result<Option<Vec<Row<T>>>> {
    let until = last.map(|last| last.saturating_add(1));
    let (mut span, mut rows) = (Span { since: Some(since), until, ..oldest_first() }, Vec::new());
    loop {
        let page = read(span).await?;
        if page.incomplete {
            return Ok(None);
        }
        span.after = page.rows.last().map(|row| row.cursor).or(span.after);
        rows.extend(page.rows);
        // Where an earlier release set the clock back, later blocks may have earlier times.
        rows.sort_by_key(|row| row.time);
        if let Some(last) = rows.get(count - 1).map(|row| row.time) {
            rows.retain(|row| row.time <= last);
            span.until = Some(last + 1);
        }
        if !page.more {
            return Ok(Some(rows));
        }
    }
}

/// As [`between`], but the last `count` rows, newest first.
pub async fn last_between<T, F: Future<Output = Result<Page<T>>>>(
    count: usize,
    since: UnixMillis,
    last: Option<UnixMillis>,
    read: impl Fn(Span) -> F,
) -> Result<Option<Vec<Row<T>>>> {
    let span = Span { since: Some(since), until: last.map(|last| last.saturating_add(1)), ..newest_first() };
    let Page { mut rows, more, incomplete } = newest(count, span, &read).await?;
    if incomplete {
        return Ok(None);
    }
    if more && let Some(&Row { time, cursor, .. }) = rows.last() {
        let Some(rest) = between(count, time, Some(time), read).await? else { return Ok(None) };
        rows.extend(rest.into_iter().rev().filter(|row| row.cursor < cursor));
    }
    Ok(Some(rows))
}

/// The `count` rows that a feed has shown in these blocks, oldest first.
pub async fn all_of_blocks<T, F: Future<Output = Result<Page<T>>>>(
    heights: &RangeInclusive<Height>,
    count: usize,
    read: impl Fn(Span) -> F,
) -> Result<Vec<Row<T>>> {
    let Page { rows, incomplete, .. } = of_blocks(heights, count, read).await?;
    if incomplete && rows.len() < count {
        let why = "this channel has fallen behind the history that is kept, and would have a gap";
        return Err(Failure::new(StatusCode::GONE, why));
    }
    Ok(rows)
}

/// The rows of these blocks, oldest first. About `count` are expected. They are `incomplete` also for what was lost
/// before them.
pub async fn of_blocks<T, F: Future<Output = Result<Page<T>>>>(
    heights: &RangeInclusive<Height>,
    count: usize,
    read: impl Fn(Span) -> F,
) -> Result<Page<T>> {
    let span = Span { limit: (count + 1).min(MOST_ROWS.into()) as u16, ..back_from(*heights.end()) };
    let is_before = |row: &Row<T>| row.cursor.height < *heights.start();
    let page = pages_up_to(usize::MAX, span, read, |rows| rows.last().is_some_and(is_before)).await?;
    Ok(Page { rows: page.rows.into_iter().rev().skip_while(is_before).collect(), ..page })
}

impl Channel {
    pub async fn past<T>(
        &self,
        query: PastQuery,
        page_of: impl Fn(PastAnswer) -> Option<Page<T>>,
    ) -> Result<Page<T>> {
        let answer = unpack!(self.query_patiently(Query::Past(query)).await?, Answer::Past(it) => it);
        page_of(answer).ok_or_else(Failure::unavailable)
    }

    pub async fn trades(&self, market: MarketId, span: Span) -> Result<Page<Trade>> {
        let answer = self.query_patiently(Query::Market(MarketQuery::Trades { market, span })).await?;
        Ok(unpack!(answer, Answer::Market(MarketAnswer::Trades(it)) => it))
    }
}
