//! Cancel batches that the primary keeps until its worker has synced them.
//!
//! A vote says that the anchor's batches are on this replica's disks. Waiting for the worker's sync, and
//! then syncing the vote, would put two syncs in a row in every cancel's way. So a worker shows its primary
//! each small cancel batch as it arrives, and the primary logs it with the vote. If the worker then loses
//! the batch in a crash, it gets it back from here.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidewater_types::Shard;
use tidewater_types::batch::{Batch, LaneId};
use tidewater_types::dag::Anchor;

/// A batch is taken only this near to its lane's receipt, so that a worker's stuck disk does not fill memory.
const WINDOW: u64 = 64;

struct Kept {
    batch: Batch,
    /// The worker that is linked now has it, and will give a receipt for it.
    with_worker: bool,
}

#[derive(Default)]
pub struct Custody {
    lanes: BTreeMap<LaneId, BTreeMap<u64, Kept>>,
}

impl Custody {
    /// Takes a batch from the worker, which has synced its lane up to `synced`. Returns whether it did.
    pub fn take(&mut self, batch: Batch, synced: u64) -> bool {
        let is_near = (synced + 1..=synced + WINDOW).contains(&batch.tip.seq);
        if is_near {
            let lane = self.lanes.entry(batch.lane).or_default();
            lane.insert(batch.tip.seq, Kept { batch, with_worker: true });
        }
        is_near
    }

    /// Takes a batch from the log, at a start. Only the worker's receipts can tell which are still needed.
    pub fn recall(&mut self, batch: Batch) {
        let lane = self.lanes.entry(batch.lane).or_default();
        lane.insert(batch.tip.seq, Kept { batch, with_worker: false });
    }

    pub fn holds(&self, lane: LaneId, seqs: RangeInclusive<u64>) -> bool {
        let kept = self.lanes.get(&lane);
        seqs.into_iter().all(|seq| kept.is_some_and(|kept| kept.contains_key(&seq)))
    }

    pub fn batches(&self, lane: LaneId, seqs: RangeInclusive<u64>) -> impl Iterator<Item = &Batch> {
        let kept = self.lanes.get(&lane);
        seqs.map_while(move |seq| Some(&kept?.get(&seq)?.batch))
    }

    /// The shard's worker may have restarted, and lost all that it had not synced.
    pub fn doubt(&mut self, shard: Shard) {
        let lanes = self.lanes.iter_mut().filter(|(id, _)| id.shard == shard);
        lanes.flat_map(|(_, lane)| lane.values_mut()).for_each(|kept| kept.with_worker = false);
    }

    /// Lets go of what the shard's worker has `synced`. Returns the batches that follow on from there, if
    /// it may lack them.
    pub fn settle(&mut self, shard: Shard, synced: impl Fn(LaneId) -> u64) -> Vec<Batch> {
        let mut owed = Vec::new();
        for (&id, lane) in self.lanes.iter_mut().filter(|(id, _)| id.shard == shard) {
            let synced = synced(id);
            drop_through(lane, synced);
            let run =
                (synced + 1..).zip(lane.values_mut()).take_while(|(seq, kept)| kept.batch.tip.seq == *seq);
            for (_, kept) in run.filter(|(_, kept)| !kept.with_worker) {
                kept.with_worker = true;
                owed.push(kept.batch.clone());
            }
        }
        owed
    }

    /// Lets go of what snapshots cover, and of lanes that ended before `base`.
    pub fn prune(&mut self, base: &Anchor) {
        self.lanes.retain(|&id, lane| {
            let floor = base.cut.tip(id);
            drop_through(lane, floor.map_or(0, |floor| floor.seq));
            lane.values().next().is_some_and(|kept| floor.is_some() || kept.batch.since > base.id.index)
        });
    }
}

fn drop_through(lane: &mut BTreeMap<u64, Kept>, seq: u64) {
    *lane = lane.split_off(&(seq + 1));
}

#[cfg(test)]
mod tests;
