//! A block's input.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::UnixMillis;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// An anchor begins, and moves the venue's clock.
    Advance(UnixMillis),
    /// The body of a batch.
    Apply(Bytes),
}
