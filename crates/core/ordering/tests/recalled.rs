//! A released primary's log may have the only copy of an answered cancel.

use std::sync::Arc;

use tidewater_log::Log;
use tidewater_ordering::{Primary, Record};
use tidewater_store::FakeDisk;
use tidewater_types::batch::{Batch, LaneId, LaneKind, Tip};
use tidewater_types::dag::{Anchor, AnchorId, Term};
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Message, ToWorker};
use tidewater_types::seal::Rules;
use tidewater_types::venue::Layout;
use tidewater_types::{Incarnation, NodeId, ReplicaId, Shard};

const ME: ReplicaId = ReplicaId(0);
const RUN: Incarnation = Incarnation(1);
const OLD_RULES: Rules = Rules(1);

fn batch(shard: u8) -> Batch {
    let lane = LaneId { shard: Shard(shard), replica: ME, kind: LaneKind::Cancels, incarnation: RUN };
    Batch::new(lane, 1, Tip::default(), None, "a cancel".into())
}

/// What the second shard's worker is given each of two times that it connects, if the log has a batch of each shard
/// and its oldest anchor is at `index`.
fn returned(index: u64, rules: Rules) -> Vec<Batch> {
    let (disk, term) = (FakeDisk::default(), Term { number: 1, leader: ME, incarnation: RUN });
    let (mut log, _) = Log::open(disk.handle(), |_, _: Record| {}).unwrap();
    let anchor = Some(Arc::new(Anchor { id: AnchorId { term, index }, rules, ..Anchor::genesis(2) }));
    log.append(&Record::BatchesV1(vec![batch(0), batch(1)]));
    let last = log.append(&Record::V1 { term, committed: index, anchor, on_trust: Vec::new() });
    while log.poll().unwrap() < last {
        log.sync();
        disk.settle();
    }

    let layout = Layout { shards: 2, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    let mut primary = Primary::open(ME, layout, Incarnation(2), disk.copy().handle()).unwrap();
    let (now, mut out) = (Now { mono_us: 1, wall_ms: 1 }, Outbox::default());
    primary.poll(now, &mut out).unwrap();
    for up in [true, false, true] {
        primary.handle_link(now, NodeId::Worker(ME, Shard(1)), up, &mut out);
    }
    let batch = |command| match command {
        Command::Send(_, Message::Worker(ToWorker::Returned(batch))) => Some(batch),
        _ => None,
    };
    out.0.into_iter().filter_map(batch).collect()
}

#[test]
fn a_worker_gets_its_batches_back_each_time_that_it_connects() {
    assert_eq!(returned(9, OLD_RULES), [batch(1), batch(1)]);
}

#[test]
fn also_in_a_venue_that_has_never_pruned() {
    assert_eq!(returned(1, OLD_RULES), [batch(1), batch(1)]);
}

#[test]
fn but_not_once_snapshots_cover_the_old_rules() {
    assert_eq!(returned(9, Rules::CURRENT), []);
}
