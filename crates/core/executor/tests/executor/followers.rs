//! Followers.

use std::sync::Arc;

use tidewater_executor::{Retention, Role};
use tidewater_store::FakeDisk;
use tidewater_types::peer::{Message, Step, ToExecutor};
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;
use tidewater_verify::verify;

use crate::venue::{ALICE, frequent};
use crate::world::{World, executor};

const FIRST: NodeId = NodeId::Follower(FollowerId(0));
const SECOND: NodeId = NodeId::Follower(FollowerId(1));

fn follow(world: &mut World, id: NodeId, upstreams: &[NodeId], retention: Retention, disk: FakeDisk) {
    world.start(id, Role::Follower { upstreams: upstreams.to_vec() }, retention, disk);
}

#[test]
fn followers_feed_each_other_and_answer_queries() {
    let mut world = World::with_venue(1, frequent());
    follow(&mut world, FIRST, &[executor(0)], frequent(), FakeDisk::default());
    follow(&mut world, SECOND, &[FIRST], frequent(), FakeDisk::default());
    world.trade_ms(500, 5);
    world.assert_agreed();
    let query = Query::Account { account: AccountId(0) };
    let answer = world.query(SECOND, ALICE, query.clone());
    assert!(matches!(answer, Answer::Account(_)));
    assert_eq!(answer, world.query(executor(0), ALICE, query));
}

#[test]
fn a_follower_leaves_an_upstream_that_is_dead_or_silent() {
    let mut world = World::with_venue(3, frequent());
    follow(&mut world, FIRST, &[0, 1, 2].map(executor), frequent(), FakeDisk::default());
    world.kill(executor(0));
    world.trade_ms(20, 1);
    world.assert_agreed();
    world.silent.insert(executor(1));
    world.trade_ms(500, 1);
    world.kill(executor(1));
    assert_eq!(world.header(FIRST), world.header(executor(2)));

    world.kill(executor(2));
    world.wait_ms(500);
    assert!(world.status(FIRST).waiting_for.unwrap().contains("from an upstream"));
}

#[test]
fn a_follower_leaves_an_executor_that_limps_and_stays_away_while_it_does() {
    let mut world = World::with_venue(2, frequent());
    follow(&mut world, FIRST, &[0, 1].map(executor), frequent(), FakeDisk::default());
    world.trade_ms(100, 1);
    for _ in 0..20 {
        world.silent.insert(executor(0));
        world.trade_ms(200, 1);
        assert_eq!(world.header(FIRST), world.header(executor(1)));
        world.silent.clear();
        world.trade_ms(30, 1);
    }
}

#[test]
fn a_follower_waits_out_a_busy_follower_above_it_and_leaves_a_frozen_one() {
    let mut world = World::with_venue(1, frequent());
    follow(&mut world, FIRST, &[executor(0)], frequent(), FakeDisk::default());
    follow(&mut world, SECOND, &[FIRST, executor(0)], frequent(), FakeDisk::default());
    world.trade_ms(1_500, 1);
    world.assert_agreed();
    world.silent.insert(FIRST);
    let before = world.header(SECOND);
    world.trade_ms(3_000, 1);
    assert_eq!(world.header(SECOND), before, "it crowded onto the next upstream");
    world.trade_ms(2_500, 1);
    assert_eq!(world.header(SECOND), world.header(executor(0)));
}

#[test]
fn a_follower_goes_back_to_its_first_upstream_after_a_pause_in_the_blocks() {
    let mut world = World::with_venue(2, frequent());
    follow(&mut world, FIRST, &[0, 1].map(executor), frequent(), FakeDisk::default());
    world.trade_ms(20, 1);
    world.wait_ms(500);
    world.trade_ms(1_500, 1);
    world.silent.insert(executor(1));
    world.trade_ms(100, 1);
    assert_eq!(world.header(FIRST), world.header(executor(0)));
}

#[test]
fn a_follower_serves_only_while_its_upstream_does() {
    let mut world = World::with_venue(1, frequent());
    follow(&mut world, FIRST, &[executor(0)], frequent(), FakeDisk::default());
    follow(&mut world, SECOND, &[FIRST], frequent(), FakeDisk::default());
    world.active = false;
    world.run_ms(20);
    assert_eq!(world.metric(SECOND, "serving"), 0.0);
    world.active = true;
    world.run_ms(20);
    world.assert_agreed();
}

#[test]
fn a_follower_that_comes_too_late_starts_from_a_snapshot() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(100, 5);
    world.run_ms(42_000);
    let disk = world.kill(executor(0));
    world.start_replica(0, frequent(), disk);
    follow(&mut world, FIRST, &[executor(0)], frequent(), FakeDisk::default());
    world.trade_ms(200, 5);
    world.assert_agreed();
    assert!(world.metric(FIRST, "executed_total") < 200.0, "it ran the old blocks");
    world.run_ms(2_000);
    world.assert_whole(FIRST);
}

#[test]
fn a_follower_keeps_its_snapshot_however_long_it_takes_to_go_on_from_it() {
    let mut world = World::with_venue(1, frequent());
    world.run_ms(42_000);
    world.tamper = |_, message| {
        if let Message::Executor(ToExecutor::Replay { .. }) = message {
            *message = ToExecutor::BlocksTaken(Height(0)).into();
        }
    };
    follow(&mut world, FIRST, &[executor(0)], frequent(), FakeDisk::default());
    world.run_ms(500);
    let loaded = world.header(FIRST);
    assert!(loaded.height > Height(4_000));
    world.run_ms(48_000);
    assert_eq!(world.header(FIRST), loaded, "it fetched another snapshot");
    world.tamper = |_, _| {};
    world.run_ms(8_000);
    world.assert_agreed();
}

#[test]
fn a_follower_stops_at_a_hash_that_it_cannot_reproduce() {
    let mut world = World::with_venue(1, frequent());
    follow(&mut world, FIRST, &[executor(0)], frequent(), FakeDisk::default());
    world.tamper = |_, message| {
        if let Message::Executor(ToExecutor::Replay { replay, .. }) = message {
            Arc::make_mut(replay).steps.retain(|step| matches!(step, Step::Advance(_)));
        }
    };
    world.trade_ms(10, 1);
    let reason = world.node(FIRST).halted.clone().unwrap();
    assert!(reason.starts_with(&format!("block {} has hash", world.header(executor(0)).height)), "{reason}");
}

#[test]
fn an_archive_has_every_block_across_restarts_and_verifies() {
    let mut world = World::with_venue(1, frequent());
    let mut disk = FakeDisk::default();
    for _ in 0..4 {
        follow(&mut world, FIRST, &[executor(0)], frequent(), disk);
        world.trade_ms(1_700, 5);
        world.assert_agreed();
        disk = world.kill(FIRST);
        world.trade_ms(100, 5);
    }
    let whole = verify(Arc::new(disk), None, None, |_| {}).unwrap();
    assert!(whole.first == Height(1) && whole.last.height > Height(600), "{whole:?}");
}

#[test]
fn a_late_follower_is_fed_from_its_upstreams_disk() {
    let upstream = frequent();
    let mut world = World::with_venue(1, upstream);
    world.trade_ms(2_500, 5);
    let disk = world.kill(executor(0));
    world.start_replica(0, upstream, disk);
    follow(&mut world, FIRST, &[executor(0)], frequent(), FakeDisk::default());
    world.trade_ms(1_000, 5);
    world.assert_agreed();
    let disk = world.kill(FIRST);
    assert_eq!(verify(Arc::new(disk), None, None, |_| {}).unwrap().first, Height(1));
}
