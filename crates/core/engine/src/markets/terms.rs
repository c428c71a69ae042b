//! What nearly every message reads of its market, in one cache line.

use tidewater_types::{Price, Side, Size, UnixMillis};

use super::bounds::Bounds;
use super::market::Market;
use crate::limits::{MAX_POSITION_LOTS, ORACLE_STALE_MS};

/// Derived from the market.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct OrderTerms {
    /// Until then [`Market::check_trading`] passes, and any order may open lots.
    pub trades_before: UnixMillis,
    /// The worst price for each side.
    pub band: [Price; 2],
    pub mark: Price,
    pub min_size: Size,
    pub tick_value: i64,
    pub initial: i64,
    /// The most lots that a position may have in no tier.
    pub plain_lots: i64,
    pub bounds: Bounds,
}

const _: () = assert!(size_of::<OrderTerms>() == 64);

impl OrderTerms {
    #[inline(always)]
    pub fn has_tiers(&self) -> bool {
        self.plain_lots < MAX_POSITION_LOTS as i64
    }

    pub fn of(market: &Market) -> Self {
        let last = market.prices.marked_at.saturating_add(ORACLE_STALE_MS);
        Self {
            trades_before: if market.check_trading(last).is_ok() && !market.reduce_only { last } else { 0 },
            band: [Side::Buy, Side::Sell].map(|side| market.limit(side, u32::MAX)),
            mark: market.mark,
            min_size: market.spec.min_size,
            tick_value: market.tick_value as i64,
            initial: market.initial,
            plain_lots: market.tiers.first().map_or(MAX_POSITION_LOTS, |it| it.above) as i64,
            bounds: Bounds::around(market),
        }
    }
}
