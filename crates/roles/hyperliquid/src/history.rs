//! Answers about the past orders of a link's account.

mod cloids;
mod closes;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use axum::http::StatusCode;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tidewater_types::block::OrderRef;
use tidewater_types::orders::QuoteSlot;
use tidewater_types::query::past::{
    Cursor, FullOrder, OrderStatus, Page, PastAnswer, PastQuery, Row, Span, Which,
};
use tidewater_types::{Height, Key, Rejection, UnixMillis};

use crate::accounts::Account;
use crate::channel::QUERIES_AT_ONCE;
use crate::failure::{Failure, Result};
use crate::names::{Cloid, OrderName, key_of, oid};
use crate::open_orders::Working;
use crate::pages::{MOST_SHOWN, back_from, newest, newest_first, pages, pages_up_to};
use crate::shapes::{Exits, Standing, text};

/// An order, its status, and since when it has had that.
type Shown = (Standing, OrderStatus, UnixMillis);

/// The row of a search. A client that is told of no order may place it again, so a search that was cut short fails.
fn found(Page { rows, more, incomplete }: Page<FullOrder>) -> Result<Option<Row<FullOrder>>> {
    match rows.first() {
        None if more => Err(Failure::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "that order is not open, and the account has too many others to tell whether it ever was",
        )),
        None if incomplete => Err(Failure::new(
            StatusCode::GONE,
            "that order is not in the history that is kept, and may be in what is not",
        )),
        row => Ok(row.copied()),
    }
}

/// A modify that came too late never was an order. It may carry the cloid of one, and says nothing of what became of that.
pub fn is_missed_modify(status: OrderStatus) -> bool {
    matches!(status, OrderStatus::Rejected(Rejection::OrderGone | Rejection::UnknownOrder))
}

fn is_quote(name: OrderRef) -> bool {
    QuoteSlot::of(name.key).is_some()
}

fn not_kept() -> Failure {
    Failure::new(StatusCode::GONE, "some of these orders may be in history that is not kept")
}

/// Fails unless these pages held all that was sought: they `sufficed`, or were the last.
fn check_whole<T>(page: &Page<T>, sufficed: bool) -> Result<()> {
    match page {
        Page { incomplete: true, .. } => Err(not_kept()),
        Page { more: true, .. } if !sufficed => Err(Failure::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "the account's orders have changed in too many blocks to be listed. Use orderStatus or orderUpdates",
        )),
        _ => Ok(()),
    }
}

impl Account {
    async fn orders(&self, which: Which, span: Span) -> Result<Page<FullOrder>> {
        let page_of = |answer| if let PastAnswer::FullOrders(page) = answer { Some(page) } else { None };
        self.link.channel.past(PastQuery::FullOrders { account: self.id(), which, span }, page_of).await
    }

    /// The first order that `is_wanted`.
    async fn search(
        &self,
        which: Which,
        span: Span,
        is_wanted: impl Fn(&FullOrder) -> bool,
    ) -> Result<Option<FullOrder>> {
        let enough = |rows: &mut Vec<Row<FullOrder>>| {
            rows.retain(|row| is_wanted(&row.item));
            !rows.is_empty()
        };
        Ok(found(pages(span, |span| self.orders(which, span), enough).await?)?.map(|row| row.item))
    }

    /// The order with this name, if it has run on the account. It must be no quote.
    pub async fn order(&self, name: OrderRef) -> Result<Option<FullOrder>> {
        self.search(Which::Named(name), newest_first(), |_| true).await
    }

    /// Another key's order has a hash for an id. Its name is in its fills, if it has any.
    async fn foreign_order(&self, wanted: u64) -> Result<Option<FullOrder>> {
        let is_wanted = |name: OrderRef| oid(name, self.sender()) == wanted;
        let fills = pages(
            newest_first(),
            |span| self.fills(span),
            |rows| {
                rows.retain(|row| row.item.order.is_some_and(is_wanted));
                !rows.is_empty()
            },
        );
        let span = match fills.await?.rows.first().map(|row| (row.item.order, row.cursor.height)) {
            Some((Some(name), _)) if !is_quote(name) => return self.order(name).await,
            Some((_, height)) => back_from(height),
            None => newest_first(),
        };
        self.search(Which::All, span, |it| is_wanted(it.order.name)).await
    }

    pub async fn own_order(&self, key: Key) -> Result<Option<FullOrder>> {
        match self.link.channel.outcome_of(key).await {
            Ok(None) => return Ok(None),
            // The index keeps a link's orders for longer than its keys are kept.
            Err(failure) if failure.status != StatusCode::GONE => return Err(failure),
            _ => {}
        }
        self.link.channel.sealed().await?;
        self.order(OrderRef { sender: self.sender(), key }).await
    }

