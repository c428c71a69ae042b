//! A bridge connection that carries one request at a time, for one sender.

use std::sync::{Arc, Mutex};

use tidewater_bridge::{Bridge, Replies, Requests};
use tidewater_json::{Problem, ProblemCode};
use tidewater_types::PublicKey;
use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tokio::time::timeout;

use crate::limits::ANSWER_TIME;

pub struct Session {
    requests: Requests,
    replies: Replies,
    owes_reply: bool,
    pub public_key: PublicKey,
    pub identity: Identity,
}

/// The session of an HTTP connection's last request. The next is nearly always from the same sender,
/// and then saves a round trip to the gateway's thread.
#[derive(Clone, Default)]
pub struct Spare(Arc<Mutex<Option<Session>>>);

impl Spare {
    pub fn take(&self, public_key: PublicKey) -> Option<Session> {
        let session = self.0.lock().expect("no holder of this lock panics").take();
        // Any reply that waits now is the gateway's goodbye.
        session.filter(|it| it.public_key == public_key && it.replies.is_empty() && !it.replies.is_closed())
    }

    /// A session that still owes a reply is dropped: the next request would take that reply for its own.
    pub fn keep(&self, session: Session) {
        if !session.owes_reply {
            *self.0.lock().expect("no holder of this lock panics") = Some(session);
        }
    }
}

pub fn unavailable() -> Problem {
    QueryError::Unavailable.into()
}

/// The next reply that ends a request.
async fn final_reply(replies: &mut Replies) -> Option<Reply> {
    loop {
        match timeout(ANSWER_TIME, replies.recv()).await.ok()?? {
            Reply::Hello { .. } | Reply::Copy { verdict: Verdict::Ack, .. } => {}
            reply => return Some(reply),
        }
    }
}

impl Session {
    /// The caller has checked that its client holds the secret of `public_key`.
    pub async fn open(bridge: &Bridge, public_key: PublicKey) -> Result<Self, Problem> {
        let (requests, mut replies) = bridge.connect();
        requests.send(Request::Extend).await.map_err(|_| unavailable())?;
        requests.vouch(public_key).await.map_err(|_| unavailable())?;
        match final_reply(&mut replies).await {
            Some(Reply::LoggedIn { identity, .. }) => {
                Ok(Self { requests, replies, owes_reply: false, public_key, identity })
            }
            Some(Reply::LoginFailed { reason, .. }) => Err(Problem::new(ProblemCode::NotLoggedIn, reason)),
            _ => Err(unavailable()),
        }
    }

    /// `None` means that the request may have been taken, and was not answered.
    pub async fn call(&mut self, request: Request) -> Option<Reply> {
        self.owes_reply = true;
        self.requests.send(request).await.ok()?;
        let reply = final_reply(&mut self.replies).await?;
        self.owes_reply = matches!(reply, Reply::Goodbye { .. });
        Some(reply)
    }

    pub async fn query(&mut self, query: Query) -> Result<Answer, Problem> {
        match self.call(Request::Query { id: 0, asker: self.identity.sender, query }).await {
            Some(Reply::Answer { answer: Answer::Error(error), .. }) => Err(error.into()),
            Some(Reply::Answer { answer, .. }) => Ok(answer),
            _ => Err(unavailable()),
        }
    }
}
