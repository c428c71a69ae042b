//! A logged-in key pair, and how it sends messages.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use tidewater_types::block::OrderRef;
use tidewater_types::venue::Identity;
use tidewater_types::{Action, Class, Entry, Key, Outcome, Refusal, SenderId};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::backoff::Backoff;
use crate::chains::{cancel_of, cancelled, is_gone};
use crate::disconnect::{Switch, may_rest};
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
    pub(crate) fn new(client: Client, identity: Identity) -> Self {
        Self { client, identity, pauses: Arc::default(), switch: Arc::default() }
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
    pub async fn execute_all(
        &self,
        actions: impl IntoIterator<Item = Action>,
    ) -> Vec<Result<Outcome, Failure>> {
        let (mut in_flight, mut fates) = (VecDeque::new(), Vec::new());
        for action in actions {
            in_flight.push_back(self.submit(action).await);
            while let Some(done) = in_flight.pop_front_if(|pending| pending.task.is_finished()) {
                fates.push(done.await);
            }
        }
        for pending in in_flight {
            fates.push(pending.await);
        }
        fates
    }

    /// Sends a message under a fresh key. It waits only for room in the window, and as [`Self::cancel_on_disconnect`] says.
    pub async fn submit(&self, action: Action) -> Pending {
        self.start(None, false, action).await
    }

    /// Sends a message under a key from [`Client::fresh_key`] or [`Client::dated_key`] that has never been sent.
    pub async fn submit_under(&self, key: Key, action: Action) -> Pending {
        self.start(Some(key), false, action).await
    }

    /// Sends a message under a key that may have been sent before, as after a crash of this program.
    /// If it ran then, its fate is that first outcome.
    pub async fn resubmit(&self, key: Key, action: Action) -> Pending {
        self.start(Some(key), true, action).await
    }

    async fn start(&self, key: Option<Key>, is_resent: bool, action: Action) -> Pending {
        let needs_cover = !is_resent && may_rest(&action);
        let window = action.class().map_or(Class::ALL.len(), |class| class as usize);
        let room = self.client.shared.windows[window].clone().acquire_owned().await;
        // The key is made after the wait, which would otherwise use up its lifetime.
        let any_key = || key.unwrap_or_else(|| self.client.fresh_key());
        let key = match if needs_cover { self.covered_key(key).await } else { Ok(any_key()) } {
            Ok(key) => key,
            Err(why) => {
                return Pending { key: any_key(), task: tokio::spawn(async { Err(Failure::Refused(why)) }) };
            }
        };
        let shared = self.client.shared.clone();
        let is_stop = action.stop().is_some();
        let (is_order, old) =
            (action.order().is_some() || is_stop, action.predecessor().map(|old| old.key()));
        let (turn, earlier) = {
            let mut chains = lock(&shared.chains);
            let turn = if is_order { chains.add(key, old, is_resent) } else { None };
            (turn, chains.cancel(cancelled(self.id(), &action)))
        };
        let tracker = Tracker::start(self.clone(), Entry { sender: self.id(), key, action }, is_resent, turn);
        let others =
            (!earlier.orders.is_empty()).then(|| (self.clone(), self.cancel_each(earlier.orders.clone())));
        let task = tokio::spawn(async move {
            let _room = room;
            let fate = match others {
                None => tracker.settle().await,
                Some((sender, others)) => match tokio::join!(tracker.settle(), others) {
                    (Ok(done), left) => sender.outlast(left).await.map(|()| done),
                    (failure, _) => failure,
                },
            };
            drop(earlier);
            if is_order {
                lock(&shared.chains).settle(key, fate.as_ref().map(|(outcome, _)| outcome), is_stop);
            }
            fate
        });
        Pending { key, task }
    }

    /// Sends a cancel of each order at once. The result is those that may still rest.
    fn cancel_each(&self, orders: Vec<OrderRef>) -> BoxFuture<'static, Vec<Left>> {
        let cancel = |name| {
            let (key, action) = (self.client.fresh_key(), cancel_of(self.id(), name));
            let tracker = Tracker::start(self.clone(), Entry { sender: self.id(), key, action }, false, None);
            async move {
                match tracker.settle().await {
                    Ok((outcome, _)) => (!is_gone(&outcome)).then_some(Left { name, may_pass: false }),
                    Err(Failure::Refused(refusal)) => Some(Left { name, may_pass: may_pass(&refusal) }),
                    Err(_) => Some(Left { name, may_pass: true }),
                }
            }
        };
        join_all(orders.into_iter().map(cancel)).map(|left| left.into_iter().flatten().collect()).boxed()
    }

    /// A cancel is not reported as done while an earlier order of its chain may rest. Once it has run, those orders'
    /// cancels are made again under new keys, for as long as the client's patience.
    async fn outlast(&self, mut left: Vec<Left>) -> Result<(), Failure> {
        let (mut backoff, give_up) = (Backoff::new(), Instant::now() + self.client.link.options.patience);
        while !left.is_empty() {
            if Instant::now() >= give_up || left.iter().any(|it| !it.may_pass) {
                return Err(Failure::Unknown);
            }
            backoff.wait().await;
            left = self.cancel_each(left.iter().map(|it| it.name).collect()).await;
        }
        Ok(())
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

/// An order whose cancel has failed.
struct Left {
    name: OrderRef,
    /// A cancel under a new key may fare better.
    may_pass: bool,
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
