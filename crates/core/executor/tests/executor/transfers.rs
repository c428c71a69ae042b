//! A transfer that keeps moving ends, while its source makes newer files and removes the old.

use tidewater_executor::{Retention, Role};
use tidewater_store::FakeDisk;
use tidewater_types::*;

use crate::snapshots::prune;
use crate::venue::frequent;
use crate::world::{Narrow, World, executor};

const FOLLOWER: NodeId = NodeId::Follower(FollowerId(0));

/// Its state has enough keys for a snapshot of megabytes, under rules that do not compress it. Returns that size too.
fn large_venue(replicas: u8) -> (World, u64) {
    let mut world = World::with_venue_under(seal::Rules::V6, replicas, frequent());
    world.trade_ms(1_000, 1_000);
    world.run_ms(1_500);
    let bytes = world.metric(executor(0), "snapshot_bytes") as u64;
    assert!(bytes > 2_000_000, "{bytes}");
    (world, bytes)
}

/// Lets the venue run, with `each_second` done that often, until `node` serves. The state shrinks as keys expire, so
/// it must get there by the snapshot that it began with.
#[track_caller]
fn await_serving(world: &mut World, node: NodeId, most_s: u64, mut each_second: impl FnMut(&mut World)) {
    let mut first = None;
    for _ in 0..most_s {
        for _ in 0..100 {
            world.run_ms(10);
            let Some(what) = world.status(node).waiting_for else { return };
            if let Some((_, length)) = what.split_once(" of ").filter(|_| what.starts_with("a snapshot from"))
            {
                assert_eq!(first.get_or_insert(length.to_owned()), length, "it began again");
            }
        }
        each_second(world);
    }
    panic!("{node} still waits for {:?}", world.status(node).waiting_for);
}

#[test]
fn a_replica_on_a_slow_link_catches_up_although_snapshots_and_logs_are_gone_meanwhile() {
    for seconds in [5, 15] {
        let (mut world, bytes) = large_venue(2);
        prune(&mut world);
        world.narrow = Some(Narrow::new(executor(2), bytes / seconds));
        world.start_replica(2, frequent(), FakeDisk::default());
        await_serving(&mut world, executor(2), 3 * seconds, prune);
        world.assert_agreed();
        assert!(world.metric(executor(2), "executed_total") < 1_000.0);
    }
}

#[test]
fn a_download_goes_on_where_it_was_when_its_link_drops_or_stands_still() {
    let (mut world, bytes) = large_venue(1);
    prune(&mut world);
    world.narrow = Some(Narrow::new(executor(1), bytes / 10));
    world.start_replica(1, frequent(), FakeDisk::default());
    await_serving(&mut world, executor(1), 15, |world| {
        world.silent.insert(executor(0));
        world.wait_ms(700);
        world.silent.clear();
        world.cut(executor(1), executor(0));
    });
    world.assert_agreed();
}

#[test]
fn a_follower_on_a_slow_link_gets_blocks_that_each_take_longer_than_its_patience() {
    let mut world = World::with_venue(3, frequent());
    world.start(
        FOLLOWER,
        Role::Follower { upstreams: [0, 1, 2].map(executor).into() },
        frequent(),
        FakeDisk::default(),
    );
    world.run_ms(1_000);
    world.narrow = Some(Narrow::new(FOLLOWER, 500_000));
    world.trade_ms(20, 20_000);
    let height = world.header(executor(0)).height;
    world.run_ms(20_000);
    assert!(world.header(FOLLOWER).height >= height);
    await_serving(&mut world, FOLLOWER, 60, |_| {});
}

#[test]
fn a_piece_comes_over_a_slow_link_although_its_source_discards_it_meanwhile() {
    let limited = Retention { discard_beyond_mb: Some(1), snapshot_every_ms: 3_000, ..Retention::default() };
    let mut world = World::with_venue(1, limited);
    world.trade_ms(100, 500);
    world.run_ms(3_000);
    let pieces = world.node(executor(0)).disk.handle().list().unwrap().into_iter();
    let (piece, bytes) = pieces.filter(|(name, _)| name.starts_with("input")).max_by_key(|it| it.1).unwrap();
    // It fetches nothing while its disk is nearly full.
    let disk = FakeDisk::default();
    disk.set_free_bytes(0);
    prune(&mut world);
    world.start_replica(1, Retention::default(), disk.clone());
    world.run_ms(100);
    world.assert_agreed();
    world.narrow = Some(Narrow::new(executor(1), bytes / 30));
    disk.set_free_bytes(u64::MAX);
    while world.narrow.as_ref().unwrap().passed_bytes < bytes / 2 {
        world.run_ms(100);
    }
    while world.files(executor(0), "input").contains(&piece) {
        world.trade_ms(100, 300);
    }
    assert!(!world.files(executor(1), "input").contains(&piece));
    world.run_ms(40_000);
    assert!(world.files(executor(1), "input").contains(&piece));
}

#[test]
fn the_lenders_blocks_go_on_from_the_middle_of_one_that_the_logs_began() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(500, 3);
    prune(&mut world);
    world.active = false;
    world.start_replica(1, frequent(), FakeDisk::default());
    world.trade_ms(100, 3);
    world.junk(0, 2);
    world.commit(false);
    let (index, ran) = (world.node(executor(1)).reported_index, world.metric(executor(1), "executed_total"));
    assert_eq!(index, world.next.id.index);
    let lenders = world.metric(executor(0), "executed_total");
    world.stop_feeding(1, index + 5);
    world.trade_ms(100, 3);
    world.active = true;
    world.trade_ms(100, 3);
    world.assert_agreed();
    let since = |node, before| world.metric(node, "executed_total") - before;
    assert_eq!(
        since(executor(1), ran),
        since(executor(0), lenders),
        "it ran each message, and took no other snapshot"
    );
}
