//! Cancels a [chain](crate::chains) with one `CancelMany`, under the caller's key.
//!
//! That is atomic, so whoever looks the key up learns the fate of the whole chain. The caller still gets the kind of
//! outcome that its own action has.
//!
//! Any client may send the key again, at any later time, and must not contradict the first. So that outcome follows only
//! from what the venue had settled by the cancel's block, and is `Swept` where that is not known.

use futures_util::future::join_all;
use tidewater_types::block::OrderRef;
use tidewater_types::orders::MAX_CANCELS;
use tidewater_types::{AccountId, Action, Effect, Entry, Fate, Height, Key, Outcome, Rejection, Size};

use crate::chains::{Earlier, cancelled};
use crate::fate::{Explained, Tracker};
use crate::{Failure, Sender};

const STOPPED_EARLY: Effect = Effect::Cancelled { market: None, size: Size(0) };
const GONE: Effect = Effect::Rejected(Rejection::OrderGone);

struct ChainCancel {
    sender: Sender,
    /// What the caller sent.
    asked: Entry,
    earlier: Earlier,
    /// One, unless there are too many names. The last then has the caller's key, and leaves once the others have run.
    messages: Vec<Action>,
}

/// Sends its first copy at once.
pub fn cancel_chains(
    sender: &Sender,
    asked: Entry,
    is_resent: bool,
    earlier: Earlier,
) -> impl Future<Output = Result<Explained, Failure>> + use<> {
    let named: Vec<OrderRef> = cancelled(asked.sender, &asked.action).collect();
    let messages = if earlier.orders.is_empty() || named.len() > MAX_CANCELS {
        vec![asked.action.clone()]
    } else {
        let names = [&earlier.orders[..], &named].concat();
        names.rchunks(MAX_CANCELS).rev().map(|it| Action::CancelMany { orders: it.to_vec() }).collect()
    };
    let cancel = ChainCancel { sender: sender.without_switch(), asked, earlier, messages };
    let first = cancel.send(0, Some(cancel.asked.key), is_resent);
    async move {
        let outcome = match cancel.run(first, Some(cancel.asked.key), is_resent).await {
            Err(Failure::KeyReused) if is_resent => cancel.recall().await?,
            fate => fate?,
        };
        cancel.end_agents_orders(outcome.effect).await?;
        let effect = cancel.as_plain_cancel(outcome).await.unwrap_or(outcome.effect);
        Ok((Outcome { effect, ..outcome }, Vec::new()))
    }
}

impl ChainCancel {
    fn send(&self, number: usize, key: Option<Key>, is_resent: bool) -> Tracker {
        let key = key.filter(|_| number + 1 == self.messages.len());
        self.track(self.messages[number].clone(), key, is_resent && key.is_some())
    }

    fn track(&self, action: Action, key: Option<Key>, is_resent: bool) -> Tracker {
        let key = key.unwrap_or_else(|| self.sender.client().fresh_key());
        Tracker::new(self.sender.clone(), Entry { sender: self.asked.sender, key, action }, is_resent, None)
            .start()
    }

    async fn run(&self, first: Tracker, key: Option<Key>, is_resent: bool) -> Result<Outcome, Failure> {
        // Of several messages, another may have run.
        let failed =
            |why| if self.messages.len() == 1 || why == Failure::KeyReused { why } else { Failure::Unknown };
        let (mut outcome, _) = first.settle().await.map_err(failed)?;
        for number in 1..self.messages.len() {
            let Effect::Swept { orders: before } = outcome.effect else { break };
            (outcome, _) = self.send(number, key, is_resent).settle().await.map_err(failed)?;
            if let Effect::Swept { orders } = &mut outcome.effect {
                *orders += before;
            }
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
        let again = self.run(self.send(0, None, false), None, false).await.map_err(|_| Failure::Unknown)?;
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
        let cancels =
            self.earlier.maybe_agents().map(|order| self.track(Action::Cancel { order }, None, false));
        let fates = join_all(cancels.map(Tracker::settle)).await;
        let is_gone = |(it, _): Explained| matches!(it.effect, Effect::Cancelled { .. } | GONE);
        fates.into_iter().all(|fate| fate.is_ok_and(is_gone)).then_some(()).ok_or(Failure::Unknown)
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
                // A look-up does not find an agent's order.
                _ if link.is_none() && self.has_agents().await? => return None,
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

    async fn has_agents(&self) -> Option<bool> {
        for account in self.sender.accounts().await.ok()? {
            if !self.sender.account(account.id).await.ok()?.grants.is_empty() {
                return Some(true);
            }
        }
        Some(false)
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
