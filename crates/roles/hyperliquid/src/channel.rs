//! A bridge connection on which many requests wait at once, all for one sender.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use tidewater_api::limits::ANSWER_TIME;
use tidewater_bridge::{Bridge, Replies, Requests, Stopped};
use tidewater_types::action::Fingerprint;
use tidewater_types::block::BlockHeader;
use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::detail::Detail;
use tidewater_types::label::Label;
use tidewater_types::login::LinkTerms;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{
    Action, Entry, Fate, Height, HolderId, Key, Outcome, PublicKey, Refusal, SenderId, UnixMillis,
};
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::{Instant, timeout};

use crate::failure::{Failure, Result};
use crate::lock;
use crate::unsettled::Unsettled;

/// Takes apart the answer that a query must get.
macro_rules! unpack {
    ($answer:expr, $pattern:pat => $value:expr) => {
        match $answer {
            $pattern => $value,
            _ => return Err($crate::failure::Failure::unavailable()),
        }
    };
}
pub(crate) use unpack;

/// How often a connection that is in use asks for the venue's time, which may leap or run slow.
pub const PING_EVERY: Duration = Duration::from_secs(1);
/// One that has been idle for this long is not used again, since the gateway will soon close it.
const IDLE_TIME: Duration = Duration::from_secs(240);
/// The queries that one request may have under way. A holder has room for 64.
pub const QUERIES_AT_ONCE: usize = 16;
/// Likewise for all requests and subscriptions of one link. More wait for their turn.
const QUERIES_PER_CHANNEL: usize = 48;
/// The pauses between tries, while a block or its index is on its way.
const WAITS_MS: [u64; 12] = [2, 5, 10, 10, 20, 20, 50, 100, 200, 500, 1_000, 1_000];

/// The venue's time, and when the gateway gave it.
#[derive(Clone, Copy)]
pub struct Clock(UnixMillis, Instant);

impl Clock {
    pub fn at(time: UnixMillis) -> Self {
        Self(time, Instant::now())
    }

    pub fn now(self) -> UnixMillis {
        self.0 + self.1.elapsed().as_millis() as u64
    }
}

/// A bridge connection, and what the gateway said as it was opened.
pub struct Connected {
    pub requests: Requests,
    pub replies: Replies,
    pub identity: Identity,
    pub time: UnixMillis,
    /// The newest block that the gateway has published, if there is one yet.
    pub height: Option<Height>,
}

/// What a client is told when the gateway closes a connection for this reason.
pub fn parting(reason: &str) -> Failure {
    match reason.find("logged out") {
        Some(at) => Failure::new(StatusCode::UNAUTHORIZED, &reason[at..]),
        None => Failure::unavailable(),
    }
}

fn may_still_run() -> Failure {
    Failure::new(StatusCode::SERVICE_UNAVAILABLE, "that order has not been seen to run, and still may")
}

/// Logs in as the link with this key, or with none stays one of the public.
pub async fn connect(bridge: &Bridge, link: Option<PublicKey>) -> Result<Connected> {
    let (requests, mut replies) = bridge.connect();
    requests.send(Request::Explain).await.map_err(|_| Failure::unavailable())?;
    let Some(Reply::Hello { time, height, .. }) = replies.recv().await else {
        return Err(Failure::unavailable());
    };
    let (height, sender) = (Some(height).filter(|it| it.0 > 0), SenderId::PUBLIC);
    let Some(key) = link else {
        let identity = Identity { sender, holder: HolderId(sender.0) };
        return Ok(Connected { requests, replies, identity, time, height });
    };
    requests.vouch(key).await.map_err(|_| Failure::unavailable())?;
    match replies.recv().await {
        Some(Reply::LoggedIn { identity, .. }) => Ok(Connected { requests, replies, identity, time, height }),
        Some(Reply::LoginFailed { .. }) => Err(Failure::new(
            StatusCode::UNAUTHORIZED,
            "the URL's token is unknown here, or has been retired",
        )),
        _ => Err(Failure::unavailable()),
    }
}

