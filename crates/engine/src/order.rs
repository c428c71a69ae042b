//! A resting order, and the lists that are threaded through resting orders.

use std::iter;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::OrderRef;
use tidewater_types::{AccountId, Key, MarketId, Price, SenderId, Side, Size};

use crate::store::{Keyed, Row, Slot, Sum, Table, pair};

/// The end of a list.
const NONE: Slot = Slot::MAX;

/// One cache line.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[repr(align(64))]
pub struct Resting {
    pub key: Key,
    /// Orders at one price fill in order of this.
    pub priority: u64,
    pub sender: SenderId,
    pub account: AccountId,
    pub price: Price,
    pub remaining: Size,
    pub market: MarketId,
    pub side: Side,
    pub reduce_only: bool,
    #[borsh(skip)]
    pub stake: Slot,
    #[borsh(skip)]
    pub links: [Link; 2],
}

const _: () = assert!(size_of::<Option<Resting>>() == 64);

impl Resting {
    pub fn name(&self) -> OrderRef {
        OrderRef { sender: self.sender, key: self.key }
    }

    #[inline(always)]
    pub fn prefetch_neighbours(&self, orders: &Table<Self>) {
        for link in self.links {
            orders.prefetch_row(link.previous);
            orders.prefetch_row(link.next);
        }
    }
}

impl Keyed for Resting {
    type Id = (u128, SenderId);

    #[inline(always)]
    fn id(&self) -> Self::Id {
        order_id(self.sender, self.key)
    }
}

impl Row for Resting {
    #[inline(always)]
    fn sum(&self) -> Sum {
        let Self {
            key,
            priority,
            sender,
            account,
            price,
            remaining,
            market,
            side,
            reduce_only,
            stake: _,
            links: _,
        } = *self;
        let key = u128::from_le_bytes(key.0);
        let flags = pair(market.0.into(), (side as u32) << 1 | u32::from(reduce_only));
        Sum::of_words([
            key as u64,
            (key >> 64) as u64,
            priority,
            pair(sender.0, account.0),
            pair(price.0, remaining.0),
            flags,
        ])
    }
}

#[inline(always)]
pub fn order_id(sender: SenderId, key: Key) -> (u128, SenderId) {
    (u128::from_le_bytes(key.0), sender)
}

#[derive(Clone, Copy, Default)]
pub struct Link {
    pub previous: Slot,
    pub next: Slot,
}

/// The orders at one price, by priority.
pub type LevelList = List<0>;
/// The orders of one stake, by key.
pub type StakeList = List<1>;

/// A doubly linked list through each order's link number `L`.
#[derive(Clone, Copy)]
pub struct List<const L: usize> {
    first: Slot,
    last: Slot,
}

impl<const L: usize> Default for List<L> {
    fn default() -> Self {
        Self { first: NONE, last: NONE }
    }
}

#[inline(always)]
fn some(slot: Slot) -> Option<Slot> {
    (slot != NONE).then_some(slot)
}

impl<const L: usize> List<L> {
    #[inline(always)]
    pub fn first(&self) -> Option<Slot> {
        some(self.first)
    }

    #[inline(always)]
    pub fn last(&self) -> Option<Slot> {
        some(self.last)
    }

    /// `from` and the orders after it.
    pub fn forwards(orders: &Table<Resting>, from: Option<Slot>) -> impl Iterator<Item = Slot> {
        iter::successors(from, |&slot| some(orders[slot].links[L].next))
    }

    /// The order before `slot`.
    #[inline(always)]
    pub fn previous(orders: &Table<Resting>, slot: Slot) -> Option<Slot> {
        some(orders[slot].links[L].previous)
    }

    /// The order after `slot`, or the first.
    #[inline(always)]
    pub fn after(&self, orders: &Table<Resting>, slot: Option<Slot>) -> Option<Slot> {
        match slot {
            None => self.first(),
            Some(slot) if slot == self.last => None,
            Some(slot) => some(orders[slot].links[L].next),
        }
    }

    /// Puts `slot` after `previous`, or first.
    #[inline(always)]
    pub fn insert(&mut self, orders: &mut Table<Resting>, previous: Option<Slot>, slot: Slot) {
        let link =
            Link { previous: previous.unwrap_or(NONE), next: self.after(orders, previous).unwrap_or(NONE) };
        orders.derived_mut(slot).links[L] = link;
        self.point(orders, link, slot, slot);
    }

    #[inline(always)]
    pub fn unlink(&mut self, orders: &mut Table<Resting>, order: &Resting) {
        let link = order.links[L];
        self.point(orders, link, link.next, link.previous);
    }

    /// Sets where the neighbours on both sides of `link` point.
    #[inline(always)]
    fn point(&mut self, orders: &mut Table<Resting>, link: Link, forwards: Slot, backwards: Slot) {
        match link.previous {
            NONE => self.first = forwards,
            previous => orders.derived_mut(previous).links[L].next = forwards,
        }
        match link.next {
            NONE => self.last = backwards,
            next => orders.derived_mut(next).links[L].previous = backwards,
        }
    }
}
