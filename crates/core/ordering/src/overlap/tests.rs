//! A leader whose executors are offered more than they run, through one heavy lane.

use std::sync::Arc;

use tidewater_admission::CapacityFinder;
use tidewater_policy::timers::Timers;
use tidewater_store::FakeDisk;
use tidewater_types::dag::{Anchor, AnchorId, Standing, Start, Term};
use tidewater_types::venue::Layout;
use tidewater_types::vertex::{Echo, Gossip, Vertex, Watermark};
use tidewater_types::{Incarnation, REPLICAS, ReplicaId, Shard};

use super::*;
use crate::chain::Chain;
use crate::leader::Leader;
use crate::peers::Heard;

const RUN: Incarnation = Incarnation(1);
const LANE: LaneId =
    LaneId { shard: Shard(0), replica: ReplicaId(1), kind: LaneKind::Heavy, incarnation: RUN };
const PACE_US: Micros = 2_000;
/// Each batch is a millisecond of the executors' work.
const BATCH_BYTES: u32 = 20_000;
const FULL: Pressure = Pressure {
    executor_us: TARGET_US as u32 + 2_000,
    workers_ms: 0,
    cost_per_ms: 500,
    bytes_per_10_us: 200,
    busy_percent: 100,
};

struct Rig {
    now_us: Micros,
    view: View,
}

impl Rig {
    /// This replica has so many batches, and the others `certified`.
    fn new(batches: u64, certified: u64, pressure: Pressure) -> Self {
        let layout =
            Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: PACE_US };
        let mut chain = Chain::open(FakeDisk::default().handle(), 1).unwrap();
        let mut cut = Cut::empty(1);
        cut.0.iter_mut().for_each(|worker| worker.incarnation = RUN);
        let id = AnchorId { index: 1, ..AnchorId::default() };
        let first = Anchor { id, members: [RUN; REPLICAS], start: Start::Warm, cut, ..Anchor::genesis(1) };
        chain.promise(Term { number: 1, leader: ReplicaId(0), incarnation: RUN });
        chain.restart_from(Arc::new(first));
        let (now_us, mut view) = (1_000_000, View::new(ReplicaId(0), RUN, Standing::Active, layout, chain));
        for seq in 1..=batches {
            let receipt =
                Receipt { lane: LANE, tip: Tip { seq, digest: 0 }, watermark: None, bytes: BATCH_BYTES };
            view.holdings.record(now_us, Shard(0), RUN, true, &[receipt]);
        }
        for replica in ReplicaId::all().skip(1) {
            let mut vertex = vertex(replica, &view);
            vertex.receipts.raise(LANE, Tip { seq: certified, digest: 0 });
            let echoes = [Echo { incarnation: RUN, round: now_us, held_us: 0 }; REPLICAS];
            let gossip = Gossip { pressure, echoes, ..Gossip::default() };
            view.peers.set_link(replica, true);
            view.peers.record(now_us, Heard { vertex: Arc::new(vertex), gossip });
        }
        Self { now_us, view }
    }

    /// How many batches a new leader has proposed after 20 ms.
    fn proposed(mut self, overdue: Option<Height>) -> u64 {
        let (view, mut overlap) = (&self.view, Overlap::new(self.now_us, &self.view));
        let linked =
            std::array::from_fn(|replica| view.peers.newest(ReplicaId(replica as u8)).map(|it| &**it));
        let cuts = (0..10).map(|_| {
            self.now_us += PACE_US;
            overlap.advance(self.now_us, view, &linked, view.quorum_pressure(self.now_us), overdue)
        });
        cuts.map(|cut| cut.tip(LANE).unwrap().seq).max().unwrap()
    }

    /// A new leader's first anchor.
    fn anchor(&self) -> Arc<Anchor> {
        let term = self.view.chain.term();
        let mut own = Vertex { round: self.now_us + PACE_US, term, ..vertex(self.view.me, &self.view) };
        let mut leader = Leader::new(self.now_us, self.now_us, Start::Warm, &self.view);
        self.view.peers.all().for_each(|it| own.links[it.author.index()] = it.link());
        leader
            .propose(&mut own, 0, Default::default(), &mut CapacityFinder::new(PACE_US), &self.view)
            .unwrap()
    }
}

