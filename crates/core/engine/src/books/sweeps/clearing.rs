//! Clearing the dead, a slice at each commit.
//!
//! Each commit clears as many as it must to finish every sweep within 1.75 s, and a seal makes its block's up to 4,096.
//! Millions that were left to the seals would stop the cancels for 100 ms at a time (`journal/the-first-second.md`).

use crate::books::order_groups::{ALL_MARKETS, OrderGroupId};
use crate::books::{Books, Resting, Trading};
use crate::limits::{CLEARED_PER_BLOCK, CLEARING_MS, sized};
use crate::store::{Keyed, Sighting, Slot};

/// Order groups whose orders are loaded together, unless fewer have so many orders.
const WINDOW: usize = sized(64, 2);
const WINDOW_ORDERS: u32 = sized(2_048, 3) as u32;
/// So many rows stay in a core's own cache from when they are found until they are removed.
const CLEARED_TOGETHER: usize = sized(512, 2);
const BURIED_TOGETHER: usize = sized(128, 2);
/// The most that one gap between commits counts towards [`CLEARING_MS`], so that an outage ends in no long seal.
const LONGEST_STEP_MS: u64 = 250;
// The last step may pass the end by its whole length, and 2 s are promised.
const _: () = assert!(CLEARING_MS + LONGEST_STEP_MS <= 2_000);

/// Order groups are cleared in order of this. A basket's comes before the others of its account and sender.
fn turn((account, sender, market): OrderGroupId) -> impl Ord + Copy {
    (account, sender, (market != ALL_MARKETS).then_some(market))
}

impl Trading<'_> {
    /// Call as the clock moves on. Clears as many as keeps every sweep in time, the most urgent first.
    pub fn clear_due(&mut self, step_ms: u64) {
        let (step_ms, mut pending, mut due) = (step_ms.min(LONGEST_STEP_MS), 0, 0);
        for sweep in &mut self.books.sweeps.all {
            pending += u64::from(sweep.pending);
            due = due.max((pending * step_ms.min(sweep.left_ms)).div_ceil(sweep.left_ms) as usize);
            sweep.left_ms = sweep.left_ms.saturating_sub(step_ms).max(1);
        }
        if due > 0 {
            self.books.sweeps.cleared += due;
            self.clear(due);
            self.block.catch_up();
        }
    }

    /// Call at a seal. Small sweeps then end sooner than they must.
    pub(in crate::books) fn clear_slice(&mut self) {
        let cleared = std::mem::take(&mut self.books.sweeps.cleared);
        self.clear(CLEARED_PER_BLOCK.saturating_sub(cleared));
    }

    /// Clears up to `most` of the dead: by sweep, account, sender, market and key.
    fn clear(&mut self, mut most: usize) {
        while let Some(oldest) = self.books.sweeps.all.front() {
            if oldest.pending == 0 {
                self.books.sweeps.end_oldest().inspect(|record| self.block.record(record));
                continue;
            }
            let count @ 1.. = most.min(oldest.pending as usize).min(CLEARED_TOGETHER) else { return };
            let dead = self.books.next_dead(count);
            dead.chunks(BURIED_TOGETHER).for_each(|dead| self.bury_oldest(dead));
            most -= count;
        }
    }

    /// Takes a dead order off the books, and records that.
    #[inline(never)]
    pub(in crate::books) fn bury(&mut self, found: Sighting) {
        let order = &self.books.orders.remove_found(found);
        let sweep = self.books.order_groups.slab[order.order_group()].swept_by().expect("the order is dead");
        self.books.levels.remove(order);
        self.books.release_dead(order, found.slot);
        order.record_removal(self.block, self.books.sweeps.count_cleared(sweep, 1));
        self.block.meter.note_cleared(1);
    }

    /// Does the same for some of the oldest sweep's dead, one table after another. Their rows have just been read.
    #[inline(never)]
    fn bury_oldest(&mut self, slots: &[Slot]) {
        let (books, mut dead) = (&mut *self.books, [(Sighting::NONE, None); BURIED_TOGETHER]);
        for (&slot, (found, order)) in slots.iter().zip(&mut dead) {
            *found = Sighting { slot, ..books.orders.sight(books.orders[slot].id()) };
            books.orders.lift(slot, order);
        }
        let dead =
            dead[..slots.len()].iter().map(|(found, it)| (*found, it.as_ref().expect("it has been lifted")));
        dead.clone().for_each(|(found, _)| books.prefetch_name(found.hash));
        for step in 0..2 {
            dead.clone().for_each(|(_, order)| _ = books.prefetch_removal(self.accounts, order, step));
        }
        books.orders.forget_lifted(dead.clone());
        dead.clone().for_each(|(_, order)| books.levels.remove(order));
        dead.clone().for_each(|(found, order)| books.release_dead(order, found.slot));
        let cause = books.sweeps.count_cleared(books.sweeps.passed.sweeps_ended, slots.len() as u32);
        dead.for_each(|(_, order)| order.record_removal(self.block, cause));
        self.block.meter.note_cleared(slots.len() as u32);
    }
}

