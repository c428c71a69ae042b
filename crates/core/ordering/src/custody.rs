//! The batches that a primary's log holds in a worker's place: those that it has [stood in](crate::stand_in) for, and any
//! that an upgrade found there. They go back to the worker on each link, until snapshots cover them.

use std::collections::BTreeMap;

use tidewater_log::Position;
use tidewater_types::batch::{Batch, LaneId, Tip};
use tidewater_types::dag::{Anchor, Cut};
use tidewater_types::seal::Rules;

#[derive(Default)]
pub struct Custody {
    /// By lane and number, each with its record.
    batches: BTreeMap<(LaneId, u64), (Batch, Position)>,
    /// The newest record that is synced.
    pub durable: Position,
}

impl Custody {
    pub fn add(&mut self, position: Position, batches: Vec<Batch>) {
        self.batches.extend(batches.into_iter().map(|it| ((it.lane, it.tip.seq), (it, position))));
    }

    pub fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches.values().map(|(batch, _)| batch)
    }

    /// The first batch of `lane` after those of `anchor` that is not here.
    pub fn first_lacking(&self, lane: LaneId, anchor: &Anchor) -> u64 {
        let mut later = anchor.cut.tip(lane).unwrap_or_default().seq + 1..;
        later.find(|&seq| !self.batches.contains_key(&(lane, seq))).expect("the numbers have no end")
    }

    /// Whether it has all of `lane` from the anchor `before` up to `tip`. A vote is logged after them, and so synced no sooner.
    pub fn holds(&self, before: &Anchor, lane: LaneId, tip: Tip) -> bool {
        self.first_lacking(lane, before) > tip.seq
    }

    /// Without these, a batch would have no certificate for as long as the worker is away.
    pub fn add_receipts(&self, receipts: &mut Cut) {
        let synced = self.batches.values().filter(|&&(_, position)| position <= self.durable);
        synced.for_each(|(batch, _)| receipts.raise(batch.lane, batch.tip));
    }

    /// Lets go of what `base` has ordered, and of lanes that had ended by then. Returns the oldest record that is left.
    pub fn prune(&mut self, base: &Anchor) -> Option<Position> {
        let is_past =
            |it: &Batch| base.cut.tip(it.lane).map_or(it.since <= base.id.index, |tip| it.tip.seq <= tip.seq);
        self.batches.retain(|_, (batch, _)| base.rules == Rules::V1 || !is_past(batch));
        self.batches.values().map(|&(_, position)| position).min()
    }
}
