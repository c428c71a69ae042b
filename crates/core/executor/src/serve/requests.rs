//! Gateways' questions, queued so that they cannot crowd out trading or each other.
//!
//! Logins and look-ups of recent keys are part of trading and cheap: a bounded number is answered in
//! each poll. Queries and look-ups of old keys draw on an [`Allowance`]. Gateways take turns at
//! keys, and holders at [`Queries`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Notice, ToGateway};
use tidewater_types::{Fate, Key, Micros, NodeId, PublicKey, SenderId};

use super::Reader;
use super::allowance::Allowance;
use super::queries::Queries;

/// For each gateway. Keys past the limit are dropped, and the gateway asks again.
const MOST_KEYS: usize = 128 << 10;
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
    /// Adds as many as fit.
    fn extend(&mut self, from: NodeId, items: impl IntoIterator<Item = T>) {
        let mut items = items.into_iter().peekable();
        if items.peek().is_none() {
            return;
        }
        let queue = self.queues.entry(from).or_default();
        queue.extend(items.take(MOST_KEYS - queue.len()));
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
    pub queries: Queries,
    allowance: Allowance,
}

impl Requests {
    pub fn identify(&mut self, from: NodeId, keys: Vec<PublicKey>) {
        self.logins.extend(from, keys);
    }

    pub fn look_up(&mut self, from: NodeId, keys: Vec<(SenderId, Key)>) {
        self.look_ups.extend(from, keys);
    }

    pub fn forget(&mut self, gateway: NodeId) {
        self.logins.queues.remove(&gateway);
        self.look_ups.queues.remove(&gateway);
        self.old_look_ups.queues.remove(&gateway);
        self.queries.forget(gateway);
    }

    /// For a node that is not caught up. Logins and look-ups have no way to say so, and wait.
    pub fn refuse_queries(&mut self, out: &mut Outbox) {
        self.queries.refuse(KEYS_PER_POLL, out);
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
            self.old_look_ups.extend(gateway, old.iter().map(|notice| (notice.sender, notice.key)));
            if !recent.is_empty() {
                out.send(gateway, ToGateway::Fates(recent));
            }
        });
        while self.slow_work_us() <= reader.now_us {
            if self.allowance.opens_us() <= reader.now_us
                && let Some((gateway, keys)) = self.old_look_ups.next(4)
            {
                let notice = |(sender, key)| Notice {
                    sender,
                    key,
                    fate: reader.fate(sender, key, &mut self.allowance),
                };
                out.send(gateway, ToGateway::Fates(keys.into_iter().map(notice).collect()));
            }
            self.queries.answer_next(reader, &mut self.allowance, out);
        }
        if !self.logins.is_empty() || !self.look_ups.is_empty() { reader.now_us } else { self.slow_work_us() }
    }

    fn slow_work_us(&self) -> Micros {
        let look_ups_us = if self.old_look_ups.is_empty() { Micros::MAX } else { self.allowance.opens_us() };
        look_ups_us.min(self.queries.due_us(&self.allowance))
    }
}
