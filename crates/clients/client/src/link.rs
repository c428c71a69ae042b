//! What the senders of one client share: the connections that are ready, and the judgement of them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ed25519_dalek::SigningKey;
use tidewater_policy::failover::{Pair, Unanswered, is_cancel};
use tidewater_types::client::NOT_REGISTERED;
use tidewater_types::{Class, Effect, Entry, Micros, SenderId};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::backoff::Backoff;
use crate::clock::Clock;
use crate::connection::Connection;
use crate::resting::Resting;
use crate::search::Search;
use crate::told::Told;
use crate::watch::Watch;
use crate::{Error, Options};

/// The gateway that gave an outcome shows it in its answers at once. Others may need this long.
const CATCH_UP: Duration = Duration::from_secs(1);

/// How long a copy waits for another gateway to be dialled.
const LONGEST_DETOUR: Duration = Duration::from_secs(2);

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

#[derive(Clone, Default)]
pub struct Route {
    pub first: Option<Arc<Connection>>,
    pub second: Option<Arc<Connection>>,
    /// The second gateway has beaten the first, and takes new messages.
    pub diverted: bool,
    /// What went wrong last.
    pub trouble: String,
}

impl Route {
    fn other_than(&self, doubted: &Arc<Connection>) -> Option<Arc<Connection>> {
        let is_other = |it: &&Arc<Connection>| !Arc::ptr_eq(it, doubted) && !it.is_closed();
        self.first.iter().chain(&self.second).find(is_other).cloned()
    }
}

#[derive(Default)]
pub struct Keys {
    pub by_sender: HashMap<SenderId, SigningKey>,
    /// Each sender as it logged in, so that a connection need only look at the new ones.
    pub order: Vec<SenderId>,
}

pub struct Judgement {
    pub pair: Pair,
    /// By [`Line`](tidewater_policy::failover::Line).
    pub unanswered: [Unanswered<Watch>; 2],
    /// The connection that the pair calls its second. The route shows it a little later.
    pub second: Option<Arc<Connection>>,
    pub resting: Resting,
    /// A message has run since the keeper last looked.
    pub has_traded: bool,
    /// A gateway has let the client down since the keeper last looked, so a second is wanted.
    pub has_doubted: bool,
}

pub struct Link {
    pub options: Options,
    /// It may still lead to several gateways: through a load balancer, or as a name with many addresses.
    pub has_one_address: bool,
    pub route: watch::Sender<Route>,
    pub clock: Mutex<Clock>,
    pub told: Mutex<Told>,
    /// Every connection logs these in.
    pub keys: watch::Sender<Keys>,
    pub judgement: Mutex<Judgement>,
    /// Makes the keeper look at the judgement again.
    pub review: Notify,
    search: Mutex<Search>,
    began: Instant,
}

impl Link {
    pub fn new(options: Options) -> Self {
        let pair = Pair::new(0, options.silence.as_micros().min(u32::MAX.into()) as Micros);
        Self {
            has_one_address: options.gateways.iter().all(|it| it.address == options.gateways[0].address),
            options,
            route: watch::Sender::new(Route { trouble: "still connecting".into(), ..Route::default() }),
            clock: Mutex::default(),
            told: Mutex::default(),
            keys: watch::Sender::default(),
            judgement: Mutex::new(Judgement {
                pair,
                unanswered: Default::default(),
                second: None,
                resting: Resting::default(),
                has_traded: false,
                has_doubted: false,
            }),
            review: Notify::new(),
            search: Mutex::default(),
            began: Instant::now(),
        }
    }

    pub fn micros(&self, at: Instant) -> Micros {
        (at - self.began).as_micros() as Micros
    }

    pub fn instant(&self, us: Micros) -> Instant {
        self.began + Duration::from_micros(us)
    }

    /// A sender whose key has been retired is left for the gateway to refuse.
    fn carries(&self, connection: &Connection, sender: Option<SenderId>) -> bool {
        let lacks = |sender| !connection.has(sender) && self.keys.borrow().by_sender.contains_key(&sender);
        !connection.is_closed() && !sender.is_some_and(lacks)
    }

    /// The connection for new messages, with `sender` logged in.
    pub fn current(&self, sender: Option<SenderId>) -> Option<Arc<Connection>> {
        let Route { first, second, diverted, .. } = &*self.route.borrow();
        let choices = if *diverted { [second, first] } else { [first, second] };
        choices.into_iter().flatten().find(|it| self.carries(it, sender)).cloned()
    }

    /// A sender that has something to send does not wait for its turn among the others' logins.
    pub async fn connection(&self, sender: Option<SenderId>) -> Arc<Connection> {
        let (mut route, mut backoff) = (self.route.subscribe(), Backoff::new());
        loop {
            match (self.current(sender), self.current(None).zip(sender)) {
                (Some(connection), _) => return connection,
                (None, Some((connection, sender))) => tokio::select! {
                    login = self.log_in(&connection, sender) => if login.is_err() {
                        backoff.wait().await;
                    },
                    _ = route.changed() => {}
                },
                (None, None) => route.changed().await.expect("`self` holds the sending end"),
            }
        }
    }

