//! The oracle's file. `deploy/oracle.toml` is an example, and `docs/oracle.md` explains it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use reqwest::Url;
use serde::Deserialize;

use crate::ticker::{Figure, Ticker};

const SYMBOL: &str = "{symbol}";

#[derive(Deserialize)]
#[serde(deny_unknown_fields, default)]
struct File {
    metrics: SocketAddr,
    send_every_ms: u64,
    max_age_ms: u64,
    agree_bps: u16,
    max_jump: u32,
    source: BTreeMap<String, FileSource>,
    market: BTreeMap<String, FileMarket>,
}

impl Default for File {
    fn default() -> Self {
        Self {
            metrics: (Ipv4Addr::LOCALHOST, 9470).into(),
            send_every_ms: 250,
            max_age_ms: 3_000,
            agree_bps: 100,
            max_jump: 20,
            source: BTreeMap::new(),
            market: BTreeMap::new(),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileSource {
    url: String,
    price: Option<String>,
    bid: Option<String>,
    ask: Option<String>,
    time: Option<String>,
    every_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileMarket {
    /// Each source's own symbol for it.
    sources: BTreeMap<String, String>,
    #[serde(default)]
    multiply: BTreeMap<String, u64>,
    min_sources: Option<usize>,
    agree_bps: Option<u16>,
}

/// A file that has been checked.
pub struct Settings {
    pub(crate) metrics: SocketAddr,
    pub(crate) send_every: Duration,
    pub(crate) max_age: Duration,
    pub(crate) max_jump: u32,
    pub(crate) markets: Vec<Market>,
}

pub(crate) struct Market {
    pub symbol: String,
    pub feeds: Vec<Feed>,
    pub needed: usize,
    pub agree_bps: u16,
}

/// One market at one source.
pub(crate) struct Feed {
    pub source: String,
    pub url: Url,
    pub every: Duration,
    pub ticker: Ticker,
}

impl Settings {
    pub fn parse(text: &str) -> Result<Self> {
        let file: File = toml::from_str(text)?;
        ensure!(!file.market.is_empty(), "it lists no market");
        ensure!((50..=1_000).contains(&file.send_every_ms), "send_every_ms must be from 50 to 1000");
        ensure!((100..=30_000).contains(&file.max_age_ms), "max_age_ms must be from 100 to 30000");
        ensure!(file.max_jump >= 2, "max_jump must be 2 or more");
        let market = |(symbol, market): (&String, _)| {
            file.market(symbol, market).with_context(|| format!("market {symbol}"))
        };
        Ok(Self {
            metrics: file.metrics,
            send_every: Duration::from_millis(file.send_every_ms),
            max_age: Duration::from_millis(file.max_age_ms),
            max_jump: file.max_jump,
            markets: file.market.iter().map(market).collect::<Result<_>>()?,
        })
    }
}

impl File {
    fn market(&self, symbol: &str, market: &FileMarket) -> Result<Market> {
        let count = market.sources.len();
        ensure!(count > 0, "it has no sources");
        let (majority, agree_bps) = (count / 2 + 1, market.agree_bps.unwrap_or(self.agree_bps));
        let needed = market.min_sources.unwrap_or(majority.max(2));
        ensure!(
            count > 1 || needed == 1,
            "nothing can check its only source. Add two more, or write `min_sources = 1`"
        );
        ensure!(
            (majority..=count).contains(&needed),
            "min_sources must be over half of its sources: from {majority} to {count}"
        );
        ensure!((1..=1_000).contains(&agree_bps), "agree_bps must be from 1 to 1000");
        if let Some(name) = market.multiply.keys().find(|&it| !market.sources.contains_key(it)) {
            bail!("`multiply` names {name}, which is not one of its sources");
        }
        let feed = |(name, its_symbol): (&String, &String)| {
            let factor = market.multiply.get(name).copied().unwrap_or(1);
            self.feed(name, its_symbol, factor).with_context(|| format!("source {name}"))
        };
        let feeds: Vec<Feed> = market.sources.iter().map(feed).collect::<Result<_>>()?;
        let distinct =
            BTreeSet::from_iter(feeds.iter().map(|it| (&it.url, format!("{:?}", it.ticker.price))));
        ensure!(distinct.len() == count, "two of its sources read the same figure at the same address");
        Ok(Market { symbol: symbol.to_owned(), feeds, needed, agree_bps })
    }

    fn feed(&self, name: &str, symbol: &str, factor: u64) -> Result<Feed> {
        let source = self.source.get(name).with_context(|| format!("there is no [source.{name}]"))?;
        let url = Url::parse(&source.url.replace(SYMBOL, symbol)).context("its url is no address")?;
        let is_loopback = url.host_str().is_some_and(|host| {
            host == "localhost"
                || host.trim_matches(['[', ']']).parse().is_ok_and(|it: IpAddr| it.is_loopback())
        });
        ensure!(
            url.scheme() == "https" || url.scheme() == "http" && is_loopback,
            "its url must begin with https://, since anyone on the way could change a price. Only loopback may use http://"
        );
        let path = |text: &String| {
            text.replace(SYMBOL, &symbol.replace('/', "~1")).parse().map_err(|it: String| anyhow!(it))
        };
        let price = match (&source.price, &source.bid, &source.ask) {
            (Some(price), None, None) => Figure::Price(path(price)?),
            (None, Some(bid), Some(ask)) => Figure::Middle(path(bid)?, path(ask)?),
            _ => bail!("give it either `price`, or both `bid` and `ask`"),
        };
        let names_symbol = |text: &Option<String>| text.as_ref().is_none_or(|it| it.contains(SYMBOL));
        let uses = self.market.values().filter_map(|it| it.sources.get(name));
        ensure!(
            source.url.contains(SYMBOL)
                || [&source.price, &source.bid, &source.ask].into_iter().all(names_symbol)
                || uses.into_iter().all(|it| it == symbol),
            "it would give every market the same price. Write {SYMBOL} in its url or its paths"
        );
        let shift = factor.checked_ilog10().filter(|&it| 10u64.pow(it) == factor && it <= 9);
        let shift = shift.context("`multiply` must be a power of ten, up to 1000000000")? as i8;
        let every_ms = source.every_ms.unwrap_or(500);
        ensure!(
            (50..=self.max_age_ms / 2).contains(&every_ms),
            "every_ms, which is {every_ms}, must be from 50 to half of max_age_ms"
        );
        let ticker = Ticker { price, time: source.time.as_ref().map(path).transpose()?, shift };
        Ok(Feed { source: name.to_owned(), url, every: Duration::from_millis(every_ms), ticker })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::path::Json;

    const EXAMPLE: &str = include_str!("../../../../deploy/oracle.toml");

    /// The answers have the shapes that the three venues' documents give. Nothing is fetched.
    #[test]
    fn the_example_reads_each_venues_format() {
        let binance = r#"{"symbol": "BTCUSDT", "lastPrice": "7", "bidPrice": "50000.10000000", "askPrice": "50000.30000000",
            "closeTime": 1800000000000}"#;
        let bybit = r#"{"retCode": 0, "result": {"category": "spot", "list": [{"symbol": "ETHUSDT", "bid1Price": "1", "ask1Price": "1"},
            {"symbol": "BTCUSDT", "bid1Price": "50000.1", "ask1Price": "50000.3"}]}, "time": 1800000000000}"#;
        let okx = r#"{"code": "0", "data": [{"instId": "BTC-USDT", "bidPx": "50000.1", "askPx": "50000.3", "ts": "1800000000000"}]}"#;
        let market = Settings::parse(EXAMPLE).unwrap().markets.remove(0);
        assert_eq!((market.feeds.len(), market.needed), (3, 2));
        for (feed, answer) in market.feeds.iter().zip([binance, bybit, okx]) {
            let read = feed
                .ticker
                .read(&Json::parse(answer.as_bytes()).unwrap(), Duration::from_secs(1_800_000_001));
            let (price, age) = read.unwrap();
            assert_eq!((&*price.to_string(), age), ("50000.2", Duration::from_secs(1)), "{}", feed.source);
        }
    }

    #[test]
    fn a_file_that_would_be_unsafe_is_refused_with_its_reason() {
        let btc = "[market.BTC-PERP]\n";
        for (old, new, reason) in [
            (btc, "[market.BTC-PERP]\nmin_sources = 1\n", "over half"),
            (btc, "[market.BTC-PERP]\nmin_sources = 4\n", "over half"),
            (btc, "[market.BTC-PERP]\nmin_source = 2\n", "unknown field"),
            (btc, "[market.BTC-PERP]\nmultiply = { okx = 500 }\n", "power of ten"),
            (btc, "[market.BTC-PERP]\nmultiply = { okex = 1000 }\n", "not one of its sources"),
            (btc, "[market.X]\nsources = { okx = 'X' }\n[market.BTC-PERP]\n", "its only source"),
            ("okx = \"BTC-USDT\"", "okex = \"BTC-USDT\"", "no [source.okex]"),
            ("url = \"https", "url = \"http", "must begin with https"),
            ("?symbol={symbol}", "?symbol=BTCUSDT", "the same price"),
            ("ask = \"askPrice\"", "", "both `bid` and `ask`"),
            ("\"askPrice\"", "\"data[0].ask\"", "is not a path"),
            ("max_age_ms = 3000", "max_age_ms = 600", "half of max_age_ms"),
        ] {
            assert!(EXAMPLE.contains(old), "{old}");
            let error = Settings::parse(&EXAMPLE.replacen(old, new, 1)).err().expect(reason);
            assert!(format!("{error:#}").contains(reason), "{error:#}");
        }
    }
}
