//! The markets under Hyperliquid's names, and recent copies of what all clients ask about all of them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use tidewater_types::query::market::{Candle, MarketAnswer, MarketQuery, Ticker};
use tidewater_types::query::{Answer, MarketView, Query};
use tidewater_types::risk::MarketRisk;
use tidewater_types::units::{UnitError, format_fixed};
use tidewater_types::venue::MarketSpec;
use tidewater_types::{MarketId, Price, Side, TimeInForce};
use tokio::time::Instant;

use crate::channel::{Channel, unpack};
use crate::failure::{Failure, Result};
use crate::lock;

const LISTINGS_FRESH_FOR: Duration = Duration::from_millis(100);
const TICKERS_FRESH_FOR: Duration = Duration::from_millis(10);
const DAYS_FRESH_FOR: Duration = Duration::from_secs(1);

/// Clients round a price to this many decimals, less those of a size,
const PRICE_DECIMALS: i32 = 6;
/// and to this many digits.
const PRICE_DIGITS: u32 = 5;
/// The SDK raises an error for a price that has more.
const MOST_SDK_DECIMALS: i32 = 8;

#[derive(Clone, Copy)]
pub enum Rounding {
    /// It rounds only the `Ioc` limit that it works out for a market order.
    Sdk,
    /// It rounds every price, and keeps no more decimals where a size's are below 0.
    Ccxt,
}

pub struct Coin {
    pub id: MarketId,
    pub name: String,
    pub spec: MarketSpec,
}

fn decimals(number: &str) -> i32 {
    number.split_once('.').map_or(0, |(_, fraction)| fraction.len() as i32)
}

/// The number in units of its last decimal, if it has at most this many.
fn steps(number: &str, decimals: usize) -> Option<u64> {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let fraction = Some(fraction.trim_end_matches('0')).filter(|it| it.len() <= decimals)?;
    format!("{whole}{fraction:0<decimals$}").parse().ok()
}

fn tick_decimals(spec: &MarketSpec) -> i32 {
    decimals(&spec.format_price(Price(1)))
}

/// Where the tick needs it, a lot's trailing zeros count as decimals below 0, so that the SDK keeps more of a price.
pub fn size_decimals(spec: &MarketSpec) -> i32 {
    let lot = spec.format_lots(1);
    let zeros = (lot.len() - lot.trim_end_matches('0').len()) as i32;
    let needed = (tick_decimals(spec).min(MOST_SDK_DECIMALS) - PRICE_DECIMALS).max(0);
    decimals(&lot) - zeros.min(needed)
}

impl Coin {
    /// Clients work out a market order's limit without knowing the tick. It is moved to the next price that is no worse.
    pub fn limit(&self, text: &str, side: Side, time_in_force: TimeInForce) -> Result<Price> {
        Ok(match self.spec.parse_price(text) {
            Err(UnitError::OffTick { .. }) if time_in_force == TimeInForce::ImmediateOrCancel => {
                self.spec.parse_limit(text, side)
            }
            parsed => parsed,
        }?)
    }

    /// Where the tick is too fine, a price that may have lost digits to its decimals may be far from what was meant. An
    /// `Ioc` limit is moved to the strictest that can have been meant. No price is right for an order that may rest.
    ///
    /// Showing the market in a larger unit is no way out: orders name it by number, and clients read its unit once.
    pub fn safe_limit(
        &self,
        text: &str,
        side: Side,
        time_in_force: TimeInForce,
        rounding: Rounding,
    ) -> Result<String> {
        let is_ioc = time_in_force == TimeInForce::ImmediateOrCancel;
        let most = match rounding {
            Rounding::Sdk if !is_ioc => return Ok(text.to_owned()),
            Rounding::Sdk => PRICE_DECIMALS - size_decimals(&self.spec),
            Rounding::Ccxt => PRICE_DECIMALS - size_decimals(&self.spec).max(0),
        };
        let is_cut = |steps: &u64| tick_decimals(&self.spec) > most && *steps < 10u64.pow(PRICE_DIGITS - 1);
        let Some(steps) = steps(text, most as usize).filter(is_cut) else { return Ok(text.to_owned()) };
        if is_ioc {
            let tenths = 10 * i128::from(steps) - 5 * i128::from(side.sign());
            return Ok(format_fixed(tenths.max(0), most as usize + 1));
        }
        Err(Failure::of_terms(format!(
            "ccxt rounds prices of {} to {most} decimals, which may move them by many ticks. Send an Ioc order, or a \
             price that has more. If the price is exact, sign a new request and send a null vaultAddress, as the SDK does",
            self.name
        )))
    }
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
            // The SDK takes what comes before a colon for another exchange, and ccxt the others for marks of a spot pair.
            let mut name =
                spec.symbol.strip_suffix("-PERP").unwrap_or(&spec.symbol).replace([':', '/', '@'], "-");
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
        self.list.get(number as usize).ok_or_else(|| Failure::of_terms(format!("there is no asset {number}")))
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
    risks: Recent<Vec<MarketRisk>>,
    tickers: Recent<Vec<Ticker>>,
    days: Recent<Option<HashMap<MarketId, Candle>>>,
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
    pub async fn risks(&self, channel: &Channel) -> Result<Arc<Vec<MarketRisk>>> {
        let fetch = async { Ok(unpack!(channel.query(Query::Risk).await?, Answer::Risk(it) => it)) };
        self.risks.get(LISTINGS_FRESH_FOR, fetch).await
    }

