//! Open positions in the orders that liquidation needs them in, so that it never scans accounts.

use std::cmp::Reverse;

use tidewater_types::{AccountId, MarketId, Side};

use crate::account::Position;
use crate::market::Market;
use crate::store::{Heap, Places, Slot};

/// The positions held on one side of one market.
#[derive(Default)]
struct Holders {
    by_trigger: Heap<Reverse<(i128, AccountId)>>,
    /// By cost per lot, which is negative for shorts: the most profitable come first.
    by_entry: Heap<(i64, AccountId)>,
    lots: u64,
}

#[derive(Default)]
pub struct Watch {
    markets: Vec<[Holders; 2]>,
    /// By position.
    trigger_places: Places,
    entry_places: Places,
}

impl Watch {
    pub fn add_market(&mut self) {
        self.markets.push(Default::default());
    }

    /// Follows a change in one position.
    pub fn update(&mut self, market: &Market, slot: Slot, before: &Position, after: &Position) {
        let sides = &mut self.markets[usize::from(market.id.0)];
        let turned = before.side() != after.side();
        if let Some(side) = before.side() {
            let holders = &mut sides[side as usize];
            if turned || !after.watched {
                holders.by_trigger.remove(&mut self.trigger_places, slot);
            }
            if turned {
                holders.by_entry.remove(&mut self.entry_places, slot);
            }
        }
        if let Some(side) = after.side() {
            let holders = &mut sides[side as usize];
            if after.watched && (turned || !before.watched || before.trigger != after.trigger) {
                holders.by_trigger.set(
                    &mut self.trigger_places,
                    slot,
                    Reverse((after.trigger, after.account)),
                );
            }
            if (before.lots, before.cost) != (after.lots, after.cost) {
                let ticks = after.cost / (i128::from(after.lots.abs()) * i128::from(market.tick_value));
                holders.by_entry.set(&mut self.entry_places, slot, (ticks as i64, after.account));
            }
        }
        let longs = &mut sides[Side::Buy as usize].lots;
        *longs = *longs - before.lots.max(0) as u64 + after.lots.max(0) as u64;
    }

    pub fn prefetch(&self, position: Slot) {
        self.trigger_places.prefetch(position);
        self.entry_places.prefetch(position);
    }

    pub fn open_interest(&self, market: MarketId) -> u64 {
        self.holders(market, Side::Buy).lots
    }

    /// An account whose trigger on `side` the market has passed: the one that it passed first.
    pub fn triggered(&self, market: &Market, side: Side) -> Option<AccountId> {
        let Reverse((trigger, account)) = self.holders(market.id, side).by_trigger.least()?;
        (market.health(side) < trigger).then_some(account)
    }

    /// The holder on `side` with the best entry price, in whole ticks; the lowest account of equals.
    pub fn most_profitable(&self, market: MarketId, side: Side) -> Option<AccountId> {
        self.holders(market, side).by_entry.least().map(|(_, account)| account)
    }

    fn holders(&self, market: MarketId, side: Side) -> &Holders {
        &self.markets[usize::from(market.0)][side as usize]
    }
}
