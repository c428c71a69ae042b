//! Batches, and the lanes that chain them.

mod plain;

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

pub use self::plain::{CancelBytes, Plain, PlainBytes, PlainKind};
use crate::attempt::Attempt;
use crate::login::Signatory;
use crate::stamp::Stamp;
use crate::{Action, Class, Entry, GatewayId, Height, Incarnation, REPLICAS, ReplicaId, Shard, codec};

/// Each worker writes three lanes, so that no quiet holder's cancel waits behind orders, or behind a heavy
/// holder's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum LaneKind {
    /// Exits, cancels, oracle prices and operator actions.
    Cancels,
    /// All but the exits of a holder that sends thousands a second, or is being throttled.
    Heavy,
    Orders,
}

impl LaneKind {
    /// Whether its batches may be proposed before they are certified. Voters of earlier rules take every order that is
    /// proposed to be certified.
    pub fn may_overlap(self, rules: crate::seal::Rules) -> bool {
        self != Self::Orders || rules >= crate::seal::Rules::V7
    }

    pub const ALL: [Self; 3] = [Self::Cancels, Self::Heavy, Self::Orders];

    pub fn of(class: Option<Class>) -> Self {
        match class {
            Some(Class::Make | Class::Take) => Self::Orders,
            Some(Class::Exit | Class::Cancel) | None => Self::Cancels,
        }
    }
}

/// A hash chain of batches. A worker opens new lanes each time that it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct LaneId {
    pub shard: Shard,
    pub replica: ReplicaId,
    pub kind: LaneKind,
    pub incarnation: Incarnation,
}

impl LaneId {
    /// The place of this lane's worker in a cut.
    pub fn worker_index(self) -> usize {
        usize::from(self.shard.0) * REPLICAS + self.replica.index()
    }
}

/// A batch's place in its lane, from 1, and the first 64 bits of its BLAKE3 hash. The hash guards
/// against damage and mix-ups; replicas do not lie.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    pub seq: u64,
    pub digest: u64,
}

/// An entry, with where and when it arrived. That gateway waits for its outcome.
///
/// Its encoding is the gateway, the stamp, the sender, the key, the attempt and the action. A signatory comes just
/// before the action, after a byte with which no action begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Routed {
    pub gateway: GatewayId,
    pub stamp: Stamp,
    /// `None` in the batches of releases up to 0.3.0. Such an entry is never refused.
    pub attempt: Option<Attempt>,
    pub entry: Entry,
    pub signatory: Option<Box<Signatory>>,
}

pub(crate) const SIGNATORY_TAG: u8 = u8::MAX;

impl Routed {
    /// One that its sender's first key signed.
    #[inline(always)]
    pub fn new(gateway: GatewayId, stamp: Stamp, entry: Entry) -> Self {
        Self { gateway, stamp, attempt: None, entry, signatory: None }
    }

    /// Writes the encoding of one that has these parts.
    #[inline]
    pub fn write(
        (gateway, stamp, attempt): (GatewayId, Stamp, Option<Attempt>),
        entry: &Entry,
        signatory: Option<&Signatory>,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        if let (Some(attempt), None) = (attempt, signatory)
            && let Some(written) = Self::write_common((gateway, stamp, attempt), entry, writer)
        {
            return written;
        }
        (gateway, stamp, entry.sender, entry.key).serialize(writer)?;
        if let Some(attempt) = attempt {
            writer.write_all(&attempt.to_bytes())?;
        }
        if let Some(signatory) = signatory {
            (SIGNATORY_TAG, signatory).serialize(writer)?;
        }
        entry.action.serialize(writer)
    }
}

impl BorshSerialize for Routed {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Self::write((self.gateway, self.stamp, self.attempt), &self.entry, self.signatory.as_deref(), writer)
    }
}

impl BorshDeserialize for Routed {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (gateway, stamp, sender, key) = BorshDeserialize::deserialize_reader(reader)?;
        let (mut attempt, mut tag) = (None, u8::deserialize_reader(reader)?);
        if Attempt::begins_with(tag) {
            let mut bytes = [tag; Attempt::BYTES];
            reader.read_exact(&mut bytes[1..])?;
            (attempt, tag) = (Some(Attempt::from_bytes(bytes)), u8::deserialize_reader(reader)?);
        }
        let (signatory, action) = match tag {
            SIGNATORY_TAG => (Some(Box::deserialize_reader(reader)?), Action::deserialize_reader(reader)?),
            tag => (None, Action::deserialize_variant(reader, tag)?),
        };
        Ok(Self { gateway, stamp, attempt, entry: Entry { sender, key, action }, signatory })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    pub lane: LaneId,
    pub tip: Tip,
    /// A committed anchor whose cut names this lane. If no anchor kept from there on does, it is over.
    pub since: u64,
    /// The digest of the batch before.
    pub parent: u64,
    /// All that reached this worker's healthy gateways before they published this block is in this
    /// batch or an earlier one. `None` if the worker has no gateway.
    pub watermark: Option<Height>,
    /// [`Routed`] entries laid end to end.
    pub body: Bytes,
}

impl Batch {
    /// The batch that follows `previous` in `lane`.
    pub fn new(lane: LaneId, since: u64, previous: Tip, watermark: Option<Height>, body: Bytes) -> Self {
        let tip = Tip { seq: previous.seq + 1, digest: 0 };
        let mut batch = Self { lane, tip, since, parent: previous.digest, watermark, body };
        batch.tip.digest = batch.hash();
        batch
    }

    /// Whether the content matches the digest.
    pub fn is_intact(&self) -> bool {
        self.hash() == self.tip.digest
    }

    pub fn entries(&self) -> impl Iterator<Item = io::Result<Routed>> {
        codec::sequence(&self.body)
    }

    fn hash(&self) -> u64 {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.body);
        (self.lane, self.tip.seq, self.since, self.parent, self.watermark)
            .serialize(&mut hasher)
            .expect("hashing cannot fail");
        u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}