/// What an order took at once comes just before its outcome.
type Waiter = (oneshot::Sender<(Reply, Vec<Detail>)>, Vec<Detail>);

struct Shared {
    /// `None` once the gateway has closed the connection.
    waiting: Option<HashMap<u32, Waiter>>,
    last_id: u32,
    /// The newest block that an outcome has named.
    answered: Height,
    clock: Clock,
    pinged: Instant,
}

pub struct Channel {
    queries: Semaphore,
    requests: Requests,
    shared: Arc<Mutex<Shared>>,
    pub identity: Identity,
    pub unsettled: Unsettled,
    /// Set when the connection closes.
    end: watch::Receiver<Option<Failure>>,
}

/// Takes a request off the list, also if its client has gone.
struct Waiting<'a>(&'a Channel, u32);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        lock(&self.0.shared).waiting.as_mut().map(|waiting| waiting.remove(&self.1));
    }
}

/// Hands each reply to whoever waits for it, and says why the connection closed.
async fn deliver(mut replies: Replies, shared: Arc<Mutex<Shared>>) -> Failure {
    let mut end = Failure::unavailable();
    while let Some(reply) = replies.recv().await {
        if let Reply::Pong { time, .. } = reply {
            lock(&shared).clock = Clock::at(time);
        }
        match reply {
            Reply::Copy { verdict: Verdict::Ack, .. } => {}
            Reply::Copy { id, .. } | Reply::Answer { id, .. } | Reply::Pong { id, .. } => {
                let waiter = lock(&shared).waiting.as_mut().and_then(|waiting| waiting.remove(&id));
                if let Some((waiter, details)) = waiter {
                    _ = waiter.send((reply, details));
                }
            }
            Reply::Detail { id, detail } => {
                if let Some(waiter) = lock(&shared).waiting.as_mut().and_then(|waiting| waiting.get_mut(&id))
                {
                    waiter.1.push(detail);
                }
            }
            Reply::Goodbye { reason } => end = parting(&reason),
            _ => {}
        }
    }
    lock(&shared).waiting = None;
    end
}

impl Channel {
    /// `ended` is called once the connection has closed.
    pub async fn open(
        bridge: &Bridge,
        link: Option<PublicKey>,
        ended: impl FnOnce() + Send + 'static,
    ) -> Result<Self> {
        let Connected { requests, replies, identity, time, .. } = connect(bridge, link).await?;
        if link.is_some() {
            requests.keep_up().await.map_err(|_| Failure::unavailable())?;
            requests.confirm_itself().await.map_err(|_| Failure::unavailable())?;
        }
        let shared = Shared {
            waiting: Some(HashMap::new()),
            last_id: 0,
            answered: Height(0),
            clock: Clock::at(time),
            pinged: Instant::now(),
        };
        let shared = Arc::new(Mutex::new(shared));
        let (delivering, (ending, end)) = (deliver(replies, shared.clone()), watch::channel(None));
        tokio::spawn(async move {
            ending.send_replace(Some(delivering.await));
            ended();
        });
        let queries = Semaphore::new(QUERIES_PER_CHANNEL);
        Ok(Self { queries, requests, shared, identity, unsettled: Unsettled::default(), end })
    }

    /// Waits until the gateway closes the connection.
    pub async fn ended(&self) -> Failure {
        let mut end = self.end.clone();
        end.wait_for(Option::is_some)
            .await
            .ok()
            .and_then(|end| end.clone())
            .unwrap_or_else(Failure::unavailable)
    }

    pub fn is_usable(&self) -> bool {
        let shared = lock(&self.shared);
        shared.waiting.is_some() && shared.pinged.elapsed() < IDLE_TIME
    }

