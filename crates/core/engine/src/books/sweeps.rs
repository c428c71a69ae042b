//! Sweeps: cancel-alls, revocations, expiries, dead-man switches and all else that ends a whole scope of orders.
//!
//! A small sweep removes its orders at once. A large one reads no order: it kills the [order groups](super::order_groups) in its
//! scope, which makes their orders *dead*. None of them fills, turns an order away or holds margin, and no later sweep
//! counts them. Commits [clear](clearing) them in slices, and an order that meets them on the book [passes](passing) them.

mod clearing;
mod passing;
mod pending;

use tidewater_types::Side;
use tidewater_types::block::Removal;

pub use self::passing::{Book, Place, place};
pub use self::pending::Sweeps;
use super::{Books, Resting, Trading};
use crate::limits::ORDERS_PER_SEARCH_STEP;
use crate::pipeline::pipeline;
use crate::scope::Scope;
use crate::store::{Keyed, Slot, pair};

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
        let most = self.books.order_groups.most_in(scope) as usize;
        if most == 0 {
            return 0;
        }
        // For the orders among which those in the scope must be picked out.
        self.block.meter.steps += if scope.is_whole() { 0 } else { most / ORDERS_PER_SEARCH_STEP };
        let mut order_groups = self.order_groups_in(scope);
        let spared = order_groups.iter().take_while(|_| cause.spares_exits() && !self.books.exits.is_empty());
        let exits = Vec::from_iter(spared.flat_map(|&(id, _)| self.books.exits_of(id)));
        let all: u32 = order_groups.iter().map(|&(_, slot)| self.books.len_of_order_group(slot)).sum();
        let orders = all - exits.len() as u32;
        if orders > self.books.pace.small_sweep {
            let sweep = self.books.sweeps.begin(scope, cause, self.books.ticks.cut(), orders);
            self.block.record(&self.books.sweeps.record(sweep));
            self.sparing(&exits, |trading| {
                order_groups
                    .retain(|&(_, slot)| exits.is_empty() || trading.books.len_of_order_group(slot) > 0);
                pipeline(trading, &order_groups, |trading, _, &(_, order_group), _| {
                    trading.kill(order_group, sweep)
                });
            });
        } else {
            let mut slots = self.books.orders_in(&Vec::from_iter(order_groups.iter().map(|it| it.1)));
            self.books.sort_for_removal(&mut slots);
            slots.retain(|&slot| exits.is_empty() || !self.books.is_exit(&self.books.orders[slot]));
            self.remove_rows(&slots, cause);
        }
        orders as usize
    }

    /// Gives an order group to the sweep with this number.
    pub(super) fn kill(&mut self, slot: Slot, sweep: u64) {
        let order_group = self.books.order_groups.kill(slot, sweep);
        for side in [Side::Buy, Side::Sell].into_iter().filter(|_| !order_group.is_of_basket()) {
            self.accounts.expose(self.markets, order_group.position, side, -order_group.lots(side));
            self.books.reduce_only.kill(order_group.id(), side);
        }
        self.books.quotes.forget(order_group.id());
        self.books.sweeps.add_order_group(sweep, order_group.id(), slot);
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
    fn len_of_order_group(&self, slot: Slot) -> u32 {
        self.order_groups.len_of(&self.order_groups.slab[slot])
    }

    /// In no order.
    fn orders_in(&self, order_groups: &[Slot]) -> Vec<Slot> {
        let order_groups = || order_groups.iter().map(|&slot| &self.order_groups.slab[slot]);
        order_groups().for_each(|order_group| order_group.prefetch(Default::default()));
        order_groups().flat_map(|order_group| self.order_groups.orders_in(order_group)).collect()
    }

    /// By account, sender, market and key.
    fn sort_for_removal(&self, slots: &mut Vec<Slot>) {
        // Of the key this has only the time, so that it is one number, which compares with no branch.
        let rank = |(slot, order): (Slot, &Resting)| {
            let (account, sender, market) = order.order_group_id();
            let low = u64::from(market.0) << 48 | order.key.created();
            (u128::from(pair(account.0, sender.0)) << 64 | u128::from(low), slot)
        };
        let mut ranked = Vec::from_iter(self.orders.load_each(slots).map(rank));
        ranked.sort_unstable_by_key(|&(rank, _)| rank);
        for tied in ranked.chunk_by_mut(|one, next| one.0 == next.0).filter(|it| it.len() > 1) {
            tied.sort_unstable_by_key(|&(_, slot)| self.orders[slot].key.as_u128());
        }
        *slots = ranked.into_iter().map(|(_, slot)| slot).collect();
    }
}
