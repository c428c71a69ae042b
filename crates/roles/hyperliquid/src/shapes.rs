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
use tidewater_types::stops::{Trigger, TriggerKind, WaitingStop};
use tidewater_types::units::format_fixed;
use tidewater_types::{Height, MarketId, Order, Price, SenderId, Side, Size, TimeInForce, UnixMillis};

use crate::Address;
use crate::coins::Coin;
use crate::fills::FillRow;
use crate::names::{Cloid, forced_oid, oid, tid, trade_hash};

/// For a figure that is not known, in a field that clients cannot do without. They read it as a number that equals no other.
pub const UNKNOWN: &str = "NaN";

/// What its clients call the quote currency.
pub const CURRENCY: &str = "USDC";

pub fn text(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a reply is plain data")
}

fn side(side: Side) -> &'static str {
    if side == Side::Buy { "B" } else { "A" }
}

/// A cloid names an order only within its link, so a client would take another key's for its own.
fn cloid(order: OrderRef, label: Option<Label>, own: SenderId) -> Option<String> {
    let text = label.filter(|_| order.sender == own)?.to_string();
    Cloid::parse(&text).map(|_| text)
}

/// What a fill did to a position of `start` lots, if that is known.
fn direction(fill: &PastFill, start: Option<i64>) -> &'static str {
    let size = i64::from(fill.size.0);
    match (fill.kind, fill.side, start) {
        (FillKind::Deleveraging, ..) => "Auto-Deleveraging",
        (FillKind::Settlement, ..) => "Settlement",
        (_, Side::Buy, None) => "Buy",
        (_, Side::Sell, None) => "Sell",
        (_, Side::Buy, Some(0..)) => "Open Long",
        (_, Side::Sell, Some(..=0)) => "Open Short",
        (_, Side::Buy, Some(start)) if size > -start => "Short > Long",
        (_, Side::Sell, Some(start)) if size > start => "Long > Short",
        (_, Side::Buy, _) => "Close Short",
        (_, Side::Sell, _) => "Close Long",
    }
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
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub fast: bool,
}

#[derive(Serialize)]
pub struct Trade<'a> {
    coin: &'a str,
    side: &'static str,
    px: String,
    sz: String,
    time: UnixMillis,
    hash: String,
    tid: u64,
}

#[derive(Serialize)]
pub struct PublicTrade<'a> {
    #[serde(flatten)]
    trade: Trade<'a>,
    /// Who trades is private, so both are the address 0.
    users: [Address; 2],
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Fill<'a> {
    #[serde(flatten)]
    trade: Trade<'a>,
    start_position: Option<String>,
    dir: &'static str,
    oid: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    cloid: Option<String>,
    twap_id: (),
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
    pub trigger: Option<Trigger>,
    /// It has fired, and joined the book.
    pub is_triggered: bool,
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
            trigger: None,
            is_triggered: false,
        }
    }

    pub fn of_waiting(WaitingStop { name, order, trigger, label, filled, .. }: WaitingStop) -> Self {
        Self {
            trigger: Some(trigger),
            size: Size(order.size.0.saturating_add(filled.0)),
            ..Self::of(name, &order, label)
        }
    }

    /// A market order has none, unless it is a stop. That one shows its slippage from its trigger.
    fn limit(&self) -> Price {
        let trigger = self.trigger.map_or(0, |it| i64::from(it.price.0));
        let slipped = trigger + self.side.sign() * (trigger * i64::from(self.price.0.min(10_000)) / 10_000);
        if self.is_market() { Price(slipped.min(u32::MAX.into()) as u32) } else { self.price }
    }

    fn is_market(&self) -> bool {
        self.time_in_force == Some(TimeInForce::Market)
    }

    /// Clients take the size less what is unfilled for what has filled, so a cut counts as neither. Only a reduce-only
    /// order is cut. An amendment's size includes what it has inherited.
    pub fn with(self, filled: Size, unfilled: Size, inherited: Size) -> Self {
        let uncut = Size(filled.0.saturating_add(unfilled.0).saturating_add(inherited.0));
        let size = match self.size {
            // A stop for the whole position.
            Size(0) => uncut,
            size if self.reduce_only => uncut.min(size),
            size => size,
        };
        Self { size, unfilled, ..self }
    }

    pub fn of_open(LabelledOrder { open, label, filled }: LabelledOrder) -> Self {
        let OpenOrder { order: name, market, side, price, remaining: unfilled, reduce_only } = open;
        let size = Size(unfilled.0.saturating_add(filled.0));
        Self {
            name,
            market,
            side,
            price,
            size,
            unfilled,
            reduce_only,
            time_in_force: None,
            label,
            trigger: None,
            is_triggered: false,
        }
    }
}

