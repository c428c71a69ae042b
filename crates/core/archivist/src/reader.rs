//! Reads of the past. They block and decompress, so they run on a thread of low priority, and those who ask take
//! turns. One that needs the store steps aside until its bytes have been [fetched](crate::fetches), and then runs again.

mod job;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use tidewater_archive::spans::Reading;
use tidewater_archive::{Piece, Store};
use tidewater_engine::FrozenAudit;
use tidewater_past::Index;
use tidewater_policy::allowance::Allowance;
use tidewater_policy::turns::Turns;
use tidewater_types::block::BlockHeader;
use tidewater_types::disk::Disk;
use tidewater_types::machine::{Outbox, Status};
use tidewater_types::peer::{ANSWER_TIMEOUT_US, ToGateway};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{Fate, Height, HolderId, Key, Micros, NodeId, SenderId};

pub use self::job::Loaded;
use self::job::{Done, ReadJob};
use crate::Question;
use crate::fetches::Fetches;
use crate::history::History;
use crate::task::Pending;
use crate::transfer::Loans;

/// For each holder or node.
const MOST_WAITING: usize = 16 << 10;
const MOST_IN_ALL: usize = 512 << 10;
/// Enough to keep the thread busy, and few enough that a newcomer's turn comes soon.
const MOST_RUNNING: usize = 4;
const MOST_AUDITS: usize = 4;
/// Each key may take the reading of a whole block.
const KEYS_PER_ERRAND: usize = 2;
/// The longest wait for one answer of the store.
const FETCH_US: Micros = 2_000_000;
const INDEX_EVERY_US: Micros = 100_000;
/// A turn of the index may take ten times as long as a read. So one that can wait does, for so long after each read,
const AFTER_A_READ_US: Micros = 50_000;
/// and for so long in all.
const LONGEST_INDEX_WAIT_US: Micros = 500_000;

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

/// A job that has failed for lack of what the store has.
struct Retry {
    client: Client,
    job: ReadJob,
    reading: Reading,
}

struct Ran {
    client: Client,
    done: Done,
    /// If it may yet succeed.
    job: Option<ReadJob>,
    reading: Option<Reading>,
}

