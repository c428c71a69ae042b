//! Sweeps: cancel-alls, revocations, expiries, dead-man switches and all else that ends a whole scope of orders.
//!
//! A small sweep removes its orders at once. A large one only notes its scope and a [`Cut`](crate::ticks::Cut) through
//! the priorities, which makes all that rested there *dead*. None of them fills, turns an order away or holds margin.
//! Seals [clear](clearing) them in slices, and an order that meets them on the book [passes](passing) them.
//!
//! Sweeps may share orders. Each order belongs to the first that killed it, and no later one reads it. A sweep that is
//! narrowed, to a market or to one sender on one account, or that shares orders with another, reads a count for each
//! combination of account, sender and market in it.

mod clearing;
mod passing;
mod pending;

use tidewater_types::AccountId;
use tidewater_types::block::Removal;

pub use self::passing::Passed;
use self::pending::SweepId;
pub use self::pending::{Sweep, Sweeps};
use crate::Engine;
use crate::fences::Scope;
use crate::limits::{CLEARING_MS, ORDERS_PER_SEARCH_STEP, sized};
use crate::order::{ListEnds, OrderId, Resting};
use crate::order_index::ListId;
use crate::store::{Keyed, Slot, note_reads};

/// Order lists whose orders are loaded together.
const WINDOW: usize = sized(32, 2);

