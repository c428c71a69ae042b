//! The small tables about orders, as a snapshot holds them. A venue that has used none of their features has them empty.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Engine;
use crate::bars::{Bar, Bars};
use crate::fences::{Fence, Fences};
use crate::labels::{Labels, Tag};
use crate::links::{LinkRow, Links};
use crate::notes::Note;
use crate::protection::{Guard, Guards};
use crate::store::{FrozenTable, Sum, Table};
use crate::sweeps::{Sweep, Sweeps};

#[derive(Clone, BorshSerialize)]
pub struct FrozenAddenda {
    ladders: FrozenTable<Fence>,
    bars: FrozenTable<Bar>,
    guards: FrozenTable<Guard>,
    notes: FrozenTable<Note>,
    labels: FrozenTable<Tag>,
    links: FrozenTable<LinkRow>,
    sweeps: Vec<Sweep>,
}

/// [`FrozenAddenda`] as they are read back.
#[derive(Default, BorshDeserialize)]
pub struct Addenda {
    ladders: Table<Fence>,
    bars: Table<Bar>,
    guards: Table<Guard>,
    notes: Table<Note>,
    labels: Table<Tag>,
    links: Table<LinkRow>,
    sweeps: Vec<Sweep>,
}

impl Addenda {
    pub fn sum(&self) -> Sum {
        Sum::of(&(
            self.ladders.sum(),
            self.bars.sum(),
            self.guards.sum(),
            (self.notes.sum(), self.labels.sum(), self.links.sum()),
            &self.sweeps,
        ))
    }
}

impl Engine {
    pub(crate) fn addenda_sum(&self) -> Sum {
        let Self { ladders, bars, guards, notes, labels, sweeps, .. } = self;
        Sum::of(&(
            ladders.table.sum(),
            bars.table.sum(),
            guards.table.sum(),
            (notes.sum(), labels.table.sum(), self.links.table.sum()),
            sweeps.list(),
        ))
    }

    pub(crate) fn freeze_addenda(&mut self) -> FrozenAddenda {
        FrozenAddenda {
            ladders: self.ladders.table.freeze(),
            bars: self.bars.table.freeze(),
            guards: self.guards.table.freeze(),
            notes: self.notes.freeze(),
            labels: self.labels.table.freeze(),
            links: self.links.table.freeze(),
            sweeps: self.sweeps.list(),
        }
    }

    /// The orders must be back on the books.
    pub(crate) fn restore_addenda(
        &mut self,
        Addenda { ladders, bars, guards, notes, labels, links, sweeps }: Addenda,
    ) {
        let names = notes.iter().map(|(_, note)| note.order).chain(labels.iter().map(|(_, tag)| tag.order));
        names.for_each(|name| _ = self.mark_noted(name));
        (self.ladders, self.bars, self.guards) =
            (Fences::restore(&ladders), Bars::restore(bars), Guards::restore(guards));
        self.links = Links::restore(&links);
        (self.notes, self.labels, self.sweeps) = (notes, Labels::restore(labels), Sweeps::restore(sweeps));
    }
}
