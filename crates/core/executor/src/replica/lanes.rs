//! Batches that have arrived and not yet run. Any of them can be dropped, and fetched again.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tidewater_policy::reorder::{BrokenChain, ReorderBuffer, weight};
use tidewater_types::batch::{Batch, LaneId, Tip};
use tidewater_types::dag::Cut;
use tidewater_types::{Micros, Shard};

/// Past this, batches that nobody asked for are dropped.
const CACHE_BYTES: usize = 192 << 20;
/// A lane is not fetched further ahead than this.
const READ_AHEAD_BYTES: usize = 2 << 20;
/// The wait before asking again for a batch that the source lacked. It is usually on its way there.
const LACKING_RETRY_US: Micros = 4_000;
/// A lane that the cut does not name is dropped once it has been quiet for this long.
const ENDED_US: Micros = 2_000_000;

#[derive(Default)]
struct Lane {
    /// The last batch that ran.
    taken: Tip,
    /// The batches that follow it, each chained to the one before.
    ready: VecDeque<Batch>,
    ready_bytes: usize,
    /// Batches beyond a gap.
    early: ReorderBuffer,
    /// An anchor waits for this batch, so it is fetched whatever the read-ahead.
    needed: u64,
    /// No request goes out before this time.
    hold_until_us: Micros,
    touched_us: Micros,
}

impl Lane {
    fn end(&self) -> Tip {
        self.ready.back().map_or(self.taken, |batch| batch.tip)
    }

    fn insert(&mut self, batch: Batch) {
        let lane = batch.lane;
        self.early.insert(batch);
        while let Some(next) = self.early.pop_after(self.end()) {
            match next {
                Ok(batch) => {
                    self.ready_bytes += weight(&batch);
                    self.ready.push_back(batch);
                }
                Err(BrokenChain) => self.distrust(lane),
            }
        }
    }

    /// Some batch here is not the one that the chain names, and there is no telling which.
    fn distrust(&mut self, lane: LaneId) {
        tracing::warn!(?lane, "batches do not match their chain, and will be fetched again");
        self.ready.clear();
        self.ready_bytes = 0;
    }
}

pub struct Lanes {
    lanes: BTreeMap<LaneId, Lane>,
    /// The size of the cache at the last sweep, and all that was offered since.
    estimated_bytes: usize,
    sweep_us: Micros,
}

impl Lanes {
    /// Empty lanes that have run up to `cut`.
    pub fn new(cut: &Cut) -> Self {
        let lanes = cut.lanes().map(|(lane, taken)| (lane, Lane { taken, ..Lane::default() })).collect();
        Self { lanes, estimated_bytes: 0, sweep_us: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.lanes.values().map(|lane| lane.ready_bytes + lane.early.bytes()).sum()
    }

    /// Keeps a batch that may never commit, if there is room. Says whether it brings the next anchor nearer.
    pub fn offer(&mut self, batch: Batch, now_us: Micros) -> bool {
        if self.estimated_bytes >= CACHE_BYTES {
            return false;
        }
        self.estimated_bytes += weight(&batch);
        let lane = self.touch(batch.lane, now_us);
        let before = lane.end().seq;
        lane.insert(batch);
        before < lane.needed.min(lane.end().seq)
    }

    /// Whether the next anchor lacks batches of this lane.
    pub fn is_awaited(&self, id: LaneId) -> bool {
        self.lanes.get(&id).is_some_and(|lane| lane.end().seq < lane.needed)
    }

    /// Takes the answer to a request, and says whether it helped.
    pub fn fetched(&mut self, id: LaneId, batches: Vec<Batch>, now_us: Micros) -> bool {
        let lane = self.touch(id, now_us);
        let before = lane.end().seq;
        // These were read from a disk, so their content is checked as well as their chain.
        for batch in batches.into_iter().filter(|batch| batch.lane == id && batch.is_intact()) {
            lane.insert(batch);
        }
        let helped = lane.end().seq > before;
        lane.hold_until_us = if helped { 0 } else { now_us + LACKING_RETRY_US };
        helped
    }

    /// Whether the chain is here up to exactly `tip`, which is beyond what has run.
    pub fn holds(&mut self, id: LaneId, tip: Tip) -> bool {
        let lane = self.lanes.entry(id).or_default();
        lane.needed = tip.seq;
        match lane.ready.get((tip.seq - lane.taken.seq - 1) as usize) {
            Some(batch) if batch.tip == tip => return true,
            Some(_) => lane.distrust(id),
            None => {}
        }
        false
    }

    /// The bodies up to a tip that [`Self::holds`].
    pub fn take(&mut self, id: LaneId, tip: Tip) -> impl Iterator<Item = Bytes> {
        let Lane { taken, ready, ready_bytes, .. } = self.lanes.entry(id).or_default();
        let count = (tip.seq - taken.seq) as usize;
        *taken = tip;
        *ready_bytes -= ready.iter().take(count).map(weight).sum::<usize>();
        ready.drain(..count).map(|batch| batch.body)
    }

    /// The first gap before `until`, if it is time to ask for it. A lane has one request out at most.
    pub fn request(&mut self, id: LaneId, until: u64, now_us: Micros) -> Option<(u64, u64)> {
        let lane = self.lanes.entry(id).or_default();
        let from = lane.end().seq + 1;
        let has_room = from <= lane.needed || lane.ready_bytes < READ_AHEAD_BYTES;
        (from <= until && has_room && now_us >= lane.hold_until_us).then(|| {
            lane.hold_until_us = Micros::MAX;
            lane.touched_us = now_us;
            (from, lane.early.gap_end().map_or(until, |end| until.min(end)))
        })
    }

    /// The requests for this shard will not be answered.
    pub fn forget_requests(&mut self, shard: Shard) {
        for (_, lane) in self.lanes.iter_mut().filter(|(id, _)| id.shard == shard) {
            lane.hold_until_us = 0;
        }
    }

    /// Drops lanes that are over or never opened. `cut` is what has run: the lanes that it names stay.
    pub fn drop_ended(&mut self, cut: &Cut, now_us: Micros) {
        if now_us >= self.sweep_us {
            self.lanes.retain(|&id, lane| cut.tip(id).is_some() || now_us < lane.touched_us + ENDED_US);
            self.estimated_bytes = self.bytes();
            self.sweep_us = now_us + 50_000;
        }
    }

    fn touch(&mut self, id: LaneId, now_us: Micros) -> &mut Lane {
        let lane = self.lanes.entry(id).or_default();
        lane.touched_us = now_us;
        lane
    }
}
