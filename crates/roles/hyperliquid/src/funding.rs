//! What each position has paid in funding, summed from the account's ledger.
//!
//! A link keeps its last sums, so that a call reads only what has happened since.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_types::balance::Cause;
use tidewater_types::query::PositionView;
use tidewater_types::query::past::{Cursor, Lines, Page, PastFill, Row, Span};
use tidewater_types::units::format_micros;
use tidewater_types::{Height, MarketId};
use tokio::time::Instant;

use crate::accounts::Account;
use crate::failure::Result;
use crate::lock;
use crate::pages::{back_from, end_of, pages};
use crate::positions::{Positions, bought};

/// Most calls find few new rows.
const FIRST_ROWS: u16 = 16;
/// Sums that lack some history are made again after this long, since that may have been repaired.
const INCOMPLETE_FOR: Duration = Duration::from_secs(60);

/// Negative if the position has received.
#[derive(Clone, Copy, Default, PartialEq)]
struct Paid {
    all_time: i128,
    since_open: i128,
    since_change: i128,
}

#[derive(Clone, Default)]
pub struct Funding {
    height: Height,
    paid: HashMap<MarketId, Paid>,
    /// When it was found that not all of the history can be read.
    incomplete: Option<Instant>,
}

impl Funding {
    pub fn show(&self, market: MarketId) -> Value {
        let paid = self.paid.get(&market).copied().unwrap_or_default();
        let mut shown = json!({
            "allTime": format_micros(paid.all_time),
            "sinceOpen": format_micros(paid.since_open),
            "sinceChange": format_micros(paid.since_change),
        });
        if self.incomplete.is_some() {
            shown["incomplete"] = true.into();
        }
        shown
    }
}

/// Gives `visit` the rows from the end of block `height` back to `floor`, until it has had enough. Says whether it got
/// all that it wanted.
async fn read_back<T, F: Future<Output = Result<Page<T>>>>(
    (height, floor): (Height, Cursor),
    read: impl Fn(Span) -> F,
    mut visit: impl FnMut(Row<T>) -> bool,
) -> Result<bool> {
    let (first, mut has_enough) = (back_from(height), false);
    let read = |span| read(if span == first { Span { limit: FIRST_ROWS, ..span } } else { span });
    let enough = |rows: &mut Vec<Row<T>>| {
        has_enough = rows.drain(..).any(|row| row.cursor <= floor || visit(row));
        has_enough
    };
    let page = pages(first, read, enough).await?;
    Ok(!page.incomplete && (has_enough || !page.more))
}

impl Account {
    /// Of the positions that were `held` after block `height`.
    pub async fn funding(&self, height: Height, held: Vec<PositionView>) -> Result<Arc<Funding>> {
        // A later epoch may have undone blocks.
        let is_usable = |kept: &Arc<Funding>| {
            kept.height <= height
                && kept.height.epoch() == height.epoch()
                && kept.incomplete.is_none_or(|since| since.elapsed() < INCOMPLETE_FOR)
        };
        let kept =
            lock(&self.link.funding).iter().filter(|it| is_usable(it)).max_by_key(|it| it.height).cloned();
        let funding =
            Arc::new(self.add_funding(kept.as_deref().cloned().unwrap_or_default(), height, held).await?);
        // The older one serves a call that read its view a moment before this one.
        *lock(&self.link.funding) = kept.into_iter().chain([funding.clone()]).collect();
        Ok(funding)
    }

    async fn add_funding(
        &self,
        mut sums: Funding,
        height: Height,
        mut held: Vec<PositionView>,
    ) -> Result<Funding> {
        self.link.channel.catch_up(height).await?;
        let (floor, mut lines) = (end_of(sums.height), Vec::new());
        let read = |span| self.ledger(Lines::Funding, span);
        let mut is_whole = read_back((height, floor), read, |row| {
            if let Cause::Funding { market, .. } = row.item.cause {
                lines.push((row.cursor, market, -row.item.amount.0));
            }
            false
        })
        .await?;
        for &(_, market, paid) in &lines {
            sums.paid.entry(market).or_default().all_time += paid;
        }
        // The fills that last changed and opened each position that has ever paid.
        let (mut changed, mut opened) = (HashMap::new(), HashMap::new());
        held.retain(|it| sums.paid.contains_key(&it.market));
        if !held.is_empty() {
            // No fill from before the first payment matters.
            let floor = lines.last().filter(|_| sums.height == Height(0)).map_or(floor, |first| first.0);
            let mut positions = Positions::of(&held);
            let visit = |Row { cursor, item, .. }: Row<PastFill>| {
                if held.iter().any(|it| it.market == item.market) {
                    let after = positions.add(item.market, -bought(&item));
                    changed.entry(item.market).or_insert(cursor);
                    if (after - bought(&item)).signum() != after.signum() {
                        opened.entry(item.market).or_insert(cursor);
                    }
                }
                opened.len() == held.len()
            };
            is_whole &= read_back((height, floor), |span| self.fills(span), visit).await?;
        }
        for (market, paid) in &mut sums.paid {
            if opened.contains_key(market) {
                paid.since_open = 0;
            }
            if changed.contains_key(market) {
                paid.since_change = 0;
            }
        }
        for (cursor, market, amount) in lines {
            let paid = sums.paid.entry(market).or_default();
            let if_after = |fill: Option<&Cursor>| if fill < Some(&cursor) { amount } else { 0 };
            paid.since_open += if_after(opened.get(&market));
            paid.since_change += if_after(changed.get(&market));
        }
        let incomplete = sums.incomplete.or((!is_whole).then(Instant::now));
        Ok(Funding { height, incomplete, ..sums })
    }
}
