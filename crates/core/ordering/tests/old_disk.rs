use tidewater_ordering::Primary;
use tidewater_store::FakeDisk;
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Message, ToExecutor, ToPrimary};
use tidewater_types::venue::Layout;
use tidewater_types::{Incarnation, NodeId, ReplicaId, Shard};

/// What a restarted primary tells its executor, which has stored a snapshot of anchor 20.
fn told(pruned: u64, unarchived: u64, disk_low: bool) -> Vec<ToExecutor> {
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
        snapshot: tidewater_types::peer::Stored { index: 20, unarchived },
        disk_low,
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
        Command::Send(_, Message::Executor(message)) => Some(message),
        _ => None,
    };
    out.0.into_iter().filter_map(asked).collect()
}

fn asked_beside_a_worker_that_pruned(pruned: u64) -> Vec<u64> {
    let asked = |message| if let ToExecutor::StoreSnapshot { base } = message { Some(base) } else { None };
    told(pruned, 0, false).into_iter().filter_map(asked).collect()
}

#[test]
fn a_nearly_full_archive_is_told_of_a_gap_that_keeps_the_logs() {
    for (unarchived, disk_low, is_told) in [(5, true, true), (0, true, false), (5, false, false)] {
        assert_eq!(told(0, unarchived, disk_low).contains(&ToExecutor::InputAwaited(Some(1))), is_told);
    }
}

#[test]
fn a_snapshot_must_cover_what_a_worker_has_dropped() {
    assert_eq!(asked_beside_a_worker_that_pruned(20), []);
    assert_eq!(asked_beside_a_worker_that_pruned(50), [50]);
}
