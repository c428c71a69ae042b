//! What is known of a few orders, and has no room in every order's row.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::Size;
use tidewater_types::block::OrderRef;

use super::Books;
use super::order::{Resting, order_id};
use crate::store::{Keyed, Row, Sum, pair};

/// Of an order that rests, or of an amendment that is queued.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Note {
    pub order: OrderRef,
    /// By it, and by the orders that it amends.
    pub filled: Size,
    /// It has had a `Reduced` record.
    pub is_cut: bool,
}

impl Note {
    pub fn blank(order: OrderRef) -> Self {
        Self { order, filled: Size(0), is_cut: false }
    }

    pub fn add_fill(&mut self, size: Size) {
        self.filled.0 = self.filled.0.saturating_add(size.0);
    }
}

impl Keyed for Note {
    type Id = OrderRef;

    fn id(&self) -> OrderRef {
        self.order
    }
}

impl Row for Note {
    #[inline]
    fn sum(&self) -> Sum {
        let Self { order: OrderRef { sender, key }, filled, is_cut } = *self;
        let key = u128::from_le_bytes(key.0);
        Sum::of_words([key as u64, (key >> 64) as u64, pair(sender.0, filled.0), is_cut.into()])
    }
}

impl Books {
    /// What the order and those that it amends have filled.
    pub fn filled(&self, order: OrderRef) -> Size {
        self.notes.by_id(order).map_or(Size(0), |note| note.filled)
    }

    /// Keeps what an amendment has inherited while it is queued, where the next one can find it.
    pub fn keep_inherited(&mut self, order: OrderRef, filled: Size) {
        self.notes.insert(Note { filled, ..Note::blank(order) });
    }

    pub fn take_inherited(&mut self, order: OrderRef) -> Size {
        self.notes.take(order).map_or(Size(0), |note| note.filled)
    }

    /// Changes the note of an order that rests. It is dropped when the order leaves the book.
    pub(super) fn annotate(&mut self, order: &Resting, change: impl FnOnce(&mut Note)) {
        let slot =
            self.notes.find(order.name()).unwrap_or_else(|| self.notes.insert(Note::blank(order.name())));
        self.notes.update(slot, change);
        self.mark_noted(order.name());
    }

    /// Has the order drop its note and label when it leaves the book. False if it does not rest.
    pub(super) fn mark_noted(&mut self, OrderRef { sender, key }: OrderRef) -> bool {
        let slot = self.orders.find(order_id(sender, key));
        slot.map(|slot| self.orders.derived_mut(slot).mark_noted()).is_some()
    }
}