/// The stops that wait, by the open order that is their entry.
#[derive(Default)]
pub struct Exits(HashMap<OrderRef, Vec<Standing>>);

impl Exits {
    pub fn among(open: &[Standing]) -> Self {
        let mut exits = Self::default();
        for stop in open.iter().filter(|it| !it.is_triggered) {
            if let Some(key) = stop.trigger.and_then(|it| it.entry) {
                exits.0.entry(OrderRef { key, ..stop.name }).or_default().push(*stop);
            }
        }
        exits
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct ShownOrder<'a> {
    coin: &'a str,
    side: &'static str,
    limit_px: String,
    sz: String,
    orig_sz: String,
    oid: u64,
    cloid: Option<String>,
    timestamp: UnixMillis,
    reduce_only: bool,
    order_type: &'static str,
    tif: Option<&'static str>,
    is_trigger: bool,
    trigger_px: String,
    trigger_condition: String,
    /// NautilusTrader tells a trigger order's type by these two.
    #[serde(skip_serializing_if = "Option::is_none")]
    tpsl: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    is_market: Option<bool>,
    is_position_tpsl: bool,
    children: Vec<ShownOrder<'a>>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct OrderUpdate<'a> {
    pub order: ShownOrder<'a>,
    pub status: &'static str,
    pub status_timestamp: UnixMillis,
}

pub fn status(order: &Standing, status: OrderStatus) -> &'static str {
    match status {
        OrderStatus::Open if order.is_triggered => "triggered",
        OrderStatus::Open | OrderStatus::Waiting(_) => "open",
        OrderStatus::Filled => "filled",
        OrderStatus::Rejected(_) => "rejected",
        OrderStatus::Removed(Removal::DeadMan) => "scheduledCancel",
        OrderStatus::Removed(Removal::Pair(_)) => "siblingFilledCanceled",
        OrderStatus::Removed(Removal::Margin) => "marginCanceled",
        OrderStatus::Removed(Removal::SelfTrade) => "selfTradeCanceled",
        OrderStatus::Removed(Removal::ReduceOnly) => "reduceOnlyCanceled",
        OrderStatus::Removed(Removal::Liquidation) => "liquidatedCanceled",
        OrderStatus::Removed(Removal::Delisted) => "delistedCanceled",
        OrderStatus::Removed(_) | OrderStatus::Cancelled | OrderStatus::Lapsed => "canceled",
        OrderStatus::Unknown(_) => "unknown",
    }
}

impl Coin {
    pub fn level(&self, &CountedLevel { price, lots, orders }: &CountedLevel) -> Level {
        Level { px: self.spec.format_price(price), sz: self.spec.format_lots(lots), n: orders }
    }

