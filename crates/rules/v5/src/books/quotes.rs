//! Finds the orders of a mass quote, without reading the others of their stake.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tidewater_types::orders::QuoteSlot;

use super::Books;
use super::order::Resting;
use super::stakes::StakeId;
use crate::store::Slot;

/// The live quotes of each stake that has any: at most 64. Derived from the orders.
#[derive(Default)]
pub struct Quotes(HashMap<StakeId, Vec<Slot>>);

impl Quotes {
    #[inline(never)]
    pub fn add(&mut self, stake: StakeId, slot: Slot) {
        self.0.entry(stake).or_default().push(slot);
    }

    #[inline(never)]
    pub fn remove(&mut self, stake: StakeId, slot: Slot) {
        let slots = self.0.get_mut(&stake).expect("the quote rests");
        slots.swap_remove(slots.iter().position(|&held| held == slot).expect("the quote rests"));
        if slots.is_empty() {
            self.0.remove(&stake);
        }
    }

    pub fn forget(&mut self, stake: StakeId) {
        self.0.remove(&stake);
    }
}

impl Books {
    pub fn quotes_of(&self, stake: StakeId) -> BTreeMap<QuoteSlot, Resting> {
        let quotes = self.orders.load_each(self.quotes.0.get(&stake).map_or(&[], Vec::as_slice));
        quotes.map(|(_, &order)| (QuoteSlot::of(order.key).expect("it is a quote"), order)).collect()
    }
}
