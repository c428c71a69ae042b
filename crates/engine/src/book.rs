//! The price levels of every market.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tidewater_types::block::Record;
use tidewater_types::{MarketId, Price, Side, Size};

use crate::order::{LevelList, Resting};
use crate::store::{Slot, Table};

#[derive(Default)]
pub struct Level {
    pub orders: LevelList,
    pub lots: u64,
    /// It is in `Books::changed`.
    changed: bool,
}

/// Turns a price into a number that is least for the best price of its side, and back.
#[inline(always)]
fn rank(side: Side, price: u32) -> u32 {
    if side == Side::Buy { !price } else { price }
}

#[derive(Default)]
pub struct Books {
    /// By market, side and rank.
    levels: Vec<[BTreeMap<u32, Level>; 2]>,
    changed: Vec<(MarketId, Side, Price)>,
}

impl Books {
    pub fn add_market(&mut self) {
        self.levels.push(Default::default());
    }

    /// From the best price outwards.
    #[inline]
    pub fn levels(&self, market: MarketId, side: Side) -> impl Iterator<Item = (Price, &Level)> {
        self.side(market, side).iter().map(move |(&key, level)| (Price(rank(side, key)), level))
    }

    #[inline]
    pub fn best(&self, market: MarketId, side: Side) -> Option<Price> {
        self.side(market, side).first_key_value().map(|(&key, _)| Price(rank(side, key)))
    }

    /// Puts the order last at its price.
    #[inline]
    pub fn add(&mut self, orders: &mut Table<Resting>, slot: Slot) {
        let order = orders[slot];
        self.change(&order, |level| {
            level.lots += u64::from(order.remaining.0);
            level.orders.insert(orders, level.orders.last(), slot);
        });
    }

    #[inline]
    pub fn remove(&mut self, orders: &mut Table<Resting>, order: &Resting) {
        self.change(order, |level| {
            level.lots -= u64::from(order.remaining.0);
            level.orders.unlink(orders, order);
        });
    }

    pub fn reduce(&mut self, order: &Resting, by: Size) {
        self.change(order, |level| level.lots -= u64::from(by.0));
    }

    #[inline(always)]
    fn change(&mut self, order: &Resting, change: impl FnOnce(&mut Level)) {
        let side = &mut self.levels[usize::from(order.market.0)][order.side as usize];
        let mut entry = match side.entry(rank(order.side, order.price.0)) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry(Level::default()),
        };
        let level = entry.get_mut();
        change(level);
        if !level.changed {
            level.changed = true;
            self.changed.push((order.market, order.side, order.price));
        }
        if level.lots == 0 {
            entry.remove();
        }
    }

    /// A record for each level that was touched since the last call, by market, side and price.
    pub fn take_changes(&mut self) -> impl Iterator<Item = Record> {
        self.changed.sort_unstable_by_key(|&(market, side, price)| {
            u64::from(market.0) << 33 | (side as u64) << 32 | u64::from(price.0)
        });
        self.changed.dedup();
        self.changed.drain(..).map(|(market, side, price)| {
            let level = self.levels[usize::from(market.0)][side as usize].get_mut(&rank(side, price.0));
            let size = level.map_or(0, |level| {
                level.changed = false;
                level.lots
            });
            Record::Level { market, side, price, size }
        })
    }

    #[inline(always)]
    fn side(&self, market: MarketId, side: Side) -> &BTreeMap<u32, Level> {
        &self.levels[usize::from(market.0)][side as usize]
    }
}