    /// Logs a sender in again. The error is why this gateway would not have it.
    pub async fn log_in(&self, connection: &Connection, sender: SenderId) -> Result<(), String> {
        let key = self.keys.borrow().by_sender.get(&sender).cloned();
        let Some(key) = key.filter(|_| !connection.has(sender)) else { return Ok(()) };
        match connection.login(&key).await {
            Some(Ok(identity)) if identity.sender == sender => {}
            Some(Err(reason)) if reason != NOT_REGISTERED => return Err(reason),
            // It was replaced or retired, or a restore took its number. That must not keep the other senders out.
            Some(login) => {
                self.keys.send_modify(|keys| {
                    if keys.by_sender.get(&sender) == Some(&key) {
                        keys.by_sender.remove(&sender);
                    }
                });
                // On this connection, the sender that had its new number would now act as this key.
                if login.is_ok_and(|identity| self.keys.borrow().order.contains(&identity.sender)) {
                    connection.close();
                    return Err("a restore has given a key the number of another".into());
                }
            }
            None => {}
        }
        Ok(())
    }

    pub fn seek_other_than(&self, doubted: &Arc<Connection>) -> Option<Arc<Connection>> {
        lock(&self.judgement).has_doubted = true;
        self.review.notify_one();
        self.route.borrow().other_than(doubted)
    }

    /// Leaving puts every copy in flight in doubt, so the only address must first lead to another gateway.
    pub fn may_leave(&self, ailing: &Arc<Connection>) -> bool {
        !self.has_one_address || self.seek_other_than(ailing).is_some()
    }

    /// Another connection than `doubted`, if one can be had soon. That one may be cut off from the workers.
    pub async fn other_than(&self, doubted: &Arc<Connection>, sender: SenderId) -> Option<Arc<Connection>> {
        if self.seek_other_than(doubted).is_none() && self.has_one_address {
            return None;
        }
        let finding = async {
            let mut route = self.route.subscribe();
            let other =
                route.wait_for(|it| it.other_than(doubted).is_some()).await.ok()?.other_than(doubted)?;
            self.log_in(&other, sender).await.ok().map(|()| other)
        };
        timeout(LONGEST_DETOUR.min(self.options.silence), finding).await.ok()?
    }

    /// The connection for a query: the second, if that has just given this client's newest outcome.
    pub async fn reader(&self, sender: SenderId) -> Arc<Connection> {
        let current = self.connection(Some(sender)).await;
        let second = self.route.borrow().second.clone().filter(|it| self.carries(it, Some(sender)));
        let is_ahead = |second: &Arc<Connection>| {
            let newest = second.newest_outcome();
            newest > current.newest_outcome() && newest.is_some_and(|(_, at)| at.elapsed() < CATCH_UP)
        };
        second.filter(is_ahead).unwrap_or(current)
    }

    /// `connection` has called a read unavailable. It may lack only the store or its relays, so it keeps the client's
    /// messages. A spare that cannot read either may make way for a third gateway.
    pub fn could_not_read(&self, connection: &Arc<Connection>) {
        if self.current(None).is_some_and(|current| !Arc::ptr_eq(&current, connection))
            && lock(&self.search).dismisses(connection, self.options.gateways.len())
        {
            connection.unavailable.notify_one();
        }
        self.seek_other_than(connection);
    }

    /// Where else to try a read that `failed` could not serve.
    pub fn instead_of(&self, failed: Option<&Arc<Connection>>, sender: SenderId) -> Option<Arc<Connection>> {
        let other = self.route.borrow().other_than(failed?)?;
        self.carries(&other, Some(sender)).then_some(other)
    }

    /// Gives `work` the client's patience, and then says what was wrong.
    pub async fn patiently<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        timeout(self.options.patience, work).await.unwrap_or_else(|_| {
            let route = self.route.borrow();
            let trouble = route.first.is_none().then(|| route.trouble.clone());
            Err(Error::Unreachable(trouble.unwrap_or_else(|| "connected, but not answered in time".into())))
        })
    }

    /// Has the keeper watch a copy.
    pub fn watch(&self, watch: Watch, sent: Instant) {
        let Judgement { unanswered, second, .. } = &mut *lock(&self.judgement);
        let is_at_second = second.as_ref().is_some_and(|it| Arc::ptr_eq(it, &watch.connection));
        if unanswered[usize::from(is_at_second)].push(
            self.micros(sent),
            is_cancel(&watch.entry.action),
            watch,
        ) {
            self.review.notify_one();
        }
    }

    /// Learns from an outcome: how long the venue takes, and whether orders rest.
    pub fn ran(&self, entry: &Entry, effect: Effect, waited: Duration) {
        let Judgement { pair, resting, has_traded, .. } = &mut *lock(&self.judgement);
        if matches!(entry.action.class(), Some(Class::Cancel | Class::Make)) {
            pair.waited(waited.as_micros() as Micros);
        }
        resting.ran(entry, effect);
        if !std::mem::replace(has_traded, true) && !pair.has_second() && !self.has_one_address {
            self.review.notify_one();
        }
    }
}
