//! The copy of the archive in a store.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use tidewater_archive::{Kind, Piece, Store};
use tidewater_executor::{Retention, Role};
use tidewater_store::FakeDisk;
use tidewater_types::seal::Rules;
use tidewater_types::{Epoch, FollowerId, NodeId};

use crate::history::remove;
use crate::venue::frequent;
use crate::world::{World, executor};

/// A folder for each epoch.
#[derive(Default)]
pub struct ByEpoch([InMemory; 11]);

impl Store for ByEpoch {
    fn list(&self, epoch: Epoch, prefix: &str, after: Option<&str>) -> io::Result<Vec<(String, u64)>> {
        self.0[usize::from(epoch.0)].list(epoch, prefix, after)
    }

    fn get(&self, epoch: Epoch, name: &str) -> io::Result<Vec<u8>> {
        self.0[usize::from(epoch.0)].get(epoch, name)
    }

    fn put(&self, epoch: Epoch, name: &str, content: &mut dyn Read) -> io::Result<()> {
        self.0[usize::from(epoch.0)].put(epoch, name, content)
    }

    fn delete(&self, epoch: Epoch, name: &str) -> io::Result<()> {
        self.0[usize::from(epoch.0)].delete(epoch, name)
    }
}

#[derive(Default)]
struct InMemory {
    files: Mutex<BTreeMap<String, Vec<u8>>>,
    is_down: AtomicBool,
    refuses_deletes: AtomicBool,
}

impl InMemory {
    fn reach(&self) -> io::Result<MutexGuard<'_, BTreeMap<String, Vec<u8>>>> {
        if self.is_down.load(Ordering::Relaxed) {
            Err(io::ErrorKind::TimedOut.into())
        } else {
            Ok(self.files.lock().unwrap())
        }
    }

    /// The number of the last block of an unbroken run from the first.
    fn verified(&self) -> u64 {
        let disk = FakeDisk::default();
        for (name, bytes) in self.reach().unwrap().clone() {
            disk.handle().put(&name, Box::new(move |file| file.write_all(&bytes)));
        }
        disk.settle();
        let verified = tidewater_verify::verify(Arc::new(disk), None, None, |_| {}).unwrap();
        assert_eq!((verified.first.0, verified.hashed_blocks), (1, 0));
        verified.last.height.0
    }
}

impl Store for InMemory {
    fn list(&self, _: Epoch, prefix: &str, after: Option<&str>) -> io::Result<Vec<(String, u64)>> {
        let files = self.reach()?;
        let wanted = files.iter().filter(|(name, _)| name.starts_with(prefix) && Some(name.as_str()) > after);
        Ok(wanted.map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect())
    }

