//! How far the leader would take each lane before it is certified.
//!
//! A batch's proof may overlap the vote: a replica votes for such a tip only once it holds it, or has seen four
//! receipts, so four votes imply a certificate. Cancels and orders are proposed as they arrive here. The heavy lanes are
//! proposed oldest first, as fast as the executors run them.
//!
//! The leader overlaps a lane only while four replicas are taking it in, its own lanes only once another
//! replica has a receipt, and after a takeover only once what it inherited is certified. While disks are what
//! is slow, nothing overlaps.
//!
//! Heavy batches may also wait at their authors, for links or disks. Seals treat those as they do the ones that wait here.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use tidewater_dag::{Linked, certified};
use tidewater_types::batch::{LaneId, LaneKind, Tip};
use tidewater_types::dag::Cut;
use tidewater_types::peer::{BYTES_PER_PART, Receipt};
use tidewater_types::vertex::Pressure;
use tidewater_types::{Height, Micros, QUORUM};

use crate::holdings::MAX_WAITING_RECEIPTS;
use crate::order_window::OrderWindow;
use crate::pacer::{Pacer, TARGET_US, bytes_per_us};
use crate::view::View;

/// Executors at which commits wait this long are full.
const FULL_US: u32 = TARGET_US as u32;
/// The most work that full executors are given at once for a seal's sake. More would stall the blocks.
const OVERDUE_US: f64 = 60_000.0;
/// Batches that come faster than the executors run them, over this time, are a flood that has not ended.
const FLOOD_US: Micros = 40_000;

/// How long the executors need for these batches alone. The pacer's speed is less while their time goes on takes' steps, and
/// a few cancels would then seem too many to send ahead of those takes.
fn work_us(bytes: u64, pressure: Pressure) -> f64 {
    let with_steps = f64::from(pressure.cost_per_ms) * f64::from(BYTES_PER_PART) / 1e3;
    bytes as f64 / bytes_per_us(pressure).max(with_steps)
}

#[derive(Default)]
struct Lane {
    /// The batches that have arrived and are not proposed yet, and when each was sent.
    waiting: VecDeque<(Micros, Receipt)>,
    /// The newest that has arrived.
    arrived: u64,
    /// The newest that has been let through.
    taken: Tip,
    /// How far the lane may be proposed.
    limit: u64,
    /// How far it had come when the term began. That may be why the last term ended.
    inherited: u64,
    /// Since when four other replicas have held more of it than this one.
    behind_us: Option<Micros>,
    /// How far it is certified, and since when.
    certified: (u64, Micros),
    /// The later batches that its author has said it has cut, and when this replica heard so.
    uncertified: VecDeque<(u64, Micros)>,
    /// Only an order lane uses it.
    window: OrderWindow,
}

pub struct Overlap {
    lanes: BTreeMap<LaneId, Lane>,
    pub pacer: Pacer,
    /// The pacer left heavy batches waiting last time.
    is_holding: bool,
    /// The venue has throttled since the pacer began to hold them. Their holders are over their shares, so no seal
    /// waits for them.
    is_overloaded: bool,
    /// The executors have been full since then.
    is_full: bool,
    /// How many heavy lanes wait at their authors, and move.
    queued_lanes: usize,
}

impl Overlap {
    pub fn new(now_us: Micros, view: &View) -> Self {
        let pacer = Pacer::new(now_us, view.timers.pace_us);
        let mut overlap = Self {
            lanes: BTreeMap::new(),
            pacer,
            is_holding: false,
            is_overloaded: false,
            is_full: false,
            queued_lanes: 0,
        };
        for (id, tip) in view.chain.tip().cut.lanes() {
            for (came_us, receipt) in view.holdings.heavy_receipts(id) {
                overlap.note_arrivals(came_us, &[receipt], view);
            }
            overlap.note_arrivals(now_us, view.holdings.receipt(id).copied().as_slice(), view);
            let lane = overlap.lanes.entry(id).or_default();
            lane.inherited = lane.arrived.max(tip.seq);
        }
        overlap
    }

    pub fn is_holding(&self) -> bool {
        self.is_holding
    }

    /// How long the executors would take to run what is held back.
    pub fn held_us(&self, pressure: Pressure) -> Micros {
        self.held_since_us(0, pressure)
    }

