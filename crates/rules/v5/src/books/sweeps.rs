//! Sweeps: cancel-alls, revocations, expiries, dead-man switches and all else that ends a whole scope of orders.
//!
//! A small sweep removes its orders at once. A large one reads no order: it kills the [stakes](super::stakes) in its
//! scope, which makes their orders *dead*. None of them fills, turns an order away or holds margin, and no later sweep
//! counts them. Commits [clear](clearing) them in slices, and an order that meets them on the book [passes](passing) them.

mod clearing;
mod passing;
mod pending;

use tidewater_types::Side;
use tidewater_types::block::Removal;

pub use self::passing::{Book, Place, place};
pub use self::pending::Sweeps;
use super::{Books, Trading};
use crate::limits::ORDERS_PER_SEARCH_STEP;
use crate::pipeline::pipeline;
use crate::scope::Scope;
use crate::store::{Keyed, Slot};

impl Trading<'_> {
    /// Ends the orders and the stops in `scope`, and returns how many were alive.
    pub fn sweep_all(&mut self, scope: Scope, cause: Removal) -> usize {
        if !matches!(cause, Removal::DeadMan | Removal::GrantExpired) {
            self.fire_overdue_in(scope);
        }
        let stops = if self.books.stops.any() { self.sweep_stops(scope, cause) } else { 0 };
        stops + self.sweep_orders(scope, cause)
    }

    fn sweep_orders(&mut self, scope: Scope, cause: Removal) -> usize {
        let most = self.books.stakes.most_in(scope) as usize;
        if most == 0 {
            return 0;
        }
        // For the orders among which those in the scope must be picked out.
        self.block.meter.steps += if scope.is_whole() { 0 } else { most / ORDERS_PER_SEARCH_STEP };
        let mut stakes = self.books.stakes.in_scope(scope);
        let spared = stakes.iter().take_while(|_| cause.spares_exits() && !self.books.exits.is_empty());
        let exits = Vec::from_iter(spared.flat_map(|&(id, _)| self.books.exits_of(id)));
        let all: u32 = stakes.iter().map(|&(_, slot)| self.books.stakes.slab[slot].len()).sum();
        let orders = all - exits.len() as u32;
        if orders > self.books.pace.small_sweep {
            let sweep = self.books.sweeps.begin(scope, cause, self.books.ticks.cut(), orders);
            self.block.record(&self.books.sweeps.record(sweep));
            self.sparing(&exits, |trading| {
                stakes.retain(|&(_, slot)| exits.is_empty() || trading.books.stakes.slab[slot].len() > 0);
                pipeline(trading, &stakes, |trading, _, &(_, stake), _| trading.kill(stake, sweep));
            });
        } else {
            stakes.sort_unstable_by_key(|&(id, _)| id);
            let mut slots = self.books.orders_by_key(&Vec::from_iter(stakes.iter().map(|it| it.1)));
            slots.retain(|&slot| exits.is_empty() || !self.books.is_exit(&self.books.orders[slot]));
            self.remove_rows(&slots, cause);
        }
        orders as usize
    }

    /// Gives a stake to the sweep with this number.
    pub(super) fn kill(&mut self, slot: Slot, sweep: u64) {
        let stake = self.books.stakes.kill(slot, sweep);
        for side in [Side::Buy, Side::Sell] {
            self.accounts.expose(self.markets, stake.position, side, -stake.lots(side));
            self.books.reduce_only.kill(stake.id(), side);
        }
        self.books.quotes.forget(stake.id());
        self.books.sweeps.add_stake(sweep, stake.id(), slot);
    }

    /// Any that is dead gets the cause of its own sweep.
    pub(super) fn remove_rows(&mut self, slots: &[Slot], cause: Removal) {
        pipeline(self, slots, |trading, _, &slot, notes| {
            let order = trading.take_alive(trading.books.orders[slot].id(), notes.named);
            order.inspect(|order| order.record_removal(trading.block, cause));
        });
    }
}

impl Books {
    /// The orders of each of these stakes in turn, by key.
    fn orders_by_key(&self, stakes: &[Slot]) -> Vec<Slot> {
        let stakes = || stakes.iter().map(|&slot| &self.stakes.slab[slot]);
        stakes().for_each(|stake| stake.orders.prefetch(Default::default()));
        let slots: Vec<Slot> = stakes().flat_map(|stake| stake.orders.iter()).collect();
        let mut keyed: Vec<_> =
            self.orders.load_each(&slots).map(|(slot, it)| (it.key.as_u128(), slot)).collect();
        let mut rest = &mut keyed[..];
        for stake in stakes() {
            let its = rest.split_off_mut(..stake.len() as usize).expect("a stake counts its orders");
            its.sort_unstable_by_key(|&(key, _)| key);
        }
        keyed.into_iter().map(|(_, slot)| slot).collect()
    }
}
