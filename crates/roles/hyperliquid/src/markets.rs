//! The markets under Hyperliquid's names, and recent copies of what all clients ask about all of them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewater_types::MarketId;
use tidewater_types::query::market::{Candle, MarketAnswer, MarketQuery, Ticker};
use tidewater_types::query::{Answer, MarketView, Query};
use tidewater_types::venue::MarketSpec;
use tokio::time::Instant;

use crate::channel::{Channel, unpack};
use crate::failure::{Failure, Result};
use crate::lock;

const LISTINGS_FRESH_FOR: Duration = Duration::from_millis(100);
const TICKERS_FRESH_FOR: Duration = Duration::from_millis(10);
const DAYS_FRESH_FOR: Duration = Duration::from_secs(1);

pub struct Coin {
    pub id: MarketId,
    pub name: String,
    pub spec: MarketSpec,
}

/// An asset's number is its market's.
#[derive(Default)]
pub struct Coins {
    pub list: Vec<Coin>,
    by_name: HashMap<String, usize>,
}

impl Coins {
    /// `BTC-PERP` is `BTC`. An earlier market keeps its name, so none ever changes.
    fn new(markets: Vec<MarketView>) -> Self {
        let mut coins = Self::default();
        for MarketView { id, spec, .. } in markets {
            // The SDK would take what comes before a colon for the name of another exchange.
            let mut name = spec.symbol.strip_suffix("-PERP").unwrap_or(&spec.symbol).replace(':', "-");
            while name.is_empty() || coins.by_name.contains_key(&name.to_lowercase()) {
                name = format!("{name}-{id}");
            }
            coins.by_name.insert(name.to_lowercase(), coins.list.len());
            coins.list.push(Coin { id, name, spec });
        }
        coins
    }

    pub fn named(&self, name: &str) -> Result<&Coin> {
        let found = self.by_name.get(&name.to_lowercase()).map(|&at| &self.list[at]);
        found.ok_or_else(|| Failure::invalid(format!("there is no coin {name:.40?}")))
    }

    pub fn asset(&self, number: u32) -> Result<&Coin> {
        self.list.get(number as usize).ok_or_else(|| Failure::declined(format!("there is no asset {number}")))
    }

    /// For a market that the venue has named. If it is missing, the list is from a replica that lags.
    pub fn of(&self, market: MarketId) -> Result<&Coin> {
        self.list.get(usize::from(market.0)).ok_or_else(Failure::unavailable)
    }
}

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

#[derive(Default)]
pub struct Markets {
    coins: Recent<Coins>,
    tickers: Recent<Vec<Ticker>>,
    days: Recent<HashMap<MarketId, Candle>>,
}

impl Markets {
    async fn coins_within(&self, age: Duration, channel: &Channel) -> Result<Arc<Coins>> {
        let fetch = async {
            Ok(Coins::new(unpack!(channel.query(Query::Markets).await?, Answer::Markets(it) => it)))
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
    pub async fn tickers(&self, channel: &Channel) -> Result<Arc<Vec<Ticker>>> {
        let fetch = async {
            Ok(unpack!(
                channel.query(Query::Market(MarketQuery::Tickers { market: None })).await?,
                Answer::Market(MarketAnswer::Tickers { tickers, .. }) => tickers
            ))
        };
        self.tickers.get(TICKERS_FRESH_FOR, fetch).await
    }

    pub async fn days(&self, channel: &Channel) -> Result<Arc<HashMap<MarketId, Candle>>> {
        let fetch = async {
            let answer = channel.query_patiently(Query::Market(MarketQuery::Days { market: None })).await?;
            Ok(unpack!(answer, Answer::Market(MarketAnswer::Days(days)) => days.into_iter().collect()))
        };
        self.days.get(DAYS_FRESH_FOR, fetch).await
    }
}
