//! What nodes send each other, grouped by the role that receives it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::batch::{Batch, LaneId, LaneKind, Tip};
use crate::block::{Block, BlockHeader};
use crate::dag::{Anchor, Vertex};
use crate::query::{Answer, Query, QueryError};
use crate::venue::{Identity, Policy};
use crate::{
    AccountId, Class, Digest, Entry, Fate, Height, HolderId, Incarnation, Key, Micros, PublicKey, REPLICAS,
    SenderId, Shard, UnixMillis,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Primary(ToPrimary),
    Worker(ToWorker),
    Executor(ToExecutor),
    Gateway(ToGateway),
}

/// A batch up to this size rides in the cancel lane's packet. A larger one must not, since a burst of
/// them would fill the connection's congestion window.
const SMALL_BATCH_BYTES: usize = 1 << 10;
const SHORT_RUN_ANCHORS: usize = 1_024;

impl Message {
    /// Bulk messages travel on a link's second connection, so that nothing urgent waits behind them.
    /// Order holds within each connection only.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Worker(ToWorker::Batch { batch, .. }) => {
                batch.lane.kind != LaneKind::Cancels && batch.body.len() > SMALL_BATCH_BYTES
            }
            // The last, short run must not be overtaken by the vertices that follow on from it.
            Self::Primary(ToPrimary::Anchors { anchors, .. }) => anchors.len() > SHORT_RUN_ANCHORS,
            Self::Worker(ToWorker::Fetched { .. })
            | Self::Executor(
                ToExecutor::Fetched { .. }
                | ToExecutor::Replay { .. }
                | ToExecutor::ReplaysEnded
                | ToExecutor::StateChunk { .. },
            )
            | Self::Gateway(ToGateway::Block(_) | ToGateway::BlocksEnded { .. } | ToGateway::Answer { .. }) => {
                true
            }
            _ => false,
        }
    }

    /// Whether it may wait a pace to share a packet. A primary relays every worker's demand to every
    /// other, so packets of their own would grow with the square of the shards.
    pub fn can_wait(&self) -> bool {
        matches!(self, Self::Worker(ToWorker::Demand(..)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToPrimary {
    Vertex(Box<Vertex>),
    /// From a primary that lacks the anchors after this index.
    NeedAnchors {
        after: u64,
    },
    /// A run of the sender's chain, from the index asked for or from `base`, the oldest that it keeps.
    Anchors {
        term: crate::dag::Term,
        base: u64,
        committed: u64,
        anchors: Vec<Arc<Anchor>>,
    },
    /// From a worker: the lanes whose synced tips have moved. After a link comes up, all of them. A tip of
    /// 0 says that the worker has let go of the lane. `opened` says that it has had lanes of its own.
    /// It has dropped the batches of the anchors up to `pruned`. It is `starved` if an uncommitted anchor
    /// names a batch that it has failed to get.
    Receipts {
        incarnation: Incarnation,
        opened: bool,
        pruned: u64,
        starved: bool,
        lanes: Vec<Receipt>,
    },
    /// From a worker: small batches of cancel lanes that have entered its log, and are not synced yet.
    Arrived(Vec<Batch>),
    /// From a worker, to pass on to the replica's other workers.
    Demand(Bytes),
    /// From the executor: send [`ToExecutor::Committed`] for every anchor after this index.
    Follow {
        after: u64,
    },
    /// From the executor, as it runs anchors and after each stored snapshot.
    Executed {
        index: u64,
        height: Height,
        header: Digest,
        snapshot: u64,
    },
}

/// A worker has synced all of `lane` up to `tip`, whose batch has this `mark`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub lane: LaneId,
    pub tip: Tip,
    pub mark: Option<Height>,
    /// The size of the batches that this receipt adds to the last, with a large cancel-all counted by its orders.
    pub bytes: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToWorker {
    /// From a gateway. `mark` says: all that reached me before I published this block has now been
    /// sent. `None` says that the gateway has moved to another worker.
    Submit { copies: Vec<Submission>, mark: Option<Height> },
    /// From a gateway: the copies that it refused itself, under [`Throttle::ban_us`].
    Shed(Vec<Shed>),
    /// From a gateway.
    AskShare { id: u64, holder: HolderId },
    /// From the batch's author, as it is made.
    Batch { batch: Batch },
    /// From its primary: a batch that an earlier [`ToPrimary::Arrived`] held, and that a crash may have lost.
    Returned(Batch),
    /// From the same shard on another replica: what its holders were admitted and refused.
    Usage(Bytes),
    /// From a worker or an executor: send the batches of `lane` in `from..=to`.
    Fetch { lane: LaneId, from: u64, to: u64 },
    /// The start of what a `Fetch` asked for, up to a size limit. Empty if the sender lacks `from`.
    Fetched { lane: LaneId, batches: Vec<Batch> },
    /// From an executor: start or stop sending [`ToExecutor::Batches`] for all that arrives from now on.
    Stream(bool),
    /// From its executor, when the link comes up and at each change.
    Policy(Policy),
    /// From its primary, every few milliseconds.
    Progress(Box<Progress>),
    /// From its primary: another shard's [`ToPrimary::Demand`].
    Demand(Shard, Bytes),
    /// From its executor, about ten times a second while there are any.
    Hoards(Vec<Hoard>),
}

/// Many resting orders that one cancel-all by `sender` could remove: its own, or those on an account that it owns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hoard {
    pub sender: SenderId,
    pub account: Option<AccountId>,
    pub orders: u32,
}

/// One copy on its way to admission. A worker answers it only if it does not enter a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    /// The gateway's name for this copy.
    pub ticket: u64,
    pub holder: HolderId,
    /// Skip the duplicate filter: the copy that the worker saw before has not been committed in time.
    pub insist: bool,
    pub entry: Entry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shed {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    pub copies: u32,
}

/// What a primary tells a worker about its shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// The indexes of the oldest anchor that the primary keeps, and of the newest committed one.
    pub base: u64,
    pub committed: u64,
    pub time: UnixMillis,
    /// How long ago an anchor last committed.
    pub idle_us: Micros,
    /// How far execution trails commits on most replicas.
    pub backlog_us: Micros,
    /// The replica has caught up.
    pub active: bool,
    pub lanes: Vec<LaneProgress>,
}

/// A lane that the primary's chain names. Any other lane of the same worker is over, or not yet open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneProgress {
    pub lane: LaneId,
    /// Snapshots on a quorum cover the lane up to here, so these batches can go.
    pub floor: Tip,
    /// `None` until the anchor that opens the lane is committed.
    pub committed: Option<u64>,
    /// The furthest that any anchor names.
    pub named: u64,
    /// Each replica's newest receipt.
    pub held: [u64; REPLICAS],
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToExecutor {
    /// From its primary: the next committed anchors, in order and without gaps. `newest` is the index
    /// of the newest committed anchor, and `active` says that the primary has caught up.
    Committed {
        anchors: Vec<Arc<Anchor>>,
        newest: u64,
        active: bool,
    },
    /// From its primary: it keeps no anchors up to `base`, so fetch a snapshot that covers them.
    NeedSnapshot {
        base: u64,
    },
    /// From its primary: a restart could not replay from the stored snapshot, so store one past `base`.
    StoreSnapshot {
        base: u64,
    },
    /// From a worker: batches as they arrive, committed or not.
    Batches(Vec<Batch>),
    /// As [`ToWorker::Fetched`].
    Fetched {
        lane: LaneId,
        batches: Vec<Batch>,
    },
    /// From a gateway: start or stop sending it [`ToGateway::Executed`] with notices. Every gateway
    /// with a link gets [`ToGateway::Heartbeat`].
    Attach(bool),
    /// From a gateway that is attached elsewhere: start or stop sending it the notices of the cancel
    /// lanes as well. The first to arrive answers the client, so one slow executor delays no quiet cancel.
    Shadow(bool),
    Identify(Vec<PublicKey>),
    /// Answered with [`ToGateway::Fates`].
    LookUp(Vec<(SenderId, Key)>),
    Query {
        id: u64,
        asker: Identity,
        query: Query,
    },
    /// Send every whole block from this height on, or stop.
    StreamBlocks(Option<Height>),
    /// The reader of a stream of blocks or replays is done with all up to this height, so more can come.
    BlocksTaken(Height),
    /// From a follower: send a [`ToExecutor::Replay`] for every block from this height on, or stop.
    StreamReplays(Option<Height>),
    /// To a follower. `newest` is the sender's own height, unless it is catching up itself.
    Replay {
        replay: Arc<Replay>,
        newest: Option<Height>,
    },
    /// To a follower: the sender no longer keeps the replay that comes next.
    ReplaysEnded,
    /// From an executor or a follower that needs a snapshot taken at this anchor or later.
    NeedState {
        covering: u64,
    },
    StateOffer(StateOffer),
    /// Asks for one chunk of the offered snapshot.
    ReadState {
        index: u64,
        offset: u64,
    },
    /// Empty if the sender no longer has that snapshot.
    StateChunk {
        index: u64,
        offset: u64,
        bytes: Bytes,
    },
}

/// The answer to [`ToExecutor::NeedState`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StateOffer {
    /// The snapshot taken at the anchor with this index.
    Ready {
        index: u64,
        length: u64,
    },
    /// One is being written. Ask again.
    Soon,
    Nothing,
}

