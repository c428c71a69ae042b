//! Answers about the past orders and fills of a link's account.

use axum::http::StatusCode;
use serde_json::{Value, json};
use tidewater_types::block::OrderRef;
use tidewater_types::label::Label;
use tidewater_types::link::LABEL_HOLD_MS;
use tidewater_types::query::past::{
    Cursor, MOST_ROWS, OrderStatus, Page, PastAnswer, PastFill, PastOrder, PastQuery, Row, Span,
};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{Fate, Height, Key, UnixMillis};

use crate::accounts::Account;
use crate::channel::unpack;
use crate::failure::{Failure, Result};
use crate::market_data::numbered;
use crate::names::{Cloid, OrderName, TradeIds, key_of, oid};
use crate::shapes::{Standing, text};

/// The most rows in an answer, as at Hyperliquid.
const MOST_SHOWN: usize = 2_000;
/// The most pages that are read for one answer.
const MOST_PAGES: usize = 256;

type OrderRow = Row<(PastOrder, Option<Label>)>;
/// With its trade id.
pub type FillRow = (u64, Row<PastFill>);

fn newest_first() -> Span {
    Span { newest_first: true, ..Span::default() }
}

impl Account {
    /// Reads pages until they are `enough`, or no more may be read.
    async fn pages<T>(
        &self,
        mut span: Span,
        query: impl Fn(Span) -> PastQuery,
        page_of: impl Fn(PastAnswer) -> Option<Page<T>>,
        mut enough: impl FnMut(&mut Vec<Row<T>>) -> bool,
    ) -> Result<Page<T>> {
        let mut all = Page { rows: Vec::new(), more: true, incomplete: false };
        for _ in 0..MOST_PAGES {
            let query = Query::Past(query(Span { limit: MOST_ROWS, ..span }));
            let answer = unpack!(self.link.channel.query_patiently(query).await?, Answer::Past(it) => it);
            let page = page_of(answer).ok_or_else(Failure::unavailable)?;
            (span.after, all.more) = (page.rows.last().map(|row| row.cursor).or(span.after), page.more);
            all.rows.extend(page.rows);
            if enough(&mut all.rows) || !all.more {
                break;
            }
        }
        Ok(all)
    }

    /// They show every outcome that the link has had, and block `height`.
    async fn orders(
        &self,
        span: Span,
        height: Height,
        enough: impl FnMut(&mut Vec<OrderRow>) -> bool,
    ) -> Result<Page<(PastOrder, Option<Label>)>> {
        self.link.channel.sealed(height).await?;
        let page_of = |answer| if let PastAnswer::LabelledOrders(page) = answer { Some(page) } else { None };
        self.pages(span, |span| PastQuery::LabelledOrders { account: self.id(), span }, page_of, enough).await
    }

