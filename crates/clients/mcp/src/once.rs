//! Runs each order id at most once, whatever crashes, and however many servers hold the key.
//!
//! The id is the order's label, so the venue's history says whether it has run. But an earlier attempt may still be on
//! its way, from a server that has died. So an attempt takes two adjacent keys, and goes in three steps:
//!
//! 1. Under the first key it cancels the label. That is the *fence*: no order with a smaller key can run any more.
//! 2. It reads the history, which now holds every such order that did run.
//! 3. If there is none, it sends the order under the second key.
//!
//! Of any two attempts, one has both of the smaller keys. Its order either runs before the other's fence, and is then read,
//! or is stopped by it. So at most one runs, whatever the clocks say.
//!
//! The fence would also cancel the order if it rests. Hence the history is read before step 1 too, and a repeated call
//! ends there. journal/mcp.md compares this with a file of keys.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tidewater_client::Client;
use tidewater_types::detail::Detail;
use tidewater_types::label::Label;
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
        let _turn = agent.turns.take(id.label()).await;
        let (fence, order) = adjacent_keys(agent.sender.client());
        Self { id, fence, order, _turn }
    }

    pub fn id(&self) -> OrderId {
        self.id
    }

    /// Call only once [`look_up`] has found nothing. `order` must have the id as its label.
    pub async fn run(self, agent: &Agent, account: AccountId, order: Action) -> Result<Ran, Trouble> {
        let (sender, fence) = (&agent.sender, Action::CancelLabelled(self.id.label().into()));
        if let Effect::Rejected(rejection) = sender.submit_under(self.fence, fence).await.await?.effect {
            return Err(rejection.into());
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

/// The order that ran under this id. One that a cancel or a fence stopped on its way does not count.
pub async fn look_up(agent: &Agent, account: AccountId, id: OrderId) -> Result<Option<FullOrder>, Trouble> {
    let (which, mut span) =
        (Which::Labelled { sender: agent.sender.id(), label: id.label() }, Span::default());
    loop {
        let answer = agent.sender.query(Query::Past(PastQuery::FullOrders { account, which, span })).await?;
        let page = take!(answer, Answer::Past(PastAnswer::FullOrders(page)) => page);
        let stopped = OrderStatus::Rejected(Rejection::CancelledFirst);
        let found = page.rows.iter().map(|row| row.item).find(|it| it.order.status != stopped);
        if found.is_some() || !page.more {
            return Ok(found);
        }
        span.after = page.rows.last().map(|row| row.cursor).or(span.after);
    }
}
