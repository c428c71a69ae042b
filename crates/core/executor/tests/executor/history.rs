//! Old blocks and old keys: nothing is lost, and what is damaged or was never had is got back.

use std::sync::Arc;

use tidewater_archivist::Backlog;
use tidewater_executor::Retention;
use tidewater_store::FakeDisk;
use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::*;
use tidewater_verify::{VerifyError, verify};

use crate::snapshots::{damage, prune};
use crate::venue::{ALICE, frequent};
use crate::world::{World, executor};

const NODE: NodeId = executor(0);

fn header(world: &mut World, height: Height) -> Answer {
    world.query(NODE, ALICE, Query::Header { height: Some(height) })
}

/// Neither a query nor a retry is told anything final, so the gateway asks another node.
fn assert_fate_unavailable(world: &mut World, key: Key) {
    assert_eq!(world.query(NODE, ALICE, Query::Fate { key }), Answer::Error(QueryError::Unavailable));
    let told = world.ask(NODE, peer::ToExecutor::LookUp(vec![(ALICE, key)]));
    assert_eq!(told, [peer::ToGateway::FatesLacking(vec![(ALICE, key)])]);
}

pub fn remove(disk: &FakeDisk, prefix: &str) {
    let mut handle = disk.handle();
    let names = handle.list().unwrap().into_iter().filter(|(name, _)| name.starts_with(prefix));
    assert!(names.map(|(name, _)| handle.remove(&name)).count() > 0);
    disk.settle();
}

fn restart(world: &mut World, retention: Retention) {
    let disk = world.kill(NODE);
    world.start_replica(0, retention, disk);
}

#[test]
fn a_keys_fate_never_changes_as_it_ages_or_across_restarts() {
    let mut world = World::with_venue(1, frequent());
    let (ran, never_sent) = (world.junk(1, 500), world.key());
    world.run_ms(10);
    let outcome = world.fate(NODE, ran);
    assert!(matches!(outcome, Fate::Ran { .. }));
    assert_eq!(world.fate(NODE, never_sent), Fate::Unseen);
    world.run_ms(10_100);
    for round in 0..40 {
        assert_eq!((world.fate(NODE, ran), world.fate(NODE, never_sent)), (outcome, Fate::NeverRan));
        world.run_ms(370);
        if round % 3 == 0 {
            restart(&mut world, frequent());
        }
    }
    let of_alice = Query::Admin(AdminQuery::Fate { sender: ALICE, key: ran });
    let told = world.query(NODE, SenderId::OPERATOR, of_alice.clone());
    assert_eq!(told, Answer::Admin(AdminAnswer::Fate(outcome)));
    assert_eq!(world.query(NODE, ALICE, of_alice), Answer::Error(QueryError::Forbidden));
    // By now the answers come from the archive, and without it there are none until a peer gives it back.
    let disk = world.kill(NODE);
    remove(&disk, "fates");
    // Or else a replay would make them again at once.
    remove(&disk, "snapshot-0000000000000000");
    world.start_replica(0, frequent(), disk);
    assert_fate_unavailable(&mut world, ran);
    assert_fate_unavailable(&mut world, never_sent);
}

#[test]
fn a_replica_that_jumped_never_guesses_and_then_fills_its_gap() {
    let mut world = World::with_venue(2, frequent());
    world.run_ms(20_000);
    let disk = world.kill(NODE);
    let ran = world.junk(1, 1);
    let missed = world.header(executor(1)).height;
    world.run_ms(20_000);
    prune(&mut world);
    world.tamper = |_, message| {
        if let peer::Message::Executor(repair @ peer::ToExecutor::Repair(_)) = message {
            *repair = peer::ToExecutor::ReplaysEnded;
        }
    };
    world.start_replica(0, frequent(), disk);
    world.run_ms(5_000);
    world.assert_agreed();
    assert_fate_unavailable(&mut world, ran);
    assert_eq!(header(&mut world, Height(missed.0 + 9)), Answer::Error(QueryError::Unavailable));
    assert_eq!(world.metric(NODE, "archive_awaits_input") + world.metric(NODE, "archive_fetching"), 2.0);

    // Its primary may vote on the snapshot, but must not prune by it.
    assert!(world.node(NODE).reported_snapshot >= world.base);
    assert!(world.node(NODE).reported_unarchived > missed.0 + 1_999);

    world.tamper = |_, _| {};
    world.run_ms(5_000);
    assert_eq!(world.node(NODE).reported_unarchived, 0);
    assert!(matches!(world.fate(NODE, ran), Fate::Ran { .. }));
    world.assert_whole(NODE);
}

