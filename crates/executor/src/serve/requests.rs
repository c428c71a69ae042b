//! Gateways' questions, queued so that they cannot crowd out trading or each other.
//!
//! Logins and look-ups of recent keys are part of trading and cheap: a bounded number is answered in
//! each poll. Queries and look-ups of old keys draw on an [`Allowance`]. Gateways take turns at both.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Notice, ToGateway};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{Fate, Key, Micros, NodeId, PublicKey, SenderId};

use super::Reader;
use super::allowance::Allowance;

/// For each gateway. Keys past the limit are dropped, and the gateway asks again.
const MOST_KEYS: usize = 128 << 10;
const MOST_QUERIES: usize = 16 << 10;
/// Of each kind.
const KEYS_PER_POLL: usize = 1_024;

/// A bounded queue for each gateway, served in turn.
struct Turns<T> {
    queues: BTreeMap<NodeId, VecDeque<T>>,
    served: Bound<NodeId>,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), served: Bound::Unbounded }
    }
}

impl<T> Turns<T> {
    /// Adds as many as fit under `limit`, and returns how many that was.
    fn extend(&mut self, from: NodeId, items: impl IntoIterator<Item = T>, limit: usize) -> usize {
        let mut items = items.into_iter().peekable();
        if items.peek().is_none() {
            return 0;
        }
        let queue = self.queues.entry(from).or_default();
        let before = queue.len();
        queue.extend(items.take(limit - before));
        queue.len() - before
    }

    /// Up to `most` items of the gateway whose turn it is.
    fn next(&mut self, most: usize) -> Option<(NodeId, Vec<T>)> {
        let later = self.queues.range((self.served, Bound::Unbounded));
        let gateway = *later.chain(&self.queues).next()?.0;
        self.served = Bound::Excluded(gateway);
        let queue = self.queues.get_mut(&gateway)?;
        let items = queue.drain(..most.min(queue.len())).collect();
        if queue.is_empty() {
            self.queues.remove(&gateway);
        }
        Some((gateway, items))
    }

    /// Serves gateways in turn, until one poll's worth of items is done.
    fn serve(&mut self, mut answer: impl FnMut(NodeId, Vec<T>)) {
        let mut left = KEYS_PER_POLL;
        while left > 0
            && let Some((gateway, items)) = self.next(left)
        {
            left -= items.len();
            answer(gateway, items);
        }
    }

    fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }
}

#[derive(Default)]
pub struct Requests {
    logins: Turns<PublicKey>,
    look_ups: Turns<(SenderId, Key)>,
    old_look_ups: Turns<(SenderId, Key)>,
    queries: Turns<(u64, SenderId, Query)>,
    allowance: Allowance,
    pub answered: u64,
}

fn refuse(gateway: NodeId, id: u64, error: QueryError, out: &mut Outbox) {
    out.send(gateway, ToGateway::Answer { id, answer: Answer::Error(error) });
}

impl Requests {
    pub fn identify(&mut self, from: NodeId, keys: Vec<PublicKey>) {
        self.logins.extend(from, keys, MOST_KEYS);
    }

    pub fn look_up(&mut self, from: NodeId, keys: Vec<(SenderId, Key)>) {
        self.look_ups.extend(from, keys, MOST_KEYS);
    }

    pub fn query(&mut self, from: NodeId, id: u64, asker: Identity, query: Query, out: &mut Outbox) {
        if self.queries.extend(from, [(id, asker.sender, query)], MOST_QUERIES) == 0 {
            refuse(from, id, QueryError::Busy, out);
        }
    }

    pub fn forget(&mut self, gateway: NodeId) {
        self.logins.queues.remove(&gateway);
        self.look_ups.queues.remove(&gateway);
        self.old_look_ups.queues.remove(&gateway);
        self.queries.queues.remove(&gateway);
    }

    /// For a node that is not caught up. Logins and look-ups have no way to say so, and wait.
    pub fn refuse_queries(&mut self, out: &mut Outbox) {
        self.queries.serve(|gateway, queries| {
            queries.into_iter().for_each(|(id, ..)| refuse(gateway, id, QueryError::Unavailable, out));
        });
    }

    /// Answers some, and returns when to call again.
    pub fn poll(&mut self, reader: &Reader, out: &mut Outbox) -> Micros {
        self.logins.serve(|gateway, keys| {
            let keys = keys.into_iter().map(|key| (key, reader.engine.identify(&key))).collect();
            out.send(gateway, ToGateway::Identified { time: reader.engine.header().time, keys });
        });
        self.look_ups.serve(|gateway, keys| {
            let (old, recent): (Vec<Notice>, Vec<Notice>) = (keys.into_iter())
                .map(|(sender, key)| Notice { sender, key, fate: reader.engine.fate(sender, key) })
                .partition(|notice| notice.fate == Fate::TooOld);
            self.old_look_ups.extend(
                gateway,
                old.iter().map(|notice| (notice.sender, notice.key)),
                MOST_KEYS,
            );
            if !recent.is_empty() {
                out.send(gateway, ToGateway::Fates(recent));
            }
        });
        while self.has_slow_work() && reader.now_us >= self.allowance.opens_us() {
            if let Some((gateway, keys)) = self.old_look_ups.next(4) {
                let notice = |(sender, key)| Notice {
                    sender,
                    key,
                    fate: reader.fate(sender, key, &mut self.allowance),
                };
                out.send(gateway, ToGateway::Fates(keys.into_iter().map(notice).collect()));
            }
            if let Some((gateway, queries)) = self.queries.next(1) {
                for (id, asker, query) in queries {
                    let answer = reader.answer(asker, &query, &mut self.allowance);
                    out.send(gateway, ToGateway::Answer { id, answer });
                    self.answered += 1;
                }
            }
        }
        if !self.logins.is_empty() || !self.look_ups.is_empty() {
            reader.now_us
        } else if self.has_slow_work() {
            self.allowance.opens_us()
        } else {
            Micros::MAX
        }
    }

    fn has_slow_work(&self) -> bool {
        !self.old_look_ups.is_empty() || !self.queries.is_empty()
    }
}
