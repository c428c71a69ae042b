//! Market data.

use serde::{Deserialize, Serialize};
use tidewater_types::query::market::{self, INTERVALS, MOST_CANDLES, MarketAnswer, MarketQuery};
use tidewater_types::query::past::Row;
use tidewater_types::units::Catalog;
use tidewater_types::{MarketId, Price, venue};
use utoipa::{IntoParams, ToSchema};

use crate::{Answer, Cursor, Decimal, Invalid, Level, Page, Query, Result, Side, each};

const DEFAULT_CANDLES: u32 = 100;
pub(crate) const BINARY_ONLY: Invalid = Invalid::Shape("only the binary protocol has this answer");
const NO_INTERVAL: Invalid =
    Invalid::Shape("an interval is one of 1m, 3m, 5m, 15m, 30m, 1h, 2h, 4h, 8h, 12h, 1d, 3d and 1w");

/// A market as it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ticker {
    pub market: String,
    pub mark: Decimal,
    pub bid: Option<Level>,
    pub ask: Option<Level>,
    pub open_interest: Decimal,
    /// The last rate that was charged, in billionths of a position's value. Longs pay shorts.
    pub funding_rate_ppb: i64,
    /// The rate for a whole hour, going by this hour's samples so far.
    pub next_funding_rate_ppb: i64,
    /// The market is halted or delisted, or the whole venue takes only cancels.
    pub halted: bool,
    /// The market is closed for good.
    pub delisted: bool,
    /// It takes only orders that close.
    pub reduce_only: bool,
    /// The oracle's price is too old, so the market takes only cancels.
    pub stale: bool,
    /// Orders may rest, but none may take yet.
    pub reopening: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TradeRow {
    /// Also the trade's id.
    pub cursor: Cursor,
    pub time_ms: u64,
    pub market: String,
    /// The taker's.
    pub side: Side,
    pub price: Decimal,
    pub size: Decimal,
    /// `trade`, `liquidation`, `deleveraging` or `settlement`.
    pub kind: String,
}

/// Longs paid shorts `rate_ppb` billionths of their positions' value at `price`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FundingRateRow {
    pub cursor: Cursor,
    pub time_ms: u64,
    pub market: String,
    pub rate_ppb: i64,
    pub price: Decimal,
}

/// A period's trades on the book.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Candle {
    pub market: String,
    pub start_ms: u64,
    pub open: Decimal,
    pub high: Decimal,
    pub low: Decimal,
    pub close: Decimal,
    /// In the asset.
    pub volume: Decimal,
    /// In the quote currency.
    pub turnover: Decimal,
    pub trades: u64,
}

/// Which candles to give: the last `limit` of those that reach into this time, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// `1m` if left out, or `3m`, `5m`, `15m`, `30m`, `1h`, `2h`, `4h`, `8h`, `12h`, `1d`, `3d` or `1w`.
    pub interval: Option<String>,
    pub since_ms: Option<u64>,
    pub until_ms: Option<u64>,
    /// 100 if left out, and 1,000 at most.
    pub limit: Option<u32>,
}

impl Period {
    pub(crate) fn resolve(&self, market: &str, catalog: &Catalog) -> Result<MarketQuery> {
        let name = self.interval.as_deref().unwrap_or("1m");
        let &(_, minutes) = INTERVALS.iter().find(|(known, _)| *known == name).ok_or(NO_INTERVAL)?;
        let limit = self.limit.unwrap_or(DEFAULT_CANDLES).min(MOST_CANDLES.into()) as u16;
        Ok(MarketQuery::Candles {
            market: catalog.id(market)?,
            minutes,
            since: self.since_ms,
            until: self.until_ms,
            limit,
        })
    }
}

pub(crate) fn resolve_any(market: &Option<String>, catalog: &Catalog) -> Result<Option<MarketId>> {
    Ok(market.as_deref().map(|symbol| catalog.id(symbol)).transpose()?)
}

pub(crate) fn describe_any(market: Option<MarketId>, catalog: &Catalog) -> Result<Option<String>> {
    Ok(market.map(|market| catalog.symbol(market)).transpose()?)
}

