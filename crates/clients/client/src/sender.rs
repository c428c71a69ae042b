//! A logged-in key pair, and how it sends messages.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use futures_util::FutureExt;
use tidewater_types::block::OrderRef;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::venue::Identity;
use tidewater_types::{Action, Class, Entry, Key, Outcome, Refusal, SenderId};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use crate::call::{Call, OLD_KEY_MS, is_never_too_late};
use crate::chain_cancel::cancel_chains;
use crate::chains::{Announced, Placed, cancelled};
use crate::disconnect::Switch;
use crate::fate::{Explained, Tracker, may_pass};
use crate::link::lock;
use crate::{Client, Failure};

#[derive(Clone)]
pub struct Sender {
    client: Client,
    identity: Identity,
    pauses: Arc<Mutex<[Option<Pause>; Class::ALL.len()]>>,
    pub(crate) switch: Arc<Switch>,
}

impl Sender {
    pub(crate) fn new(client: Client, identity: Identity, switch: Arc<Switch>) -> Self {
        Self { client, identity, pauses: Arc::default(), switch }
    }

    /// A clone for work in the background, which must not keep the switch renewed.
    pub(crate) fn without_switch(&self) -> Self {
        Self { switch: Arc::default(), ..self.clone() }
    }

    pub fn id(&self) -> SenderId {
        self.identity.sender
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Sends a message and waits for its fate.
    pub async fn execute(&self, action: Action) -> Result<Outcome, Failure> {
        self.submit(action).await.await
    }

    /// Waits for the fate of one of this sender's messages, with the numbers behind an outcome: a taker's turnover
    /// and fee, the band, or the margin that was lacking. They are empty if it has none, or no gateway could give them.
    pub async fn explained(&self, pending: Pending) -> Result<Explained, Failure> {
        let (outcome, mut details) = pending.task.await.unwrap_or(Err(Failure::Unknown))?;
        if details.is_empty() && outcome.effect.has_details(true) {
            details = self.details(pending.key).await.unwrap_or_default();
        }
        Ok((outcome, details))
    }

    /// Sends many messages without waiting for one another, and returns their fates in the same order.
    /// Retries can make them run in another order.
    ///
    /// All of them date from this call, so an order that finds no room within `retry_for` of it is refused.
    pub async fn execute_all(
        &self,
        actions: impl IntoIterator<Item = Action>,
    ) -> Vec<Result<Outcome, Failure>> {
        let (mut in_flight, mut fates) = (VecDeque::new(), Vec::new());
        let (keys, mut call) = (lock(&self.client.link.clock).reserve_keys(), Call::now());
        for (action, key) in actions.into_iter().zip(keys) {
            let again = is_never_too_late(&action).then(|| action.clone());
            let pending = self.start(key, Origin::List, &mut call, action).await;
            in_flight.push_back(match again {
                Some(action) if self.age_ms(pending.key) > OLD_KEY_MS => self.outlive_key(pending, action),
                _ => pending,
            });
            while let Some(done) = in_flight.pop_front_if(|pending| pending.task.is_finished()) {
                fates.push(done.await);
            }
        }
        for pending in in_flight {
            fates.push(pending.await);
        }
        fates
    }

    /// Sends the message again, under a fresh key, if its old one comes to nothing.
    fn outlive_key(&self, Pending { key, task }: Pending, action: Action) -> Pending {
        let sender = self.without_switch();
        let task = tokio::spawn(async move {
            match task.await.unwrap_or(Err(Failure::Unknown)) {
                Err(Failure::Expired) => {}
                Err(Failure::Refused(why)) if may_pass(&why) => {}
                fate => return fate,
            }
            sender.submit(action).await.task.await.unwrap_or(Err(Failure::Unknown))
        });
        Pending { key, task }
    }

    fn age_ms(&self, key: Key) -> u64 {
        self.client.now().saturating_sub(key.created())
    }

    /// Sends a message under a fresh key. It waits only for room in the window.
    pub async fn submit(&self, action: Action) -> Pending {
        self.start(self.client.fresh_key(), Origin::Client, &mut Call::now(), action).await
    }

    /// Sends a message under a key from [`Client::fresh_key`] or [`Client::dated_key`] that has never been sent.
    pub async fn submit_under(&self, key: Key, action: Action) -> Pending {
        self.start(key, Origin::Caller, &mut Call::now(), action).await
    }

    /// Sends a message under a key that may have been sent before, as after a crash of this program.
    /// If it ran then, its fate is that first outcome.
    pub async fn resubmit(&self, key: Key, action: Action) -> Pending {
        self.start(key, Origin::Saved, &mut Call::now(), action).await
    }

    async fn start(&self, mut key: Key, origin: Origin, call: &mut Call, action: Action) -> Pending {
        let (shared, name) = (self.client.shared.clone(), |key| OrderRef { sender: self.id(), key });
        let is_resent = origin == Origin::Saved;
        let is_own_key = matches!(origin, Origin::Client | Origin::List);
        let _announced = (!is_own_key && action.predecessor().is_some())
            .then(|| Announced::new(&self.client.shared.chains, name(key), &action, is_resent));
        let window = &shared.windows[action.class().map_or(Class::ALL.len(), |class| class as usize)];
        let limit = (!is_never_too_late(&action)).then_some(self.client.link.options.retry_for);
        let room = call.room(window, limit).await;
        if limit.is_none() && is_own_key {
            // After a sleep, its key may have expired before it was made.
            if lock(&self.client.link.clock).has_leapt() {
                let until = call.at + self.client.link.options.patience;
                _ = Box::pin(timeout_at(until, self.client.outlast_leap())).await;
            }
            // A new key would put it after the rest of its list, and a cancel-all would then stop those orders.
            if self.age_ms(key) > if origin == Origin::List { KEY_LIFETIME_MS } else { OLD_KEY_MS } {
                key = self.client.fresh_key();
            }
        }
        let is_stop = action.stop().is_some();
        let is_order = action.order().is_some() || is_stop;
        let entry = Entry { sender: self.id(), key, action };
        let (turn, earlier) = {
            let mut chains = lock(&shared.chains);
            let turn = if is_order { chains.add(name(key), &entry.action, is_resent) } else { None };
            (turn, chains.cancel(&entry))
        };
        if !earlier.orders.is_empty() || is_resent && cancelled(self.id(), &entry.action).next().is_some() {
            let cancel = cancel_chains(self, entry, is_resent, earlier);
            return Pending { key, task: tokio::spawn(cancel.inspect(move |_| drop(room))) };
        }
        let tracker = Tracker::new(self.clone(), entry, is_resent, turn);
        let mut tracker = if limit.is_some() { tracker.called_at(call.at) } else { tracker };
        if room.is_some() {
            tracker = tracker.start();
        } else {
            tracker.withhold(Refusal::Unavailable);
        }
        let task = tokio::spawn(async move {
            let _room = room;
            let fate = tracker.settle().await;
            drop(earlier);
            if is_order {
                let outcome = fate.as_ref().map(|(outcome, _)| outcome);
                lock(&shared.chains).settle(key, Placed::by(outcome, is_stop));
            }
            fate
        });
        Pending { key, task }
    }

    pub(crate) fn pause(&self, class: Class, pause: Pause) {
        lock(&self.pauses)[class as usize] = Some(pause);
    }

    /// A ladder is never held back: even one that is over its share pulls the old quotes.
    pub(crate) fn pause_for(&self, action: &Action) -> Option<Pause> {
        if matches!(action, Action::Quote(_)) {
            return None;
        }
        lock(&self.pauses)[action.class()? as usize].clone().filter(|pause| pause.until > Instant::now())
    }
}

/// Where a message's key comes from.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// The caller learns it only once the message has room.
    Client,
    /// The client's too, and later messages of the same call have greater ones.
    List,
    Caller,
    /// It may have been sent before.
    Saved,
}

/// After a throttle, the sender sends nothing in that class for as long as the venue asked.
#[derive(Clone)]
pub(crate) struct Pause {
    pub until: Instant,
    pub cause: Refusal,
}

/// A message on its way. Await it for its fate; dropping it does not stop it.
pub struct Pending {
    key: Key,
    task: JoinHandle<Result<Explained, Failure>>,
}

impl Pending {
    /// The message's key, which names the order if it is one.
    pub fn key(&self) -> Key {
        self.key
    }
}

impl Future for Pending {
    type Output = Result<Outcome, Failure>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.task)
            .poll(context)
            .map(|joined| joined.unwrap_or(Err(Failure::Unknown)).map(|(outcome, _)| outcome))
    }
}
