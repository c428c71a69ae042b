//! Answers about the markets, which anybody may have.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use serde_json::{Map, Value, json};
use tidewater_types::query::market::{
    Candle, Depth, INTERVALS, MINUTE_MS, MOST_CANDLES, MarketAnswer, MarketQuery, Trade,
};
use tidewater_types::query::past::{Row, Span};
use tidewater_types::query::{Answer, Query};
use tidewater_types::risk::MarketRisk;
use tidewater_types::{MarketId, Price, UnixMillis};

use crate::channel::{Channel, unpack};
use crate::coins::Coin;
use crate::failure::{Failure, Result};
use crate::markets::Markets;
use crate::pages::{newest, newest_first};
use crate::shapes::text;

/// As at Hyperliquid.
const MOST_CANDLES_SHOWN: usize = 5_000;
const TRADES_SHOWN: usize = 100;

pub struct MarketData<'a> {
    pub markets: &'a Markets,
    pub channel: &'a Channel,
}

pub fn minutes(interval: &str) -> Result<u32> {
    let found = INTERVALS.iter().find(|(name, _)| *name == interval).map(|&(_, minutes)| minutes);
    found.ok_or_else(|| {
        Failure::invalid(format!("an interval is one of {:?}", INTERVALS.map(|(name, _)| name)))
    })
}

fn meta(coins: &[Coin], risks: &[MarketRisk]) -> Value {
    let listing = |coin: &Coin| {
        let mut listing = json!({
            "name": coin.name,
            "szDecimals": coin.size_decimals(),
            "maxLeverage": coin.spec.max_leverage,
            "marginTableId": coin.margin_table_id(),
            "tickSize": coin.spec.format_price(Price(1)),
            "lotSize": coin.spec.format_lots(1),
        });
        // A coin cannot be left out, since its place is its number.
        if !coin.takes_orders || risks.get(usize::from(coin.id.0)).is_some_and(|risk| risk.delisted) {
            listing["isDelisted"] = true.into();
        }
        listing
    };
    let tables = BTreeMap::from_iter(coins.iter().map(|coin| (coin.margin_table_id(), coin)));
    json!({
        "universe": Vec::from_iter(coins.iter().map(listing)),
        "marginTables": Vec::from_iter(tables.into_iter().map(|(id, coin)| json!([id, coin.margin_table()]))),
        "collateralToken": 0,
    })
}

