//! Under heavy load only two replicas index the past, and the others pass their readers' questions on to those.
//!
//! Each replica that is indexing says how far behind it is. One *rests* while the load is heavy and two others are better placed: they
//! are less far behind, or come first in a fixed order that begins in different regions. So when one fails, the other answers
//! while a third catches up. A replica that has rested skips to the store's newest span, or with no store catches up
//! once the load has fallen. `journal/two-indexers.md` has the figures.

use std::collections::{BTreeMap, VecDeque};

use tidewater_types::block::BlockHeader;
use tidewater_types::login::Generation;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{ANSWER_TIMEOUT_US, Indexing};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Layout;
use tidewater_types::{Fate, Height, Micros, NodeId, ReplicaId, UnixMillis};

use crate::Question;
use crate::question::to_peer;

/// Below so many messages a second, an index takes under a tenth of a core.
pub const HEAVY_PER_S: u64 = 200_000;
const INDEXERS: usize = 2;
/// An index that is no further behind is *current*: a query can bring it up to date.
pub const CURRENT_BLOCKS: u64 = 32;
const SAY_EVERY_US: Micros = 200_000;
/// A replica that is silent for this long, or whose index stands still, is not counted on.
const SILENCE_US: Micros = 1_000_000;

/// With what the engine knows of the key that it names.
type Asked = (Question, Option<Fate>);

pub struct Indexers {
    me: ReplicaId,
    /// The other replicas.
    nearest: Vec<ReplicaId>,
    order: Vec<ReplicaId>,
    heavy_per_s: u64,
    /// The last second's blocks, and the sum of their messages.
    recent: (VecDeque<(UnixMillis, u64)>, u64),
    /// Until then nobody needs to hear from this replica.
    has_been_heavy: bool,
    newest: Height,
    /// The newest block in this replica's index, and since when.
    indexed: (u64, Micros),
    /// What each has last said, or 0 if it is current, and when.
    lags: BTreeMap<ReplicaId, (u64, Micros)>,
    say_us: Micros,
    passed_on: BTreeMap<u64, (ReplicaId, Asked)>,
    next_id: u64,
    /// Peers' questions, each with the block that it waits for.
    early: Vec<(Height, Asked)>,
}

fn needs_the_index(query: &Query) -> bool {
    match query {
        Query::Past(it) if it.is_for_certificates() => false,
        query => matches!(query, Query::Fills { .. } | Query::Market(_) | Query::Past(_)),
    }
}

/// An answer that was meant for an earlier run of this replica must find no taker.
fn first_id(newest: &BlockHeader) -> u64 {
    newest.time << 16
}

impl Indexers {
    pub fn new(me: ReplicaId, layout: &Layout, heavy_per_s: u64, newest: &BlockHeader) -> Self {
        let region = |replica: ReplicaId| layout.regions[replica.index()];
        // The first replicas lead, and upload.
        let mut order: Vec<_> = ReplicaId::all().collect();
        order.reverse();
        order.sort_by_key(|&it| {
            ReplicaId::all().filter(|&other| other > it && region(other) == region(it)).count()
        });
        Self {
            me,
            nearest: layout.nearest(me).split_off(1),
            order,
            heavy_per_s,
            recent: Default::default(),
            has_been_heavy: false,
            newest: newest.height,
            indexed: (0, 0),
            lags: BTreeMap::new(),
            say_us: 0,
            passed_on: BTreeMap::new(),
            next_id: first_id(newest),
            early: Vec::new(),
        }
    }

    pub fn note_block(&mut self, header: &BlockHeader) {
        let (blocks, messages) = &mut self.recent;
        blocks.push_back((header.time, header.executed.into()));
        *messages += u64::from(header.executed);
        while let Some((_, executed)) = blocks.pop_front_if(|(time, _)| header.time.abs_diff(*time) >= 1_000)
        {
            *messages -= executed;
        }
        self.has_been_heavy |= *messages >= self.heavy_per_s;
        self.newest = header.height;
        self.next_id = self.next_id.max(first_id(header));
    }