pub struct ArchiveReader {
    queue: Box<dyn Disk>,
    /// Only the queue's thread locks it.
    index: Arc<Mutex<Index>>,
    /// Likewise, but to close some.
    loans: Arc<Mutex<Loans>>,
    waiting: Turns<Client, ReadJob>,
    running: VecDeque<Pending<Ran>>,
    /// Whether the last [`Self::collect`] found jobs running, and none finished.
    pub is_held_up: bool,
    /// Each with what to say if the store fails. The index does not wait, and finds its bytes in the cache.
    fetches: Option<Fetches<Client, Option<(Retry, Done)>>>,
    retries: VecDeque<Retry>,
    /// For the sending of answers, which is the executor's own work.
    allowance: Allowance,
    /// `None` while the index is having its turn.
    index_us: Option<Micros>,
    /// When a job other than the index's last ended.
    read_us: Option<Micros>,
    pub indexed: u64,
    /// See [`Index::whole_from`] and [`Index::local_from`]. `None` until the index has had a turn.
    indexed_from: Option<[u64; 2]>,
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
            is_held_up: false,
            fetches: None,
            retries: VecDeque::new(),
            allowance: Allowance::default(),
            index_us: Some(0),
            read_us: None,
            indexed: 0,
            indexed_from: None,
            index_needs_from: u64::MAX,
            index_written: None,
        }
    }

    pub fn fetch_from(&mut self, store: Arc<dyn Store>, disk: &dyn Disk) {
        self.fetches = Some(Fetches::new(store, disk));
    }

    pub fn replace_index(&mut self, index: Index) {
        (self.index_needs_from, self.index_written) = (index.needs_from(), Some(index.written()));
        self.index = Arc::new(Mutex::new(index));
    }

    /// The question must be one that its asker may ask.
    pub fn ask(&mut self, fate: Option<Fate>, question: Question, newest: Height, out: &mut Outbox) {
        let client = Client::Holder(question.asker.party());
        if self.waiting.len() >= MOST_IN_ALL || self.waiting.is_full(client) {
            return question.answer(Answer::Error(QueryError::Busy), out);
        }
        self.waiting.extend(client, [ReadJob::Query(question, fate, newest.number())]);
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

    /// Whether an index that can wait should.
    pub fn is_wanted_for_reads(&self, now_us: Micros) -> bool {
        self.read_us.is_some_and(|read_us| now_us < read_us + AFTER_A_READ_US)
            && self.index_us.is_some_and(|due_us| now_us < due_us + LONGEST_INDEX_WAIT_US)
    }

    /// Gives the index a turn, if one is due. It writes the blocks up to `awaited` as soon as it has them.
    pub fn index(&mut self, newest: Height, awaited: u64, is_resting: bool, now_us: Micros) {
        if self.indexed < newest.number() && self.index_us.take_if(|due_us| now_us >= *due_us).is_some() {
            self.waiting.extend(Client::Index, [ReadJob::Index { awaited, is_resting }]);
        }
    }

    /// The results of the jobs that will not run again.
    fn finished(&mut self, history: &mut History, now_us: Micros) -> Vec<Done> {
        let (mut finished, suspect) = (Vec::new(), &mut history.stored.suspect);
        self.is_held_up = !self.running.is_empty();
        while let Some(Ran { client, done, job, reading }) = self.running.front().and_then(Pending::take) {
            self.running.pop_front();
            self.is_held_up = false;
            self.read_us = self.read_us.max((client != Client::Index).then_some(now_us));
            *suspect = reading.as_ref().and_then(Reading::damaged).or(*suspect);
            match (self.fetches.as_mut().zip(reading.filter(Reading::wants_more)), job) {
                (Some((fetches, reading)), Some(job)) if fetches.has_room_for(client) => {
                    let retry = Retry { client, job, reading: reading.clone() };
                    fetches.push(client, Some((retry, done)), reading, now_us + FETCH_US);
                    continue;
                }
                (Some((fetches, reading)), _) if client == Client::Index && fetches.count(client) == 0 => {
                    fetches.push(client, None, reading, now_us + FETCH_US)
                }
                (_, job) if matches!(done, Done::Early) => self.waiting.extend(client, job),
                _ => {}
            }
            finished.push(done);
        }
        for (waiting, reading, has_fetched) in self.fetches.iter_mut().flat_map(|it| it.poll(now_us)) {
            *suspect = reading.damaged().or(*suspect);
            match waiting {
                Some((retry, _)) if has_fetched => self.retries.push_back(retry),
                waiting => finished.extend(waiting.map(|(_, done)| done)),
            }
        }
        finished
    }

    /// Sends the answers that are ready, and returns what was read for streams.
    pub fn collect(&mut self, history: &mut History, now_us: Micros, out: &mut Outbox) -> Vec<Loaded> {
        let mut loaded = Vec::new();
        for done in self.finished(history, now_us) {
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
                Done::Early => {}
                Done::Indexed { last, whole_from, local_from, needs_from, written, has_more } => {
                    self.indexed_from = Some([whole_from, local_from]);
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
        while self.running.len() < MOST_RUNNING && self.waiting.len() + self.retries.len() > 0 {
            if now_us < self.allowance.opens_us() {
                return self.allowance.opens_us();
            }
            let retry = self.retries.pop_front().map(|it| (it.client, it.job, Some(it.reading)));
            let next =
                || self.waiting.next(1).and_then(|(client, mut jobs)| Some((client, jobs.pop()?, None)));
            let Some((client, job, reading)) = retry.or_else(next) else { break };
            if let ReadJob::Query(Question { until_us, .. }, ..) | ReadJob::LookUp(.., until_us) = job
                && now_us >= until_us
            {
                continue;
            }
            let (mut view, index, loans) = (history.view(newest), self.index.clone(), self.loans.clone());
            // A bad sector must not hide all later rows. The index files what it has passed over once that is back.
            view.awaits_unread = client != Client::Index;
            if let Some((stored, mut reading)) = view.stored.as_mut().zip(reading) {
                reading.mark = stored.reading.mark;
                stored.reading = reading;
            }
            self.running.push_back(Pending::start(&mut *self.queue, move || {
                let (done, job) = job.run(&mut view, &mut index.lock().expect("no job has panicked"), &loans);
                Ran { client, done, job, reading: view.stored.map(|it| it.reading) }
            }));
        }
        Micros::MAX
    }

    pub fn describe(&self, newest: Height, status: &mut Status) {
        status.add("index_lag_blocks", &[], newest.number().saturating_sub(self.indexed) as f64);
        self.fetches
            .iter()
            .for_each(|it| status.add("archive_store_reads_total", &[], it.requests_total as f64));
        if let Some([whole_from, local_from]) = self.indexed_from {
            status.add("index_whole_from_block", &[], whole_from as f64);
            status.add("index_local_from_block", &[], local_from as f64);
        }
    }
}
