//! The copy of the archive in a store.

mod rivals;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tidewater_archive::{Kind, Piece};
use tidewater_executor::{Retention, Role};
use tidewater_store::{FakeBucket, FakeDisk};
use tidewater_types::seal::Rules;
use tidewater_types::{Epoch, FollowerId, NodeId};

use crate::history::remove;
use crate::spans::in_spans;
use crate::venue::frequent;
use crate::world::{World, executor};

fn path(name: &str) -> (Epoch, String) {
    (Epoch(0), name.into())
}

/// Those of the first epoch.
fn files(store: &FakeBucket) -> BTreeMap<(Epoch, String), Vec<u8>> {
    store.files().clone().into_iter().filter(|((folder, _), _)| *folder == Epoch(0)).collect()
}

fn copy(store: &FakeBucket) -> Arc<FakeDisk> {
    let disk = FakeDisk::default();
    files(store).into_iter().for_each(|((_, name), file)| crate::failed_reads::store(&disk, &name, file));
    Arc::new(disk)
}

/// The number of the last block of an unbroken run from the first.
pub fn verified(store: &FakeBucket) -> u64 {
    let verified = tidewater_verify::verify(copy(store), None, None, |_| {}).unwrap();
    assert_eq!((verified.first.0, verified.hashed_blocks), (1, 0));
    verified.last.height.0
}

/// No span is over in the first 7 s.
fn in_long_spans() -> Retention {
    Retention { span_blocks: Some(800), ..frequent() }
}

fn venue(replicas: u8, retention: Retention) -> (World, Arc<FakeBucket>) {
    let (mut world, store) = (World::with_venue(replicas, retention), Arc::new(FakeBucket::default()));
    world.store = Some(store.clone());
    for replica in 0..replicas {
        let disk = world.kill(executor(replica));
        world.start_replica(replica, retention, disk);
    }
    (world, store)
}

#[test]
fn the_store_gets_about_one_copy_and_outlives_the_replica_that_uploads() {
    let (mut world, store) = venue(3, frequent());
    world.trade_ms(25_000, 2);
    let stored: usize = store.files().values().map(Vec::len).sum();
    assert!((stored as f64) < 1.2 * world.metric(executor(0), "history_bytes"));
    let height = world.header(executor(0)).height.0;
    world.kill(executor(0));
    world.trade_ms(15_000, 2);
    assert!(verified(&store) > height);
}

#[test]
fn while_the_store_is_down_trading_goes_on_and_nothing_is_discarded() {
    let (mut world, store) = venue(1, in_spans());
    store.set_down(true);
    world.trade_ms(30_000, 20);
    world.assert_agreed();
    assert_eq!(world.metric(executor(0), "archive_store_up"), 0.0);
    assert!(world.metric(executor(0), "archive_store_lag_seconds") > 25.0);
    assert!(world.metric(executor(0), "history_bytes") > 1e6);

    store.set_down(false);
    world.run_ms(3_000);
    assert_eq!(world.metric(executor(0), "archive_store_up"), 1.0);
    assert!(world.metric(executor(0), "history_bytes") <= 1e6 && verified(&store) > 3_000);
}

#[test]
fn a_piece_is_not_discarded_while_the_stores_copy_is_damaged_or_gone() {
    let (mut world, store) = venue(1, in_long_spans());
    world.trade_ms(4_000, 2);
    let names = world.files(executor(0), "input");
    assert!(names[0].starts_with("input-0000000000000001"));
    *store.files().get_mut(&path(&names[0])).unwrap().last_mut().unwrap() ^= 1;
    store.files().remove(&path(&names[1])).unwrap();
    world.trade_ms(25_000, 20);
    assert!(!world.files(executor(0), "input").contains(&names[1]));
    assert!(verified(&store) > 2_000);
}

#[test]
fn a_node_that_has_discarded_goes_on_doing_so_safely_until_the_spans_reach_it() {
    let discarding = Retention { discard_beyond_mb: Some(1), ..in_spans() };
    let (mut world, store) = venue(1, discarding);
    store.refuses_spans.store(true, Ordering::Relaxed);
    world.trade_ms(25_000, 20);
    let (names, disk) = (world.files(executor(0), "input"), world.kill(executor(0)));
    remove(&disk, "input-0000000000000001-");
    *store.files().get_mut(&path(&names[1])).unwrap().last_mut().unwrap() ^= 1;
    store.files().remove(&path(&names[2])).unwrap();
    world.start_replica(0, discarding, disk);
    world.trade_ms(10_000, 20);
    world.run_ms(2_000);
    assert!(world.metric(executor(0), "history_bytes") <= 1e6 && verified(&store) > 3_000);
    assert!(!world.files(executor(0), "input").contains(&names[2]));
    store.refuses_spans.store(false, Ordering::Relaxed);
    world.run_ms(5_000);
    assert!(world.metric(executor(0), "archive_stored_block") > 3_700.0);
}

