//! The tools that read market data.

use rmcp::schemars::{self, JsonSchema};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_json::{self as json, Answer, Query, Ticker};
use tidewater_types::units::{Catalog, format_fixed};

use crate::agent::{Agent, take};
use crate::server::Tool;
use crate::trouble::Trouble;

/// A model pays for every row that it reads.
const MOST_ROWS: u16 = 200;

/// How many rows to give, from a tool's `limit`.
pub fn rows(limit: Option<u16>) -> u16 {
    limit.unwrap_or(20).clamp(1, MOST_ROWS)
}

/// Lists markets, each with its mark price, best bid and ask, hourly funding rate and terms. A price must be a multiple
/// of `tick`, and a size a multiple of `lot`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Markets {
    /// Part of a symbol, such as "BTC".
    search: Option<String>,
    /// How many markets to pass over.
    #[serde(default)]
    offset: u16,
    /// 20 by default, and at most 200.
    limit: Option<u16>,
}

impl Tool for Markets {
    const NAME: &'static str = "markets";

    async fn run(self, agent: &Agent) -> Result<Value, Trouble> {
        let mut tickers = take!(agent.ask(Query::Tickers { market: None }).await?, Answer::Tickers { tickers, .. } => tickers);
        let search = self.search.unwrap_or_default().to_lowercase();
        tickers.retain(|it| !it.delisted && it.market.to_lowercase().contains(&search));
        let page = || tickers.iter().skip(self.offset.into()).take(rows(self.limit).into());
        let markets: Vec<Value> =
            agent.translate(|catalog| page().map(|it| market(it, catalog)).collect()).await?;
        Ok(json!({ "markets": markets, "total": tickers.len() }))
    }
}

fn market(ticker: &Ticker, catalog: &Catalog) -> Result<Value, json::Invalid> {
    let spec = json::MarketSpec::describe(catalog.spec(catalog.id(&ticker.market)?)?);
    let states = [
        (ticker.halted, "halted"),
        (ticker.stale, "stale_price"),
        (ticker.reopening, "reopening"),
        (ticker.reduce_only, "reduce_only"),
    ];
    Ok(json!({
        "market": ticker.market,
        "state": states.iter().find(|(holds, _)| *holds).map_or("open", |(_, name)| name),
        "mark": ticker.mark,
        "bid": ticker.bid.as_ref().map(|it| &it.price),
        "ask": ticker.ask.as_ref().map(|it| &it.price),
        "next_funding_rate": format_fixed(ticker.next_funding_rate_ppb.into(), 9),
        "tick": spec.tick,
        "lot": spec.lot,
        "min_size": spec.min_size,
        "max_leverage": spec.max_leverage,
        "maker_fee_rate": format_fixed(spec.maker_fee_ppm.into(), 6),
        "taker_fee_rate": format_fixed(spec.taker_fee_ppm.into(), 6),
    }))
}

/// Shows a market's order book, from the best price outwards.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Book {
    /// A symbol, such as "BTC-PERP".
    market: String,
    /// Levels on each side: 20 by default, and at most 200.
    limit: Option<u16>,
}

impl Tool for Book {
    const NAME: &'static str = "book";

    async fn run(self, agent: &Agent) -> Result<Value, Trouble> {
        let query = Query::Book { market: self.market, depth: Some(rows(self.limit)) };
        Ok(take!(agent.ask(query).await?, Answer::Book { book } => json!(book)))
    }
}

/// Shows a market's latest candles, oldest first.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Candles {
    /// A symbol, such as "BTC-PERP".
    market: String,
    /// 1m (the default), 3m, 5m, 15m, 30m, 1h, 2h, 4h, 8h, 12h, 1d, 3d or 1w.
    interval: Option<String>,
    /// 20 by default, and at most 200.
    limit: Option<u16>,
}

impl Tool for Candles {
    const NAME: &'static str = "candles";

    async fn run(self, agent: &Agent) -> Result<Value, Trouble> {
        let limit = Some(rows(self.limit).into());
        let period = json::Period { interval: self.interval, limit, ..Default::default() };
        let query = Query::Candles { market: self.market, period };
        Ok(take!(agent.ask(query).await?, Answer::Candles { candles } => json!({ "candles": candles })))
    }
}
