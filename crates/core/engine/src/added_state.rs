//! The state that rules 3 added. Under rules 2 it is neither hashed nor stored, so it must not reach a block.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::seal::Rules;

use crate::Engine;
use crate::kept_places::KeptPlace;
use crate::store::{FrozenTable, Sum, Table};
use crate::stranded::Stranded;

#[derive(Clone, BorshSerialize)]
pub struct FrozenAddedState {
    rules: Rules,
    stranded: FrozenTable<Stranded>,
    kept_places: FrozenTable<KeptPlace>,
}

/// [`FrozenAddedState`] as it is read back.
#[derive(BorshDeserialize)]
pub struct AddedState {
    rules: Rules,
    stranded: Table<Stranded>,
    kept_places: Table<KeptPlace>,
}

impl AddedState {
    pub fn sum(&self) -> Sum {
        Sum::of(&(self.rules, self.stranded.sum(), self.kept_places.sum()))
    }
}

impl Engine {
    pub(crate) fn added_state_sum(&self) -> Option<Sum> {
        (self.rules >= Rules::V3).then(|| Sum::of(&(self.rules, self.stranded.sum(), self.kept_places.sum())))
    }

    pub(crate) fn freeze_added_state(&mut self) -> Option<FrozenAddedState> {
        (self.rules >= Rules::V3).then(|| FrozenAddedState {
            rules: self.rules,
            stranded: self.stranded.freeze(),
            kept_places: self.kept_places.freeze(),
        })
    }

    /// Comes before the orders go back on the books.
    pub(crate) fn restore_added_state(&mut self, AddedState { rules, stranded, kept_places }: AddedState) {
        self.rules = rules;
        self.stranded = stranded;
        self.kept_places = kept_places;
    }
}
