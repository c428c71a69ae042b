//! Writing anchors: who belongs, which lanes are open, and when to seal a block.
//!
//! Nothing here bears on safety. A bad choice can only fail to get votes, or cost time or fairness.

use std::sync::Arc;

use tidewater_types::batch::{LaneId, LaneKind, Tip};
use tidewater_types::dag::{Anchor, AnchorId, Standing, Start, Term, WorkerTips};
use tidewater_types::machine::Now;
use tidewater_types::marks::Marks;
use tidewater_types::peer::Receipt;
use tidewater_types::{Epoch, Height, Incarnation, Micros, QUORUM, Shard};

use crate::caution::{Caution, Regard};
use crate::clock::Clock;
use crate::cutter::Cutter;
use crate::timing::Timing;
use crate::view::View;

/// Block `h` holds all that arrived before its gateway published `h - 2`, so a message that arrived
/// after block `g` was published is in block `g + 3` at the latest.
const MARK_DISTANCE: u64 = 2;

pub struct Leader {
    term: Term,
    start: Start,
    epoch: Epoch,
    cutter: Cutter,
    /// By the place of a lane in a cut, so that a restarted worker inherits its record.
    marks: Marks<(usize, LaneKind)>,
    caution: Caution,
    proposed_us: Option<Micros>,
    sealed_us: Micros,
    /// The open block was half way to its limit when this term began. A new leader has seen no lane fall
    /// silent, so that is its only sign of a fault.
    inherited_late: bool,
}

impl Leader {
    /// The open block began at `sealed_us`.
    pub fn new(now_us: Micros, sealed_us: Micros, start: Start, view: &View) -> Self {
        // After a handover the block runs on. After an outage it is overdue, but must still wait for marks.
        let Timing { longest_block_us, shortest_block_us, cautious_block_us, round_trip_us, .. } =
            view.timing;
        let outage = now_us - sealed_us > longest_block_us + 2 * round_trip_us + shortest_block_us;
        let sealed_us =
            if outage { now_us.saturating_sub(shortest_block_us.max(cautious_block_us)) } else { sealed_us };
        let mut leader = Self {
            term: view.chain.term(),
            start,
            epoch: view.history.epoch_of_term(start, &view.chain),
            cutter: Cutter::new(now_us, view),
            marks: Marks::new(view.timing.patience_us),
            caution: Caution::default(),
            proposed_us: None,
            sealed_us,
            inherited_late: now_us - sealed_us > longest_block_us / 2,
        };
        if outage {
            leader.caution.begin(now_us, &view.timing);
        }
        leader
    }

    pub fn note_receipts(&mut self, now_us: Micros, receipts: &[Receipt]) {
        self.cutter.note_receipts(now_us, receipts);
    }

    pub fn late_lanes(&self) -> usize {
        self.marks.late()
    }

    /// The earliest time for the next anchor.
    pub fn due_us(&self, view: &View) -> Micros {
        self.proposed_us.map_or(0, |proposed_us| proposed_us + view.timing.pace_us)
    }

    /// Whether a successor would take office before the open block must be sealed. If not, that comes first.
    pub fn can_leave(&self, now_us: Micros, view: &View) -> bool {
        now_us - self.sealed_us < view.timing.leaving_us()
    }

    /// The next anchor, if it is time for one and there is anything to say.
    pub fn propose(&mut self, now: Now, view: &View, clock: &mut Clock) -> Option<Arc<Anchor>> {
        let (now_us, timing, before) = (now.mono_us, view.timing, view.chain.tip());
        // Running far ahead of the votes would only give the next leader more to settle.
        let in_flight = before.id.index - view.chain.committed().id.index;
        let crowded = self.proposed_us.is_some() && in_flight * timing.pace_us > timing.silence_us;
        if now_us < self.due_us(view) || crowded {
            return None;
        }
        let mut anchor = Anchor::clone(before);
        self.admit_members(now_us, view, &mut anchor);
        if self.start == Start::Warm {
            let pressed = now_us - self.sealed_us > timing.longest_block_us / 2;
            let overdue = pressed.then(|| Height((before.height.0 + 1).saturating_sub(MARK_DISTANCE)));
            self.cutter.advance(now_us, view, overdue, self.is_wary(now_us, view), &mut anchor.cut);
            self.open_lanes(now_us, view, &mut anchor);
        }
        if self.may_seal(now_us, view, &anchor) || before.height.epoch() < self.epoch {
            anchor.height = Height(before.height.0 + 1).in_epoch(self.epoch);
            anchor.seal.trading = self.start == Start::Warm;
            anchor.seal.outage_ms = (4 * timing.round_trip_us / 1_000).max(1_000) as u32;
            (self.sealed_us, self.inherited_late) = (now_us, false);
        }
        let overdue =
            self.proposed_us.is_none_or(|proposed_us| now_us >= proposed_us + 2 * timing.heartbeat_us);
        if anchor == **before && !overdue {
            return None;
        }
        anchor.id = AnchorId { term: self.term, index: before.id.index + 1 };
        anchor.parent = before.id.term;
        anchor.time = before.time.max(clock.read(now_us, view.peers.clocks(now, &view.layout), before.time));
        anchor.start = self.start;
        self.proposed_us = Some(now_us);
        Some(Arc::new(anchor))
    }

