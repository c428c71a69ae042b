use tidewater_ordering::Primary;
use tidewater_store::FakeDisk;
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Message, ToExecutor, ToPrimary};
use tidewater_types::venue::Layout;
use tidewater_types::{Incarnation, NodeId, ReplicaId, Shard};

/// The snapshots that a restarted primary asks for, with one of anchor 20 stored.
fn asked_beside_a_worker_that_pruned(pruned: u64) -> Vec<u64> {
    let (me, now, mut out) = (ReplicaId(0), Now { mono_us: 1, wall_ms: 1 }, Outbox::default());
    let layout = Layout { shards: 2, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    let mut primary = Primary::open(me, layout, Incarnation(1), FakeDisk::default().handle()).unwrap();
    let receipts = ToPrimary::Receipts {
        incarnation: Incarnation(2),
        opened: true,
        pruned,
        starved: false,
        sync_us: 0,
        watermark: Default::default(),
        lanes: vec![],
    };
    let executed = ToPrimary::Executed {
        index: 20,
        height: Default::default(),
        header: Default::default(),
        snapshot: tidewater_types::peer::Stored { index: 20, unarchived: 0 },
        disk_low: false,
        done: Default::default(),
    };
    for (from, message) in [
        (NodeId::Worker(me, Shard(1)), receipts),
        (NodeId::Executor(me), ToPrimary::Follow { after: 20 }),
        (NodeId::Executor(me), executed),
    ] {
        primary.handle_message(now, from, message.into(), &mut out);
    }
    primary.poll(now, &mut out).unwrap();
    let asked = |command| match command {
        Command::Send(_, Message::Executor(ToExecutor::StoreSnapshot { base })) => Some(base),
        _ => None,
    };
    out.0.into_iter().filter_map(asked).collect()
}

#[test]
fn a_snapshot_must_cover_what_a_worker_has_dropped() {
    assert_eq!(asked_beside_a_worker_that_pruned(20), []);
    assert_eq!(asked_beside_a_worker_that_pruned(50), [50]);
}
