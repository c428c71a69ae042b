//! Sweeps: cancel-alls, revocations, expiries, dead-man switches and all else that ends a whole scope of orders.
//!
//! A small sweep removes its orders at once. A large one only notes its scope and a [`Cut`] through the priorities,
//! which makes all that rested there *dead*. Each seal then clears a slice of the dead, and whatever meets one sooner
//! clears it first, so that none fills, turns an order away or holds margin. An order is dead by one sweep at most.
//!
//! Each seal clears 4,096 of the dead, or more if it must to finish every sweep within 1.75 s. A sweep that is
//! narrowed, to a market or to one sender on one account, reads a count for each combination of account,
//! sender and market in it. One that shares orders with another that is still being cleared removes its own
//! at once.

mod pending;

use tidewater_types::block::Removal;
use tidewater_types::seal::Rules;
use tidewater_types::{AccountId, MarketId, Price, SenderId, Side};

pub use self::pending::{Sweep, Sweeps};
use crate::Engine;
use crate::fences::Scope;
use crate::limits::{CLEARED_PER_BLOCK, CLEARING_MS, ORDERS_PER_SEARCH_STEP, SMALL_SWEEP, sized};
use crate::order::{ListEnds, Resting};
use crate::order_index::ListId;
use crate::store::{Keyed, Sighting, Slot, note_reads};

/// Order lists whose orders are loaded together.
const WINDOW: usize = sized(32, 2);
/// The most that one gap between blocks counts towards [`CLEARING_MS`], so that an outage ends in no long seal.
const LONGEST_STEP_MS: u64 = 250;
const CLEARING_MS_V2: u64 = 1_500;
// The last step may pass the end by its whole length, and 2 s are promised.
const _: () = assert!(CLEARING_MS + LONGEST_STEP_MS <= 2_000);

