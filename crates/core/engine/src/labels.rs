//! Clients' labels for their orders. An order has its label from its commit until it is rejected or leaves the book.
//! A venue where nobody uses them pays one test of an empty set for each order.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::label::Label;
use tidewater_types::orders::MAX_CANCELS;
use tidewater_types::{AccountId, Action, Effect, Entry, Key, Rejection, SenderId};

use crate::Engine;
use crate::open_block::Claim;
use crate::order::order_id;
use crate::placement::name_of;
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
}

impl Labels {
    pub fn restore(table: Table<Tag>) -> Self {
        let sorted = table.sorted().map(|tag| (tag.order.sender, tag.label, tag.order.key)).collect();
        Self { table, sorted }
    }

    #[inline(always)]
    pub fn any(&self) -> bool {
        !self.sorted.is_empty()
    }

    pub fn of(&self, order: OrderRef) -> Option<Label> {
        self.table.by_id(order).map(|tag| tag.label)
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
            self.sorted.remove(&(order.sender, tag.label, order.key));
        }
    }
}

impl Engine {
    /// The order's own label, or else that of the one it replaces. Call it before that one is removed.
    #[inline(always)]
    pub(crate) fn label_for(&self, entry: &Entry) -> Option<Label> {
        match &entry.action {
            Action::PlaceLabelled(labelled) => Some(labelled.label),
            action if self.labels.any() => {
                self.labels.of(self.order_meant(entry.sender, action.predecessor()?.key())?)
            }
            _ => None,
        }
    }

    /// One message can cancel all that share a label, so they are no more than a cancel-many may name.
    pub(crate) fn attach_label(&mut self, entry: &Entry, label: Label, claim: &mut Claim) {
        if self.repeats_label(entry, label) {
            claim.veto = claim.veto.or(Some(Rejection::AlreadyExists));
        } else if self.labels.keys(entry.sender, label).nth(MAX_CANCELS - 1).is_some() {
            claim.veto = claim.veto.or(Some(Rejection::TooManyOrders));
        } else {
            self.labels.sorted.insert((entry.sender, label, entry.key));
            self.labels.table.insert(Tag { order: name_of(entry), label });
        }
    }

    /// The message has its outcome. Its label is recorded, and kept only if an order rests under it.
    pub(crate) fn conclude_label(&mut self, entry: &Entry, account: Option<AccountId>) {
        let order = name_of(entry);
        let may_have_one =
            matches!(entry.action, Action::PlaceLabelled(_)) || entry.action.predecessor().is_some();
        let Some(label) = may_have_one.then(|| self.labels.of(order)).flatten() else { return };
        if let Some(account) = account {
            self.block.record(&Record::Labelled { order, account, label });
        }
        if !self.mark_noted(order) {
            self.labels.forget(order);
        }
    }

    pub(crate) fn cancel_labelled(&mut self, sender: SenderId, label: Label) -> Effect {
        let mut orders = 0;
        for key in self.labels.keys(sender, label).collect::<Vec<_>>() {
            if self.remove(order_id(sender, key), Removal::Cancelled) {
                orders += 1;
            } else {
                _ = self.cancel_early(sender, key);
            }
        }
        Effect::Swept { orders }
    }
}