    /// A batch that is named early can be lost with its few holders, and dropping it takes an election.
    /// There is no time for one while a fault is already holding the seal back.
    fn is_wary(&self, now_us: Micros, view: &View) -> bool {
        let since_us = now_us.saturating_sub(view.timing.worker_silence_us);
        let mut lanes = view.chain.tip().cut.lanes().filter(|(id, _)| id.kind == LaneKind::Cancels);
        self.caution.is_on(now_us)
            || self.inherited_late
            || self.is_behind(now_us, &view.timing)
            || lanes.any(|(id, _)| {
                self.cutter.is_silent(id, since_us) && self.marks.waits_for(&(id.worker_index(), id.kind))
            })
    }

    /// Between continents that election takes three of the four round trips that a block may last. So a
    /// block that has run long has no time for one, even once its cause is gone. A burst is no such cause.
    fn is_behind(&self, now_us: Micros, timing: &Timing) -> bool {
        timing.spans_continents()
            && now_us - self.sealed_us > timing.shortest_block_us * 4 / 3
            && !self.cutter.is_pacing()
    }

    /// Names each restarted primary's new incarnation, and ends a cold start once four are caught up.
    fn admit_members(&mut self, now_us: Micros, view: &View, anchor: &mut Anchor) {
        anchor.members[view.me.index()] = view.incarnation;
        let mut active = usize::from(view.standing == Standing::Active);
        for (replica, vertex) in view.peers.heard(now_us).filter(|(_, vertex)| vertex.term == self.term) {
            let member = &mut anchor.members[replica.index()];
            match vertex.standing {
                Standing::Active => active += usize::from(*member == vertex.incarnation),
                Standing::Blank | Standing::Recovering => *member = vertex.incarnation,
            }
        }
        if active >= QUORUM {
            self.start = Start::Warm;
        }
    }

    /// Gives each restarted worker new lanes. Its old ones end where the anchor before left them.
    fn open_lanes(&mut self, now_us: Micros, view: &View, anchor: &mut Anchor) {
        let own =
            view.holdings.incarnations(view.me, &anchor.cut, now_us.saturating_sub(view.timing.patience_us));
        // A vertex that votes in this term is newer than any that an earlier leader acted on.
        let others = view.peers.heard(now_us).filter(|(replica, vertex)| {
            vertex.vote.term == self.term && vertex.incarnation == anchor.members[replica.index()]
        });
        let announced = others.map(|(replica, vertex)| (replica, &vertex.workers)).chain([(view.me, &own)]);
        for (replica, workers) in announced {
            for (shard, &incarnation) in (0..).map(Shard).zip(workers) {
                let lane = LaneId { shard, replica, kind: LaneKind::Cancels, incarnation };
                let worker = &mut anchor.cut.0[lane.worker_index()];
                if incarnation != Incarnation(0) && incarnation != worker.incarnation {
                    *worker = WorkerTips { incarnation, tips: Default::default() };
                }
            }
        }
        self.cutter.forget_ended(&anchor.cut);
    }

    fn may_seal(&mut self, now_us: Micros, view: &View, anchor: &Anchor) -> bool {
        // Marks come from this replica's own receipts, so a shard whose worker is stuck has none.
        let since_us = now_us.saturating_sub(view.timing.worker_silence_us);
        let shards: Vec<Shard> = view.holdings.heard_since(since_us).collect();
        let others: Vec<_> = view.peers.active(now_us).collect();
        for (id, tip) in anchor.cut.lanes() {
            let running = id.replica == view.me
                || others.iter().any(|(replica, vertex)| {
                    *replica == id.replica && vertex.workers[usize::from(id.shard.0)] == id.incarnation
                });
            let waited_for = self.start == Start::Warm && running && shards.contains(&id.shard);
            // A lane that the leader itself holds back is not late.
            let mark = mark_of(self.cutter.nameable(id), tip).filter(|_| waited_for);
            self.marks.set((id.worker_index(), id.kind), mark);
        }
        self.marks.lowest(now_us);
        let mut waited =
            anchor.cut.lanes().filter(|(id, _)| self.marks.waits_for(&(id.worker_index(), id.kind)));
        let covered = waited.all(|(id, tip)| {
            mark_of(self.cutter.named(id), tip).is_none_or(|mark| mark.0 + MARK_DISTANCE > anchor.height.0)
        });
        let regards = anchor.cut.lanes().map(|(id, tip)| match mark_of(self.cutter.nameable(id), tip) {
            None => Regard::Unmarked,
            Some(_) if self.marks.waits_for(&(id.worker_index(), id.kind)) => Regard::WaitedFor,
            Some(mark) => Regard::Late(mark),
        });
        let shortest_us = self.caution.shortest_block_us(now_us, regards, &view.timing);
        let open_us = now_us - self.sealed_us;
        open_us >= if covered { shortest_us } else { view.timing.longest_block_us }
    }
}

/// A lane that has batches, but no receipt here yet, may hold anything.
fn mark_of(receipt: Option<Receipt>, named: Tip) -> Option<Height> {
    receipt.map_or((named.seq > 0).then_some(Height(0)), |receipt| receipt.mark)
}

#[cfg(test)]
mod tests;
