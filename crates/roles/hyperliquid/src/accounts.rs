//! Answers about a link's account as it stands.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewater_types::fees::FeeRates;
use tidewater_types::label::Label;
use tidewater_types::margin::PositionMargin;
use tidewater_types::query::past::OrderStatus;
use tidewater_types::query::{AccountView, Answer, PositionView, Query};
use tidewater_types::seal::Rules;
use tidewater_types::units::format_micros;
use tidewater_types::{AccountId, MarketId, SenderId, UnixMillis};
use tokio::time::Instant;

use crate::channel::unpack;
use crate::coins::{Coin, Coins};
use crate::failure::Result;
use crate::links::Link;
use crate::markets::Markets;
use crate::shapes::{Exits, OrderUpdate, Standing, status};
use crate::{Address, Service};

/// The end of the year 9999, for an agent that does not expire.
const NEVER: UnixMillis = 253_402_300_799_000;

pub struct Account {
    pub service: Arc<Service>,
    pub link: Arc<Link>,
}

/// What a part of an account adds to a summary: its equity, the value of its positions, its cash, and its margin.
fn figures(coin: &Coin, held: &PositionMargin) -> [i128; 4] {
    let equity = held.isolated_margin.map_or(0, |margin| (margin.0 + held.open_profit(&coin.spec).0).max(0));
    [equity, held.value(&coin.spec).0, held.isolated_margin.unwrap_or_default().0 - held.cost.0, equity]
}

fn summary(parts: &[[i128; 4]]) -> Value {
    let [equity, value, cash, margin] =
        std::array::from_fn(|at| format_micros(parts.iter().map(|it| it[at]).sum::<i128>()));
    json!({ "accountValue": equity, "totalNtlPos": value, "totalRawUsd": cash, "totalMarginUsed": margin })
}

fn position(coin: &Coin, held: &PositionMargin) -> Value {
    let (spec, profit) = (&coin.spec, held.open_profit(&coin.spec).0);
    let margin = if held.isolated_margin.is_some() { figures(coin, held)[0] } else { held.initial_margin.0 };
    let position = json!({
        "coin": coin.name,
        "szi": spec.format_lots(held.size),
        "entryPx": held.entry_price(spec),
        "positionValue": held.value(spec).to_decimal(),
        "unrealizedPnl": format_micros(profit),
        "returnOnEquity": (profit * 1_000_000 * i128::from(held.leverage)).checked_div(held.cost.0.abs()).map(format_micros),
        "marginUsed": format_micros(margin),
        "leverage": crate::leverage::show(held),
        "maxLeverage": spec.max_leverage,
        "liquidationPx": held.liquidation_price.map(|price| spec.format_price(price)),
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

    /// Makes later reads reflect every outcome that any gateway has given. Call it before a read that decides what is sent.
    pub async fn confirm(&self) -> Result<()> {
        let channel = &self.link.channel;
        match self.service.bridge.rules() >= Rules::V6 {
            true => channel.confirm().await,
            false => channel.catch_up_to_time(channel.read_clock().await?).await,
        }
    }

    pub async fn view(&self) -> Result<AccountView> {
        Ok(
            unpack!(self.link.channel.query_patiently(Query::Account { account: self.id() }).await?, Answer::Account(it) => it),
        )
    }

    pub async fn state(&self) -> Result<Value> {
        let (channel, mut view) = (&self.link.channel, self.margin().await?);
        view.positions.retain(|it| it.size != 0);
        let set_aside: i128 = view.positions.iter().filter_map(|it| it.isolated_margin).map(|it| it.0).sum();
        let mut cross = vec![[view.equity.0, 0, view.balance.0 - set_aside, view.initial_margin.0]];
        let (mut positions, mut isolated) = (Vec::new(), Vec::new());
        if !view.positions.is_empty() {
            // Their leverage may have changed, so a recent list is needed too.
            self.coins(view.positions.iter().map(|it| it.market)).await?;
            let coins = self.markets().coins(channel).await?;
            let held = view.positions.iter().map(|&PositionMargin { market, size, cost, .. }| PositionView {
                market,
                size,
                cost,
            });
            // A client needs its positions also while the history cannot be read.
            let funding = self.funding(view.height, held.collect()).await.ok();
            for held in &view.positions {
                let coin = coins.of(held.market)?;
                let mut shown = position(coin, held);
                if let Some(funding) = &funding {
                    shown["position"]["cumFunding"] = funding.show(held.market);
                }
                positions.push(shown);
                if held.isolated_margin.is_some() { &mut isolated } else { &mut cross }
                    .push(figures(coin, held));
            }
        }
        Ok(json!({
            "assetPositions": positions,
            "crossMarginSummary": summary(&cross),
            "marginSummary": summary(&[cross, isolated].concat()),
            "crossMaintenanceMarginUsed": view.maintenance_margin.to_decimal(),
            "withdrawable": view.withdrawable.to_decimal(),
            "time": channel.now(),
        }))
    }

    /// Hyperliquid's are the same in every market, so these are the highest of any.
    pub async fn fees(&self) -> Result<Value> {
        let channel = &self.link.channel;
        let own = unpack!(channel.query_patiently(Query::Fees { account: self.id() }).await?, Answer::Fees(it) => it);
        let coins = self.markets().coins(channel).await?;
        let [listed, own] = [None, own].map(|own| {
            let rates = || coins.list.iter().map(|coin| FeeRates::in_market(&coin.spec, own));
            [rates().map(|it| it.maker_fee_ppm).max(), rates().map(|it| it.taker_fee_ppm).max()]
                .map(|it| format_micros(it.unwrap_or(0)))
        });
        Ok(json!({
            "userAddRate": own[0],
            "userCrossRate": own[1],
            "feeSchedule": { "add": listed[0], "cross": listed[1], "tiers": { "vip": [], "mm": [] }, "referralDiscount": "0" },
            "activeReferralDiscount": "0",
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
        exits: &Exits,
    ) -> Result<OrderUpdate<'a>> {
        Ok(OrderUpdate {
            order: coins.of(order.market)?.order_with(order, exits, self.sender()),
            status: status(order, now),
            status_timestamp: time,
        })
    }
}
