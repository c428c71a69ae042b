//! What passes from an order to the one that takes over from it: by a replace, an amendment, a mass quote or a stop's firing.

use tidewater_policy::planted::Mistake;
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::label::Label;
use tidewater_types::{AccountId, Key, MarketId, Size};

use super::{Books, Resting, Trading};
use crate::incoming::Incoming;
use crate::limits::STEPS_PER_ORDER_MET;

/// All that an order leaves to its successor.
#[derive(Clone, Copy)]
pub struct Legacy {
    pub name: OrderRef,
    pub label: Option<Label>,
    /// By it, as a stop or on the book, and by the orders that it amends.
    pub filled: Size,
    /// A stop's pair that is no waiting stop, and their position.
    pair: Option<(Key, (AccountId, MarketId))>,
}

impl Legacy {
    #[inline(always)]
    pub fn empty(name: OrderRef) -> Self {
        Self { name, label: None, filled: Size(0), pair: None }
    }
}

impl Books {
    /// Whether an order that replaces this one, and does not amend it, would get nothing from it.
    #[inline(always)]
    pub fn leaves_nothing(&self, order: &Resting) -> bool {
        !order.is_noted()
            || self.labels.of(order.name()).is_none() && self.stops.watching(order.name()).is_none()
    }
}

impl Trading<'_> {
    /// Call it before the order is removed.
    pub fn legacy(&self, name: OrderRef) -> Legacy {
        let (stops, label) = (&self.books.stops, self.books.labels.of(name));
        let Some(stop) = stops.get(name) else {
            return Legacy { name, label, filled: self.books.filled(name), pair: None };
        };
        let pair = stop.trigger.pair.filter(|&key| stops.get(OrderRef { key, ..name }).is_none());
        let filled = if Mistake::AmendmentForgetsFills.is_planted() { Size(0) } else { stop.filled };
        Legacy { name, label, filled, pair: pair.map(|key| (key, stop.position())) }
    }

    /// Passes on the ties of an order that has just ended. A stop that fires is its own heir.
    #[inline(always)]
    pub fn hand_on(&mut self, legacy: &Legacy, heir: &Incoming) {
        if self.books.stops.any() || legacy.pair.is_some() {
            self.aside().hand_on_ties(legacy, heir);
        }
    }

    #[inline(never)]
    fn hand_on_ties(&mut self, legacy: &Legacy, heir: &Incoming) {
        let is_firing = legacy.name == heir.name;
        if heir.amends && legacy.filled.0 > 0 {
            self.arm_stops_of(heir);
        }
        // A tie is within one sender's orders, so none follows an agent's order to its owner's.
        let old = OrderRef { key: legacy.name.key, ..heir.name };
        if !is_firing && self.books.stops.watching(old).is_some() {
            self.block.meter.steps += STEPS_PER_ORDER_MET * self.books.pass_on_links(old, heir);
        }
        // One of a pair must wait off the book, or a single take could fill both.
        if let Some((key, position)) = legacy.pair.filter(|_| !heir.is_stop) {
            let pair = OrderRef { key, ..legacy.name };
            let is_tied = position == (heir.terms.account, heir.terms.market) && pair != heir.name;
            if is_firing || is_tied && !Mistake::ReplacedStopLeavesPair.is_planted() {
                self.end_linked(pair, position.0, Removal::PAIR);
            }
        }
    }
}
