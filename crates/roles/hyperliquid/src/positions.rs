//! The position that each fill started from, which no block records.
//!
//! Only fills move a position. So it was what it is now, less all the fills since. That needs no history from before
//! the fill, which may have been discarded.

use std::collections::{BTreeMap, HashMap};

use tidewater_types::MarketId;
use tidewater_types::query::PositionView;
use tidewater_types::query::past::{Cursor, PastFill, Row, Span};

use crate::accounts::Account;
use crate::failure::{Failure, Result};
use crate::fills::FillRow;
use crate::pages::{oldest_first, pages};

/// Lots by market. Negative is short.
#[derive(Clone, Default)]
pub struct Positions(HashMap<MarketId, i64>);

pub fn bought(fill: &PastFill) -> i64 {
    fill.side.sign() * i64::from(fill.size.0)
}

impl Positions {
    pub fn of(views: &[PositionView]) -> Self {
        Self(views.iter().map(|held| (held.market, held.size)).collect())
    }

    /// Returns what it held before.
    pub fn add(&mut self, market: MarketId, lots: i64) -> i64 {
        let held = self.0.entry(market).or_default();
        std::mem::replace(held, *held + lots)
    }

    /// Goes on through the account's next fills, oldest first.
    pub fn through(mut self, fills: &[FillRow]) -> Starts {
        let start = |row: &FillRow| (row.cursor, self.add(row.item.0.market, bought(&row.item.0)));
        Starts { before: fills.iter().map(start).collect(), after: self }
    }
}

pub struct Starts {
    /// The position before each fill. An account never trades with itself, so a cursor has one.
    pub before: BTreeMap<Cursor, i64>,
    /// The positions after the newest of them.
    pub after: Positions,
}

impl Account {
    /// `None` if some of the fills since were not kept, or they are too many to read.
    pub async fn starts_of(&self, fills: &[FillRow]) -> Result<Option<Starts>> {
        let (Some(first), Some(last)) =
            (fills.iter().min_by_key(|row| row.cursor), fills.iter().map(|row| row.cursor).max())
        else {
            return Ok(None);
        };
        self.link.channel.catch_up(last.height).await?;
        let view = self.view().await?;
        if view.height < last.height {
            return Err(Failure::unavailable());
        }
        self.link.channel.catch_up(view.height).await?;
        // Fills that follow the last of these are undone as they are read.
        let (mut after, mut is_present) = (Positions::of(&view.positions), false);
        let mut between = vec![Row { cursor: first.cursor, time: first.time, item: first.item.0 }];
        let take = |rows: &mut Vec<Row<PastFill>>| {
            for row in rows.drain(..) {
                if row.cursor.height > view.height {
                    is_present = true;
                } else if row.cursor > last {
                    after.add(row.item.market, -bought(&row.item));
                } else {
                    between.push(row);
                }
            }
            is_present
        };
        let read = pages(Span { after: Some(first.cursor), ..oldest_first() }, |span| self.fills(span), take)
            .await?;
        if read.incomplete || read.more && !is_present {
            return Ok(None);
        }
        let mut held = after.clone();
        let start = |row: &Row<PastFill>| {
            let lots = bought(&row.item);
            (row.cursor, held.add(row.item.market, -lots) - lots)
        };
        Ok(Some(Starts { before: between.iter().rev().map(start).collect(), after }))
    }
}
