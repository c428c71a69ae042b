//! Times the [stages](tidewater_policy::stages) of this replica's own batches, from its worker's receipt to their commit.
//!
//! All of that shows here, whoever leads. An anchor comes with its leader's receipts, so it also shows which batches the leader
//! had and left out. The executor keeps the histograms, since only it knows what a batch holds.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_types::batch::LaneId;
use tidewater_types::dag::{Anchor, AnchorId};
use tidewater_types::peer::{LaneWait, Receipt};
use tidewater_types::{Micros, ReplicaId};

use crate::holdings::MAX_WAITING_RECEIPTS;
use crate::view::View;

/// When a lane first reached each place, for the batches that are not committed.
#[derive(Default)]
struct Reached {
    seq: u64,
    times_us: VecDeque<(u64, Micros)>,
}

impl Reached {
    fn note(&mut self, now_us: Micros, seq: u64) {
        if seq > self.seq && self.times_us.len() < MAX_WAITING_RECEIPTS {
            self.seq = seq;
            self.times_us.push_back((seq, now_us));
        }
    }

    /// Forgets the batches before this one.
    fn when_us(&mut self, seq: u64) -> Option<Micros> {
        while self.times_us.pop_front_if(|(reached, _)| *reached < seq).is_some() {}
        self.times_us.front().map(|&(_, at_us)| at_us)
    }
}

#[derive(Default)]
struct Lane {
    synced: Reached,
    at_leader: Reached,
    proposed: Reached,
    committed: u64,
}

#[derive(Default)]
pub struct Timing {
    lanes: BTreeMap<LaneId, Lane>,
    tip: AnchorId,
}

impl Timing {
    pub fn note_receipts(&mut self, now_us: Micros, receipts: &[Receipt]) {
        for receipt in receipts {
            if let Some(lane) = self.lanes.get_mut(&receipt.lane) {
                lane.synced.note(now_us, receipt.tip.seq);
            }
        }
    }

    /// Call it whenever the chain may have grown.
    pub fn note_tip(&mut self, now_us: Micros, view: &View) {
        let tip = view.chain.tip();
        if std::mem::replace(&mut self.tip, tip.id) == tip.id {
            return;
        }
        self.lanes.retain(|&id, _| tip.cut.tip(id).is_some());
        for (id, proposed) in own_lanes(view.me, tip) {
            let lane =
                self.lanes.entry(id).or_insert_with(|| Lane { committed: proposed, ..Lane::default() });
            let at_leader = match view.peers.newest(tip.id.term.leader) {
                Some(leader) => leader.receipts.tip(id).unwrap_or_default(),
                None => view.holdings.tip(id),
            };
            lane.at_leader.note(now_us, at_leader.seq.max(proposed));
            lane.proposed.note(now_us, proposed);
        }
    }

    /// For committed anchors that go to the executor now. Where one adds several batches to a lane, the middle one stands for all.
    pub fn waits(&mut self, now_us: Micros, me: ReplicaId, anchors: &[Arc<Anchor>]) -> Vec<LaneWait> {
        let mut waits = Vec::new();
        for anchor in anchors {
            for (id, last) in own_lanes(me, anchor) {
                let Some(lane) = self.lanes.get_mut(&id).filter(|it| last > it.committed) else { continue };
                let seq = (std::mem::replace(&mut lane.committed, last) + 1).midpoint(last);
                // A stage that was over before this replica's own sync took no time of its own.
                let synced_us = lane.synced.when_us(seq).unwrap_or(now_us);
                let at_leader_us = lane.at_leader.when_us(seq).unwrap_or(now_us).max(synced_us);
                let proposed_us = lane.proposed.when_us(seq).unwrap_or(now_us).max(at_leader_us);
                waits.push(LaneWait {
                    anchor: anchor.id.index,
                    lane: id,
                    proposal_us: at_leader_us - synced_us,
                    held_us: proposed_us - at_leader_us,
                    vote_us: now_us.saturating_sub(proposed_us),
                    committed_us: now_us,
                });
            }
        }
        waits
    }
}

fn own_lanes(me: ReplicaId, anchor: &Anchor) -> impl Iterator<Item = (LaneId, u64)> {
    anchor.cut.lanes().filter(move |(id, _)| id.replica == me).map(|(id, tip)| (id, tip.seq))
}
