//! All that passes between the executor and its archivist. Neither ever waits for the other.
//!
//! | in the queue | limit | past it |
//! |---|---|---|
//! | Blocks | 256 MiB | The executor runs no more, and gateways move to another |
//! | Reads, and peers' messages | 65,536 | A query is `Busy`. The rest are dropped, and asked for again |
//!
//! Each other request follows from a block, or tells of a change.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, fence};
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};

use bytes::Bytes;
use tidewater_archive::Ranges;
use tidewater_engine::FrozenAudit;
use tidewater_rules::Snapshot;
use tidewater_runner::{Runner, Sealed};
use tidewater_types::block::BlockHeader;
use tidewater_types::dag::Anchor;
use tidewater_types::machine::{Halt, Outbox};
use tidewater_types::peer::{HeaderOffer, Stored, ToExecutor, ToGateway};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{Fate, Height, Key, Micros, NodeId, SenderId};

use crate::given_hashes::Served;
use crate::watchdog::{Refusal, Watchdog};
use crate::{Downloaded, Forks, Item, Loaded, Question};

const MOST_BLOCK_BYTES: usize = 256 << 20;
const MOST_ERRANDS: usize = 64 << 10;

/// From the executor. They are taken in order.
pub enum Request {
    Block(Box<Sealed>),
    /// The next block is the `first` of an epoch. The fates that the blocks before it settled end at `retired_until`.
    Epoch {
        first: Height,
        retired_until: u64,
        forks: Forks,
    },
    /// The state after the last block.
    Snapshot(Arc<Anchor>, Box<Snapshot>),
    /// A peer's snapshot, from [`Event::Downloaded`].
    PeersSnapshot(Arc<Anchor>, Downloaded),
    /// The executor goes on from such a snapshot. Answered with [`Event::Holds`].
    Jumped {
        header: BlockHeader,
        retired_until: u64,
        forks: Forks,
    },
    /// Put the blocks so far in pieces.
    Flush,
    Conditions(Conditions),
    Link(NodeId, bool),
    /// Answered with [`Event::Recalled`], of some blocks from this number on.
    Recall {
        from: u64,
        with_bodies: bool,
    },
    /// For a stream, which asks for one at a time. Answered with [`Event::Loaded`].
    LoadBlock(Height),
    LoadReplay(Height),
    Errand(Errand),
}

/// What others want of the archive. The answer goes straight to them.
pub enum Errand {
    /// One that its asker may ask, with what the engine knows of the key that it names.
    Query(Question, Option<Fate>),
    Audit(Question, Box<FrozenAudit>),
    /// A gateway's, of keys that the engine has retired.
    LookUp(NodeId, Identity, Vec<(SenderId, Key)>),
    /// With what to say if the archive lacks that block.
    OfferHeader(NodeId, Height, HeaderOffer),
    /// About a snapshot or a piece.
    Message(NodeId, ToExecutor),
}

impl Errand {
    /// `None` for a peer's, since a peer turns to another by itself.
    fn refusal(&self) -> Option<Refusal> {
        match *self {
            Self::Query(Question { gateway, id, .. }, _) => {
                Some((gateway, ToGateway::Answer { id, answer: Answer::Error(QueryError::Unavailable) }))
            }
            Self::LookUp(gateway, _, ref keys) => Some((gateway, ToGateway::FatesLacking(keys.clone()))),
            // An audit may be what holds up the other reads, and would do so at each node in turn.
            Self::Audit(..) | Self::OfferHeader(..) | Self::Message(..) => None,
        }
    }
}

/// How the executor fares, which decides what else its machine can spare time for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Conditions {
    pub is_caught_up: bool,
    pub is_serving: bool,
    pub is_surging: bool,
    /// The anchor that a peer's snapshot must cover, if the executor needs one.
    pub needs_snapshot: Option<u64>,
    /// See [`ToExecutor::InputAwaited`].
    pub awaited_input: Option<u64>,
    /// See [`LowDisks::workers`](crate::LowDisks::workers).
    pub low_workers: u64,
}

