//! Epochs. A restore or a forced start may discard blocks, so it begins a new epoch, and no height is
//! ever used twice.
//!
//! A height is `epoch × 10^12 + number`. Numbers run on without a gap from one epoch to the next, so a
//! venue that was restored to block 500 makes block 10,000,000,000,501 next.
//!
//! Machines of an epoch that was given up may still run, and nothing that they say tells them from the venue's. So the
//! operator names the venue's history in the cluster file, as a [`Plan`], and a node enters no other.

use std::cmp::Ordering;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::dag::{Anchor, Replicas};
use crate::{Height, NodeId, UnixMillis};

/// Three centuries of blocks, at a hundred a second.
const HEIGHTS_PER_EPOCH: u64 = 1_000_000_000_000;
/// A [`Height::since`] holds the epochs above these bits, and the blocks below.
const BLOCK_BITS: u32 = 22;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Epoch(pub u16);

impl Epoch {
    /// Its heights are below 2^53, and so are exact in any JSON parser.
    pub const LAST: Self = Self(9_000);

    /// After a forced start.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// A restore is planned where nothing may be known of the epochs since the last, so it leaves
    /// room for nine.
    pub fn after_restore(self) -> Self {
        Self((self.0 / 10).saturating_add(1).saturating_mul(10))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Height {
    #[inline]
    pub fn epoch(self) -> Epoch {
        Epoch(u16::try_from(self.0 / HEIGHTS_PER_EPOCH).unwrap_or(u16::MAX))
    }

    /// The block's place in the history, counted from 1 through all epochs.
    #[inline]
    pub fn number(self) -> u64 {
        self.0 % HEIGHTS_PER_EPOCH
    }

    /// The height with the same number in `epoch`.
    #[inline]
    pub fn in_epoch(self, epoch: Epoch) -> Self {
        Self(u64::from(epoch.0) * HEIGHTS_PER_EPOCH + self.number())
    }

    /// Whether this block can come right after `parent`.
    pub fn follows(self, parent: Self) -> bool {
        self > parent && self.number() == parent.number() + 1
    }

    /// The distance from a height of the last few hours, in 32 bits even if epochs began between. It counts those modulo 1,024.
    #[inline]
    pub fn since(self, earlier: Self) -> u32 {
        let distance = self.0 - earlier.0;
        if distance < 1 << BLOCK_BITS {
            return distance as u32;
        }
        ((distance / HEIGHTS_PER_EPOCH) << BLOCK_BITS | (distance % HEIGHTS_PER_EPOCH)) as u32
    }

    /// The inverse of [`Self::since`].
    #[inline]
    pub fn plus(self, distance: u32) -> Self {
        let (epochs, blocks) = (distance >> BLOCK_BITS, distance % (1 << BLOCK_BITS));
        Self(self.0 + u64::from(epochs) * HEIGHTS_PER_EPOCH + u64::from(blocks))
    }
}

/// One history of an epoch. Two restores or forced starts that know nothing of each other may choose one number, so the
/// seal that begins an epoch draws a tag, and every later seal repeats it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct EpochTag {
    pub epoch: Epoch,
    /// 0 if it is not known, in epoch 0, and under the rules of release 0.3.0 and before.
    pub tag: u32,
}

impl EpochTag {
    /// Whether the two are shown to be different histories of one epoch.
    pub fn is_rival_of(self, other: Self) -> bool {
        self.epoch == other.epoch && self.tag != other.tag && self.tag != 0 && other.tag != 0
    }

    pub fn has_rival_in(self, others: &[Self]) -> bool {
        others.iter().any(|&other| self.is_rival_of(other))
    }
}

impl Anchor {
    pub fn epoch_tag(&self) -> EpochTag {
        EpochTag { epoch: self.height.epoch(), tag: self.seal.tag }
    }
}

/// Where a node stands in the venue's history. Nodes link only within one epoch of one plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    pub epoch: Epoch,
    /// The [`Plan::id`] of the last restore or forced start, or 0.
    pub plan: u32,
    /// The node's data is good from this epoch on. It is lower than `epoch` if the node has survived into a forced start.
    pub since: Epoch,
    /// A block of the epoch is known to be committed. For epoch 0, the venue is known to have traded.
    pub begun: bool,
    /// See [`EpochTag`].
    pub tag: u32,
    /// Only in a greeting: the node's replica is committing with a quorum just now, or a relay is getting blocks.
    pub is_live: bool,
}

/// The history that the cluster file names as the venue's. That of a venue which was never restored or forced is all zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    pub epoch: Epoch,
    /// Drawn at random, so that two plans for one epoch never link.
    pub id: u32,
    /// See [`EpochTag`]. Only a history that was written down after it had begun has one here.
    pub tag: u32,
    /// What the operator's clock read, unless that is the replicas' own. Else 0.
    pub planned_ms: UnixMillis,
    /// Of a forced start: the replicas whose data it goes on from.
    pub survivors: Replicas,
    /// The venue is in no later epoch. Releases up to 0.5.0 forced a start with no plan, and kept the `id`.
    pub is_exact: bool,
}

