//! What a wave's orders have taken since it was vetted: margin, room in positions, and the space between bids and asks.
//!
//! Nothing is given back for an order that leaves, which can only send a later one through the full rules.

use std::hint::select_unpredictable;

use tidewater_types::{Order, Price, Side};

use super::vet::Vetted;
use crate::books::{Books, OrderRows, Part};
use crate::limits::sized;
use crate::markets::reaches;
use crate::store::{NONE, Slot};

const CELLS: usize = sized(4096, 4);

/// The best order that has rested on one side of a book.
#[derive(Clone, Copy, Default)]
struct Front {
    /// See [`merit`]. It is 0 if there is no order.
    merit: u32,
    /// Where the order was.
    slot: Slot,
}

/// It is the greater, the better the price is for its side. No order that rests has a price of 0, or this.
#[inline(always)]
fn merit(side: Side, Price(price): Price) -> u32 {
    select_unpredictable(side == Side::Buy, price, price.wrapping_neg())
}

#[derive(Default)]
pub struct Since {
    /// Accounts that share a cell have their parts added up, which seldom makes a whole.
    taken: Vec<Part>,
    /// Of the wave's orders, by market and side.
    fronts: Vec<[Front; 2]>,
    /// By market: those count the older orders too.
    is_whole: Vec<bool>,
}

fn blank<T: Clone + Default>(list: &mut Vec<T>, len: usize) {
    list.clear();
    list.resize(len, T::default());
}

impl Since {
    /// For a new wave.
    pub fn begin(&mut self, markets: usize) {
        blank(&mut self.taken, CELLS);
        blank(&mut self.fronts, markets);
        blank(&mut self.is_whole, markets);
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
        let (market, other) = (usize::from(market.0), side.opposite());
        (entry.obstacle == NONE || self.is_whole[market])
            && self.fronts[market][other as usize].merit < merit(other, price)
    }

    /// Whether it is sure to meet one.
    pub fn is_blocked(&self, entry: &Vetted, replaced: Slot, rows: &OrderRows) -> bool {
        let Order { market, side, price, .. } = entry.plain.order();
        let slots =
            [self.fronts[usize::from(market.0)][side.opposite() as usize].slot, entry.obstacle].into_iter();
        // The order that it replaces leaves first.
        let mut orders = slots.filter(|&slot| slot != replaced).filter_map(|slot| rows.alive(slot));
        orders.any(|it| it.market == market && it.side != side && reaches(side, price, it.price))
    }

    #[inline(always)]
    pub fn note_resting(&mut self, &Order { market, side, price, .. }: &Order, slot: Slot) {
        let (best, new) = (
            &mut self.fronts[usize::from(market.0)][side as usize],
            Front { merit: merit(side, price), slot },
        );
        *best = select_unpredictable(new.merit >= best.merit, new, *best);
    }

    /// Call for each entry that has gone the long way.
    pub fn follow_full_rules(&mut self, entry: &Vetted, books: &Books) {
        if entry.is_authorised {
            self.take_room(entry);
            let market = entry.plain.order().market;
            self.is_whole[usize::from(market.0)] = true;
            self.fronts[usize::from(market.0)] = [Side::Buy, Side::Sell].map(|side| {
                let best =
                    books.front(market, side).map(|(price, slot)| Front { merit: merit(side, price), slot });
                best.unwrap_or_default()
            });
        }
    }
}