    /// By the venue's clock.
    pub fn now(&self) -> UnixMillis {
        lock(&self.shared).clock.now()
    }

    /// Asks the gateway for the venue's time.
    pub async fn read_clock(&self) -> Result<UnixMillis> {
        match self.call(|id| self.requests.send(Request::Ping { id })).await {
            Ok(Some((Reply::Pong { time, .. }, _))) => Ok(time),
            _ => Err(Failure::unavailable()),
        }
    }

    /// Fails if the connection has closed, and nothing was sent. `None` if the request was sent and not answered.
    async fn call<F: Future<Output = Result<(), Stopped>>>(
        &self,
        send: impl FnOnce(u32) -> F,
    ) -> Result<Option<(Reply, Vec<Detail>)>, Stopped> {
        let (waiter, reply) = oneshot::channel();
        let (id, is_ping_due) = {
            let mut shared = lock(&self.shared);
            let (id, is_ping_due) =
                (shared.last_id.wrapping_add(1).max(1), shared.pinged.elapsed() >= PING_EVERY);
            shared.waiting.as_mut().ok_or(Stopped)?.insert(id, (waiter, Vec::new()));
            shared.last_id = id;
            if is_ping_due {
                shared.pinged = Instant::now();
            }
            (id, is_ping_due)
        };
        let _waiting = Waiting(self, id);
        // It goes first, so that the clock is right by the time of the reply.
        if is_ping_due {
            _ = self.requests.send(Request::Ping { id: 0 }).await;
        }
        send(id).await?;
        Ok(timeout(ANSWER_TIME, reply).await.ok().and_then(Result::ok))
    }

    /// They outlast what the gateway calls an outage, so a venue that is only slow is not called unavailable.
    fn waits_ms(&self) -> impl Iterator<Item = u64> + use<> {
        let more_s = (self.requests.outage_us() / 1_000_000).saturating_sub(1);
        WAITS_MS.into_iter().chain(std::iter::repeat_n(1_000, more_s as usize))
    }

    fn note(&self, outcome: Outcome) {
        let mut shared = lock(&self.shared);
        shared.answered = shared.answered.max(outcome.height);
    }

    pub async fn submit(&self, key: Key, action: Action, terms: LinkTerms) -> (Verdict, Vec<Detail>) {
        let entry = Entry { sender: self.identity.sender, key, action };
        match self.call(|id| self.requests.submit(id, entry, terms)).await {
            Ok(Some((Reply::Copy { verdict, .. }, details))) => {
                if let Verdict::Outcome { outcome, .. } = verdict {
                    self.note(outcome);
                }
                (verdict, details)
            }
            Ok(_) => (Verdict::InDoubt, Vec::new()),
            Err(Stopped) => (Verdict::Refused(Refusal::Unavailable), Vec::new()),
        }
    }

    pub async fn query(&self, query: Query) -> Result<Answer> {
        self.ask(|id| self.requests.send(Request::Query { id, asker: self.identity.sender, query })).await
    }

    /// Makes later queries reflect every outcome that any client has been given, at any gateway. A request that reads an
    /// account begins with this, however many queries it then makes.
    pub async fn confirm(&self) -> Result<()> {
        self.patiently(|| self.ask(|id| self.requests.confirm(id, self.identity.sender))).await.map(drop)
    }

    async fn ask<F: Future<Output = Result<(), Stopped>>>(
        &self,
        send: impl FnOnce(u32) -> F,
    ) -> Result<Answer> {
        let _turn = timeout(ANSWER_TIME, self.queries.acquire()).await.map_err(|_| QueryError::Busy)?;
        match self.call(send).await {
            Ok(Some((Reply::Answer { answer: Answer::Error(error), .. }, _))) => Err(error.into()),
            Ok(Some((Reply::Answer { answer, .. }, _))) => Ok(answer),
            _ => Err(Failure::unavailable()),
        }
    }

