//! What a wave's orders have taken since it was vetted: margin, room in positions, and the space between bids and asks.
//!
//! Nothing is given back for an order that leaves, which can only send a later one through the full rules.

use tidewater_types::{MarketId, Order, Price, Side};

use super::vet::Vetted;
use crate::books::{Books, OrderRows, Part};
use crate::limits::sized;
use crate::markets::reaches;
use crate::store::{NONE, Slot};

const CELLS: usize = sized(4096, 4);

/// One market's book.
#[derive(Clone, Default)]
struct Fronts {
    /// By side: the best price that an order of the wave has rested at, and where that order was.
    best: [Option<(Price, Slot)>; 2],
    /// Those count the older orders too.
    is_whole: bool,
}

#[derive(Default)]
pub struct Since {
    /// Accounts that share a cell have their parts added up, which seldom makes a whole.
    taken: Vec<Part>,
    /// By market: where it is in `fronts`. Those that the wave has yet to touch share the first, which stays blank.
    places: Vec<u16>,
    fronts: Vec<Fronts>,
}

impl Since {
    /// For a new wave.
    pub fn begin(&mut self, markets: usize) {
        let Self { taken, places, fronts } = self;
        taken.clear();
        taken.resize(CELLS, Part::default());
        places.clear();
        places.resize(markets, 0);
        fronts.resize(1, Fronts::default());
    }

    #[inline(always)]
    fn fronts(&self, market: MarketId) -> &Fronts {
        &self.fronts[usize::from(self.places[usize::from(market.0)])]
    }

    #[inline(always)]
    fn fronts_mut(&mut self, market: MarketId) -> &mut Fronts {
        let place = &mut self.places[usize::from(market.0)];
        if *place == 0 {
            *place = self.fronts.len() as u16;
            self.fronts.push(Fronts::default());
        }
        &mut self.fronts[usize::from(*place)]
    }

    /// Counts a post-only order as resting, and says whether it then passes every check but that against the book.
    #[inline(always)]
    pub fn take_room(&mut self, entry: &Vetted) -> bool {
        let taken = &mut self.taken[entry.plain.order().account.0 as usize % CELLS];
        *taken = taken.plus(entry.part);
        *taken <= Part::WHOLE
    }

    /// Whether an order that has room is sure to meet no other.
    #[inline(always)]
    pub fn is_clear(&self, entry: &Vetted) -> bool {
        let Order { market, side, price, .. } = entry.plain.order();
        let Fronts { best, is_whole } = self.fronts(market);
        (entry.obstacle == NONE || *is_whole)
            && !best[side.opposite() as usize].is_some_and(|(best, _)| reaches(side, price, best))
    }

    /// Whether it is sure to meet one.
    pub fn is_blocked(&self, entry: &Vetted, replaced: Slot, rows: &OrderRows) -> bool {
        let Order { market, side, price, .. } = entry.plain.order();
        let best = self.fronts(market).best[side.opposite() as usize];
        let slots = best.map(|it| it.1).into_iter().chain([entry.obstacle]);
        // The order that it replaces leaves first.
        let mut orders = slots.filter(|&slot| slot != replaced).filter_map(|slot| rows.alive(slot));
        orders.any(|it| it.market == market && it.side != side && reaches(side, price, it.price))
    }

    #[inline(always)]
    pub fn note_resting(&mut self, &Order { market, side, price, .. }: &Order, slot: Slot) {
        let best = &mut self.fronts_mut(market).best[side as usize];
        if best.is_none_or(|(best, _)| reaches(side, price, best)) {
            *best = Some((price, slot));
        }
    }

    /// Call for each entry that has gone the long way.
    pub fn follow_full_rules(&mut self, entry: &Vetted, books: &Books) {
        if entry.is_authorised {
            self.take_room(entry);
            let market = entry.plain.order().market;
            let best = [Side::Buy, Side::Sell].map(|side| books.front(market, side));
            *self.fronts_mut(market) = Fronts { best, is_whole: true };
        }
    }
}
