//! Queries on their way to an executor, a follower or a worker, and each holder's allowance of them.

use std::collections::BTreeMap;

use tidewater_feeds::Want;
use tidewater_types::admin::AdminAnswer;
use tidewater_types::dag::Replicas;
use tidewater_types::login::Generation;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Position, ToExecutor, ToWorker};
use tidewater_types::query::market::MarketAnswer;
use tidewater_types::query::past::PastAnswer;
use tidewater_types::query::usage::Usage;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{Fate, HolderId, Micros, NodeId, QUORUM, REPLICAS, SenderId, UnixMillis};

use crate::feeds::SubscriptionId;
use crate::freshness::{Freshness, can_follow_a_confirmation, reads_sealed_blocks, reads_the_past};
use crate::limits::{
    ANSWER_TIMEOUT_US, LOOKUPS_PER_QUERY, MAX_LOOKUPS_PER_HOLDER, MAX_PUBLIC_QUERIES, MAX_QUERIES,
    MAX_QUERIES_PER_HOLDER, QUERIES_PER_S,
};
use crate::routes::Routes;
use crate::seen::Seen;
use crate::{ConnectionId, Map};

const QUERY_COST_US: Micros = 1_000_000 / QUERIES_PER_S;
const QUERIES_PER_TURN: usize = 512;
/// A holder's unanswered queries beyond so many go to the follower, if there is one, to spare the executors.
const QUIET_QUERIES: u32 = 16;

/// Who waits for an answer.
#[derive(Clone, Copy)]
pub enum Waiter {
    Client { connection: ConnectionId, id: u32 },
    Subscription { connection: ConnectionId, id: SubscriptionId },
    Supply(Want),
}

impl Waiter {
    pub fn connection(self) -> Option<ConnectionId> {
        match self {
            Self::Client { connection, .. } | Self::Subscription { connection, .. } => Some(connection),
            Self::Supply(_) => None,
        }
    }
}

pub struct Question {
    pub waiter: Waiter,
    pub asker: SenderId,
    pub holder: HolderId,
    pub generation: Generation,
    pub query: Query,
}

struct Asked {
    question: Question,
    freshness: Freshness,
    /// Those whose executors have said so.
    cannot_confirm: Replicas,
    since_us: Micros,
    sent_to: Option<NodeId>,
    /// It is a look-up of a key that the executor no longer keeps.
    forgotten: bool,
    /// The first and the last node that could not answer it for now.
    lacking: Option<(NodeId, NodeId)>,
    /// An answer that lacked blocks, and its node. It is given if no node has a better.
    partial: Option<Box<(Answer, NodeId)>>,
    is_gone_at_the_follower: bool,
    losses: Losses,
    shortcut: Shortcut,
}

impl Asked {
    /// The node to ask, if one has run all of `seen`.
    fn route(&self, seen: &Seen, routes: &Routes) -> Option<NodeId> {
        match self.question.query {
            _ if let Some((first, last)) = self.lacking => {
                let mut readers = routes.readers_after(first, last);
                readers.next().filter(|&(node, height)| seen.is_known_to(node, height)).map(|it| it.0)
            }
            Query::Share | Query::Usage => routes.worker(routes.shard(self.question.holder)),
            // A follower may be behind an outcome that this gateway has already given.
            Query::Fate { .. } if !self.forgotten => routes.reader_for(seen, true),
            Query::Audit => routes.auditor(seen),
            _ => routes.reader_for(seen, self.freshness.prefers_an_executor),
        }
    }

    fn sent_id(&self, id: u64) -> u64 {
        if self.shortcut == Shortcut::Taken { id | SHORTCUT_BIT } else { id }
    }

    /// The answer about a record may be final without a confirmation, so that is tried first.
    fn awaits_a_confirmation(&self) -> bool {
        self.freshness.is_unconfirmed && self.shortcut == Shortcut::Closed
    }

    /// The best executor that may be able to confirm it.
    fn confirmer(&self, routes: &Routes) -> Option<NodeId> {
        let first = routes.executor()?;
        let others = routes.readers_after(first, first).map(|it| it.0);
        std::iter::once(first).chain(others).find(|&node| self.may_be_confirmed_by(node, routes))
    }

