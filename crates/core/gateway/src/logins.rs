//! Logins whose signature holds: ask the executor whose key it is.
//!
//! "Not registered" is final for a client, who may have heard of its registration from a replica that
//! is ahead of ours. So that answer counts only if it comes from a block sealed after the login began.
//! That a key works counts only as of a recent block, and only from the executor in use, which will say when it ends.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use tidewater_types::client::{NOT_REGISTERED, Reply};
use tidewater_types::login::Login;
use tidewater_types::machine::{Now, Outbox};
use tidewater_types::peer::ToExecutor;
use tidewater_types::{Micros, NodeId, PublicKey, UnixMillis};

use crate::ConnectionId;
use crate::limits::{ANSWER_TIMEOUT_US, MAX_SENDERS_PER_CONNECTION};
use crate::sessions::Sessions;
use crate::venue::Venue;

const KEYS_PER_TURN: usize = 1024;
const ASK_AGAIN_US: Micros = 250_000;
const UNAVAILABLE: &str = "unavailable: this gateway cannot reach a replica that is caught up";
/// A goodbye, unlike a failed login, makes a client try its next gateway.
const NOT_PRIVATE: &str = "unavailable: the operator, the oracle and the reader log in only at a gateway \
                           that the cluster file marks `private = true`";

struct Attempt {
    connection: ConnectionId,
    since_us: Micros,
    /// Once its key has been called unknown: how new a block must be for that to stand.
    final_at: Option<UnixMillis>,
}

#[derive(Default)]
pub struct Logins {
    /// A key stays until its next review, even with no login left, so it is never twice in `reviews`.
    waiting: BTreeMap<PublicKey, Vec<Attempt>>,
    reviews: VecDeque<(Micros, PublicKey)>,
    unasked: VecDeque<PublicKey>,
    /// The executor in use at the last turn. Another has not been asked about any key.
    asked: Option<NodeId>,
    /// When to ask again for the logouts, since a busy executor may drop the key that marks their end.
    recheck_us: Micros,
    under_way: usize,
    pub logins_total: u64,
    /// Replicas take this gateway's word for traders only.
    pub is_public: bool,
}

/// Counts a login in, unless its connection is full. [`finish`] counts it out.
pub fn begin(connection: ConnectionId, public_key: PublicKey, sessions: &mut Sessions) -> bool {
    let Some(session) = sessions.get(connection) else { return false };
    let room = session.senders.len() + session.logins < MAX_SENDERS_PER_CONNECTION;
    session.logins += 1;
    if !room {
        let reason = format!("a connection carries at most {MAX_SENDERS_PER_CONNECTION} senders");
        finish(connection, public_key, Err(&reason), sessions);
    }
    room
}

pub fn finish(
    connection: ConnectionId,
    public_key: PublicKey,
    result: Result<Login, &str>,
    sessions: &mut Sessions,
) {
    let Some(session) = sessions.get(connection) else { return };
    session.logins -= 1;
    let reply = match result {
        Ok(login) => {
            sessions.log_in(connection, public_key, login);
            Reply::LoggedIn { public_key, identity: login.identity }
        }
        Err(reason) => Reply::LoginFailed { public_key, reason: reason.to_owned() },
    };
    sessions.reply(connection, reply);
}

impl Logins {
    /// `connection` has begun a login, and has proved that it holds `key`.
    pub fn proved(
        &mut self,
        now_us: Micros,
        connection: ConnectionId,
        key: PublicKey,
        sessions: &mut Sessions,
    ) {
        let own = sessions.get(connection).map_or(0, |session| session.logins);
        if !sessions.admit_login(connection, own, self.under_way) {
            return;
        }
        let logins = self.waiting.entry(key).or_insert_with(|| {
            self.reviews.push_back((now_us + ASK_AGAIN_US, key));
            Vec::new()
        });
        if logins.is_empty() {
            self.unasked.push_back(key);
        }
        logins.push(Attempt { connection, since_us: now_us, final_at: None });
        self.under_way += 1;
    }

    /// Takes the answer of the executor in use for `key`, as of a block that was sealed at `time`.
    pub fn identified(
        &mut self,
        now: Now,
        time: UnixMillis,
        (key, login): (PublicKey, Option<Login>),
        venue: &Venue,
        sessions: &mut Sessions,
    ) {
        sessions.logouts.identified(key);
        let Some(logins) = self.waiting.get_mut(&key) else { return };
        let before = logins.len();
        logins.retain_mut(|Attempt { connection, final_at, .. }| {
            if self.is_public
                && login.is_some_and(|it| it.identity.sender.is_privileged() || it.identity.may_be_oracle())
            {
                sessions.dismiss(*connection, NOT_PRIVATE);
            } else if login.is_some() && venue.is_current(now, time)
                || login.is_none() && time >= *final_at.get_or_insert_with(|| venue.beyond_the_present(now))
            {
                finish(*connection, key, login.ok_or(NOT_REGISTERED), sessions);
                self.logins_total += u64::from(login.is_some());
            } else if !venue.is_out(now) {
                return true;
            } else {
                sessions.dismiss(*connection, UNAVAILABLE);
            }
            false
        });
        self.under_way -= before - logins.len();
    }

    /// The link to the executor was lost for a moment, with whatever was on its way.
    pub fn executor_changed(&mut self) {
        self.asked = None;
    }

    /// Says whether work is left for another turn.
    pub fn poll(
        &mut self,
        now_us: Micros,
        executor: Option<NodeId>,
        sessions: &mut Sessions,
        out: &mut Outbox,
    ) -> bool {
        self.review(now_us, sessions);
        if mem::replace(&mut self.asked, executor) != executor {
            self.unasked =
                self.waiting.iter().filter(|(_, it)| !it.is_empty()).map(|(&key, _)| key).collect();
            sessions.logouts.executor_changed();
        }
        if let Some(executor) = executor
            && (sessions.logouts.begin_question() || now_us >= self.recheck_us)
            && let Some((first, mark)) = sessions.logouts.question
        {
            out.send(executor, ToExecutor::Recheck(first));
            out.send(executor, ToExecutor::Identify(vec![mark]));
            self.recheck_us = now_us + ASK_AGAIN_US;
        }
        let keys: Vec<_> = self.unasked.drain(..self.unasked.len().min(KEYS_PER_TURN)).collect();
        if let Some(executor) = executor.filter(|_| !keys.is_empty()) {
            out.send(executor, ToExecutor::Identify(keys));
        }
        !self.unasked.is_empty()
    }

    /// Asks again about keys that have no final answer.
    fn review(&mut self, now_us: Micros, sessions: &mut Sessions) {
        for _ in 0..KEYS_PER_TURN {
            let Some((_, key)) = self.reviews.pop_front_if(|(due_us, _)| *due_us <= now_us) else { return };
            let logins = self.waiting.get_mut(&key).expect("only a review removes a key");
            for login in logins.extract_if(.., |login| now_us >= login.since_us + ANSWER_TIMEOUT_US) {
                self.under_way -= 1;
                sessions.dismiss(login.connection, UNAVAILABLE);
            }
            if logins.is_empty() {
                self.waiting.remove(&key);
            } else {
                self.unasked.push_back(key);
                self.reviews.push_back((now_us + ASK_AGAIN_US, key));
            }
        }
    }
}
