//! Finds the orders of a cancel that names none: one by label, a cancel-all, a revocation or a mass quote.

use anyhow::Result;
use futures_util::TryStreamExt;
use tidewater_types::block::{Block, OrderRef, Record, Removal};
use tidewater_types::label::Label;
use tidewater_types::orders::QuoteSlot;
use tidewater_types::query::past::PastQuery;
use tidewater_types::{AccountId, Action, Effect, MarketId, Rejection, SenderId};

use super::order_trail;
use super::past::{self, Ran};
use crate::commands::trade::session::Session;

/// Each takes several queries.
const MOST_ORDERS: usize = 500;

#[derive(Default)]
pub struct Reached {
    pub orders: Vec<OrderRef>,
    /// What is left out.
    pub notes: Vec<String>,
}

/// The resting orders that a message is meant for. `None` means any.
#[derive(Default)]
pub struct Scope {
    sender: Option<SenderId>,
    account: Option<AccountId>,
    market: Option<MarketId>,
    pub label: Option<Label>,
    only_quotes: bool,
}

/// Those in its scope that traded while it was on its way, and then those that it ended.
pub async fn orders(session: &Session, cancel: &Ran) -> Result<Reached> {
    let mut reached = Reached::default();
    let Some(scope) = scope(session, cancel).await? else { return Ok(reached) };
    // A sender that has ceased to be a supervisor may have ended others' orders.
    let wide = Scope { sender: scope.sender.filter(|_| scope.account.is_none()), ..scope };
    let (key, last) = (cancel.entry.key, cancel.header.height);
    let listed = past::listed(session, PastQuery::KeyBlocks { key }).await?;
    let on_its_way = listed.rows.iter().filter(|row| row.time >= key.created() && row.cursor.height < last);
    let mut blocks = Box::pin(past::blocks(session, on_its_way.map(|row| row.cursor.height).chain([last])));
    let (mut traded, mut ended, mut swept, mut incomplete) = (Vec::new(), Vec::new(), 0, listed.incomplete);
    while let Some(block) = blocks.try_next().await? {
        incomplete |= block.is_none();
        (ended, swept) = (Vec::new(), 0);
        // What a message ends is recorded between the outcome before and its own.
        for record in block.iter().flat_map(Block::records) {
            match record? {
                Record::Ran { entry, .. } if entry == cancel.entry => break,
                Record::Ran { .. } => (ended, swept) = (Vec::new(), 0),
                Record::Fill(fill) => traded
                    .extend(fill.maker.order.filter(|&it| scope.covers(it, fill.maker.account, fill.market))),
                Record::Removed { order, account, market, cause, .. } if may_cause(cancel, cause) => {
                    ended.extend(wide.covers(order, account, market).then_some(order))
                }
                Record::Sweep(sweep) if may_cause(cancel, sweep.cause) => swept = sweep.pending as usize,
                _ => {}
            }
        }
    }
    traded.sort_unstable();
    traded.dedup();
    ended.retain(|it| traded.binary_search(it).is_err());
    for order in traded {
        if may_have_label(session, order, scope.label, cancel).await? {
            reached.orders.push(order);
        }
    }
    reached.orders.extend(ended);
    if swept > 0 || reached.orders.len() > MOST_ORDERS {
        reached.notes.push(
            "It reached too many orders to show all. Those that traded while it was on its way come first."
                .into(),
        );
    }
    reached.orders.truncate(MOST_ORDERS);
    reached.notes.extend(incomplete.then(|| "Some blocks are not kept, so orders may be missing.".into()));
    Ok(reached)
}

fn may_cause(cancel: &Ran, removal: Removal) -> bool {
    matches!(
        (&cancel.entry.action, removal),
        (Action::CancelAll { .. }, Removal::CancelAll)
            | (Action::Revoke { .. } | Action::RevokeAndClose(_), Removal::Revoked)
            | (Action::CancelLabelled(_) | Action::Quote(_), Removal::Cancelled)
            | (Action::Quote(_), Removal::Replaced { .. })
    )
}

pub async fn scope(session: &Session, Ran { entry, effect, .. }: &Ran) -> Result<Option<Scope>> {
    let own = Scope { sender: Some(entry.sender), ..Scope::default() };
    Ok(Some(match entry.action {
        _ if matches!(effect, Effect::Rejected(Rejection::NotAuthorised | Rejection::UnknownAccount)) => {
            return Ok(None);
        }
        Action::CancelLabelled(ref label) => Scope { label: Some(**label), ..own },
        Action::Quote(ref it) => {
            Scope { account: Some(it.account), market: Some(it.market), only_quotes: true, ..own }
        }
        ref it if let Some((account, agent)) = it.revocation() => {
            Scope { sender: Some(agent), account: Some(account), ..own }
        }
        Action::CancelAll { account: None, market, .. } => Scope { market, ..own },
        Action::CancelAll { account: account @ Some(id), market, agent } => {
            let it = session.sender.full_account(id).await?;
            let reaches_all = [SenderId::OPERATOR, it.view.owner]
                .iter()
                .chain(&it.supervisors)
                .any(|&it| it == entry.sender);
            Scope { sender: if reaches_all { agent } else { agent.or(own.sender) }, account, market, ..own }
        }
        _ => return Ok(None),
    }))
}

impl Scope {
    /// But for its label, which the records of fills and removals lack.
    pub fn covers(&self, order: OrderRef, account: AccountId, market: MarketId) -> bool {
        self.sender.is_none_or(|it| it == order.sender)
            && self.account.is_none_or(|it| it == account)
            && self.market.is_none_or(|it| it == market)
            && (!self.only_quotes || QuoteSlot::of(order.key).is_some())
    }
}

/// True also for an order whose own block is not kept.
pub async fn may_have_label(
    session: &Session,
    name: OrderRef,
    wanted: Option<Label>,
    cancel: &Ran,
) -> Result<bool> {
    let Some(wanted) = wanted else { return Ok(true) };
    let Ok(placed) = order_trail::placing(session, name, cancel).await? else { return Ok(true) };
    let block = session.sender.block(placed.header.height).await?;
    Ok(block.known_records().any(
        |it| matches!(it, Ok(Record::Labelled { order, label, .. }) if (order, label) == (name, wanted)),
    ))
}
