//! A logged-in key pair, and how it sends messages.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use tidewater_types::venue::Identity;
use tidewater_types::{Action, Class, Entry, Key, Outcome, Refusal, SenderId};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::fate::{Explained, Tracker};
use crate::link::lock;
use crate::{Client, Failure};

#[derive(Clone)]
pub struct Sender {
    client: Client,
    identity: Identity,
    pauses: Arc<Mutex<[Option<Pause>; Class::ALL.len()]>>,
}

impl Sender {
    pub(crate) fn new(client: Client, identity: Identity) -> Self {
        Self { client, identity, pauses: Arc::default() }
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
        if details.is_empty() && outcome.effect.has_details() {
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

    /// Sends a message under a fresh key. It waits only for room in the window.
    pub async fn submit(&self, action: Action) -> Pending {
        self.start(None, action).await
    }

    /// Sends a message under a key that may have been sent before, as after a crash of this program.
    /// If it ran then, its fate is that first outcome.
    pub async fn resubmit(&self, key: Key, action: Action) -> Pending {
        self.start(Some(key), action).await
    }

    async fn start(&self, used_key: Option<Key>, action: Action) -> Pending {
        let window = action.class().map_or(Class::ALL.len(), |class| class as usize);
        let room = self.client.shared.windows[window].clone().acquire_owned().await;
        // The key is made after the wait, which would otherwise use up its lifetime.
        let key = used_key.unwrap_or_else(|| self.client.fresh_key());
        let shared = self.client.shared.clone();
        let (predecessor, settled) = action.order().map_or((None, None), |_| {
            let (mut unsettled, (settled, waiter)) = (lock(&shared.unsettled), watch::channel(()));
            let predecessor = action.predecessor().and_then(|old| unsettled.get(&old.key()).cloned());
            unsettled.insert(key, waiter);
            (predecessor, Some(settled))
        });
        let entry = Entry { sender: self.id(), key, action };
        let tracker = Tracker::start(self.clone(), entry, used_key.is_some(), predecessor);
        let task = tokio::spawn(async move {
            let _room = room;
            let fate = tracker.settle().await;
            if settled.is_some() {
                lock(&shared.unsettled).remove(&key);
            }
            fate
        });
        Pending { key, task }
    }

    pub(crate) fn pause(&self, class: Class, pause: Pause) {
        lock(&self.pauses)[class as usize] = Some(pause);
    }

    pub(crate) fn pause_for(&self, action: &Action) -> Option<Pause> {
        lock(&self.pauses)[action.class()? as usize].clone().filter(|pause| pause.until > Instant::now())
    }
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
