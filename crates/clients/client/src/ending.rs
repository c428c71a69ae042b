//! Gives one fate to a cancel that takes earlier orders of its chain with it.
//!
//! Each of those has a cancel of its own, and each of these parts may fail alone. The whole has failed only if no part did
//! anything. Otherwise those that failed are made again, and it is done when all have run.

use std::time::Duration;

use futures_util::future::join_all;
use tidewater_types::block::OrderRef;
use tidewater_types::{Effect, Entry, Fate, Rejection};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::backoff::Backoff;
use crate::chains::{Earlier, cancel_of, is_gone};
use crate::fate::{Explained, Tracker, may_pass};
use crate::link::lock;
use crate::{Failure, Sender};

/// How long the parts are still made again after their caller was told `Unknown`.
const LONGEST_PURSUIT: Duration = Duration::from_secs(60);

struct Part {
    entry: Entry,
    fate: Result<Explained, Failure>,
}

impl Part {
    fn send(sender: &Sender, entry: Entry, is_resent: bool) -> impl Future<Output = Self> + use<> {
        let tracker = Tracker::new(sender.clone(), entry.clone(), is_resent, None).start();
        async { Self { entry, fate: tracker.settle().await } }
    }

    fn did_nothing(&self) -> bool {
        match &self.fate {
            Ok((outcome, _)) => outcome.effect == Effect::Rejected(Rejection::OrderGone),
            Err(failure) => *failure != Failure::Unknown,
        }
    }

    fn is_worth_repeating(&self) -> bool {
        match &self.fate {
            Ok(_) | Err(Failure::KeyReused) => false,
            Err(Failure::Refused(refusal)) => may_pass(refusal),
            Err(Failure::Expired | Failure::Unknown) => true,
        }
    }

    /// The caller's key is used for as long as it can run.
    async fn repeat(self, sender: &Sender, is_callers: bool) -> Self {
        if !self.is_worth_repeating() {
            return self;
        }
        let client = sender.client();
        let can_run =
            matches!(self.fate, Err(Failure::Refused(_))) && client.now() < self.entry.key.deadline();
        let key = if is_callers && can_run { self.entry.key } else { client.fresh_key() };
        Self::send(sender, Entry { key, ..self.entry }, false).await
    }
}

/// Sends every part at once, the caller's `cancel` first.
pub fn end_chains(
    sender: &Sender,
    cancel: Entry,
    is_resent: bool,
    earlier: Earlier,
) -> impl Future<Output = Result<Explained, Failure>> + use<> {
    let sender = sender.without_switch();
    let (name, content) = (OrderRef { sender: cancel.sender, key: cancel.key }, cancel.action.fingerprint());
    let mut sent = vec![Part::send(&sender, cancel, is_resent)];
    for &order in &earlier.orders {
        let (key, action) = (sender.client().fresh_key(), cancel_of(name.sender, order));
        sent.push(Part::send(&sender, Entry { sender: name.sender, key, action }, false));
    }
    lock(&sender.client().shared.chains).note_ending(name, Some(Fate::Unseen));
    let (caller, reported) = oneshot::channel();
    tokio::spawn(async move {
        let note = |fate| lock(&sender.client().shared.chains).note_ending(name, fate);
        let mut parts = join_all(sent).await;
        if parts[0].fate.is_err() && parts.iter().all(Part::did_nothing) {
            drop(earlier);
            note(None);
            _ = caller.send(parts.swap_remove(0).fate);
            return;
        }
        note(Some(Fate::Committed { content }));
        let (mut caller, mut backoff) = (Some(caller), Backoff::new());
        let patient_until = Instant::now() + sender.client().link.options.patience;
        while parts.iter().any(Part::is_worth_repeating) && Instant::now() < patient_until + LONGEST_PURSUIT {
            caller.take_if(|_| Instant::now() >= patient_until);
            backoff.wait().await;
            parts = join_all(parts.into_iter().enumerate().map(|(at, it)| it.repeat(&sender, at == 0))).await;
        }
        drop(earlier);
        let are_gone =
            parts[1..].iter().all(|it| it.fate.as_ref().is_ok_and(|(outcome, _)| is_gone(outcome)));
        // An outcome such as `Ambiguous` claims nothing that the other parts could make untrue.
        let done = parts.swap_remove(0).fate.ok().filter(|(outcome, _)| are_gone || !is_gone(outcome));
        note(Some(done.as_ref().map_or(Fate::TooOld, |&(outcome, _)| Fate::Ran { content, outcome })));
        if let Some(caller) = caller {
            _ = caller.send(done.ok_or(Failure::Unknown));
        }
    });
    async { reported.await.unwrap_or(Err(Failure::Unknown)) }
}
