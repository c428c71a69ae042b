//! Old blocks and old keys.

use tidewater_executor::Retention;
use tidewater_store::FakeDisk;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::*;

use crate::snapshots::damage;
use crate::venue::{ALICE, frequent};
use crate::world::{World, executor};

const NODE: NodeId = executor(0);

fn header(world: &mut World, height: Height) -> Answer {
    world.query(NODE, ALICE, Query::Header { height: Some(height) })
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
    // By now the answers come from the archive, and without it there are none.
    let disk = world.kill(NODE);
    world.start_replica(0, Retention { keys_mb: 0, ..frequent() }, disk);
    assert_eq!((world.fate(NODE, ran), world.fate(NODE, never_sent)), (Fate::TooOld, Fate::TooOld));
}

#[test]
fn a_gap_in_the_archive_is_too_old_and_not_never_ran() {
    let mut world = World::with_venue(2, frequent());
    world.run_ms(20_000);
    let disk = world.kill(NODE);
    let ran = world.junk(1, 1);
    world.run_ms(20_000);
    world.base = world.chain.len() as u64 - 1;
    world.start_replica(0, frequent(), disk);
    world.run_ms(5_000);
    world.assert_agreed();
    assert!(matches!(world.fate(executor(1), ran), Fate::Ran { .. }));
    assert_eq!(world.fate(NODE, ran), Fate::TooOld);
}

#[test]
fn damaged_files_give_the_right_answer_or_too_old() {
    let mut world = World::with_venue(1, frequent());
    let keys: Vec<Key> = (0..200).map(|_| world.junk(1, 1)).collect();
    world.run_ms(10);
    let fates: Vec<Fate> = keys.iter().map(|&key| world.fate(NODE, key)).collect();
    world.run_ms(20_000);
    for name in world.files(NODE, "keys") {
        damage(&world.node(NODE).disk, &name);
    }
    let now: Vec<Fate> = keys.iter().map(|&key| world.fate(NODE, key)).collect();
    assert!(now.iter().zip(&fates).all(|(now, before)| now == before || *now == Fate::TooOld));
    assert!(now.contains(&Fate::TooOld) && now.iter().any(|fate| *fate != Fate::TooOld));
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
fn load_far_above_the_write_rate_leaves_a_gap_and_the_disk_alone() {
    let mut world =
        World::with_venue(1, Retention { write_mb_per_s: 1, blocks_mb: 50, ..Retention::default() });
    let mut written = Vec::new();
    for _ in 0..2 {
        world.trade_ms(1_000, 25_000);
        written.push(world.metric(NODE, "history_bytes"));
    }
    assert!(world.metric(NODE, "history_skipped_total") > 0.0);
    assert_eq!(written[0], written[1]);
    assert_eq!(header(&mut world, Height(100)), Answer::Error(QueryError::TooOld));

    world.run_ms(4_000);
    assert!(world.metric(NODE, "history_bytes") > written[1]);
}

#[test]
fn the_disk_stays_within_its_limits() {
    let retention =
        Retention { blocks_mb: 1, keys_mb: 1, replays_mb: 1, replays_on_replicas: true, ..frequent() };
    let mut world = World::with_venue(1, retention);
    let mut used = Vec::new();
    for _ in 0..6 {
        world.trade_ms(10_000, 20);
        let disk: &FakeDisk = &world.node(NODE).disk;
        let files = disk.handle().list().unwrap();
        let history = files.iter().filter(|(name, _)| !name.starts_with("snapshot"));
        assert!(history.map(|(_, bytes)| bytes).sum::<u64>() < 3_300_000);
        used.push(disk.used_bytes());
    }
    assert!(used[5] < used[2] * 3 / 2, "{used:?}");
    restart(&mut world, retention);
    assert_eq!(header(&mut world, Height(10)), Answer::Error(QueryError::TooOld));
}
