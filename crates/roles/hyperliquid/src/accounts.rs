//! Answers about a link's account as it stands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_types::block::OrderRef;
use tidewater_types::label::{Label, LabelledOrder};
use tidewater_types::query::market::Ticker;
use tidewater_types::query::past::OrderStatus;
use tidewater_types::query::{AccountView, Answer, PositionView, Query};
use tidewater_types::units::{format_fixed, format_micros};
use tidewater_types::{AccountId, Height, MarketId, Price, SenderId, UnixMillis};
use tokio::time::Instant;

use crate::channel::unpack;
use crate::coins::{Coin, Coins};
use crate::failure::{Failure, Result};
use crate::links::Link;
use crate::markets::Markets;
use crate::shapes::{OrderUpdate, Standing, status, text};
use crate::{Address, Service};

/// How often an account is read again, because a mark moved while it was read.
const MOST_READS: usize = 16;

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

/// The mark of each of the account's positions.
fn marks(view: &AccountView, tickers: &[Ticker]) -> Option<Vec<Price>> {
    view.positions.iter().map(|held| Some(tickers.get(usize::from(held.market.0))?.mark)).collect()
}

/// The mark at which the account's equity would equal its maintenance margin, if all other marks stood still. `None`
/// if there is none. `lot_margin` is that of one lot at `mark`.
fn liquidation_price(
    coin: &Coin,
    view: &AccountView,
    size: i64,
    mark: Price,
    lot_margin: i128,
) -> Option<String> {
    let lot_value = coin.spec.value_of(mark.0.into()).0;
    // How much the equity beyond the margin would grow if the mark doubled.
    let gain = i128::from(size).checked_mul(lot_value)? - i128::from(size).abs().checked_mul(lot_margin)?;
    let spare = view.equity.0 - view.maintenance_margin.0;
    let ticks = i128::from(mark.0) - spare.checked_mul(mark.0.into())?.checked_div(gain)?;
    Some(coin.spec.format_price(Price(ticks.try_into().ok().filter(|&ticks| ticks > 0)?)))
}

fn position(coin: &Coin, held: PositionView, mark: Price, liquidation_price: Option<String>) -> Value {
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
        "liquidationPx": liquidation_price,
    });
    json!({ "type": "oneWay", "position": position })
}

/// One page of the open orders.
struct OpenPage {
    /// The last block that it holds in full.
    height: Height,
    resting: Vec<LabelledOrder>,
    /// The account's modifies that have ended their old orders, and have yet to run.
    queued: Vec<LabelledOrder>,
}