pub(crate) fn describe_query(query: MarketQuery, catalog: &Catalog) -> Result<Query> {
    Ok(match query {
        MarketQuery::Tickers { market } | MarketQuery::FullTickers { market } => {
            Query::Tickers { market: describe_any(market, catalog)? }
        }
        MarketQuery::Depth { .. } => return Err(Invalid::Shape("only the binary protocol has this query")),
        MarketQuery::Days { market } => Query::Days { market: describe_any(market, catalog)? },
        MarketQuery::FundingRates { market, span } => {
            Query::FundingRates { market: catalog.symbol(market)?, span: span.into() }
        }
        MarketQuery::Trades { market, span } => {
            Query::Trades { market: catalog.symbol(market)?, span: span.into() }
        }
        MarketQuery::Candles { market, minutes, since, until, limit } => {
            let &(name, _) = INTERVALS.iter().find(|(_, known)| *known == minutes).ok_or(NO_INTERVAL)?;
            let period = Period {
                interval: Some(name.into()),
                since_ms: since,
                until_ms: until,
                limit: Some(limit.into()),
            };
            Query::Candles { market: catalog.symbol(market)?, period }
        }
    })
}

pub(crate) fn describe_answer(answer: &MarketAnswer, catalog: &Catalog) -> Result<Answer> {
    Ok(match answer {
        MarketAnswer::FullTickers { height, time, tickers } => Answer::Tickers {
            height: height.0,
            time_ms: *time,
            tickers: each(tickers, |ticker| Ticker::describe(ticker, catalog))?,
        },
        MarketAnswer::Tickers { .. } | MarketAnswer::Depth(_) => return Err(BINARY_ONLY),
        MarketAnswer::Days(days) => Answer::Days {
            days: each(days, |(market, day)| catalog.spec(*market).map(|spec| Candle::describe(day, spec)))?,
        },
        MarketAnswer::FundingRates(page) => {
            Answer::FundingRates { funding_rates: Page::describe(page, catalog, FundingRateRow::describe)? }
        }
        MarketAnswer::Trades(page) => {
            Answer::Trades { trades: Page::describe(page, catalog, TradeRow::describe)? }
        }
        MarketAnswer::Candles { market, candles } => {
            let spec = catalog.spec(*market)?;
            Answer::Candles { candles: candles.iter().map(|candle| Candle::describe(candle, spec)).collect() }
        }
    })
}

impl Ticker {
    pub fn describe(
        &market::FullTicker { ticker, delisted, reduce_only }: &market::FullTicker,
        catalog: &Catalog,
    ) -> Result<Self> {
        let spec = catalog.spec(ticker.market)?;
        let level = |best: Option<(Price, u64)>| best.as_ref().map(|best| Level::describe(best, spec));
        Ok(Self {
            market: spec.symbol.clone(),
            mark: Decimal(spec.format_price(ticker.mark)),
            bid: level(ticker.bid),
            ask: level(ticker.ask),
            open_interest: Decimal(spec.format_lots(ticker.open_interest)),
            funding_rate_ppb: ticker.funding_rate_ppb,
            next_funding_rate_ppb: ticker.next_funding_rate_ppb,
            halted: ticker.halted,
            delisted,
            reduce_only,
            stale: ticker.stale,
            reopening: ticker.reopening,
        })
    }
}

impl TradeRow {
    fn describe(&Row { cursor, time, item }: &Row<market::Trade>, catalog: &Catalog) -> Result<Self> {
        let spec = catalog.spec(item.market)?;
        Ok(Self {
            cursor: Cursor(cursor.into()),
            time_ms: time,
            market: spec.symbol.clone(),
            side: item.side.into(),
            price: Decimal(spec.format_price(item.price)),
            size: Decimal(spec.format_lots(item.size.0)),
            kind: item.kind.name().into(),
        })
    }
}

impl FundingRateRow {
    fn describe(&Row { cursor, time, item }: &Row<market::FundingRate>, catalog: &Catalog) -> Result<Self> {
        let spec = catalog.spec(item.market)?;
        let (market, price) = (spec.symbol.clone(), Decimal(spec.format_price(item.price)));
        Ok(Self { cursor: Cursor(cursor.into()), time_ms: time, market, rate_ppb: item.rate_ppb, price })
    }
}

impl Candle {
    fn describe(candle: &market::Candle, spec: &venue::MarketSpec) -> Self {
        let [open, high, low, close] = [candle.open, candle.high, candle.low, candle.close]
            .map(|price| Decimal(spec.format_price(price)));
        Self {
            market: spec.symbol.clone(),
            start_ms: candle.start,
            open,
            high,
            low,
            close,
            volume: Decimal(spec.format_lots(candle.lots)),
            turnover: spec.value_of(candle.turnover).into(),
            trades: candle.trades,
        }
    }
}
