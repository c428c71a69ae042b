//! Books, trades, orders and fills in Hyperliquid's JSON, which queries and feeds share.

use std::collections::HashMap;

use serde::Serialize;
use serde_json::{Value, json};
use tidewater_types::balance::FillKind;
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::label::{Label, LabelledOrder};
use tidewater_types::query::OpenOrder;
use tidewater_types::query::market::{self, Candle, CountedLevel, Depth, Ticker};
use tidewater_types::query::past::{OrderStatus, PastFill, Row};
use tidewater_types::units::format_fixed;
use tidewater_types::{Height, MarketId, Order, Price, SenderId, Side, Size, TimeInForce, UnixMillis};

use crate::Address;
use crate::markets::Coin;
use crate::names::{Cloid, oid, tid};

/// What its clients call the quote currency.
pub const CURRENCY: &str = "USDC";
/// The venue has no hash for a single trade.
const NO_HASH: &str = "0x0000000000000000000000000000000000000000000000000000000000000000";

pub fn text(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a reply is plain data")
}

fn side(side: Side) -> &'static str {
    if side == Side::Buy { "B" } else { "A" }
}

#[derive(Serialize)]
pub struct Level {
    px: String,
    sz: String,
    n: u32,
}

#[derive(Serialize)]
pub struct Book<'a> {
    coin: &'a str,
    time: UnixMillis,
    height: Height,
    levels: [Vec<Level>; 2],
}

#[derive(Serialize)]
pub struct Trade<'a> {
    coin: &'a str,
    side: &'static str,
    px: String,
    sz: String,
    time: UnixMillis,
    hash: &'static str,
    tid: u64,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Fill<'a> {
    #[serde(flatten)]
    trade: Trade<'a>,
    dir: &'static str,
    oid: Option<u64>,
    crossed: bool,
    fee: String,
    fee_token: &'static str,
    closed_pnl: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    liquidation: Option<Value>,
}

/// All that is shown of an order.
#[derive(Clone, Copy)]
pub struct Standing {
    pub name: OrderRef,
    pub market: MarketId,
    pub side: Side,
    pub price: Price,
    pub size: Size,
    pub unfilled: Size,
    pub reduce_only: bool,
    /// Not kept for an order that rests.
    pub time_in_force: Option<TimeInForce>,
    pub label: Option<Label>,
}

impl Standing {
    /// As it was sent.
    pub fn of(name: OrderRef, order: &Order, label: Option<Label>) -> Self {
        let Order { market, side, price, size, reduce_only, time_in_force, .. } = *order;
        Self {
            name,
            market,
            side,
            price,
            size,
            unfilled: size,
            reduce_only,
            time_in_force: Some(time_in_force),
            label,
        }
    }

    /// Clients take the size less what is unfilled for what has filled, so a cut counts as neither. Only a reduce-only
    /// order is cut. An amendment's size includes what it has inherited.
    pub fn with(self, filled: Size, unfilled: Size, inherited: Size) -> Self {
        let uncut = Size(filled.0.saturating_add(unfilled.0).saturating_add(inherited.0));
        let size = if self.reduce_only { uncut.min(self.size) } else { self.size };
        Self { size, unfilled, ..self }
    }

    pub fn of_open(LabelledOrder { open, label, filled }: LabelledOrder) -> Self {
        let OpenOrder { order: name, market, side, price, remaining: unfilled, reduce_only } = open;
        let size = Size(unfilled.0.saturating_add(filled.0));
        Self { name, market, side, price, size, unfilled, reduce_only, time_in_force: None, label }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct ShownOrder<'a> {
    coin: &'a str,
    side: &'static str,
    limit_px: Option<String>,
    sz: String,
    orig_sz: String,
    oid: u64,
    cloid: Option<String>,
    timestamp: UnixMillis,
    reduce_only: bool,
    order_type: &'static str,
    tif: Option<&'static str>,
    is_trigger: bool,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct OrderUpdate<'a> {
    pub order: ShownOrder<'a>,
    pub status: &'static str,
    pub status_timestamp: UnixMillis,
}

pub fn status(status: OrderStatus) -> &'static str {
    match status {
        OrderStatus::Open => "open",
        OrderStatus::Filled => "filled",
        OrderStatus::Rejected(_) => "rejected",
        OrderStatus::Removed(Removal::DeadMan) => "scheduledCancel",
        OrderStatus::Removed(Removal::Margin) => "marginCanceled",
        OrderStatus::Removed(Removal::SelfTrade) => "selfTradeCanceled",
        OrderStatus::Removed(Removal::ReduceOnly) => "reduceOnlyCanceled",
        OrderStatus::Removed(Removal::Liquidation) => "liquidatedCanceled",
        OrderStatus::Removed(Removal::Delisted) => "delistedCanceled",
        OrderStatus::Removed(_) | OrderStatus::Cancelled | OrderStatus::Lapsed => "canceled",
    }
}

