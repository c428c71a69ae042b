//! Reads of the past. They block and decompress, so they run on a thread of low priority, and those who ask take
//! turns.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use tidewater_archive::Piece;
use tidewater_engine::FrozenAudit;
use tidewater_past::{Blocks, Index};
use tidewater_policy::allowance::Allowance;
use tidewater_policy::turns::Turns;
use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::block::{Block, BlockHeader, OrderRef};
use tidewater_types::disk::Disk;
use tidewater_types::machine::{Outbox, Status};
use tidewater_types::orders::QuoteSlot;
use tidewater_types::peer::{ANSWER_TIMEOUT_US, Message, Notice, Repair, Replay, ToExecutor, ToGateway};
use tidewater_types::query::past::{PastAnswer, PastQuery, Which};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{Fate, Height, HolderId, Key, Micros, NodeId, SenderId};

use crate::history::{History, View};
use crate::task::Pending;
use crate::transfer::Loans;
use crate::{Question, certificates, header_at};

/// For each holder or node.
const MOST_WAITING: usize = 16 << 10;
const MOST_IN_ALL: usize = 512 << 10;
/// Enough to keep the thread busy, and few enough that a newcomer's turn comes soon.
const MOST_RUNNING: usize = 4;
const MOST_AUDITS: usize = 4;
/// Each key may take the reading of a whole block.
const KEYS_PER_ERRAND: usize = 2;
const INDEX_EVERY_US: Micros = 100_000;
const INDEX_STEP_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Client {
    /// By [`Identity::party`].
    Holder((HolderId, bool)),
    /// Retries of old keys. A holder's flood of them leaves its queries their turns.
    LookUps((HolderId, bool)),
    Node(NodeId),
    /// Each keeps old pages of the engine alive until it is done.
    Audits,
    Streams,
    Index,
}

enum ReadJob {
    /// With what the engine knows of the key that it names.
    Query(Question, Option<Fate>),
    Audit(Question, Box<FrozenAudit>),
    /// With the time at which the gateway will have given up.
    LookUp(NodeId, Vec<(SenderId, Key)>, Micros),
    /// With its offset and length, and when it was asked for.
    Chunk(NodeId, Piece, (u64, u32), Micros),
    Block(Height),
    Replay(Height),
    Index {
        awaited: u64,
    },
}

/// What was read for a stream.
pub enum Loaded {
    Block(Height, Result<Block, QueryError>),
    Replay(Height, Result<Arc<Replay>, QueryError>),
}

enum Done {
    /// With the size of the message.
    Send(NodeId, Message, usize),
    Fates {
        gateway: NodeId,
        found: Vec<Notice>,
        lacking: Vec<(SenderId, Key)>,
    },
    Loaded(Loaded),
    Indexed {
        last: u64,
        whole_from: u64,
        needs_from: u64,
        written: u64,
        has_more: bool,
    },
}

pub struct ArchiveReader {
    queue: Box<dyn Disk>,
    /// Only the queue's thread locks it.
    index: Arc<Mutex<Index>>,
    /// Likewise, but to close some.
    loans: Arc<Mutex<Loans>>,
    waiting: Turns<Client, ReadJob>,
    running: VecDeque<Pending<Done>>,
    /// For the sending of answers, which is the executor's own work.
    allowance: Allowance,
    /// `None` while the index is having its turn.
    index_us: Option<Micros>,
    indexed: u64,
    /// See [`Index::whole_from`]. `None` until the index has had a turn.
    indexed_from: Option<u64>,
    /// See [`Index::needs_from`].
    pub index_needs_from: u64,
    /// See [`Index::written`]. `None` for an index in memory, which no restart finds.
    pub index_written: Option<u64>,
}

impl ArchiveReader {
    pub fn new(queue: Box<dyn Disk>, index: Index) -> Self {
        Self {
            queue,
            index: Arc::new(Mutex::new(index)),
            loans: Arc::default(),
            waiting: Turns::new(MOST_WAITING),
            running: VecDeque::new(),
            allowance: Allowance::default(),
            index_us: Some(0),
            indexed: 0,
            indexed_from: None,
            index_needs_from: u64::MAX,
            index_written: None,
        }
    }

    pub fn replace_index(&mut self, index: Index) {
        (self.index_needs_from, self.index_written) = (index.needs_from(), Some(index.written()));
        self.index = Arc::new(Mutex::new(index));
    }

    /// The question must be one that its asker may ask.
    pub fn ask(&mut self, fate: Option<Fate>, question: Question, out: &mut Outbox) {
        let client = Client::Holder(question.asker.party());
        if self.waiting.len() >= MOST_IN_ALL || self.waiting.is_full(client) {
            return question.answer(Answer::Error(QueryError::Busy), out);
        }
        self.waiting.extend(client, [ReadJob::Query(question, fate)]);
    }

