//! Which batches the leader's next anchor names.
//!
//! Cancels are named at once. Heavy holders' cancels are named oldest first, as fast as the executors
//! run them. Orders are named only after every cancel that was sent before them.

use std::collections::{BTreeMap, VecDeque};

use tidewater_types::batch::{LaneId, LaneKind, Tip};
use tidewater_types::dag::Cut;
use tidewater_types::peer::Receipt;
use tidewater_types::{Height, Micros, QUORUM, ReplicaId};

use crate::pacer::Pacer;
use crate::view::View;

/// Receipts remembered for a lane that cannot be named.
const MAX_WAITING_RECEIPTS: usize = 1024;

#[derive(Default)]
struct Lane {
    /// This replica's receipts that are not named yet, and when each came.
    waiting: VecDeque<(Micros, Receipt)>,
    /// The newest receipt that is named.
    named: Option<Receipt>,
    /// How far the lane may be named.
    limit: u64,
    /// What this replica held when the term began. It may be why the last term ended.
    inherited: u64,
    /// When its newest receipt came.
    heard_us: Micros,
    /// Since when four other replicas have held more of it than this one.
    behind_us: Option<Micros>,
    /// How long its batches take to come from their author.
    one_way_us: Micros,
}

impl Lane {
    /// When the next receipt's batches were sent, if they may be named.
    fn next_sent_us(&self) -> Option<Micros> {
        let (at_us, receipt) = self.waiting.front()?;
        (receipt.tip.seq <= self.limit).then(|| at_us.saturating_sub(self.one_way_us))
    }

    fn name_next(&mut self, pacer: &mut Pacer) {
        self.named = self.waiting.pop_front().map(|(_, receipt)| receipt);
        pacer.spend(self.named.map_or(0, |receipt| receipt.bytes));
    }
}

pub struct Cutter {
    lanes: BTreeMap<LaneId, Lane>,
    pacer: Pacer,
    /// When the oldest heavy cancels that the pacer holds back were sent.
    held_us: Option<Micros>,
}

impl Cutter {
    pub fn new(now_us: Micros, view: &View) -> Self {
        let held = view.chain.tip().cut.lanes().filter_map(|(id, _)| view.holdings.receipt(id));
        let inherit = |&receipt: &Receipt| {
            let waiting = VecDeque::from([(now_us, receipt)]);
            (receipt.lane, Lane { waiting, heard_us: now_us, inherited: receipt.tip.seq, ..Lane::default() })
        };
        Self {
            lanes: held.map(inherit).collect(),
            pacer: Pacer::new(now_us, view.timing.pace_us),
            held_us: None,
        }
    }

    pub fn note_receipts(&mut self, now_us: Micros, receipts: &[Receipt]) {
        for receipt in receipts {
            let lane = self.lanes.entry(receipt.lane).or_default();
            lane.heard_us = now_us;
            // A cancel batch is noted when it arrives, and comes up again when it is synced.
            let newest = lane.waiting.back().map(|(_, newest)| newest).or(lane.named.as_ref());
            if receipt.lane.kind != LaneKind::Cancels || newest.is_none_or(|it| it.tip.seq < receipt.tip.seq)
            {
                lane.waiting.truncate(MAX_WAITING_RECEIPTS - 1);
                lane.waiting.push_back((now_us, *receipt));
            }
        }
    }

    pub fn forget_ended(&mut self, cut: &Cut) {
        self.lanes.retain(|&lane, _| cut.tip(lane).is_some());
    }

    /// Whether `lane` has had receipts here, but none since `since_us`.
    pub fn is_silent(&self, lane: LaneId, since_us: Micros) -> bool {
        self.lanes.get(&lane).is_some_and(|lane| (1..since_us).contains(&lane.heard_us))
    }

    /// Whether heavy cancels are waiting for the executors.
    pub fn is_pacing(&self) -> bool {
        self.held_us.is_some()
    }

    /// The newest of this replica's receipts for `lane` that an anchor names.
    pub fn named(&self, lane: LaneId) -> Option<Receipt> {
        self.lanes.get(&lane)?.named
    }

    /// The newest that an anchor could name, if the leader held nothing back.
    pub fn nameable(&self, lane: LaneId) -> Option<Receipt> {
        let lane = self.lanes.get(&lane)?;
        let waiting = lane.waiting.iter().rev().map(|&(_, receipt)| receipt);
        waiting.chain(lane.named).find(|receipt| receipt.tip.seq <= lane.limit)
    }