    /// The same, of what was sent from then on.
    fn held_since_us(&self, since_us: Micros, pressure: Pressure) -> Micros {
        // Beyond its limit a lane waits for a quorum, which admitting less would not bring.
        let held = self
            .lanes
            .values()
            .flat_map(|lane| lane.waiting.iter().take_while(|(_, it)| it.tip.seq <= lane.limit));
        let held = held.filter(|(sent_us, _)| *sent_us >= since_us);
        work_us(held.map(|(_, it)| u64::from(it.bytes)).sum(), pressure) as Micros
    }

    /// How long the next two blocks would have to last, if the open one were sealed now. All that is held back must be in one of
    /// them, and the first needs what has a watermark up to `needed`.
    pub fn next_blocks_us(&self, needed: Height, pressure: Pressure) -> Micros {
        (work_us(self.heavy_bytes(needed), pressure) as Micros).max(self.held_us(pressure) / 2)
    }

    /// Whether what is held back still grows, or some has yet to leave its author.
    pub fn is_flooded(&self, now_us: Micros, pressure: Pressure) -> bool {
        self.queued_lanes > 0 || self.is_outrun(now_us, pressure)
    }

    /// Whether more has lately been held back than the executors could have run meanwhile.
    pub fn is_outrun(&self, now_us: Micros, pressure: Pressure) -> bool {
        self.held_since_us(now_us.saturating_sub(FLOOD_US), pressure) > FLOOD_US
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    /// Whether heavy batches are being held back from executors that are full, or from most workers' links or disks.
    pub fn is_full(&self) -> bool {
        self.is_full || self.queued_lanes >= QUORUM
    }

    /// A batch comes up when it arrives, and again when it is synced.
    pub fn note_arrivals(&mut self, now_us: Micros, receipts: &[Receipt], view: &View) {
        for receipt in receipts {
            let lane = self.lanes.entry(receipt.lane).or_default();
            if receipt.tip.seq > lane.arrived {
                let sent_us = now_us.saturating_sub(view.peers.one_way_us(receipt.lane.replica).unwrap_or(0));
                lane.arrived = receipt.tip.seq;
                lane.waiting.truncate(MAX_WAITING_RECEIPTS - 1);
                lane.waiting.push_back((sent_us, *receipt));
                if receipt.lane.kind == LaneKind::Orders {
                    lane.window.note_arrival(receipt);
                }
            }
        }
    }

    /// The parent's cut, with its lanes moved on. Heavy batches with a watermark up to
    /// `overdue` are not paced if the seal needs them, since it cannot wait any longer, unless they are too many.
    pub fn advance(
        &mut self,
        now_us: Micros,
        view: &View,
        linked: &Linked,
        pressure: Pressure,
        overdue: Option<Height>,
    ) -> Cut {
        let mut cut = view.chain.tip().cut.clone();
        self.lanes.retain(|&lane, _| cut.tip(lane).is_some());
        self.set_limits(now_us, view, linked, &mut cut);

        self.is_overloaded |= view.load.is_throttling();
        self.is_full |= pressure.executor_us > FULL_US;
        let fits = |watermark| work_us(self.heavy_bytes(watermark), pressure) <= OVERDUE_US;
        let overdue = overdue.filter(|&watermark| !self.is_overloaded && (!self.is_full || fits(watermark)));
        self.pacer.refill(now_us, pressure, view.chain.committed().id.index, view.chain.tip().id.index + 1);

        // Light cancels and orders sort first, and are never held back.
        while let Some(((is_heavy, _), lane)) = (self.lanes.iter_mut())
            .filter_map(|(id, lane)| {
                let (sent_us, _) = lane.waiting.front().filter(|(_, it)| it.tip.seq <= lane.limit)?;
                Some(((id.kind == LaneKind::Heavy, *sent_us), lane))
            })
            .min_by_key(|(order, _)| *order)
        {
            let (_, receipt) = lane.waiting[0];
            let is_free = !is_heavy || overdue.is_some() && receipt.watermark <= overdue;
            if !is_free && !self.pacer.has_credit() {
                self.is_holding = true;
                return cut;
            }
            lane.waiting.pop_front();
            lane.taken = receipt.tip;
            if receipt.lane.kind != LaneKind::Orders {
                self.pacer.spend(receipt.bytes);
            }
            cut.raise(receipt.lane, receipt.tip);
        }
        (self.is_holding, self.is_full) = (false, false);
        self.is_overloaded &= self.queued_lanes > 0;
        cut
    }

    /// What waits in the heavy lanes, up to this watermark.
    fn heavy_bytes(&self, watermark: Height) -> u64 {
        let lanes = self.lanes.iter().filter(|(id, _)| id.kind == LaneKind::Heavy);
        let due = lanes.flat_map(|(_, lane)| &lane.waiting).filter(|(_, it)| it.watermark <= Some(watermark));
        due.map(|(_, it)| u64::from(it.bytes)).sum()
    }

    fn set_limits(&mut self, now_us: Micros, view: &View, linked: &Linked, cut: &mut Cut) {
        let (parent, committed) = (&view.chain.tip().cut, &view.chain.committed().cut);
        // Full machines read some lanes late, and cancels' votes should then wait for as few as can be.
        let is_full = view.chain.tip().constants.lane_patience_us >= view.timers.full_patience_us;
        self.queued_lanes = 0;
        for (id, proposed) in parent.lanes() {
            let others = linked.iter().flatten().filter(|vertex| vertex.author != view.me);
            let held =
                others.filter_map(|vertex| tidewater_dag::receipt(vertex, id, parent)).map(|tip| tip.seq);
            let keeping_up =
                held.clone().filter(|&seq| seq >= committed.tip(id).unwrap_or_default().seq).count();
            let certified = certified(linked, id, parent);
            let lane = self.lanes.entry(id).or_default();
            if certified.seq > lane.certified.0 {
                lane.certified = (certified.seq, now_us);
            }
            let newest = newest_seq(linked, id);
            if lane.uncertified.back().is_none_or(|&(seq, _)| seq < newest) {
                lane.uncertified.truncate(MAX_WAITING_RECEIPTS - 1);
                lane.uncertified.push_back((newest, now_us));
            }
            while lane.uncertified.pop_front_if(|(seq, _)| *seq <= certified.seq).is_some() {}
            // A new leader has only just heard of them, but a busy lane gets a batch in each pace.
            let uncertified_us = (lane.uncertified.front().map_or(0, |&(_, heard_us)| now_us - heard_us))
                .max(newest.saturating_sub(certified.seq) * view.pace_us);
            let is_moving = now_us < lane.certified.1 + view.timers.lagging_us;
            self.queued_lanes += usize::from(
                id.kind == LaneKind::Heavy && is_moving && uncertified_us > view.timers.certificate_us,
            );
            // Every vote waits for a batch that is not certified. So it must be known to have left its author,
            // and enough replicas must be taking its lane in.
            let overlaps = view.overlaps()
                && id.kind.may_overlap(view.chain.tip().rules)
                && !(is_full && id.kind == LaneKind::Orders);
            lane.limit = if !overlaps || certified.seq < lane.inherited || keeping_up + 1 < QUORUM {
                certified.seq
            } else if id.replica == view.me {
                held.max().unwrap_or(0)
            } else {
                u64::MAX
            };
            if id.kind == LaneKind::Orders {
                lane.limit = lane.limit.min(lane.window.limit(
                    now_us,
                    certified.seq,
                    uncertified_us,
                    view.timers.round_trip_us + view.timers.heartbeat_us,
                ));
            }
            while lane.waiting.pop_front_if(|(_, receipt)| receipt.tip.seq <= proposed.seq).is_some() {}
            cut.raise(id, lane.taken);
            // With this replica's worker behind or down, the others' receipts must do, though they skip the pacer.
            // So that must wait while the pacer holds earlier batches, which would all go with them.
            let is_held = id.kind == LaneKind::Heavy && !lane.waiting.is_empty();
            lane.behind_us = (certified.seq > lane.arrived).then(|| lane.behind_us.unwrap_or(now_us));
            if !is_held
                && lane.behind_us.is_some_and(|since_us| now_us >= since_us + view.timers.heartbeat_us)
            {
                cut.raise(id, certified);
            }
        }
    }
}

/// The last batch that a lane's author has said it has cut.
fn newest_seq(linked: &Linked, lane: LaneId) -> u64 {
    let shard = usize::from(lane.shard.0);
    let vertex = linked[lane.replica.index()].filter(|it| it.workers.get(shard) == Some(&lane.incarnation));
    vertex.and_then(|it| it.watermarks.get(shard)).map_or(0, |it| it.seqs[lane.kind as usize])
}