impl Books {
    /// Undoes all that a dead order had beside its row and its level.
    #[inline(always)]
    fn release_dead(&mut self, order: &Resting, slot: Slot) {
        self.drop_notes(order);
        self.order_groups.remove_dead(order);
        if order.reduce_only {
            self.reduce_only.forget(order, slot);
        }
    }

    /// The next of the oldest sweep's dead. It must have so many.
    fn next_dead(&mut self, count: usize) -> Vec<Slot> {
        let (sweep, mut remains) =
            (self.sweeps.passed.sweeps_ended, std::mem::take(&mut self.sweeps.remains[0]));
        if !std::mem::replace(&mut remains.is_sorted, true) {
            remains.order_groups.make_contiguous().sort_unstable_by_key(|&(id, _)| turn(id));
        }
        let is_its = |order_group: Slot| {
            self.order_groups.slab.get(order_group).is_some_and(|it| it.swept_by() == Some(sweep))
        };
        let is_its_order = |slot| self.orders.get(slot).is_some_and(|order| is_its(order.order_group()));
        let mut dead = Vec::with_capacity(count);
        while dead.len() < count {
            if let next @ 1.. = remains.orders.len().min(count - dead.len()) {
                remains.orders.range(..next).for_each(|&slot| self.orders.prefetch_row(slot));
                dead.extend(remains.orders.drain(..next).filter(|&slot| is_its_order(slot)));
                continue;
            }
            assert!(!remains.order_groups.is_empty(), "a sweep's order groups hold all its dead");
            let window = || remains.order_groups.iter().take(WINDOW).map(|&(_, slot)| slot);
            window().for_each(|slot| self.order_groups.slab.prefetch_row(slot));
            let of_baskets =
                window().filter_map(|slot| self.order_groups.slab.get(slot)).filter(|it| it.is_of_basket());
            of_baskets.for_each(|order_group| self.order_groups.baskets.prefetch_row(order_group.position));
            let (mut order_groups, mut orders) = (Vec::new(), 0);
            while order_groups.len() < WINDOW
                && orders < WINDOW_ORDERS
                && let Some((_, slot)) = remains.order_groups.pop_front()
            {
                if is_its(slot) {
                    order_groups.push(slot);
                    orders += self.len_of_order_group(slot);
                }
            }
            let mut slots = self.orders_in(&order_groups);
            slots.extend(remains.later.drain(..).filter(|&slot| is_its_order(slot)));
            self.sort_for_removal(&mut slots);
            // A basket's orders take their turns among those of the order groups that follow it.
            let next = remains.order_groups.front().map(|&(id, _)| turn(id));
            let is_due =
                |&slot: &Slot| next.is_none_or(|next| turn(self.orders[slot].order_group_id()) < next);
            remains.later = slots.split_off(slots.partition_point(is_due));
            remains.orders = slots.into();
            self.order_groups.prefetch_closing(&order_groups);
        }
        self.sweeps.remains[0] = remains;
        dead
    }
}
