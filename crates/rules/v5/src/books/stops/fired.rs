//! The triggers of the stops that have fired and now rest. Only queries read them.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::OrderRef;
use tidewater_types::stops::Trigger;

use super::Stops;
use crate::books::Books;
use crate::store::{Keyed, Row};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct FiredStop {
    pub name: OrderRef,
    trigger: Trigger,
}

impl Keyed for FiredStop {
    type Id = OrderRef;

    fn id(&self) -> OrderRef {
        self.name
    }
}

impl Row for FiredStop {}

impl Stops {
    #[inline]
    pub fn fired_by(&self, name: OrderRef) -> Option<Trigger> {
        if self.fired.len() == 0 { None } else { self.fired.by_id(name).map(|it| it.trigger) }
    }

    #[inline]
    pub fn forget_firing(&mut self, name: OrderRef) {
        if self.fired.len() > 0 {
            self.fired.take(name);
        }
    }
}

impl Books {
    pub(super) fn note_firing(&mut self, name: OrderRef, trigger: Trigger) {
        self.stops.fired.insert(FiredStop { name, trigger });
        self.mark_noted(name);
    }

    /// `None` unless this order rests, and was a stop.
    pub fn fired_by(&self, name: OrderRef) -> Option<Trigger> {
        self.stops.fired_by(name)
    }
}
