//! What a client saw. All times are microseconds on one clock that the whole history shares.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::{Block, BlockHeader, OrderRef};
use tidewater_types::client::Verdict;
use tidewater_types::query::Audit;
use tidewater_types::query::certificate::{Certificate, KeyCertificate};
use tidewater_types::{Digest, Entry, Fate, GatewayId, Height, Key, Micros, NodeId, SenderId};

/// A copy's place among the [`Event::Sent`] of its stream, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct CopyId(pub u32);

/// Names one connection within a stream. A sender that connects again uses a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ConnectionId(pub u32);

/// One transmission of a key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sent {
    /// When the schedule wanted it sent. A key's latency counts from the earliest of its copies.
    pub due_us: Micros,
    /// When it went to the socket.
    pub sent_us: Micros,
    pub gateway: GatewayId,
    pub connection: ConnectionId,
    /// The newest sealed height that this process had received from that gateway.
    pub seen: Height,
    pub entry: Entry,
}

/// The hashes of a block as it was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reread {
    pub header: Digest,
    pub body: Digest,
}

impl Reread {
    pub fn of(block: &Block) -> Self {
        Self { header: block.header.digest(), body: Digest::of(&block.body) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    Sent(Sent),
    /// A reply to a copy of the same stream.
    Replied {
        copy: CopyId,
        at_us: Micros,
        arrived: Height,
        verdict: Verdict,
    },
    /// Either end closed the connection before the drain was over, so its copies need no reply.
    Disconnected {
        connection: ConnectionId,
        at_us: Micros,
    },
    /// The answer to a look-up.
    LookedUp {
        sender: SenderId,
        key: Key,
        at_us: Micros,
        fate: Fate,
    },
    /// A header that `source` made. `gateway` published it, if it did not come straight from the source.
    Header {
        at_us: Micros,
        gateway: Option<GatewayId>,
        source: NodeId,
        header: BlockHeader,
    },
    /// Every account's money. The recorded blocks must reach its height.
    Audited(Box<Audit>),
    /// This copy's sender was using another gateway, and has just turned from it. It follows the copy.
    Diverted {
        copy: CopyId,
        from: GatewayId,
    },
    /// After the run a block was asked for again, and given or not. So was every block below it.
    Reread {
        height: Height,
        block: Option<Reread>,
    },
    /// The answers for a block's certificates, and for that of one of its messages. They come in order of height.
    Certified {
        height: Height,
        certificates: Option<Vec<Certificate>>,
        sample: Option<Box<KeyCertificate>>,
    },
    /// For every fill whose maker's cancel reached its gateway before the take did: that cancel, and its head
    /// start in milliseconds by the venue's stamps.
    Overtaken(Vec<(OrderRef, u64)>),
    /// A subscriber got an update.
    Fed {
        at_us: Micros,
        fed: super::Fed,
    },
}
