//! Cancels a [chain](crate::chains) with one `CancelMany`, under the caller's key.
//!
//! A [divider](tidewater_types::chain_cancel) parts the earlier orders from what the caller asked for. From rules 7 on, the
//! venue gives that message the outcome of the caller's own action, and takes a copy of that action for a retry.
//!
//! Before `finalize` it is a `CancelMany` like any other. It is then `Swept`, a copy of the caller's action is a reuse of its
//! key, and it misses an agent's order whose sender the client does not know.

use std::time::Duration;

use futures_util::future::join_all;
use tidewater_types::block::OrderRef;
use tidewater_types::chain_cancel::DIVIDER;
use tidewater_types::orders::MAX_CANCELS;
use tidewater_types::{Action, Effect, Entry, Fate, Key, Outcome, Refusal, Rejection, Size};
use tokio::time::{Instant, sleep_until};

use crate::backoff::Backoff;
use crate::chains::Earlier;
use crate::fate::{Explained, Tracker, may_pass};
use crate::{Failure, Sender};

const STOPPED_EARLY: Effect = Effect::Cancelled { market: None, size: Size(0) };
const GONE: Effect = Effect::Rejected(Rejection::OrderGone);

struct ChainCancel {
    sender: Sender,
    /// What the caller sent.
    asked: Entry,
    earlier: Earlier,
    /// These go first, under keys of their own. There are none unless there are too many names.
    overflow: Vec<Action>,
    /// This has the caller's key.
    last: Action,
    /// The orders that the overflow has removed.
    swept: u32,
}

fn has_worked(effect: Effect) -> bool {
    matches!(effect, Effect::Swept { .. } | Effect::Cancelled { .. } | GONE)
}

/// The overflow and the last message.
fn messages(asked: &Entry, earlier: &Earlier) -> (Vec<Action>, Action) {
    let named: Vec<OrderRef> = match (&asked.action, earlier.links.first()) {
        (&Action::Cancel { order: key }, Some(link)) => {
            [DIVIDER.sender, link.facts.sender].map(|sender| OrderRef { sender, key }).to_vec()
        }
        (Action::CancelMany { orders }, Some(_)) if orders.len() <= MAX_CANCELS => {
            [&[DIVIDER], &orders[..]].concat()
        }
        _ => return (Vec::new(), asked.action.clone()),
    };
    let naming =
        |earlier: &[OrderRef], named: &[OrderRef]| Action::CancelMany { orders: [earlier, named].concat() };
    let (fitting, rest) =
        earlier.orders.split_at(earlier.orders.len().min(MAX_CANCELS.saturating_sub(named.len())));
    let last = if fitting.is_empty() { asked.action.clone() } else { naming(fitting, &named) };
    (rest.chunks(MAX_CANCELS - 1).map(|it| naming(it, &[DIVIDER])).collect(), last)
}

/// Sends its first copy at once.
pub fn cancel_chains(
    sender: &Sender,
    asked: Entry,
    is_resent: bool,
    earlier: Earlier,
) -> impl Future<Output = Result<Explained, Failure>> + use<> {
    let ((overflow, last), key) = (messages(&asked, &earlier), asked.key);
    let mut cancel =
        ChainCancel { sender: sender.without_switch(), asked, earlier, overflow, last, swept: 0 };
    let sent = cancel.overflow.is_empty().then(|| cancel.track(cancel.last.clone(), key, is_resent));
    async move {
        let sent = match sent {
            Some(sent) => sent,
            None => cancel.send(Some(key), is_resent).await?.1,
        };
        let mut outcome = cancel.settle(sent).await?;
        if let Effect::Swept { orders } = &mut outcome.effect {
            *orders += cancel.swept;
        }
        if !matches!(outcome.effect, Effect::Rejected(_)) {
            cancel.earlier.free_links();
        }
        Ok((outcome, Vec::new()))
    }
}

