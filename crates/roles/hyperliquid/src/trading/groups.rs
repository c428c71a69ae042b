//! The orders of one request, and the groups that tie exits to an entry or to each other.
//!
//! An item's message follows from the signed bytes, and from final answers to the items before it. So every copy of the
//! request sends the same one.

use std::time::Duration;

use futures_util::future::join_all;
use tidewater_types::block::OrderRef;
use tidewater_types::stops::{Stop, TriggerKind};
use tidewater_types::{Action, Key};
use tokio::time::{Instant, sleep_until};

use super::triggers::Ties;
use super::{Status, Trader};
use crate::actions::{self, Grouping};
use crate::failure::{Failure, Result, phrase};
use crate::names::{Void, key_of};
use crate::submit::Ran;

/// How long each later item of a bracket may wait for its holder's share.
const SHARE_WAIT: Duration = Duration::from_secs(1);

fn key_if_open(status: &Result<Status>) -> Option<Key> {
    if let Ok(Status::Resting { oid, .. }) = status { key_of(*oid) } else { None }
}

/// A holder with a small share could otherwise never place a whole bracket.
async fn outwait_throttle<T, F: Future<Output = Result<T>>>(send: impl Fn() -> F) -> Result<T> {
    let end = Instant::now() + SHARE_WAIT;
    loop {
        let said = send().await;
        let wait_ms = said.as_ref().err().and_then(|failure| failure.retry_after_ms);
        match wait_ms.map(|ms| Instant::now() + Duration::from_millis(ms.max(1).into())) {
            Some(again) if again <= end => sleep_until(again).await,
            _ => return said,
        }
    }
}

