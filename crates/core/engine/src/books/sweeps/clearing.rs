//! Clearing the dead: a slice at each seal, and those that stand in a message's way.
//!
//! Each seal clears 4,096, or more if it must to finish every sweep within 1.75 s.

use tidewater_types::block::Removal;
use tidewater_types::{AccountId, MarketId, SenderId};

use super::WINDOW;
use super::pending::SweepId;
use crate::books::Trading;
use crate::books::order::Resting;
use crate::books::order_index::ListId;
use crate::books::prefetch::Dead;
use crate::limits::{CLEARED_PER_BLOCK, CLEARING_MS, SMALL_SWEEP, sized};
use crate::pipeline::pipeline;
use crate::scope::Scope;
use crate::store::{Keyed, Slot};

/// So many rows stay in a core's own cache from when they are found until they are removed.
const CLEARED_TOGETHER: usize = sized(4096, 2);
/// The most that one gap between blocks counts towards [`CLEARING_MS`], so that an outage ends in no long seal.
const LONGEST_STEP_MS: u64 = 250;
// The last step may pass the end by its whole length, and 2 s are promised.
const _: () = assert!(CLEARING_MS + LONGEST_STEP_MS <= 2_000);

impl Trading<'_> {
    /// Clears a block's slice: as many as keeps every sweep in time, the most urgent first.
    pub(in crate::books) fn clear_slice(&mut self) {
        let step_ms = self.now.saturating_sub(self.block.parent().time).clamp(1, LONGEST_STEP_MS);
        let sweeps = self.books.sweeps.list();
        let (mut pending, mut budget) = (0, CLEARED_PER_BLOCK);
        for sweep in &sweeps {
            pending += u64::from(sweep.pending);
            budget = budget.max((pending * step_ms.min(sweep.left_ms)).div_ceil(sweep.left_ms) as usize);
        }
        for sweep in sweeps {
            let due = budget.min(sweep.pending as usize);
            for cleared in (0..due).step_by(CLEARED_TOGETHER) {
                self.clear(sweep.id(), None, CLEARED_TOGETHER.min(due - cleared));
            }
            if due < sweep.pending as usize {
                break;
            }
            budget -= due;
            // Only now, since an older sweep may have had dead in its scope.
            self.end_sweep(sweep.scope);
            self.books.sweeps.passed.end_oldest_sweep();
        }
        for sweep in self.books.sweeps.by_scope.values_mut().flatten() {
            sweep.left_ms = sweep.left_ms.saturating_sub(step_ms).max(1);
        }
    }

    fn end_sweep(&mut self, scope: Scope) {
        if let Some(last) = self.books.sweeps.remove_oldest(scope) {
            self.block.record(&last.record(0));
        }
    }

    /// Clears a few of the account's orders that have ended. False if it has none.
    pub fn clear_some_on(&mut self, account: AccountId) -> bool {
        if self.fire_overdue_in(Scope::of_account(account)) {
            return true;
        }
        if !self.books.sweeps.any() || self.books.sweeps.clear_accounts.contains(&account) {
            return false;
        }
        let mut sweeps = self.overlapping(Scope::of_account(account)).into_iter();
        let has_cleared = sweeps.any(|id| self.clear(id, Some(account), SMALL_SWEEP as usize) > 0);
        self.books.sweeps.clear_accounts.extend((!has_cleared).then_some(account));
        has_cleared
    }

    /// Clears a few orders, of a sweep or a timer that may have ended some of the sender's. False if there is none.
    pub(in crate::books) fn clear_some_of(&mut self, sender: SenderId) -> bool {
        let scope = Scope::of_sender(sender);
        self.fire_overdue_in(scope)
            || self.overlapping(scope).into_iter().any(|id| self.clear(id, None, SMALL_SWEEP as usize) > 0)
    }

    pub(in crate::books) fn remove_dead(&mut self, slots: &[Slot]) {
        // Each gets the cause of its own sweep.
        self.remove_rows(slots, Removal::CancelAll);
    }

    /// If an order that has just been removed was dead, records that and says so.
    #[inline(never)]
    pub(in crate::books) fn bury(&mut self, order: &Resting) -> bool {
        let Some((id, cause)) = self.books.sweeps.killer(order).map(|it| (it.id(), it.cause)) else {
            return false;
        };
        order.record_removal(self.block, cause);
        self.count_cleared(id, 1);
        true
    }

    /// Removes orders that one sweep is known to have killed, without looking for each order or its sweep.
    fn bury_all(&mut self, id: SweepId, dead: &[Dead]) {
        let cause = self.books.sweeps.get(id).cause;
        pipeline(self, dead, |trading, _, &Dead(slot), _| {
            trading.books.orders[slot].record_removal(trading.block, cause);
            trading.discard(slot);
        });
        self.count_cleared(id, dead.len() as u32);
    }

    fn count_cleared(&mut self, id: SweepId, orders: u32) {
        let sweep = self.books.sweeps.get_mut(id);
        self.block.meter.note_cleared(orders);
        sweep.pending -= orders;
    }

    /// Clears up to `most` of a sweep's dead, by account, sender, market and key, and returns how many.
    fn clear(&mut self, sweep: SweepId, account: Option<AccountId>, most: usize) -> usize {
        let most = most.min(self.books.sweeps.get(sweep).pending as usize);
        if most == 0 {
            return 0;
        }
        let mut unvisited = self.books.sweeps.unvisited.remove(&sweep).unwrap_or_else(|| {
            let lists = self.books.lists.in_scope(sweep.scope).into_iter();
            lists.map(|list| (self.books.lists.slab[list].id(), list)).collect()
        });
        let [first, last] = account.map_or([AccountId(0), AccountId(u32::MAX)], |account| [account; 2]);
        let range = (first, SenderId(0), MarketId(0))..=(last, SenderId(u32::MAX), MarketId(u16::MAX));
        let (cut, mut dead) = (&self.books.sweeps.get(sweep).cut, Vec::new());
        while dead.len() < most {
            let (ids, lists): (Vec<ListId>, Vec<Slot>) = unvisited.range(range.clone()).take(WINDOW).unzip();
            if ids.is_empty() {
                break;
            }
            self.books.prefetch_lists(&lists);
            for (id, list) in ids.into_iter().zip(lists) {
                // An order list that has lost its slot had no orders left.
                if self.books.lists.slab.get(list).is_some_and(|list| list.id() == id) {
                    let is_oldest =
                        self.books.sweeps.covering(id).all(|others| others[0].number >= sweep.number);
                    let is_its = |order: &Resting| {
                        !order.is_tombstone()
                            && cut.is_after(order.priority)
                            && (is_oldest
                                || self.books.sweeps.killer(order).is_some_and(|it| it.id() == sweep))
                    };
                    let rows =
                        self.books.rows_loaded_ahead(list).filter(|&slot| is_its(&self.books.orders[slot]));
                    dead.extend(rows.take(most - dead.len()).map(Dead));
                }
                if dead.len() == most {
                    break;
                }
                unvisited.remove(&id);
            }
        }
        self.books.sweeps.unvisited.insert(sweep, unvisited);
        self.bury_all(sweep, &dead);
        dead.len()
    }
}