    /// The asker must be one who may read all. Gathering an audit in place would hold up trading for seconds.
    pub fn audit(&mut self, audit: Box<FrozenAudit>, question: Question, out: &mut Outbox) {
        if self.waiting.count(Client::Audits) >= MOST_AUDITS {
            return question.answer(Answer::Error(QueryError::Busy), out);
        }
        self.waiting.extend(Client::Audits, [ReadJob::Audit(question, audit)]);
    }

    /// Keys past the limit are dropped, and the gateway asks again.
    pub fn look_up(&mut self, now_us: Micros, gateway: NodeId, asker: Identity, keys: &[(SenderId, Key)]) {
        let job = |keys: &[_]| ReadJob::LookUp(gateway, keys.to_vec(), now_us + ANSWER_TIMEOUT_US);
        let jobs = keys.chunks(KEYS_PER_ERRAND).map(job).take(MOST_IN_ALL.saturating_sub(self.waiting.len()));
        self.waiting.extend(Client::LookUps(asker.party()), jobs);
    }

    pub fn send_piece(&mut self, peer: NodeId, piece: Piece, chunk: (u64, u32), now_us: Micros) {
        self.waiting.extend(Client::Node(peer), [ReadJob::Chunk(peer, piece, chunk, now_us)]);
    }

    pub fn load_block(&mut self, height: Height) {
        self.waiting.extend(Client::Streams, [ReadJob::Block(height)]);
    }

    pub fn load_replay(&mut self, height: Height) {
        self.waiting.extend(Client::Streams, [ReadJob::Replay(height)]);
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.waiting.forget(Client::Node(peer));
    }

    /// Gives the index a turn, if one is due. It writes the blocks up to `awaited` as soon as it has them.
    pub fn index(&mut self, newest: Height, awaited: u64, now_us: Micros) {
        if self.indexed < newest.number() && self.index_us.take_if(|due_us| now_us >= *due_us).is_some() {
            self.waiting.extend(Client::Index, [ReadJob::Index { awaited }]);
        }
    }

    /// Sends the answers that are ready, and returns what was read for streams.
    pub fn collect(&mut self, now_us: Micros, out: &mut Outbox) -> Vec<Loaded> {
        let mut loaded = Vec::new();
        while let Some(done) = self.running.front().and_then(Pending::take) {
            self.running.pop_front();
            match done {
                Done::Send(to, message, bytes) => {
                    self.allowance.spend(now_us, bytes);
                    out.send(to, message);
                }
                Done::Fates { gateway, found, lacking } => {
                    self.allowance.spend(now_us, size_of_val(&found[..]));
                    if !found.is_empty() {
                        out.send(gateway, ToGateway::Fates(found));
                    }
                    if !lacking.is_empty() {
                        out.send(gateway, ToGateway::FatesLacking(lacking));
                    }
                }
                Done::Loaded(item) => loaded.push(item),
                Done::Indexed { last, whole_from, needs_from, written, has_more } => {
                    self.indexed_from = Some(whole_from);
                    self.index_written = self.index_written.and(Some(written));
                    self.index_needs_from = needs_from;
                    let rest_us = if has_more { 0 } else { INDEX_EVERY_US };
                    (self.indexed, self.index_us) = (last, Some(now_us + rest_us));
                }
            }
        }
        loaded
    }

    /// Starts the next jobs, and returns when to call again.
    pub fn start(&mut self, history: &History, newest: BlockHeader, now_us: Micros) -> Micros {
        if let Ok(mut loans) = self.loans.try_lock() {
            loans.expire(now_us);
        }
        while self.running.len() < MOST_RUNNING && !self.waiting.is_empty() {
            if now_us < self.allowance.opens_us() {
                return self.allowance.opens_us();
            }
            let Some(job) = self.waiting.pop() else { break };
            if let ReadJob::Query(Question { until_us, .. }, _) | ReadJob::LookUp(.., until_us) = job
                && now_us >= until_us
            {
                continue;
            }
            let (view, index, loans) = (history.view(newest), self.index.clone(), self.loans.clone());
            self.running.push_back(Pending::start(&mut *self.queue, move || {
                job.run(&view, &mut index.lock().expect("no job has panicked"), &loans)
            }));
        }
        Micros::MAX
    }

    pub fn describe(&self, newest: Height, status: &mut Status) {
        status.add("index_lag_blocks", &[], newest.number().saturating_sub(self.indexed) as f64);
        self.indexed_from.inspect(|&from| status.add("index_whole_from_block", &[], from as f64));
    }
}

