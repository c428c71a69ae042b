//! The entries that nearly all traffic is made of, read without decoding them.

use super::Routed;
use crate::action::{Fingerprint, SelfTrade};
use crate::attempt::Attempt;
use crate::block::OrderRef;
use crate::short_hash::short_hash;
use crate::stamp::Stamp;
use crate::{
    AccountId, Action, Entry, GatewayId, Key, MarketId, Order, Price, SenderId, Side, Size, TimeInForce,
};

/// The gateway, the stamp, the sender and the key.
const HEAD_BYTES: usize = 24;
const ORDER_BYTES: usize = 18;
const PLACE_BYTES: usize = 1 + ORDER_BYTES;
const CANCEL_BYTES: usize = 1 + size_of::<Key>();
const REPLACE_BYTES: usize = CANCEL_BYTES + ORDER_BYTES;

/// A whole entry: a cancel that has an attempt and no signatory.
pub type CancelBytes = [u8; HEAD_BYTES + Attempt::BYTES + CANCEL_BYTES];

/// In the order of their tags.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PlainKind {
    #[default]
    Place,
    Cancel,
    Replace,
}

impl PlainKind {
    pub const ALL: [Self; 3] = [Self::Place, Self::Cancel, Self::Replace];

    #[inline(always)]
    fn action_bytes(self) -> usize {
        (REPLACE_BYTES << 16 | CANCEL_BYTES << 8 | PLACE_BYTES) >> (8 * self as usize) & 0xff
    }
}

/// An entry's first bytes and its last, which overlap. So it is read with no check of its length.
pub trait PlainBytes {
    fn first(&self) -> &[u8; 32];
    fn last(&self) -> &[u8; REPLACE_BYTES];
}

/// It is made with no branch on the entry's kind.
#[derive(Clone, Copy)]
pub struct Copied {
    first: [u8; 32],
    last: [u8; REPLACE_BYTES],
}

impl PlainBytes for Copied {
    #[inline(always)]
    fn first(&self) -> &[u8; 32] {
        &self.first
    }

    #[inline(always)]
    fn last(&self) -> &[u8; REPLACE_BYTES] {
        &self.last
    }
}

impl PlainBytes for &CancelBytes {
    #[inline(always)]
    fn first(&self) -> &[u8; 32] {
        self.first_chunk().expect("a cancel is longer")
    }

    #[inline(always)]
    fn last(&self) -> &[u8; REPLACE_BYTES] {
        self.last_chunk().expect("a cancel is longer")
    }
}

/// A sound entry of one of those kinds, with no signatory.
#[derive(Clone, Copy)]
pub struct Plain<B = Copied> {
    bytes: B,
    pub kind: PlainKind,
}

impl Default for Plain {
    #[inline]
    fn default() -> Self {
        Self { bytes: Copied { first: [0; _], last: [0; _] }, kind: PlainKind::default() }
    }
}

impl<'a> Plain<&'a CancelBytes> {
    /// Takes the first entry off `body`, if it is such a cancel.
    #[inline(always)]
    pub fn split_cancel(body: &mut &'a [u8]) -> Option<&'a CancelBytes> {
        let (bytes, rest): (&CancelBytes, _) = body.split_first_chunk()?;
        let is_cancel = bytes[HEAD_BYTES + Attempt::BYTES] == PlainKind::Cancel as u8;
        (Attempt::begins_with(bytes[HEAD_BYTES]) && is_cancel).then_some(())?;
        *body = rest;
        Some(bytes)
    }

    /// It is read where it lies.
    #[inline(always)]
    pub fn of_cancel(bytes: &'a CancelBytes) -> Self {
        Self { bytes, kind: PlainKind::Cancel }
    }
}

impl Plain {
    /// Becomes the first entry of `body` and takes that off, if it is plain.
    #[inline(always)]
    pub fn read(&mut self, body: &mut &[u8]) -> bool {
        self.try_read(body).is_some()
    }

    #[inline(always)]
    fn try_read(&mut self, body: &mut &[u8]) -> Option<()> {
        let action_at =
            HEAD_BYTES + if Attempt::begins_with(*body.get(HEAD_BYTES)?) { Attempt::BYTES } else { 0 };
        let kind = match *body.get(action_at)? {
            0 => PlainKind::Place,
            1 => PlainKind::Cancel,
            2 => PlainKind::Replace,
            _ => return None,
        };
        let (bytes, rest) = body.split_at_checked(action_at + kind.action_bytes())?;
        // A byte gets its top bit if it is above the last tag of its field.
        let flags = u32::from_le_bytes(field(bytes.last_chunk::<ORDER_BYTES>()?, 6))
            * u32::from(kind != PlainKind::Cancel);
        let margins = u32::from_le_bytes([1, 4, 1, 2].map(|last| 0x7f - last));
        if (flags | flags.wrapping_add(margins)) & 0x8080_8080 != 0 {
            return None;
        }
        self.bytes.first = *bytes.first_chunk()?;
        self.bytes.last = *bytes.last_chunk()?;
        (self.kind, *body) = (kind, rest);
        Some(())
    }

