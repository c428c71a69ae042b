//! Hands committed anchors to this replica's executor, and keeps track of how far it has got.

use std::collections::VecDeque;

use tidewater_types::Micros;
use tidewater_types::peer::{Stored, ToExecutor};
use tidewater_types::seal::Rules;

use crate::chain::Chain;
use crate::view::View;

/// Anchors sent and not yet reported as executed.
const WINDOW: u64 = 4_096;
const MAX_UNEXECUTED_RUNS: usize = 1_024;

#[derive(Default)]
pub struct Feed {
    /// The newest anchor sent, once the executor has said where to start.
    sent: Option<u64>,
    told_active: bool,
    told_base: u64,
    told_awaited: Option<u64>,
    /// The executor has been told where the chain ends, since it last said where to start.
    told_newest: bool,
    executed: u64,
    snapshot: Stored,
    reported: Option<u64>,
    disk_low: bool,
    /// When each run of anchors that the executor has yet to finish was committed.
    unexecuted: VecDeque<(u64, Micros)>,
}

impl Feed {
    pub fn follow(&mut self, after: u64) {
        (self.sent, self.executed, self.told_base) = (Some(after), after, 0);
        self.told_newest = false;
    }

    pub fn stop(&mut self) {
        self.sent = None;
    }

    pub fn record(&mut self, index: u64, snapshot: Stored, disk_low: bool) {
        (self.executed, self.snapshot, self.disk_low) = (index, snapshot, disk_low);
        self.reported = Some(index);
        while self.unexecuted.pop_front_if(|(last, _)| *last <= index).is_some() {}
    }

    /// The anchor that the executor last said it had run.
    pub fn reported(&self) -> Option<u64> {
        self.reported
    }

    /// `None` until the executor has said.
    pub fn is_disk_low(&self) -> Option<bool> {
        self.reported.map(|_| self.disk_low)
    }

    pub fn executed(&self) -> u64 {
        self.executed
    }

    /// The anchor that the executor's newest stored snapshot covers.
    pub fn snapshot(&self) -> u64 {
        self.snapshot.index
    }

    /// Whether that snapshot covers a block that is still in `chain` and is not in this replica's archive. Older
    /// blocks were in four archives when they were pruned, and release 0.1.0 kept no input.
    pub fn has_archive_gap(&self, chain: &Chain) -> bool {
        let base = chain.base();
        let of_old_rules = chain.from(base.id.index + 1).take_while(|anchor| anchor.rules == Rules::V1);
        self.snapshot.unarchived > of_old_rules.last().unwrap_or(base).height.number()
    }

    pub fn backlog_us(&self, now_us: Micros) -> Option<Micros> {
        self.unexecuted.front().map(|&(_, committed_us)| now_us - committed_us)
    }

    /// The next message for the executor, if there is anything new. Its snapshot must cover `floor`.
    pub fn next(&mut self, now_us: Micros, view: &View, floor: u64, active: bool) -> Option<ToExecutor> {
        let (chain, base) = (&view.chain, view.chain.base().id.index);
        let newest = chain.committed().id.index.min(view.last_held());
        while self.unexecuted.pop_back_if(|(last, _)| *last > newest).is_some() {}
        let known = self.unexecuted.back().map_or(self.executed, |&(last, _)| last);
        if newest > known && self.unexecuted.len() < MAX_UNEXECUTED_RUNS {
            self.unexecuted.push_back((newest, now_us));
        }
        let sent = self.sent?;
        if sent > view.last_held() {
            self.sent = Some(view.last_held());
            return Some(ToExecutor::Committed { anchors: Vec::new(), newest, active, waits: Vec::new() });
        }
        if sent < base {
            self.sent = None;
            return Some(ToExecutor::NeedSnapshot { base });
        }
        // What was asked for may cease to be needed.
        if self.snapshot.index < floor.max(self.told_base) && self.told_base != floor {
            self.told_base = floor;
            return Some(ToExecutor::StoreSnapshot { base: floor });
        }
        let awaited =
            (self.disk_low && self.has_archive_gap(chain)).then(|| chain.base().height.number() + 1);
        if std::mem::replace(&mut self.told_awaited, awaited) != awaited {
            return Some(ToExecutor::InputAwaited(awaited));
        }
        let count = newest.min(self.executed + WINDOW).saturating_sub(sent);
        if count == 0 && active == self.told_active && (self.told_newest || sent <= newest) {
            return None;
        }
        (self.sent, self.told_active, self.told_newest) = (Some(sent + count), active, true);
        let anchors = chain.from(sent + 1).take(count as usize).cloned().collect();
        Some(ToExecutor::Committed { anchors, newest, active, waits: Vec::new() })
    }
}