impl MarketData<'_> {
    pub async fn meta(&self) -> Result<Value> {
        Ok(meta(&self.markets.coins(self.channel).await?.list, &self.markets.risks(self.channel).await?))
    }

    pub async fn meta_and_contexts(&self) -> Result<Value> {
        let (risks, days) = (self.markets.risks(self.channel).await?, self.markets.days(self.channel).await?);
        let (coins, tickers) =
            (self.markets.coins(self.channel).await?, self.markets.tickers(self.channel).await?);
        let both = coins.list.iter().zip(tickers.iter());
        let contexts: Vec<_> = both.map(|(coin, ticker)| coin.context(ticker, (*days).as_ref())).collect();
        Ok(json!([meta(&coins.list[..contexts.len()], &risks), contexts]))
    }

    pub async fn context(&self, coin: &Coin) -> Result<Value> {
        let (days, tickers) =
            (self.markets.days(self.channel).await?, self.markets.tickers(self.channel).await?);
        let ticker = tickers.get(usize::from(coin.id.0)).ok_or_else(Failure::unavailable)?;
        Ok(coin.context(ticker, (*days).as_ref()))
    }

    /// The mark stands in where a side of the book is empty.
    pub async fn mids(&self) -> Result<Map<String, Value>> {
        let tickers = self.markets.tickers(self.channel).await?;
        let coins = self.markets.coins_of(self.channel, tickers.iter().map(|it| it.market)).await?;
        let mids = coins.list.iter().zip(tickers.iter()).map(|(coin, ticker)| {
            (
                coin.name.clone(),
                coin.mid(ticker).unwrap_or_else(|| coin.spec.format_price(ticker.mark)).into(),
            )
        });
        Ok(mids.collect())
    }

    pub async fn book(&self, name: &str) -> Result<String> {
        let coins = self.markets.coins_named(self.channel, name).await?;
        let coin = coins.named(name)?;
        Ok(text(&coin.book(self.channel.now(), &self.depth(coin.id).await?)))
    }

    pub async fn depth(&self, market: MarketId) -> Result<Depth> {
        let answer = self.channel.query(Query::Market(MarketQuery::Depth { market })).await?;
        Ok(unpack!(answer, Answer::Market(MarketAnswer::Depth(it)) => it))
    }

    /// Newest first.
    pub async fn trades(&self, name: &str) -> Result<String> {
        let coins = self.markets.coins_named(self.channel, name).await?;
        let coin = coins.named(name)?;
        let page = newest(TRADES_SHOWN, newest_first(), |span| self.channel.trades(coin.id, span)).await?;
        if page.incomplete {
            return Err(Failure::new(
                StatusCode::GONE,
                "some of these trades may be in history that is not kept",
            ));
        }
        Ok(text(&page.rows.iter().map(|row| coin.public_trade(row)).collect::<Vec<_>>()))
    }

    /// Both times are included. With no start, or 0, these are the newest candles. Otherwise they are the oldest, since
    /// a client goes on from the last that it got.
    pub async fn candles(
        &self,
        name: &str,
        interval: &str,
        (since, last): (Option<UnixMillis>, Option<UnixMillis>),
    ) -> Result<Vec<Value>> {
        let (minutes, coins) = (minutes(interval)?, self.markets.coins_named(self.channel, name).await?);
        let (coin, until) = (coins.named(name)?, last.map(|last| last.saturating_add(1)));
        let since = since.filter(|&since| since > 0);
        let mut candles = self.last_candles(coin.id, minutes, since, until).await?;
        if let Some(since) = since
            && candles.len() == usize::from(MOST_CANDLES)
        {
            candles = self.candles_before(coin.id, minutes, since, candles).await?;
        }
        let length_ms = u64::from(minutes) * MINUTE_MS;
        Ok(candles.iter().map(|candle| coin.candle((interval, length_ms), candle)).collect())
    }

    async fn last_candles(
        &self,
        market: MarketId,
        minutes: u32,
        since: Option<UnixMillis>,
        until: Option<UnixMillis>,
    ) -> Result<Vec<Candle>> {
        let query = MarketQuery::Candles { market, minutes, since, until, limit: MOST_CANDLES };
        let answer = self.channel.query_patiently(Query::Market(query)).await?;
        Ok(unpack!(answer, Answer::Market(MarketAnswer::Candles { candles, .. }) => candles))
    }

    /// The first candles from `since` to the end of `newest`. The venue gives only the last of a range, so they are read
    /// in ranges that cannot hold more, each from the next trade on.
    async fn candles_before(
        &self,
        market: MarketId,
        minutes: u32,
        since: UnixMillis,
        newest: Vec<Candle>,
    ) -> Result<Vec<Candle>> {
        let (length_ms, end, mut candles) = (u64::from(minutes) * MINUTE_MS, newest[0].start, Vec::new());
        let mut from = since;
        while from < end && candles.len() < MOST_CANDLES_SHOWN {
            let until = end.min(from + u64::from(MOST_CANDLES - 1) * length_ms);
            let found = self.last_candles(market, minutes, Some(from), Some(until)).await?;
            let next = found.last().map_or(until, |last| until.max(last.start + length_ms));
            candles.extend(found);
            let span = Span { since: Some(next), limit: 1, ..Span::default() };
            let trade: Option<Row<Trade>> = self.channel.trades(market, span).await?.rows.pop();
            from = trade.map_or(end, |trade| trade.time.max(next));
        }
        candles.extend(newest);
        candles.truncate(MOST_CANDLES_SHOWN);
        Ok(candles)
    }

    pub async fn status(&self) -> Result<Value> {
        let status = unpack!(self.channel.query(Query::Status).await?, Answer::Status(it) => it);
        let special = (status.stopped || status.disks_full).then_some("the venue takes only cancels");
        Ok(json!({ "time": status.time, "specialStatuses": special }))
    }
}