    /// The plain entry that would touch the same key and orders as this one, for finding out what to load. One that is neither an
    /// order nor a cancel becomes a take with empty terms.
    pub fn outline(Entry { sender, key, action }: &Entry) -> Self {
        let mut plain = Self::default();
        plain.bytes.first[4..8].copy_from_slice(&sender.0.to_le_bytes());
        plain.bytes.first[8..HEAD_BYTES].copy_from_slice(&key.0);
        if let Some(order) = action.order() {
            plain.bytes.last[CANCEL_BYTES..].copy_from_slice(&crate::quick::encode_order(order));
        }
        if let Action::Cancel { order } = action {
            plain.bytes.last[1 + ORDER_BYTES..].copy_from_slice(&order.0);
            plain.kind = PlainKind::Cancel;
        } else if let Some(old) = action.predecessor() {
            plain.bytes.last[1..CANCEL_BYTES].copy_from_slice(&old.key().0);
            plain.kind = PlainKind::Replace;
        }
        plain
    }
}

impl<B: PlainBytes> Plain<B> {
    #[inline(always)]
    pub fn name(&self) -> OrderRef {
        OrderRef { sender: self.sender(), key: self.key() }
    }

    #[inline(always)]
    pub fn gateway(&self) -> GatewayId {
        GatewayId(u16::from_le_bytes(field(self.bytes.first(), 0)))
    }

    #[inline(always)]
    pub fn stamp(&self) -> Stamp {
        Stamp(u16::from_le_bytes(field(self.bytes.first(), 2)))
    }

    #[inline(always)]
    pub fn sender(&self) -> SenderId {
        SenderId(u32::from_le_bytes(field(self.bytes.first(), 4)))
    }

    #[inline(always)]
    pub fn key(&self) -> Key {
        Key(field(self.bytes.first(), 8))
    }

    #[inline(always)]
    pub fn attempt(&self) -> Option<Attempt> {
        let bytes: [u8; _] = field(self.bytes.first(), HEAD_BYTES);
        Attempt::begins_with(bytes[0]).then_some(Attempt::from_bytes(bytes))
    }

    /// The order that it cancels or replaces. That of a `Place` means nothing.
    #[inline(always)]
    pub fn named(&self) -> Key {
        Key(field(self.bytes.last(), 1 + ORDER_BYTES * usize::from(self.kind == PlainKind::Cancel)))
    }

    /// That of a `Cancel` means nothing.
    #[inline(always)]
    pub fn order(&self) -> Order {
        let [side, time_in_force, reduce_only, self_trade] = self.term(6);
        Order {
            account: AccountId(u32::from_le_bytes(self.term(0))),
            market: MarketId(u16::from_le_bytes(self.term(4))),
            side: if side == 0 { Side::Buy } else { Side::Sell },
            time_in_force: match time_in_force.min(4) {
                0 => TimeInForce::GoodTillCancelled,
                1 => TimeInForce::PostOnly,
                2 => TimeInForce::ImmediateOrCancel,
                3 => TimeInForce::FillOrKill,
                _ => TimeInForce::Market,
            },
            reduce_only: reduce_only != 0,
            self_trade: match self_trade.min(2) {
                0 => SelfTrade::CancelResting,
                1 => SelfTrade::CancelIncoming,
                _ => SelfTrade::CancelBoth,
            },
            price: Price(u32::from_le_bytes(self.term(10))),
            size: Size(u32::from_le_bytes(self.term(14))),
        }
    }

    /// `kind` must be its own. A caller that knows it when it is compiled spares a branch.
    #[inline(always)]
    pub fn decode(&self, kind: PlainKind) -> Routed {
        debug_assert_eq!(kind, self.kind);
        let action = match kind {
            PlainKind::Place => Action::Place(self.order()),
            PlainKind::Cancel => Action::Cancel { order: self.named() },
            PlainKind::Replace => Action::Replace { old: self.named(), order: self.order() },
        };
        Routed {
            gateway: self.gateway(),
            stamp: self.stamp(),
            attempt: self.attempt(),
            entry: Entry { sender: self.sender(), key: self.key(), action },
            signatory: None,
        }
    }

    /// Of its action. `kind` is as for [`decode`](Self::decode).
    #[inline(always)]
    pub fn fingerprint(&self, kind: PlainKind) -> Fingerprint {
        Fingerprint(short_hash(self.action(kind)) as u32)
    }

    /// Its action's encoding. `kind` is as for [`decode`](Self::decode).
    #[inline(always)]
    pub(crate) fn action(&self, kind: PlainKind) -> &[u8] {
        &self.bytes.last()[REPLACE_BYTES - kind.action_bytes()..]
    }

    /// An order's terms end its entry.
    #[inline(always)]
    fn term<const N: usize>(&self, at: usize) -> [u8; N] {
        field(self.bytes.last(), REPLACE_BYTES - ORDER_BYTES + at)
    }
}

#[inline(always)]
fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the entry is whole")
}