#[test]
fn a_replica_that_jumped_calls_no_key_too_old_before_it_has_asked_for_it() {
    for away_ms in [20_000, 20_400, 20_800] {
        let mut world = World::with_venue(2, frequent());
        world.run_ms(20_000);
        let disk = world.kill(NODE);
        let ran = world.junk(1, 1);
        world.run_ms(away_ms);
        prune(&mut world);
        world.start_replica(0, frequent(), disk);
        let mut answers = Vec::new();
        for _ in 0..250 {
            world.run_ms(20);
            answers.push(world.query(NODE, ALICE, Query::Fate { key: ran }));
        }
        assert!(!answers.contains(&Answer::Fate(Fate::TooOld)), "after {away_ms} ms");
        assert!(matches!(answers.last(), Some(Answer::Fate(Fate::Ran { .. }))));
    }
}

#[test]
fn damaged_files_give_the_right_answer_or_unavailable() {
    let mut world = World::with_venue(1, frequent());
    let keys: Vec<Key> =
        (0..6_000).map(|_| world.junk(1, 1)).collect::<Vec<_>>().into_iter().step_by(30).collect();
    world.run_ms(10);
    let fates: Vec<Fate> = keys.iter().map(|&key| world.fate(NODE, key)).collect();
    world.run_ms(20_000);
    for name in world.files(NODE, "fates") {
        damage(&world.node(NODE).disk, &name);
    }
    let unavailable = Answer::Error(QueryError::Unavailable);
    let now: Vec<Answer> = keys.iter().map(|&key| world.query(NODE, ALICE, Query::Fate { key })).collect();
    assert!(now.iter().zip(&fates).all(|(now, &before)| *now == Answer::Fate(before) || *now == unavailable));
    assert!(now.contains(&unavailable) && now.iter().any(|answer| *answer != unavailable));
}

#[test]
fn blocks_survive_a_restart_and_still_chain() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(2_500, 2);
    restart(&mut world, frequent());
    let mut child = world.header(NODE);
    while child.height > Height(1) {
        let Answer::Header(parent) = header(&mut world, Height(child.height.0 - 1)) else {
            panic!("the parent of {} is missing", child.height)
        };
        assert_eq!(parent.digest(), child.parent);
        child = parent;
    }
}

#[test]
fn the_released_limits_lose_nothing_at_a_high_load() {
    let released = Retention { write_mb_per_s: 1, blocks_mb: 1, keys_mb: 1, replays_mb: 1, ..frequent() };
    let mut world = World::with_venue(1, released);
    world.trade_ms(1_000, 10_000);
    restart(&mut world, released);
    world.run_ms(1_100);
    world.assert_whole(NODE);
}

#[test]
fn whenever_the_power_fails_no_reported_snapshot_covers_a_block_that_is_not_archived() {
    for disk_steps in 0..12 {
        let mut world = World::with_venue(1, frequent());
        world.trade_ms(1_200, 2);
        world.node(NODE).disk_stalled = true;
        world.trade_ms(1_200, 2);
        for _ in 0..disk_steps {
            world.node(NODE).disk.step();
            world.trade_ms(10, 2);
        }
        // The logs keep only what the reported snapshot does not cover.
        world.base = world.node(NODE).reported_snapshot;
        restart(&mut world, frequent());
        world.run_ms(2_500);
        world.assert_agreed();
        world.assert_whole(NODE);
    }
}

#[test]
fn a_slow_disk_costs_trading_nothing_and_the_records_are_made_again_by_replay() {
    let mut world = World::with_venue(1, frequent());
    world.backlog = Backlog { run_bytes: 20_000, derived_bytes: 200_000, ..Backlog::default() };
    restart(&mut world, frequent());
    world.trade_ms(1_500, 20);
    world.node(NODE).disk_stalled = true;
    world.trade_ms(1_000, 20);
    let late = world.junk(1, 1);
    world.trade_ms(11_000, 20);
    assert_eq!((world.header(NODE).height, world.metric(NODE, "serving")), (world.next.height, 1.0));
    assert!(world.status(NODE).waiting_for.unwrap().starts_with("its archive's disk"));
    world.node(NODE).disk_stalled = false;
    world.run_ms(100);
    world.assert_agreed();
    assert!(world.metric(NODE, "archive_deferred_blocks_total") > 1_000.0);
    assert!(world.metric(NODE, "archive_gaps") > 0.0);

    world.run_ms(12_000);
    assert!(world.metric(NODE, "archive_replayed_blocks_total") > 1_000.0);
    assert!(matches!(world.fate(NODE, late), Fate::Ran { .. }));
    world.assert_whole(NODE);
}

