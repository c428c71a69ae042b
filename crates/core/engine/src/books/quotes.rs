//! Finds the orders of a mass quote, without reading the others of their order group.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tidewater_types::orders::QuoteSlot;

use super::Books;
use super::order::Resting;
use super::order_groups::OrderGroupId;
use crate::store::Slot;

/// The live quotes of each order group that has any: at most 64. Derived from the orders.
#[derive(Default)]
pub struct Quotes(HashMap<OrderGroupId, Vec<Slot>>);

impl Quotes {
    #[inline(never)]
    pub fn add(&mut self, order_group: OrderGroupId, slot: Slot) {
        self.0.entry(order_group).or_default().push(slot);
    }

    #[inline(never)]
    pub fn remove(&mut self, order_group: OrderGroupId, slot: Slot) {
        let slots = self.0.get_mut(&order_group).expect("the quote rests");
        slots.swap_remove(slots.iter().position(|&held| held == slot).expect("the quote rests"));
        if slots.is_empty() {
            self.0.remove(&order_group);
        }
    }

    pub fn forget(&mut self, order_group: OrderGroupId) {
        self.0.remove(&order_group);
    }
}

impl Books {
    pub fn quotes_of(&self, order_group: OrderGroupId) -> BTreeMap<QuoteSlot, Resting> {
        let quotes = self.orders.load_each(self.quotes.0.get(&order_group).map_or(&[], Vec::as_slice));
        quotes.map(|(_, &order)| (QuoteSlot::of(order.key).expect("it is a quote"), order)).collect()
    }
}