impl Engine {
    /// Ends every order that rests in `scope`, and returns how many were alive.
    pub(crate) fn sweep_all(&mut self, scope: Scope, cause: Removal) -> usize {
        if !matches!(cause, Removal::DeadMan | Removal::GrantExpired) {
            self.fire_overdue_in(scope);
        }
        self.meter.steps += self.search_steps(scope);
        let small = self.pace.small_sweep;
        let orders = if self.most_in(scope) > small { self.count(scope) } else { 0 };
        if orders > small && self.overlapping(scope).iter().all(|&other| other == scope) {
            let earlier = self.sweeps.by_scope.get(&scope);
            let alive = orders - earlier.map_or(0, |sweep| sweep.pending);
            if alive == 0 {
                self.sweeps.later.insert(scope, Default::default());
                return 0;
            }
            if earlier.is_none_or(|sweep| sweep.cause == cause) {
                let allowed_ms = if self.rules < Rules::V3 { CLEARING_MS_V2 } else { CLEARING_MS };
                let left_ms = earlier.map_or(allowed_ms, |sweep| sweep.left_ms);
                let sweep = Sweep { scope, cause, cut: self.totals.ticks.cut(), pending: orders, left_ms };
                self.block.record(&sweep.record());
                self.revisit_later(scope);
                self.sweeps.insert(sweep);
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

    /// The orders that came after the scope's last sweep are dead too now, so their lists must be visited again.
    fn revisit_later(&mut self, scope: Scope) {
        let later = self.sweeps.later.insert(scope, Default::default());
        if let (Some(later), Some(mut unvisited)) = (later, self.sweeps.unvisited.remove(&scope)) {
            let lists = later.into_iter().filter_map(|id| self.orders.by_id(id)).map(Resting::list);
            unvisited.extend(lists.map(|list| (self.order_index.slab[list].id(), list)));
            self.sweeps.unvisited.insert(scope, unvisited);
        }
    }

    /// If an order that has just left the book was dead, records that and says so.
    #[inline(never)]
    pub(crate) fn bury(&mut self, order: &Resting) -> bool {
        let Some(scope) = self.sweeps.killer(order) else { return false };
        self.block.removed(order, self.sweeps.by_scope[&scope].cause);
        self.count_cleared(scope, 1);
        true
    }

    /// Removes orders that one sweep is known to have killed, without looking for each order or its sweep.
    fn bury_all(&mut self, scope: Scope, dead: &[Slot]) {
        let cause = self.sweeps.by_scope[&scope].cause;
        self.pipeline(dead, |engine, _, &slot, notes| {
            let order = engine.orders[slot];
            engine.unrest(Sighting { slot, hash: notes.named.hash });
            engine.block.removed(&order, cause);
            engine.forget_tombstone(slot);
        });
        self.count_cleared(scope, dead.len() as u32);
    }

    fn count_cleared(&mut self, scope: Scope, orders: u32) {
        let sweep = self.sweeps.by_scope.get_mut(&scope).expect("it had dead orders");
        self.meter.cleared_total += u64::from(orders);
        sweep.pending -= orders;
        if sweep.pending == 0 {
            self.block.record(&sweep.record());
            self.sweeps.remove(scope);
        }
    }

    /// So that no later sweep meets it. An account with too many tombstones has reclaimed it already.
    #[inline(always)]
    fn forget_tombstone(&mut self, slot: Slot) {
        if self.orders.get(slot).is_some() {
            self.detach(slot);
        }
    }

    /// Clears a block's slice: as many as keeps every sweep in time, the most urgent first.
    pub(crate) fn clear_slice(&mut self) {
        let step_ms = self.now.saturating_sub(self.header.time).clamp(1, LONGEST_STEP_MS);
        let sweeps = self.sweeps.list();
        let (mut pending, mut budget) = (0, CLEARED_PER_BLOCK);
        for sweep in &sweeps {
            pending += u64::from(sweep.pending);
            budget = budget.max((pending * step_ms.min(sweep.left_ms)).div_ceil(sweep.left_ms) as usize);
        }
        for sweep in sweeps {
            if budget > 0 {
                budget -= self.clear(sweep.scope, None, budget);
            }
        }
        for sweep in self.sweeps.by_scope.values_mut() {
            sweep.left_ms = sweep.left_ms.saturating_sub(step_ms).max(1);
        }
    }

    /// Clears a few of the account's orders that have ended. False if it has none.
    pub(crate) fn clear_some_on(&mut self, account: AccountId) -> bool {
        if self.fire_overdue_in(Scope::of_account(account)) {
            return true;
        }
        if !self.sweeps.any() || self.sweeps.clear_accounts.contains(&account) {
            return false;
        }
        let mut sweeps = self.overlapping(Scope::of_account(account)).into_iter();
        let has_cleared = sweeps.any(|scope| self.clear(scope, Some(account), SMALL_SWEEP as usize) > 0);
        self.sweeps.clear_accounts.extend((!has_cleared).then_some(account));
        has_cleared
    }

    /// Clears a few orders, of a sweep or a timer that may have ended some of the sender's. False if there is none.
    pub(crate) fn clear_some_of(&mut self, sender: SenderId) -> bool {
        let scope = Scope::of_sender(sender);
        self.fire_overdue_in(scope)
            || self
                .overlapping(scope)
                .into_iter()
                .any(|scope| self.clear(scope, None, SMALL_SWEEP as usize) > 0)
    }

    /// Clears the orders that have ended from the front of one side of a book, as far as `limit`.
    pub(crate) fn clear_front(&mut self, book: (MarketId, Side), limit: Price) {
        while let Some((_, level)) = self.books.next_level(&mut self.orders, book, None, limit) {
            let orders = self.books.in_turn(&self.orders, level);
            let ended: Vec<Slot> = orders.take_while(|&slot| self.is_ended(&self.orders[slot])).collect();
            if ended.is_empty() {
                return;
            }
            self.remove_ended(ended);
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

    pub(crate) fn remove_dead(&mut self, slots: &[Slot]) {
        // Each gets the cause of its own sweep.
        self.remove_rows(slots, Removal::CancelAll);
    }

    /// Clears up to `most` of a sweep's dead, by account, sender, market and key, and returns how many.
    fn clear(&mut self, scope: Scope, account: Option<AccountId>, most: usize) -> usize {
        let mut unvisited = self.sweeps.unvisited.remove(&scope).unwrap_or_else(|| {
            let lists = self.order_index.in_scope(scope).into_iter();
            lists.map(|list| (self.order_index.slab[list].id(), list)).collect()
        });
        let [first, last] = account.map_or([AccountId(0), AccountId(u32::MAX)], |account| [account; 2]);
        let range = (first, SenderId(0), MarketId(0))..=(last, SenderId(u32::MAX), MarketId(u16::MAX));
        let (cut, mut dead) = (&self.sweeps.by_scope[&scope].cut, Vec::new());
        while dead.len() < most {
            let (ids, lists): (Vec<ListId>, Vec<Slot>) = unvisited.range(range.clone()).take(WINDOW).unzip();
            if ids.is_empty() {
                break;
            }
            self.prefetch_lists(&lists);
            for (id, list) in ids.into_iter().zip(lists) {
                // An order list that has lost its slot had no orders left.
                if self.order_index.slab.get(list).is_some_and(|list| list.id() == id) {
                    let is_dead = |order: &Resting| !order.is_tombstone() && cut.is_after(order.priority);
                    dead.extend(
                        self.rows_loaded_ahead(list)
                            .filter(|&slot| is_dead(&self.orders[slot]))
                            .take(most - dead.len()),
                    );
                }
                if dead.len() == most {
                    break;
                }
                unvisited.remove(&id);
            }
        }
        self.sweeps.unvisited.insert(scope, unvisited);
        self.bury_all(scope, &dead);
        dead.len()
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

    /// The scopes of the large sweeps that share an order with `scope`, in order.
    fn overlapping(&mut self, scope: Scope) -> Vec<Scope> {
        let mut others: Vec<Scope> = if self.order_index.scopes.most_in(scope) < self.sweeps.by_scope.len() {
            let lists = self.order_index.scopes.in_scope(scope).into_iter();
            let sweeps = lists.flat_map(|list| self.sweeps.covering(self.order_index.slab[list].id()));
            sweeps.map(|sweep| sweep.scope).collect()
        } else {
            self.sweeps.by_scope.keys().copied().collect()
        };
        note_reads(others.len());
        others.retain(|&other| scope.meet(other).is_some());
        others.sort_unstable();
        others.dedup();
        others.retain(|&other| scope.meet(other).is_some_and(|both| both == other || self.count(both) > 0));
        others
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
        if let Some(later) = self.sweeps.later.get_mut(&scope) {
            later.retain(|&id| self.orders.find(id).is_some());
            later.shrink_to_fit();
            return self.sweeps.by_scope[&scope].pending + later.len() as u32;
        }
        let lists = self.order_index.scopes.in_scope(scope);
        let exact = |list: Slot| {
            self.reclaim_all(self.order_index.slab[list].account);
            let len = self.order_index.slab[list].len;
            if len == 0 {
                self.order_index.scopes.remove(&mut self.order_index.slab, list);
            }
            len
        };
        lists.into_iter().map(exact).sum()
    }
}
