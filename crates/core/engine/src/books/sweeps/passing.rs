//! Dead and expired orders that an order passes on the book.
//!
//! They leave the book, so that no order reads them again and the public depth is never crossed. Their rows and their
//! records wait for the slices, since those are nearly all of the work. Every pass starts at the front of a book, so
//! how far it got is all that the state needs.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{MarketId, Price, Side};

use crate::books::Trading;
use crate::books::levels::rank;
use crate::books::order::Resting;
use crate::books::ticks::Priority;
use crate::store::{Keyed, Slot};

pub type Book = (MarketId, Side);
/// Where an order is in its book. The least is at the front.
pub type Place = (u32, Priority);

pub fn place(order: &Resting) -> Place {
    (rank(order.side, order.price.0), order.priority)
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Passed {
    /// It is the number of the oldest sweep.
    pub(super) sweeps_ended: u64,
    /// The dead of this sweep and of all older ones have left this book, as far as this place.
    reached: BTreeMap<(u64, Book), Place>,
}

impl Passed {
    pub(super) fn end_oldest_sweep(&mut self) {
        self.sweeps_ended += 1;
        while self.reached.first_key_value().is_some_and(|(&(number, _), _)| number < self.sweeps_ended) {
            self.reached.pop_first();
        }
    }
}

impl Trading<'_> {
    #[inline(always)]
    pub(in crate::books) fn any_passable(&self) -> bool {
        self.any_ended() || self.books.expiries.any_overdue()
    }

    #[inline(always)]
    pub(in crate::books) fn is_passable(&self, order: &Resting) -> bool {
        self.is_ended(order) || self.books.expiries.is_overdue(order)
    }

    /// Passes the orders that have ended at the front of one side of a book, as far as `limit`.
    pub(in crate::books) fn pass_front(&mut self, book: Book, limit: Price) {
        while let Some((_, level)) = self.books.levels.next_level(&mut self.books.orders, book, None, limit) {
            let orders = self.books.levels.in_turn(&self.books.orders, level, true);
            let ended: Vec<Slot> =
                orders.take_while(|&slot| self.is_passable(&self.books.orders[slot])).collect();
            if ended.is_empty() {
                return;
            }
            self.pass(ended);
        }
    }

    /// `ended` are all the orders that have ended from the front of one book to the last of them, in turn.
    pub(in crate::books) fn pass(&mut self, ended: Vec<Slot>) {
        let Some(last) = ended.last().map(|&slot| self.books.orders[slot]) else { return };
        let mut overdue = Vec::new();
        for slot in ended {
            if self.access.any_overdue() && !self.books.is_dead(&self.books.orders[slot]) {
                overdue.push(self.books.orders[slot].id());
            } else {
                self.take_off_book(slot);
            }
        }
        for id in overdue {
            // That removes it, unless its sweep is large.
            self.fire_timers_of(id);
            self.books.orders.find(id).into_iter().for_each(|slot| self.take_off_book(slot));
        }
        self.books.expiries.note_pass(&last);
        if let Some(number) = self.books.sweeps.newest_number() {
            let reached =
                self.books.sweeps.passed.reached.entry((number, (last.market, last.side))).or_default();
            *reached = place(&last).max(*reached);
        }
    }

    #[inline]
    fn take_off_book(&mut self, slot: Slot) {
        self.books.levels.remove(&self.books.orders[slot]);
        self.books.orders.derived_mut(slot).leave_book();
    }

    /// For a restore, which puts every order on its book.
    pub(in crate::books) fn pass_again(&mut self) {
        self.derive_passed_expiries().into_iter().for_each(|slot| self.take_off_book(slot));
        // For each book, the newest sweeps first, and only those that reached further than any newer one.
        let mut books = BTreeMap::<Book, Vec<(u64, Place)>>::new();
        for (&(number, book), &reached) in self.books.sweeps.passed.reached.iter().rev() {
            let steps = books.entry(book).or_default();
            if steps.last().is_none_or(|&(_, newer)| newer < reached) {
                steps.push((number, reached));
            }
        }
        for ((market, side), steps) in books {
            let furthest = steps[steps.len() - 1].1.0;
            let levels =
                self.books.levels.levels(market, side).take_while(|it| rank(side, it.0.0) <= furthest);
            let was_passed = |&slot: &Slot| {
                let order = &self.books.orders[slot];
                let newest = steps.get(steps.partition_point(|&(_, reached)| reached < place(order)));
                newest
                    .zip(self.books.order_groups.slab[order.order_group()].swept_by())
                    .is_some_and(|(step, killer)| killer <= step.0)
            };
            let passed: Vec<Slot> =
                levels.flat_map(|(_, level)| self.books.levels.orders_at(level)).filter(was_passed).collect();
            passed.into_iter().for_each(|slot| self.take_off_book(slot));
        }
    }
}
