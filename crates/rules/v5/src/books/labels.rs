//! Clients' labels for their orders. An order has its label from its commit until it is rejected or leaves the book.
//! A venue where nobody uses them pays one test of an empty set for each order.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use tidewater_types::block::OrderRef;
use tidewater_types::label::Label;
use tidewater_types::{Key, SenderId};

use super::order::order_id;
use super::{Books, Trading};
use crate::store::{Keyed, Row, Table};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Tag {
    pub order: OrderRef,
    label: Label,
}

impl Keyed for Tag {
    type Id = OrderRef;

    fn id(&self) -> OrderRef {
        self.order
    }
}

impl Row for Tag {}

#[derive(Default)]
pub struct Labels {
    pub table: Table<Tag>,
    sorted: BTreeSet<(SenderId, Label, Key)>,
    counts: HashMap<(SenderId, Label), usize>,
}

impl Labels {
    pub fn restore(table: Table<Tag>) -> Self {
        let mut labels = Self::default();
        table.sorted().for_each(|&tag| labels.index(tag));
        Self { table, ..labels }
    }

    fn index(&mut self, Tag { order, label }: Tag) {
        self.sorted.insert((order.sender, label, order.key));
        *self.counts.entry((order.sender, label)).or_default() += 1;
    }

    #[inline(always)]
    pub fn any(&self) -> bool {
        !self.sorted.is_empty()
    }

    pub fn of(&self, order: OrderRef) -> Option<Label> {
        self.table.by_id(order).map(|tag| tag.label)
    }

    pub fn count(&self, sender: SenderId, label: Label) -> usize {
        self.counts.get(&(sender, label)).copied().unwrap_or(0)
    }

    /// The sender's orders with this label that rest or are queued.
    pub fn keys(&self, sender: SenderId, label: Label) -> impl Iterator<Item = Key> {
        let range = (sender, label, Key([0; 16]))..=(sender, label, Key([u8::MAX; 16]));
        self.sorted.range(range).map(|&(.., key)| key)
    }

    #[inline(always)]
    pub fn forget(&mut self, order: OrderRef) {
        if self.any()
            && let Some(tag) = self.table.take(order)
        {
            self.unindex(tag);
        }
    }

    fn unindex(&mut self, Tag { order, label }: Tag) {
        self.sorted.remove(&(order.sender, label, order.key));
        if let Some(count @ 2..) = self.counts.remove(&(order.sender, label)) {
            self.counts.insert((order.sender, label), count - 1);
        }
    }
}

impl Trading<'_> {
    /// Orders that have ended must not hold the label.
    pub fn clear_ended_labelled(&mut self, sender: SenderId, label: Label) {
        if self.books.expiries.any_overdue() {
            self.remove_expired_of(
                self.books.labels.keys(sender, label).map(|key| OrderRef { sender, key }).collect(),
            );
        }
        if self.any_ended() && self.books.sweeps.clear_labels.insert((sender, label)) {
            for key in Vec::from_iter(self.books.labels.keys(sender, label)) {
                if self.books.stops.get(OrderRef { sender, key }).is_some() {
                    self.fire_timers_of(order_id(sender, key));
                }
            }
            let slots = self
                .books
                .labels
                .keys(sender, label)
                .filter_map(|key| self.books.orders.find(order_id(sender, key)));
            self.remove_ended(slots.filter(|&slot| self.is_ended(&self.books.orders[slot])).collect());
        }
    }
}

impl Books {
    /// Gives a queued order its label.
    pub fn attach_label(&mut self, order: OrderRef, label: Label) {
        self.labels.index(Tag { order, label });
        self.labels.table.insert(Tag { order, label });
    }

    /// The order has its outcome, and keeps its label and its expiry only if it rests, or waits as a stop.
    pub fn conclude_label(&mut self, order: OrderRef) {
        if !self.mark_noted(order) && self.stops.get(order).is_none() {
            self.labels.forget(order);
            self.expiries.forget(order);
        }
    }
}
