//! The state that rules 3 added. Under rules 2 it is neither hashed nor stored, so it must not reach a block.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::seal::Rules;

use crate::Engine;
use crate::store::Sum;

#[derive(Clone, BorshSerialize)]
pub struct FrozenAddedState {
    rules: Rules,
}

/// [`FrozenAddedState`] as it is read back.
#[derive(BorshDeserialize)]
pub struct AddedState {
    rules: Rules,
}

impl AddedState {
    pub fn sum(&self) -> Sum {
        Sum::of(&(self.rules,))
    }
}

impl Engine {
    pub(crate) fn added_state_sum(&self) -> Option<Sum> {
        (self.rules >= Rules::V3).then(|| Sum::of(&(self.rules,)))
    }

    pub(crate) fn freeze_added_state(&mut self) -> Option<FrozenAddedState> {
        (self.rules >= Rules::V3).then_some(FrozenAddedState { rules: self.rules })
    }

    /// Comes before the orders go back on the books.
    pub(crate) fn restore_added_state(&mut self, AddedState { rules }: AddedState) {
        self.rules = rules;
    }
}
