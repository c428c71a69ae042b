//! Clients' labels for their orders. An order has its label from its commit until it is rejected or leaves the book.
//! A venue where nobody uses them pays one test of an empty table for each order.
//!
//! Most programs give each order a label of its own, so such an order is found by hashes alone, which can be prefetched.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::OrderRef;
use tidewater_types::label::Label;
use tidewater_types::{Key, SenderId};

use super::order::{OrderId, order_id};
use super::{Books, Trading};
use crate::store::{Extended, Keyed, Lookup, Row, Slab, Slot, Table, hash_of};

/// One cache line.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[repr(align(64))]
pub struct Tag {
    pub order: OrderRef,
    label: Label,
    #[borsh(skip)]
    filing: Filing,
}

#[derive(Clone, Copy, Default)]
pub struct Filing {
    /// Of its sender and label.
    hash: u32,
    is_alone: bool,
}

const _: () = assert!(size_of::<Option<Tag>>() == 64);

impl Keyed for Tag {
    type Id = OrderId;

    #[inline(always)]
    fn id(&self) -> OrderId {
        order_id(self.order.sender, self.order.key)
    }
}

impl Row for Tag {}

impl Extended for Tag {
    type Derived = Filing;

    fn derived_mut(&mut self) -> &mut Filing {
        &mut self.filing
    }
}

/// A sender's orders with one label, from when there are two until there is none.
#[derive(Clone)]
struct Group {
    id: (SenderId, Label),
    /// In order.
    keys: Vec<Key>,
}

impl Keyed for Group {
    type Id = (SenderId, Label);

    fn id(&self) -> Self::Id {
        self.id
    }
}

#[derive(Default)]
pub struct Labels {
    pub table: Table<Tag>,
    /// The tags that are in no group, by sender and label.
    alone: Lookup,
    groups: Slab<Group>,
}

impl Labels {
    pub fn restore(table: Table<Tag>) -> Self {
        let slots = Vec::from_iter(table.sorted().filter_map(|tag| table.find(tag.id())));
        let mut labels = Self { table, ..Self::default() };
        slots.into_iter().for_each(|slot| labels.index(slot));
        labels
    }

    fn index(&mut self, slot: Slot) {
        let Tag { order: OrderRef { sender, key }, label, .. } = self.table[slot];
        let (id, hash) = ((sender, label), hash_of((sender, label)));
        let group = self.groups.find(id).or_else(|| {
            let other = self.find_alone(hash, id)?;
            self.alone.remove(hash, other);
            self.table.derived_mut(other).is_alone = false;
            Some(self.groups.insert(Group { id, keys: vec![self.table[other].order.key] }))
        });
        *self.table.derived_mut(slot) = Filing { hash, is_alone: group.is_none() };
        match group.map(|group| &mut self.groups[group].keys) {
            Some(keys) => keys.insert(keys.partition_point(|&other| other < key), key),
            None => self.alone.insert(hash, slot),
        }
    }

    #[inline(always)]
    fn find_alone(&self, hash: u32, id: (SenderId, Label)) -> Option<Slot> {
        self.alone.find(hash, |slot| (self.table[slot].order.sender, self.table[slot].label) == id)
    }

    #[inline(always)]
    pub fn any(&self) -> bool {
        self.table.len() > 0
    }

    #[inline]
    pub fn of(&self, OrderRef { sender, key }: OrderRef) -> Option<Label> {
        self.table.by_id(order_id(sender, key)).map(|tag| tag.label)
    }

    pub fn count(&self, sender: SenderId, label: Label) -> usize {
        self.keys(sender, label).len()
    }

    /// The sender's orders with this label that rest or are queued, in order.
    #[inline]
    pub fn keys(&self, sender: SenderId, label: Label) -> impl ExactSizeIterator<Item = Key> {
        let keys = match self.find_alone(hash_of((sender, label)), (sender, label)) {
            Some(slot) => std::slice::from_ref(&self.table[slot].order.key),
            None => self.groups.by_id((sender, label)).map_or(&[][..], |group| &group.keys),
        };
        keys.iter().copied()
    }

    #[inline(always)]
    pub fn forget(&mut self, order: OrderRef) {
        if self.any() {
            self.remove(order);
        }
    }

    fn remove(&mut self, OrderRef { sender, key }: OrderRef) {
        let Some(slot) = self.table.find(order_id(sender, key)) else { return };
        let Tag { label, filing, .. } = self.table.remove(slot);
        if filing.is_alone {
            self.alone.remove(filing.hash, slot);
        } else {
            let group = self.groups.find((sender, label)).expect("a tag that is not alone is in a group");
            let keys = &mut self.groups[group].keys;
            keys.remove(keys.binary_search(&key).expect("a group has all of its tags"));
            if keys.is_empty() {
                self.groups.remove(group);
            } else if keys.capacity() > 4 * keys.len() {
                keys.shrink_to(2 * keys.len());
            }
        }
    }

    /// Starts loading what it takes to label an order whose id has this hash, after so many `others` have been.
    #[inline(always)]
    pub fn prefetch_attach(&self, hash: u32, id: (SenderId, Label), others: usize) {
        self.table.prefetch_index(hash);
        self.alone.prefetch(hash_of(id));
        self.table.prefetch_free(others);
    }

    /// Likewise to forget its label, in steps 0 to 2.
    #[inline(always)]
    pub fn prefetch_forget(&self, hash: u32, step: usize) {
        match step {
            0 => self.table.prefetch_index(hash),
            1 => self.table.prefetch_row(self.table.glance(hash)),
            _ => {
                _ = self
                    .table
                    .get(self.table.glance(hash))
                    .inspect(|tag| self.alone.prefetch(tag.filing.hash))
            }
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
        let slot = self.labels.table.insert(Tag { order, label, filing: Filing::default() });
        self.labels.index(slot);
    }

    /// The order has its outcome, and keeps its label and its expiry only if it rests, or waits as a stop.
    pub fn conclude_label(&mut self, order: OrderRef) {
        if !self.mark_noted(order) && self.stops.get(order).is_none() {
            self.labels.forget(order);
            self.expiries.forget(order);
        }
    }
}