/// A modify counts as open while it is queued. Its client would otherwise take its order for gone.
fn standings(pages: Vec<OpenPage>) -> Vec<Standing> {
    let mut orders = BTreeMap::new();
    for order in pages.into_iter().flat_map(|page| page.resting.into_iter().chain(page.queued)) {
        orders.insert(order.open.order, Standing::of_open(order));
    }
    orders.into_values().collect()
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

    /// The account, and the marks that its equity was taken at. Those come by another query, so they count if they give
    /// that equity, or were the same before and after.
    async fn marked_view(&self) -> Result<(AccountView, Vec<Price>)> {
        let (channel, markets) = (&self.link.channel, self.markets());
        let mut before: Option<Arc<Vec<Ticker>>> = None;
        for _ in 0..MOST_READS {
            let view = self.view().await?;
            if view.positions.is_empty() {
                return Ok((view, Vec::new()));
            }
            let coins = self.coins(view.positions.iter().map(|it| it.market)).await?;
            let tickers = match before {
                None => markets.tickers(channel).await?,
                Some(_) => markets.tickers_within(Duration::ZERO, channel).await?,
            };
            if let Some(now) = marks(&view, &tickers) {
                let profits = view
                    .positions
                    .iter()
                    .zip(&now)
                    .map(|(&held, &mark)| Ok(valued(coins.of(held.market)?, held, mark).1));
                if view.balance.0 + profits.sum::<Result<i128>>()? == view.equity.0
                    || before.and_then(|it| marks(&view, &it)).is_some_and(|then| then == now)
                {
                    return Ok((view, now));
                }
            }
            before = Some(tickers);
        }
        Err(Failure::unavailable())
    }

    pub async fn state(&self) -> Result<Value> {
        let ((view, marks), channel, markets) =
            (self.marked_view().await?, &self.link.channel, self.markets());
        let (mut positions, mut total) = (Vec::new(), 0);
        if !view.positions.is_empty() {
            let (coins, risks) = (markets.coins(channel).await?, markets.risks(channel).await?);
            // A client needs its positions also while the history cannot be read.
            let funding = self.funding(&view).await.ok();
            for (&held, &mark) in view.positions.iter().zip(&marks) {
                let coin = coins.of(held.market)?;
                let risk = risks.get(usize::from(held.market.0)).ok_or_else(Failure::unavailable)?;
                let liquidation = liquidation_price(coin, &view, held.size, mark, risk.maintenance_margin.0);
                let mut shown = position(coin, held, mark, liquidation);
                if let Some(funding) = &funding {
                    shown["position"]["cumFunding"] = funding.show(held.market);
                }
                positions.push(shown);
                total += valued(coin, held, mark).0;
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

    async fn pages(&self, query: impl Fn(Option<OrderRef>) -> Query) -> Result<Vec<OpenPage>> {
        let (mut pages, mut after) = (Vec::new(), None);
        loop {
            let (height, resting, more, queued) =
                match self.link.channel.query_patiently(query(after)).await? {
                    Answer::LabelledOrders { height, orders, more } => (height, orders, more, Vec::new()),
                    Answer::WorkingOrders { height, orders, more, queued } => (height, orders, more, queued),
                    _ => return Err(Failure::unavailable()),
                };
            after = resting.last().map(|last| last.open.order).filter(|_| more);
            pages.push(OpenPage { height, resting, queued });
            if after.is_none() {
                return Ok(pages);
            }
        }
    }

    /// Each page of the orders that rest, with the last block that it holds in full.
    pub async fn open_pages(&self) -> Result<Vec<(Height, Vec<LabelledOrder>)>> {
        let pages = self.pages(|after| Query::LabelledOrders { account: self.id(), after }).await?;
        Ok(pages.into_iter().map(|page| (page.height, page.resting)).collect())
    }

    async fn working_pages(&self) -> Result<Vec<OpenPage>> {
        self.pages(|after| Query::WorkingOrders { account: self.id(), after }).await
    }

    /// Each was open at some moment of the call. So one may be there with the order that has taken its place.
    pub async fn open_as_read(&self) -> Result<Vec<Standing>> {
        Ok(standings(self.working_pages().await?))
    }

    /// Likewise, but an order that was modified between two pages is there once.
    pub async fn open(&self) -> Result<Vec<Standing>> {
        let (mut pages, channel) = (self.working_pages().await?, &self.link.channel);
        let [OpenPage { height: first, .. }, .., OpenPage { height: last, .. }] = pages[..] else {
            return Ok(standings(pages));
        };
        // A link cannot ask when another key's modify has run, so that one could show beside the order that it ended.
        for page in &mut pages {
            page.queued.retain(|it| it.open.order.sender == self.sender());
        }
        // The history must have each of these orders. A post-only one rests before its block is sealed.
        let queued: BTreeSet<_> =
            pages.iter().flat_map(|it| &it.queued).map(|it| it.open.order.key).collect();
        let mut newest = Height(last.0 + 1);
        for key in queued {
            newest = channel.outcome_of(key).await?.map_or(newest, |(_, outcome)| outcome.height.max(newest));
        }
        channel.wait_for_block(|header| header.height >= newest).await?;
        let mut orders = standings(pages);
        let replaced = self.replaced_among(&orders, first).await?;
        orders.retain(|it| !replaced.contains(&it.name));
        Ok(orders)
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
