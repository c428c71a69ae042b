//! Market data. [`Client::public`](crate::Client::public) reads it with no login.

use tidewater_types::MarketId;
use tidewater_types::query::market::{Candle, FundingRate, MarketAnswer, MarketQuery, Ticker, Trade};
use tidewater_types::query::past::{Page, Span};
use tidewater_types::query::{Answer, Query};

use crate::queries::ask;
use crate::{Error, Sender};

impl Sender {
    /// Of one market, or of all.
    pub async fn tickers(&self, market: Option<MarketId>) -> Result<Vec<Ticker>, Error> {
        let query = Query::Market(MarketQuery::Tickers { market });
        ask!(self, query, Answer::Market(MarketAnswer::Tickers { tickers, .. }) => tickers)
    }

    /// One candle for the last 24 hours, of each market that has traded in them.
    pub async fn days(&self, market: Option<MarketId>) -> Result<Vec<(MarketId, Candle)>, Error> {
        ask!(self, Query::Market(MarketQuery::Days { market }), Answer::Market(MarketAnswer::Days(days)) => days)
    }

    pub async fn trades(&self, market: MarketId, span: Span) -> Result<Page<Trade>, Error> {
        let query = Query::Market(MarketQuery::Trades { market, span });
        ask!(self, query, Answer::Market(MarketAnswer::Trades(page)) => page)
    }

    pub async fn funding_rates(&self, market: MarketId, span: Span) -> Result<Page<FundingRate>, Error> {
        let query = Query::Market(MarketQuery::FundingRates { market, span });
        ask!(self, query, Answer::Market(MarketAnswer::FundingRates(page)) => page)
    }

    /// The last `limit` candles of this length, oldest first. [`MarketQuery::Candles`] can ask for earlier ones.
    pub async fn candles(&self, market: MarketId, minutes: u32, limit: u16) -> Result<Vec<Candle>, Error> {
        let query = Query::Market(MarketQuery::Candles { market, minutes, since: None, until: None, limit });
        ask!(self, query, Answer::Market(MarketAnswer::Candles { candles, .. }) => candles)
    }
}
