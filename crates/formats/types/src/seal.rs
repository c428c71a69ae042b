//! What an anchor tells the engine, besides its batches and its time.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::UnixMillis;

/// The version of the engine's rules and of a batch's entries. A block runs under one version, and is only
/// ever replayed under that one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Rules(pub u16);

impl Rules {
    /// Release 0.1.0's. They have an engine of their own, and their blocks kept no DAG.
    pub const V1: Self = Self(1);
    /// Release 0.2.0's.
    pub const V2: Self = Self(2);
    /// Release 0.3.0's.
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    /// New blocks run under these.
    pub const CURRENT: Self = Self::V4;
}

/// The terms on which a block ends. No local setting reaches the engine but through these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    /// Every present lane has been ordered as far as this time. A take with a later stamp waits for the
    /// next block, since a cancel that arrived before it may still be on its way.
    pub complete: UnixMillis,
    /// A number that nobody could know before the seal. It orders gateways within a tick.
    pub draw: u64,
    /// Whether four replicas were caught up. The blocks of a cold start hold nothing.
    pub trading: bool,
    /// A gap between two blocks of a trading venue is an outage if it is longer than this.
    pub outage_ms: u32,
    /// Too few replicas have room on their disks. Until a seal says otherwise, only cancels and exits run.
    pub disks_full: bool,
    /// The cost a second that the machines were found to carry, while that limits the venue.
    pub capacity: Option<u32>,
}

impl Default for Seal {
    /// A healthy venue with nothing on its way.
    fn default() -> Self {
        Self {
            complete: UnixMillis::MAX,
            draw: 0,
            trading: true,
            outage_ms: 1_000,
            disks_full: false,
            capacity: None,
        }
    }
}
