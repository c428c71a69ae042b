//! A resting order, and the links that are threaded through the orders of an [`OrderList`](super::order_index::OrderList).

use std::iter;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::{AccountId, Key, MarketId, Price, SenderId, Side, Size};

use super::queue::QueuePlace;
use super::ticks::Priority;
use crate::accounts::Offer;
use crate::block::OpenBlock;
use crate::store::{Extended, Keyed, NONE, Row, Slot, Sum, Table, pair, some};

/// One cache line.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[repr(align(64))]
pub struct Resting {
    pub key: Key,
    /// Orders at one price fill in order of this.
    pub priority: Priority,
    pub sender: SenderId,
    pub account: AccountId,
    pub price: Price,
    pub remaining: Size,
    pub market: MarketId,
    pub side: Side,
    pub reduce_only: bool,
    #[borsh(skip)]
    pub location: Location,
}

const _: () = assert!(size_of::<Option<Resting>>() == 64);

/// Where an order is in its order list and on the book. Derived.
#[derive(Clone, Copy, Default)]
pub struct Location {
    /// `NONE` once a tombstone has been detached.
    pub list: Slot,
    pub link: Link,
    /// For a tombstone, its account's next older one. `NONE` for a dead order that has left the book.
    level_or_below: Slot,
    /// `None` for a tombstone.
    place: Option<QueuePlace>,
}

impl Location {
    pub fn in_list(list: Slot) -> Self {
        Self { list, ..Self::default() }
    }

    #[inline(always)]
    pub fn enqueue(&mut self, (level, place): (Slot, QueuePlace)) {
        (self.level_or_below, self.place) = (level, Some(place));
    }

    /// Moves it to another place in its level.
    #[inline(always)]
    pub fn move_to(&mut self, place: QueuePlace) {
        self.place = self.place.map(|before| place.flagged_if(before.is_flagged()));
    }

    /// For a dead order that keeps its row a while longer.
    #[inline(always)]
    pub fn leave_book(&mut self) {
        self.level_or_below = NONE;
        self.move_to(QueuePlace::APART);
    }

    /// The row has no room for another field, so its place carries the flag.
    pub fn mark_noted(&mut self) {
        self.place = self.place.map(|place| place.flagged_if(true));
    }

    #[inline(always)]
    pub fn entomb(&mut self, below: Slot) {
        (self.level_or_below, self.place) = (below, None);
    }
}

impl Resting {
    pub fn name(&self) -> OrderRef {
        OrderRef { sender: self.sender, key: self.key }
    }

    #[inline(always)]
    pub fn offer(&self) -> Offer {
        let Self { account, market, side, price, remaining, reduce_only, .. } = *self;
        Offer { account, market, side, price, remaining, reduce_only }
    }

    #[inline(always)]
    pub fn record_removal(&self, block: &mut OpenBlock, cause: Removal) {
        block.removed(self.name(), self.account, self.market, self.remaining, cause);
    }

    #[inline(always)]
    pub fn list(&self) -> Slot {
        self.location.list
    }

    #[inline(always)]
    pub fn is_tombstone(&self) -> bool {
        self.location.place.is_none()
    }

    #[inline(always)]
    pub fn is_attached(&self) -> bool {
        self.location.list != NONE
    }

    /// Whether it may have a note or a label.
    #[inline(always)]
    pub fn is_noted(&self) -> bool {
        self.location.place.is_some_and(QueuePlace::is_flagged)
    }

    /// Its level and its place there.
    #[inline(always)]
    pub fn place(&self) -> (Slot, QueuePlace) {
        (self.location.level_or_below, self.location.place.expect("the order is on the book"))
    }

    #[inline(always)]
    pub fn below(&self) -> Slot {
        self.location.level_or_below
    }
}

impl Extended for Resting {
    type Derived = Location;

    #[inline(always)]
    fn derived_mut(&mut self) -> &mut Location {
        &mut self.location
    }
}

impl Keyed for Resting {
    type Id = OrderId;

    #[inline(always)]
    fn id(&self) -> Self::Id {
        order_id(self.sender, self.key)
    }
}

impl Row for Resting {
    fn is_blank(&self) -> bool {
        self.is_tombstone()
    }

    #[inline(always)]
    fn sum(&self) -> Sum {
        let Self { key, priority, sender, account, price, remaining, market, side, reduce_only, location: _ } =
            *self;
        let key = u128::from_le_bytes(key.0);
        let flags = pair(market.0.into(), (side as u32) << 1 | u32::from(reduce_only));
        Sum::of_words([
            key as u64,
            (key >> 64) as u64,
            priority.0,
            pair(sender.0, account.0),
            pair(price.0, remaining.0),
            flags,
        ])
    }
}

pub type OrderId = (u128, SenderId);

#[inline(always)]
pub fn order_id(sender: SenderId, key: Key) -> OrderId {
    (u128::from_le_bytes(key.0), sender)
}

#[derive(Clone, Copy, Default)]
pub struct Link {
    pub previous: Slot,
    pub next: Slot,
}

/// The ends of one order list, which is doubly linked and sorted by key.
#[derive(Clone, Copy)]
pub struct ListEnds {
    first: Slot,
    last: Slot,
}

impl Default for ListEnds {
    fn default() -> Self {
        Self { first: NONE, last: NONE }
    }
}

impl ListEnds {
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
        iter::successors(from, |&slot| some(orders[slot].location.link.next))
    }

    /// The order before `slot`.
    #[inline(always)]
    pub fn previous(orders: &Table<Resting>, slot: Slot) -> Option<Slot> {
        some(orders[slot].location.link.previous)
    }

    /// The order after `slot`, or the first.
    #[inline(always)]
    pub fn after(&self, orders: &Table<Resting>, slot: Option<Slot>) -> Option<Slot> {
        match slot {
            None => self.first(),
            Some(slot) if slot == self.last => None,
            Some(slot) => some(orders[slot].location.link.next),
        }
    }

    /// Puts `slot` after `previous`, or first.
    #[inline(always)]
    pub fn insert(&mut self, orders: &mut Table<Resting>, previous: Option<Slot>, slot: Slot) {
        let link =
            Link { previous: previous.unwrap_or(NONE), next: self.after(orders, previous).unwrap_or(NONE) };
        orders.derived_mut(slot).link = link;
        self.point(orders, link, slot, slot);
    }

    #[inline(always)]
    pub fn unlink(&mut self, orders: &mut Table<Resting>, order: &Resting) {
        let link = order.location.link;
        self.point(orders, link, link.next, link.previous);
    }

    /// Sets where the neighbours on both sides of `link` point.
    #[inline(always)]
    fn point(&mut self, orders: &mut Table<Resting>, link: Link, forwards: Slot, backwards: Slot) {
        match link.previous {
            NONE => self.first = forwards,
            previous => orders.derived_mut(previous).link.next = forwards,
        }
        match link.next {
            NONE => self.last = backwards,
            next => orders.derived_mut(next).link.previous = backwards,
        }
    }
}