    /// Moves each lane's tip as far as a quorum holds it, or unless `wary` is about to. Heavy cancels
    /// with a mark up to `overdue` are not paced: the seal cannot wait for them any longer.
    pub fn advance(
        &mut self,
        now_us: Micros,
        view: &View,
        overdue: Option<Height>,
        wary: bool,
        cut: &mut Cut,
    ) {
        let active: Vec<ReplicaId> = view.peers.active(now_us).map(|(replica, _)| replica).collect();
        self.set_limits(now_us, view, &active, wary, cut);

        // Gateways leave an executor that is far behind, so one sick replica need not slow the venue.
        let others = view.peers.active(now_us).map(|(_, vertex)| Micros::from(vertex.backlog_us));
        let mut backlogs_us: Vec<Micros> = others.chain([view.backlog_us]).collect();
        backlogs_us.sort_unstable();
        backlogs_us.pop_if(|backlog_us| *backlog_us > view.timing.patience_us);
        self.pacer.refill(now_us, backlogs_us.pop().unwrap_or(0), self.held_us.is_some());

        self.name_sent_by(LaneKind::Cancels, now_us);
        self.name_heavy_cancels(overdue);
        // Cancels that were sent in the farthest region are still on their way.
        let farthest_us = active.iter().map(|&other| view.layout.round_trip_us(view.me, other) / 2).max();
        let complete_us = now_us.saturating_sub(farthest_us.unwrap_or(0)).min(self.held_us.unwrap_or(now_us));
        self.name_sent_by(LaneKind::Orders, complete_us.saturating_sub(view.timing.order_margin_us));

        for (&id, lane) in &self.lanes {
            if let (Some(named), Some(receipt)) = (cut.tip(id), lane.named) {
                raise(cut, id, named, receipt.tip);
            }
        }
    }

    fn set_limits(&mut self, now_us: Micros, view: &View, active: &[ReplicaId], wary: bool, cut: &mut Cut) {
        let before = &view.chain.tip().cut;
        for (id, named) in before.lanes() {
            let receipts = active.iter().filter_map(|&replica| view.peers.receipt(replica, id, before));
            let committed = view.chain.committed().cut.tip(id).unwrap_or_default();
            let keeping_up = receipts.clone().filter(|tip| tip.seq >= committed.seq).count();
            let certified = view.holdings.certified(&view.peers, id, before);
            let lane = self.lanes.entry(id).or_default();
            lane.one_way_us = view.layout.round_trip_us(view.me, id.replica) / 2;
            // Every vote waits for a batch that is named early, so name it early only if it is known
            // to have left its author, and enough replicas are taking its lane in.
            let doubted = wary || certified.seq.max(named.seq) < lane.inherited;
            lane.limit = named.seq.max(if doubted || keeping_up + 1 < QUORUM {
                certified.seq
            } else if id.replica == view.me {
                receipts.map(|tip| tip.seq).max().unwrap_or(0)
            } else {
                u64::MAX
            });
            // What is named already costs nothing, and its marks count at once.
            while let Some((_, receipt)) =
                lane.waiting.pop_front_if(|(_, receipt)| receipt.tip.seq <= named.seq)
            {
                lane.named = Some(receipt);
            }
            // With this replica's worker behind or down, the others' receipts must do. They skip the
            // queues above, so lanes that can wait do not use them for a sync that is a little slow.
            let behind = certified.seq > view.holdings.tip(id).seq;
            lane.behind_us = behind.then(|| lane.behind_us.unwrap_or(now_us));
            let grace_us = if id.kind == LaneKind::Cancels { 0 } else { view.timing.worker_silence_us / 2 };
            if lane.behind_us.is_some_and(|since_us| now_us >= since_us + grace_us) {
                raise(cut, id, named, certified);
            }
        }
    }

    fn name_sent_by(&mut self, kind: LaneKind, until_us: Micros) {
        for (_, lane) in self.lanes.iter_mut().filter(|(id, _)| id.kind == kind) {
            while lane.next_sent_us().is_some_and(|sent_us| sent_us <= until_us) {
                lane.name_next(&mut self.pacer);
            }
        }
    }

    fn name_heavy_cancels(&mut self, overdue: Option<Height>) {
        let is_free = |Receipt { bytes, mark, .. }| bytes == 0 || (overdue.is_some() && mark <= overdue);
        loop {
            let heavy = self.lanes.iter_mut().filter(|(id, _)| id.kind == LaneKind::HeavyCancels);
            let ready = heavy.filter_map(|(_, lane)| Some((lane.next_sent_us()?, lane)));
            match ready.min_by_key(|(sent_us, _)| *sent_us) {
                Some((_, lane)) if self.pacer.has_credit() || is_free(lane.waiting[0].1) => {
                    lane.name_next(&mut self.pacer);
                }
                oldest => return self.held_us = oldest.map(|(sent_us, _)| sent_us),
            }
        }
    }
}

fn raise(cut: &mut Cut, lane: LaneId, named: Tip, tip: Tip) {
    if tip.seq > named.seq {
        cut.0[lane.worker_index()].tips[lane.kind as usize] = tip;
    }
}
