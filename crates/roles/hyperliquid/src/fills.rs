//! The fills of a link's account.

use std::ops::RangeInclusive;

use axum::http::StatusCode;
use serde_json::{Value, json};
use tidewater_types::balance::{BalanceChange, Cause, FillKind};
use tidewater_types::label::Label;
use tidewater_types::query::past::{Lines, Page, PastAnswer, PastFill, PastQuery, Row, Span};
use tidewater_types::{Height, UnixMillis};

use crate::accounts::Account;
use crate::failure::{Failure, Result};
use crate::pages::{MOST_SHOWN, all_of_blocks, between, last_between, newest, newest_first, of_blocks};
use crate::positions::Starts;

/// With its order's label.
pub type FillRow = Row<(PastFill, Option<Label>)>;

fn not_all_kept() -> Failure {
    let why = "some of that history was not kept, so fills may be missing. Ask userFillsByTime, from a later startTime";
    Failure::new(StatusCode::GONE, why)
}

impl Account {
    pub async fn fills(&self, span: Span) -> Result<Page<PastFill>> {
        let page_of = |answer| if let PastAnswer::Fills(page) = answer { Some(page) } else { None };
        self.link.channel.past(PastQuery::Fills { account: self.id(), span }, page_of).await
    }

    pub async fn labelled_fills(&self, span: Span) -> Result<Page<(PastFill, Option<Label>)>> {
        let page_of = |answer| if let PastAnswer::LabelledFills(page) = answer { Some(page) } else { None };
        self.link.channel.past(PastQuery::LabelledFills { account: self.id(), span }, page_of).await
    }

    pub async fn ledger(&self, lines: Lines, span: Span) -> Result<Page<BalanceChange>> {
        let page_of = |answer| if let PastAnswer::Ledger(page) = answer { Some(page) } else { None };
        self.link.channel.past(PastQuery::Ledger { account: self.id(), lines, span }, page_of).await
    }

    /// Newest first.
    pub async fn recent_fills(&self) -> Result<Page<(PastFill, Option<Label>)>> {
        newest(MOST_SHOWN, newest_first(), |span| self.labelled_fills(span)).await
    }

    /// As [`Self::recent_fills`], for an answer that has no room to say that some may be missing.
    pub async fn all_recent_fills(&self) -> Result<Vec<FillRow>> {
        let page = self.recent_fills().await?;
        if page.incomplete { Err(not_all_kept()) } else { Ok(page.rows) }
    }

    pub async fn fills_between(&self, since: UnixMillis, last: Option<UnixMillis>) -> Result<Vec<FillRow>> {
        between(MOST_SHOWN, since, last, |span| self.labelled_fills(span)).await?.ok_or_else(not_all_kept)
    }

    /// Newest first.
    pub async fn last_fills_between(
        &self,
        since: UnixMillis,
        last: Option<UnixMillis>,
    ) -> Result<Vec<FillRow>> {
        last_between(MOST_SHOWN, since, last, |span| self.labelled_fills(span))
            .await?
            .ok_or_else(not_all_kept)
    }

    /// The `count` fills of these blocks.
    pub async fn fills_of(&self, heights: RangeInclusive<Height>, count: usize) -> Result<Vec<FillRow>> {
        all_of_blocks(&heights, count, |span| self.labelled_fills(span)).await
    }

    /// A liquidation's penalty is a line of the ledger, which this API lacks. It counts as the fee of the fill before it.
    async fn add_penalties(&self, fills: &mut [FillRow]) -> Result<()> {
        let mut forced: Vec<_> =
            fills.iter_mut().filter(|row| row.item.0.kind == FillKind::Liquidation).collect();
        forced.sort_by_key(|row| row.cursor);
        let Some((first, last)) = forced.first().zip(forced.last()) else { return Ok(()) };
        let read = |span| self.ledger(Lines::Transfers, span);
        let lines = of_blocks(&(first.cursor.height..=last.cursor.height), MOST_SHOWN, read).await?;
        for line in lines.rows.iter().filter(|line| line.item.cause == Cause::Penalty) {
            let before = forced.partition_point(|row| row.cursor < line.cursor);
            if let Some(fill) = forced[..before].last_mut() {
                fill.item.0.fee.0 -= line.item.amount.0;
            }
        }
        Ok(())
    }

    pub async fn show_fills(&self, fills: Vec<FillRow>) -> Result<Vec<Value>> {
        let starts = self.starts_of(&fills).await?;
        self.show_fills_from(fills, starts.as_ref()).await
    }

    pub async fn show_fills_from(
        &self,
        mut fills: Vec<FillRow>,
        starts: Option<&Starts>,
    ) -> Result<Vec<Value>> {
        self.add_penalties(&mut fills).await?;
        let marks = self.marks_of(&fills).await?;
        let coins = self.coins(fills.iter().map(|row| row.item.0.market)).await?;
        let show = |row: &FillRow| {
            let start = starts.and_then(|starts| starts.before.get(&row.cursor).copied());
            let mark = marks.get(&row.cursor).copied().flatten();
            Ok(json!(coins.of(row.item.0.market)?.fill(
                row,
                start,
                mark,
                self.sender(),
                self.link.token.wallet
            )))
        };
        fills.iter().map(show).collect()
    }
}
