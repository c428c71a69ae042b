//! Queries, queued by holder so that no holder can keep another's waiting.
//!
//! The holder that has used least of late goes first. That alone would not do: one deep book uses up the
//! readers' common allowance for tens of milliseconds. So a holder within its own part may overdraw it,
//! and those beyond theirs pay that back.
//!
//! Within a holder its keys take turns, and so do the connections of visitors. A query that its gateway has given up on is
//! dropped.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_archivist::{Errand, Question, Queue};
use tidewater_policy::allowance::{Allowance, BURST_US};
use tidewater_policy::turns::Turns;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::ToGateway;
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{HolderId, Micros, NodeId, SenderId};

use super::Reader;

const MOST_PER_HOLDER: usize = 16 << 10;
/// An asker that has fewer than this waiting has as much room again, so its holder's others cannot shut it out.
const FEW: usize = 64;
const MOST: usize = 512 << 10;
/// A holder's own part is the common allowance divided by this.
const PARTS: Micros = 4;
/// How far the common allowance may be overdrawn, and how long a holder's use is held against it.
const OVERDRAFT_US: Micros = 250_000;
const MEMORY_US: Micros = 1_000_000;

/// Who takes turns within a holder.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Asker {
    Key(SenderId),
    Visitor(NodeId, u64),
}

#[derive(Default)]
pub struct Queries {
    queues: BTreeMap<HolderId, Turns<Asker, Question>>,
    /// Each holder that has a queue, by when its own part lets it go on.
    turns: BTreeSet<(Micros, HolderId)>,
    parts: BTreeMap<HolderId, Allowance>,
    /// Spreads out what is overdrawn, so that it never holds the thread for long at a time.
    pace: Allowance,
    waiting: usize,
    pub answered: u64,
}

impl Queries {
    pub fn push(&mut self, now_us: Micros, question: Question, out: &mut Outbox) {
        let holder = question.asker.holder;
        let asker = match question.asker.sender {
            SenderId::PUBLIC => Asker::Visitor(question.gateway, question.connection),
            sender => Asker::Key(sender),
        };
        let (own, askers) =
            self.queues.get(&holder).map_or((0, 0), |queue| (queue.len(), queue.count(asker)));
        if own >= MOST_PER_HOLDER * if askers < FEW { 2 } else { 1 } || self.waiting >= MOST {
            return question.answer(Answer::Error(QueryError::Busy), out);
        }
        if own == 0 {
            self.take_turn(now_us, holder);
        }
        self.queues.entry(holder).or_default().extend(asker, [question]);
        self.waiting += 1;
    }

    fn take_turn(&mut self, now_us: Micros, holder: HolderId) {
        self.turns.insert((self.parts.get(&holder).map_or(0, Allowance::opens_us).max(now_us), holder));
    }

    pub fn forget(&mut self, gateway: NodeId) {
        self.queues.retain(|_, queue| {
            queue.retain(|question| question.gateway != gateway);
            !queue.is_empty()
        });
        self.turns.retain(|(_, holder)| self.queues.contains_key(holder));
        self.waiting = self.queues.values().map(Turns::len).sum();
    }

    /// When the next query may be answered.
    pub fn due_us(&self, common: &Allowance) -> Micros {
        let Some(&(own_us, _)) = self.turns.first() else { return Micros::MAX };
        let overdrawn_us =
            own_us.max(self.pace.opens_us()).max(common.opens_us().saturating_sub(OVERDRAFT_US));
        common.opens_us().min(overdrawn_us)
    }

    pub fn answer_next(
        &mut self,
        reader: &Reader,
        common: &mut Allowance,
        archivist: &mut Queue,
        out: &mut Outbox,
    ) {
        let (now_us, before_us) = (reader.now_us, common.spent_us);
        let Some(question) = self.pop() else { return };
        let Identity { sender, holder } = question.asker;
        if now_us >= question.until_us {
            return self.requeue(now_us, holder);
        }
        let answer = match reader.engine.has_ended(sender, question.generation) {
            true => Some(Answer::Error(QueryError::Forbidden)),
            false => reader.answer(sender, &question.query, common),
        };
        match (answer, reader.position) {
            (Some(answer), Some(position)) if matches!(question.gateway, NodeId::Gateway(_)) => {
                out.send(question.gateway, ToGateway::View { id: question.id, answer, position })
            }
            (Some(answer), _) => question.answer(answer, out),
            (None, _) => {
                let fate = reader.known_fate(sender, &question.query);
                archivist.ask(Errand::Query(question, fate), out);
            }
        }
        self.answered += 1;

        let cost_us = common.spent_us - before_us;
        self.pace.charge(now_us, cost_us.min(BURST_US));
        let part = self.parts.entry(holder).or_default();
        part.charge(now_us, cost_us * PARTS);
        part.forgive_after(now_us + MEMORY_US);
        self.requeue(now_us, holder);
    }

    /// Refuses up to `most` as unavailable.
    pub fn refuse(&mut self, most: usize, out: &mut Outbox) {
        for _ in 0..most {
            let Some(question) = self.pop() else { return };
            self.requeue(0, question.asker.holder);
            question.answer(Answer::Error(QueryError::Unavailable), out);
        }
    }

    /// Takes the next question and its holder's turn, which the caller gives back by [`Self::requeue`].
    fn pop(&mut self) -> Option<Question> {
        let (_, holder) = self.turns.pop_first()?;
        self.waiting -= 1;
        self.queues.get_mut(&holder)?.pop()
    }

    fn requeue(&mut self, now_us: Micros, holder: HolderId) {
        if self.queues[&holder].is_empty() {
            self.queues.remove(&holder);
        } else {
            self.take_turn(now_us, holder);
        }
    }
}