/// All that the engine was given for one block, and the header that it made.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Replay {
    pub steps: Vec<Step>,
    /// The anchor that sealed the block.
    pub anchor: Arc<Anchor>,
    pub header: BlockHeader,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// An anchor begins, and moves the venue's clock.
    Advance(UnixMillis),
    /// The body of a batch.
    Apply(Bytes),
}

impl Step {
    /// The size of its batch, if it has one.
    pub fn bytes(&self) -> usize {
        if let Self::Apply(body) = self { body.len() } else { 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToGateway {
    /// From a worker: copies that entered no batch.
    Declined(Vec<(u64, Decline)>),
    /// From a worker, every ten paces and on a change, to each gateway with a link. It is healthy while its lanes keep up.
    Health {
        healthy: bool,
    },
    Share {
        id: u64,
        rates_per_s: [u32; 4],
    },
    /// From an executor, after running committed anchors: the fate of each entry that came through
    /// this gateway, and the block that they sealed, if any.
    Executed {
        time: UnixMillis,
        notices: Vec<Notice>,
        sealed: Option<BlockHeader>,
    },
    /// From an executor, every five paces. It is serving once it has caught up.
    Heartbeat {
        serving: bool,
        height: Height,
        time: UnixMillis,
    },
    /// Whose keys these were, as of a block that was sealed at `time`.
    Identified {
        time: UnixMillis,
        keys: Vec<(PublicKey, Option<Identity>)>,
    },
    Fates(Vec<Notice>),
    Answer {
        id: u64,
        answer: Answer,
    },
    Block(Block),
    BlocksEnded {
        next: Height,
        reason: QueryError,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Decline {
    Throttled(Class, Throttle),
    /// A batch already holds this key with this content. Look it up.
    Duplicate,
    /// This worker cannot get batches committed. Try another.
    Unavailable,
}

/// The terms of a refusal by admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Throttle {
    /// The holder's current share of the class.
    pub rate_per_s: u32,
    pub retry_after_ms: u32,
    /// For this long, the gateway may refuse the sender's new keys in the class without asking.
    pub ban_us: u16,
    /// The worker is full. The gateway should itself hold the sender to a little over this rate, for a while.
    pub rationed: bool,
}

/// The fate of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    pub sender: SenderId,
    pub key: Key,
    pub fate: Fate,
}