impl Plan {
    /// Where a node stands that brings no data into this history.
    pub fn lineage(self) -> Lineage {
        Lineage { epoch: self.epoch, plan: self.id, since: self.epoch, tag: self.tag, ..Lineage::default() }
    }

    /// How a primary greets that is named as lost, while it compares its data with the survivors'. It links to the primaries of
    /// this history, and no node follows it there.
    pub fn comparing(self) -> Lineage {
        Lineage { since: self.epoch.next(), ..self.lineage() }
    }

    /// Whether a node that stands there may be of the venue. No node enters an epoch on that alone.
    pub fn admits(self, theirs: Lineage) -> bool {
        let is_unplanned = !self.is_exact && theirs.plan == self.id && theirs.epoch > self.epoch;
        self.lineage().is_with(theirs) || is_unplanned
    }
}

impl Lineage {
    pub fn is_with(self, other: Self) -> bool {
        (self.epoch, self.plan) == (other.epoch, other.plan)
            && !self.epoch_tag().is_rival_of(other.epoch_tag())
    }

    pub fn epoch_tag(self) -> EpochTag {
        EpochTag { epoch: self.epoch, tag: self.tag }
    }

    /// Whether the venue is known to have a past.
    pub fn is_born(self) -> bool {
        self.begun || self.epoch > Epoch(0)
    }

    /// Whether this is a survivor of a forced start that has made no block yet, as far as it knows.
    pub fn is_forcing(self) -> bool {
        self.since < self.epoch && !self.begun
    }

    /// Whether this is the greeting of a node that has not entered the epoch which it names. See [`Plan::comparing`].
    pub fn is_comparing(self) -> bool {
        self.since > self.epoch
    }

    /// Where `me` stands once it has read `plan`. A node with a past stays where it is until that history has begun, so a plan
    /// which is never carried out takes no data away. A gateway or a relay has none to lose, and stops serving at once.
    pub fn under(self, plan: Plan, me: NodeId, has_data: bool) -> Self {
        let is_new = !self.is_born() && !has_data;
        let is_overruled =
            matches!(me, NodeId::Gateway(_) | NodeId::Relay(_)) && plan.is_exact && plan.epoch > self.epoch;
        if plan.epoch > Epoch(0) && (is_new || is_overruled) { plan.lineage() } else { self }
    }

    /// What a survivor's becomes when the operator carries out the forced start of `plan` on its host.
    pub fn surviving_into(self, plan: Plan) -> Self {
        Self { since: if self.begun { self.epoch } else { self.since }, ..plan.lineage() }
    }

    /// What a primary's becomes once it knows of a commit of that history. `None` if it belongs to a rival.
    pub fn after_commit(self, commit @ EpochTag { epoch, tag }: EpochTag) -> Option<Self> {
        match epoch.cmp(&self.epoch) {
            _ if commit.is_rival_of(self.epoch_tag()) => None,
            Ordering::Less => Some(self),
            Ordering::Equal => Some(Self { begun: true, tag: self.tag.max(tag), ..self }),
            // An earlier release began it, with no plan.
            Ordering::Greater => Some(Self { epoch, begun: true, tag, ..self }),
        }
    }

    /// What `me` becomes on hearing of `theirs` from `peer`. If that is in another epoch, it must start afresh.
    pub fn after_hearing(self, plan: Plan, me: NodeId, peer: NodeId, theirs: Self) -> Self {
        // A gateway's key may be stolen, and a follower knows only what it was told. Most relays hear only relays.
        if peer.replica().is_none() && !matches!((me, peer), (NodeId::Relay(_), NodeId::Relay(_))) {
            return self;
        }
        if self.is_with(theirs) {
            // A primary's own commits will say whose its chain is.
            let tag = if matches!(me, NodeId::Primary(_)) { self.tag } else { self.tag.max(theirs.tag) };
            return Self { begun: self.begun || theirs.begun, tag, ..self };
        }
        let afresh = Self { since: theirs.epoch, is_live: false, ..theirs };
        match (me, peer) {
            _ if theirs.epoch <= self.epoch || theirs.is_comparing() => self,
            // A worker goes where its primary goes, and keeps its data if that kept its own.
            (NodeId::Worker(own, _), NodeId::Primary(replica)) if own == replica => {
                if theirs.since <= self.epoch { Self { since: self.since, ..afresh } } else { afresh }
            }
            (NodeId::Worker(..) | NodeId::Executor(_), _) => self,
            _ if theirs.begun && plan.lineage().is_with(theirs) => afresh,
            _ => self,
        }
    }
}