    fn get(&self, _: Epoch, name: &str) -> io::Result<Vec<u8>> {
        self.reach()?.get(name).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn put(&self, _: Epoch, name: &str, content: &mut dyn Read) -> io::Result<()> {
        content.read_to_end(self.reach()?.entry(name.into()).insert_entry(Vec::new()).get_mut()).map(drop)
    }

    fn delete(&self, _: Epoch, name: &str) -> io::Result<()> {
        if self.refuses_deletes.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        self.reach().map(|mut files| drop(files.remove(name)))
    }
}

fn venue(replicas: u8, retention: Retention) -> (World, Arc<InMemory>) {
    let (mut world, store) = (World::with_venue(replicas, retention), Arc::new(InMemory::default()));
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
    let stored: usize = store.reach().unwrap().values().map(Vec::len).sum();
    assert!((stored as f64) < 1.2 * world.metric(executor(0), "history_bytes"));
    let height = world.header(executor(0)).height.0;
    world.kill(executor(0));
    world.trade_ms(15_000, 2);
    assert!(store.verified() > height);
}

#[test]
fn while_the_store_is_down_trading_goes_on_and_nothing_is_discarded() {
    let (mut world, store) = venue(1, Retention { discard_beyond_mb: Some(1), ..frequent() });
    store.is_down.store(true, Ordering::Relaxed);
    world.trade_ms(30_000, 20);
    world.assert_agreed();
    assert_eq!(world.metric(executor(0), "archive_store_up"), 0.0);
    assert!(world.metric(executor(0), "archive_store_lag_seconds") > 25.0);
    assert!(world.metric(executor(0), "history_bytes") > 1e6);

    store.is_down.store(false, Ordering::Relaxed);
    world.run_ms(3_000);
    assert_eq!(world.metric(executor(0), "archive_store_up"), 1.0);
    assert!(world.metric(executor(0), "history_bytes") <= 1e6 && store.verified() > 3_000);
}

#[test]
fn a_piece_is_not_discarded_while_the_stores_copy_is_damaged_or_gone() {
    let (mut world, store) = venue(1, Retention { discard_beyond_mb: Some(1), ..frequent() });
    world.trade_ms(4_000, 2);
    let names = world.files(executor(0), "input");
    assert!(names[0].starts_with("input-0000000000000001"));
    *store.reach().unwrap().get_mut(&names[0]).unwrap().last_mut().unwrap() ^= 1;
    store.reach().unwrap().remove(&names[1]).unwrap();
    world.trade_ms(25_000, 20);
    assert!(!world.files(executor(0), "input").contains(&names[1]));
    assert!(store.verified() > 2_000);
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
    for (_, bytes) in store.reach().unwrap().iter_mut().filter(|(name, _)| name.starts_with("records")) {
        *bytes.last_mut().unwrap() ^= 1;
        damaged += 1;
    }
    assert!(damaged > 0);
    world.wait_ms(400_000);
    assert!(store.verified() > 1_000);
}

#[test]
fn a_damaged_snapshot_in_the_store_is_found_and_replaced() {
    let (mut world, store) = venue(1, frequent());
    world.trade_ms(3_000, 1);
    let first = world.files(executor(0), "snapshot").remove(0);
    let sound = store.reach().unwrap()[&first].clone();
    store.reach().unwrap().get_mut(&first).unwrap()[20] ^= 1;
    let disk = world.kill(executor(0));
    world.start_replica(0, frequent(), disk);
    world.run_ms(3_000);
    assert!(store.reach().unwrap()[&first] == sound);
}

#[test]
fn a_store_that_refuses_deletes_has_its_damaged_snapshot_written_over_and_that_is_counted() {
    let (mut world, store) = venue(1, frequent());
    store.refuses_deletes.store(true, Ordering::Relaxed);
    world.trade_ms(3_000, 1);
    let first = world.files(executor(0), "snapshot").remove(0);
    let sound = store.reach().unwrap()[&first].clone();
    store.reach().unwrap().get_mut(&first).unwrap()[20] ^= 1;
    let disk = world.kill(executor(0));
    world.start_replica(0, frequent(), disk);
    world.run_ms(3_000);
    assert!(store.reach().unwrap()[&first] == sound);
    assert_eq!(world.metric(executor(0), "archive_store_damage_found_total"), 1.0);
    assert_eq!(world.metric(executor(0), "archive_store_failed_deletes_total"), 1.0);
}

#[test]
fn abandoned_blocks_that_the_store_will_not_delete_stop_no_upload() {
    let (mut world, store) = venue(1, Retention { discard_beyond_mb: Some(1), ..frequent() });
    world.trade_ms(7_000, 2);
    mix_in_abandoned(&store);
    store.refuses_deletes.store(true, Ordering::Relaxed);
    world.trade_ms(25_000, 20);
    assert_eq!(world.metric(executor(0), "archive_store_up"), 1.0);
    assert!(world.metric(executor(0), "archive_store_failed_deletes_total") > 0.0);
    let stored = store.reach().unwrap().keys().filter_map(|name| Piece::parse(name)).collect::<Vec<_>>();
    assert!(stored.iter().any(|piece| piece.kind == Kind::Input && piece.end > 3_000));
}

#[test]
fn another_history_of_the_same_epoch_is_neither_changed_nor_counted_on() {
    let (mut abandoned, store) = venue(1, frequent());
    abandoned.trade_ms(3_000, 1);
    let before = store.reach().unwrap().clone();
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(1_500, 2);
    let disk = world.kill(executor(0));
    world.store = Some(store.clone());
    world.start_replica(0, frequent(), disk);
    world.trade_ms(4_000, 2);
    let (beside, rest): (BTreeMap<_, _>, _) =
        store.reach().unwrap().clone().into_iter().partition(|(name, _)| name.starts_with("attempt-1-"));
    assert!(rest == before);
    *store.reach().unwrap() =
        beside.into_iter().map(|(name, file)| (name.replace("attempt-1-", ""), file)).collect();
    assert!(store.verified() > 400);
}

/// What another history, with the same first blocks, left in a store.
fn abandoned_files() -> BTreeMap<String, Vec<u8>> {
    let (mut abandoned, store) = venue(1, frequent());
    abandoned.trade_ms(4_000, 1);
    store.reach().unwrap().clone()
}

#[test]
fn a_restart_does_not_return_to_an_abandoned_attempt_whose_numbers_are_discarded() {
    let (before, retention) = (abandoned_files(), Retention { discard_beyond_mb: Some(1), ..frequent() });
    let (mut world, store) = (World::with_venue(1, retention), Arc::new(InMemory::default()));
    world.trade_ms(5_000, 2);
    *store.reach().unwrap() = before.clone();
    world.store = Some(store.clone());
    for ms in [25_000, 3_000] {
        let disk = world.kill(executor(0));
        world.start_replica(0, retention, disk);
        world.trade_ms(ms, 20);
        assert!(Piece::parse(&world.files(executor(0), "input")[0]).unwrap().start > 500);
    }
    store.reach().unwrap().retain(|name, _| !name.starts_with("attempt-1-"));
    assert!(*store.reach().unwrap() == before);
}

fn mix_in_abandoned(store: &InMemory) {
    let is_in_the_middle = |name: &String| {
        Piece::parse(name).is_some_and(|piece| piece.kind != Kind::Fates && (100..300).contains(&piece.start))
    };
    store.reach().unwrap().retain(|name, _| !is_in_the_middle(name));
    store.reach().unwrap().extend(abandoned_files().into_iter().filter(|(name, _)| is_in_the_middle(name)));
}

#[test]
fn a_start_finds_an_abandoned_upgrade_among_the_blocks_of_rules_2() {
    let (mut world, store) = (World::with_venue(1, frequent()), Arc::new(InMemory::default()));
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
    assert!(store.verified() > 700);
    assert!(store.reach().unwrap().keys().any(|name| name.starts_with("abandoned-input-")));
}

#[test]
fn abandoned_blocks_amid_the_stores_are_no_backup_and_are_replaced() {
    let (mut world, store) = venue(1, Retention { discard_beyond_mb: Some(1), ..frequent() });
    world.trade_ms(7_000, 2);
    mix_in_abandoned(&store);
    let copy = FakeDisk::default();
    store
        .reach()
        .unwrap()
        .iter()
        .for_each(|(name, file)| crate::failed_reads::store(&copy, name, file.clone()));
    let flaw = tidewater_verify::check_span(Arc::new(copy)).unwrap_err();
    assert!(flaw.to_string().contains("does not follow"), "{flaw}");
    world.trade_ms(25_000, 20);
    assert!(Piece::parse(&world.files(executor(0), "input")[0]).unwrap().start > 500);
    assert!(store.verified() > 2_000);
}

#[test]
fn a_node_is_still_fetching_while_the_store_that_may_have_its_gap_is_down() {
    let (mut world, store) = venue(1, frequent());
    world.trade_ms(5_000, 2);
    world.wait_ms(2_000);
    let disk = world.kill(executor(0));
    remove(&disk, "input-0000000000000001");
    store.is_down.store(true, Ordering::Relaxed);
    world.start_replica(0, frequent(), disk);
    const ARCHIVE: NodeId = NodeId::Follower(FollowerId(0));
    world.start(ARCHIVE, Role::Follower { upstreams: vec![executor(0)] }, frequent(), FakeDisk::default());
    world.run_ms(8_000);
    assert_eq!(world.metric(ARCHIVE, "archive_fetching"), 1.0);
    store.is_down.store(false, Ordering::Relaxed);
    world.run_ms(8_000);
    assert_eq!(world.metric(ARCHIVE, "archive_fetching"), 0.0);
    world.assert_whole(executor(0));
}
