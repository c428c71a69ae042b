//! Quotes both sides of one market around its mark, leaning against its position.
//!
//! ```text
//! cargo run -p tidewater-client --example market_maker -- --as alice --account 0 --market BTC-PERP
//! ```

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use tidewater_client::{Client, Error, Options};
use tidewater_config::{ClusterFile, Folder, keys};
use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};
use tidewater_types::orders::Ladder;
use tidewater_types::query::MarketView;
use tidewater_types::query::market::Ticker;
use tidewater_types::{AccountId, Action, Price, Side, Size};

const HALF_SPREAD_TICKS: i64 = 5;
const QUOTE_EVERY: Duration = Duration::from_millis(100);
const DISCONNECT: Duration = Duration::from_secs(15);

#[derive(Parser)]
pub struct Args {
    #[arg(long, default_value = "tidewater-data")]
    dir: PathBuf,
    #[arg(long = "as", default_value = "alice")]
    name: String,
    #[arg(long, default_value_t = 0)]
    account: u32,
    #[arg(long, default_value = "BTC-PERP")]
    market: String,
}

#[tokio::main]
async fn main() -> Result<()> {
    let position = make_market(Args::parse(), tokio::signal::ctrl_c()).await?;
    println!("stopped with a position of {position} lots");
    Ok(())
}

/// Quotes until `stop`, and returns the position in lots.
pub async fn make_market(args: Args, stop: impl Future) -> Result<i64> {
    let (folder, account) = (Folder::new(args.dir), AccountId(args.account));
    let options = Options::from_cluster(&ClusterFile::load(&folder.cluster_file())?)?;
    // A maker wants the nearest gateways, which here are the first two.
    let client = Client::connect(Options { preferred: 2, ..options }).await?;
    let sender = client.login(keys::read(&folder.sender_key(&args.name))?).await?;
    let listing = sender.markets().await?.into_iter().find(|market| market.spec.symbol == args.market);
    let MarketView { id: market, spec, .. } = listing.context("no such market")?;

    // The stream takes up where the query left off, so every fill is counted once.
    let view = sender.account(account).await?;
    let mut position = view.positions.iter().find(|held| held.market == market).map_or(0, |held| held.size);
    let from = tidewater_types::Height(view.height.0 + 1);
    let mut stream = sender.subscribe(Topic::Account(account), Some(from)).await?;

    sender.cancel_on_disconnect(DISCONNECT).await?;
    let (mut stop, mut rounds) = (std::pin::pin!(stop), tokio::time::interval(QUOTE_EVERY));
    rounds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    loop {
        tokio::select! {
            biased;
            update = stream.next() => {
                let (_, Update::Account(records)) = update? else { continue };
                for record in records {
                    if let Record::Fill(fill) = record && fill.market == market {
                        let side = if fill.taker.account == account { fill.taker_side } else { fill.taker_side.opposite() };
                        position += i64::from(fill.size.0) * if side == Side::Buy { 1 } else { -1 };
                        println!("filled {} lots at {} ticks: position {position}", fill.size, fill.price);
                    }
                }
            }
            _ = &mut stop => break,
            _ = rounds.tick() => {
                match sender.tickers(Some(market)).await {
                    // An outage costs rounds, and no more.
                    Err(Error::Unreachable(_)) => {}
                    tickers => _ = sender.execute(quotes(account, &tickers?[0], spec.min_size, position)).await,
                }
            }
        }
    }
    sender.execute(Action::CancelAll { account: None, market: Some(market), agent: None }).await?;
    sender.keep_on_disconnect().await?;
    Ok(position)
}

/// One message sets both sides. A quote whose price has not changed keeps its place in the queue.
fn quotes(account: AccountId, ticker: &Ticker, size: Size, position: i64) -> Action {
    let lean = (position / i64::from(size.0)).clamp(-HALF_SPREAD_TICKS, HALF_SPREAD_TICKS);
    let [bids, asks] = [-HALF_SPREAD_TICKS, HALF_SPREAD_TICKS]
        .map(|away| vec![(Price(ticker.mark.0.saturating_add_signed((away - lean) as i32)), size)]);
    Action::Quote(Ladder { account, market: ticker.market, bids, asks, cancels_only: false }.into())
}
