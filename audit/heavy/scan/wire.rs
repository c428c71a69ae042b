//! The protocol's values, and tables that are keyed by them.

#![allow(dead_code)]

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, Hash, Hasher};

include!(env!("SCHEMA"));

pub fn take<'a>(input: &mut &'a [u8], length: usize) -> &'a [u8] {
    let (taken, rest) = input.split_at(length);
    *input = rest;
    taken
}

pub fn array<const N: usize>(input: &mut &[u8]) -> [u8; N] {
    take(input, N).try_into().unwrap()
}

pub fn tag(input: &mut &[u8]) -> u8 {
    take(input, 1)[0]
}

pub fn count(input: &mut &[u8]) -> usize {
    u32::from_le_bytes(array(input)) as usize
}

pub fn counted<'a>(input: &mut &'a [u8]) -> &'a [u8] {
    let length = count(input);
    take(input, length)
}

/// The standard hasher would double the time that tens of millions of keys take.
#[derive(Default)]
pub struct Mixer(u64);

impl Hasher for Mixer {
    fn write(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(8) {
            let mut word = [0; 8];
            word[..chunk.len()].copy_from_slice(chunk);
            let product = u128::from(!self.0 ^ u64::from_le_bytes(word)) * 0x9e37_79b9_7f4a_7c15;
            self.0 = (product as u64).wrapping_sub((product >> 64) as u64).rotate_left(23);
        }
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

pub type Table<K, V> = HashMap<K, V, BuildHasherDefault<Mixer>>;
pub type Name = (SenderId, Key);

pub fn fingerprint(value: impl Hash) -> u32 {
    BuildHasherDefault::<Mixer>::default().hash_one(value) as u32
}

pub fn created(key: &Key) -> Time {
    (u128::from_be_bytes(*key) >> 80) as Time
}

pub fn show(name: Name) -> String {
    format!("{}/{:032x}", name.0, u128::from_be_bytes(name.1))
}

impl OrderRef {
    pub fn name(&self) -> Name {
        (self.sender, self.key)
    }
}

impl Entry {
    pub fn name(&self) -> Name {
        (self.sender, self.key)
    }
}

impl Side {
    pub fn sign(&self) -> i64 {
        if *self == Side::Buy { 1 } else { -1 }
    }
}

impl Order {
    pub fn may_take(&self) -> bool {
        self.time_in_force != TimeInForce::PostOnly
    }

    pub fn is_closing(&self) -> bool {
        self.reduce_only && self.time_in_force != TimeInForce::FillOrKill
    }
}

impl Action {
    pub fn order(&self) -> Option<&Order> {
        match self {
            Action::Place(order) | Action::Replace { order, .. } => Some(order),
            Action::PlaceWith(placement)
            | Action::PlaceLabelled(Labelled { placement, .. })
            | Action::PlaceUntil(Expiring { placement, .. }) => Some(&placement.order),
            _ => None,
        }
    }

    /// A gateway marks a throttled ladder, which is still the same message.
    pub fn content(&self) -> u32 {
        match self {
            Action::Quote(it) => fingerprint((it.account, it.market, &it.bids, &it.asks)),
            _ => fingerprint(self),
        }
    }

    pub fn class_and_list_price(&self) -> (Class, u32) {
        match self {
            Action::Revoke { .. } | Action::CancelAll { .. } | Action::DeadMan { .. } => (Class::Exit, 1),
            Action::Cancel { .. } | Action::CancelLabelled(_) => (Class::Cancel, 1),
            Action::CancelMany { orders } => (Class::Cancel, orders.len().max(1) as u32),
            Action::Grant { markets, .. } => (Class::Take, markets.len().max(1) as u32),
            Action::Quote(it) => match it.bids.iter().chain(&it.asks).filter(|quote| quote.1 > 0).count() {
                0 => (Class::Cancel, 1),
                quotes => (Class::Make, quotes as u32),
            },
            _ if self.order().is_some_and(|order| !order.may_take()) => (Class::Make, 1),
            _ => (Class::Take, 1),
        }
    }
}