impl Trader<'_> {
    pub async fn place_all(&self, orders: &[actions::Order], grouping: Grouping) -> Vec<Result<Status>> {
        let group = match grouping {
            Grouping::Na => return self.place_apart(orders).await,
            Grouping::NormalTpsl => Box::pin(self.place_bracket(orders)).await,
            Grouping::PositionTpsl => Box::pin(self.place_exits(orders, 0, None)).await,
        };
        group.unwrap_or_else(|failure| orders.iter().map(|_| Err(failure.clone())).collect())
    }

    /// Exits go last, since the others may open their positions.
    async fn place_apart(&self, orders: &[actions::Order]) -> Vec<Result<Status>> {
        let mut statuses = Vec::new();
        for exits in [false, true] {
            let turn = orders.iter().enumerate().filter(|(_, order)| order.is_exit() == exits);
            let sent = Vec::from_iter(
                turn.map(async |(item, order)| (item, self.send(item, order, Ties::default()).await)),
            );
            statuses.extend(join_all(sent).await);
        }
        statuses.sort_by_key(|&(item, _)| item);
        statuses.into_iter().map(|(_, status)| status).collect()
    }

    /// The orders from `first` on, as a pair. If one is rejected, the other stands alone.
    async fn place_exits(
        &self,
        orders: &[actions::Order],
        first: usize,
        entry: Option<Key>,
    ) -> Result<Vec<Result<Status>>> {
        let exits = &orders[first..];
        if exits.len() > 2 || !exits.iter().all(|it| it.is_exit() && it.asset == orders[0].asset) {
            return Err(Failure::declined(
                "a group has at most two exits, each a reduce-only trigger order for its asset",
            ));
        }
        let mut statuses = Vec::new();
        for (item, exit) in (first..).zip(exits) {
            let pair = statuses.first().and_then(key_if_open);
            // ccxt gives one cloid to all of a group.
            let has_cloid_of =
                |at: usize| exit.cloid.zip(orders[at].cloid).is_some_and(|(own, its)| own.0 == its.0);
            let [entry_has_cloid, pair_has_cloid] =
                [entry.is_some() && has_cloid_of(0), pair.is_some() && has_cloid_of(first)];
            let ties = Ties { replaces: None, entry, pair, entry_has_cloid, pair_has_cloid };
            let send = || self.send(item, exit, ties);
            match if entry.and(pair).is_some() { outwait_throttle(send).await } else { send().await } {
                Err(failure) if !failure.is_final() && statuses.is_empty() => return Err(failure),
                status => statuses.push(status),
            }
        }
        Ok(statuses)
    }

    /// The exits go first, and wait for their entry. So nothing that fails halfway leaves a position without them. What
    /// takes the entry's key, the entry or a void, decides for the whole bracket and for every copy of it.
    async fn place_bracket(&self, orders: &[actions::Order]) -> Result<Vec<Result<Status>>> {
        let (key, entry) = (self.signed.keys.of_order(0, 0), self.forms(&orders[0], Ties::default())?);
        orders[1..].iter().try_for_each(|exit| self.check_exit(&orders[0], exit))?;
        let mut statuses = self.place_exits(orders, 1, Some(key)).await?;
        let exits = Vec::from_iter(statuses.iter().filter_map(key_if_open));
        let sent = match statuses.iter().find_map(|status| status.as_ref().err()) {
            Some(failure) => Err(failure.clone()),
            None if exits.is_empty() => self.signed.send([key], &entry).await,
            None => outwait_throttle(|| self.send_entry(key, &entry, &exits)).await,
        };
        let may_be_open = |status: &Result<Status>| status.as_ref().err().is_none_or(Failure::is_in_doubt);
        let ran = match sent {
            Err(failure) if statuses.iter().any(may_be_open) => self.withdraw(key, &entry, failure).await,
            sent => sent,
        };
        let placed = async { self.status(ran?, &orders[0]).await }.await;
        // The engine removes them too, but only at the end of the block.
        if placed.as_ref().is_err_and(Failure::is_final) {
            for (item, order) in (1..).zip(exits) {
                _ = self.signed.to_undo().effect(item, Action::Cancel { order }).await;
            }
        }
        statuses.insert(0, Ok(placed?));
        Ok(statuses)
    }

    /// An exit's outcome may be an earlier copy's, and the exit may have been cancelled since.
    async fn send_entry(&self, key: Key, entry: &[Action], exits: &[Key]) -> Result<Ran> {
        self.account.confirm().await?;
        let (waiting, sender) = (self.account.waiting_stops().await?, self.account.sender());
        if !exits.iter().all(|&key| waiting.iter().any(|it| it.name == OrderRef { sender, key })) {
            return Err(Failure::declined(
                "an exit ended before its entry was placed, so the group was not placed",
            ));
        }
        self.signed.send([key], entry).await
    }

    /// Makes sure that no copy places the entry, or learns that one has.
    async fn withdraw(&self, key: Key, entry: &[Action], why: Failure) -> Result<Ran> {
        let said = match self.signed.to_undo().claim(key, &self.signed.keys.void(Void::Withdrawn)).await {
            Ok(None) => self.signed.send([key], entry).await,
            Err(failure) if !failure.is_final() => Err(failure),
            _ if why.is_final() => Err(why),
            _ => {
                let cause = if why.is_in_doubt() { "the venue did not answer" } else { &why.message };
                Err(Failure::declined(format!("{cause}. The group was not placed: sign it again")))
            }
        };
        // Exits are open, so it is not true that nothing ran.
        said.map_err(|it| if it.is_final() || it.is_in_doubt() { it } else { Failure::in_doubt() })
    }

    /// A stop-loss on the wrong side of a resting entry would close its position as soon as that opened.
    fn check_exit(&self, entry: &actions::Order, exit: &actions::Order) -> Result<()> {
        let (entry, exit) = (self.order(entry)?, self.forms(exit, Ties::default())?);
        let is_wrong = |Stop { order, trigger, .. }: &Stop| {
            let ticks_lost = entry.side.sign() * (i64::from(entry.price.0) - i64::from(trigger.price.0));
            order.side == entry.side || trigger.kind == TriggerKind::Stop && ticks_lost <= 0
        };
        match exit[0].stop().is_some_and(is_wrong) {
            true => Err(Failure::declined(format!(
                "{} (an exit is on the wrong side of its entry)",
                phrase::BAD_TRIGGER
            ))),
            false => Ok(()),
        }
    }
}
