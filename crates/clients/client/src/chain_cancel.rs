//! Cancels a [chain](crate::chains) with one `CancelMany`, under the caller's key.
//!
//! That is atomic, so whoever looks the key up learns the fate of the whole chain. The caller still gets the kind of
//! outcome that its own action has.
//!
//! Any client may send the key again, at any later time, and must not contradict the first. So that outcome follows only
//! from what the venue had settled by the cancel's block, and is `Swept` where that is not known.

use std::time::Duration;

use futures_util::future::join_all;
use tidewater_types::block::OrderRef;
use tidewater_types::orders::MAX_CANCELS;
use tidewater_types::{
    AccountId, Action, Effect, Entry, Fate, Height, Key, Outcome, Refusal, Rejection, Size,
};
use tokio::time::{Instant, sleep_until};

use crate::backoff::Backoff;
use crate::chains::{Earlier, cancelled};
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
}

/// Sends its first copy at once.
pub fn cancel_chains(
    sender: &Sender,
    asked: Entry,
    is_resent: bool,
    earlier: Earlier,
) -> impl Future<Output = Result<Explained, Failure>> + use<> {
    let named: Vec<OrderRef> = cancelled(asked.sender, &asked.action).collect();
    let mut overflow = if earlier.orders.is_empty() || named.len() > MAX_CANCELS {
        vec![asked.action.clone()]
    } else {
        let names = [&earlier.orders[..], &named].concat();
        names.rchunks(MAX_CANCELS).rev().map(|it| Action::CancelMany { orders: it.to_vec() }).collect()
    };
    let (last, key) = (overflow.pop().expect("it names an order"), asked.key);
    let cancel = ChainCancel { sender: sender.without_switch(), asked, earlier, overflow, last };
    let sent = cancel.overflow.is_empty().then(|| cancel.track(cancel.last.clone(), Some(key), is_resent));
    async move {
        let outcome = match cancel.run(sent, Some(key), is_resent).await {
            Err(Failure::KeyReused) if is_resent => cancel.recall().await?,
            fate => fate?,
        };
        cancel.end_agents_orders(outcome.effect).await?;
        let effect = cancel.as_plain_cancel(outcome).await.unwrap_or(outcome.effect);
        if !matches!(effect, Effect::Rejected(_)) {
            cancel.earlier.free_links();
        }
        Ok((Outcome { effect, ..outcome }, Vec::new()))
    }
}

impl ChainCancel {
    fn track(&self, action: Action, key: Option<Key>, is_resent: bool) -> Tracker {
        let key = key.unwrap_or_else(|| self.sender.client().fresh_key());
        Tracker::new(self.sender.clone(), Entry { sender: self.asked.sender, key, action }, is_resent, None)
            .start()
    }

    /// Sends a cancel of the client's own. It can do no harm twice, so a new key follows one that came to nothing.
    async fn insist(&self, action: Action) -> Option<Effect> {
        let (give_up, mut backoff) =
            (Instant::now() + self.sender.client().link.options.patience, Backoff::new());
        loop {
            let asked_ms = match self.track(action.clone(), None, false).settle().await {
                Ok((outcome, _)) => return Some(outcome.effect),
                Err(Failure::Refused(Refusal::Throttled { retry_after_ms, .. })) => retry_after_ms,
                Err(Failure::Refused(refusal)) if !may_pass(&refusal) => return None,
                Err(_) => 0,
            };
            let due = Instant::now() + Duration::from_millis(asked_ms.into()) + backoff.next_wait();
            sleep_until(Some(due).filter(|due| *due < give_up)?).await;
        }
    }

    /// `sent` is the last message, if that is already on its way.
    async fn run(
        &self,
        sent: Option<Tracker>,
        key: Option<Key>,
        is_resent: bool,
    ) -> Result<Outcome, Failure> {
        let mut swept = 0;
        for action in &self.overflow {
            let Some(Effect::Swept { orders }) = self.insist(action.clone()).await else {
                return Err(Failure::Unknown);
            };
            swept += orders;
        }
        // Of several messages, another may have run.
        let failed =
            |why| if self.overflow.is_empty() || why == Failure::KeyReused { why } else { Failure::Unknown };
        let last = sent.unwrap_or_else(|| self.track(self.last.clone(), key, is_resent));
        let (mut outcome, _) = last.settle().await.map_err(failed)?;
        if let Effect::Swept { orders } = &mut outcome.effect {
            *orders += swept;
        }
        Ok(outcome)
    }

