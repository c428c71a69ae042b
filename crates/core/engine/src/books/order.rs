//! A resting order.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::orders::QuoteSlot;
use tidewater_types::{AccountId, Key, MarketId, Order, Price, SenderId, Side, Size};

use super::order_groups::OrderGroupId;
use super::queue::QueuePlace;
use super::ticks::Priority;
use crate::accounts::Offer;
use crate::block::OpenBlock;
use crate::incoming::may_rest;
use crate::keys::name_id;
use crate::store::{Cell, Extended, Keyed, NONE, Row, Slot, Sum, pair};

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

/// Where an order is in its order group and on the book. Derived.
#[derive(Clone, Copy, Default)]
pub struct Location {
    pub order_group: Slot,
    pub cell: Cell,
    /// Or its basket.
    pub position: Slot,
    /// `NONE` for a dead order that has left the book.
    level: Slot,
    place: QueuePlace,
}

impl Location {
    #[inline(always)]
    pub fn new(order_group: Slot, position: Slot) -> Self {
        Self { order_group, position, ..Self::default() }
    }

    #[inline(always)]
    pub fn in_cell(order_group: Slot, position: Slot, cell: Cell) -> Self {
        Self { cell, ..Self::new(order_group, position) }
    }

    #[inline(always)]
    pub fn enqueue(&mut self, (level, place): (Slot, QueuePlace)) {
        (self.level, self.place) = (level, place);
    }

    /// Moves it to another place in its level.
    #[inline(always)]
    pub fn move_to(&mut self, place: QueuePlace) {
        self.place = place.flagged_if(self.place.is_flagged());
    }

    /// For a dead order that keeps its row a while longer.
    #[inline(always)]
    pub fn leave_book(&mut self) {
        self.level = NONE;
        self.move_to(QueuePlace::APART);
    }

    /// The row has no room for another field, so its place carries the flag.
    pub fn mark_noted(&mut self) {
        self.place = self.place.flagged_if(true);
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

    /// Whether `order`, with this size, asks for less and nothing else, and so may have this one's place in the queue.
    #[inline(always)]
    pub fn has_all_of(&self, order: &Order, size: Size) -> bool {
        (order.price, order.side, order.market, order.account)
            == (self.price, self.side, self.market, self.account)
            && size < self.remaining
            && may_rest(order)
    }

    #[inline(always)]
    pub fn record_removal(&self, block: &mut OpenBlock, cause: Removal) {
        block.removed(self.name(), self.account, self.market, self.remaining, cause);
    }

    #[inline(always)]
    pub fn order_group(&self) -> Slot {
        self.location.order_group
    }

    #[inline(always)]
    pub fn order_group_id(&self) -> OrderGroupId {
        (self.account, self.sender, self.market)
    }

    /// Its account's position in its market, if it is netted. That of a dead order may have been dropped.
    #[inline(always)]
    pub fn position(&self) -> Option<Slot> {
        (!self.location.cell.is_in_small_set()).then_some(self.location.position)
    }

    /// If it is [unnetted](super::netting).
    #[inline(always)]
    pub fn basket(&self) -> Option<Slot> {
        self.location.cell.is_in_small_set().then_some(self.location.position)
    }

    #[inline(always)]
    pub fn is_quote(&self) -> bool {
        QuoteSlot::of(self.key).is_some()
    }

    /// Whether it may have a note or a label.
    #[inline(always)]
    pub fn is_noted(&self) -> bool {
        self.location.place.is_flagged()
    }

    /// Its level and its place there.
    #[inline(always)]
    pub fn place(&self) -> (Slot, QueuePlace) {
        (self.location.level, self.location.place)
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
    name_id(sender, key)
}

pub fn name_of_id((key, sender): OrderId) -> OrderRef {
    OrderRef { sender, key: Key(key.to_le_bytes()) }
}