    /// One that is cut off from all the others says nothing, but falls behind.
    fn may_be_confirmed_by(&self, node: NodeId, routes: &Routes) -> bool {
        matches!(node, NodeId::Executor(replica) if !self.cannot_confirm.contains(replica.index()))
            && (routes.executor() == Some(node) || routes.height(node) >= self.freshness.seen.newest)
    }

    /// Where it goes next, if any node is fit, and what that is asked for.
    fn next_step(&mut self, routes: &Routes) -> Option<(NodeId, Step)> {
        let (Freshness { seen, after, is_unconfirmed, .. }, query) = (self.freshness, &self.question.query);
        if self.awaits_a_confirmation() {
            return match self.route(&Seen::NOTHING, routes) {
                Some(node) if self.may_be_confirmed_by(node, routes) && can_follow_a_confirmation(query) => {
                    Some((node, Step::ConfirmAndQuery))
                }
                _ => Some((self.confirmer(routes)?, Step::Confirm)),
            };
        }
        let is_recent = |node: &NodeId| {
            routes.time(*node, reads_sealed_blocks(query)).is_none_or(|time| Some(time) > after)
        };
        let mut node = self.route(&seen, routes).filter(is_recent).filter(|_| !is_unconfirmed);
        if node.is_none() && self.shortcut != Shortcut::Closed {
            (node, self.shortcut) = (self.route(&Seen::NOTHING, routes), Shortcut::Taken);
        }
        Some((node?, Step::Query))
    }
}

enum Step {
    Confirm,
    ConfirmAndQuery,
    Query,
}

/// A query about a record goes once to a node that may be behind its client, whose answer stands if it is final.
#[derive(PartialEq)]
enum Shortcut {
    Open,
    Taken,
    Closed,
}

/// Marks the id of a query that takes its shortcut. The query may come back to the same node afterwards, whose late answer to
/// the shortcut must not pass for a fresh one.
const SHORTCUT_BIT: u64 = 1 << 63;

/// The query's own id, from the one that an answer carries.
pub fn unmarked(sent_id: u64) -> u64 {
    sent_id & !SHORTCUT_BIT
}

/// The nodes that were lost while they held a query, which may be what ended them. After two it goes only to a node that
/// has shown that it did not die with those, by running an anchor of a later time. A new block would not do, since what a dead
/// node last sent may still be on its way. If that one is lost too the query fails, and a quorum is left.
#[derive(Default)]
struct Losses {
    count: usize,
    /// The venue's time at the last.
    time: UnixMillis,
}

impl Losses {
    const MOST: usize = REPLICAS - QUORUM;

    fn may_go_to(&self, node: NodeId, routes: &Routes) -> bool {
        self.count + 1 < Self::MOST || routes.time(node, false).is_none_or(|time| time > self.time)
    }
}

#[derive(Default)]
struct Allowance {
    /// Unanswered queries, then unanswered look-ups.
    in_flight: [u32; 2],
    /// When the holder will have paid for all that it has asked so far.
    paid_at_us: Micros,
}

pub struct Queries {
    /// Ids rise with time.
    asked: BTreeMap<u64, Asked>,
    next_id: u64,
    /// Where to go on checking that each query is with the right node.
    route_from: u64,
    /// The first query for which no node was fit when it was last looked at.
    stuck_from: Option<u64>,
    /// By holder, and whether it is its own key that asks: minted keys cannot use up their owner's.
    allowances: Map<(HolderId, bool), Allowance>,
}

fn is_lookup(query: &Query) -> bool {
    matches!(query, Query::Fate { .. })
}

/// Whether `answer` may show cancels and post-only orders of the block that its node has open.
pub fn shows_open_block(query: &Query, answer: &Answer) -> bool {
    !(reads_the_past(query)
        || is_final(query, answer)
        || matches!(answer, Answer::Error(_) | Answer::Header(_) | Answer::Fate(_)))
}

fn lacks_blocks(query: &Query, answer: &Answer) -> bool {
    match answer {
        Answer::Past(page) => page.is_incomplete(),
        Answer::Market(MarketAnswer::Trades(page)) => page.incomplete,
        Answer::Market(MarketAnswer::FundingRates(page)) => page.incomplete,
        Answer::Error(QueryError::TooOld) => {
            matches!(query, Query::Market(_) | Query::Fills { .. } | Query::Past(_))
        }
        _ => false,
    }
}

