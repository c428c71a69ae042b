//! Market data: what anybody may know of prices and trading, with no login.

use borsh::{BorshDeserialize, BorshSerialize};

use super::past::{Page, Span};
use crate::balance::FillKind;
use crate::{Height, MarketId, Price, Side, Size, UnixMillis};

pub const MOST_CANDLES: u16 = 1_000;
pub const COUNTED_LEVELS: usize = 20;
pub const MINUTE_MS: u64 = 60_000;
/// The lengths that a candle may have, by name and in minutes.
pub const INTERVALS: [(&str, u32); 13] = [
    ("1m", 1),
    ("3m", 3),
    ("5m", 5),
    ("15m", 15),
    ("30m", 30),
    ("1h", 60),
    ("2h", 120),
    ("4h", 240),
    ("8h", 480),
    ("12h", 720),
    ("1d", 1_440),
    ("3d", 4_320),
    ("1w", 10_080),
];

/// Where a market is optional, `None` means all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MarketQuery {
    Tickers {
        market: Option<MarketId>,
    },
    /// One candle for the last 24 hours, of each market that has traded in them.
    Days {
        market: Option<MarketId>,
    },
    Trades {
        market: MarketId,
        span: Span,
    },
    /// The last `limit` of the candles that reach into the time from `since` to before `until`, oldest first.
    /// `minutes` is one of [`INTERVALS`]. A period without a trade has no candle.
    Candles {
        market: MarketId,
        minutes: u32,
        since: Option<UnixMillis>,
        until: Option<UnixMillis>,
        limit: u16,
    },
    /// The best [`COUNTED_LEVELS`] of each side of the book, with how many orders make up each.
    Depth {
        market: MarketId,
    },
    /// As `Tickers`, and says which markets are delisted or reduce-only.
    FullTickers {
        market: Option<MarketId>,
    },
    FundingRates {
        market: MarketId,
        span: Span,
    },
}

impl MarketQuery {
    pub fn market(self) -> Option<MarketId> {
        match self {
            Self::Tickers { market } | Self::FullTickers { market } | Self::Days { market } => market,
            Self::Trades { market, .. }
            | Self::FundingRates { market, .. }
            | Self::Candles { market, .. }
            | Self::Depth { market } => Some(market),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MarketAnswer {
    Tickers { height: Height, time: UnixMillis, tickers: Vec<Ticker> },
    Days(Vec<(MarketId, Candle)>),
    Trades(Page<Trade>),
    Candles { market: MarketId, candles: Vec<Candle> },
    Depth(Depth),
    FullTickers { height: Height, time: UnixMillis, tickers: Vec<FullTicker> },
    FundingRates(Page<FundingRate>),
}

/// Levels from the best price outwards. It holds all of block `height`, and may hold cancels and post-only orders of the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Depth {
    pub height: Height,
    pub bids: Vec<CountedLevel>,
    pub asks: Vec<CountedLevel>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CountedLevel {
    pub price: Price,
    pub lots: u64,
    pub orders: u32,
}

/// A market as it stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticker {
    pub market: MarketId,
    pub mark: Price,
    /// The best price, and the lots at it.
    pub bid: Option<(Price, u64)>,
    pub ask: Option<(Price, u64)>,
    /// In lots.
    pub open_interest: u64,
    /// The last rate that was charged, in billionths of a position's value. Longs pay shorts.
    pub funding_rate_ppb: i64,
    /// The rate for a whole hour, going by this hour's samples so far.
    pub next_funding_rate_ppb: i64,
    /// The market is halted or delisted, or the whole venue takes only cancels.
    pub halted: bool,
    /// The oracle's price is too old, so the market takes only cancels.
    pub stale: bool,
    /// Orders may rest, but none may take yet.
    pub reopening: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FullTicker {
    pub ticker: Ticker,
    pub delisted: bool,
    pub reduce_only: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trade {
    pub market: MarketId,
    /// The taker's.
    pub side: Side,
    pub price: Price,
    pub size: Size,
    pub kind: FillKind,
}

/// Longs paid shorts this many billionths of their positions' value at `price`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FundingRate {
    pub market: MarketId,
    pub rate_ppb: i64,
    pub price: Price,
}

/// A period's trades on the book. Deleveraging and settlement are left out, since nobody bid their prices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Candle {
    pub start: UnixMillis,
    pub open: Price,
    pub high: Price,
    pub low: Price,
    pub close: Price,
    pub lots: u64,
    /// The sum of ticks times lots.
    pub turnover: u128,
    pub trades: u64,
}

impl Candle {
    pub fn of_trade(start: UnixMillis, price: Price, size: Size) -> Self {
        let (lots, turnover) = (size.0.into(), u128::from(price.0) * u128::from(size.0));
        Self { start, open: price, high: price, low: price, close: price, lots, turnover, trades: 1 }
    }

    pub fn extend(&mut self, later: &Self) {
        (self.high, self.low, self.close) = (self.high.max(later.high), self.low.min(later.low), later.close);
        self.lots = self.lots.saturating_add(later.lots);
        self.turnover += later.turnover;
        self.trades += later.trades;
    }
}