    /// The link's order with this key, if it has run.
    pub async fn own_order(&self, key: Key) -> Result<Option<OrderRow>> {
        let height = match unpack!(self.link.channel.query(Query::Fate { key }).await?, Answer::Fate(it) => it)
        {
            Fate::Ran { outcome, .. } => outcome.height,
            Fate::Unseen | Fate::NeverRan => return Ok(None),
            Fate::Committed { .. } => {
                return Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, "the order is about to run"));
            }
            Fate::TooOld => return Err(QueryError::TooOld.into()),
        };
        let name = OrderRef { sender: self.sender(), key };
        let span =
            Span { after: Some(Cursor { height: Height(height.0 - 1), place: u32::MAX }), ..Span::default() };
        let page = self.orders(span, height, |rows| {
            rows.iter().any(|it| it.item.0.name == name || it.cursor.height > height)
        });
        Ok(page.await?.rows.into_iter().find(|row| row.item.0.name == name))
    }

    /// The newest order that `is_named`. A client that is told of none may place it again, so that answer must hold for as
    /// long as its cloid would be guarded.
    async fn search(&self, is_named: impl Fn(OrderRef, Option<Label>) -> bool) -> Result<Option<OrderRow>> {
        let mut reached = UnixMillis::MAX;
        let page = self.orders(newest_first(), Height(0), |rows| {
            reached = rows.last().map_or(reached, |row| row.time);
            rows.retain(|row| is_named(row.item.0.name, row.item.1));
            !rows.is_empty()
        });
        let Page { rows, more, .. } = page.await?;
        if rows.is_empty() && more && reached > self.link.channel.now().saturating_sub(LABEL_HOLD_MS) {
            return Err(Failure::invalid(
                "that order is not open, and the account has too many others to search",
            ));
        }
        Ok(rows.into_iter().next())
    }

    pub async fn order_status(&self, name: OrderName) -> Result<Value> {
        let is_named = |order: OrderRef, label: Option<Label>| match name {
            OrderName::Oid(wanted) => oid(order, self.sender()) == wanted,
            OrderName::Cloid(Cloid(wanted)) => label == Some(wanted) && order.sender == self.sender(),
        };
        let found = match name {
            OrderName::Oid(oid) if let Some(key) = key_of(oid) => {
                self.own_order(key).await?.as_ref().map(of_row)
            }
            _ => match self.open().await?.into_iter().find(|it| is_named(it.name, it.label)) {
                Some(open) => Some((open, OrderStatus::Open, open.name.key.created())),
                None => self.search(is_named).await?.as_ref().map(of_row),
            },
        };
        let Some(found) = found else { return Ok(json!({ "status": "unknownOid" })) };
        let coins = self.coins([found.0.market].into_iter()).await?;
        Ok(json!({ "status": "order", "order": self.update(&coins, &found)? }))
    }

    pub async fn past_orders(&self) -> Result<String> {
        let rows = self.orders(newest_first(), Height(0), |rows| rows.len() >= MOST_SHOWN).await?.rows;
        let coins = self.coins(rows.iter().map(|row| row.item.0.order.market)).await?;
        // Another key's order may have been rejected for naming no market.
        Ok(text(
            &rows
                .iter()
                .filter_map(|row| self.update(&coins, &of_row(row)).ok())
                .take(MOST_SHOWN)
                .collect::<Vec<_>>(),
        ))
    }

    async fn fills(&self, span: Span) -> Result<Page<PastFill>> {
        let page_of = |answer| if let PastAnswer::Fills(page) = answer { Some(page) } else { None };
        self.pages(
            span,
            |span| PastQuery::Fills { account: self.id(), span },
            page_of,
            |rows| rows.len() >= MOST_SHOWN,
        )
        .await
    }

    /// Oldest first.
    pub async fn recent_fills(&self) -> Result<Vec<FillRow>> {
        Ok(numbered(self.fills(newest_first()).await?))
    }

    /// Both times are included.
    pub async fn fills_between(&self, since: UnixMillis, last: Option<UnixMillis>) -> Result<Vec<FillRow>> {
        let span =
            Span { since: Some(since), until: last.map(|last| last.saturating_add(1)), ..Span::default() };
        let mut ids = TradeIds::default();
        Ok(self.fills(span).await?.rows.into_iter().map(|row| (ids.next(row.cursor.height), row)).collect())
    }

    pub async fn show_fills(&self, fills: impl Iterator<Item = &FillRow> + Clone) -> Result<Vec<Value>> {
        let coins = self.coins(fills.clone().map(|(_, row)| row.item.market)).await?;
        fills
            .map(|(tid, row)| {
                Ok(json!(coins.of(row.item.market)?.fill(&row.item, row.time, *tid, self.sender())))
            })
            .collect()
    }
}

fn of_row(&Row { time, item: (ref past, label), .. }: &OrderRow) -> (Standing, OrderStatus, UnixMillis) {
    (Standing::of(past.name, &past.order, past.filled, label), past.status, time)
}
