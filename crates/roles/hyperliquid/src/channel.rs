//! A bridge connection on which many requests wait at once, all for one sender.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use tidewater_api::limits::ANSWER_TIME;
use tidewater_bridge::{Bridge, Replies, Requests, Stopped};
use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::detail::{Detail, Traded};
use tidewater_types::query::{Answer, Query};
use tidewater_types::venue::Identity;
use tidewater_types::{Action, Entry, Height, HolderId, Key, PublicKey, Refusal, SenderId, UnixMillis};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::failure::{Failure, Result};
use crate::{Address, lock};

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

/// How often a connection that is in use asks for the venue's time.
pub const PING_EVERY: Duration = Duration::from_secs(10);
/// One that has been idle for this long is not used again, since the gateway will soon close it.
const IDLE_TIME: Duration = Duration::from_secs(240);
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

/// Logs in as the link with this key, or with none stays one of the public.
pub async fn connect(
    bridge: &Bridge,
    link: Option<PublicKey>,
) -> Result<(Requests, Replies, Identity, Clock)> {
    let (requests, mut replies) = bridge.connect();
    requests.send(Request::Explain).await.map_err(|_| Failure::unavailable())?;
    let Some(Reply::Hello { time, .. }) = replies.recv().await else { return Err(Failure::unavailable()) };
    let (clock, sender) = (Clock::at(time), SenderId::PUBLIC);
    let Some(key) = link else {
        return Ok((requests, replies, Identity { sender, holder: HolderId(sender.0) }, clock));
    };
    requests.vouch(key).await.map_err(|_| Failure::unavailable())?;
    match replies.recv().await {
        Some(Reply::LoggedIn { identity, .. }) => Ok((requests, replies, identity, clock)),
        Some(Reply::LoginFailed { .. }) => Err(Failure::new(
            StatusCode::UNAUTHORIZED,
            "the URL's token is unknown here, or has been retired",
        )),
        _ => Err(Failure::unavailable()),
    }
}

/// What an order took at once comes just before its outcome.
type Waiter = (oneshot::Sender<(Reply, Option<Traded>)>, Option<Traded>);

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
    requests: Requests,
    shared: Arc<Mutex<Shared>>,
    pub identity: Identity,
}

/// Takes a request off the list, also if its client has gone.
struct Waiting<'a>(&'a Channel, u32);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        lock(&self.0.shared).waiting.as_mut().map(|waiting| waiting.remove(&self.1));
    }
}

/// Hands each reply to whoever waits for it.
async fn deliver(mut replies: Replies, shared: Arc<Mutex<Shared>>) {
    while let Some(reply) = replies.recv().await {
        match reply {
            Reply::Copy { verdict: Verdict::Ack, .. } => {}
            Reply::Copy { id, .. } | Reply::Answer { id, .. } => {
                let waiter = lock(&shared).waiting.as_mut().and_then(|waiting| waiting.remove(&id));
                if let Some((waiter, traded)) = waiter {
                    _ = waiter.send((reply, traded));
                }
            }
            Reply::Detail { id, detail: Detail::Traded(traded) } => {
                if let Some(waiter) = lock(&shared).waiting.as_mut().and_then(|waiting| waiting.get_mut(&id))
                {
                    waiter.1 = Some(traded);
                }
            }
            Reply::Pong { time, .. } => lock(&shared).clock = Clock::at(time),
            _ => {}
        }
    }
    lock(&shared).waiting = None;
}

impl Channel {
    /// `ended` is called once the connection has closed.
    pub async fn open(
        bridge: &Bridge,
        link: Option<PublicKey>,
        ended: impl FnOnce() + Send + 'static,
    ) -> Result<Self> {
        let (requests, replies, identity, clock) = connect(bridge, link).await?;
        let shared = Shared {
            waiting: Some(HashMap::new()),
            last_id: 0,
            answered: Height(0),
            clock,
            pinged: Instant::now(),
        };
        let shared = Arc::new(Mutex::new(shared));
        let delivering = deliver(replies, shared.clone());
        tokio::spawn(async move {
            delivering.await;
            ended();
        });
        Ok(Self { requests, shared, identity })
    }

    pub fn is_usable(&self) -> bool {
        let shared = lock(&self.shared);
        shared.waiting.is_some() && shared.pinged.elapsed() < IDLE_TIME
    }

    /// By the venue's clock.
    pub fn now(&self) -> UnixMillis {
        lock(&self.shared).clock.now()
    }

    /// Fails if the connection has closed, and nothing was sent. `None` if the request was sent and not answered.
    async fn call<F: Future<Output = Result<(), Stopped>>>(
        &self,
        send: impl FnOnce(u32) -> F,
    ) -> Result<Option<(Reply, Option<Traded>)>, Stopped> {
        let (waiter, reply) = oneshot::channel();
        let (id, is_ping_due) = {
            let mut shared = lock(&self.shared);
            let (id, is_ping_due) = (shared.last_id.wrapping_add(1), shared.pinged.elapsed() >= PING_EVERY);
            shared.waiting.as_mut().ok_or(Stopped)?.insert(id, (waiter, None));
            shared.last_id = id;
            if is_ping_due {
                shared.pinged = Instant::now();
            }
            (id, is_ping_due)
        };
        let _waiting = Waiting(self, id);
        send(id).await?;
        if is_ping_due {
            _ = self.requests.send(Request::Ping { id: 0 }).await;
        }
        Ok(timeout(ANSWER_TIME, reply).await.ok().and_then(Result::ok))
    }

    pub async fn submit(
        &self,
        key: Key,
        action: Action,
        agent: Option<Address>,
    ) -> (Verdict, Option<Traded>) {
        let entry = Entry { sender: self.identity.sender, key, action };
        match self.call(|id| self.requests.submit(id, entry, agent.map(|it| it.0))).await {
            Ok(Some((Reply::Copy { verdict, .. }, traded))) => {
                if let Verdict::Outcome { outcome, .. } = verdict {
                    let mut shared = lock(&self.shared);
                    shared.answered = shared.answered.max(outcome.height);
                }
                (verdict, traded)
            }
            Ok(_) => (Verdict::InDoubt, None),
            Err(Stopped) => (Verdict::Refused(Refusal::Unavailable), None),
        }
    }

    pub async fn query(&self, query: Query) -> Result<Answer> {
        match self
            .call(|id| self.requests.send(Request::Query { id, asker: self.identity.sender, query }))
            .await
        {
            Ok(Some((Reply::Answer { answer: Answer::Error(error), .. }, _))) => Err(error.into()),
            Ok(Some((Reply::Answer { answer, .. }, _))) => Ok(answer),
            _ => Err(Failure::unavailable()),
        }
    }

    /// Waits until `height` is sealed, and the blocks of all outcomes so far. Cancels and post-only orders are answered
    /// before that, and the history has only sealed blocks.
    pub async fn sealed(&self, height: Height) -> Result<()> {
        let wanted = height.max(lock(&self.shared).answered);
        for wait_ms in WAITS_MS {
            if unpack!(self.query(Query::Header { height: None }).await?, Answer::Header(it) => it.height)
                >= wanted
            {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(wait_ms)).await;
        }
        Err(Failure::unavailable())
    }

    /// For a query of the past, whose index may be a little behind the newest block.
    pub async fn query_patiently(&self, query: Query) -> Result<Answer> {
        for wait_ms in WAITS_MS {
            match self.query(query.clone()).await {
                Err(failure) if failure.status == StatusCode::TOO_MANY_REQUESTS => {}
                answer => return answer,
            }
            tokio::time::sleep(Duration::from_millis(wait_ms)).await;
        }
        self.query(query).await
    }
}
