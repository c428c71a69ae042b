//! A node that outlives the others keeps what it has run.

use std::sync::Arc;

use tidewater_executor::{Retention, Role};
use tidewater_store::FakeDisk;
use tidewater_types::*;
use tidewater_verify::RolledForward;

use crate::snapshots::damage;
use crate::world::{GENESIS, World, executor};

const FOLLOWER: NodeId = NodeId::Follower(FollowerId(0));

/// No snapshot falls due in these tests.
fn venue() -> World {
    let retention = Retention { snapshot_every_ms: 60_000, ..Retention::default() };
    let mut world = World::with_venue(1, retention);
    world.start(FOLLOWER, Role::Follower { upstreams: vec![executor(0)] }, retention, FakeDisk::default());
    world
}

/// The block that a restore from this disk would go on from.
fn restorable(disk: &FakeDisk) -> Height {
    let end = RolledForward::run(Arc::new(disk.copy()), &GENESIS, u64::MAX).unwrap();
    end.check_complete().map_or(Height(0), |()| end.anchor().height)
}

#[test]
fn a_block_outlives_a_power_cut_a_second_later_whatever_follows_it() {
    type Sequel = fn(&mut World);
    let sequels: [(usize, Sequel); 4] = [
        (1, |world| world.wait_ms(1_000)),
        (1, |world| world.trade_ms(1_000, 1)),
        // A burst, which puts other writes off.
        (5_000, |world| world.wait_ms(1_000)),
        (5_000, |world| world.trade_ms(1_000, 5_000)),
    ];
    for (case, (junk, sequel)) in sequels.into_iter().enumerate() {
        let mut world = venue();
        world.trade_ms(2_000, 1);
        world.trade_ms(10, junk);
        let served = world.header(FOLLOWER).height;
        sequel(&mut world);
        for node in [FOLLOWER, executor(0)] {
            let kept = restorable(&world.kill(node));
            assert!(kept >= served, "case {case}: {node} served {served}, and kept {kept}");
        }
    }
}

#[test]
fn a_survivor_that_restarts_alone_still_has_its_last_blocks_as_one_piece() {
    let mut world = venue();
    world.trade_ms(3_000, 1);
    let served = world.header(FOLLOWER).height;
    world.trade_ms(600, 1);
    world.kill(executor(0));
    let pieces = world.files(FOLLOWER, "input").len();
    for _ in 0..2 {
        let disk = world.kill(FOLLOWER);
        world.start(FOLLOWER, Role::Follower { upstreams: vec![executor(0)] }, Retention::default(), disk);
        assert_eq!(
            (world.files(FOLLOWER, "input").len(), world.files(FOLLOWER, "tail").len()),
            (pieces + 1, 0)
        );
        assert!(restorable(&world.node(FOLLOWER).disk) >= served);
    }
}

#[test]
fn a_clean_stop_keeps_every_block_that_was_served_and_serves_no_more() {
    let mut world = venue();
    world.trade_ms(130, 1);
    let served = world.header(FOLLOWER);
    world.node(FOLLOWER).machine.archivist.close();
    world.wait_ms(2);
    let verified =
        tidewater_verify::verify(Arc::new(world.node(FOLLOWER).disk.copy()), None, None, |_| {}).unwrap();
    assert_eq!((verified.last, verified.unrecorded_blocks), (served, 0));
    world.run_ms(10);
    assert_eq!(world.node(FOLLOWER).halted.as_deref(), Some("it is stopping"));

    let (pieces, disk) = (world.files(FOLLOWER, "input"), world.kill(FOLLOWER));
    world.start(FOLLOWER, Role::Follower { upstreams: vec![executor(0)] }, crate::venue::frequent(), disk);
    world.trade_ms(2_000, 1);
    assert!(world.files(FOLLOWER, "input").starts_with(&pieces), "a piece was written again");
    world.assert_whole(FOLLOWER);
}

#[test]
fn trading_goes_on_while_the_archivist_is_stuck_until_its_queue_is_full() {
    let mut world = World::with_venue(1, crate::venue::frequent());
    world.node(executor(0)).machine.archivist_stuck_until_us = Micros::MAX;
    let files = world.files(executor(0), "");
    world.trade_ms(3_000, 1);
    world.assert_agreed();
    while world.header(executor(0)).height == world.next.height {
        assert!(world.metric(executor(0), "archive_queued_bytes") < 270e6);
        world.trade_ms(10, 20_000);
    }
    assert_eq!(world.files(executor(0), ""), files);
    world.node(executor(0)).machine.archivist_stuck_until_us = 0;
    world.run_ms(100);
    world.assert_agreed();
}

#[test]
fn damage_to_the_newest_input_costs_only_the_blocks_from_there_on() {
    let mut world = venue();
    world.trade_ms(3_000, 1);
    let (tail, disk) = (world.files(FOLLOWER, "tail"), world.kill(FOLLOWER));
    damage(&disk, &tail[2]);
    assert_eq!(restorable(&disk).0 + 1, tail[2]["tail-".len()..][..16].parse::<u64>().unwrap());
    world.start(FOLLOWER, Role::Follower { upstreams: vec![executor(0)] }, crate::venue::frequent(), disk);
    world.trade_ms(2_000, 1);
    world.assert_agreed();
    world.assert_whole(FOLLOWER);
}

#[test]
fn the_newest_input_outlives_a_start_that_could_not_read_it() {
    let mut world = venue();
    world.trade_ms(3_000, 1);
    world.kill(executor(0));
    let (tail, disk) = (world.files(FOLLOWER, "tail"), world.kill(FOLLOWER));
    let kept = restorable(&disk);
    disk.set_unreadable(Some(tail[2].clone()));
    world.start(
        FOLLOWER,
        Role::Follower { upstreams: vec![executor(0)] },
        Retention::default(),
        disk.clone(),
    );
    world.wait_ms(3_000);
    disk.set_unreadable(None);
    assert_eq!(restorable(&disk), kept);
}
