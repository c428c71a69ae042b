//! The open orders of a link's account.
//!
//! A modify ends its old order at its commit, and places the new one at a seal. In between it counts as open, since its
//! client would otherwise take the order for gone. That holds only within one answer of the engine's.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use tidewater_types::block::OrderRef;
use tidewater_types::label::LabelledOrder;
use tidewater_types::query::{Answer, MOST_WORKING_ORDERS, Query};
use tidewater_types::{AccountId, Height};

use crate::accounts::Account;
use crate::failure::{Failure, Result};
use crate::shapes::{Exits, Standing, text};

const MOST_READINGS: usize = 32;

/// At one instant, in order of name.
pub struct Working {
    /// The last block that they reflect in full. They may reflect cancels, modifies and post-only orders of the next.
    pub height: Height,
    pub orders: Vec<Standing>,
    /// The last that rests, if more do.
    more_after: Option<OrderRef>,
}

fn unpaged(pages: Vec<(Height, Vec<Standing>)>) -> Vec<Standing> {
    pages.into_iter().flat_map(|(_, orders)| orders).collect()
}

impl Account {
    /// The first page has the stops too. They take queries of their own, and a modify or a firing can turn a stop into an
    /// order or back. So they are read on both sides of the orders, until both readings agree.
    async fn first_working(&self) -> Result<Working> {
        for _ in 0..MOST_READINGS {
            // These go out together, so that hardly anything runs between them.
            let (before, working, after) =
                tokio::join!(biased; self.stop_pages(), self.resting_after(None), self.stop_pages());
            let (before, mut working, mut after) = (before?, working?, after?);
            if before.len() > 1 {
                working = self.resting_after(None).await?;
                after = self.stop_pages().await?;
            } else if before[0].0 != after[0].0 {
                continue;
            }
            let [before, after] = [before, after].map(unpaged);
            if before.iter().map(|it| it.name).eq(after.iter().map(|it| it.name)) {
                working.orders.extend(after);
                working.orders.sort_by_key(|it| it.name);
                return Ok(working);
            }
        }
        Err(Failure::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "the account's stops changed each time that they were read",
        ))
    }

    async fn resting_after(&self, after: Option<OrderRef>) -> Result<Working> {
        let query = Query::FullWorkingOrders { account: self.id(), after };
        let Answer::FullWorkingOrders { height, orders, more, queued, fired } =
            self.link.channel.query_patiently(query).await?
        else {
            return Err(Failure::unavailable());
        };
        let fired = BTreeMap::from_iter(fired);
        let show = |order: LabelledOrder| {
            let trigger = fired.get(&order.open.order).copied();
            Standing { trigger, is_triggered: trigger.is_some(), ..Standing::of_open(order) }
        };
        let more_after = orders.last().map(|last| last.open.order).filter(|_| more);
        let mut orders: Vec<_> = orders.into_iter().chain(queued).map(show).collect();
        orders.sort_by_key(|it| it.name);
        orders.dedup_by_key(|it| it.name);
        Ok(Working { height, orders, more_after })
    }

    pub async fn working(&self) -> Result<Working> {
        Some(self.first_working().await?).filter(|it| it.more_after.is_none()).ok_or_else(|| {
            Failure::invalid(format!(
                "the account has over {MOST_WORKING_ORDERS} open orders, which cannot be listed at one instant. \
                 Use orderStatus or orderUpdates, or spread them over more accounts"
            ))
        })
    }

    /// Any number of them, though only those of the first page are of one instant.
    pub async fn all_open(&self) -> Result<Vec<Standing>> {
        let Working { mut orders, mut more_after, .. } = self.first_working().await?;
        while more_after.is_some() {
            let page = self.resting_after(more_after).await?;
            orders.extend(page.orders);
            more_after = page.more_after;
        }
        Ok(orders)
    }

    pub async fn waiting_stops(&self) -> Result<Vec<Standing>> {
        self.stop_pages().await.map(unpaged)
    }

    /// Each page of the stops that wait, and then of the orders that rest, with the last block that it holds in full.
    pub async fn open_pages(&self) -> Result<Vec<(Height, Vec<Standing>)>> {
        let mut pages = self.stop_pages().await?;
        pages.extend(self.pages_of(|account, after| Query::LabelledOrders { account, after }).await?);
        Ok(pages)
    }

    async fn stop_pages(&self) -> Result<Vec<(Height, Vec<Standing>)>> {
        self.pages_of(|account, after| Query::Stops { account, after }).await
    }

    async fn pages_of(
        &self,
        query: fn(AccountId, Option<OrderRef>) -> Query,
    ) -> Result<Vec<(Height, Vec<Standing>)>> {
        let (mut pages, mut after) = (Vec::new(), None);
        loop {
            let (height, orders, more): (_, Vec<_>, _) =
                match self.link.channel.query_patiently(query(self.id(), after)).await? {
                    Answer::LabelledOrders { height, orders, more } => {
                        (height, orders.into_iter().map(Standing::of_open).collect(), more)
                    }
                    Answer::Stops { height, stops, more } => {
                        (height, stops.into_iter().map(Standing::of_waiting).collect(), more)
                    }
                    _ => return Err(Failure::unavailable()),
                };
            after = orders.last().map(|last| last.name).filter(|_| more);
            pages.push((height, orders));
            if after.is_none() {
                return Ok(pages);
            }
        }
    }

    pub async fn open_orders(&self) -> Result<String> {
        let orders = self.working().await?.orders;
        let coins = self.coins(orders.iter().map(|it| it.market)).await?;
        let exits = Exits::among(&orders);
        let shown = orders.iter().map(|it| Ok(coins.of(it.market)?.order_with(it, &exits, self.sender())));
        Ok(text(&shown.collect::<Result<Vec<_>>>()?))
    }
}
