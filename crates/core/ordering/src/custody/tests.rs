use tidewater_types::batch::{LaneKind, Tip};
use tidewater_types::dag::WorkerTips;
use tidewater_types::{Incarnation, ReplicaId};

use super::*;

const LANE: LaneId =
    LaneId { shard: Shard(0), replica: ReplicaId(3), kind: LaneKind::Cancels, incarnation: Incarnation(9) };
const SINCE: u64 = 5;

fn batch(seq: u64) -> Batch {
    Batch::new(LANE, SINCE, Tip { seq: seq - 1, digest: 0 }, None, Default::default())
}

fn owed(custody: &mut Custody, synced: u64) -> Vec<u64> {
    custody.settle(Shard(0), |_| synced).iter().map(|batch| batch.tip.seq).collect()
}

#[test]
fn a_batch_is_kept_until_its_receipt() {
    let mut custody = Custody::default();
    assert!([1, 2, 4].iter().all(|&seq| custody.take(batch(seq), 0)));
    assert!(custody.holds(LANE, 1..=2) && !custody.holds(LANE, 1..=4));
    assert_eq!(owed(&mut custody, 1), []);
    assert!(!custody.holds(LANE, 1..=1) && custody.holds(LANE, 2..=2));
}

#[test]
fn a_restarted_worker_gets_each_batch_back_once_it_can_store_it() {
    let mut custody = Custody::default();
    assert!([3, 4, 6].iter().all(|&seq| custody.take(batch(seq), 2)));
    custody.doubt(Shard(1));
    assert_eq!(owed(&mut custody, 2), []);
    custody.doubt(Shard(0));
    assert_eq!(owed(&mut custody, 1), []);
    assert_eq!(owed(&mut custody, 2), [3, 4]);
    assert_eq!(owed(&mut custody, 2), []);
    assert_eq!(owed(&mut custody, 5), [6]);
}

#[test]
fn a_start_recalls_all_that_could_have_been_unsynced() {
    let (mut before, mut after, synced) = (Custody::default(), Custody::default(), 100);
    let taken: Vec<u64> = (1..300).filter(|&seq| before.take(batch(seq), synced)).collect();
    assert_eq!(taken, Vec::from_iter(101..=164));
    // Before its worker's disk was replaced, this replica had voted for more of the lane.
    (1..=200).chain(101..=164).for_each(|seq| after.recall(batch(seq)));
    assert_eq!(owed(&mut after, synced), Vec::from_iter(101..=200));
    assert!(!after.holds(LANE, 100..=100));
}

#[test]
fn only_what_the_base_covers_is_pruned() {
    let mut custody = Custody::default();
    (1..=3).for_each(|seq| custody.recall(batch(seq)));
    let mut base = Anchor::genesis(1);
    base.id.index = SINCE - 1;
    custody.prune(&base);
    assert!(custody.holds(LANE, 1..=3), "the lane opens after the base");

    base.id.index = SINCE;
    let tips = [batch(2).tip, Tip::default(), Tip::default()];
    base.cut.0[LANE.worker_index()] = WorkerTips { incarnation: LANE.incarnation, tips };
    custody.prune(&base);
    assert!(!custody.holds(LANE, 2..=2) && custody.holds(LANE, 3..=3));

    base.cut.0[LANE.worker_index()].incarnation = Incarnation(10);
    custody.prune(&base);
    assert!(custody.lanes.is_empty(), "the lane has ended");
}
