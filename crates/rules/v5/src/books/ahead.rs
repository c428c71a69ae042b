//! Books that are built ahead of the rest of an engine that is being copied, since they take longest by far.
//!
//! Until then they know nothing of sweeps or notes: every order is alive and bare.

use std::mem;

use super::Trading;
use super::order::{OrderId, Resting};
use super::prefetch::Guesses;
use super::restore::RESTORED_AT_ONCE;
use crate::pipeline::pipeline;
use crate::store::Keyed;

/// Rows that have been read, and that the books do not show yet.
#[derive(Default)]
pub struct Unplaced {
    pub gone: Vec<OrderId>,
    pub come: Vec<Resting>,
}

impl Trading<'_> {
    /// The accounts need only exist, and learn nothing but the lots that rest.
    pub fn place_ahead(&mut self) {
        self.fit_books();
        let Unplaced { gone, mut come } = mem::take(&mut self.books.unplaced);
        gone.into_iter().for_each(|id| _ = self.take_back(id));
        come.sort_unstable_by_key(|order| order.priority);
        for run in come.chunks(RESTORED_AT_ONCE) {
            pipeline(self, run, |trading, _, &order, notes| {
                trading.drop_idle_rows();
                let location = trading.open_stake(order.stake_id());
                trading.rest(Resting { location, ..order }, Guesses::of(notes).level);
            });
        }
        self.books.levels.take_changes().for_each(drop);
    }

    /// Takes back each order that may be dead, or share a stake with one that is.
    pub(super) fn unplace_swept(&mut self) {
        for scope in self.books.sweeps.scopes() {
            for (_, stake) in self.books.stakes.in_scope(scope) {
                let slots = self.books.stakes.slab[stake].orders.iter();
                for id in Vec::from_iter(slots.map(|slot| self.books.orders[slot].id())) {
                    let order = self.take_back(id);
                    self.books.unplaced.come.push(order);
                }
            }
        }
    }

    fn take_back(&mut self, id: OrderId) -> Resting {
        let (found, _) =
            self.books.orders.locate(id, self.books.orders.sight(id)).expect("the order was placed");
        self.unrest(found)
    }

    pub(super) fn fit_books(&mut self) {
        self.books.fit(self.access, self.accounts);
        self.markets.ids().skip(self.books.levels.markets()).for_each(|_| self.books.add_market());
    }
}
