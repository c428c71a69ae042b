//! Recent copies of what all clients ask about all markets.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use tidewater_types::MarketId;
use tidewater_types::query::market::{Candle, MarketAnswer, MarketQuery, Ticker};
use tidewater_types::query::{Answer, Query};
use tidewater_types::risk::MarketRisk;
use tokio::time::Instant;

use crate::channel::{Channel, unpack};
use crate::coins::{Coins, Units};
use crate::failure::Result;
use crate::lock;

const LISTINGS_FRESH_FOR: Duration = Duration::from_millis(100);
const TICKERS_FRESH_FOR: Duration = Duration::from_millis(10);
const DAYS_FRESH_FOR: Duration = Duration::from_secs(1);

/// The newest answer to one query, with the time at which it was asked. Nobody waits for another's query, since the
/// public's may be slow.
struct Recent<T>(Mutex<Option<(Instant, Arc<T>)>>);

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Recent<T> {
    fn within(&self, age: Duration) -> Option<Arc<T>> {
        lock(&self.0).as_ref().filter(|(asked, _)| asked.elapsed() < age).map(|(_, value)| value.clone())
    }

    async fn get(&self, age: Duration, fetch: impl Future<Output = Result<T>>) -> Result<Arc<T>> {
        if let Some(value) = self.within(age) {
            return Ok(value);
        }
        let (asked, value) = (Instant::now(), Arc::new(Box::pin(fetch).await?));
        let mut kept = lock(&self.0);
        if kept.as_ref().is_none_or(|(before, _)| *before < asked) {
            *kept = Some((asked, value.clone()));
        }
        Ok(value)
    }
}

pub struct Markets {
    units: Units,
    coins: Recent<Coins>,
    risks: Recent<Vec<MarketRisk>>,
    tickers: Recent<Vec<Ticker>>,
    days: Recent<Option<HashMap<MarketId, Candle>>>,
}

impl Markets {
    pub fn new(units: Units) -> Self {
        let (coins, risks, tickers, days) = Default::default();
        Self { units, coins, risks, tickers, days }
    }

    async fn coins_within(&self, age: Duration, channel: &Channel) -> Result<Arc<Coins>> {
        let fetch = async {
            Ok(Coins::new(
                unpack!(channel.query(Query::FullMarkets).await?, Answer::FullMarkets(it) => it),
                self.units,
            ))
        };
        self.coins.get(age, fetch).await
    }

    /// With the terms that the markets have now.
    pub async fn coins(&self, channel: &Channel) -> Result<Arc<Coins>> {
        self.coins_within(LISTINGS_FRESH_FOR, channel).await
    }

    /// For names, ticks and lots, which never change. It asks the venue only if the last list is not `enough`.
    pub async fn coins_with(&self, channel: &Channel, enough: impl Fn(&Coins) -> bool) -> Result<Arc<Coins>> {
        match self.coins.within(Duration::MAX).filter(|coins| enough(coins)) {
            Some(coins) => Ok(coins),
            None => self.coins_within(Duration::ZERO, channel).await,
        }
    }

    pub async fn coins_of(
        &self,
        channel: &Channel,
        markets: impl Iterator<Item = MarketId>,
    ) -> Result<Arc<Coins>> {
        let last = markets.max();
        self.coins_with(channel, |coins| last.is_none_or(|last| coins.of(last).is_ok())).await
    }

    pub async fn coins_named(&self, channel: &Channel, name: &str) -> Result<Arc<Coins>> {
        self.coins_with(channel, |coins| coins.named(name).is_ok()).await
    }

    /// By market.
    pub async fn risks(&self, channel: &Channel) -> Result<Arc<Vec<MarketRisk>>> {
        let fetch = async { Ok(unpack!(channel.query(Query::Risk).await?, Answer::Risk(it) => it)) };
        self.risks.get(LISTINGS_FRESH_FOR, fetch).await
    }

    /// By market.
    pub async fn tickers(&self, channel: &Channel) -> Result<Arc<Vec<Ticker>>> {
        let fetch = async {
            Ok(unpack!(
                channel.query(Query::Market(MarketQuery::Tickers { market: None })).await?,
                Answer::Market(MarketAnswer::Tickers { tickers, .. }) => tickers
            ))
        };
        self.tickers.get(TICKERS_FRESH_FOR, fetch).await
    }

    /// `None` if some of the last day's blocks were not kept, or cannot be read now. Clients load these figures with the list of
    /// markets, which they need even to cancel.
    pub async fn days(&self, channel: &Channel) -> Result<Arc<Option<HashMap<MarketId, Candle>>>> {
        let fetch = async {
            match channel.query_patiently(Query::Market(MarketQuery::Days { market: None })).await {
                Err(failure)
                    if matches!(failure.status, StatusCode::GONE | StatusCode::SERVICE_UNAVAILABLE) =>
                {
                    Ok(None)
                }
                answer => Ok(
                    unpack!(answer?, Answer::Market(MarketAnswer::Days(days)) => Some(days.into_iter().collect())),
                ),
            }
        };
        self.days.get(DAYS_FRESH_FOR, fetch).await
    }
}
