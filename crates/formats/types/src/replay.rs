//! A block's input: all that is needed to make the block again.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::UnixMillis;
use crate::block::BlockHeader;
use crate::dag::Anchor;

/// All that the engine was given for one block, and the header that it made.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Replay {
    pub steps: Vec<Step>,
    /// The anchor that sealed the block.
    pub anchor: Arc<Anchor>,
    pub header: BlockHeader,
    /// The part of the DAG that ordered the block: the [history](crate::dag::Proof::history) of each of its anchors,
    /// as a Borsh sequence. It holds the certificates, and is outside the block's hash.
    pub dag: Bytes,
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