impl ReadJob {
    fn run(self, view: &View, index: &mut Index, loans: &Mutex<Loans>) -> Done {
        let send = |to, message: Message| {
            let bytes = borsh::object_length(&message).unwrap_or(0);
            Done::Send(to, message, bytes)
        };
        match self {
            Self::Query(Question { gateway, id, asker, query, .. }, fate) => {
                let answer = answer(view, index, asker.sender, query, fate).unwrap_or_else(Answer::Error);
                send(gateway, ToGateway::Answer { id, answer }.into())
            }
            Self::Audit(Question { gateway, id, .. }, audit) => {
                send(gateway, ToGateway::Answer { id, answer: Answer::Audit(audit.gather()) }.into())
            }
            Self::LookUp(gateway, keys, _) => {
                let (mut found, mut lacking) = (Vec::new(), Vec::new());
                for (sender, key) in keys {
                    match view.fate(sender, key) {
                        Ok(fate) => found.push(Notice { sender, key, fate }),
                        Err(_) => lacking.push((sender, key)),
                    }
                }
                Done::Fates { gateway, found, lacking }
            }
            Self::Chunk(peer, piece, chunk @ (offset, _), now_us) => {
                let (piece, mut loans) = (piece.name(), loans.lock().expect("no job has panicked"));
                let bytes = loans.read(&*view.sound.files, (peer, &piece), chunk, now_us);
                send(peer, ToExecutor::Repair(Repair::Chunk { piece, offset, bytes }).into())
            }
            Self::Block(height) => Done::Loaded(Loaded::Block(height, view.block(height))),
            Self::Replay(height) => Done::Loaded(Loaded::Replay(height, view.replay(height))),
            Self::Index { awaited } => {
                let has_more = index.advance(view, INDEX_STEP_BYTES);
                index.write_through(awaited);
                Done::Indexed {
                    has_more,
                    last: index.last(),
                    whole_from: index.whole_from(),
                    needs_from: index.needs_from(),
                    written: index.written(),
                }
            }
        }
    }
}

fn answer(
    view: &View,
    index: &mut Index,
    asker: SenderId,
    query: Query,
    fate: Option<Fate>,
) -> Result<Answer, QueryError> {
    match query {
        Query::Fate { key } => view.fate(asker, key).map(Answer::Fate),
        Query::Admin(AdminQuery::Fate { sender, key }) => {
            Ok(Answer::Admin(AdminAnswer::Fate(view.fate(sender, key)?)))
        }
        Query::Header { height: Some(height) } => header_at(height, view.header(height)?).map(Answer::Header),
        Query::Block { height } => {
            let block = view.block(height)?;
            header_at(height, block.header).map(|_| Answer::Block(block))
        }
        Query::Fills { account, from } => index.fills_from(view, account, from),
        Query::Past(PastQuery::Certificate { sender, key }) => {
            let sender = sender.unwrap_or(asker);
            let fate = fate.map_or_else(|| view.fate(sender, key), Ok)?;
            Ok(Answer::Past(PastAnswer::Certificate(certificates::of_key(view, sender, key, fate)?)))
        }
        Query::Past(PastQuery::Certificates { height }) => {
            header_at(height, view.replay(height)?.header)?;
            Ok(Answer::Past(PastAnswer::Certificates(certificates::of_block(view, height)?)))
        }
        Query::Past(
            asked @ (PastQuery::OrderStates { account, which: Which::Named(name), span }
            | PastQuery::FullOrders { account, which: Which::Named(name), span }),
        ) => {
            if QuoteSlot::of(name.key).is_some() {
                return Err(QueryError::NotFound);
            }
            let height = match fate.map_or_else(|| view.fate(name.sender, name.key), Ok)? {
                Fate::Ran { outcome, .. } if outcome.height <= view.newest().height => Some(outcome.height),
                Fate::Ran { .. } | Fate::Committed { .. } => return Err(QueryError::Busy),
                Fate::Unseen | Fate::NeverRan => None,
                Fate::TooOld => Some(index.block_of_copied(view, account, name)?.ok_or(QueryError::TooOld)?),
            };
            let page = index.orders_in(view, height, (account, Which::Named(name), span))?;
            Ok(Answer::Past(match asked {
                PastQuery::FullOrders { .. } => PastAnswer::FullOrders(page),
                _ => PastAnswer::OrderStates(page.map(|it| it.state)),
            }))
        }
        Query::Details { key } => match fate.map_or_else(|| view.fate(asker, key), Ok)? {
            Fate::Ran { outcome, .. } => {
                let details = view.block(outcome.height)?.details(OrderRef { sender: asker, key });
                details.map(Answer::Details).map_err(|_| QueryError::Unavailable)
            }
            Fate::TooOld => Err(QueryError::TooOld),
            Fate::Committed { .. } | Fate::Unseen | Fate::NeverRan => Err(QueryError::NotFound),
        },
        Query::Market(query) => index.market_data(view, query).map(Answer::Market),
        Query::Past(query) => index.answer(view, query).map(Answer::Past),
        _ => Err(QueryError::NotFound),
    }
}
