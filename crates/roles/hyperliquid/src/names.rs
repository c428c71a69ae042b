//! Keys, order ids and trade ids. Each follows from the request or the block, so all gateways agree on them and
//! none remembers any.

use serde::{Deserialize, Deserializer, de};
use tidewater_types::block::OrderRef;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::label::Label;
use tidewater_types::query::past::Cursor;
use tidewater_types::{Action, Digest, Key, SenderId, UnixMillis, codec};

use crate::Address;
use crate::signature::{Word, keccak};

/// The most orders or cancels in one request.
pub const MAX_ITEMS: usize = 1 << 10;
/// An order's key is its nonce and one of this many slots.
const SLOTS: u64 = 1 << 12;
/// The slots that an order may try, when others that were signed in the same millisecond hold them.
pub const TRIES: usize = SLOTS as usize / MAX_ITEMS;
/// An order id counts 40 bits of milliseconds from the start of 2025. With the slot and `FOREIGN` it has 53 bits, which
/// is all that ccxt and JavaScript keep.
const EPOCH_MS: u64 = 1_735_689_600_000;
/// Marks the id of an order that the link did not place.
const FOREIGN: u64 = 1 << 52;

/// The keys of one signed request. A resent request has the same ones, however its signature is written.
#[derive(Clone, Copy)]
pub struct Keys {
    pub nonce: UnixMillis,
    salt: u64,
}

/// Why an item's key was given a message that does nothing.
#[derive(Clone, Copy)]
pub enum Void {
    Expired,
    /// It modifies a cloid that no open order has.
    Gone,
    /// It is the entry of a bracket that could not be placed whole.
    Withdrawn,
    /// It is a market trigger order whose slippage the engine cannot express.
    CannotSlip,
}

/// A UUIDv7.
fn key(created: UnixMillis, slot: u64, tail: u64) -> Key {
    Key::new(created, u128::from(0x7000 | (slot % SLOTS)) << 64 | u128::from(1 << 63 | tail >> 2))
}

impl Keys {
    /// `None` unless the nonce is a time that an order id can hold.
    pub fn new(nonce: u64, signed: &Word, signer: Address) -> Option<Self> {
        let salt = u64::from_le_bytes(*keccak(&[signed, &signer.0]).first_chunk()?);
        (nonce.checked_sub(EPOCH_MS)? < FOREIGN / SLOTS).then_some(Self { nonce, salt })
    }

    /// No two items of a request share a key, whichever attempts they are at.
    pub fn of_order(self, item: usize, attempt: usize) -> Key {
        key(self.nonce, self.salt % SLOTS + (item + attempt * MAX_ITEMS) as u64, 0)
    }

    /// For a message that places nothing. It is never an order's key.
    pub fn of_other(self, item: usize) -> Key {
        key(self.nonce, item as u64, self.salt | 1 << 63)
    }

    /// A cancel of an order that never was. Each request has its own.
    pub fn void(self, why: Void) -> Action {
        Action::Cancel { order: key(EPOCH_MS, why as u64, self.salt | 1 << 63) }
    }

    /// An order's key has room for 12 bits of its request, and the venue takes equal content under one key for a retry.
    /// So the content also says which request it is of, by this deadline, which is too far off to matter.
    pub fn tag(self) -> UnixMillis {
        self.nonce + 2 * KEY_LIFETIME_MS + (1 << 32) + (self.salt >> 32)
    }
}

/// The key of the link's order with this id.
pub fn key_of(oid: u64) -> Option<Key> {
    (oid < FOREIGN).then(|| key(EPOCH_MS + oid / SLOTS, oid, 0))
}

/// The id of an order, as the link with the sender `own` is shown it.
pub fn oid(order: OrderRef, own: SenderId) -> u64 {
    let slot = (order.key.as_u128() >> 64) as u64 % SLOTS;
    let plain = order.key.created().checked_sub(EPOCH_MS).map(|since| since * SLOTS + slot);
    plain
        .filter(|&oid| order.sender == own && key_of(oid) == Some(order.key))
        .unwrap_or_else(|| foreign_oid(&codec::encode(&order)))
}

/// Where the venue closed a position there was no order, but clients cannot read a fill that has no id for one.
pub fn forced_oid(fill: Cursor) -> u64 {
    foreign_oid(&codec::encode(&fill))
}

fn foreign_oid(name: &[u8]) -> u64 {
    FOREIGN | (hash(name) % FOREIGN)
}

/// The `hash` of the fill at this cursor, which is that cursor. NautilusTrader takes it for a trade's id.
pub fn trade_hash(Cursor { height, place }: Cursor) -> String {
    format!("0x{:016x}{place:08x}{:040}", height.0, 0)
}

/// The id of the fill at this cursor. A cursor has too many bits for JavaScript, so a block's ids count up from a hash
/// of its height. All have 16 digits, since ccxt sorts them as text.
pub fn tid(Cursor { height, place }: Cursor) -> u64 {
    (1 << 51) + hash(&codec::encode(&height)) % (1 << 52) + u64::from(place)
}

fn hash(bytes: &[u8]) -> u64 {
    let hash = Digest::of(bytes).0;
    u64::from_le_bytes(std::array::from_fn(|at| hash[at]))
}

/// A client's id for its order: 16 bytes in hex, which are kept as the order's label.
#[derive(Clone, Copy)]
pub struct Cloid(pub Label);

impl Cloid {
    pub fn parse(text: &str) -> Option<Self> {
        let digits = text.strip_prefix("0x")?;
        let is_hex = digits.len() == 32 && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
        text.to_ascii_lowercase().parse().ok().filter(|_| is_hex).map(Self)
    }
}

impl<'de> Deserialize<'de> for Cloid {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(&String::deserialize(deserializer)?)
            .ok_or_else(|| de::Error::custom("a cloid is 0x and 32 hex digits"))
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, expecting = "an order is named by a number, or by a cloid of 0x and 32 hex digits")]
pub enum OrderName {
    Oid(u64),
    Cloid(Cloid),
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_item_has_keys_of_its_own_and_an_id_that_leads_back() {
        let (keys, own) = (Keys::new(1_800_000_000_000, &[3; 32], Address([4; 20])).unwrap(), SenderId(5));
        let orders =
            (0..MAX_ITEMS).flat_map(|item| (0..TRIES).map(move |attempt| keys.of_order(item, attempt)));
        for key in orders.clone() {
            assert_eq!(key_of(oid(OrderRef { sender: own, key }, own)), Some(key));
            let foreign = oid(OrderRef { sender: SenderId(6), key }, own);
            assert!(key_of(foreign).is_none() && foreign < 1 << 53);
        }
        let all: BTreeSet<Key> = orders.chain((0..MAX_ITEMS).map(|item| keys.of_other(item))).collect();
        assert_eq!(all.len(), MAX_ITEMS * (TRIES + 1));
        assert!(all.iter().all(|key| key.created() == keys.nonce));
    }

    #[test]
    fn a_nonce_that_a_key_would_cut_short_is_refused() {
        for nonce in [0, 1_800_000_000, (1 << 48) + 1_800_000_000_000, u64::MAX] {
            assert!(Keys::new(nonce, &[0; 32], Address::default()).is_none());
        }
    }
}
