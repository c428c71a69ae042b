//! Numbers that must not be mixed up, and the names of nodes.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Replicas in a venue.
pub const REPLICAS: usize = 7;
/// Replicas that must hold a batch, or vote for an anchor.
pub const QUORUM: usize = 4;

/// A span, or a reading of a monotonic clock, in microseconds.
pub type Micros = u64;
/// Milliseconds since the Unix epoch.
pub type UnixMillis = u64;

macro_rules! number {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

number! {
    /// One key pair, an owner's or an agent's. The engine numbers senders from 0.
    SenderId(u32);
    /// Who owns one fair share: the number of the sender that the operator onboarded.
    HolderId(u32);
    /// A margin account. The engine numbers accounts from 0.
    AccountId(u32);
    /// A perpetual market. The engine numbers markets from 0.
    MarketId(u16);
    /// A price in ticks.
    Price(u32);
    /// A size in lots.
    Size(u32);
    /// Millionths of the quote currency.
    Money(i128);
    /// A block's number. The first block is 1.
    Height(u64);
    /// One of the seven replicas.
    ReplicaId(u8);
    /// Which of a replica's workers serves a holder.
    Shard(u8);
    /// A gateway's number in the cluster file.
    GatewayId(u16);
    /// A follower's number in the cluster file.
    FollowerId(u16);
    /// A relay's number in the cluster file.
    RelayId(u16);
    /// A random number that names one run of a process. 0 is none.
    Incarnation(u64);
}

impl SenderId {
    /// Signs operator actions.
    pub const OPERATOR: Self = Self(0);
    /// Signs oracle prices.
    pub const ORACLE: Self = Self(1);
    /// Reads all that the operator may, and can send no message.
    pub const READER: Self = Self(u32::MAX);
    /// Needs no login, and reads only what is public.
    pub const PUBLIC: Self = Self(u32::MAX - 1);

    /// Whether it is one of the venue's own roles, for which only a private gateway speaks.
    #[inline]
    pub fn is_privileged(self) -> bool {
        self == Self::ORACLE || self.reads_all()
    }

    /// Whether it is the operator, or has the number of a [named key](crate::operators).
    #[inline]
    pub fn operates(self) -> bool {
        self == Self::OPERATOR || crate::operators::NUMBERS.contains(&self.0)
    }

    /// Whether it may read every account and every block.
    #[inline]
    pub fn reads_all(self) -> bool {
        self == Self::READER || self.operates()
    }
}

impl HolderId {
    /// The shard that admits this holder, the same on every replica.
    pub fn shard(self, shards: u8) -> Shard {
        Shard((self.0 % u32::from(shards)) as u8)
    }
}

impl ReplicaId {
    pub fn all() -> impl Iterator<Item = Self> + Clone {
        (0..REPLICAS as u8).map(Self)
    }

    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// An Ed25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PublicKey(pub [u8; 32]);

/// A BLAKE3 hash.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

/// One end of a link. A primary and its executor share a process, and each has its own address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum NodeId {
    Primary(ReplicaId),
    Executor(ReplicaId),
    Worker(ReplicaId, Shard),
    Gateway(GatewayId),
    Follower(FollowerId),
    Relay(RelayId),
}

impl NodeId {
    /// The replica that this node is part of. Gateways, followers and relays are part of none.
    pub fn replica(self) -> Option<ReplicaId> {
        match self {
            Self::Primary(replica) | Self::Executor(replica) | Self::Worker(replica, _) => Some(replica),
            Self::Gateway(_) | Self::Follower(_) | Self::Relay(_) => None,
        }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Primary(replica) => write!(f, "primary-{replica}"),
            Self::Executor(replica) => write!(f, "executor-{replica}"),
            Self::Worker(replica, shard) => write!(f, "worker-{replica}-{shard}"),
            Self::Gateway(gateway) => write!(f, "gateway-{gateway}"),
            Self::Follower(follower) => write!(f, "follower-{follower}"),
            Self::Relay(relay) => write!(f, "relay-{relay}"),
        }
    }
}