impl Coin {
    pub fn level(&self, &CountedLevel { price, lots, orders }: &CountedLevel) -> Level {
        Level { px: self.spec.format_price(price), sz: self.spec.format_lots(lots), n: orders }
    }

    pub fn book(&self, time: UnixMillis, Depth { height, bids, asks }: &Depth) -> Book<'_> {
        let levels = [bids, asks].map(|side| side.iter().map(|level| self.level(level)).collect());
        Book { coin: &self.name, time, height: *height, levels }
    }

    pub fn mid(&self, ticker: &Ticker) -> Option<String> {
        let ((bid, _), (ask, _)) = ticker.bid.zip(ticker.ask)?;
        Some(self.spec.format_average(u128::from(bid.0) + u128::from(ask.0), 2))
    }

    /// The day's figures are null where `days` are not known.
    pub fn context(&self, ticker: &Ticker, days: Option<&HashMap<MarketId, Candle>>) -> Value {
        let day = days.map(|days| days.get(&self.id));
        let price = |price| self.spec.format_price(price);
        json!({
            "markPx": price(ticker.mark),
            "oraclePx": price(ticker.mark),
            "midPx": self.mid(ticker),
            "impactPxs": ticker.bid.zip(ticker.ask).map(|((bid, _), (ask, _))| [bid, ask].map(price)),
            "premium": null,
            "funding": format_fixed(ticker.next_funding_rate_ppb.into(), 9),
            "openInterest": self.spec.format_lots(ticker.open_interest),
            "prevDayPx": day.map(|day| price(day.map_or(ticker.mark, |day| day.open))),
            "dayBaseVlm": day.map(|day| self.spec.format_lots(day.map_or(0, |day| day.lots))),
            "dayNtlVlm": day.map(|day| self.spec.value_of(day.map_or(0, |day| day.turnover)).to_decimal()),
        })
    }

    pub fn candle(&self, (interval, length_ms): (&str, u64), candle: &Candle) -> Value {
        let [o, h, l, c] =
            [candle.open, candle.high, candle.low, candle.close].map(|it| self.spec.format_price(it));
        json!({
            "t": candle.start, "T": candle.start + length_ms - 1, "s": self.name, "i": interval,
            "o": o, "h": h, "l": l, "c": c, "v": self.spec.format_lots(candle.lots), "n": candle.trades,
        })
    }

    fn trade<T>(&self, (taker, price, size): (Side, Price, Size), row: &Row<T>) -> Trade<'_> {
        let (px, sz) = (self.spec.format_price(price), self.spec.format_lots(size.0));
        Trade {
            coin: &self.name,
            side: side(taker),
            px,
            sz,
            time: row.time,
            hash: NO_HASH,
            tid: tid(row.cursor),
        }
    }

    pub fn public_trade(&self, row: &Row<market::Trade>) -> Trade<'_> {
        self.trade((row.item.side, row.item.price, row.item.size), row)
    }

    pub fn fill(&self, row: &Row<PastFill>, own: SenderId, user: Address) -> Fill<'_> {
        let fill = &row.item;
        Fill {
            trade: self.trade((fill.side, fill.price, fill.size), row),
            liquidation: (fill.kind == FillKind::Liquidation)
                .then(|| json!({ "liquidatedUser": user, "markPx": null, "method": "market" })),
            dir: if fill.side == Side::Buy { "Buy" } else { "Sell" },
            oid: fill.order.map(|order| oid(order, own)),
            crossed: !fill.is_maker,
            fee: fill.fee.to_decimal(),
            fee_token: CURRENCY,
            closed_pnl: fill.realised.map(|realised| realised.profit.to_decimal()),
        }
    }

    pub fn order(&self, order: &Standing, own: SenderId) -> ShownOrder<'_> {
        let is_market = order.time_in_force == Some(TimeInForce::Market);
        ShownOrder {
            coin: &self.name,
            side: side(order.side),
            limit_px: (!is_market).then(|| self.spec.format_price(order.price)),
            sz: self.spec.format_lots(order.unfilled.0),
            orig_sz: self.spec.format_lots(order.size.0),
            oid: oid(order.name, own),
            cloid: order.label.map(|label| label.to_string()).filter(|text| Cloid::parse(text).is_some()),
            timestamp: order.name.key.created(),
            reduce_only: order.reduce_only,
            order_type: if is_market { "Market" } else { "Limit" },
            tif: order.time_in_force.map(|it| match it {
                TimeInForce::GoodTillCancelled => "Gtc",
                TimeInForce::PostOnly => "Alo",
                TimeInForce::ImmediateOrCancel | TimeInForce::FillOrKill | TimeInForce::Market => "Ioc",
            }),
            is_trigger: false,
        }
    }
}
