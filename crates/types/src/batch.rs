//! Batches, and the lanes that chain them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::action::SelfTrade;
use crate::{
    AccountId, Action, Class, Entry, GatewayId, Height, Incarnation, Key, MarketId, Order, Price, REPLICAS,
    ReplicaId, SenderId, Shard, Side, Size, TimeInForce, codec,
};

/// Each worker writes three lanes, so that no cancel waits behind orders, and no quiet holder's behind
/// a heavy one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum LaneKind {
    /// Exits, cancels, oracle prices and operator actions.
    Cancels,
    /// What a holder cancels beyond a few thousand orders a second.
    HeavyCancels,
    Orders,
}

impl LaneKind {
    pub const ALL: [Self; 3] = [Self::Cancels, Self::HeavyCancels, Self::Orders];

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

/// An entry, and the gateway that waits for its outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Routed {
    pub gateway: GatewayId,
    pub entry: Entry,
}

const KEY_AT: usize = size_of::<GatewayId>() + size_of::<SenderId>();
const ORDER_BYTES: usize = 18;
const PLACE_TAG: u8 = 0;
const CANCEL_TAG: u8 = 1;
const REPLACE_TAG: u8 = 2;

impl Routed {
    /// Takes one encoded entry off `bytes` and returns it with its key, without decoding the common
    /// actions, whose sizes are fixed.
    #[inline]
    pub fn split_off<'a>(bytes: &mut &'a [u8]) -> Option<(Key, &'a [u8])> {
        let (key, action) = bytes.get(KEY_AT..)?.split_first_chunk()?;
        let action_bytes = match *action.first()? {
            PLACE_TAG => 1 + ORDER_BYTES,
            CANCEL_TAG => 1 + key.len(),
            REPLACE_TAG => 1 + key.len() + ORDER_BYTES,
            _ => borsh::object_length(&Action::deserialize(&mut &action[..]).ok()?).ok()?,
        };
        Some((Key(*key), bytes.split_off(..KEY_AT + key.len() + action_bytes)?))
    }

    /// Appends the entries of a batch's body, up to the first that is malformed. The derived decoder
    /// moves each entry through memory several times, so the common actions have a path of their own.
    pub fn decode_all(mut body: &[u8], entries: &mut Vec<Self>) -> io::Result<()> {
        while !body.is_empty() {
            match Self::decode_common(body, entries) {
                Some(rest) => body = rest,
                None => entries.push(Self::deserialize(&mut body)?),
            }
        }
        Ok(())
    }

    /// Appends the first entry if it is a sound order or cancel, and returns what follows it.
    #[inline(always)]
    fn decode_common<'a>(mut bytes: &'a [u8], entries: &mut Vec<Self>) -> Option<&'a [u8]> {
        let rest = &mut bytes;
        let gateway = GatewayId(u16::from_le_bytes(take(rest)?));
        let (sender, key) = (SenderId(u32::from_le_bytes(take(rest)?)), Key(take(rest)?));
        let mut push = |action| entries.push(Self { gateway, entry: Entry { sender, key, action } });
        match take(rest)? {
            [PLACE_TAG] => push(Action::Place(take_order(rest)?)),
            [CANCEL_TAG] => push(Action::Cancel { order: Key(take(rest)?) }),
            [REPLACE_TAG] => push(Action::Replace { old: Key(take(rest)?), order: take_order(rest)? }),
            _ => return None,
        }
        Some(bytes)
    }
}

#[inline(always)]
fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

#[inline(always)]
fn take_order(bytes: &mut &[u8]) -> Option<Order> {
    #[inline(always)]
    fn variant<T: Copy>(bytes: &mut &[u8], variants: &[T]) -> Option<T> {
        variants.get(usize::from(*bytes.split_off_first()?)).copied()
    }
    use {SelfTrade::*, TimeInForce::*};
    Some(Order {
        account: AccountId(u32::from_le_bytes(take(bytes)?)),
        market: MarketId(u16::from_le_bytes(take(bytes)?)),
        side: variant(bytes, &[Side::Buy, Side::Sell])?,
        time_in_force: variant(bytes, &[GoodTillCancelled, PostOnly, ImmediateOrCancel, FillOrKill, Market])?,
        reduce_only: variant(bytes, &[false, true])?,
        self_trade: variant(bytes, &[CancelResting, CancelIncoming, CancelBoth])?,
        price: Price(u32::from_le_bytes(take(bytes)?)),
        size: Size(u32::from_le_bytes(take(bytes)?)),
    })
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
    pub mark: Option<Height>,
    /// [`Routed`] entries laid end to end.
    pub body: Bytes,
}

impl Batch {
    /// The batch that follows `previous` in `lane`.
    pub fn new(lane: LaneId, since: u64, previous: Tip, mark: Option<Height>, body: Bytes) -> Self {
        let tip = Tip { seq: previous.seq + 1, digest: 0 };
        let mut batch = Self { lane, tip, since, parent: previous.digest, mark, body };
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
        (self.lane, self.tip.seq, self.since, self.parent, self.mark)
            .serialize(&mut hasher)
            .expect("hashing cannot fail");
        u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}