    pub async fn fate(&self, key: Key) -> Result<Fate> {
        Ok(unpack!(self.query_patiently(Query::Fate { key }).await?, Answer::Fate(it) => it))
    }

    /// Whether a message has taken this key, or may have in history that is not kept.
    pub async fn is_taken(&self, key: Key) -> Result<bool> {
        Ok(!matches!(self.fate(key).await?, Fate::Unseen | Fate::NeverRan))
    }

    /// What the key ran with, and did. `None` if it never will run. It waits a while for one that still may.
    pub async fn outcome_of(&self, key: Key) -> Result<Option<(Fingerprint, Outcome)>> {
        for wait_ms in self.waits_ms() {
            match self.fate(key).await? {
                Fate::Ran { content, outcome } => {
                    self.note(outcome);
                    return Ok(Some((content, outcome)));
                }
                Fate::NeverRan => return Ok(None),
                Fate::TooOld => return Err(QueryError::TooOld.into()),
                Fate::Unseen | Fate::Committed { .. } => {
                    tokio::time::sleep(Duration::from_millis(wait_ms)).await
                }
            }
        }
        Err(may_still_run())
    }

    /// Waits a while until no order with this cloid that has gone through here may still run.
    pub async fn settled(&self, label: Label) -> Result<()> {
        let mut keys = self.unsettled.keys(label);
        for wait_ms in self.waits_ms() {
            while let Some(&key) = keys.last() {
                match self.fate(key).await? {
                    Fate::Ran { outcome, .. } => self.note(outcome),
                    Fate::Unseen if self.unsettled.keys(label).contains(&key) => break,
                    Fate::Committed { .. } => break,
                    _ => {}
                }
                keys.pop();
            }
            if keys.is_empty() {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(wait_ms)).await;
        }
        Err(may_still_run())
    }

    /// Waits until the blocks of all outcomes so far are sealed. Cancels and post-only orders are answered before that,
    /// and the history has only sealed blocks.
    pub async fn sealed(&self) -> Result<()> {
        let wanted = lock(&self.shared).answered;
        self.wait_for_block(|header| header.height >= wanted).await
    }

    /// Makes later queries reflect this block, and all that the gateway has published. Otherwise they may be answered by a
    /// node that is a little behind.
    pub async fn catch_up(&self, height: Height) -> Result<()> {
        self.requests.catch_up(height).await.map_err(|_| Failure::unavailable())
    }

    /// Makes later queries reflect all that has run, through any gateway.
    pub async fn join(&self) -> Result<()> {
        self.requests.join().await.map_err(|_| Failure::unavailable())
    }

    /// Makes later queries reflect all that ran until this time.
    pub async fn catch_up_to_time(&self, time: UnixMillis) -> Result<()> {
        self.wait_for_block(|header| header.time >= time).await?;
        self.catch_up(Height(0)).await
    }

    /// Waits a while until the newest block `is_wanted`.
    pub async fn wait_for_block(&self, is_wanted: impl Fn(BlockHeader) -> bool) -> Result<()> {
        for wait_ms in self.waits_ms() {
            if unpack!(self.query_patiently(Query::Header { height: None }).await?, Answer::Header(it) => is_wanted(it))
            {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(wait_ms)).await;
        }
        Err(Failure::unavailable())
    }

    /// For a query of the past, whose index may be a little behind the newest block.
    pub async fn query_patiently(&self, query: Query) -> Result<Answer> {
        self.patiently(|| self.query(query.clone())).await
    }

    async fn patiently<F: Future<Output = Result<Answer>>>(&self, ask: impl Fn() -> F) -> Result<Answer> {
        for wait_ms in self.waits_ms() {
            match ask().await {
                Err(failure) if failure.status == StatusCode::TOO_MANY_REQUESTS => {}
                answer => return answer,
            }
            tokio::time::sleep(Duration::from_millis(wait_ms)).await;
        }
        ask().await
    }
}
