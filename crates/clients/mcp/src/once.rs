//! Runs each order id at most once, whatever crashes, and however many servers hold the key.
//!
//! The id is the order's label, so the venue's history says whether it has run. But an earlier attempt may still be on
//! its way, from a server that has died. So an attempt takes two adjacent keys, and goes in three steps:
//!
//! 1. Under the first key it sends a [`Fence`]: no order with that label and a smaller key can run any more.
//! 2. It reads the history, which now holds every such order that did run.
//! 3. If there is none, it sends the order under the second key.
//!
//! Of any two attempts, one has both of the smaller keys. Its order either runs before the other's fence, and is then read,
//! or is stopped by it. So at most one runs, whatever the clocks say.
//!
//! The history is read before step 1 too, so that a repeated call sends nothing. journal/mcp.md compares this with a file of keys.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tidewater_client::Client;
use tidewater_types::detail::Detail;
use tidewater_types::label::{Fence, Label};
use tidewater_types::query::past::{FullOrder, OrderStatus, PastAnswer, PastQuery, Span, Which};
use tidewater_types::query::{Answer, Query};
use tidewater_types::{AccountId, Action, Effect, Key, Rejection};
use tokio::sync::OwnedMutexGuard;

use crate::agent::{Agent, take};
use crate::order::OrderId;
use crate::trouble::Trouble;

/// An attempt that was stopped gives the other this long to finish. Two that were repeated at once would stop each other for ever.
const GIVE_WAY_MS: Range<u64> = 200..1_000;

/// This server's calls with one id take turns, so that none fences off another's order.
#[derive(Default)]
pub struct Turns(Mutex<HashMap<Label, Weak<tokio::sync::Mutex<()>>>>);

impl Turns {
    async fn take(&self, label: Label) -> OwnedMutexGuard<()> {
        let turn = {
            let mut turns = self.0.lock().expect("no holder panics");
            turns.retain(|_, turn| turn.strong_count() > 0);
            let turn = turns.get(&label).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert(label, Arc::downgrade(&turn));
            turn
        };
        turn.lock_owned().await
    }
}

pub enum Ran {
    Now(Effect, Vec<Detail>),
    Before(FullOrder),
}

pub struct Attempt {
    id: OrderId,
    fence: Key,
    order: Key,
    _turn: OwnedMutexGuard<()>,
}

impl Attempt {
    /// Call it first. Keys expire, so the order cannot run long after it was asked for, and a later cancel stops it.
    pub async fn begin(agent: &Agent, id: OrderId) -> Self {
        let (fence, order) = adjacent_keys(agent.sender.client());
        // Only now may it wait, or it would be dated after a cancel that came meanwhile.
        Self { id, fence, order, _turn: agent.turns.take(id.label()).await }
    }

    pub fn id(&self) -> OrderId {
        self.id
    }

    /// Call only once [`look_up`] has found nothing. `order` must have the id as its label.
    pub async fn run(self, agent: &Agent, account: AccountId, order: Action) -> Result<Ran, Trouble> {
        let (sender, fence) = (&agent.sender, Fence { account, label: self.id.label() });
        match sender.submit_under(self.fence, fence.into()).await.await?.effect {
            Effect::Rejected(Rejection::NotAuthorised) => return Err(Trouble::no_grant()),
            Effect::Rejected(rejection) => return Err(rejection.into()),
            _ => {}
        }
        if let Some(earlier) = look_up(agent, account, self.id).await? {
            return Ok(Ran::Before(earlier));
        }
        let (outcome, details) = sender.explained(sender.submit_under(self.order, order).await).await?;
        if outcome.effect == Effect::Rejected(Rejection::CancelledFirst) {
            tokio::time::sleep(Duration::from_millis(rand::random_range(GIVE_WAY_MS))).await;
            if let Some(other) = look_up(agent, account, self.id).await? {
                return Ok(Ran::Before(other));
            }
        }
        Ok(Ran::Now(outcome.effect, details))
    }
}

/// A client's keys are adjacent within a millisecond, and far apart otherwise.
fn adjacent_keys(client: &Client) -> (Key, Key) {
    loop {
        let (first, second) = (client.fresh_key(), client.fresh_key());
        if first.as_u128() + 1 == second.as_u128() {
            return (first, second);
        }
    }
}

/// The order that ran under this id, on any account. One that a cancel or a fence stopped on its way does not count.
/// `account` is the one that the key may read now.
pub async fn look_up(agent: &Agent, account: AccountId, id: OrderId) -> Result<Option<FullOrder>, Trouble> {
    let (which, mut span) = (Which::Fenced { sender: agent.sender.id(), label: id.label() }, Span::default());
    let (mut unauthorised, mut is_incomplete) = (None, false);
    loop {
        let answer = agent.sender.query(Query::Past(PastQuery::FullOrders { account, which, span })).await?;
        let page = take!(answer, Answer::Past(PastAnswer::FullOrders(page)) => page);
        for order in page.rows.iter().map(|row| row.item) {
            match order.order.status {
                OrderStatus::Rejected(Rejection::CancelledFirst) => {}
                // Authority is checked before fences are, so this may be an attempt that another has stopped.
                OrderStatus::Rejected(Rejection::NotAuthorised) => _ = unauthorised.get_or_insert(order),
                _ => return Ok(Some(order)),
            }
        }
        is_incomplete |= page.incomplete;
        if !page.more {
            return if is_incomplete { Err(Trouble::incomplete_history()) } else { Ok(unauthorised) };
        }
        span.after = page.rows.last().map(|row| row.cursor).or(span.after);
    }
}
