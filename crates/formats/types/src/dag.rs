//! Vertices and anchors: what primaries tell each other. They name batches and never carry them, and
//! their size depends only on the number of workers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::batch::{LaneId, LaneKind, Tip};
use crate::seal::{Rules, Seal};
use crate::{Digest, Height, Incarnation, Micros, REPLICAS, ReplicaId, Shard, UnixMillis};

/// One replica's turn at writing anchors. The incarnation keeps a restarted leader from reusing a term.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Term {
    pub number: u64,
    pub leader: ReplicaId,
    pub incarnation: Incarnation,
}

/// Names one anchor, and with it the whole chain before it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct AnchorId {
    pub term: Term,
    pub index: u64,
}

/// The lanes of one run of a worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WorkerTips {
    pub incarnation: Incarnation,
    /// In the order of [`LaneKind::ALL`].
    pub tips: [Tip; 3],
}

/// How far each worker's lanes reach, by [`LaneId::worker_index`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut(pub Vec<WorkerTips>);

impl Cut {
    pub fn empty(shards: u8) -> Self {
        Self(vec![WorkerTips::default(); usize::from(shards) * REPLICAS])
    }

    pub fn lanes(&self) -> impl Iterator<Item = (LaneId, Tip)> {
        self.0.iter().enumerate().flat_map(|(index, worker)| {
            let (shard, replica) = (Shard((index / REPLICAS) as u8), ReplicaId((index % REPLICAS) as u8));
            LaneKind::ALL.map(|kind| {
                (LaneId { shard, replica, kind, incarnation: worker.incarnation }, worker.tips[kind as usize])
            })
        })
    }

    /// The tip of `lane`, or `None` if the cut names another incarnation of its worker.
    pub fn tip(&self, lane: LaneId) -> Option<Tip> {
        let worker = self.0.get(lane.worker_index())?;
        (worker.incarnation == lane.incarnation).then_some(worker.tips[lane.kind as usize])
    }
}

/// Whose votes elect a leader or commit an anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Start {
    /// Four replicas that are caught up.
    Warm,
    /// Or else any six, while fewer than four are caught up.
    Cold,
    /// Or else any four, on the operator's word that the rest are gone.
    Forced,
}

/// One step of the order. Committing it orders every batch between the previous anchor's cut and its
/// own. A worker's new lanes enter a cut with no batches, which ends its old lanes where they were.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    pub id: AnchorId,
    /// The term of the anchor before.
    pub parent: Term,
    /// The venue's clock. It never goes back.
    pub time: UnixMillis,
    /// The newest sealed block once this anchor has run. An anchor that raises it seals that block.
    pub height: Height,
    /// The one incarnation of each primary whose votes count.
    pub members: [Incarnation; REPLICAS],
    pub start: Start,
    pub cut: Cut,
    /// The rules under which its batches run. They change only in an anchor that follows a seal.
    pub rules: Rules,
    /// The terms of the seal at `height`.
    pub seal: Seal,
}

impl Anchor {
    /// The anchor at index 0, which every chain starts from.
    pub fn genesis(shards: u8) -> Self {
        Self {
            id: AnchorId::default(),
            parent: Term::default(),
            time: 0,
            height: Height(0),
            members: Default::default(),
            start: Start::Cold,
            cut: Cut::empty(shards),
            rules: Rules::CURRENT,
            seal: Seal::default(),
        }
    }
}

/// An edge of the DAG: the newest vertex that the author held from one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Edge {
    pub incarnation: Incarnation,
    /// That vertex's `round`.
    pub round: Micros,
    /// How long the author had held it, so that the other end can work out the round trip.
    pub held_us: u32,
}

/// How far a primary's memory can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// It started with an empty or damaged disk.
    Blank,
    /// It started with a disk that looks whole, and may be old.
    Recovering,
    /// It has rejoined and caught up, and has forgotten nothing since.
    Active,
}

/// All that a primary has to say, so a lost vertex is made good by the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vertex {
    pub incarnation: Incarnation,
    /// The author's monotonic clock. Replicas do not wait for each other's rounds.
    pub round: Micros,
    pub edges: [Edge; REPLICAS],
    pub standing: Standing,
    /// The highest term that the author has promised, on disk.
    pub term: Term,
    /// The newest anchor on the author's disk: its vote for that anchor and all before it.
    pub vote: AnchorId,
    pub committed: u64,
    /// The author sees no leader making progress.
    pub leaderless: bool,
    /// What it would cost the venue for the author to lead, in microseconds of round trips.
    pub cost: u32,
    /// A leader names the replica that should take over.
    pub successor: Option<ReplicaId>,
    pub clock: UnixMillis,
    /// The incarnation of each of the author's workers, or 0 for one that is down.
    pub workers: Vec<Incarnation>,
    /// The author's receipts: how far each lane is synced to its workers' disks.
    pub receipts: Cut,
    /// The anchor that the author's newest stored snapshot covers.
    pub snapshot: u64,
    /// The oldest anchor that the author keeps. Snapshots on a quorum cover it.
    pub base: u64,
    /// How far the author's executor trails its commits.
    pub backlog_us: u32,
    /// A recent block and the hash of its header.
    pub checkpoint: (Height, Digest),
    /// A leader's new anchor.
    pub anchor: Option<Arc<Anchor>>,
}
