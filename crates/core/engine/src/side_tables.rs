//! The small tables about orders, as a snapshot holds them. A venue that has used none of their features has them empty.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Engine;
use crate::early_cancels::{EarlyCancel, EarlyCancels};
use crate::fences::{Fence, Fences};
use crate::labels::{LabelFence, LabelFences, Labels, Tag};
use crate::links::{LinkRow, Links};
use crate::notes::Note;
use crate::protection::{Guard, Guards};
use crate::store::{FrozenTable, Sum, Table};
use crate::sweeps::Sweep;

#[derive(Clone, BorshSerialize)]
pub struct FrozenSideTables {
    ladders: FrozenTable<Fence>,
    early_cancels: FrozenTable<EarlyCancel>,
    guards: FrozenTable<Guard>,
    notes: FrozenTable<Note>,
    labels: FrozenTable<Tag>,
    label_fences: FrozenTable<LabelFence>,
    links: FrozenTable<LinkRow>,
    sweeps: Vec<Sweep>,
}

/// [`FrozenSideTables`] as they are read back.
#[derive(Default, BorshDeserialize)]
pub struct SideTables {
    ladders: Table<Fence>,
    early_cancels: Table<EarlyCancel>,
    guards: Table<Guard>,
    notes: Table<Note>,
    labels: Table<Tag>,
    label_fences: Table<LabelFence>,
    links: Table<LinkRow>,
    sweeps: Vec<Sweep>,
}

impl SideTables {
    pub fn sum(&self) -> Sum {
        Sum::of(&(
            self.ladders.sum(),
            self.early_cancels.sum(),
            self.guards.sum(),
            (self.notes.sum(), self.labels.sum(), self.label_fences.sum(), self.links.sum()),
            &self.sweeps,
        ))
    }
}

impl Engine {
    pub(crate) fn side_tables_sum(&self) -> Sum {
        let Self { ladders, early_cancels, guards, notes, labels, sweeps, .. } = self;
        Sum::of(&(
            ladders.table.sum(),
            early_cancels.table.sum(),
            guards.table.sum(),
            (notes.sum(), labels.table.sum(), self.label_fences.table.sum(), self.links.table.sum()),
            sweeps.list(),
        ))
    }

    pub(crate) fn freeze_side_tables(&mut self) -> FrozenSideTables {
        FrozenSideTables {
            ladders: self.ladders.table.freeze(),
            early_cancels: self.early_cancels.table.freeze(),
            guards: self.guards.table.freeze(),
            notes: self.notes.freeze(),
            labels: self.labels.table.freeze(),
            label_fences: self.label_fences.table.freeze(),
            links: self.links.table.freeze(),
            sweeps: self.sweeps.list(),
        }
    }

    /// The orders must be back on the books.
    pub(crate) fn restore_side_tables(
        &mut self,
        SideTables { ladders, early_cancels, guards, notes, labels, label_fences, links, sweeps }: SideTables,
    ) {
        let names = notes.sorted().map(|note| note.order).chain(labels.sorted().map(|tag| tag.order));
        names.for_each(|name| _ = self.mark_noted(name));
        (self.ladders, self.early_cancels, self.guards) =
            (Fences::restore(&ladders), EarlyCancels::restore(early_cancels), Guards::restore(guards));
        self.links = Links::restore(&links);
        self.label_fences = LabelFences::restore(label_fences);
        (self.notes, self.labels) = (notes, Labels::restore(labels));
        self.sweeps.restore(sweeps);
        self.pass_again();
    }
}
