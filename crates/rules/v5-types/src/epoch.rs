//! Epochs. A restore or a forced start may discard blocks, so it begins a new epoch, and no height is
//! ever used twice.
//!
//! A height is `epoch × 10^12 + number`. Numbers run on without a gap from one epoch to the next, so a
//! venue that was restored to block 500 makes block 10,000,000,000,501 next.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Height;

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
