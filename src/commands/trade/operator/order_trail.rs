//! Finds the message that placed an order, and those that traded with it.

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::block::{Block, OrderRef, Record};
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::orders::QuoteSlot;
use tidewater_types::query::past::{Cursor, MOST_ROWS, PastQuery, Span};
use tidewater_types::{AccountId, Action, Effect, Entry, Fate, Height, Key, Rejection};

use super::past::{self, Ran};
use crate::commands::trade::session::Session;

/// A quote is looked for among this many pages of an account's orders.
const MOST_PAGES: usize = 100;

/// The orders that `entry` cancels or replaces. One that it names by a key alone is taken for its sender's.
pub fn named_orders(&Entry { sender, ref action, .. }: &Entry) -> Vec<OrderRef> {
    match action {
        &Action::Cancel { order: key } => vec![OrderRef { sender, key }],
        Action::CancelMany { orders } => orders.to_vec(),
        Action::CancelChains(it) => it.0.orders().collect(),
        _ => action.predecessor().map(|it| OrderRef { sender, key: it.key() }).into_iter().collect(),
    }
}

/// The message that placed an order that `cancel` names. By a key alone, an owner may also name its agent's.
pub async fn placing(session: &Session, order: OrderRef, cancel: &Ran) -> Result<Result<Ran, Fate>> {
    if QuoteSlot::of(order.key).is_some() {
        return Ok(mass_quote(session, order.key, cancel).await?.ok_or(Fate::TooOld));
    }
    let own = past::find(session, order).await?;
    if own.is_err() && order.sender == cancel.entry.sender {
        for ran in past::find_all(session, order.key).await?.0 {
            if let Some(placed) = ran.entry.action.order_or_stop()
                && !matches!(
                    ran.effect,
                    Effect::Rejected(Rejection::NotAuthorised | Rejection::UnknownAccount)
                )
                && session.sender.account(placed.account).await?.owner == order.sender
            {
                return Ok(Ok(ran));
            }
        }
    }
    Ok(own)
}

/// The mass quote that placed `order`, which `cancel` names. The order's key does not say when that was.
async fn mass_quote(session: &Session, order: Key, cancel: &Ran) -> Result<Option<Ran>> {
    let slot = QuoteSlot::of(order).context("it is no quote's key")?;
    for account in accounts_of(session, order, cancel).await? {
        let mut span = Span { after: Some(end_of(cancel.header.height)), newest_first: true, ..whole_page() };
        for _ in 0..MOST_PAGES {
            let page = session.sender.order_history(account, span).await?;
            if let Some(row) = page.rows.iter().find(|row| row.item.name.key == order) {
                let block = session.sender.block(row.cursor.height).await?;
                return Ok(block.known_records().find_map(|record| match record.ok()? {
                    Record::Ran { entry, effect, .. } if slot.key(entry.key) == order => {
                        Some(Ran { entry, effect, header: block.header })
                    }
                    _ => None,
                }));
            }
            let Some(last) = page.rows.last().filter(|_| page.more) else { break };
            span.after = Some(last.cursor);
        }
    }
    Ok(None)
}

/// Where a quote may have rested: the account that a recent record of it names, or else any of the canceller's.
async fn accounts_of(session: &Session, order: Key, cancel: &Ran) -> Result<Vec<AccountId>> {
    let last = cancel.header.height;
    // A key that was made a lifetime ago could have run in all the blocks since.
    let key = Key::new(cancel.header.time.saturating_sub(KEY_LIFETIME_MS), 0);
    let recent = past::listed(session, PastQuery::KeyBlocks { key }).await?.rows;
    let heights = recent.iter().rev().map(|row| row.cursor.height).filter(|&height| height <= last);
    let mut blocks = Box::pin(past::blocks(session, heights));
    while let Some(block) = blocks.try_next().await? {
        for record in block.iter().flat_map(Block::known_records) {
            let account = match record? {
                Record::Ran { entry, account, .. } if entry == cancel.entry => account,
                Record::Fill(fill) if fill.maker.order.is_some_and(|it| it.key == order) => {
                    Some(fill.maker.account)
                }
                Record::Removed { order: name, account, .. } if name.key == order => Some(account),
                Record::Quoted(quoted) if quoted.name.key == order => Some(quoted.order.account),
                _ => None,
            };
            if let Some(account) = account {
                return Ok(vec![account]);
            }
        }
    }
    Ok(match session.admin(AdminQuery::Sender { sender: cancel.entry.sender }).await? {
        Some(AdminAnswer::Sender(view)) => view.accounts,
        _ => Vec::new(),
    })
}

/// What traded with a resting order.
#[derive(Default)]
pub struct Takes {
    pub orders: Vec<OrderRef>,
    /// The blocks in which a liquidation did, which has no key.
    pub liquidations: Vec<Height>,
    /// Some of the blocks in between are not kept.
    pub incomplete: bool,
}

/// From when `placed` put `order` on the book, to the end of block `last`.
pub async fn takes(session: &Session, order: Key, placed: &Ran, last: Height) -> Result<Takes> {
    let (mut takes, action) = (Takes::default(), &placed.entry.action);
    let account = if let Action::Quote(ladder) = action {
        Some(ladder.account)
    } else {
        action.order_or_stop().map(|it| it.account)
    };
    let Some(account) = account else { return Ok(takes) };
    let name = OrderRef { sender: placed.entry.sender, key: order };
    let mut span = Span { after: Some(end_of(last)), newest_first: true, ..whole_page() };
    loop {
        let page = session.sender.fill_history(account, span).await?;
        let since = page.rows.iter().take_while(|row| row.cursor.height >= placed.header.height);
        for row in since.clone().filter(|row| row.item.is_maker && row.item.order == Some(name)) {
            let block = session.sender.block(row.cursor.height).await?;
            match block.records_if_known().nth(row.cursor.place as usize).transpose()?.flatten() {
                Some(Record::Fill(fill)) if let Some(taker) = fill.taker.order => takes.orders.push(taker),
                _ => takes.liquidations.push(row.cursor.height),
            }
        }
        let is_past = since.count() < page.rows.len();
        takes.incomplete |= page.incomplete && !is_past;
        match page.rows.last() {
            Some(row) if page.more && !is_past => span.after = Some(row.cursor),
            _ => break,
        }
    }
    takes.orders.reverse();
    takes.liquidations.reverse();
    Ok(takes)
}

fn end_of(height: Height) -> Cursor {
    Cursor { height, place: u32::MAX }
}

fn whole_page() -> Span {
    Span { limit: MOST_ROWS, ..Span::default() }
}