    /// The key may have run as this cancel, from a client that knew more or less of the chain. Nothing says which orders
    /// that named, so its outcome is believed only if the same cancel, under a new key, finds nothing left.
    async fn recall(&self) -> Result<Outcome, Failure> {
        let first = match self.sender.fate(self.asked.key).await {
            Ok(Fate::Ran { outcome, content })
                if matches!(outcome.effect, Effect::Swept { .. })
                    || content == self.asked.action.fingerprint() =>
            {
                outcome
            }
            Ok(Fate::Ran { .. } | Fate::Committed { .. }) => return Err(Failure::KeyReused),
            _ => return Err(Failure::Unknown),
        };
        let again = self.run(None, None, false).await.map_err(|_| Failure::Unknown)?;
        match again.effect {
            Effect::Swept { orders: 0 } | STOPPED_EARLY | GONE => Ok(first),
            // That is the new key's own, and says nothing of the old one.
            Effect::Rejected(_) => Err(Failure::Unknown),
            _ => Ok(again),
        }
    }

    /// An owner's chain may begin with an agent's order. Only a plain cancel finds one without its sender's number.
    async fn end_agents_orders(&self, effect: Effect) -> Result<(), Failure> {
        if !matches!(effect, Effect::Swept { orders } if (orders as usize) < self.earlier.links.len()) {
            return Ok(());
        }
        let effects =
            join_all(self.earlier.maybe_agents().map(|order| self.insist(Action::Cancel { order }))).await;
        let is_gone = |effect| matches!(effect, Some(Effect::Cancelled { .. } | GONE));
        effects.into_iter().all(is_gone).then_some(()).ok_or(Failure::Unknown)
    }

    /// What a plain cancel would have said of the order that it names, if that can be told.
    async fn as_plain_cancel(&self, outcome: Outcome) -> Option<Effect> {
        let (&Action::Cancel { order: key }, Effect::Swept { orders }) = (&self.asked.action, outcome.effect)
        else {
            return None;
        };
        let link = self.earlier.links.first();
        let sender = link.map_or(self.asked.sender, |it| it.facts.sender);
        let ran = match link.and_then(|it| it.facts.outcome.get()) {
            Some(&ran) => ran,
            None if link.is_some_and(|it| !it.may_be_live) => return Some(STOPPED_EARLY),
            None if sender != self.asked.sender => return None,
            None => match self.sender.fate(key).await.ok()? {
                Fate::Ran { outcome, .. } => outcome,
                Fate::TooOld => return None,
                // A look-up does not find an agent's order, and nothing shows who was an agent then.
                Fate::Unseen | Fate::NeverRan if link.is_none() => return None,
                Fate::Unseen | Fate::Committed { .. } | Fate::NeverRan => return Some(STOPPED_EARLY),
            },
        };
        match ran.effect {
            // A link that comes after its cancel may be rejected for another reason first.
            Effect::Rejected(why)
                if orders > 0 || why == Rejection::CancelledFirst || ran.height >= outcome.height =>
            {
                Some(STOPPED_EARLY)
            }
            _ if orders == 0 => (sender == self.asked.sender).then_some(GONE),
            Effect::Placed { market, resting, .. } => {
                let mut size = resting;
                if ran.height < outcome.height {
                    let name = OrderRef { sender, key };
                    size.0 -= self.filled(link?.facts.account?, name, ran.height, outcome.height).await?;
                }
                Some(Effect::Cancelled { market: Some(market), size })
            }
            _ => None,
        }
    }

    /// How many lots the order traded as it rested, before block `until`.
    async fn filled(
        &self,
        account: AccountId,
        name: OrderRef,
        mut from: Height,
        until: Height,
    ) -> Option<u32> {
        let mut lots = 0;
        while from < until {
            let (fills, next) =
                self.sender.fills(account, from).await.ok().filter(|(_, next)| *next > from)?;
            lots += fills
                .iter()
                .filter(|(_, it)| it.maker.order == Some(name))
                .map(|(_, it)| it.size.0)
                .sum::<u32>();
            from = next;
        }
        Some(lots)
    }
}
