//! Vertices: what primaries tell each other. They name batches and never carry them, and their size depends
//! only on the number of workers.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::clock::Reading;
use crate::dag::{Anchor, AnchorId, Cut, Link, Standing, Term};
use crate::seal::Rules;
use crate::{Digest, Height, Incarnation, Micros, REPLICAS, ReplicaId, UnixMillis, codec};

/// How far one worker's input has reached its lanes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermark {
    /// All that the rest speaks of is in the batches up to these, in the order of
    /// [`LaneKind::ALL`](crate::batch::LaneKind::ALL).
    pub seqs: [u64; 3],
    /// Its gateways have forwarded all that reached them up to this time.
    pub time: UnixMillis,
    /// None of what `height` speaks of has a later stamp than this.
    pub stamp: UnixMillis,
    /// They have forwarded all that reached them before they published this block. `None` if it has no gateway.
    pub height: Option<Height>,
}

/// One step in a primary's chain. It states everything anew, so a lost vertex is made good by the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vertex {
    pub author: ReplicaId,
    pub incarnation: Incarnation,
    /// The author's monotonic clock. Replicas do not wait for each other's rounds.
    pub round: Micros,
    /// The author's own last vertex, and a recent one of each replica that it hears. An anchor's are the newest. Its link to
    /// the leader is the anchor that it votes for.
    pub links: [Link; REPLICAS],
    pub standing: Standing,
    /// The highest term that the author has promised, on disk.
    pub term: Term,
    /// The newest anchor on the author's disk: its vote for that anchor and all before it.
    pub vote: AnchorId,
    /// The replica's disk is nearly full.
    pub disk_low: bool,
    /// The incarnation of each of the author's workers, or 0 for one that is down.
    pub workers: Vec<Incarnation>,
    /// The author's receipts: how far each lane is synced to its workers' disks.
    pub receipts: Cut,
    /// One for each of the author's workers.
    pub watermarks: Vec<Watermark>,
    /// Set if this vertex is an anchor. Its `proof` is empty here.
    pub anchor: Option<Box<Anchor>>,
}

impl Vertex {
    /// One that holds nothing and links to nothing.
    pub fn empty(author: ReplicaId, incarnation: Incarnation, shards: u8) -> Self {
        Self {
            author,
            incarnation,
            round: 0,
            links: Default::default(),
            standing: Standing::Blank,
            term: Term::default(),
            vote: AnchorId::default(),
            disk_low: false,
            workers: vec![Incarnation(0); shards.into()],
            receipts: Cut::empty(shards),
            watermarks: vec![Watermark::default(); shards.into()],
            anchor: None,
        }
    }

    pub fn link(&self) -> Link {
        let digest = u64::from_le_bytes(*Digest::of(&codec::encode(self)).0.first_chunk().expect("32 bytes"));
        Link { incarnation: self.incarnation, round: self.round, digest }
    }
}

/// The newest vertex that a primary has had from one replica, so that the other end can work out the round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Echo {
    pub incarnation: Incarnation,
    pub round: Micros,
    pub held_us: u32,
}

/// How a replica bears its load. The coarse units keep a calm replica's from changing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pressure {
    /// How far its executor trails its commits, and how far behind its fullest worker is.
    pub executor_us: u32,
    pub workers_ms: u16,
    /// What its executor has lately run.
    pub cost_per_ms: u16,
    /// How fast it could run batches, if it never had to wait for one.
    pub bytes_per_10_us: u16,
    /// For how much of the time it has been at work.
    pub busy_percent: u8,
}

/// What travels beside a vertex. It is no part of the DAG, and is never stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gossip {
    /// The digest of the vertex.
    pub digest: u64,
    pub echoes: [Echo; REPLICAS],
    pub committed: u64,
    /// The author suspects the leader of its term. That binds it to nothing.
    pub suspects: bool,
    /// The highest term that it has promised, even if that is not on its disk yet. That elects nobody. It lets
    /// replicas that chose different successors agree without waiting for each other's syncs.
    pub promising: Term,
    /// Its newest vote, which may not be on its disk yet either. Successors are chosen by it, and elected without it.
    pub voting: AnchorId,
    /// What it would cost the venue for the author to lead, in microseconds of round trips.
    pub cost: u32,
    /// The longest that the author has lately been kept from running.
    pub stall_us: u32,
    /// How long the disks of the author's replica take to sync.
    pub sync_us: u32,
    /// The author's wall clock.
    pub clock: UnixMillis,
    /// The clock that its workers stamp messages by.
    pub stamp_clock: Reading,
    /// The anchor that the author's newest stored snapshot covers.
    pub snapshot: u64,
    /// Its archive lacks a block between `base` and that snapshot, as after a jump by a peer's snapshot.
    pub has_archive_gap: bool,
    /// Up to this anchor, the author or one of its workers has pruned. Snapshots and archives on a quorum cover it.
    pub base: u64,
    /// The operator has told the author to force a start, and it has not caught up yet.
    pub is_forced: bool,
    /// Its executor has said which snapshot it has.
    pub has_executor: bool,
    /// How many shards its cluster file asks for.
    pub shards: u8,
    /// All its workers run.
    pub has_workers: bool,
    /// The newest rules that it and all of those that run can run.
    pub newest_rules: Rules,
    /// The newest to which its executor could change without a long pause.
    pub prepared_rules: Rules,
    /// For how long it has seen that makers cannot cancel. `None` if it has never seen that they can.
    pub blocked_ms: Option<u32>,
    /// The newest block that the author's executor has made, once that has caught up.
    pub executed: Option<Height>,
    pub pressure: Pressure,
    /// A recent block and the hash of its header.
    pub checkpoint: (Height, Digest),
    /// A leader names the replica that should take over.
    pub successor: Option<ReplicaId>,
}
