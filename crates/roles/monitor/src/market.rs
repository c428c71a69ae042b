//! What the page reads as a client of the venue: a book, its trades and the newest blocks.

use anyhow::{Context, Result};
use serde::Serialize;
use tidewater_client::Sender;
use tidewater_types::balance::FillKind;
use tidewater_types::query::FullMarket;
use tidewater_types::query::market::Trade;
use tidewater_types::query::past::{Row, Span};
use tidewater_types::{Height, Price, Side};

const DEPTH: u16 = 8;
const TRADES: u16 = 8;
const BLOCKS: u64 = 8;

#[derive(Serialize)]
pub(crate) struct MarketPanel {
    symbols: Vec<String>,
    halted: Vec<String>,
    stale: Vec<String>,
    reduce_only: Vec<String>,
    delisted: Vec<String>,
    symbol: String,
    mark: String,
    /// Price and size, from the best outwards.
    bids: Vec<[String; 2]>,
    asks: Vec<[String; 2]>,
    /// The newest first, as are the blocks. `None` while the venue cannot list them.
    trades: Option<Vec<TradeRow>>,
    blocks: Vec<BlockRow>,
}

#[derive(Serialize)]
struct TradeRow {
    height: Height,
    taker_buys: bool,
    /// Why the venue made it, if no order did.
    forced: Option<&'static str>,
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
pub(crate) async fn read(reader: &Sender, symbol: &str) -> Result<MarketPanel> {
    let markets = reader.full_markets().await?;
    let market = markets
        .iter()
        .map(|it| &it.view)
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
    let symbols = |wanted: fn(&FullMarket) -> bool| {
        markets.iter().filter(|it| wanted(it)).map(|it| it.view.spec.symbol.clone()).collect()
    };
    let newest =
        reader.trades(market.id, Span { newest_first: true, limit: TRADES, ..Span::default() }).await;
    let trades = newest.ok().map(|page| {
        let describe = |Row { cursor, item, .. }: Row<Trade>| TradeRow {
            height: cursor.height,
            taker_buys: item.side == Side::Buy,
            forced: match item.kind {
                FillKind::Trade => None,
                FillKind::Liquidation => Some("liquidated"),
                FillKind::Deleveraging => Some("deleveraged"),
                FillKind::Settlement => Some("settled"),
            },
            price: spec.format_price(item.price),
            size: spec.format_lots(item.size.0),
        };
        page.rows.into_iter().map(describe).collect()
    });
    Ok(MarketPanel {
        symbols: symbols(|_| true),
        halted: symbols(|it| it.view.halted && !it.delisted),
        stale: symbols(|it| it.view.stale && !it.view.halted),
        reduce_only: symbols(|it| it.reduce_only && !it.delisted),
        delisted: symbols(|it| it.delisted),
        trades,
        symbol: spec.symbol.clone(),
        mark: spec.format_price(market.mark),
        bids: levels(&book.bids),
        asks: levels(&book.asks),
        blocks,
    })
}
