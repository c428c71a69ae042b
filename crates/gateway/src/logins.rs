//! Logins: check the signature off the trading thread, then ask the executor whose key it is.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use tidewater_types::client::Reply;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::ToExecutor;
use tidewater_types::venue::Identity;
use tidewater_types::{Micros, NodeId, PublicKey};

use crate::jobs::{Claim, Job, Work};
use crate::limits::{ANSWER_TIMEOUT_US, MAX_BAD_LOGINS, MAX_LOGINS, MAX_SENDERS_PER_CONNECTION};
use crate::sessions::Sessions;
use crate::{ConnectionId, Map};

/// About a millisecond of work.
const CLAIMS_PER_JOB: usize = 32;
/// Enough to keep a few threads busy, and few enough that a newcomer's turn comes soon.
const MAX_JOBS: usize = 6;
const KEYS_PER_TURN: usize = 1024;
/// An unknown key is asked about again after this long, and only then fails: the client may have
/// heard of its registration from a replica that is ahead of ours.
const ASK_AGAIN_US: Micros = 250_000;

/// The connections that have proved that they hold one key.
struct Proved {
    connections: Vec<ConnectionId>,
    since_us: Micros,
}

#[derive(Default)]
pub struct Logins {
    /// Connections take turns, so that one with thousands of logins delays no other.
    claims: Map<ConnectionId, VecDeque<Claim>>,
    turns: VecDeque<ConnectionId>,
    jobs: usize,
    proved: BTreeMap<PublicKey, Proved>,
    unasked: VecDeque<PublicKey>,
    asked: VecDeque<(Micros, PublicKey, Micros)>,
    under_way: usize,
    pub logins_total: u64,
}

impl Logins {
    pub fn claim(&mut self, claim: Claim, sessions: &mut Sessions) {
        if self.begin(claim.connection, claim.public_key, sessions) {
            let queue = self.claims.entry(claim.connection).or_default();
            if queue.is_empty() {
                self.turns.push_back(claim.connection);
            }
            queue.push_back(claim);
        }
    }

    pub fn vouch(
        &mut self,
        now_us: Micros,
        connection: ConnectionId,
        key: PublicKey,
        sessions: &mut Sessions,
    ) {
        if self.begin(connection, key, sessions) {
            self.prove(now_us, connection, key);
        }
    }

    fn begin(&mut self, connection: ConnectionId, public_key: PublicKey, sessions: &mut Sessions) -> bool {
        let Some(session) = sessions.get(connection) else { return false };
        if session.senders.len() + session.logins >= MAX_SENDERS_PER_CONNECTION {
            let reason = format!("a connection carries at most {MAX_SENDERS_PER_CONNECTION} senders");
            sessions.reply(connection, Reply::LoginFailed { public_key, reason });
            return false;
        }
        // The second half of the room is kept for connections that ask for little.
        if self.under_way >= if session.logins < 16 { MAX_LOGINS } else { MAX_LOGINS / 2 } {
            sessions.dismiss(connection, "busy: too many logins are under way at this gateway");
            return false;
        }
        session.logins += 1;
        self.under_way += 1;
        true
    }

    fn finish(
        &mut self,
        connection: ConnectionId,
        public_key: PublicKey,
        result: Result<Identity, &str>,
        sessions: &mut Sessions,
    ) {
        self.under_way -= 1;
        let Some(session) = sessions.get(connection) else { return };
        session.logins -= 1;
        let reply = match result {
            Ok(identity) => {
                session.senders.insert(identity.sender, identity.holder);
                self.logins_total += 1;
                Reply::LoggedIn { public_key, identity }
            }
            Err(reason) => Reply::LoginFailed { public_key, reason: reason.to_owned() },
        };
        sessions.reply(connection, reply);
    }

    pub fn verified(&mut self, now_us: Micros, claims: Vec<(Claim, bool)>, sessions: &mut Sessions) {
        self.jobs -= 1;
        for (Claim { connection, public_key, .. }, holds) in claims {
            if holds {
                self.prove(now_us, connection, public_key);
                continue;
            }
            self.finish(connection, public_key, Err("the signature does not match the challenge"), sessions);
            let Some(session) = sessions.get(connection) else { continue };
            session.bad_logins += 1;
            if session.bad_logins >= MAX_BAD_LOGINS {
                sessions.dismiss(connection, format!("invalid: {MAX_BAD_LOGINS} logins had a bad signature"));
            }
        }
    }

    fn prove(&mut self, now_us: Micros, connection: ConnectionId, key: PublicKey) {
        let proved = self.proved.entry(key).or_insert_with(|| {
            self.unasked.push_back(key);
            self.asked.push_back((now_us + ASK_AGAIN_US, key, now_us));
            Proved { connections: Vec::new(), since_us: now_us }
        });
        proved.connections.push(connection);
    }

    pub fn identified(
        &mut self,
        now_us: Micros,
        keys: Vec<(PublicKey, Option<Identity>)>,
        sessions: &mut Sessions,
    ) {
        for (key, identity) in keys {
            let Some(proved) = self.proved.get(&key) else { continue };
            if identity.is_none() && now_us < proved.since_us + ASK_AGAIN_US {
                continue;
            }
            for connection in self.proved.remove(&key).expect("just found").connections {
                self.finish(connection, key, identity.ok_or("this public key is not registered"), sessions);
            }
        }
    }

    /// Says whether work is left for another turn.
    pub fn poll(
        &mut self,
        now_us: Micros,
        executor: Option<NodeId>,
        sessions: &mut Sessions,
        jobs: &mut Vec<Job>,
        out: &mut Outbox,
    ) -> bool {
        while self.jobs < MAX_JOBS && !self.turns.is_empty() {
            jobs.push(Job(Work::Verify(self.next_claims(sessions))));
            self.jobs += 1;
        }
        self.review_asked(now_us, sessions);
        let keys: Vec<_> = self.unasked.drain(..self.unasked.len().min(KEYS_PER_TURN)).collect();
        if let Some(executor) = executor.filter(|_| !keys.is_empty()) {
            out.send(executor, ToExecutor::Identify(keys));
        }
        !self.unasked.is_empty()
    }

    fn next_claims(&mut self, sessions: &mut Sessions) -> Vec<Claim> {
        let mut claims = Vec::new();
        while claims.len() < CLAIMS_PER_JOB
            && let Some(connection) = self.turns.pop_front()
        {
            let queue = self.claims.get_mut(&connection).expect("a connection with a turn has claims");
            if sessions.get(connection).is_none() {
                self.under_way -= mem::take(queue).len();
            }
            claims.extend(queue.pop_front());
            if queue.is_empty() {
                self.claims.remove(&connection);
            } else {
                self.turns.push_back(connection);
            }
        }
        claims
    }

    /// Asks again about keys that have no answer, which also covers a change of executor.
    fn review_asked(&mut self, now_us: Micros, sessions: &mut Sessions) {
        for _ in 0..KEYS_PER_TURN {
            let Some((_, key, since_us)) = self.asked.pop_front_if(|(due_us, ..)| *due_us <= now_us) else {
                return;
            };
            if self.proved.get(&key).is_none_or(|proved| proved.since_us != since_us) {
                continue;
            }
            if now_us < since_us + ANSWER_TIMEOUT_US {
                self.unasked.push_back(key);
                self.asked.push_back((now_us + ASK_AGAIN_US, key, since_us));
                continue;
            }
            for connection in self.proved.remove(&key).expect("just found").connections {
                self.under_way -= 1;
                sessions.dismiss(
                    connection,
                    "unavailable: this gateway cannot reach a replica that is caught up",
                );
            }
        }
    }
}
