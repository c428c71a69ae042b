//! The proof that a message was on four replicas' disks before it ran.

use serde::{Deserialize, Serialize};
use tidewater_types::batch::LaneKind;
use tidewater_types::query::certificate as wire;
use utoipa::ToSchema;

/// For consecutive batches of one lane, which one anchor ordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    /// The lane's author, as `worker-REPLICA-SHARD`.
    pub worker: String,
    /// Names that run of the worker, in hex.
    pub incarnation: String,
    /// `cancels`, `heavy` or `orders`.
    pub lane: String,
    pub first_batch: u64,
    pub last_batch: u64,
    /// Of the last batch, in hex. It covers those before.
    pub digest: String,
    pub anchor: u64,
    /// The block whose input they are.
    pub height: u64,
    /// The four that gave receipts.
    pub replicas: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyCertificate {
    pub certificate: Certificate,
    /// Which of the certificate's batches holds the message.
    pub batch: u64,
    pub gateway: u16,
    /// When the message reached that gateway, by the venue's clock.
    pub stamp_ms: u64,
}

impl From<&wire::Certificate> for Certificate {
    fn from(it: &wire::Certificate) -> Self {
        let lane = match it.lane.kind {
            LaneKind::Cancels => "cancels",
            LaneKind::Heavy => "heavy",
            LaneKind::Orders => "orders",
        };
        Self {
            worker: tidewater_types::NodeId::Worker(it.lane.replica, it.lane.shard).to_string(),
            incarnation: format!("{:016x}", it.lane.incarnation.0),
            lane: lane.into(),
            first_batch: it.first,
            last_batch: it.tip.seq,
            digest: format!("{:016x}", it.tip.digest),
            anchor: it.anchor,
            height: it.height.0,
            replicas: it.replicas.iter().map(|replica| replica.0.into()).collect(),
        }
    }
}

impl From<&wire::KeyCertificate> for KeyCertificate {
    fn from(it: &wire::KeyCertificate) -> Self {
        Self {
            certificate: (&it.certificate).into(),
            batch: it.batch,
            gateway: it.gateway.0,
            stamp_ms: it.stamp,
        }
    }
}