#[test]
fn an_archive_that_falls_behind_asks_for_less_load_well_before_it_gives_records_up() {
    let mut world = World::with_venue(1, frequent());
    world.backlog = Backlog { run_bytes: 20_000, derived_bytes: 2_000_000, ..Backlog::default() };
    restart(&mut world, frequent());
    world.trade_ms(1_500, 20);
    assert_eq!(world.node(NODE).reported_archive_ms, 0);
    world.node(NODE).disk.hold_files(Some("records"));
    while world.metric(NODE, "archive_backlog_bytes") < 1_600_000.0 {
        world.trade_ms(100, 20);
    }
    assert_eq!(world.node(NODE).reported_archive_ms, 1_000);
    world.node(NODE).disk.hold_files(None);
    world.trade_ms(2_000, 20);
    assert_eq!(
        (world.node(NODE).reported_archive_ms, world.metric(NODE, "archive_deferred_blocks_total")),
        (0, 0.0)
    );
}

#[test]
fn memory_is_bounded_when_the_disk_takes_nothing() {
    let mut world = World::with_venue(1, frequent());
    world.backlog =
        Backlog { run_bytes: 20_000, derived_bytes: 100_000, input_bytes: 300_000, ..Backlog::default() };
    restart(&mut world, frequent());
    world.node(NODE).disk_stalled = true;
    world.trade_ms(5_000, 20);
    assert!(world.metric(NODE, "archive_backlog_bytes") < 600_000.0);
    world.node(NODE).disk_stalled = false;
    world.run_ms(12_000);
    world.assert_agreed();
    world.assert_whole(NODE);
}

#[test]
fn a_node_whose_writes_hang_soon_waits_for_its_disk() {
    let mut world = World::with_venue(1, frequent());
    world.backlog.hung_bytes = 400_000;
    restart(&mut world, frequent());
    world.node(NODE).disk_stalled = true;
    world.trade_ms(9_000, 20);
    assert_eq!(world.header(NODE).height, world.next.height);
    let [sooner, later] = [2_000, 5_000].map(|span_ms| {
        world.trade_ms(span_ms, 20);
        world.metric(NODE, "archive_backlog_bytes")
    });
    assert_eq!(sooner, later);
    assert!(world.status(NODE).waiting_for.unwrap().contains("whose writes hang"));
    world.node(NODE).disk_stalled = false;
    world.run_ms(2_000);
    world.assert_agreed();
    world.assert_whole(NODE);
}

#[test]
fn damage_that_nobody_reads_is_found_and_repaired_from_a_peer_whose_copy_is_sound() {
    let mut world = World::with_venue(3, frequent());
    world.trade_ms(2_500, 2);
    let retention = Retention::default();
    for replica in 0..3 {
        let disk = world.kill(executor(replica));
        world.start_replica(replica, retention, disk);
    }
    for (node, kind) in [(NODE, "input"), (NODE, "records"), (executor(1), "input")] {
        for name in world.files(node, kind) {
            damage(&world.node(node).disk, &name);
        }
    }
    let copy = Arc::new(world.node(NODE).disk.copy());
    assert!(matches!(verify(copy, None, None, |_| {}), Err(VerifyError::Mismatch(_))));
    world.run_ms(60_000);
    assert!(world.metric(NODE, "archive_damage_found_total") >= 4.0);
    assert_eq!(world.metric(NODE, "archive_damaged_pieces"), 0.0);
    world.assert_whole(NODE);
}

#[test]
fn only_the_operators_limit_discards_history() {
    let retention = Retention { discard_beyond_mb: Some(1), ..frequent() };
    let mut world = World::with_venue(2, retention);
    let disk = world.kill(executor(1));
    world.start_replica(1, Retention { everything: true, ..retention }, disk);
    let (first, mut used) = (world.junk(1, 1), Vec::new());
    for _ in 0..6 {
        world.trade_ms(10_000, 20);
        assert!(world.metric(NODE, "history_bytes") <= 1e6);
        used.push(world.node(NODE).disk.used_bytes());
    }
    assert!(used[5] < used[2] * 3 / 2, "{used:?}");
    assert_eq!(world.node(NODE).reported_unarchived, 0, "what was discarded holds up no pruning");
    restart(&mut world, retention);
    assert_eq!(header(&mut world, Height(10)), Answer::Error(QueryError::TooOld));
    assert_eq!(world.fate(NODE, first), Fate::TooOld);
    world.run_ms(1_100);
    world.assert_whole(executor(1));
}

#[test]
fn a_low_disk_is_reported_until_well_more_than_the_reserve_is_free() {
    let mut world = World::with_venue(1, Retention { reserve_mb: Some(1_000), ..frequent() });
    for (free_mb, is_low) in [(1_100, false), (999, true), (1_200, true), (1_260, false), (1_100, false)] {
        world.node(NODE).disk.set_free_bytes(free_mb * 1_000_000);
        world.run_ms(300);
        assert_eq!(world.node(NODE).reported_disk_low, is_low, "{free_mb} MB free");
        assert_eq!(world.metric(NODE, "disk_low") == 1.0, is_low);
    }
}
