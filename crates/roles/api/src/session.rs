//! A bridge connection that carries one request at a time, for one sender or for the public.

use std::sync::{Arc, Mutex, MutexGuard};

use tidewater_bridge::{Bridge, Replies, Requests};
use tidewater_json::{Problem, ProblemCode};
use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::detail::Detail;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{Effect, Fate, Height, Key, PublicKey};
use tokio::time::timeout;

use crate::limits::ANSWER_TIME;

pub struct Session {
    requests: Requests,
    replies: Replies,
    owes_reply: bool,
    /// `None` if it has not logged in.
    pub public_key: Option<PublicKey>,
    pub identity: Identity,
    /// Those that came ahead of the last reply.
    details: Vec<Detail>,
    newest_outcome: Option<Height>,
}

/// The session of an HTTP connection's last request. The next is nearly always from the same sender,
/// and then saves a round trip to the gateway's thread.
#[derive(Clone, Default)]
pub struct Spare(Arc<Mutex<Kept>>);

#[derive(Default)]
struct Kept {
    session: Option<Session>,
    newest_outcome: Option<Height>,
}

impl Spare {
    fn kept(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().expect("no holder of this lock panics")
    }

    /// The block of the newest outcome that the connection was given, which a new session must reflect.
    pub fn newest_outcome(&self) -> Option<Height> {
        self.kept().newest_outcome
    }

    pub fn take(&self, public_key: Option<PublicKey>) -> Option<Session> {
        let session = self.kept().session.take();
        // Any reply that waits now is the gateway's goodbye.
        session.filter(|it| it.public_key == public_key && it.replies.is_empty() && !it.replies.is_closed())
    }

    /// A session that still owes a reply is dropped: the next request would take that reply for its own.
    pub fn keep(&self, session: Session) {
        let mut kept = self.kept();
        kept.newest_outcome = kept.newest_outcome.max(session.newest_outcome);
        if !session.owes_reply {
            kept.session = Some(session);
        }
    }
}

pub fn unavailable() -> Problem {
    QueryError::Unavailable.into()
}

/// The next reply that ends a request.
async fn final_reply(replies: &mut Replies, details: &mut Vec<Detail>) -> Option<Reply> {
    loop {
        match timeout(ANSWER_TIME, replies.recv()).await.ok()?? {
            Reply::Hello { .. } | Reply::Copy { verdict: Verdict::Ack, .. } => {}
            Reply::Detail { detail, .. } => details.push(detail),
            reply => return Some(reply),
        }
    }
}

impl Session {
    /// The caller has checked that its client holds the secret of `public_key`.
    pub async fn open(bridge: &Bridge, public_key: Option<PublicKey>) -> Result<Self, Problem> {
        let (requests, mut replies) = bridge.connect();
        requests.send(Request::Explain).await.map_err(|_| unavailable())?;
        let (mut identity, mut details) = (Identity::PUBLIC, Vec::new());
        if let Some(public_key) = public_key {
            requests.vouch(public_key).await.map_err(|_| unavailable())?;
            identity = match final_reply(&mut replies, &mut details).await {
                Some(Reply::LoggedIn { identity, .. }) => identity,
                Some(Reply::LoginFailed { reason, .. }) => {
                    return Err(Problem::new(ProblemCode::NotLoggedIn, reason));
                }
                _ => return Err(unavailable()),
            };
        }
        Ok(Self { requests, replies, owes_reply: false, public_key, identity, details, newest_outcome: None })
    }

    /// Makes its queries reflect block `height`, and every block that the gateway has published.
    pub async fn catch_up(&self, height: Height) -> Result<(), Problem> {
        self.requests.catch_up(height).await.map_err(|_| unavailable())
    }

    pub async fn make_internal(&self) -> Result<(), Problem> {
        self.requests.make_internal().await.map_err(|_| unavailable())
    }

    /// `None` means that the request may have been taken, and was not answered.
    pub async fn call(&mut self, request: Request) -> Option<Reply> {
        self.owes_reply = true;
        self.details.clear();
        self.requests.send(request).await.ok()?;
        let reply = final_reply(&mut self.replies, &mut self.details).await?;
        self.owes_reply = matches!(reply, Reply::Goodbye { .. });
        if let Reply::Copy { verdict: Verdict::Outcome { outcome, .. }, .. }
        | Reply::Answer { answer: Answer::Fate(Fate::Ran { outcome, .. }), .. } = &reply
        {
            self.newest_outcome = self.newest_outcome.max(Some(outcome.height));
        }
        Some(reply)
    }

    /// The numbers behind the outcome that `key` has just got. A retry's are read from its block.
    pub async fn details(&mut self, key: Key, effect: Effect, is_retry: bool) -> Vec<Detail> {
        if self.details.is_empty()
            && effect.has_details(is_retry)
            && let Ok(Answer::Details(details)) = self.query(Query::Details { key }).await
        {
            return details;
        }
        std::mem::take(&mut self.details)
    }

    pub async fn query(&mut self, query: Query) -> Result<Answer, Problem> {
        match self.call(Request::Query { id: 0, asker: self.identity.sender, query }).await {
            Some(Reply::Answer { answer: Answer::Error(error), .. }) => Err(error.into()),
            Some(Reply::Answer { answer, .. }) => Ok(answer),
            _ => Err(unavailable()),
        }
    }
}
