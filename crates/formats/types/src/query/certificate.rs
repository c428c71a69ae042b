//! The proof that a message was on four replicas' disks before it ran.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::batch::{LaneId, Tip};
use crate::{GatewayId, Height, ReplicaId, UnixMillis};

/// For consecutive batches of one lane, which one anchor ordered.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub lane: LaneId,
    /// The first of them. They end with `tip`, whose digest covers them all.
    pub first: u64,
    pub tip: Tip,
    /// The index of that anchor.
    pub anchor: u64,
    /// The block whose input they are.
    pub height: Height,
    /// The four that gave receipts. Another gateway may name another four.
    pub replicas: Vec<ReplicaId>,
}

/// How one message came into the order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyCertificate {
    pub certificate: Certificate,
    /// Which of the certificate's batches holds it.
    pub batch: u64,
    pub gateway: GatewayId,
    /// When that gateway read it, by the venue's clock.
    pub stamp: UnixMillis,
}
