//! State that is stored after the keys.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::Height;

use crate::Engine;
use crate::kept_places::KeptPlace;
use crate::pledges::Pledges;
use crate::settling_budget::SettlingBudget;
use crate::store::{FrozenTable, Sum, Table};
use crate::stranded::Stranded;
use crate::sweeps::Passed;

#[derive(Clone, BorshSerialize)]
pub struct FrozenAddedState {
    epoch_ends: Vec<Height>,
    pledges: Pledges,
    settling: SettlingBudget,
    stranded: FrozenTable<Stranded>,
    kept_places: FrozenTable<KeptPlace>,
    passed: Passed,
}

/// [`FrozenAddedState`] as it is read back.
#[derive(BorshDeserialize)]
pub struct AddedState {
    epoch_ends: Vec<Height>,
    pledges: Pledges,
    settling: SettlingBudget,
    stranded: Table<Stranded>,
    kept_places: Table<KeptPlace>,
    passed: Passed,
}

impl AddedState {
    pub fn sum(&self) -> Sum {
        let Self { epoch_ends, pledges, settling, stranded, kept_places, passed } = self;
        Sum::of(&(epoch_ends, pledges.sum(), settling, stranded.sum(), kept_places.sum(), passed))
    }
}

impl Engine {
    pub(crate) fn added_state_sum(&self) -> Sum {
        let Self { epoch_ends, pledges, settling, stranded, kept_places, .. } = self;
        let passed = &self.sweeps.passed;
        Sum::of(&(epoch_ends, pledges.sum(), settling, stranded.sum(), kept_places.sum(), passed))
    }

    pub(crate) fn freeze_added_state(&mut self) -> FrozenAddedState {
        FrozenAddedState {
            epoch_ends: self.epoch_ends.clone(),
            pledges: self.pledges.clone(),
            settling: self.settling,
            stranded: self.stranded.freeze(),
            kept_places: self.kept_places.freeze(),
            passed: self.sweeps.passed.clone(),
        }
    }

    /// Comes before the orders go back on the books.
    pub(crate) fn restore_added_state(&mut self, added: AddedState) {
        let AddedState { epoch_ends, pledges, settling, stranded, kept_places, passed } = added;
        self.epoch_ends = epoch_ends;
        self.restore_pledges(pledges);
        self.settling = settling;
        self.stranded = stranded;
        self.kept_places = kept_places;
        self.sweeps.passed = passed;
    }
}
