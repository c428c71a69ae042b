//! The commands that show market data.

use std::io;

use clap::builder::PossibleValuesParser;
use tidewater_json::{Candle, FundingRateRow, Level, Page, Period, Query, Span, Ticker, TradeRow};
use tidewater_types::query::market::INTERVALS;

use super::history::{parse_time, remark_if, utc};
use super::session::Venue;
use super::show::{percent, word};
use crate::commands::table::table;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the mark, best prices, funding and open interest of one market or of all
    Tickers(AnyMarket),
    /// Show the prices and volume of the last 24 hours, for one market or for all
    Volume(AnyMarket),
    /// List a market's newest trades
    Trades {
        market: String,
        #[arg(long, default_value_t = 20)]
        limit: u32,
        #[command(flatten)]
        venue: Venue,
    },
    /// List the funding rates that a market charged last
    FundingRates {
        market: String,
        #[arg(long, default_value_t = 24)]
        limit: u32,
        #[command(flatten)]
        venue: Venue,
    },
    /// List a market's newest candles
    Candles {
        market: String,
        #[arg(long, default_value = "1m", value_parser = PossibleValuesParser::new(INTERVALS.map(|(name, _)| name)))]
        interval: String,
        /// Before this time, as 2027-01-31T09:00:00Z or in Unix milliseconds
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        until: Option<u64>,
        #[arg(long, default_value_t = 20)]
        limit: u32,
        #[command(flatten)]
        venue: Venue,
    },
}

#[derive(clap::Args)]
pub struct AnyMarket {
    market: Option<String>,
    #[command(flatten)]
    venue: Venue,
}

impl Command {
    pub fn into_query(self) -> (Venue, Query) {
        match self {
            Self::Tickers(AnyMarket { market, venue }) => (venue, Query::Tickers { market }),
            Self::Volume(AnyMarket { market, venue }) => (venue, Query::Days { market }),
            Self::Trades { market, limit, venue } => {
                let span = Span { limit: Some(limit), ..Span::default() };
                (venue, Query::Trades { market, span })
            }
            Self::FundingRates { market, limit, venue } => {
                (venue, Query::FundingRates { market, span: Span { limit: Some(limit), ..Span::default() } })
            }
            Self::Candles { market, interval, until, limit, venue } => {
                let period =
                    Period { interval: Some(interval), since_ms: None, until_ms: until, limit: Some(limit) };
                (venue, Query::Candles { market, period })
            }
        }
    }
}

pub fn show_tickers(tickers: Vec<Ticker>) -> io::Result<()> {
    let best =
        |level: Option<Level>| level.map_or("none".into(), |it| format!("{}@{}", it.size.0, it.price.0));
    let row = |it: Ticker| {
        let states = [
            (it.delisted, "delisted"),
            (it.halted, "halted"),
            (it.stale, "stale oracle"),
            (it.reopening, "reopening"),
            (it.reduce_only, "reduce-only"),
        ];
        let state = states.into_iter().find(|state| state.0).map_or("open", |state| state.1);
        let funding = percent(it.next_funding_rate_ppb);
        [it.market, it.mark.0, best(it.bid), best(it.ask), it.open_interest.0, funding, state.into()]
    };
    table(
        ["market", "mark", "bid", "ask", "open interest", "next funding", "state"],
        tickers.into_iter().map(row),
    )
}

pub fn show_trades(trades: Page<TradeRow>) -> io::Result<()> {
    let row = |it: TradeRow| {
        [it.cursor.0.to_string(), utc(it.time_ms), word(it.side), it.price.0, it.size.0, it.kind]
    };
    table(["id", "time", "taker", "price", "size", "kind"], trades.rows.into_iter().map(row))?;
    remark_if(trades.incomplete);
    Ok(())
}

pub fn show_rates(rates: Page<FundingRateRow>) -> io::Result<()> {
    let row = |it: FundingRateRow| [utc(it.time_ms), percent(it.rate_ppb), it.price.0];
    table(["time", "longs paid", "mark"], rates.rows.into_iter().map(row))?;
    remark_if(rates.incomplete);
    Ok(())
}

pub fn show_candles(candles: Vec<Candle>) -> io::Result<()> {
    let row = |it: Candle| {
        let (start, trades) = (utc(it.start_ms), it.trades.to_string());
        [it.market, start, it.open.0, it.high.0, it.low.0, it.close.0, it.volume.0, it.turnover.0, trades]
    };
    let head = ["market", "from", "open", "high", "low", "close", "volume", "turnover", "trades"];
    table(head, candles.into_iter().map(row))
}
