//! Epochs. A restore or a forced start may discard blocks, so it begins a new epoch, and no height is
//! ever used twice.
//!
//! A height is `epoch × 10^12 + number`. Numbers run on without a gap from one epoch to the next, so a
//! venue that was restored to block 500 makes block 10,000,000,000,501 next.

use std::cmp::Ordering;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::clock::LONGEST_LEAP_MS;
use crate::dag::Anchor;
use crate::{Height, NodeId, QUORUM, REPLICAS, UnixMillis};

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

    /// The distance from a height of the last few hours, in 32 bits even if an epoch began between.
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

/// Where a node stands in the venue's history. Nodes link only within one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    pub epoch: Epoch,
    /// The tag of the last restore, or 0.
    pub backup: u32,
    /// The node's data is good from this epoch on. It is lower than `epoch` if the node took part in a
    /// forced start, and so holds nothing that the start discarded.
    pub since: Epoch,
    /// A block of the epoch is known to be committed. For epoch 0, the venue is known to have traded.
    pub begun: bool,
    /// See [`EpochTag`].
    pub tag: u32,
    /// Only in a greeting: the node's replica is committing with a quorum just now, or a relay is getting blocks. A machine
    /// that boots from a history which was given up cannot say that, however high its epoch is.
    pub is_live: bool,
    /// When the epoch began. 0 if that is not known, in epoch 0, and in release 0.4.0's greetings. Later ones have it at their end.
    #[borsh(skip)]
    pub began: UnixMillis,
}

/// What speaks for the history that a node is in, against a higher epoch. Numbers do not show which of two histories the
/// operator gave up: it is the one that began before the other had its last commit.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stake {
    /// See [`Lineage::is_live`].
    pub is_live: bool,
    /// The history is known to have been going on at this time.
    pub until: UnixMillis,
    /// That time has yet to come, so it shows only that the clocks were wrong.
    pub is_misdated: bool,
}

impl Stake {
    /// Of a node that greets as `mine`. Only a primary knows the time of a commit.
    pub fn new(mine: Lineage, committed: UnixMillis, wall_ms: UnixMillis) -> Self {
        let until = mine.began.max(committed);
        // Its own clock may be the wrong one, so a node with commits to lose asks for a wide margin.
        let margin_ms = if committed == 0 { 0 } else { LONGEST_LEAP_MS };
        Self { is_live: mine.is_live, until, is_misdated: until > wall_ms + margin_ms }
    }

    /// Whether it gives way to a history that is going on.
    pub fn yields_to(self, theirs: Lineage) -> bool {
        !self.is_live && (theirs.began >= self.until || theirs.began == 0 || self.is_misdated)
    }
}

/// The epoch from which each replica has last greeted this node.
#[derive(Clone, Default)]
pub struct Greetings([Option<EpochTag>; REPLICAS]);

impl Greetings {
    /// Notes a greeting, and returns it as live only if `me` may follow it. Four replicas of a stopped history that is known
    /// to be the later one will do for a primary, since they may need it for a cold start.
    ///
    /// Where dates cannot decide, the number of replicas does. A primary with a past leaves it for an undated history only if
    /// that has all the others, as a restore does. And no date keeps a node in a history that has no replica left.
    pub fn weigh(&mut self, me: NodeId, peer: NodeId, theirs: Lineage, stake: Stake) -> Lineage {
        if let NodeId::Primary(replica) | NodeId::Executor(replica) = peer {
            self.0[replica.index()] = theirs.begun.then(|| theirs.epoch_tag());
        }
        let replicas = self.0.iter().filter(|&&it| it == Some(theirs.epoch_tag())).count();
        let is_needed = matches!(me, NodeId::Primary(_)) && replicas >= QUORUM && theirs.began >= stake.until;
        let may_be_strays = matches!(me, NodeId::Primary(_))
            && theirs.began == 0
            && stake.until > 0
            && replicas < REPLICAS - 1;
        let yields = stake.yields_to(theirs) && !may_be_strays || replicas == REPLICAS;
        Lineage { is_live: (theirs.is_live || is_needed) && yields, ..theirs }
    }
}