#[test]
fn what_no_replica_has_comes_back_from_the_store() {
    let (mut world, _) = venue(1, frequent());
    world.trade_ms(5_000, 2);
    world.wait_ms(2_000);
    let disk = world.kill(executor(0));
    remove(&disk, "input");
    world.start_replica(0, frequent(), disk);
    world.run_ms(10_000);
    world.assert_whole(executor(0));
}

#[test]
fn a_damaged_piece_in_the_store_is_found_and_replaced() {
    let (mut world, store) = venue(1, Retention::default());
    world.trade_ms(22_000, 1);
    let mut damaged = 0;
    for (_, bytes) in store.files().iter_mut().filter(|((_, name), _)| name.starts_with("records")) {
        *bytes.last_mut().unwrap() ^= 1;
        damaged += 1;
    }
    assert!(damaged > 0);
    world.wait_ms(400_000);
    assert!(verified(&store) > 1_000);
}

#[test]
fn a_damaged_snapshot_in_the_store_is_found_and_replaced() {
    let (mut world, store) = venue(1, frequent());
    world.trade_ms(3_000, 1);
    let first = path(&world.files(executor(0), "snapshot")[0]);
    let sound = store.files()[&first].clone();
    store.files().get_mut(&first).unwrap()[20] ^= 1;
    let disk = world.kill(executor(0));
    world.start_replica(0, frequent(), disk);
    world.run_ms(3_000);
    assert!(store.files()[&first] == sound);
}

#[test]
fn a_store_that_refuses_deletes_has_its_damaged_snapshot_written_over_and_that_is_counted() {
    let (mut world, store) = venue(1, frequent());
    store.refuses_deletes.store(true, Ordering::Relaxed);
    world.trade_ms(3_000, 1);
    let first = path(&world.files(executor(0), "snapshot")[0]);
    let sound = store.files()[&first].clone();
    store.files().get_mut(&first).unwrap()[20] ^= 1;
    let disk = world.kill(executor(0));
    world.start_replica(0, frequent(), disk);
    world.run_ms(3_000);
    assert!(store.files()[&first] == sound);
    assert_eq!(world.metric(executor(0), "archive_store_damage_found_total"), 1.0);
    assert_eq!(world.metric(executor(0), "archive_store_failed_deletes_total"), 1.0);
}

#[test]
fn abandoned_blocks_that_the_store_will_not_delete_stop_no_upload() {
    let (mut world, store) = venue(1, in_long_spans());
    world.trade_ms(7_000, 2);
    mix_in_abandoned(&store);
    store.refuses_deletes.store(true, Ordering::Relaxed);
    world.trade_ms(25_000, 20);
    assert_eq!(world.metric(executor(0), "archive_store_up"), 1.0);
    assert!(world.metric(executor(0), "archive_store_failed_deletes_total") > 0.0);
    let stored = store.files().keys().filter_map(|(_, name)| Piece::parse(name)).collect::<Vec<_>>();
    assert!(stored.iter().any(|piece| piece.kind == Kind::Input && piece.end > 3_000));
}

#[test]
fn another_history_of_the_same_epoch_is_neither_changed_nor_counted_on() {
    let (mut abandoned, store) = venue(1, frequent());
    abandoned.trade_ms(3_000, 1);
    let before = files(&store);
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(1_500, 2);
    let disk = world.kill(executor(0));
    world.store = Some(store.clone());
    world.start_replica(0, frequent(), disk);
    world.trade_ms(4_000, 2);
    let (beside, rest): (BTreeMap<_, _>, _) =
        files(&store).into_iter().partition(|((_, name), _)| name.starts_with("attempt-1-"));
    assert!(rest == before);
    *store.files() =
        beside.into_iter().map(|((_, name), file)| (path(&name.replace("attempt-1-", "")), file)).collect();
    assert!(verified(&store) > 400);
}

/// What another history, with the same first blocks, left in a store.
fn abandoned_files() -> BTreeMap<(Epoch, String), Vec<u8>> {
    let (mut abandoned, store) = venue(1, frequent());
    abandoned.trade_ms(4_000, 1);
    files(&store)
}

