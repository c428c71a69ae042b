//! Terms, cuts and anchors: the order that the DAG of [vertices](crate::vertex) gives.

use std::io;
use std::ops::{BitOr, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::batch::{LaneId, LaneKind, Tip};
use crate::seal::{Rules, Seal};
use crate::{Height, Incarnation, Micros, REPLICAS, ReplicaId, Shard, UnixMillis};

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

    pub fn shards(&self) -> u8 {
        (self.0.len() / REPLICAS) as u8
    }

    pub fn lanes(&self) -> impl Iterator<Item = (LaneId, Tip)> {
        self.0.iter().enumerate().flat_map(|(index, worker)| {
            let (shard, replica) = (Shard((index / REPLICAS) as u8), ReplicaId((index % REPLICAS) as u8));
            LaneKind::ALL.map(|kind| {
                (LaneId { shard, replica, kind, incarnation: worker.incarnation }, worker.tips[kind as usize])
            })
        })
    }

    /// Moves `lane` on to `tip`, unless it is there already.
    pub fn raise(&mut self, lane: LaneId, tip: Tip) {
        if self.tip(lane).is_some_and(|held| held.seq < tip.seq) {
            self.0[lane.worker_index()].tips[lane.kind as usize] = tip;
        }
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

/// A set of replicas, by their indexes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Replicas(u8);

impl Replicas {
    pub const NONE: Self = Self(0);

    pub fn of(index: usize) -> Self {
        Self(1 << index)
    }

    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn count(self) -> usize {
        self.iter().count()
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..REPLICAS).filter(move |&index| self.contains(index))
    }
}

impl FromIterator<usize> for Replicas {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        indexes.into_iter().map(Self::of).fold(Self::NONE, Self::bitor)
    }
}

impl BitOr for Replicas {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for Replicas {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

/// One step of the order. Committing it orders every batch between the previous anchor's cut and its
/// own. A worker's new lanes enter a cut with no batches, which ends its old lanes where they were.
#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// Those of them that count for nothing, ever again. Their replicas come back as new incarnations.
    pub struck: Replicas,
    /// At most five are not struck, here and in each anchor back to a committed one. Three are a majority of those.
    pub is_few: bool,
    pub start: Start,
    pub cut: Cut,
    /// How many of the cut's last shards have no holders, as while the number of workers changes.
    pub undealt: u8,
    /// The rules under which its batches run. They change only in an anchor that follows a seal.
    pub rules: Rules,
    /// The operator has finalized an upgrade to these, and the executors are getting ready for them.
    pub next_rules: Option<Rules>,
    /// The terms of the seal at `height`.
    pub seal: Seal,
    /// Who takes over from this anchor's author, best first.
    pub successors: [ReplicaId; REPLICAS],
    pub constants: Constants,
    /// The workers that have gateways and are not waited for, by their places in the cut.
    pub absent: Vec<u16>,
    pub proof: Proof,
}

impl Anchor {
    /// A node that cannot run these must take no part from here on.
    pub fn required_rules(&self) -> Rules {
        self.next_rules.unwrap_or(self.rules)
    }

    /// Whether it may take a lane of this kind further than that is certified.
    pub fn overlaps(&self, kind: LaneKind) -> bool {
        self.constants.overlap && kind.may_overlap(self.rules)
    }

    /// The number of shards that holders are dealt to.
    pub fn dealt(&self) -> u8 {
        self.cut.shards().saturating_sub(self.undealt)
    }

    /// This anchor as the parent of an epoch with this many workers a replica. If that is another number,
    /// none of their lanes is open yet.
    pub fn with_shards(&self, shards: u8) -> Self {
        match self.cut.shards() == shards {
            true => self.clone(),
            false => Self { cut: Cut::empty(shards), undealt: 0, absent: Vec::new(), ..self.clone() },
        }
    }

    /// The anchor at index 0, which every chain starts from.
    pub fn genesis(shards: u8) -> Self {
        Self {
            id: AnchorId::default(),
            parent: Term::default(),
            time: 0,
            height: Height(0),
            members: Default::default(),
            struck: Replicas::NONE,
            is_few: false,
            start: Start::Cold,
            cut: Cut::empty(shards),
            undealt: 0,
            rules: Rules::UNPROVEN,
            next_rules: None,
            seal: Seal::default(),
            successors: std::array::from_fn(|replica| ReplicaId(replica as u8)),
            constants: Constants::default(),
            absent: Vec::new(),
            proof: Proof::default(),
        }
    }
}

/// Set beside `start` if the fields that rules 4 added follow the others. Anchors that have no use for them must encode as
/// they did, since vertices name each other by their hashes.
const EXTENDED: u8 = 128;

impl BorshSerialize for Anchor {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, parent, time, height, members, start, cut, rules, seal, .. } = self;
        let extension = Some((self.struck, self.is_few, self.undealt, self.next_rules))
            .filter(|&it| it != Default::default());
        let start = *start as u8 | extension.map_or(0, |_| EXTENDED);
        (id, parent, time, height, members, start, cut, rules, seal).serialize(writer)?;
        (self.successors, self.constants, &self.absent, &self.proof).serialize(writer)?;
        extension.map_or(Ok(()), |it| it.serialize(writer))
    }
}

impl BorshDeserialize for Anchor {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, parent, time, height, members) = BorshDeserialize::deserialize_reader(reader)?;
        let flags = u8::deserialize_reader(reader)?;
        let start = Start::try_from_slice(&[flags & !EXTENDED])?;
        let (cut, rules, seal, successors, constants, absent, proof) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (struck, is_few, undealt, next_rules) = if flags & EXTENDED != 0 {
            BorshDeserialize::deserialize_reader(reader)?
        } else {
            Default::default()
        };
        Ok(Self {
            id,
            parent,
            time,
            height,
            members,
            struck,
            is_few,
            start,
            cut,
            undealt,
            rules,
            next_rules,
            seal,
            successors,
            constants,
            absent,
            proof,
        })
    }
}

/// An edge of the DAG. The default links to nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub incarnation: Incarnation,
    pub round: Micros,
    /// The first 64 bits of the vertex's BLAKE3 hash.
    pub digest: u64,
}

/// The settings that went into an anchor. They travel with it, so that no replica's own enter the order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Constants {
    /// Whether lanes may be taken further than they are certified. See [`Anchor::overlaps`].
    pub overlap: bool,
    /// Whether a seal may pass what is held back in the heavy lanes, since the venue is overloaded.
    pub passes_heavy: bool,
    /// These are as in `tidewater_policy::timers::Timers`.
    pub lane_patience_us: Micros,
    pub shortest_block_us: Micros,
    pub idle_block_us: Micros,
    pub longest_block_us: Micros,
    pub outage_us: Micros,
}

/// The part of the DAG from which an anchor was worked out.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// The anchor's own vertex. A link to it is a vote.
    pub vertex: Link,
    /// That vertex, after those of its history that no earlier anchor has brought. `tidewater-dag` reads it.
    pub history: Bytes,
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
    /// It was caught up until it was struck out, and has forgotten nothing since. It must rejoin like the others.
    Returning,
}

impl Standing {
    /// Whether its disk is known to be good, since it has run ever since it caught up.
    pub fn remembers(self) -> bool {
        matches!(self, Self::Active | Self::Returning)
    }

    /// That of the incarnation which follows one that is struck.
    pub fn after_a_strike(self) -> Self {
        if self == Self::Active { Self::Returning } else { self }
    }
}
