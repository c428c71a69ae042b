//! The large sweeps that have not ended.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use tidewater_types::block::{Record, Removal};
use tidewater_types::label::Label;
use tidewater_types::{SenderId, orders};

use super::passing::Passed;
use crate::books::order::Resting;
use crate::books::order_groups::OrderGroupId;
use crate::books::ticks::{Cut, Priority};
use crate::limits::CLEARING_MS;
use crate::scope::Scope;
use crate::store::{FrozenSection, Reader, Section, Slot, Sum};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    scope: Scope,
    pub(super) cause: Removal,
    /// Order groups are not stored. A restore knows the dead by their priorities, which were given before this.
    cut: Cut,
    /// The orders that it killed, and that have yet to be cleared.
    pub(super) pending: u32,
    /// The time that is left to clear them. Never 0.
    pub(super) left_ms: u64,
}

/// What is left of one sweep's dead. Some may have been cleared out of turn, and their slots used again.
#[derive(Default)]
pub struct Remains {
    pub order_groups: VecDeque<(OrderGroupId, Slot)>,
    pub is_sorted: bool,
    /// Those of the order groups that have been taken from the front.
    pub orders: VecDeque<Slot>,
    /// Those of a basket among them, whose turns come after that of the next order group.
    pub later: Vec<Slot>,
}

#[derive(Default)]
pub struct Sweeps {
    // State.
    /// The oldest first, which is the most urgent. They are numbered as they begin, and end in that order.
    pub(super) all: VecDeque<Sweep>,
    pub(super) passed: Passed,

    // Derived.
    /// Beside `all`.
    pub(super) remains: VecDeque<Remains>,
    /// The numbers of each scope's sweeps, and how many dead they have.
    by_scope: HashMap<Scope, (VecDeque<u64>, u32)>,
    dead: usize,

    // Of the open block.
    pub(super) cleared: usize,

    // Scratch.
    /// These have been found to have no dead orders, since the last sweep and in this block.
    pub clear_labels: HashSet<(SenderId, Label)>,
    /// An order has had to take a later priority, since one of these had killed its own.
    #[cfg(test)]
    pub has_put_back: bool,
}

impl Sweeps {
    #[inline(always)]
    pub fn any(&self) -> bool {
        !self.all.is_empty()
    }

    /// How many orders are dead.
    #[inline(always)]
    pub fn dead(&self) -> usize {
        self.dead
    }

    /// Whether this priority was given before the newest of them began.
    #[inline(always)]
    pub fn may_kill(&self, priority: Priority) -> bool {
        self.all.back().is_some_and(|newest| newest.cut.is_after(priority))
    }

    /// The number of the first sweep that would have found an order with this priority resting.
    #[inline(always)]
    pub fn killer(&self, order: &Resting) -> Option<u64> {
        self.killer_of(order, false)
    }

    /// Likewise, of those that would not have spared it.
    #[inline(never)]
    pub fn killer_of(&self, order: &Resting, is_exit: bool) -> Option<u64> {
        self.may_kill(order.priority).then_some(())?;
        let first = |scope| {
            let (numbers, _) = self.by_scope.get(&scope)?;
            let before = numbers.partition_point(|&number| !self.get(number).cut.is_after(order.priority));
            numbers.range(before..).find(|&&number| !(is_exit && self.get(number).cause.spares_exits()))
        };
        Scope::around(order.sender, order.account, order.market).filter_map(first).min().copied()
    }

    fn place(&self, number: u64) -> usize {
        (number - self.passed.sweeps_ended) as usize
    }

    fn get(&self, number: u64) -> &Sweep {
        &self.all[self.place(number)]
    }

    pub(super) fn newest_number(&self) -> Option<u64> {
        Some(self.passed.sweeps_ended + self.all.len().checked_sub(1)? as u64)
    }

    /// Says how many removals are pending for this sweep and the others of its scope.
    pub(super) fn record(&self, number: u64) -> Record {
        let Sweep { scope: scope @ Scope { sender, account, market }, cause, .. } = *self.get(number);
        Record::Sweep(orders::Sweep { sender, account, market, cause, pending: self.by_scope[&scope].1 })
    }

    /// Returns its number.
    pub(super) fn begin(&mut self, scope: Scope, cause: Removal, cut: Cut, pending: u32) -> u64 {
        self.insert(Sweep { scope, cause, cut, pending, left_ms: CLEARING_MS })
    }

    fn insert(&mut self, sweep: Sweep) -> u64 {
        let number = self.passed.sweeps_ended + self.all.len() as u64;
        let (numbers, dead) = self.by_scope.entry(sweep.scope).or_default();
        numbers.push_back(number);
        *dead += sweep.pending;
        self.dead += sweep.pending as usize;
        self.all.push_back(sweep);
        self.remains.push_back(Remains::default());
        self.forget_clear();
        number
    }

    pub(super) fn add_order_group(&mut self, number: u64, id: OrderGroupId, slot: Slot) {
        let place = self.place(number);
        self.remains[place].order_groups.push_back((id, slot));
    }

    /// Counts so many of its dead as cleared, and returns its cause.
    #[inline]
    pub(super) fn count_cleared(&mut self, number: u64, orders: u32) -> Removal {
        let place = self.place(number);
        let sweep = &mut self.all[place];
        sweep.pending -= orders;
        self.by_scope.get_mut(&sweep.scope).expect("it has not ended").1 -= orders;
        self.dead -= orders as usize;
        sweep.cause
    }

    /// Ends the oldest sweep, and returns its last record if no other has its scope.
    pub(super) fn end_oldest(&mut self) -> Option<Record> {
        let record = self.record(self.passed.sweeps_ended);
        let sweep = self.all.pop_front().expect("it has not ended");
        assert_eq!(sweep.pending, 0, "every dead order gets its record");
        self.remains.pop_front();
        self.passed.end_oldest_sweep();
        let (numbers, _) = self.by_scope.get_mut(&sweep.scope).expect("it was inserted");
        numbers.pop_front();
        numbers.is_empty().then(|| self.by_scope.remove(&sweep.scope)).map(|_| record)
    }

    pub fn forget_clear(&mut self) {
        self.clear_labels = HashSet::default();
    }
}

impl Section for Sweeps {
    fn sum(&mut self) -> Sum {
        Sum::of(&(&self.all, &self.passed))
    }

    fn freeze(&mut self) -> Arc<dyn FrozenSection> {
        Arc::new((self.all.clone(), self.passed.clone()))
    }

    fn read(&mut self, reader: &mut Reader) -> io::Result<()> {
        let (list, passed) = <(Vec<Sweep>, Passed)>::deserialize_reader(reader)?;
        *self = Self { passed, ..Self::default() };
        list.into_iter().for_each(|sweep| _ = self.insert(sweep));
        Ok(())
    }
}