    /// By market.
    pub async fn tickers(&self, channel: &Channel) -> Result<Arc<Vec<Ticker>>> {
        self.tickers_within(TICKERS_FRESH_FOR, channel).await
    }

    pub async fn tickers_within(&self, age: Duration, channel: &Channel) -> Result<Arc<Vec<Ticker>>> {
        let fetch = async {
            Ok(unpack!(
                channel.query(Query::Market(MarketQuery::Tickers { market: None })).await?,
                Answer::Market(MarketAnswer::Tickers { tickers, .. }) => tickers
            ))
        };
        self.tickers.get(age, fetch).await
    }

    /// `None` if some of the last day's blocks were not kept.
    pub async fn days(&self, channel: &Channel) -> Result<Arc<Option<HashMap<MarketId, Candle>>>> {
        let fetch = async {
            match channel.query_patiently(Query::Market(MarketQuery::Days { market: None })).await {
                Err(failure) if failure.status == StatusCode::GONE => Ok(None),
                answer => Ok(
                    unpack!(answer?, Answer::Market(MarketAnswer::Days(days)) => Some(days.into_iter().collect())),
                ),
            }
        };
        self.days.get(DAYS_FRESH_FOR, fetch).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn coin(symbol: &str, tick: &str, lot: &str) -> Coin {
        let spec = crate::tests::spec(symbol, tick, lot);
        let view = MarketView {
            id: MarketId(0),
            spec,
            mark: Price(1_000),
            halted: false,
            stale: false,
            open_interest: 0,
        };
        Coins::new(vec![view]).list.remove(0)
    }

    #[test]
    fn a_coin_has_its_markets_unit_and_a_name_that_the_clients_keep() {
        for (listed, shown) in [
            (["PEPE-PERP", "0.00000001", "1000"], ["PEPE", "0.00000001", "1000"]),
            (["DUST", "0.000000000001", "1000000"], ["DUST", "0.000000000001", "1000000"]),
            (["DOGE-PERP", "0.000001", "1000"], ["DOGE", "0.000001", "1000"]),
            (["EUR/USD@X:Y-PERP", "0.0001", "1"], ["EUR-USD-X-Y", "0.0001", "1"]),
        ] {
            let Coin { name, spec, .. } = coin(listed[0], listed[1], listed[2]);
            assert_eq!([name, spec.format_price(Price(1)), spec.format_lots(1)], shown);
        }
    }

    #[test]
    fn a_size_has_decimals_below_0_only_where_the_tick_needs_it_and_the_lot_allows_it() {
        let markets = [
            ("0.000001", "1000"),
            ("0.0000001", "1000"),
            ("0.000000001", "1000"),
            ("0.00000025", "4"),
            ("1", "0.001"),
        ];
        assert_eq!(markets.map(|(tick, lot)| size_decimals(&coin("A", tick, lot).spec)), [0, -1, -2, 0, 3]);
    }

    #[test]
    fn a_price_that_may_have_been_cut_is_refused_or_made_safe() {
        let coin = coin("ODD", "0.00000025", "4");
        let limit = |text, side, how| {
            coin.safe_limit(text, side, how, Rounding::Ccxt).and_then(|it| coin.limit(&it, side, how)).ok()
        };
        assert_eq!(
            ["0.000013", "0.00001275", "0.013"].map(|it| limit(
                it,
                Side::Buy,
                TimeInForce::GoodTillCancelled
            )),
            [None, Some(Price(51)), Some(Price(52_000))]
        );
        assert_eq!(
            [Side::Buy, Side::Sell].map(|side| limit("0.000013", side, TimeInForce::ImmediateOrCancel)),
            [Some(Price(50)), Some(Price(54))]
        );
    }
}