    fn lag(&self) -> u64 {
        Some(self.newest.number().saturating_sub(self.indexed.0))
            .filter(|&lag| lag > CURRENT_BLOCKS)
            .unwrap_or(0)
    }

    pub fn may_rest(&self) -> bool {
        let standing = |replica, lag| (lag, self.order.iter().position(|&it| it == replica));
        let is_better = |&(&other, &(lag, _)): &_| standing(other, lag) < standing(self.me, self.lag());
        self.recent.1 >= self.heavy_per_s && self.lags.iter().filter(is_better).count() >= INDEXERS
    }

    /// Whether this index has what it put off still to do, and nobody is waiting for that.
    pub fn can_wait(&self) -> bool {
        self.recent.1 < self.heavy_per_s && self.stand_in().is_some()
    }

    /// Who answers in this replica's place, if any does.
    pub fn stand_in(&self) -> Option<ReplicaId> {
        let lags = self.nearest.iter().filter_map(|&peer| Some((peer, self.lags.get(&peer)?.0)));
        let (peer, lag) = lags.min_by_key(|&(_, lag)| lag)?;
        (lag < self.lag() || self.may_rest()).then_some(peer)
    }

    /// It comes back if this replica is to answer it.
    pub fn pass_on(&mut self, (question, fate): Asked, out: &mut Outbox) -> Option<Asked> {
        let Some(peer) = self.stand_in().filter(|_| needs_the_index(&question.query)) else {
            return Some((question, fate));
        };
        let (id, asker, query, newest) = (self.next_id, question.asker, question.query.clone(), self.newest);
        out.send(NodeId::Executor(peer), to_peer(Indexing::Ask { id, asker, query, fate, newest }));
        self.passed_on.insert(id, (peer, (question, fate)));
        self.next_id += 1;
        None
    }

    pub fn handle_message(&mut self, from: ReplicaId, message: Indexing, now_us: Micros, out: &mut Outbox) {
        match message {
            Indexing::Lag(lag) => _ = self.lags.insert(from, (lag, now_us)),
            Indexing::Ask { id, asker, query, fate, newest } => {
                let (gateway, generation) = (NodeId::Executor(from), Generation::ENDLESS);
                let until_us = now_us + ANSWER_TIMEOUT_US;
                let question = Question { gateway, id, asker, generation, connection: 0, query, until_us };
                self.early.push((newest, (question, fate)));
            }
            Indexing::Answer { id, answer } => {
                if let Some((_, (question, _))) = self.passed_on.remove(&id) {
                    question.answer(answer, out);
                }
            }
        }
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.lags.retain(|&replica, _| NodeId::Executor(replica) != peer);
    }

    /// Returns the questions that this replica is to answer now.
    pub fn poll(&mut self, indexed: u64, is_indexing: bool, now_us: Micros, out: &mut Outbox) -> Vec<Asked> {
        self.lags.retain(|_, (_, heard_us)| now_us < *heard_us + SILENCE_US);
        if indexed != self.indexed.0 || indexed == self.newest.number() {
            self.indexed = (indexed, now_us);
        }
        if self.has_been_heavy && is_indexing && (self.say_us..self.indexed.1 + SILENCE_US).contains(&now_us)
        {
            self.say_us = now_us + SAY_EVERY_US;
            let peers = self.nearest.iter().map(|&it| NodeId::Executor(it)).collect::<Vec<_>>();
            out.multicast(peers, to_peer(Indexing::Lag(self.lag())));
        }
        let is_lost =
            |(peer, (question, _)): &(_, Asked)| now_us >= question.until_us || !self.lags.contains_key(peer);
        let lost: Vec<_> =
            self.passed_on.extract_if(.., |_, it| is_lost(it)).map(|(_, (_, asked))| asked).collect();
        for asked in lost.into_iter().filter(|(question, _)| now_us < question.until_us) {
            if let Some((question, _)) = self.pass_on(asked, out) {
                question.answer(Answer::Error(QueryError::Unavailable), out);
            }
        }
        let due = self
            .early
            .extract_if(.., |(height, (question, _))| *height <= self.newest || now_us >= question.until_us);
        due.map(|(_, asked)| asked).filter(|(question, _)| now_us < question.until_us).collect()
    }
}