impl Lineage {
    pub fn is_with(self, other: Self) -> bool {
        (self.epoch, self.backup) == (other.epoch, other.backup)
            && !self.epoch_tag().is_rival_of(other.epoch_tag())
    }

    pub fn epoch_tag(self) -> EpochTag {
        EpochTag { epoch: self.epoch, tag: self.tag }
    }

    /// What a primary's becomes once it knows of a commit of that history, made at `time`. `None` if it belongs to a rival.
    pub fn after_commit(self, commit @ EpochTag { epoch, tag }: EpochTag, time: UnixMillis) -> Option<Self> {
        match epoch.cmp(&self.epoch) {
            _ if commit.is_rival_of(self.epoch_tag()) => None,
            Ordering::Less => Some(self),
            Ordering::Equal => Some(Self { begun: true, tag: self.tag.max(tag), ..self }.dated(time)),
            Ordering::Greater => Some(Self { epoch, begun: true, tag, began: time, ..self }),
        }
    }

    /// The first date stands, or a history would seem the later for having run again.
    fn dated(self, began: UnixMillis) -> Self {
        if self.began == 0 && self.epoch > Epoch(0) { Self { began, ..self } } else { self }
    }

    /// Whether the venue is known to have a past.
    pub fn is_born(self) -> bool {
        self.begun || self.epoch > Epoch(0)
    }

    /// Whether a primary whose newest vote is in `voted` has helped to begin `theirs`, and has yet to see the
    /// commit. It keeps its data, since it may be one of only four that hold the epoch's first block.
    pub fn has_voted_for(self, voted: EpochTag, theirs: Self) -> bool {
        let is_in_its_vote = theirs.epoch <= voted.epoch && !voted.is_rival_of(theirs.epoch_tag());
        theirs.begun && theirs.backup == self.backup && self.epoch < theirs.epoch && is_in_its_vote
    }

    /// How a node greets to link in this epoch without entering it. It has no data that is good there.
    pub fn as_visitor(self) -> Self {
        Self { since: Epoch(u16::MAX), begun: false, is_live: false, ..self }
    }

    /// How a replica greets. One that cannot vouch for its epoch does not say that it has begun, so nobody follows it there, nor
    /// counts it among the four. That the venue has traded is true in any history.
    pub fn as_greeting(self, is_live: bool, vouches: bool) -> Self {
        Self { is_live, begun: self.begun && (vouches || self.epoch == Epoch(0)), ..self }
    }

    /// What a node's becomes when it joins `theirs`. Its data is good only if it was there already.
    pub fn joining(self, theirs: Self) -> Self {
        if self.is_with(theirs) { self } else { Self { since: theirs.epoch, is_live: false, ..theirs } }
    }

    /// What `me` becomes on hearing of `theirs` from `peer`.
    pub fn after_hearing(self, me: NodeId, peer: NodeId, theirs: Self) -> Self {
        // A gateway's key may be stolen, and a follower knows only what it was told. Most relays hear only relays.
        if peer.replica().is_none() && !matches!((me, peer), (NodeId::Relay(_), NodeId::Relay(_))) {
            return self;
        }
        if self.is_with(theirs) {
            // A primary's own commits will say whose its chain is.
            let tag = if matches!(me, NodeId::Primary(_)) { self.tag } else { self.tag.max(theirs.tag) };
            return Self { begun: self.begun || theirs.begun, tag, ..self }.dated(if tag == theirs.tag {
                theirs.began
            } else {
                0
            });
        }
        let afresh = self.joining(theirs);
        match (me, peer) {
            _ if theirs.epoch <= self.epoch || theirs == theirs.as_visitor() => self,
            // A worker goes where its primary goes, and keeps its data if that kept its own.
            (NodeId::Worker(own, _), NodeId::Primary(replica)) if own == replica => {
                if theirs.since <= self.epoch { Self { since: self.since, ..afresh } } else { afresh }
            }
            (NodeId::Primary(_), NodeId::Primary(_))
            | (NodeId::Gateway(_) | NodeId::Follower(_) | NodeId::Relay(_), _)
                if theirs.begun && theirs.is_live =>
            {
                afresh
            }
            _ => self,
        }
    }
}
