//! Dead-man switches and grants' expiries. Holders take turns to have them fired.

use std::collections::BTreeSet;

use tidewater_types::{HolderId, UnixMillis};

#[derive(Default)]
pub struct Timers<Id> {
    upcoming: BTreeSet<(UnixMillis, HolderId, Id)>,
    due: BTreeSet<(HolderId, UnixMillis, Id)>,
    /// The time of the newest seal. A timer before it is due.
    pub now: UnixMillis,
}

impl<Id: Copy + Ord + Default> Timers<Id> {
    /// Moves a timer from one time to another. `None` is unset.
    pub fn shift(&mut self, holder: HolderId, id: Id, from: Option<UnixMillis>, to: Option<UnixMillis>) {
        if let Some(at) = from {
            self.upcoming.remove(&(at, holder, id));
            self.due.remove(&(holder, at, id));
        }
        self.upcoming.extend(to.map(|at| (at, holder, id)));
    }

    pub fn advance(&mut self, now: UnixMillis) {
        self.now = now;
        let passed = self.upcoming.extract_if(..(now, HolderId(0), Id::default()), |_| true);
        self.due.extend(passed.map(|(at, holder, id)| (holder, at, id)));
    }

    /// The earliest due timer of the first holder from `turn` on, going round.
    pub fn next(&self, turn: &mut HolderId) -> Option<(UnixMillis, Id)> {
        let next = self.due.range((*turn, 0, Id::default())..).next().or(self.due.first());
        *turn = HolderId(next.map_or(0, |(holder, ..)| holder.0 + 1));
        next.map(|&(_, at, id)| (at, id))
    }
}
