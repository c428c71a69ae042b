//! Answers about the markets, which anybody may have.

use serde_json::{Map, Value, json};
use tidewater_types::UnixMillis;
use tidewater_types::query::market::{INTERVALS, MINUTE_MS, MOST_CANDLES, MarketAnswer, MarketQuery};
use tidewater_types::query::past::{Page, Row, Span};
use tidewater_types::query::{Answer, Query};

use crate::channel::{Channel, unpack};
use crate::failure::{Failure, Result};
use crate::markets::{Coin, Markets};
use crate::names::TradeIds;
use crate::shapes::{DEPTH, text};

pub struct MarketData<'a> {
    pub markets: &'a Markets,
    pub channel: &'a Channel,
}

/// The rows of a page that was read backwards, oldest first and with their trade ids. Ids count from the start of
/// a block, so a block that the page has only a part of is left out, unless it is the only one.
pub fn numbered<T>(Page { mut rows, more, .. }: Page<T>) -> Vec<(u64, Row<T>)> {
    let heights =
        rows.first().zip(rows.last()).map(|(newest, oldest)| (newest.cursor.height, oldest.cursor.height));
    if let Some((_, oldest)) = heights.filter(|(newest, oldest)| more && newest != oldest) {
        rows.retain(|row| row.cursor.height != oldest);
    }
    let mut ids = TradeIds::default();
    rows.into_iter().rev().map(|row| (ids.next(row.cursor.height), row)).collect()
}

pub fn minutes(interval: &str) -> Result<u32> {
    let found = INTERVALS.iter().find(|(name, _)| *name == interval).map(|&(_, minutes)| minutes);
    found.ok_or_else(|| {
        Failure::invalid(format!("an interval is one of {:?}", INTERVALS.map(|(name, _)| name)))
    })
}

fn listing(coin: &Coin) -> Value {
    let lot = coin.spec.format_lots(1);
    let decimals = lot.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    json!({
        "name": coin.name,
        "szDecimals": decimals,
        "maxLeverage": coin.spec.max_leverage,
        "tickSize": coin.spec.format_price(tidewater_types::Price(1)),
        "lotSize": lot,
    })
}

impl MarketData<'_> {
    pub async fn meta(&self) -> Result<Value> {
        let universe: Vec<_> = self.markets.coins(self.channel).await?.list.iter().map(listing).collect();
        Ok(json!({ "universe": universe, "marginTables": [] }))
    }

    pub async fn meta_and_contexts(&self) -> Result<Value> {
        let (coins, days) = (self.markets.coins(self.channel).await?, self.markets.days(self.channel).await?);
        let tickers = self.markets.tickers(self.channel).await?;
        let both = coins.list.iter().zip(tickers.iter());
        let (universe, contexts): (Vec<_>, Vec<_>) =
            both.map(|(coin, ticker)| (listing(coin), coin.context(ticker, days.get(&coin.id)))).unzip();
        Ok(json!([{ "universe": universe, "marginTables": [] }, contexts]))
    }

    pub async fn context(&self, coin: &Coin) -> Result<Value> {
        let (days, tickers) =
            (self.markets.days(self.channel).await?, self.markets.tickers(self.channel).await?);
        let ticker = tickers.get(usize::from(coin.id.0)).ok_or_else(Failure::unavailable)?;
        Ok(coin.context(ticker, days.get(&coin.id)))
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
        let answer = self.channel.query(Query::Book { market: coin.id, depth: DEPTH }).await?;
        let book = unpack!(answer, Answer::Book(it) => it);
        Ok(text(&coin.book(self.channel.now(), book.height, [&book.bids, &book.asks])))
    }

    /// Newest first.
    pub async fn trades(&self, name: &str) -> Result<String> {
        let coins = self.markets.coins_named(self.channel, name).await?;
        let (coin, span) = (coins.named(name)?, Span { newest_first: true, ..Span::default() });
        let answer = self
            .channel
            .query_patiently(Query::Market(MarketQuery::Trades { market: coin.id, span }))
            .await?;
        let rows =
            numbered(unpack!(answer, Answer::Market(MarketAnswer::Trades(it)) => it)).into_iter().rev();
        let trades = rows
            .map(|(tid, Row { time, item, .. })| coin.trade((item.side, item.price, item.size), time, tid));
        Ok(text(&trades.collect::<Vec<_>>()))
    }

    /// Both times are included.
    pub async fn candles(
        &self,
        name: &str,
        interval: &str,
        (since, last): (Option<UnixMillis>, Option<UnixMillis>),
    ) -> Result<Vec<Value>> {
        let (minutes, coins) = (minutes(interval)?, self.markets.coins_named(self.channel, name).await?);
        let (coin, until) = (coins.named(name)?, last.map(|last| last.saturating_add(1)));
        let query = MarketQuery::Candles { market: coin.id, minutes, since, until, limit: MOST_CANDLES };
        let answer = self.channel.query_patiently(Query::Market(query)).await?;
        let candles = unpack!(answer, Answer::Market(MarketAnswer::Candles { candles, .. }) => candles);
        Ok(candles
            .iter()
            .map(|candle| coin.candle((interval, u64::from(minutes) * MINUTE_MS), candle))
            .collect())
    }

    pub async fn status(&self) -> Result<Value> {
        let status = unpack!(self.channel.query(Query::Status).await?, Answer::Status(it) => it);
        let special = (status.stopped || status.disks_full).then_some("the venue takes only cancels");
        Ok(json!({ "time": status.time, "specialStatuses": special }))
    }
}
