//! Answers about a link's account as it stands.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewater_types::label::{Label, LabelledOrder};
use tidewater_types::query::past::OrderStatus;
use tidewater_types::query::{AccountView, Answer, PositionView, Query};
use tidewater_types::units::{format_fixed, format_micros};
use tidewater_types::{AccountId, Height, MarketId, Price, SenderId, UnixMillis};
use tokio::time::Instant;

use crate::channel::unpack;
use crate::failure::{Failure, Result};
use crate::links::Link;
use crate::markets::{Coin, Coins};
use crate::shapes::{OrderUpdate, Standing, status, text};
use crate::{Address, Service};

pub struct Account {
    pub service: Arc<Service>,
    pub link: Arc<Link>,
}

/// A position's value at `mark`, and its JSON.
fn position(coin: &Coin, PositionView { size, cost, .. }: PositionView, mark: Price) -> (i128, Value) {
    let (spec, lots) = (&coin.spec, size.unsigned_abs());
    let (value, leverage) = (spec.value_of(u128::from(lots) * u128::from(mark.0)).0, spec.max_leverage);
    let (profit, margin) =
        (i128::from(size.signum()) * value - cost.0, value.unsigned_abs().div_ceil(leverage.into()));
    // The cost is no whole number of ticks once a part of the position has been closed.
    let units = i128::from(lots) * i128::from(spec.lot_micros);
    let entry = cost.0.abs().checked_mul(10i128.pow(12)).and_then(|cost| cost.checked_div(units));
    let position = json!({
        "coin": coin.name,
        "szi": spec.format_lots(size),
        "entryPx": entry.map(|entry| format_fixed(entry, 12)),
        "positionValue": format_micros(value),
        "unrealizedPnl": format_micros(profit),
        "returnOnEquity": (profit * 1_000_000 * i128::from(leverage)).checked_div(cost.0.abs()).map(format_micros),
        "marginUsed": format_micros(margin as i128),
        "leverage": { "type": "cross", "value": leverage },
        "maxLeverage": leverage,
        "liquidationPx": null,
    });
    (value, json!({ "type": "oneWay", "position": position }))
}

impl Account {
    pub fn id(&self) -> AccountId {
        self.link.token.account
    }

    pub fn sender(&self) -> SenderId {
        self.link.channel.identity.sender
    }

    pub async fn coins(&self, markets: impl Iterator<Item = MarketId>) -> Result<Arc<Coins>> {
        self.service.markets.coins_of(&self.link.channel, markets).await
    }

    pub async fn view(&self) -> Result<AccountView> {
        Ok(
            unpack!(self.link.channel.query(Query::Account { account: self.id() }).await?, Answer::Account(it) => it),
        )
    }

    pub async fn state(&self) -> Result<Value> {
        let (view, channel, markets) = (self.view().await?, &self.link.channel, &self.service.markets);
        let (mut positions, mut total) = (Vec::new(), 0);
        if !view.positions.is_empty() {
            let (coins, tickers) = (markets.coins(channel).await?, markets.tickers(channel).await?);
            for &held in &view.positions {
                let ticker = tickers.get(usize::from(held.market.0)).ok_or_else(Failure::unavailable)?;
                let (value, shown) = position(coins.of(held.market)?, held, ticker.mark);
                positions.push(shown);
                total += value;
            }
        }
        let summary = json!({
            "accountValue": view.equity.to_decimal(),
            "totalNtlPos": format_micros(total),
            "totalRawUsd": format_micros(view.balance.0 - view.positions.iter().map(|it| it.cost.0).sum::<i128>()),
            "totalMarginUsed": view.initial_margin.to_decimal(),
        });
        Ok(json!({
            "assetPositions": positions,
            "marginSummary": summary,
            "crossMarginSummary": summary,
            "crossMaintenanceMarginUsed": view.maintenance_margin.to_decimal(),
            "withdrawable": format_micros(view.balance.0.min(view.equity.0 - view.initial_margin.0).max(0)),
            "time": channel.now(),
        }))
    }

    pub async fn agents(&self) -> Result<Vec<Value>> {
        // A link that has lost its grant shows nothing.
        self.view().await?;
        let (agents, now) = (self.link.fetch_agents(Instant::now()).await?, self.link.channel.now());
        let shown = agents.iter().filter(|agent| agent.is_valid(now)).map(|agent| {
            let name = agent.name.as_ref().map_or("", Label::as_str);
            json!({ "name": name, "address": Address(agent.address), "validUntil": agent.expires })
        });
        Ok(shown.collect())
    }

    /// Each page of the open orders, with the last block that it holds in full.
    pub async fn open_pages(&self) -> Result<Vec<(Height, Vec<LabelledOrder>)>> {
        let (mut pages, mut after) = (Vec::new(), None);
        loop {
            let answer = self.link.channel.query(Query::LabelledOrders { account: self.id(), after }).await?;
            let (height, orders, more) =
                unpack!(answer, Answer::LabelledOrders { height, orders, more } => (height, orders, more));
            after = orders.last().map(|last| last.open.order).filter(|_| more);
            pages.push((height, orders));
            if after.is_none() {
                return Ok(pages);
            }
        }
    }

    pub async fn open(&self) -> Result<Vec<Standing>> {
        Ok(self
            .open_pages()
            .await?
            .into_iter()
            .flat_map(|(_, orders)| orders)
            .map(Standing::of_open)
            .collect())
    }

    pub async fn open_orders(&self) -> Result<String> {
        let orders = self.open().await?;
        let coins = self.coins(orders.iter().map(|it| it.market)).await?;
        let shown = orders.iter().map(|order| Ok(coins.of(order.market)?.order(order, self.sender())));
        Ok(text(&shown.collect::<Result<Vec<_>>>()?))
    }

    pub fn update<'a>(
        &self,
        coins: &'a Coins,
        &(ref order, now, time): &(Standing, OrderStatus, UnixMillis),
    ) -> Result<OrderUpdate<'a>> {
        Ok(OrderUpdate {
            order: coins.of(order.market)?.order(order, self.sender()),
            status: status(now),
            status_timestamp: time,
        })
    }
}