    pub fn book(&self, time: UnixMillis, Depth { height, bids, asks }: &Depth) -> Book<'_> {
        let levels = [bids, asks].map(|side| side.iter().map(|level| self.level(level)).collect());
        Book { coin: &self.name, time, height: *height, levels, fast: false }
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
            "markPx": self.format_mark(ticker.mark),
            "oraclePx": self.format_mark(ticker.mark),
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
            hash: trade_hash(row.cursor),
            tid: tid(row.cursor),
        }
    }

    pub fn public_trade(&self, row: &Row<market::Trade>) -> PublicTrade<'_> {
        let trade = self.trade((row.item.side, row.item.price, row.item.size), row);
        PublicTrade { trade, users: Default::default() }
    }

    /// `start` is the position before it, and `mark` is that of a liquidation.
    pub fn fill(
        &self,
        row: &FillRow,
        start: Option<i64>,
        mark: Option<Price>,
        own: SenderId,
        user: Address,
    ) -> Fill<'_> {
        let (fill, label) = &row.item;
        Fill {
            trade: self.trade((fill.side, fill.price, fill.size), row),
            // NautilusTrader drops a fill whose mark is null, so 0 stands for one that is not known.
            liquidation: (fill.kind == FillKind::Liquidation).then(|| {
                json!({ "liquidatedUser": user, "markPx": mark.map_or(UNKNOWN.into(), |it| self.format_mark(it)), "method": "market" })
            }),
            start_position: start.map(|lots| self.spec.format_lots(lots)),
            dir: direction(fill, start),
            oid: fill.order.map_or_else(|| forced_oid(row.cursor), |order| oid(order, own)),
            cloid: fill.order.and_then(|order| cloid(order, *label, own)),
            twap_id: (),
            crossed: !fill.is_maker,
            fee: fill.fee.to_decimal(),
            fee_token: CURRENCY,
            closed_pnl: fill.realised.map(|realised| realised.profit.to_decimal()),
        }
    }

    pub fn order(&self, order: &Standing, own: SenderId) -> ShownOrder<'_> {
        let (is_market, trigger, price) = (order.is_market(), order.trigger, |it| self.spec.format_price(it));
        let way = |it: Trigger| if it.awaits_rise(order.side) { "above" } else { "below" };
        ShownOrder {
            coin: &self.name,
            side: side(order.side),
            limit_px: price(order.limit()),
            sz: self.spec.format_lots(order.unfilled.0),
            orig_sz: self.spec.format_lots(order.size.0),
            oid: oid(order.name, own),
            cloid: cloid(order.name, order.label, own),
            timestamp: order.name.key.created(),
            reduce_only: order.reduce_only,
            order_type: match (trigger.map(|it| it.kind), is_market) {
                (None, true) => "Market",
                (None, false) => "Limit",
                (Some(TriggerKind::Stop), true) => "Stop Market",
                (Some(TriggerKind::Stop), false) => "Stop Limit",
                (Some(TriggerKind::TakeProfit), true) => "Take Profit Market",
                (Some(TriggerKind::TakeProfit), false) => "Take Profit Limit",
            },
            tif: order.time_in_force.map(|it| match it {
                TimeInForce::GoodTillCancelled => "Gtc",
                TimeInForce::PostOnly => "Alo",
                TimeInForce::ImmediateOrCancel | TimeInForce::FillOrKill | TimeInForce::Market => "Ioc",
            }),
            is_trigger: trigger.is_some(),
            trigger_px: price(trigger.map_or(Price(0), |it| it.price)),
            trigger_condition: trigger
                .map_or("N/A".into(), |it| format!("Price {} {}", way(it), price(it.price))),
            tpsl: trigger.map(|it| if it.kind == TriggerKind::Stop { "sl" } else { "tp" }),
            is_market: trigger.map(|_| is_market),
            is_position_tpsl: trigger.is_some_and(|it| it.whole_position),
            children: Vec::new(),
        }
    }

    /// As [`Self::order`], with the `exits` that name it as their entry.
    pub fn order_with(&self, order: &Standing, exits: &Exits, own: SenderId) -> ShownOrder<'_> {
        let children = exits.0.get(&order.name).into_iter().flatten().map(|exit| self.order(exit, own));
        ShownOrder { children: children.collect(), ..self.order(order, own) }
    }
}
