//! Sweeps: cancel-alls, revocations, expiries, dead-man switches and all else that ends a whole scope of orders.
//!
//! A small sweep removes its orders at once. A large one only notes its scope and a [`Cut`](super::ticks::Cut) through
//! the priorities, which makes all that rested there *dead*. None of them fills, turns an order away or holds margin.
//! Seals [clear](clearing) them in slices, and an order that meets them on the book [passes](passing) them.
//!
//! Sweeps may share orders. Each order belongs to the first that killed it, and no later one reads it. A sweep that is
//! narrowed, to a market or to one sender on one account, or that shares orders with another, reads a count for each
//! combination of account, sender and market in it.

mod clearing;
mod passing;
mod pending;

use tidewater_types::block::Removal;

pub use self::pending::Sweeps;
use self::pending::{Sweep, SweepId};
use super::order::{ListEnds, OrderId, Resting};
use super::order_index::ListId;
use super::{Books, Trading};
use crate::limits::{CLEARING_MS, ORDERS_PER_SEARCH_STEP, sized};
use crate::pipeline::pipeline;
use crate::scope::Scope;
use crate::store::{Keyed, Slot, note_reads};

/// Order lists whose orders are loaded together.
const WINDOW: usize = sized(32, 2);

impl Trading<'_> {
    /// Ends every order that rests in `scope`, and returns how many were alive.
    pub fn sweep_all(&mut self, scope: Scope, cause: Removal) -> usize {
        if !matches!(cause, Removal::DeadMan | Removal::GrantExpired) {
            self.fire_overdue_in(scope);
        }
        self.block.meter.steps += self.books.search_steps(scope);
        let small = self.books.pace.small_sweep;
        if self.books.most_in(scope) > small {
            if self.books.sweeps.by_scope.contains_key(&scope) {
                return self.sweep_again(scope, cause);
            }
            let orders = self.count(scope);
            if orders > small {
                let alive = if self.overlapping(scope).is_empty() { orders } else { self.count_alive(scope) };
                self.begin_sweep(scope, cause, alive, orders);
                return alive as usize;
            }
        }
        let mut slots = Vec::new();
        for window in self.books.lists.in_scope(scope).chunks(WINDOW) {
            self.books.prefetch_lists(window);
            slots.extend(window.iter().flat_map(|&list| self.books.rows_loaded_ahead(list)));
        }
        self.remove_rows(&slots, cause)
    }

    /// Its record says that `shown` removals are pending in the scope.
    fn begin_sweep(&mut self, scope: Scope, cause: Removal, alive: u32, shown: u32) -> SweepId {
        let sweep = Sweep {
            scope,
            cause,
            cut: self.books.ticks.cut(),
            pending: alive,
            left_ms: CLEARING_MS,
            number: 0,
        };
        self.block.record(&sweep.record(shown));
        self.books.sweeps.later.insert(scope, Default::default());
        self.books.sweeps.insert(sweep)
    }

    /// Ends what has come to rest in a scope whose last sweep has not ended.
    fn sweep_again(&mut self, scope: Scope, cause: Removal) -> usize {
        let mut alive: Vec<Slot> = match self.books.sweeps.later.get(&scope) {
            Some(later) => later.iter().filter_map(|&(list, id)| self.books.find_alive(list, id)).collect(),
            None => {
                self.books.lists.in_scope(scope).into_iter().flat_map(|it| self.books.alive_in(it)).collect()
            }
        };
        let (list_of, count) = (|slot: Slot| self.books.orders[slot].list(), alive.len() as u32);
        if count <= self.books.pace.small_sweep {
            alive.sort_by_key(|&slot| {
                (self.books.lists.slab[list_of(slot)].id(), self.books.orders[slot].key)
            });
            self.books.sweeps.later.insert(scope, Default::default());
            return self.remove_rows(&alive, cause);
        }
        let lists = alive.into_iter().map(list_of);
        let lists = lists.map(|list| (self.books.lists.slab[list].id(), list)).collect();
        let sweep = self.begin_sweep(scope, cause, count, self.books.sweeps.pending_of(scope) + count);
        self.books.sweeps.unvisited.insert(sweep, lists);
        count as usize
    }

    fn count_alive(&mut self, scope: Scope) -> u32 {
        let lists = self.books.lists.in_scope(scope);
        let alive = |list: Slot| match self.books.sweeps.covering(self.books.lists.slab[list].id()).count() {
            0 => self.exact_len(list),
            _ => self.books.alive_in(list).len() as u32,
        };
        lists.into_iter().map(alive).sum()
    }

    /// So that no later sweep meets it. An account with too many tombstones has reclaimed it already.
    #[inline(always)]
    fn forget_tombstone(&mut self, slot: Slot) {
        if self.books.orders.get(slot).is_some() {
            self.detach(slot);
        }
    }

    /// Returns how many were alive.
    fn remove_rows(&mut self, slots: &[Slot], cause: Removal) -> usize {
        let mut removed = 0;
        pipeline(self, slots, |trading, _, &slot, _| {
            if trading.books.orders.get(slot).is_some_and(|order| !order.is_tombstone()) {
                removed += usize::from(trading.remove(trading.books.orders[slot].id(), cause));
            }
            trading.forget_tombstone(slot);
        });
        removed
    }

    /// The large sweeps that share an order with `scope`, oldest first.
    fn overlapping(&mut self, scope: Scope) -> Vec<SweepId> {
        let mut others: Vec<Scope> = if self.books.lists.scopes.most_in(scope)
            < self.books.sweeps.by_scope.len()
        {
            let lists = self.books.lists.scopes.in_scope(scope).into_iter();
            let sweeps = lists.flat_map(|list| self.books.sweeps.covering(self.books.lists.slab[list].id()));
            sweeps.map(|sweeps| sweeps[0].scope).collect()
        } else {
            self.books.sweeps.by_scope.keys().copied().collect()
        };
        note_reads(others.len());
        others.retain(|&other| scope.meet(other).is_some() && self.books.sweeps.pending_of(other) > 0);
        others.sort_unstable();
        others.dedup();
        others.retain(|&other| {
            scope
                .meet(other)
                .is_some_and(|both| self.books.sweeps.pending_of(both) > 0 || self.count(both) > 0)
        });
        let sweeps = others.iter().flat_map(|other| &self.books.sweeps.by_scope[other]);
        let mut sweeps: Vec<SweepId> = sweeps.map(Sweep::id).collect();
        sweeps.sort_unstable();
        sweeps
    }

    /// The orders in `scope`, dead or alive. It reads none of the dead.
    fn count(&mut self, scope: Scope) -> u32 {
        let most = self.books.most_in(scope);
        if most == 0 || scope.is_whole() {
            return most;
        }
        self.books.lists.scopes.in_scope(scope).into_iter().map(|list| self.exact_len(list)).sum()
    }

    /// Without tombstones.
    fn exact_len(&mut self, list: Slot) -> u32 {
        self.reclaim_all(self.books.lists.slab[list].account);
        let len = self.books.lists.slab[list].len;
        if len == 0 {
            self.books.lists.scopes.remove(&mut self.books.lists.slab, list);
        }
        len
    }
}

