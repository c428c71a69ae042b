//! Timers that holders take turns to have fired, so that none can put off the others' by setting many.
//!
//! Holders with dead-man switches that are due take turns, by number, and each turn fires that holder's
//! earliest. Once the switches of one block and their orders, counting at most 256 each, number 4,096, the
//! turns go on in the next block. So a holder's first switch waits for at most one of each other holder's.
//! Expired grants take turns by the holder of the account's owner, with a budget of the same size. 40,000
//! switches that are due together, with three orders each, take 40 blocks.
//!
//! Nothing trades past its timer meanwhile. An expired grant gives no authority, a due switch stops the
//! orders created before its time, and the resting orders of either have ended (see `books::overdue`).

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{HolderId, UnixMillis};

/// Derived from the rows that hold the times.
pub struct Timers<Id> {
    by_holder: BTreeMap<HolderId, BTreeSet<(UnixMillis, Id)>>,
    /// Each holder is in one of these two, by its earliest timer.
    upcoming: BTreeSet<(UnixMillis, HolderId)>,
    due: BTreeSet<HolderId>,
    now: UnixMillis,
}

impl<Id> Default for Timers<Id> {
    fn default() -> Self {
        Self { by_holder: BTreeMap::new(), upcoming: BTreeSet::new(), due: BTreeSet::new(), now: 0 }
    }
}

impl<Id: Copy + Ord> Timers<Id> {
    pub fn insert(&mut self, holder: HolderId, at: UnixMillis, id: Id) {
        self.change(holder, |timers| timers.insert((at, id)));
    }

    pub fn remove(&mut self, holder: HolderId, at: UnixMillis, id: Id) {
        self.change(holder, |timers| timers.remove(&(at, id)));
    }

    pub fn advance(&mut self, now: UnixMillis) {
        while let Some(&(_, holder)) = self.upcoming.first().filter(|(at, _)| *at < now) {
            self.upcoming.pop_first();
            self.due.insert(holder);
        }
        self.now = now;
    }

    /// A timer is due if its time is before this.
    #[inline]
    pub fn now(&self) -> UnixMillis {
        self.now
    }

    /// Whether this time had passed at the last [`advance`](Self::advance).
    #[inline]
    pub fn has_passed(&self, at: UnixMillis) -> bool {
        at < self.now
    }

    #[inline]
    pub fn any_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// The earliest timer of the first holder from `turn` on, going round, that has one due. The turn passes
    /// to the holder after it, or back to the start if none is due.
    pub fn next(&self, turn: &mut HolderId) -> Option<(UnixMillis, Id)> {
        let holder = self.due.range(*turn..).next().or(self.due.first());
        *turn = HolderId(holder.map_or(0, |holder| holder.0 + 1));
        self.by_holder[holder?].first().copied()
    }

    fn change(&mut self, holder: HolderId, change: impl FnOnce(&mut BTreeSet<(UnixMillis, Id)>) -> bool) {
        let timers = self.by_holder.entry(holder).or_default();
        if let Some(&(at, _)) = timers.first() {
            self.upcoming.remove(&(at, holder));
            self.due.remove(&holder);
        }
        change(timers);
        match timers.first() {
            None => _ = self.by_holder.remove(&holder),
            Some(&(at, _)) if at < self.now => _ = self.due.insert(holder),
            Some(&(at, _)) => _ = self.upcoming.insert((at, holder)),
        }
    }
}
