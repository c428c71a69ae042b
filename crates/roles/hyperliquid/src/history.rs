//! Answers about the past orders of a link's account.

use serde_json::{Value, json};
use tidewater_types::block::OrderRef;
use tidewater_types::label::Label;
use tidewater_types::query::past::{OrderStatus, Page, PastAnswer, PastOrder, PastQuery, Row, Span};
use tidewater_types::{Height, Key, Rejection, UnixMillis};

use crate::accounts::Account;
use crate::failure::{Failure, Result};
use crate::names::{Cloid, OrderName, key_of, oid};
use crate::pages::{MOST_SHOWN, back_from, newest_first, pages};
use crate::shapes::{Standing, text};

type OrderRow = Row<(PastOrder, Option<Label>)>;

/// A modify that came too late carries the cloid of its order, and says nothing of what became of that.
fn is_missed_modify(order: &PastOrder) -> bool {
    matches!(order.status, OrderStatus::Rejected(Rejection::OrderGone | Rejection::UnknownOrder))
}

impl Account {
    /// They show every outcome that the link has had.
    async fn orders(
        &self,
        span: Span,
        enough: impl FnMut(&mut Vec<OrderRow>) -> bool,
    ) -> Result<Page<(PastOrder, Option<Label>)>> {
        let channel = &self.link.channel;
        channel.sealed().await?;
        let page_of = |answer| if let PastAnswer::LabelledOrders(page) = answer { Some(page) } else { None };
        pages(
            span,
            |span| channel.past(PastQuery::LabelledOrders { account: self.id(), span }, page_of),
            enough,
        )
        .await
    }

    /// The order that the link's key placed in this block, if it placed one.
    pub async fn order_at(&self, key: Key, height: Height) -> Result<Option<OrderRow>> {
        self.link.channel.sealed_up_to(height).await?;
        let name = OrderRef { sender: self.sender(), key };
        let page = self.orders(back_from(height), |rows| {
            rows.iter().any(|it| it.item.0.name == name || it.cursor.height < height)
        });
        Ok(page.await?.rows.into_iter().find(|row| row.item.0.name == name))
    }

    /// The newest order that `is_named`.
    async fn search(&self, is_named: impl Fn(&PastOrder, Option<Label>) -> bool) -> Result<Option<OrderRow>> {
        let page = self.orders(newest_first(), |rows| {
            rows.retain(|row| is_named(&row.item.0, row.item.1));
            !rows.is_empty()
        });
        let Page { rows, more, .. } = page.await?;
        if rows.is_empty() && more {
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
                match self.link.channel.outcome_of(key).await? {
                    Some((_, outcome)) => self.order_at(key, outcome.height).await?.as_ref().map(of_row),
                    None => None,
                }
            }
            _ => match self.open().await?.into_iter().find(|it| is_named(it.name, it.label)) {
                Some(open) => Some((open, OrderStatus::Open, open.name.key.created())),
                None => self
                    .search(|it, label| {
                        is_named(it.name, label)
                            && (matches!(name, OrderName::Oid(_)) || !is_missed_modify(it))
                    })
                    .await?
                    .as_ref()
                    .map(of_row),
            },
        };
        let Some(found) = found else { return Ok(json!({ "status": "unknownOid" })) };
        let coins = self.coins([found.0.market].into_iter()).await?;
        Ok(json!({ "status": "order", "order": self.update(&coins, &found)? }))
    }

    pub async fn past_orders(&self) -> Result<String> {
        let rows = self.orders(newest_first(), |rows| rows.len() >= MOST_SHOWN).await?.rows;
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
}

fn of_row(&Row { time, item: (ref past, label), .. }: &OrderRow) -> (Standing, OrderStatus, UnixMillis) {
    (Standing::of(past.name, &past.order, past.filled, label), past.status, time)
}
