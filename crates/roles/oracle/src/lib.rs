//! Feeds a venue prices from other venues' public tickers.
//!
//! Each address is fetched by a task of its own, so a slow source holds up no other. A second loop takes the readings that are
//! still fresh, and sends each market their median, once. A market for which too few agree is left out, and never
//! gets an older price in place of a new one: the venue knows what to do about silence. Prices are whole numbers of 10^-18
//! from the text of the answer to the tick.

mod agreement;
mod board;
mod decimal;
mod fetch;
mod metrics;
mod path;
mod sending;
mod sent;
mod settings;
mod ticker;

use std::sync::Arc;

use anyhow::{Context, Result};
use tidewater_client::Sender;
use tokio::net::TcpListener;
use tokio::sync::watch;

pub use board::{MarketView, SourceView};
pub use decimal::Decimal;
pub use sending::NO_ORACLE;
pub use settings::Settings;

use crate::board::Board;

/// Reads every source once, and sends nothing.
pub async fn check(settings: Settings) -> Result<Vec<MarketView>> {
    let board = Arc::new(Board::new(settings));
    fetch::start(&board, fetch::Times::Once)?.join_all().await;
    Ok(board.views_on_arrival())
}

/// Sends prices until the venue no longer takes them from this key, which is an error. It uses the newest login in `oracle`.
pub async fn run(settings: Settings, oracle: watch::Receiver<Sender>) -> Result<()> {
    let address = settings.metrics;
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    tracing::info!(metrics = %listener.local_addr()?, markets = settings.markets.len(), "started");
    let board = Arc::new(Board::new(settings));
    let _fetching = fetch::start(&board, fetch::Times::Forever)?;
    let progress = Arc::new(std::sync::Mutex::default());
    tokio::select! {
        end = metrics::serve(listener, board.clone(), progress.clone()) => end,
        end = sending::run(&board, &oracle, progress) => end,
    }
}
