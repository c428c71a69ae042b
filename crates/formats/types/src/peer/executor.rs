//! What an executor, a follower or a relay is sent.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::batch::{Batch, LaneId};
use crate::block::BlockHeader;
use crate::dag::Anchor;
use crate::login::Generation;
use crate::packed::PackedBatch;
use crate::query::Query;
use crate::replay::Replay;
use crate::seal::Rules;
use crate::venue::Identity;
use crate::{Height, Key, Micros, PublicKey, ReplicaId, SenderId};

/// How long a gateway waits for the answer to a query, a look-up or a login.
pub const ANSWER_TIMEOUT_US: Micros = 5_000_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToExecutor {
    /// From its primary: the next committed anchors, in order and without gaps. `newest` is the index
    /// of the newest committed anchor, and `active` says that the primary has caught up.
    Committed {
        anchors: Vec<Arc<Anchor>>,
        newest: u64,
        active: bool,
        /// A primary shares its executor's process, so these are never encoded.
        #[borsh(skip)]
        waits: Vec<LaneWait>,
    },
    /// From its primary: it keeps no anchors up to `base`, so fetch a snapshot that covers them.
    NeedSnapshot {
        base: u64,
    },
    /// From its primary: a restart could not replay from the stored snapshot, so store one past `base`.
    StoreSnapshot {
        base: u64,
    },
    /// What [`Self::unpacked`] makes of `PackedBatches`.
    Batches(Vec<Batch>),
    /// As [`super::ToWorker::Fetched`].
    Fetched {
        lane: LaneId,
        batches: Vec<Batch>,
    },
    /// From a gateway: start or stop sending it [`super::ToGateway::Executed`] with notices. Every gateway
    /// with a link gets [`super::ToGateway::Heartbeat`].
    Attach(bool),
    /// From a gateway that is attached elsewhere: start or stop sending it the notices of cancels and
    /// exits as well. The first to arrive answers the client, so one slow executor delays none of those.
    Shadow(bool),
    Identify(Vec<PublicKey>),
    /// Asks for a [`super::ToGateway::LogOut`] with a page of the logouts from this number on, if there are any.
    Recheck(u32),
    /// Answered with [`super::ToGateway::Fates`] and [`super::ToGateway::FatesLacking`].
    LookUp(Vec<(SenderId, Key)>),
    /// From a gateway whose worker is silent: has this key been committed? Answered at once, with
    /// [`super::ToGateway::Probed`].
    Probe {
        sender: SenderId,
        key: Key,
    },
    Query {
        id: u64,
        asker: Identity,
        /// Of the key that the asker logged in with.
        generation: Generation,
        /// Tells visitors apart, who all have one name.
        connection: u64,
        query: Query,
    },
    /// Send every whole block from this height on, or stop.
    StreamBlocks(Option<Height>),
    /// The reader of a stream of blocks or replays is done with all up to this height, so more can come.
    BlocksTaken(Height),
    /// From a follower: send a [`ToExecutor::Replay`] for every block from this height on, or stop.
    StreamReplays(Option<Height>),
    /// The same, however far back that is: the follower has just loaded a snapshot, and another would take as long.
    ResumeReplays(Height),
    /// To a follower. `newest` is the sender's own height, unless it is catching up itself.
    Replay {
        replay: Arc<Replay>,
        newest: Option<Height>,
    },
    /// To each linked follower and relay, and to a relay's gateways, with each block: how far the sender is, so that
    /// upstreams can be compared, and the rules that a release must know by now. A relay sees no anchor that would say.
    Reached(Height, Rules),
    /// To a follower: the sender no longer keeps the replay that comes next.
    ReplaysEnded,
    /// From an executor or a follower that needs a snapshot taken at this anchor or later.
    NeedState {
        covering: u64,
    },
    /// From one whose old snapshot of this block is damaged. It wants the newest that is no newer, or else
    /// the oldest.
    NeedOldState(Height),
    StateOffer(StateOffer),
    /// Asks for one chunk of the offered snapshot.
    ReadState {
        index: u64,
        offset: u64,
        length: u32,
    },
    /// Empty if the sender no longer has that snapshot.
    StateChunk {
        index: u64,
        offset: u64,
        bytes: Bytes,
    },
    Repair(Repair),
    /// From an executor that has run this block's input, and cannot tell from it what a grant cost.
    NeedHeader(Height),
    HeaderOffer(Height, HeaderOffer),
    /// From a worker of its replica, on each link and at each change: whether that one's disk is nearly full.
    DiskLow(bool),
    /// From a gateway to a relay: cut blocks and tickers down to these topics.
    Follow(super::Follow),
    /// From a worker: batches as they arrive, committed or not.
    PackedBatches(Vec<PackedBatch>),
    /// From its primary, which is in the same process and so of the same release: fetch these batches for it from the worker
    /// of `holder`.
    Borrow {
        holder: ReplicaId,
        lane: LaneId,
        from: u64,
        to: u64,
    },
    /// Likewise, while the disk is nearly full: the logs keep the blocks from this number on, since the archive lacks some.
    InputAwaited(Option<u64>),
    /// From a gateway, ahead of a look-up, once rules 5 are required: did these attempts claim their keys? Answered at once, with
    /// [`super::ToGateway::Traced`].
    Trace(Vec<super::Trace>),
    /// From its primary: no anchor after `index` had been committed anywhere when this round was asked for.
    ReadIndex {
        round: u64,
        index: u64,
    },
    /// From a gateway, once rules 6 are required. Answered with [`super::ToGateway::Confirmed`], when this executor has run
    /// all that had been committed anywhere as this came.
    Confirm {
        id: u64,
    },
    /// The same wait, and then a `Query`. It saves the gateway a round trip.
    ConfirmAndQuery {
        id: u64,
        asker: Identity,
        generation: Generation,
        connection: u64,
        query: Query,
    },
}

impl ToExecutor {
    /// Work that another thread may spare the executor's. A batch that does not unpack is left out, and so fetched.
    pub fn unpacked(self) -> Self {
        match self {
            Self::PackedBatches(batches) => {
                Self::Batches(batches.iter().flat_map(PackedBatch::unpack).collect())
            }
            other => other,
        }
    }
}

/// The answer to [`ToExecutor::NeedHeader`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HeaderOffer {
    Sealed(BlockHeader),
    /// The sender is past the block, and does not keep its header.
    Passed,
    /// The sender has the same doubt.
    Lacking,
    Behind,
}

/// Copies pieces of the archive from one executor or follower to another. A piece is named by its file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Repair {
    /// Names the ranges that the sender lacks, as if each were one piece.
    Need(Vec<String>),
    /// Some pieces that reach into those ranges, with their lengths.
    Have(Vec<(String, u64)>),
    Read {
        piece: String,
        offset: u64,
        length: u32,
    },
    /// Empty if the sender cannot read it.
    Chunk {
        piece: String,
        offset: u64,
        bytes: Bytes,
    },
    /// A replica may also lack some of its index.
    Index(Box<super::Indexing>),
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

/// How long an anchor's batches of one of this replica's own lanes took to commit, once its worker had synced them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneWait {
    pub anchor: u64,
    pub lane: LaneId,
    /// Until the first anchor of a leader that had them.
    pub proposal_us: Micros,
    /// From that until the anchor that named them.
    pub held_us: Micros,
    pub vote_us: Micros,
    /// When that ended, by the primary's clock.
    pub committed_us: Micros,
}
