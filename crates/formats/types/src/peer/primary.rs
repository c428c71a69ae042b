//! What a primary is sent.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::batch::{Batch, LaneId, Tip};
use crate::dag::{Anchor, AnchorId, Standing, Term};
use crate::seal::Rules;
use crate::vertex::Watermark;
use crate::{Digest, Height, Incarnation, Micros, UnixMillis};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToPrimary {
    /// A [`Vertex`](crate::vertex::Vertex) and its gossip, as a [difference](crate::delta) from the sender's
    /// last. An anchor comes with its history, so that no voter has to wait for a third replica.
    Vertex { difference: Bytes, history: Bytes },
    /// From a primary that lacks the anchors after this index.
    NeedAnchors { after: u64 },
    /// A run of the sender's chain, from the index asked for or from `base`, the oldest that it keeps.
    Anchors { term: Term, base: u64, committed: u64, anchors: Vec<Arc<Anchor>> },
    /// From a worker: the lanes whose synced tips have moved. After a link comes up, all of them. A tip of
    /// 0 says that the worker has let go of the lane. `opened` says that it has had lanes of its own.
    /// It has dropped the batches of the anchors up to `pruned`. It is `starved` if an uncommitted anchor
    /// names a batch that it has failed to get.
    Receipts {
        incarnation: Incarnation,
        opened: bool,
        pruned: u64,
        starved: bool,
        /// How long its disk takes to sync.
        sync_us: Micros,
        watermark: Watermark,
        lanes: Vec<Receipt>,
    },
    /// From the leader's workers: the receipts that they will give for cancel batches that have just arrived.
    Arrived(Vec<Receipt>),
    /// From a worker, when either changes: how far behind it is, and whether the venue is throttling.
    Load { backlog_ms: u16, is_throttling: bool },
    /// From a worker, to pass on to the replica's other workers.
    Demand(Bytes),
    /// From the executor: send [`ToExecutor::Committed`] for every anchor after this index.
    Follow { after: u64 },
    /// From the executor, as it runs anchors and after each stored snapshot.
    Executed {
        index: u64,
        height: Height,
        header: Digest,
        snapshot: Stored,
        /// The replica's disk is nearly full.
        disk_low: bool,
        done: Done,
    },
    /// From the executor, once it is caught up.
    SetClock(ClockOrder),
    /// From the executor, when it hears that the chain ends before its snapshot: the anchor of that snapshot.
    Ahead(Arc<Anchor>),
    /// From a worker that is about to stop, with each heartbeat.
    Stopping,
    /// From a worker, when the link comes up: the newest rules that it can run.
    CanRun(Rules),
    /// From the executor, after each block until an upgrade's rules take effect: the newest that it is ready for.
    Prepared(Rules),
    /// From the executor: the answer to [`super::ToExecutor::Borrow`].
    Borrowed(Vec<Batch>),
    /// From the executor, once rules 6 are required: reads are waiting. Rounds rise. Answered with
    /// [`super::ToExecutor::ReadIndex`] for this round or a later one, if a quorum is in reach.
    NeedReadIndex { round: u64 },
    /// From a primary that needs a read index. Answered at once, with `Ballot`.
    NeedBallot { asker: Incarnation, round: u64 },
    /// The promise and the vote that are on the sender's disk.
    Ballot {
        asker: Incarnation,
        round: u64,
        incarnation: Incarnation,
        standing: Standing,
        term: Term,
        vote: AnchorId,
    },
    /// From a primary, once rules 7 are required: the pace that its narrow links allow, or 0 for the usual one. It is sent on a
    /// change, and on a new link. The others keep to the leader's.
    Pace(Micros),
}

/// The leader paces batches by their list price, of which each unit counts as the bytes of a plain order. Their real size
/// would make a mass quote seem a fifth of the work that it is, and its pull ten times.
pub const BYTES_PER_PART: u32 = 48;

/// All that an executor has run since it started. It tells only the primary of its own process, so this may change in any release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Done {
    pub cost: u64,
    /// The list prices, in [`BYTES_PER_PART`].
    pub bytes: u64,
    /// For how long it has had nothing that it could run, and for how much of that a commit lacked its batches.
    pub idle_us: Micros,
    pub lacked_us: Micros,
    /// How long its seals have taken.
    pub sealing_us: Micros,
    /// How far its archive is behind, beyond what does no harm. It counts as a backlog of replication, so the venue admits less
    /// before most replicas give records up.
    pub archive_ms: u16,
}

/// What an executor has on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stored {
    /// The anchor that its newest snapshot covers.
    pub index: u64,
    /// The number of the newest block that this snapshot covers and whose input the archive lacks, or 0.
    pub unarchived: u64,
}

/// What the engine asks of the venue's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClockOrder {
    /// The operator has said, in this block, that the replicas' wall clocks are right.
    Set(Height),
    /// An earlier release used the times before this, and then set its clock back.
    SkipTo(UnixMillis),
}

/// A worker has synced all of `lane` up to `tip`, whose batch has this `watermark`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub lane: LaneId,
    pub tip: Tip,
    pub watermark: Option<Height>,
    /// The list price of the batches that this receipt adds to the last, in [`BYTES_PER_PART`].
    pub bytes: u32,
}