impl Books {
    /// It reads the list's dead only after a restore.
    fn alive_in(&self, list: Slot) -> Vec<Slot> {
        let id @ (account, sender, market) = self.lists.slab[list].id();
        match Scope::around(sender, account, market).find_map(|scope| self.sweeps.later.get(&scope)) {
            Some(later) => {
                let its = later.range((id, (0, sender))..=(id, (u128::MAX, sender)));
                its.filter_map(|&(list, id)| self.find_alive(list, id)).collect()
            }
            None => {
                let is_alive = |order: &Resting| !order.is_tombstone() && !self.sweeps.is_dead(order);
                self.rows_loaded_ahead(list).filter(|&slot| is_alive(&self.orders[slot])).collect()
            }
        }
    }

    fn find_alive(&self, list: ListId, id: OrderId) -> Option<Slot> {
        let is_it = |it: &Resting| (it.account, it.sender, it.market) == list && !self.sweeps.is_dead(it);
        self.orders.find(id).filter(|&slot| is_it(&self.orders[slot]))
    }

    /// By key, with tombstones.
    pub(super) fn rows_of(&self, list: Slot) -> impl Iterator<Item = Slot> {
        ListEnds::forwards(&self.orders, self.lists.slab[list].orders.first())
    }

    /// Whether the order list holds more than tombstones. Unlike its length, that is the same on every replica.
    pub(super) fn has_orders(&self, list: Slot) -> bool {
        self.rows_of(list).any(|slot| !self.orders[slot].is_tombstone())
    }

    /// No more orders than this are in `scope`, and exactly this many if it names only a sender or an account.
    fn most_in(&self, Scope { sender, account, .. }: Scope) -> u32 {
        let sent = sender.map_or(u32::MAX, |sender| self.tombstones.sent_orders(sender));
        sent.min(account.map_or(u32::MAX, |account| self.tombstones.open_orders(account)))
    }

    /// For the orders among which those in `scope` must be picked out, less any that may be dead.
    fn search_steps(&self, scope: Scope) -> usize {
        let most = self.most_in(scope) as usize;
        if scope.is_whole() || most < ORDERS_PER_SEARCH_STEP {
            return 0;
        }
        most.saturating_sub(self.sweeps.dead_near(scope) as usize) / ORDERS_PER_SEARCH_STEP
    }
}
