//! Clients' labels for their orders. An order has its label from its commit until it is rejected or leaves the book.
//! A venue where nobody uses them pays one test of an empty set for each order.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::label::Label;
use tidewater_types::orders::MAX_CANCELS;
use tidewater_types::{AccountId, Action, Effect, Entry, Key, Rejection, SenderId, UnixMillis};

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

/// What a cancel by label leaves behind, to stop the orders that it overtook: those with smaller keys.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LabelFence {
    key: Key,
    sender: SenderId,
    label: Label,
}

impl Keyed for LabelFence {
    type Id = (SenderId, Label);

    fn id(&self) -> Self::Id {
        (self.sender, self.label)
    }
}

impl Row for LabelFence {}

#[derive(Default)]
pub struct LabelFences {
    pub table: Table<LabelFence>,
    /// By key, and so by deadline.
    sorted: BTreeSet<LabelFence>,
}

impl LabelFences {
    pub fn restore(table: Table<LabelFence>) -> Self {
        Self { sorted: table.sorted().copied().collect(), table }
    }

    fn stops(&self, sender: SenderId, label: Label, key: Key) -> bool {
        self.table.by_id((sender, label)).is_some_and(|fence| key < fence.key)
    }

    fn raise(&mut self, fence: LabelFence) {
        if !self.stops(fence.sender, fence.label, fence.key) {
            self.table.take(fence.id()).inspect(|lower| _ = self.sorted.remove(lower));
            self.table.insert(fence);
            self.sorted.insert(fence);
        }
    }

    pub fn forget(&mut self, now: UnixMillis) {
        while let Some(&fence) = self.sorted.first().filter(|fence| fence.key.deadline() < now) {
            self.sorted.pop_first();
            self.table.take(fence.id());
        }
    }
}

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
        self.clear_ended_labelled(entry.sender, label);
        if self.label_fences.stops(entry.sender, label, entry.key) {
            claim.veto = claim.veto.or(Some(Rejection::CancelledFirst));
            // While it is queued, an order that replaces it must find it gone.
            _ = self.cancel_early(entry.sender, entry.key);
        } else if self.repeats_label(entry, label) {
            claim.veto = claim.veto.or(Some(Rejection::AlreadyExists));
        } else if self.labels.counts.get(&(entry.sender, label)) >= Some(&MAX_CANCELS) {
            claim.veto = claim.veto.or(Some(Rejection::TooManyOrders));
        } else {
            let tag = Tag { order: name_of(entry), label };
            self.labels.index(tag);
            self.labels.table.insert(tag);
        }
    }

    /// Orders that have ended must not hold the label.
    fn clear_ended_labelled(&mut self, sender: SenderId, label: Label) {
        if self.any_ended() && self.sweeps.clear_labels.insert((sender, label)) {
            let slots =
                self.labels.keys(sender, label).filter_map(|key| self.orders.find(order_id(sender, key)));
            self.remove_ended(slots.filter(|&slot| self.is_ended(&self.orders[slot])).collect());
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

    pub(crate) fn cancel_labelled(&mut self, sender: SenderId, key: Key, label: Label) -> Effect {
        self.label_fences.raise(LabelFence { key, sender, label });
        self.clear_ended_labelled(sender, label);
        let mut orders = 0;
        for key in self.labels.keys(sender, label).collect::<Vec<_>>() {
            if self.remove(order_id(sender, key), Removal::Cancelled) {
                orders += 1;
            } else if self.is_queued(sender, key) {
                // It keeps its label until the seal, so another cancel meets it again.
                self.meter.steps += 1;
                _ = self.cancel_early(sender, key);
            }
        }
        Effect::Swept { orders }
    }
}
