//! What the page reads as a client of the venue: a book, its trades and the newest blocks.

use anyhow::{Context, Result};
use serde::Serialize;
use tidewater_client::Sender;
use tidewater_types::query::MarketView;
use tidewater_types::{Height, Price, Side};

use crate::tape::Tapes;

const DEPTH: u16 = 8;
const BLOCKS: u64 = 8;

#[derive(Serialize)]
pub(crate) struct MarketPanel {
    symbols: Vec<String>,
    halted: Vec<String>,
    stale: Vec<String>,
    symbol: String,
    mark: String,
    /// Price and size, from the best outwards.
    bids: Vec<[String; 2]>,
    asks: Vec<[String; 2]>,
    /// The newest first, as are the blocks.
    trades: Vec<TradeRow>,
    blocks: Vec<BlockRow>,
}

#[derive(Serialize)]
struct TradeRow {
    height: Height,
    taker_buys: bool,
    price: String,
    size: String,
}

#[derive(Serialize)]
struct BlockRow {
    height: Height,
    time_ms: u64,
    executed: u32,
    duplicates: u32,
    state: String,
}

/// For the market `symbol`, or the first if that is empty.
pub(crate) async fn read(reader: &Sender, tapes: &Tapes, symbol: &str) -> Result<MarketPanel> {
    let markets = reader.markets().await?;
    let market = markets
        .iter()
        .find(|it| symbol.is_empty() || it.spec.symbol == symbol)
        .context(if markets.is_empty() { "no market is listed" } else { "no such market" })?;
    let (spec, book) = (&market.spec, reader.book(market.id, DEPTH).await?);
    let levels = |side: &[(Price, u64)]| {
        side.iter().map(|&(price, lots)| [spec.format_price(price), spec.format_lots(lots)]).collect()
    };

    let mut blocks = Vec::new();
    for height in (book.height.0.saturating_sub(BLOCKS) + 1..=book.height.0).rev().map(Height) {
        // A node that has just loaded a snapshot has none of the blocks before it.
        let Ok(header) = reader.header(Some(height)).await else { break };
        let (executed, duplicates) = (header.executed, header.duplicates);
        blocks.push(BlockRow {
            height,
            time_ms: header.time,
            executed,
            duplicates,
            state: header.state.to_string(),
        });
    }
    let symbols = |wanted: fn(&MarketView) -> bool| {
        markets.iter().filter(|it| wanted(it)).map(|it| it.spec.symbol.clone()).collect()
    };
    let trades =
        tapes.read(reader, market.id, book.height).into_iter().map(|(height, side, price, size)| TradeRow {
            height,
            taker_buys: side == Side::Buy,
            price: spec.format_price(price),
            size: spec.format_lots(size.0),
        });
    Ok(MarketPanel {
        symbols: symbols(|_| true),
        halted: symbols(|market| market.halted),
        stale: symbols(|market| market.stale && !market.halted),
        trades: trades.collect(),
        symbol: spec.symbol.clone(),
        mark: spec.format_price(market.mark),
        bids: levels(&book.bids),
        asks: levels(&book.asks),
        blocks,
    })
}