fn vertex(author: ReplicaId, view: &View) -> Vertex {
    let receipts = view.chain.tip().cut.clone();
    Vertex { standing: Standing::Active, workers: vec![RUN], receipts, ..Vertex::empty(author, RUN, 1) }
}

#[track_caller]
fn assert_paced(proposed: u64) {
    assert!((15..=25).contains(&proposed), "{proposed} ms of work was proposed in 20 ms");
}

#[test]
fn a_new_leader_paces_what_the_last_held_back_by_the_speed_of_full_executors() {
    assert_paced(Rig::new(2_000, 2_000, FULL).proposed(None));
}

#[test]
fn a_leader_whose_own_worker_is_behind_still_paces() {
    assert_paced(Rig::new(500, 510, FULL).proposed(None));
    assert_eq!(Rig::new(0, 510, FULL).proposed(None), 510);
}

#[test]
fn full_executors_are_given_only_a_little_at_once_for_a_seals_sake() {
    let overdue = Some(Height(1));
    assert_eq!(Rig::new(50, 50, FULL).proposed(overdue), 50);
    assert_paced(Rig::new(500, 500, FULL).proposed(overdue));
    assert_eq!(Rig::new(500, 500, Pressure { executor_us: 0, ..FULL }).proposed(overdue), 500);
}

#[test]
fn executors_whose_time_goes_on_steps_are_not_taken_to_be_as_slow_with_what_a_seal_needs() {
    let filling = Pressure { bytes_per_10_us: FULL.bytes_per_10_us / 5, ..FULL };
    assert_eq!(Rig::new(40, 40, filling).proposed(Some(Height(1))), 40);
}

#[test]
fn seals_wait_longer_for_a_trailing_worker_while_the_executors_are_full_and_after_a_takeover_then() {
    let Timers { lane_patience_us, full_patience_us, .. } = Timers::new(PACE_US, 0);
    let mut calm = Rig::new(0, 0, Pressure::default());
    assert_eq!(calm.anchor().constants.lane_patience_us, lane_patience_us);
    let anchor = Rig::new(500, 500, FULL).anchor();
    assert_eq!(anchor.constants.lane_patience_us, full_patience_us);
    calm.view.chain.restart_from(anchor);
    assert_eq!(calm.anchor().constants.lane_patience_us, full_patience_us);
}

#[test]
fn heavy_batches_that_wait_at_their_authors_are_a_flood_while_they_move_and_fill_the_venue_at_four() {
    for (authors, cut, has_moved, expected) in [
        (1, 15, true, [false, false]),
        (1, 500, true, [true, false]),
        (4, 500, true, [true, true]),
        (4, 500, false, [false, false]),
    ] {
        let Rig { now_us, view } = Rig::new(0, 0, Pressure::default());
        let vertices = Vec::from_iter(ReplicaId::all().map(|replica| {
            let mut vertex = vertex(replica, &view);
            ReplicaId::all().for_each(|replica| {
                vertex.receipts.raise(LaneId { replica, ..LANE }, Tip { seq: 10, digest: 0 })
            });
            let mut seqs = [0; 3];
            seqs[LaneKind::Heavy as usize] = if replica.0 < authors { cut } else { 10 };
            Vertex { watermarks: vec![Watermark { seqs, ..Watermark::default() }], ..vertex }
        }));
        let (mut overlap, linked) =
            (Overlap::new(now_us, &view), std::array::from_fn(|it| Some(&vertices[it])));
        let then_us = now_us + if has_moved { PACE_US } else { view.timers.lagging_us };
        for now_us in [now_us, then_us] {
            overlap.advance(now_us, &view, &linked, Pressure::default(), None);
        }
        assert_eq!(
            [overlap.is_flooded(then_us, Pressure::default()), overlap.is_full()],
            expected,
            "{authors} {cut} {has_moved}"
        );
    }
}
