//! When to take a snapshot.
//!
//! One is taken every `snapshot_every_ms`, at a different moment on each replica, or after 48 million messages if that
//! comes first. During a burst, when blocks have four times their usual size, snapshots wait. So do scheduled snapshots
//! during a replay.

use tidewater_archivist::STALLED_US;
use tidewater_types::dag::Anchor;
use tidewater_types::{Micros, UnixMillis};

/// However short the time, a restart never has more entries than this to run again.
const MOST_ENTRIES: u64 = 48_000_000;

#[derive(Default)]
pub struct Schedule {
    /// Replicas share the venue's clock, so offsets keep theirs apart.
    every_ms: u64,
    offset_ms: u64,
    /// The anchor of the newest snapshot that is on the disk, or on its way there.
    newest: Option<u64>,
    /// How many have been handed to the archivist, and how many of those are on the disk.
    handed: u64,
    pub stored: u64,
    /// The slot of the last snapshot, when that was, and the entries that have run since.
    slot: u64,
    taken_us: Option<Micros>,
    entries: u64,
    sealed_us: Option<Micros>,
    /// Another node waits for a fresh one.
    is_wanted: bool,
    /// The anchor that the primary needs a snapshot to cover, and since when none has.
    pub cover: u64,
    uncovered_us: Option<Micros>,
}

impl Schedule {
    /// `stored` is the anchor of the snapshot that the node starts from.
    pub fn new(every_ms: u64, offset_ms: u64, stored: Option<&Anchor>) -> Self {
        let schedule = Self { every_ms, offset_ms, newest: stored.map(|it| it.id.index), ..Self::default() };
        Self { slot: stored.map_or(0, |it| schedule.slot_at(it.time)), ..schedule }
    }

    fn slot_at(&self, time: UnixMillis) -> u64 {
        (time + self.offset_ms) / self.every_ms
    }

    /// Whether a snapshot at the anchor `index` would be the newest, once those that are being written are stored.
    pub fn would_be_newest(&self, index: u64) -> bool {
        self.newest < Some(index)
    }

    /// The other node asks again, if the one that is being written does not do.
    pub fn want(&mut self) {
        self.is_wanted |= self.handed == self.stored;
    }

    /// The anchor to cover with a peer's snapshot, since no seal comes at which this node could take its own. A cold
    /// start seals nothing until four replicas have the snapshots that they need.
    pub fn needed_from_a_peer(&mut self, now_us: Micros) -> Option<u64> {
        let is_uncovered = self.cover > 0 && self.would_be_newest(self.cover);
        self.uncovered_us = is_uncovered.then(|| self.uncovered_us.unwrap_or(now_us));
        (now_us >= self.uncovered_us?.max(self.sealed_us.unwrap_or(0)) + STALLED_US).then_some(self.cover)
    }

    /// Notes a block of `entries` that `anchor` sealed, and says whether to take a snapshot now. The schedule waits until
    /// this node has `caught_up`, since a snapshot would slow a replay that the venue may be waiting for.
    pub fn is_due_after(&mut self, entries: u64, anchor: &Anchor, caught_up: bool, now_us: Micros) -> bool {
        self.entries += entries;
        self.sealed_us = Some(now_us);
        // The venue's clock can stand still, and peers prune nothing until snapshots are taken.
        let overdue = now_us - *self.taken_us.get_or_insert(now_us) >= self.every_ms * 1_500;
        self.handed == self.stored
            && (self.is_wanted
                || (anchor.id.index >= self.cover && self.would_be_newest(self.cover))
                || overdue
                || (caught_up && self.slot_at(anchor.time) != self.slot)
                || self.entries >= MOST_ENTRIES)
    }

    /// The archivist has been handed a snapshot at `anchor`.
    pub fn note_snapshot(&mut self, anchor: &Anchor, now_us: Micros) {
        (self.newest, self.handed) = (self.newest.max(Some(anchor.id.index)), self.handed + 1);
        (self.slot, self.taken_us) = (self.slot_at(anchor.time), Some(now_us));
        (self.entries, self.is_wanted) = (0, false);
    }
}
