//! Answers about a link's account as it stands.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewater_types::label::Label;
use tidewater_types::query::past::OrderStatus;
use tidewater_types::query::{AccountView, Answer, PositionMark, PositionView, Query};
use tidewater_types::units::{format_fixed, format_micros};
use tidewater_types::{AccountId, MarketId, Price, SenderId, UnixMillis};
use tokio::time::Instant;

use crate::channel::unpack;
use crate::coins::{Coin, Coins};
use crate::failure::Result;
use crate::links::Link;
use crate::markets::Markets;
use crate::shapes::{OrderUpdate, Standing, status};
use crate::{Address, Service};

/// The end of the year 9999, for an agent that does not expire.
const NEVER: UnixMillis = 253_402_300_799_000;

pub struct Account {
    pub service: Arc<Service>,
    pub link: Arc<Link>,
}

/// A position's value at `mark`, and its open profit.
fn valued(coin: &Coin, PositionView { size, cost, .. }: PositionView, mark: Price) -> (i128, i128) {
    let value = coin.spec.value_of(u128::from(size.unsigned_abs()) * u128::from(mark.0)).0;
    (value, i128::from(size.signum()) * value - cost.0)
}

fn position(
    coin: &Coin,
    held: PositionView,
    PositionMark { mark, liquidation_price }: PositionMark,
) -> Value {
    let (PositionView { size, cost, .. }, (value, profit)) = (held, valued(coin, held, mark));
    let (spec, lots, leverage) = (&coin.spec, size.unsigned_abs(), coin.spec.max_leverage);
    let margin = value.unsigned_abs().div_ceil(leverage.into());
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
        "liquidationPx": liquidation_price.map(|price| spec.format_price(price)),
    });
    json!({ "type": "oneWay", "position": position })
}

impl Account {
    pub fn id(&self) -> AccountId {
        self.link.token.account
    }

    pub fn sender(&self) -> SenderId {
        self.link.channel.identity.sender
    }

    pub fn markets(&self) -> &Markets {
        self.service.markets(self.link.token.units)
    }

    pub async fn coins(&self, markets: impl Iterator<Item = MarketId>) -> Result<Arc<Coins>> {
        self.markets().coins_of(&self.link.channel, markets).await
    }

    pub async fn view(&self) -> Result<AccountView> {
        Ok(
            unpack!(self.link.channel.query(Query::Account { account: self.id() }).await?, Answer::Account(it) => it),
        )
    }

    pub async fn state(&self) -> Result<Value> {
        let channel = &self.link.channel;
        let answer = channel.query(Query::MarkedAccount { account: self.id() }).await?;
        let (view, marks) = unpack!(answer, Answer::MarkedAccount { view, marks } => (view, marks));
        let (mut positions, mut total) = (Vec::new(), 0);
        if !view.positions.is_empty() {
            // Their leverage may have changed, so a recent list is needed too.
            self.coins(view.positions.iter().map(|it| it.market)).await?;
            let coins = self.markets().coins(channel).await?;
            // A client needs its positions also while the history cannot be read.
            let funding = self.funding(&view).await.ok();
            for (&held, &mark) in view.positions.iter().zip(&marks) {
                let coin = coins.of(held.market)?;
                let mut shown = position(coin, held, mark);
                if let Some(funding) = &funding {
                    shown["position"]["cumFunding"] = funding.show(held.market);
                }
                positions.push(shown);
                total += valued(coin, held, mark.mark).0;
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
            json!({ "name": name, "address": Address(agent.address), "validUntil": agent.expires.unwrap_or(NEVER) })
        });
        Ok(shown.collect())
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