#[test]
fn a_restart_does_not_return_to_an_abandoned_attempt_whose_numbers_are_discarded() {
    let (before, retention) = (abandoned_files(), in_long_spans());
    let (mut world, store) = (World::with_venue(1, retention), Arc::new(FakeBucket::default()));
    world.trade_ms(5_000, 2);
    *store.files() = before.clone();
    world.store = Some(store.clone());
    for ms in [25_000, 3_000] {
        let disk = world.kill(executor(0));
        world.start_replica(0, retention, disk);
        world.trade_ms(ms, 20);
        assert!(Piece::parse(&world.files(executor(0), "input")[0]).unwrap().start > 500);
    }
    store.files().retain(|(_, name), _| !name.starts_with("attempt-1-"));
    assert!(files(&store) == before);
}

fn mix_in_abandoned(store: &FakeBucket) {
    let is_in_the_middle = |name: &String| {
        Piece::parse(name).is_some_and(|piece| piece.kind != Kind::Fates && (100..300).contains(&piece.start))
    };
    store.files().retain(|(_, name), _| !is_in_the_middle(name));
    store.files().extend(abandoned_files().into_iter().filter(|((_, name), _)| is_in_the_middle(name)));
}

#[test]
fn a_start_finds_an_abandoned_upgrade_among_the_blocks_of_rules_2() {
    let (mut world, store) = (World::with_venue(1, frequent()), Arc::new(FakeBucket::default()));
    world.kill(executor(0));
    world.next.rules = Rules::V2;
    world.chain.iter_mut().for_each(|anchor| Arc::make_mut(anchor).rules = Rules::V2);
    world.store = Some(store.clone());
    world.start_replica(0, frequent(), FakeDisk::default());
    world.trade_ms(7_000, 2);
    let disk = world.kill(executor(0));
    mix_in_abandoned(&store);
    world.start_replica(0, frequent(), disk);
    world.run_ms(4_000);
    assert!(verified(&store) > 700);
    assert!(store.files().keys().any(|(_, name)| name.starts_with("abandoned-input-")));
}

#[test]
fn abandoned_blocks_amid_the_stores_are_no_backup_and_are_replaced() {
    let (mut world, store) = venue(1, in_long_spans());
    world.trade_ms(7_000, 2);
    mix_in_abandoned(&store);
    let flaw = tidewater_verify::check_span(copy(&store)).unwrap_err();
    assert!(flaw.to_string().contains("does not follow"), "{flaw}");
    world.trade_ms(25_000, 20);
    assert!(Piece::parse(&world.files(executor(0), "input")[0]).unwrap().start > 500);
    assert!(verified(&store) > 2_000);
}

#[test]
fn a_node_is_still_fetching_while_the_store_that_may_have_its_gap_is_down() {
    let (mut world, store) = venue(1, frequent());
    world.trade_ms(5_000, 2);
    world.wait_ms(2_000);
    let disk = world.kill(executor(0));
    remove(&disk, "input-0000000000000001");
    store.set_down(true);
    world.start_replica(0, frequent(), disk);
    const ARCHIVE: NodeId = NodeId::Follower(FollowerId(0));
    world.start(ARCHIVE, Role::Follower { upstreams: vec![executor(0)] }, frequent(), FakeDisk::default());
    world.run_ms(8_000);
    assert_eq!(world.metric(ARCHIVE, "archive_fetching"), 1.0);
    store.set_down(false);
    world.run_ms(8_000);
    assert_eq!(world.metric(ARCHIVE, "archive_fetching"), 0.0);
    world.assert_whole(executor(0));
}

#[test]
fn the_copy_falls_behind_while_a_request_to_the_store_hangs() {
    let (mut world, _) = venue(1, frequent());
    world.trade_ms(3_000, 1);
    for (hangs, lag_s) in [(true, 18.0..25.0), (false, 0.0..3.0)] {
        world.node(executor(0)).disk.hold_tasks(hangs);
        world.trade_ms(20_000, 1);
        assert!(lag_s.contains(&world.metric(executor(0), "archive_store_lag_seconds")));
        assert!(lag_s.contains(&world.metric(executor(0), "archive_store_wait_seconds")));
    }
}

#[test]
fn the_copy_falls_behind_at_a_node_that_starts_while_the_store_is_down() {
    let (mut world, store) = venue(1, frequent());
    world.trade_ms(3_000, 1);
    store.set_down(true);
    let disk = world.kill(executor(0));
    world.start_replica(0, frequent(), disk);
    world.trade_ms(20_000, 1);
    assert!((18.0..22.0).contains(&world.metric(executor(0), "archive_store_lag_seconds")));
}
