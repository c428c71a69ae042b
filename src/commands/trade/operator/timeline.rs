//! Answers a complaint that gives only an account and a time: lists what ran on the account, and finds the cancels that
//! came after a take had filled their order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use serde::Serialize;
use serde_json::json;
use tidewater_json as json;
use tidewater_types::block::{BlockHeader, Fill, OrderRef, Record};
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::query::past::PastQuery;
use tidewater_types::units::Catalog;
use tidewater_types::{AccountId, Height, Key, Outcome, SenderId, UnixMillis};

use super::past::{self, Ran};
use super::{order_trail, reach};
use crate::commands::trade::history::utc;
use crate::commands::trade::session::{Session, explain};

/// A cancel counts as late if it ran this soon after the fill. No longer stall is recorded.
const LATE_MS: u64 = 5_000;
const MOST_EVENTS: usize = 200;
/// Each takes several queries.
const MOST_LATE_CANCELS: usize = 20;

pub struct Timeline {
    pub events: Nearest<Event>,
    pub late_cancels: Nearest<LateCancel>,
    /// What is left out.
    pub notes: BTreeSet<&'static str>,
}

/// Keeps so many items, of those that are nearest to a time.
pub struct Nearest<T> {
    time: UnixMillis,
    most: usize,
    added: usize,
    /// By distance, and then in the order of adding.
    items: BTreeMap<(u64, usize), T>,
}

impl<T> Nearest<T> {
    fn new(time: UnixMillis, most: usize) -> Self {
        Self { time, most, added: 0, items: BTreeMap::new() }
    }

    /// Returns whether any item had to go.
    fn add(&mut self, time: UnixMillis, item: T) -> bool {
        self.added += 1;
        self.items.insert((time.abs_diff(self.time), self.added), item);
        self.items.len() > self.most && self.items.pop_last().is_some()
    }

    pub fn in_order(self) -> Vec<T> {
        BTreeMap::from_iter(self.items.into_iter().map(|((_, place), item)| (place, item)))
            .into_values()
            .collect()
    }
}

/// A message of the account's, or a fill of one of its resting orders.
#[derive(Serialize)]
pub struct Event {
    pub height: u64,
    pub sealed: String,
    /// For a fill, those of the take. A liquidation has none.
    pub sender: Option<SenderId>,
    pub key: Option<json::Key>,
    pub what: String,
}

pub struct LateCancel {
    pub cancel: Ran,
    pub order: OrderRef,
    pub take: OrderRef,
}

/// `times` are those at which blocks were sealed.
pub async fn read(
    session: &Session,
    catalog: &Catalog,
    account: AccountId,
    times: RangeInclusive<UnixMillis>,
) -> Result<Timeline> {
    let view = session.sender.full_account(account).await.with_context(|| format!("account {account}"))?;
    let middle = times.start().midpoint(*times.end());
    let mut timeline = Timeline {
        events: Nearest::new(middle, MOST_EVENTS),
        late_cancels: Nearest::new(middle, MOST_LATE_CANCELS),
        notes: BTreeSet::new(),
    };
    let heights = timeline.heights(session, *times.start()..=times.end().saturating_add(LATE_MS)).await?;
    // A cancel that finds nothing names no account, so it is known by its sender.
    let mut senders = BTreeSet::from_iter(view.supervisors.iter().copied().chain([view.view.owner]));
    let mut fills: Vec<(Fill, UnixMillis)> = Vec::new();
    let mut blocks = Box::pin(past::blocks(session, heights.into_iter()));
    while let Some(block) = blocks.try_next().await? {
        let Some(block) = block else {
            timeline.notes.insert(NOT_KEPT);
            continue;
        };
        let (header, is_shown) = (block.header, times.contains(&block.header.time));
        fills.retain(|&(_, time)| header.time <= time + LATE_MS);
        if header.time > *times.end() && fills.is_empty() {
            break;
        }
        for record in block.known_records() {
            match record? {
                Record::Fill(fill) if fill.maker.account == account && is_shown => {
                    senders.extend(fill.maker.order.map(|it| it.sender));
                    fills.push((fill, header.time));
                    timeline.add(&header, fill.taker.order, describe_fill(&fill, catalog)?);
                }
                Record::Ran { entry, account: its, effect }
                    if its.map_or(senders.contains(&entry.sender), |it| it == account) =>
                {
                    senders.extend(Some(entry.sender).filter(|it| !it.reads_all()));
                    let ran = Ran { entry, effect, header };
                    if is_shown {
                        let name = OrderRef { sender: ran.entry.sender, key: ran.entry.key };
                        timeline.add(&header, Some(name), describe_message(&ran, catalog)?);
                    }
                    timeline.match_fills(session, &ran, &mut fills).await?;
                }
                _ => {}
            }
        }
    }
    Ok(timeline)
}

