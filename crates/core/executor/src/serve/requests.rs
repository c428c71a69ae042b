//! Gateways' questions, queued so that they cannot crowd out trading or each other.
//!
//! Logins and look-ups of recent keys are part of trading and cheap: a bounded number is answered in
//! each poll. Queries draw on an [`Allowance`], and all that is about the past goes on to the archivist.
//! Gateways take turns at keys, and holders at [`Queries`].

use tidewater_archivist::{Errand, Queue};
use tidewater_policy::allowance::Allowance;
use tidewater_policy::turns::Turns;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Notice, ToGateway};
use tidewater_types::venue::Identity;
use tidewater_types::{Fate, Key, Micros, NodeId, PublicKey, SenderId};

use super::Reader;
use super::queries::Queries;

/// For each gateway. Keys past the limit are dropped, and the gateway asks again.
const MOST_KEYS: usize = 128 << 10;
/// Of each kind.
const KEYS_PER_POLL: usize = 1_024;

pub struct Requests {
    logins: Turns<NodeId, PublicKey>,
    look_ups: Turns<NodeId, (SenderId, Key)>,
    pub queries: Queries,
    allowance: Allowance,
}

impl Requests {
    pub fn new() -> Self {
        let (logins, look_ups) = (Turns::new(MOST_KEYS), Turns::new(MOST_KEYS));
        Self { logins, look_ups, queries: Queries::default(), allowance: Allowance::default() }
    }

    pub fn identify(&mut self, from: NodeId, keys: Vec<PublicKey>) {
        self.logins.extend(from, keys);
    }

    pub fn look_up(&mut self, from: NodeId, keys: Vec<(SenderId, Key)>) {
        self.look_ups.extend(from, keys);
    }

    pub fn forget(&mut self, gateway: NodeId) {
        self.logins.forget(gateway);
        self.look_ups.forget(gateway);
        self.queries.forget(gateway);
    }

    /// For a node that is not caught up. Logins and look-ups have no way to say so, and wait.
    pub fn refuse_queries(&mut self, out: &mut Outbox) {
        self.queries.refuse(KEYS_PER_POLL, out);
    }

    /// Answers some, and returns when to call again.
    pub fn poll(&mut self, reader: &Reader, archivist: &mut Queue, out: &mut Outbox) -> Micros {
        self.logins.serve(KEYS_PER_POLL, |gateway, keys| {
            let keys = keys.into_iter().map(|key| (key, reader.engine.login(&key))).collect();
            out.send(gateway, ToGateway::Identified { time: reader.engine.header().time, keys });
        });
        self.look_ups.serve(KEYS_PER_POLL, |gateway, keys| {
            let (old, recent): (Vec<Notice>, Vec<Notice>) =
                reader.engine.fates(&keys).into_iter().partition(|notice| notice.fate == Fate::TooOld);
            for of_one in old.chunk_by(|a, b| a.sender == b.sender) {
                let sender = of_one[0].sender;
                let asker = reader.engine.identity(sender).unwrap_or(Identity::PUBLIC);
                let keys: Vec<_> = of_one.iter().map(|notice| (sender, notice.key)).collect();
                archivist.ask(Errand::LookUp(gateway, asker, keys), out);
            }
            if !recent.is_empty() {
                out.send(gateway, ToGateway::Fates(recent));
            }
        });
        while self.queries.due_us(&self.allowance) <= reader.now_us {
            self.queries.answer_next(reader, &mut self.allowance, archivist, out);
        }
        let has_keys = !self.logins.is_empty() || !self.look_ups.is_empty();
        if has_keys { reader.now_us } else { self.queries.due_us(&self.allowance) }
    }
}
