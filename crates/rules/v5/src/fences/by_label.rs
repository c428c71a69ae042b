//! What a cancel by label leaves behind.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::label::Label;
use tidewater_types::{Key, SenderId, UnixMillis};

use crate::store::{Keyed, Row, Table};

/// It stops the orders that it overtook: those with smaller keys.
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

    pub fn stops(&self, sender: SenderId, label: Label, key: Key) -> bool {
        self.table.by_id((sender, label)).is_some_and(|fence| key < fence.key)
    }

    pub fn raise(&mut self, sender: SenderId, label: Label, key: Key) {
        if !self.stops(sender, label, key) {
            let fence = LabelFence { key, sender, label };
            self.table.take(fence.id()).inspect(|lower| _ = self.sorted.remove(lower));
            self.table.insert(fence);
            self.sorted.insert(fence);
        }
    }

    pub fn forget(&mut self, now: UnixMillis, latest_heeded: UnixMillis) {
        while let Some(&fence) = self.sorted.last().filter(|fence| fence.key.created() > latest_heeded) {
            self.sorted.pop_last();
            self.table.take(fence.id());
        }
        while let Some(&fence) = self.sorted.first().filter(|fence| fence.key.deadline() < now) {
            self.sorted.pop_first();
            self.table.take(fence.id());
        }
    }
}