/// Whether `answer` holds however far behind its source is. `EpochEnded` does not: to a node that is far behind, or in an
/// epoch that has ended, a good cursor looks like one of another history.
pub fn is_final(query: &Query, answer: &Answer) -> bool {
    match answer {
        Answer::Fate(fate) | Answer::Admin(AdminAnswer::Fate(fate)) => *fate != Fate::Unseen,
        Answer::Header(_) => *query != Query::Header { height: None },
        Answer::Block(_) | Answer::Details(_) => true,
        Answer::Past(
            PastAnswer::Certificate(_) | PastAnswer::FullCertificate { .. } | PastAnswer::Certificates(_),
        ) => true,
        Answer::Error(QueryError::TooOld) => true,
        _ => false,
    }
}

impl Queries {
    /// The first id is random, so that an answer meant for an earlier run of this gateway finds no taker.
    pub fn new(seed: u64) -> Self {
        Self {
            asked: BTreeMap::new(),
            next_id: seed >> 2,
            route_from: 0,
            stuck_from: None,
            allowances: Map::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.asked.len()
    }

    /// Charges the asker for a query, or for a new subscription, and says whether it may have it.
    pub fn allow(
        &mut self,
        now_us: Micros,
        asker @ Identity { sender, holder }: Identity,
        query: Option<&Query>,
    ) -> bool {
        if SenderId(holder.0).reads_all() {
            return self.asked.len() < MAX_QUERIES;
        }
        let allowance = self.allowances.entry(asker.party()).or_default();
        let most = if sender == SenderId::PUBLIC { MAX_PUBLIC_QUERIES } else { MAX_QUERIES_PER_HOLDER };
        let (room, cost_us) = match query.map(is_lookup) {
            Some(true) => {
                (allowance.in_flight[1] < MAX_LOOKUPS_PER_HOLDER, QUERY_COST_US / LOOKUPS_PER_QUERY)
            }
            Some(false) => (allowance.in_flight[0] < most, QUERY_COST_US),
            None => (true, QUERY_COST_US),
        };
        let paid_at_us = allowance.paid_at_us.max(now_us) + cost_us;
        let allowed = room && paid_at_us <= now_us + 1_000_000 && self.asked.len() < MAX_QUERIES;
        if allowed {
            allowance.paid_at_us = paid_at_us;
        }
        allowed
    }

    /// The id that the next query will have.
    pub fn next_id(&self) -> u64 {
        self.next_id
    }

    /// Returns its id.
    pub fn ask(&mut self, now_us: Micros, question: Question, mut freshness: Freshness) -> u64 {
        if let Some(count) = self.in_flight(&question) {
            *count += 1;
            freshness.prefers_an_executor &= *count <= QUIET_QUERIES;
        }
        self.asked.insert(
            self.next_id,
            Asked {
                shortcut: if question.query.is_about_a_record() { Shortcut::Open } else { Shortcut::Closed },
                question,
                freshness,
                cannot_confirm: Replicas::NONE,
                since_us: now_us,
                sent_to: None,
                forgotten: false,
                lacking: None,
                partial: None,
                is_gone_at_the_follower: false,
                losses: Losses::default(),
            },
        );
        self.next_id += 1;
        self.next_id - 1
    }

    /// Takes the query that `id` answers, and the node that it was last sent to.
    pub fn take(&mut self, id: u64) -> Option<(Question, Option<NodeId>)> {
        let asked = self.asked.remove(&id)?;
        if let Some(count) = self.in_flight(&asked.question) {
            *count -= 1;
        }
        Some((asked.question, asked.sent_to))
    }

    /// A worker says the same to both of the questions that it is asked.
    pub fn answer_from(&self, id: u64, usage: Usage) -> Answer {
        match self.asked.get(&id).map(|asked| &asked.question.query) {
            Some(Query::Share) => Answer::Share(usage.classes.map(|class| class.share_per_s)),
            _ => Answer::Usage(usage),
        }
    }

    fn in_flight(&mut self, question: &Question) -> Option<&mut u32> {
        let Waiter::Client { .. } = question.waiter else { return None };
        let allowance = self
            .allowances
            .entry(Identity { sender: question.asker, holder: question.holder }.party())
            .or_default();
        Some(&mut allowance.in_flight[usize::from(is_lookup(&question.query))])
    }

    /// Whether the query that was sent as `sent_id` is waiting for that very answer from `node`.
    pub fn is_with(&self, sent_id: u64, node: NodeId) -> bool {
        let id = unmarked(sent_id);
        self.asked.get(&id).is_some_and(|asked| asked.sent_to == Some(node) && asked.sent_id(id) == sent_id)
    }

    /// Takes `node`'s word that it has confirmed `id`, and returns who asked.
    pub fn confirm(&mut self, id: u64, node: NodeId, position: Position) -> Option<Waiter> {
        let asked = self.asked.get_mut(&id).filter(|asked| asked.awaits_a_confirmation())?;
        asked.freshness.confirm(&asked.question.query, node, position);
        Some(asked.question.waiter)
    }

    /// Makes [`Self::poll`] send `id` on, now that it has been confirmed.
    pub fn send_on(&mut self, id: u64) {
        self.asked.entry(id).and_modify(|asked| asked.sent_to = None);
        self.route_from = self.route_from.min(id);
    }

    /// `node` cannot confirm `id`, so [`Self::poll`] will ask another.
    pub fn confirm_elsewhere(&mut self, id: u64, node: NodeId) {
        if let (Some(asked), NodeId::Executor(replica)) = (self.asked.get_mut(&id), node) {
            asked.cannot_confirm = asked.cannot_confirm | Replicas::of(replica.index());
            self.send_on(id);
        }
    }

    /// Those that cannot be answered without a quorum.
    pub fn unconfirmed(&self) -> Vec<u64> {
        self.asked.iter().filter(|(_, asked)| asked.awaits_a_confirmation()).map(|(&id, _)| id).collect()
    }

    /// Makes [`Self::poll`] send the look-up `id` to the follower, which may keep more history.
    pub fn refer(&mut self, id: u64) {
        if let Some(asked) = self.asked.get_mut(&id) {
            (asked.sent_to, asked.forgotten, asked.lacking) = (None, true, None);
            self.route_from = self.route_from.min(id);
        }
    }

    /// `node` cannot answer `id` for now, as while it gets old blocks back. Says whether [`Self::poll`] will send
    /// it to another.
    pub fn pass_on(&mut self, id: u64, node: NodeId, routes: &Routes) -> bool {
        let Some(asked) = self.asked.get_mut(&id).filter(|asked| !asked.forgotten) else { return false };
        let first = asked.lacking.map_or(node, |(first, _)| first);
        let has_next = routes.readers_after(first, node).next().is_some();
        if has_next {
            (asked.sent_to, asked.lacking) = (None, Some((first, node)));
            self.route_from = self.route_from.min(id);
        }
        has_next
    }

    /// As [`Self::pass_on`], if `answer` is from a node that may be behind the client, or from an index that lacks blocks.
    pub fn seek_better(&mut self, id: u64, node: NodeId, answer: &Answer, routes: &Routes) -> bool {
        if let Some(asked) = self.asked.get_mut(&id).filter(|it| it.shortcut == Shortcut::Taken)
            && (!is_final(&asked.question.query, answer)
                || matches!(
                    answer,
                    Answer::Fate(Fate::Committed { .. })
                        | Answer::Admin(AdminAnswer::Fate(Fate::Committed { .. }))
                ))
        {
            (asked.sent_to, asked.lacking, asked.shortcut) = (None, None, Shortcut::Closed);
            self.route_from = self.route_from.min(id);
            return true;
        }
        let Some(asked) = self.asked.get_mut(&id).filter(|it| lacks_blocks(&it.question.query, answer))
        else {
            return false;
        };
        asked.is_gone_at_the_follower |= matches!(node, NodeId::Follower(_));
        asked.partial.get_or_insert_with(|| Box::new((answer.clone(), node)));
        self.pass_on(id, node, routes)
    }

    /// `answer`, unless one that lacked blocks is all that can be had.
    /// "Too old" is final, so it stands only once the follower has said it, which may keep what the executors have discarded.
    pub fn best(&mut self, id: u64, mut answer: Answer, routes: &Routes) -> Answer {
        let has_failed = matches!(answer, Answer::Error(QueryError::Unavailable | QueryError::Busy));
        let Some(asked) = self.asked.get_mut(&id) else { return answer };
        if let Some(partial) = asked.partial.take_if(|_| has_failed) {
            (answer, asked.sent_to) = (partial.0, Some(partial.1));
        }
        let may_be_kept = !routes.follower.peers.is_empty()
            && !asked.is_gone_at_the_follower
            && !matches!(asked.sent_to, Some(NodeId::Follower(_)));
        match answer {
            Answer::Error(QueryError::TooOld)
            | Answer::Fate(Fate::TooOld)
            | Answer::Admin(AdminAnswer::Fate(Fate::TooOld))
                if may_be_kept =>
            {
                Answer::Error(QueryError::Unavailable)
            }
            answer => answer,
        }
    }

    /// The oldest query, if it has waited too long: `unsent_us` for a node to ask, or else the timeout.
    pub fn overdue(&self, now_us: Micros, unsent_us: Micros) -> Option<u64> {
        let (&id, asked) = self.asked.first_key_value()?;
        // One that has just left a node has yet to be offered to the next.
        let has_no_node = asked.sent_to.is_none() && id < self.route_from;
        let limit_us = if has_no_node { unsent_us } else { ANSWER_TIMEOUT_US };
        (now_us >= asked.since_us + limit_us).then_some(id)
    }

    /// Makes [`Self::poll`] send every query whose node has changed again. An audit stays: it may be what slows
    /// that node, and would then slow each in turn.
    pub fn routes_changed(&mut self, left: Option<NodeId>) {
        for asked in self.asked.values_mut().filter(|asked| asked.sent_to == left) {
            asked.sent_to.take_if(|_| asked.question.query != Query::Audit);
        }
        self.route_from = 0;
    }

    /// Makes [`Self::poll`] send the queries that `node` held again, and returns those that must fail instead.
    pub fn link_down(&mut self, node: NodeId, time: UnixMillis) -> Vec<u64> {
        let mut failed = Vec::new();
        for (&id, asked) in self.asked.iter_mut().filter(|(_, asked)| asked.sent_to == Some(node)) {
            asked.sent_to = None;
            let is_a_clients_read =
                matches!(asked.question.waiter, Waiter::Client { .. }) && !matches!(node, NodeId::Worker(..));
            asked.losses = Losses { count: asked.losses.count + usize::from(is_a_clients_read), time };
            if asked.losses.count == Losses::MOST {
                failed.push(id);
            }
        }
        self.route_from = 0;
        failed
    }

    /// What each query's answer must show.
    pub fn seen(&mut self) -> impl Iterator<Item = &mut Seen> {
        self.asked.values_mut().map(|asked| &mut asked.freshness.seen)
    }

    /// Some node has sealed a block, and may now be able to answer the queries that wait.
    pub fn node_advanced(&mut self) {
        self.route_from = self.route_from.min(self.stuck_from.take().unwrap_or(u64::MAX));
    }

    /// Says whether work is left for another turn.
    pub fn poll(&mut self, routes: &Routes, out: &mut Outbox) -> bool {
        for (count, (&id, asked)) in self.asked.range_mut(self.route_from..).enumerate() {
            if count == QUERIES_PER_TURN {
                self.route_from = id;
                return true;
            }
            if asked.sent_to.is_some() {
                continue;
            }
            let step = asked.next_step(routes).filter(|(node, _)| asked.losses.may_go_to(*node, routes));
            let Some((node, step)) = step else {
                self.stuck_from = Some(self.stuck_from.map_or(id, |first| first.min(id)));
                continue;
            };
            asked.sent_to = Some(node);
            let id = asked.sent_id(id);
            let Question { waiter, asker, holder, generation, ref query } = asked.question;
            let (asker, query) = (Identity { sender: asker, holder }, query.clone());
            let connection = waiter.connection().map_or(0, |connection| connection.0);
            match step {
                _ if matches!(node, NodeId::Worker(..)) => out.send(node, ToWorker::AskUsage { id, holder }),
                Step::Confirm => out.send(node, ToExecutor::Confirm { id }),
                Step::ConfirmAndQuery => {
                    out.send(node, ToExecutor::ConfirmAndQuery { id, asker, generation, connection, query })
                }
                Step::Query => out.send(node, ToExecutor::Query { id, asker, generation, connection, query }),
            }
        }
        self.route_from = self.next_id;
        false
    }
}