    /// The orders that had these names after block `height`. A look-up by name reads all the orders that were placed at
    /// about the same time, so many are first sought by pages.
    pub async fn orders_at(&self, names: &[OrderRef], height: Height) -> Result<Vec<FullOrder>> {
        let mut found: HashMap<_, _> = names.iter().map(|&name| (name, None)).collect();
        if names.len() > QUERIES_AT_ONCE {
            let (mut missing, mut pages_left) = (found.len(), names.len());
            let enough = |rows: &mut Vec<Row<FullOrder>>| {
                for Row { item, .. } in rows.drain(..) {
                    if let Some(place @ None) = found.get_mut(&item.order.name) {
                        (*place, missing) = (Some(item), missing - 1);
                    }
                }
                pages_left -= 1;
                missing == 0 || pages_left == 0
            };
            pages(back_from(height), |span| self.orders(Which::All, span), enough).await?;
        }
        let known: Vec<_> = names.iter().map(|&name| (name, found[&name])).collect();
        let states = stream::iter(known).map(|(name, state)| async move {
            if state.is_some() { Ok(state) } else { self.order_at(name, height).await }
        });
        let states = states.buffered(QUERIES_AT_ONCE);
        Ok(states.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// The order that had this name after block `height`. Quotes pass their names on.
    async fn order_at(&self, name: OrderRef, height: Height) -> Result<Option<FullOrder>> {
        if is_quote(name) {
            self.search(Which::All, back_from(height), |it| it.order.name == name).await
        } else {
            self.order(name).await
        }
    }

    async fn open_named(&self, is_named: impl Fn(&Standing) -> bool) -> Result<Option<Shown>> {
        let Some(open) = self.all_open().await?.into_iter().rfind(is_named) else { return Ok(None) };
        let past = if is_quote(open.name) { None } else { self.order(open.name).await.ok().flatten() };
        Ok(Some(past.map_or(shown_open(open), |past| shown_open_with(open, past))))
    }

    /// It shows every outcome that the link has had.
    pub async fn order_status(&self, name: OrderName) -> Result<Value> {
        let open = async |wanted| self.open_named(|it| oid(it.name, self.sender()) == wanted).await;
        let found = match name {
            OrderName::Oid(oid) if let Some(key) = key_of(oid) => match self.own_order(key).await {
                // An order may outlast the block that placed it.
                Err(failure) if failure.status == StatusCode::GONE => Some(open(oid).await?.ok_or(failure)?),
                found => found?.map(shown),
            },
            OrderName::Oid(oid) if let Some(open) = open(oid).await? => Some(open),
            OrderName::Oid(oid) => {
                self.link.channel.sealed().await?;
                self.foreign_order(oid).await?.map(shown)
            }
            OrderName::Cloid(Cloid(label)) => self.status_by_cloid(label).await?,
        };
        let Some(mut found) = found else { return Ok(json!({ "status": "unknownOid" })) };
        self.cut_closes(std::slice::from_mut(&mut found)).await?;
        let coins = self.coins([found.0.market].into_iter()).await?;
        let stops = if found.1.is_live() { self.waiting_stops().await? } else { Vec::new() };
        Ok(json!({ "status": "order", "order": self.update(&coins, &found, &Exits::among(&stops))? }))
    }

    /// The orders that were placed before all of `newest`, and have changed since the first of those, up to this block.
    async fn changed_since(&self, newest: &[Row<FullOrder>], height: Height) -> Result<Vec<FullOrder>> {
        let Some(first) = newest.last() else { return Ok(Vec::new()) };
        // A quote's name passes from order to order. This keeps where the first of them was placed.
        let mut known = BTreeMap::new();
        known.extend(newest.iter().map(|row| (row.item.order.name, row.cursor)));
        let page_of = |answer| if let PastAnswer::OrderNames(page) = answer { Some(page) } else { None };
        let read =
            |span| self.link.channel.past(PastQuery::OrderChanges { account: self.id(), span }, page_of);
        let mut names = BTreeSet::new();
        let enough = |rows: &mut Vec<Row<OrderRef>>| {
            for Row { item: name, cursor, .. } in rows.drain(..) {
                let is_older = match is_quote(name) {
                    true => cursor > first.cursor && known.get(&name).is_none_or(|&placed| cursor < placed),
                    false => !known.contains_key(&name),
                };
                if is_older && names.len() < MOST_SHOWN {
                    names.insert(name);
                }
            }
            names.len() == MOST_SHOWN
        };
        let span = Span { since: Some(first.time), ..back_from(height) };
        let page = pages_up_to(MOST_SHOWN, span, read, enough).await?;
        check_whole(&page, names.len() == MOST_SHOWN)?;
        let (quotes, names): (BTreeSet<_>, _) = names.into_iter().partition(|&name| is_quote(name));
        let found = stream::iter(names).map(|name| self.order(name)).buffered(QUERIES_AT_ONCE);
        let found = found.try_collect::<Vec<_>>().await?.into_iter().flatten();
        Ok(found.chain(self.quotes_before(first.cursor, quotes).await?).collect())
    }

    /// The last order that had each of these names before this row.
    async fn quotes_before(&self, row: Cursor, mut names: BTreeSet<OrderRef>) -> Result<Vec<FullOrder>> {
        let mut found = Vec::new();
        if !names.is_empty() {
            let enough = |rows: &mut Vec<Row<FullOrder>>| {
                found.extend(rows.drain(..).map(|row| row.item).filter(|it| names.remove(&it.order.name)));
                names.is_empty()
            };
            let span = Span { after: Some(row), ..newest_first() };
            let page = pages_up_to(MOST_SHOWN, span, |span| self.orders(Which::All, span), enough).await?;
            if !names.is_empty() {
                check_whole(&page, false)?;
            }
        }
        Ok(found)
    }

    /// The newest orders that were placed up to this block, newest first, and older ones that have changed since.
    async fn placed_by(&self, height: Height) -> Result<Vec<FullOrder>> {
        self.link.channel.catch_up(height).await?;
        let page = newest(MOST_SHOWN, back_from(height), |span| self.orders(Which::All, span)).await?;
        if page.incomplete {
            return Err(not_kept());
        }
        let older = if page.more { self.changed_since(&page.rows, height).await? } else { Vec::new() };
        Ok(page.rows.into_iter().map(|row| row.item).chain(older).collect())
    }

    /// As they were at one instant, with the newest change first. The engine says which were open then. The history says
    /// how the others had ended, which cannot change.
    pub async fn past_orders(&self) -> Result<String> {
        let channel = &self.link.channel;
        channel.sealed().await?;
        let Working { height, orders: open, .. } = self.working().await?;
        let exits = Exits::among(&open);
        let mut open: BTreeMap<_, _> = open.into_iter().map(|it| (it.name, it)).collect();
        let mut past = self.placed_by(height).await?;
        let lacks_its_end = |it: &FullOrder| it.order.status.is_live() && !open.contains_key(&it.order.name);
        if past.iter().any(lacks_its_end) {
            channel.wait_for_block(|header| header.height > height).await?;
            past = self.placed_by(height).await?;
        }
        past.retain(|it| !is_missed_modify(it.order.status));
        let show = |state: FullOrder| match open.remove(&state.order.name) {
            None => shown(state),
            Some(order) => shown_open_with(order, state),
        };
        let mut orders: Vec<_> = past.into_iter().map(show).collect();
        self.cut_closes(&mut orders).await?;
        orders.splice(..0, open.into_values().rev().map(shown_open));
        orders.sort_by_key(|&(.., changed)| std::cmp::Reverse(changed));
        let coins = self.coins(orders.iter().map(|it| it.0.market)).await?;
        // Another key's order may have been rejected for naming no market.
        Ok(text(&orders.iter().filter_map(|it| self.update(&coins, it, &exits).ok()).collect::<Vec<_>>()))
    }
}

fn shown_open(order: Standing) -> Shown {
    (order, OrderStatus::Open, order.name.key.created())
}

/// With what only the history knows of it.
fn shown_open_with(order: Standing, past: FullOrder) -> Shown {
    let (Standing { time_in_force, trigger, is_triggered, .. }, status, changed) = shown(past);
    let since = if status.is_live() { changed } else { order.name.key.created() };
    // Only a stop that waits has a time in force among the open orders.
    let is_triggered = is_triggered || trigger.is_some() && order.time_in_force.is_none();
    (Standing { time_in_force, trigger, is_triggered, ..order }, OrderStatus::Open, since)
}

pub fn shown(FullOrder { state, trigger, .. }: FullOrder) -> Shown {
    let (past, is_triggered) = (state.order, trigger.is_some() && state.order.status == OrderStatus::Open);
    let order =
        Standing::of(past.name, &past.order, state.label).with(past.filled, state.unfilled, state.inherited);
    (Standing { trigger, is_triggered, ..order }, past.status, state.changed)
}