impl ChainCancel {
    async fn settle(&mut self, mut sent: Tracker) -> Result<Outcome, Failure> {
        let (mut outcome, is_reused) = match sent.settle().await {
            Ok((outcome, _)) => (outcome, false),
            Err(Failure::KeyReused) => (self.recall().await?, true),
            // Another of the messages has run.
            Err(_) if !self.overflow.is_empty() => return Err(Failure::Unknown),
            Err(failure) => return Err(failure),
        };
        if !has_worked(outcome.effect) {
            return Ok(outcome);
        }
        let (mut key, mut effect) = (self.asked.key, outcome.effect);
        // The copy that ran may be from a client that knew less of the chain.
        if is_reused || !self.earlier.orders.is_empty() && !sent.ran_own_copy {
            (key, sent) = self.send(None, false).await?;
            let again = sent.settle().await.ok().map(|it| it.0).filter(|it| has_worked(it.effect));
            let again = again.ok_or(Failure::Unknown)?;
            effect = again.effect;
            if is_reused && !matches!(effect, Effect::Swept { orders: 0 } | STOPPED_EARLY | GONE) {
                outcome = again;
            }
        }
        self.end_agents_orders(key, effect).await.then_some(outcome).ok_or(Failure::Unknown)
    }

    fn track(&self, action: Action, key: Key, is_resent: bool) -> Tracker {
        Tracker::new(self.sender.clone(), Entry { sender: self.asked.sender, key, action }, is_resent, None)
            .start()
    }

    /// Sends the last message, once the others have run.
    async fn send(&mut self, key: Option<Key>, is_resent: bool) -> Result<(Key, Tracker), Failure> {
        for action in &self.overflow {
            let Some(Effect::Swept { orders }) = self.insist(action.clone()).await else {
                return Err(Failure::Unknown);
            };
            self.swept += orders;
        }
        let key = key.unwrap_or_else(|| self.sender.client().fresh_key());
        Ok((key, self.track(self.last.clone(), key, is_resent)))
    }

    /// Sends a cancel of the client's own. It can do no harm twice, so a new key follows a failure.
    async fn insist(&self, action: Action) -> Option<Effect> {
        let client = self.sender.client();
        let (give_up, mut backoff) = (Instant::now() + client.link.options.patience, Backoff::new());
        loop {
            let asked_ms = match self.track(action.clone(), client.fresh_key(), false).settle().await {
                Ok((outcome, _)) => return Some(outcome.effect),
                Err(Failure::Refused(Refusal::Throttled { retry_after_ms, .. })) => retry_after_ms,
                Err(Failure::Refused(refusal)) if !may_pass(&refusal) => return None,
                Err(_) => 0,
            };
            let due = Instant::now() + Duration::from_millis(asked_ms.into()) + backoff.next_wait();
            if due >= give_up {
                return None;
            }
            sleep_until(due).await;
        }
    }

    /// The key's outcome, if it may have run as this cancel before `finalize`. Nothing says which orders that named, so it is
    /// believed only if a new key finds nothing left to cancel.
    async fn recall(&self) -> Result<Outcome, Failure> {
        match self.sender.fate(self.asked.key).await {
            Ok(Fate::Ran { outcome, content })
                if matches!(outcome.effect, Effect::Swept { .. })
                    || content == self.asked.action.fingerprint() =>
            {
                Ok(outcome)
            }
            Ok(Fate::Ran { .. } | Fate::Committed { .. }) => Err(Failure::KeyReused),
            _ => Err(Failure::Unknown),
        }
    }

    /// An owner's chain may begin with an agent's order. Before `finalize`, only a plain cancel finds it.
    async fn end_agents_orders(&self, key: Key, effect: Effect) -> bool {
        if self.earlier.maybe_agents().next().is_none()
            || self.overflow.is_empty() && self.ran_whole(key, effect).await
        {
            return true;
        }
        let cancels = self.earlier.maybe_agents().map(|order| self.insist(Action::Cancel { order }));
        join_all(cancels).await.into_iter().all(|effect| effect.is_some_and(has_worked))
    }

    /// Whether the last message ran under rules 7. One more copy of its key can do nothing but show that.
    async fn ran_whole(&self, key: Key, effect: Effect) -> bool {
        match self.asked.action {
            Action::Cancel { .. } => !matches!(effect, Effect::Swept { .. }),
            _ => self.track(self.asked.action.clone(), key, false).settle().await.is_ok(),
        }
    }
}
