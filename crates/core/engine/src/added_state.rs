//! The state that rules 3 added. Under rules 2 it is neither hashed nor stored, so it must not reach a block.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::UnixMillis;
use tidewater_types::seal::Rules;

use crate::Engine;
use crate::fences::{Fence, Fences};
use crate::kept_places::KeptPlace;
use crate::pledges::Pledges;
use crate::store::{FrozenTable, Sum, Table};
use crate::stranded::Stranded;

#[derive(Clone, BorshSerialize)]
pub struct FrozenAddedState {
    rules: Rules,
    pledges: Pledges,
    stranded: FrozenTable<Stranded>,
    kept_places: FrozenTable<KeptPlace>,
    arrival_fences: FrozenTable<Fence>,
    arrivals: Vec<UnixMillis>,
}

/// [`FrozenAddedState`] as it is read back.
#[derive(BorshDeserialize)]
pub struct AddedState {
    rules: Rules,
    pledges: Pledges,
    stranded: Table<Stranded>,
    kept_places: Table<KeptPlace>,
    arrival_fences: Table<Fence>,
    /// Of the takes that wait, in their order.
    arrivals: Vec<UnixMillis>,
}

impl AddedState {
    pub fn sum(&self) -> Sum {
        let Self { rules, pledges, stranded, kept_places, arrival_fences, arrivals } = self;
        Sum::of(&(rules, pledges, stranded.sum(), kept_places.sum(), arrival_fences.sum(), arrivals))
    }
}

impl Engine {
    pub(crate) fn added_state_sum(&self) -> Option<Sum> {
        let Self { rules, pledges, stranded, kept_places, arrival_fences, .. } = self;
        (self.rules >= Rules::V3).then(|| {
            Sum::of(&(
                rules,
                pledges,
                stranded.sum(),
                kept_places.sum(),
                arrival_fences.table.sum(),
                self.waiting_arrivals(),
            ))
        })
    }

    pub(crate) fn freeze_added_state(&mut self) -> Option<FrozenAddedState> {
        (self.rules >= Rules::V3).then(|| FrozenAddedState {
            rules: self.rules,
            pledges: self.pledges.clone(),
            stranded: self.stranded.freeze(),
            kept_places: self.kept_places.freeze(),
            arrival_fences: self.arrival_fences.table.freeze(),
            arrivals: self.waiting_arrivals(),
        })
    }

    /// Comes before the orders go back on the books. Returns when the takes that wait arrived.
    pub(crate) fn restore_added_state(&mut self, added: AddedState) -> Vec<UnixMillis> {
        let AddedState { rules, pledges, stranded, kept_places, arrival_fences, arrivals } = added;
        self.rules = rules;
        self.pledges = pledges;
        self.stranded = stranded;
        self.kept_places = kept_places;
        self.arrival_fences = Fences::restore(&arrival_fences);
        arrivals
    }
}
