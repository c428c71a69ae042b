//! What an engine tells other nodes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Class, Epoch, Fate, HolderId, Key, SenderId, UnixMillis};

/// The fate of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    pub sender: SenderId,
    pub key: Key,
    pub fate: Fate,
}

/// For one or more messages of a sender that cost more than their list price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bill {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    pub listed: u32,
    pub extra: u32,
}

/// What the engine asks of the venue's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClockOrder {
    /// The operator has said, in this epoch, that the replicas' wall clocks are right.
    Set(Epoch),
    /// The times before this have been lived through once already.
    SkipTo(UnixMillis),
    /// It is ahead because of such a skip, and should run slow until it no longer is.
    Ease,
}
