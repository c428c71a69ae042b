//! Clearing the dead, a slice at each commit.
//!
//! Each commit clears as many as it must to finish every sweep within 1.75 s, and a seal makes its block's up to 4,096.
//! Millions that were left to the seals would stop the cancels for 100 ms at a time (`journal/the-first-second.md`).

use crate::books::stakes::{ALL_MARKETS, StakeId};
use crate::books::{Books, Trading};
use crate::limits::{CLEARED_PER_BLOCK, CLEARING_MS, sized};
use crate::pipeline::pipeline;
use crate::store::{Sighting, Slot};

/// Stakes whose orders are loaded together, unless fewer have so many orders.
const WINDOW: usize = sized(64, 2);
const WINDOW_ORDERS: u32 = sized(2_048, 3) as u32;
/// So many rows stay in a core's own cache from when they are found until they are removed.
const CLEARED_TOGETHER: usize = sized(512, 2);
/// The most that one gap between commits counts towards [`CLEARING_MS`], so that an outage ends in no long seal.
const LONGEST_STEP_MS: u64 = 250;
// The last step may pass the end by its whole length, and 2 s are promised.
const _: () = assert!(CLEARING_MS + LONGEST_STEP_MS <= 2_000);

/// Stakes are cleared in order of this. A basket's comes before the others of its account and sender.
fn turn((account, sender, market): StakeId) -> impl Ord + Copy {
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
            pipeline(self, &dead, |trading, _, _, notes| trading.bury(notes.named));
            most -= count;
        }
    }

    /// Takes a dead order off the books, and records that.
    #[inline(never)]
    pub(in crate::books) fn bury(&mut self, found: Sighting) {
        let order = &self.books.orders.remove_found(found);
        let sweep = self.books.stakes.slab[order.stake()].swept_by().expect("the order is dead");
        self.books.levels.remove(order);
        self.books.drop_notes(order);
        self.books.stakes.remove_dead(order);
        if order.reduce_only {
            self.books.reduce_only.forget(order, found.slot);
        }
        order.record_removal(self.block, self.books.sweeps.clear_one(sweep));
        self.block.meter.note_cleared(1);
    }
}

impl Books {
    /// The next of the oldest sweep's dead. It must have so many.
    fn next_dead(&mut self, count: usize) -> Vec<Slot> {
        let (sweep, mut remains) =
            (self.sweeps.passed.sweeps_ended, std::mem::take(&mut self.sweeps.remains[0]));
        if !std::mem::replace(&mut remains.is_sorted, true) {
            remains.stakes.make_contiguous().sort_unstable_by_key(|&(id, _)| turn(id));
        }
        let is_its = |stake: Slot| self.stakes.slab.get(stake).is_some_and(|it| it.swept_by() == Some(sweep));
        let is_its_order = |slot| self.orders.get(slot).is_some_and(|order| is_its(order.stake()));
        let mut dead = Vec::with_capacity(count);
        while dead.len() < count {
            if let Some(slot) = remains.orders.pop_front() {
                dead.extend(is_its_order(slot).then_some(slot));
                continue;
            }
            assert!(!remains.stakes.is_empty(), "a sweep's stakes hold all its dead");
            let window = || remains.stakes.iter().take(WINDOW).map(|&(_, slot)| slot);
            window().for_each(|slot| self.stakes.slab.prefetch_row(slot));
            let of_baskets =
                window().filter_map(|slot| self.stakes.slab.get(slot)).filter(|it| it.is_of_basket());
            of_baskets.for_each(|stake| self.stakes.baskets.prefetch_row(stake.position));
            let (mut stakes, mut orders) = (Vec::new(), 0);
            while stakes.len() < WINDOW
                && orders < WINDOW_ORDERS
                && let Some((_, slot)) = remains.stakes.pop_front()
            {
                if is_its(slot) {
                    stakes.push(slot);
                    orders += self.len_of_stake(slot);
                }
            }
            let mut slots = self.orders_in(&stakes);
            slots.extend(remains.later.drain(..).filter(|&slot| is_its_order(slot)));
            self.sort_for_removal(&mut slots);
            // A basket's orders take their turns among those of the stakes that follow it.
            let next = remains.stakes.front().map(|&(id, _)| turn(id));
            let is_due = |&slot: &Slot| next.is_none_or(|next| turn(self.orders[slot].stake_id()) < next);
            remains.later = slots.split_off(slots.partition_point(is_due));
            remains.orders = slots.into();
            self.stakes.prefetch_closing(&stakes);
        }
        self.sweeps.remains[0] = remains;
        dead
    }
}