/// From the archivist.
pub enum Event {
    Report(Report),
    /// For the executor's links.
    Send(Outbox),
    /// It comes once, before the first [`Self::Holds`].
    Served(Served),
    /// The numbers of the archived blocks. It comes once the folder is in order after a start, and after each jump.
    Holds(Ranges),
    Recalled(Vec<Recalled>),
    Loaded(Loaded),
    Downloaded(Box<Borrowed>),
    /// Another node waits for a fresh snapshot.
    SnapshotWanted,
    Halted(Halt),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Report {
    pub snapshot: Stored,
    /// How many snapshots have reached the disk in this run.
    pub snapshots_stored: u64,
    pub is_disk_low: bool,
    /// So much input waits for the disk that the executor must wait too.
    pub is_backed_up: bool,
    /// See [`Done::archive_ms`](tidewater_types::peer::Done::archive_ms).
    pub behind_ms: u16,
    /// The height from which replays should stay in memory, for a follower that is getting a snapshot.
    pub pinned: Option<Height>,
}

/// What the archive has of a block that is about to run again.
pub struct Recalled {
    pub number: u64,
    pub header: Option<BlockHeader>,
    pub body: Option<Bytes>,
}

/// A peer's snapshot, checked and loaded.
pub struct Borrowed {
    pub runner: Runner,
    pub file: Downloaded,
    pub lender: NodeId,
    /// How long the lender took, with the time that it may be silent.
    pub taken_us: Micros,
}

#[derive(Default)]
struct Shared {
    block_bytes: AtomicUsize,
    errands: AtomicUsize,
    is_closed: AtomicBool,
    beats: AtomicU64,
}

impl Shared {
    /// The counter that `request` adds to while it waits, and how much.
    fn weigh(&self, request: &Request) -> (&AtomicUsize, usize) {
        match request {
            Request::Block(sealed) => (&self.block_bytes, sealed.replay.bytes() + sealed.block.bytes()),
            request => (&self.errands, usize::from(matches!(request, Request::Errand(_)))),
        }
    }
}

/// The executor's end.
pub struct Queue {
    requests: Sender<Request>,
    events: Receiver<Event>,
    shared: Arc<Shared>,
    has_sent: bool,
    pub watchdog: Watchdog,
}

/// The archivist's end.
pub(crate) struct Inbox {
    requests: Receiver<Request>,
    events: Sender<Event>,
    shared: Arc<Shared>,
}

pub(crate) fn open() -> (Queue, Inbox) {
    let (requests, events, shared) = (channel(), channel(), Arc::<Shared>::default());
    let queue = Queue {
        requests: requests.0,
        events: events.1,
        shared: shared.clone(),
        has_sent: false,
        watchdog: Watchdog::default(),
    };
    (queue, Inbox { requests: requests.1, events: events.0, shared })
}

impl Queue {
    pub fn send(&mut self, request: Request) {
        let (counter, weight) = self.shared.weigh(&request);
        counter.fetch_add(weight, Relaxed);
        // An archivist that has ended has said why, or was closed.
        _ = self.requests.send(request);
        self.has_sent = true;
    }

    /// Call before anything of the block is served. It fails if the archivist will not keep it.
    pub fn hand_over(&mut self, sealed: Sealed) -> Result<(), Halt> {
        self.watchdog.note_block();
        self.send(Request::Block(Box::new(sealed)));
        // With the fence in `Inbox::close`: either the archivist sees the block, or this sees that it has closed.
        fence(SeqCst);
        if self.shared.is_closed.load(Relaxed) { Err(Halt::Superseded("it is stopping")) } else { Ok(()) }
    }

    pub fn has_room_for_a_block(&self) -> bool {
        self.block_bytes() < MOST_BLOCK_BYTES
    }

    pub fn block_bytes(&self) -> usize {
        self.shared.block_bytes.load(Relaxed)
    }

    pub fn ask(&mut self, errand: Errand, out: &mut Outbox) {
        if errand.refusal().is_some_and(|refusal| !self.watchdog.admit(refusal, out)) {
            return;
        }
        match errand {
            Errand::Audit(question, _) if self.watchdog.is_stuck() => {
                question.answer(Answer::Error(QueryError::Unavailable), out)
            }
            _ if self.shared.errands.load(Relaxed) < MOST_ERRANDS => self.send(Request::Errand(errand)),
            Errand::Query(question, _) | Errand::Audit(question, _) => {
                question.answer(Answer::Error(QueryError::Busy), out)
            }
            _ => {}
        }
    }

    /// Call in each poll.
    pub fn watch(&mut self, now_us: Micros, out: &mut Outbox) {
        self.watchdog.poll(self.shared.beats.load(Relaxed), now_us, out);
    }

    pub fn next_event(&mut self) -> Option<Event> {
        match self.events.try_recv() {
            Err(TryRecvError::Disconnected) => {
                Some(Event::Halted(Halt::Superseded("its archivist has stopped")))
            }
            event => event.ok(),
        }
    }

    /// Whether the archivist has been sent anything since the last call, and so must be polled.
    pub fn take_has_sent(&mut self) -> bool {
        std::mem::take(&mut self.has_sent)
    }
}

impl Inbox {
    pub fn next_request(&mut self) -> Option<Request> {
        let request = self.requests.try_recv().ok()?;
        let (counter, weight) = self.shared.weigh(&request);
        counter.fetch_sub(weight, Relaxed);
        Some(request)
    }

    /// Tells the [`Watchdog`] that no read is held up.
    pub fn beat(&self) {
        self.shared.beats.fetch_add(1, Relaxed);
    }

    pub fn send(&mut self, event: Event) {
        _ = self.events.send(event);
    }

    /// Every block that the executor serves is in the queue when this returns, if it has not been taken.
    pub fn close(&mut self) {
        self.shared.is_closed.store(true, Relaxed);
        fence(SeqCst);
    }
}
