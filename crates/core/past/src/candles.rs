//! Candles. Each market has them by the minute, the hour and the day, and other lengths are joined from those.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::balance::FillKind;
use tidewater_types::query::market::{Candle, MINUTE_MS, Trade};
use tidewater_types::query::past::Row;
use tidewater_types::{MarketId, UnixMillis};

use crate::lists::{List, Lists, Spot, spot};

pub const HOUR_MS: u64 = 60 * MINUTE_MS;
pub const DAY_MS: u64 = 24 * HOUR_MS;
const LENGTHS_MS: [u64; 3] = [MINUTE_MS, HOUR_MS, DAY_MS];

pub fn floor(time: UnixMillis, length_ms: u64) -> UnixMillis {
    time - time % length_ms
}

/// The longest kept length of which `length_ms` is a multiple.
pub fn part_of(length_ms: u64) -> u64 {
    LENGTHS_MS.into_iter().rfind(|&part_ms| length_ms.is_multiple_of(part_ms)).unwrap_or(MINUTE_MS)
}

fn list(market: MarketId, length_ms: u64) -> List {
    List::Candles(market, (length_ms / MINUTE_MS) as u32)
}

/// Each market's newest candle of each length, with the spot of its first trade. The others are in the lists.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Candles(BTreeMap<MarketId, [(Spot, Candle); 3]>);

impl Candles {
    pub fn markets(&self) -> impl Iterator<Item = MarketId> {
        self.0.keys().copied()
    }

    /// No kept candle spans a set-back of the clock, the last of which was at block `run_start`.
    pub fn add(
        &mut self,
        lists: &mut Lists,
        &Row { cursor, time, item: trade }: &Row<Trade>,
        run_start: u64,
    ) {
        if !matches!(trade.kind, FillKind::Trade | FillKind::Liquidation) {
            return;
        }
        let fresh = LENGTHS_MS.map(|length_ms| {
            (spot(cursor), Candle::of_trade(floor(time, length_ms), trade.price, trade.size))
        });
        let Some(newest) = self.0.get_mut(&trade.market) else {
            self.0.insert(trade.market, fresh);
            return;
        };
        for ((newest, fresh), length_ms) in newest.iter_mut().zip(fresh).zip(LENGTHS_MS) {
            if newest.1.start == fresh.1.start && newest.0 >= (run_start, 0) {
                newest.1.extend(&fresh.1);
            } else {
                lists.push(list(trade.market, length_ms), newest.0, newest);
                *newest = fresh;
            }
        }
    }

    /// The last `limit` candles of a kept length that began within `spots`, oldest first.
    pub fn last(
        &self,
        lists: &Lists,
        (market, length_ms): (MarketId, u64),
        spots: &Range<Spot>,
        limit: usize,
    ) -> io::Result<Vec<Candle>> {
        let newest = self.0.get(&market).into_iter().flatten().zip(LENGTHS_MS);
        let newest = newest.filter(|&((spot, _), of)| of == length_ms && spots.contains(spot));
        let older = lists.rows::<(Spot, Candle)>(list(market, length_ms), spots, true, limit)?;
        let mut candles: Vec<_> =
            newest.map(|(&row, _)| row).chain(older).take(limit).map(|(_, candle)| candle).collect();
        candles.reverse();
        Ok(candles)
    }
}

/// Joins the parts that `start_of` gives the same start, and sorts them by that. They come in the order of their
/// trades, in which a period may recur after a set-back.
pub fn join(parts: Vec<Candle>, start_of: impl Fn(UnixMillis) -> UnixMillis) -> Vec<Candle> {
    let mut joined = BTreeMap::<_, Candle>::new();
    for part in parts {
        let start = start_of(part.start);
        joined.entry(start).and_modify(|candle| candle.extend(&part)).or_insert(Candle { start, ..part });
    }
    joined.into_values().collect()
}