const NOT_KEPT: &str = "Some blocks of that time are not kept, so messages may be missing.";

impl Timeline {
    /// The venue lists the blocks in which a key could have run, so this asks about keys that are a lifetime apart.
    async fn heights(
        &mut self,
        session: &Session,
        times: RangeInclusive<UnixMillis>,
    ) -> Result<BTreeSet<Height>> {
        let (mut heights, newest) = (BTreeSet::new(), session.sender.header(None).await?.time);
        for time in (*times.start()..=newest.min(*times.end())).step_by(KEY_LIFETIME_MS as usize) {
            let page = past::listed(session, PastQuery::KeyBlocks { key: Key::new(time, 0) }).await?;
            self.notes.extend(page.incomplete.then_some(NOT_KEPT));
            heights.extend(
                page.rows.iter().filter(|row| times.contains(&row.time)).map(|row| row.cursor.height),
            );
        }
        Ok(heights)
    }

    fn add(&mut self, block: &BlockHeader, name: Option<OrderRef>, what: String) {
        let (sender, key) = name.map(|it| (it.sender, json::Key(it.key))).unzip();
        if self
            .events
            .add(block.time, Event { height: block.height.0, sealed: utc(block.time), sender, key, what })
        {
            self.notes.insert("More happened than is listed. These are the events nearest to that time.");
        }
    }

    /// Takes out the earlier fills of orders that `cancel` was meant for.
    async fn match_fills(
        &mut self,
        session: &Session,
        cancel: &Ran,
        fills: &mut Vec<(Fill, UnixMillis)>,
    ) -> Result<()> {
        if fills.is_empty() {
            return Ok(());
        }
        let named = order_trail::named_orders(&cancel.entry);
        let scope = reach::scope(session, cancel).await?;
        for (fill, time) in std::mem::take(fills) {
            let Some((order, take)) = fill.maker.order.zip(fill.taker.order) else { continue };
            // An owner may name its agent's order by the key alone. One that names no order was late only if it was on its way.
            let is_meant = named.iter().any(|it| it.key == order.key)
                || cancel.entry.key.created() <= time
                    && scope.as_ref().is_some_and(|it| it.covers(order, fill.maker.account, fill.market))
                    && reach::may_have_label(session, order, scope.as_ref().and_then(|it| it.label), cancel)
                        .await?;
            if !is_meant {
                fills.push((fill, time));
            } else if self.late_cancels.add(time, LateCancel { cancel: cancel.clone(), order, take }) {
                self.notes
                    .insert("More cancels were late than are shown. These are the nearest to that time.");
            }
        }
        Ok(())
    }
}

fn describe_fill(fill: &Fill, catalog: &Catalog) -> Result<String> {
    let spec = catalog.spec(fill.market)?;
    let order = fill.maker.order.map_or("its position".to_owned(), |it| format!("order {}", it.key));
    let (size, price) = (spec.format_lots(fill.size.0), spec.format_price(fill.price));
    Ok(format!("took {size} {} at {price} from {order}", spec.symbol))
}

fn describe_message(Ran { entry, effect, header }: &Ran, catalog: &Catalog) -> Result<String> {
    let action = json!(json::Action::describe(&entry.action, catalog).ok());
    let outcome = json::Outcome::describe(Outcome { height: header.height, effect: *effect }, catalog)?;
    Ok(format!("{}: {}", action["type"].as_str().unwrap_or("a message"), explain(&outcome.effect)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_accounts_list_is_cut_at_both_ends() {
        let mut nearest = Nearest::new(50, 3);
        assert_eq!((0..100).filter(|&time| nearest.add(time, time)).count(), 97);
        assert_eq!(nearest.in_order(), [49, 50, 51]);
    }
}