impl Engine {
    /// Ends every order that rests in `scope`, and returns how many were alive.
    pub(crate) fn sweep_all(&mut self, scope: Scope, cause: Removal) -> usize {
        if !matches!(cause, Removal::DeadMan | Removal::GrantExpired) {
            self.fire_overdue_in(scope);
        }
        self.meter.steps += self.search_steps(scope);
        let small = self.pace.small_sweep;
        if self.most_in(scope) > small {
            if self.sweeps.by_scope.contains_key(&scope) {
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
        for window in self.order_index.in_scope(scope).chunks(WINDOW) {
            self.prefetch_lists(window);
            slots.extend(window.iter().flat_map(|&list| self.rows_loaded_ahead(list)));
        }
        self.remove_rows(&slots, cause)
    }

    /// Its record says that `shown` removals are pending in the scope.
    fn begin_sweep(&mut self, scope: Scope, cause: Removal, alive: u32, shown: u32) -> SweepId {
        let sweep = Sweep {
            scope,
            cause,
            cut: self.totals.ticks.cut(),
            pending: alive,
            left_ms: CLEARING_MS,
            number: 0,
        };
        self.block.record(&sweep.record(shown));
        self.sweeps.later.insert(scope, Default::default());
        self.sweeps.insert(sweep)
    }

    /// Ends what has come to rest in a scope whose last sweep has not ended.
    fn sweep_again(&mut self, scope: Scope, cause: Removal) -> usize {
        let mut alive: Vec<Slot> = match self.sweeps.later.get(&scope) {
            Some(later) => later.iter().filter_map(|&(list, id)| self.find_alive(list, id)).collect(),
            None => self.order_index.in_scope(scope).into_iter().flat_map(|it| self.alive_in(it)).collect(),
        };
        let (list_of, count) = (|slot: Slot| self.orders[slot].list(), alive.len() as u32);
        if count <= self.pace.small_sweep {
            alive.sort_by_key(|&slot| (self.order_index.slab[list_of(slot)].id(), self.orders[slot].key));
            self.sweeps.later.insert(scope, Default::default());
            return self.remove_rows(&alive, cause);
        }
        let lists = alive.into_iter().map(list_of);
        let lists = lists.map(|list| (self.order_index.slab[list].id(), list)).collect();
        let sweep = self.begin_sweep(scope, cause, count, self.sweeps.pending_of(scope) + count);
        self.sweeps.unvisited.insert(sweep, lists);
        count as usize
    }

    fn count_alive(&mut self, scope: Scope) -> u32 {
        let lists = self.order_index.in_scope(scope);
        let alive = |list: Slot| match self.sweeps.covering(self.order_index.slab[list].id()).count() {
            0 => self.exact_len(list),
            _ => self.alive_in(list).len() as u32,
        };
        lists.into_iter().map(alive).sum()
    }

    /// It reads the list's dead only after a restore.
    fn alive_in(&self, list: Slot) -> Vec<Slot> {
        let id @ (account, sender, market) = self.order_index.slab[list].id();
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

    /// So that no later sweep meets it. An account with too many tombstones has reclaimed it already.
    #[inline(always)]
    fn forget_tombstone(&mut self, slot: Slot) {
        if self.orders.get(slot).is_some() {
            self.detach(slot);
        }
    }

    /// The account's orders that have ended, in no order.
    pub(crate) fn ended_on(&self, account: AccountId) -> impl Iterator<Item = &Resting> {
        let lists = if self.any_ended() { self.order_index.of_account(account) } else { Vec::new() };
        let is_covered = move |&list: &Slot| {
            let id @ (_, sender, _) = self.order_index.slab[list].id();
            self.sweeps.covering(id).next().is_some() || self.is_overdue(account, sender)
        };
        let rows = lists.into_iter().filter(is_covered).flat_map(|list| self.rows_of(list));
        rows.map(|slot| &self.orders[slot]).filter(|order| !order.is_tombstone() && self.is_ended(order))
    }

    /// By key, with tombstones.
    pub(crate) fn rows_of(&self, list: Slot) -> impl Iterator<Item = Slot> {
        ListEnds::forwards(&self.orders, self.order_index.slab[list].orders.first())
    }

    /// Whether the order list holds more than tombstones. Unlike its length, that is the same on every replica.
    pub(crate) fn has_orders(&self, list: Slot) -> bool {
        self.rows_of(list).any(|slot| !self.orders[slot].is_tombstone())
    }

    /// Returns how many were alive.
    fn remove_rows(&mut self, slots: &[Slot], cause: Removal) -> usize {
        let mut removed = 0;
        self.pipeline(slots, |engine, _, &slot, _| {
            if engine.orders.get(slot).is_some_and(|order| !order.is_tombstone()) {
                removed += usize::from(engine.remove(engine.orders[slot].id(), cause));
            }
            engine.forget_tombstone(slot);
        });
        removed
    }

    /// The large sweeps that share an order with `scope`, oldest first.
    fn overlapping(&mut self, scope: Scope) -> Vec<SweepId> {
        let mut others: Vec<Scope> = if self.order_index.scopes.most_in(scope) < self.sweeps.by_scope.len() {
            let lists = self.order_index.scopes.in_scope(scope).into_iter();
            let sweeps = lists.flat_map(|list| self.sweeps.covering(self.order_index.slab[list].id()));
            sweeps.map(|sweeps| sweeps[0].scope).collect()
        } else {
            self.sweeps.by_scope.keys().copied().collect()
        };
        note_reads(others.len());
        others.retain(|&other| scope.meet(other).is_some() && self.sweeps.pending_of(other) > 0);
        others.sort_unstable();
        others.dedup();
        others.retain(|&other| {
            scope.meet(other).is_some_and(|both| self.sweeps.pending_of(both) > 0 || self.count(both) > 0)
        });
        let sweeps = others.iter().flat_map(|other| &self.sweeps.by_scope[other]);
        let mut sweeps: Vec<SweepId> = sweeps.map(Sweep::id).collect();
        sweeps.sort_unstable();
        sweeps
    }

    /// No more orders than this are in `scope`, and exactly this many if it names only a sender or an account.
    fn most_in(&self, Scope { sender, account, .. }: Scope) -> u32 {
        let sent = sender.map_or(u32::MAX, |sender| self.tombstones.sent_orders(sender));
        sent.min(account.map_or(u32::MAX, |account| self.tombstones.open_orders(account)))
    }

    /// For the orders among which those in `scope` must be picked out, less any that may be dead.
    pub(crate) fn search_steps(&self, scope: Scope) -> usize {
        let most = self.most_in(scope) as usize;
        if scope.is_whole() || most < ORDERS_PER_SEARCH_STEP {
            return 0;
        }
        most.saturating_sub(self.sweeps.dead_near(scope) as usize) / ORDERS_PER_SEARCH_STEP
    }

    /// The orders in `scope`, dead or alive. It reads none of the dead.
    fn count(&mut self, scope: Scope) -> u32 {
        let most = self.most_in(scope);
        if most == 0 || scope.is_whole() {
            return most;
        }
        self.order_index.scopes.in_scope(scope).into_iter().map(|list| self.exact_len(list)).sum()
    }

    /// Without tombstones.
    fn exact_len(&mut self, list: Slot) -> u32 {
        self.reclaim_all(self.order_index.slab[list].account);
        let len = self.order_index.slab[list].len;
        if len == 0 {
            self.order_index.scopes.remove(&mut self.order_index.slab, list);
        }
        len
    }
}
