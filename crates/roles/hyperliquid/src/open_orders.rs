//! The open orders of a link's account.
//!
//! A modify ends its old order at its commit, and places the new one at a seal. In between it counts as open, since its
//! client would otherwise take the order for gone. That holds only within one answer of the engine's.

use tidewater_types::block::OrderRef;
use tidewater_types::query::{Answer, MOST_WORKING_ORDERS, Query};
use tidewater_types::{AccountId, Height};

use crate::accounts::Account;
use crate::failure::{Failure, Result};
use crate::shapes::{Standing, text};

/// At one instant, in order of name.
pub struct Working {
    /// The last block that they reflect in full. They may reflect cancels, modifies and post-only orders of the next.
    pub height: Height,
    pub orders: Vec<Standing>,
    /// The last that rests, if more do.
    more_after: Option<OrderRef>,
}

impl Account {
    /// The first page has the stops too. They are read first, so one that fires and rests meanwhile is not missed.
    async fn working_after(&self, after: Option<OrderRef>) -> Result<Working> {
        let stops = if after.is_none() { self.stop_pages().await? } else { Vec::new() };
        let answer =
            self.link.channel.query_patiently(Query::WorkingOrders { account: self.id(), after }).await?;
        let Answer::WorkingOrders { height, orders, more, queued } = answer else {
            return Err(Failure::unavailable());
        };
        let more_after = orders.last().map(|last| last.open.order).filter(|_| more);
        let mut orders: Vec<_> = orders.into_iter().chain(queued).map(Standing::of_open).collect();
        orders.extend(stops.into_iter().flat_map(|(_, stops)| stops));
        orders.sort_by_key(|it| it.name);
        orders.dedup_by_key(|it| it.name);
        Ok(Working { height, orders, more_after })
    }

    pub async fn working(&self) -> Result<Working> {
        Some(self.working_after(None).await?).filter(|it| it.more_after.is_none()).ok_or_else(|| {
            Failure::invalid(format!(
                "the account has over {MOST_WORKING_ORDERS} open orders, which cannot be listed at one instant. \
                 Use orderStatus or orderUpdates, or spread them over more accounts"
            ))
        })
    }

    /// Among any number of others.
    pub async fn find_open(&self, is_wanted: impl Fn(&Standing) -> bool) -> Result<Option<Standing>> {
        let mut after = None;
        loop {
            let Working { orders, more_after, .. } = self.working_after(after).await?;
            let found = orders.into_iter().rfind(&is_wanted);
            if found.is_some() || more_after.is_none() {
                return Ok(found);
            }
            after = more_after;
        }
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
        let shown = orders.iter().map(|order| Ok(coins.of(order.market)?.order(order, self.sender())));
        Ok(text(&shown.collect::<Result<Vec<_>>>()?))
    }
}
