//! What the page reads as a client of the venue: a book and the newest blocks.

use anyhow::{Context, Result};
use serde::Serialize;
use tidewater_client::Sender;
use tidewater_types::{Height, Price};

const DEPTH: u16 = 8;
const BLOCKS: u64 = 8;

#[derive(Serialize)]
pub(crate) struct MarketPanel {
    symbols: Vec<String>,
    symbol: String,
    mark: String,
    /// Price and size, from the best outwards.
    bids: Vec<[String; 2]>,
    asks: Vec<[String; 2]>,
    /// The newest first.
    blocks: Vec<BlockRow>,
}

#[derive(Serialize)]
struct BlockRow {
    height: Height,
    time_ms: u64,
    executed: u32,
    duplicates: u32,
    state: String,
}

/// For the market `symbol`, or else the first.
pub(crate) async fn read(operator: &Sender, symbol: &str) -> Result<MarketPanel> {
    let markets = operator.markets().await?;
    let market = markets
        .iter()
        .find(|it| it.spec.symbol == symbol)
        .or(markets.first())
        .context("no market is listed")?;
    let (spec, book) = (&market.spec, operator.book(market.id, DEPTH).await?);
    let levels = |side: &[(Price, u64)]| {
        side.iter().map(|&(price, lots)| [spec.format_price(price), spec.format_lots(lots)]).collect()
    };

    let mut blocks = Vec::new();
    for height in (book.height.0.saturating_sub(BLOCKS) + 1..=book.height.0).rev().map(Height) {
        // A node that has just loaded a snapshot has none of the blocks before it.
        let Ok(header) = operator.header(Some(height)).await else { break };
        let (executed, duplicates) = (header.executed, header.duplicates);
        blocks.push(BlockRow {
            height,
            time_ms: header.time,
            executed,
            duplicates,
            state: header.state.to_string(),
        });
    }
    Ok(MarketPanel {
        symbols: markets.iter().map(|market| market.spec.symbol.clone()).collect(),
        symbol: spec.symbol.clone(),
        mark: spec.format_price(market.mark),
        bids: levels(&book.bids),
        asks: levels(&book.asks),
        blocks,
    })
}
