//! A new epoch keeps all that lies before its fork, and nothing that it undid.

use std::io;
use std::sync::Arc;

use tidewater_archive::{Archive, Piece};
use tidewater_archivist::{Named, SetAside, join_epochs};
use tidewater_executor::{Retention, Role};
use tidewater_store::{Errors, FakeBucket, FakeDisk};
use tidewater_types::disk::Files;
use tidewater_types::seal::Rules;
use tidewater_types::*;
use tidewater_verify::verify;

use crate::failed_reads::store;
use crate::history::remove;
use crate::spans::in_spans;
use crate::venue::frequent;
use crate::world::{World, executor};

const NODE: NodeId = executor(0);
const ARCHIVE: NodeId = NodeId::Follower(FollowerId(0));

struct Aside {
    former: FakeDisk,
    own: FakeDisk,
}

impl SetAside for Aside {
    fn files(&self) -> io::Result<Arc<dyn Files>> {
        Ok(Arc::new(self.former.clone()))
    }

    fn bring_back(&self, mut names: Vec<String>) -> io::Result<Vec<String>> {
        names.retain(|name| self.own.read(name, 0, 1).is_err());
        let mut queue = self.own.handle();
        for name in &names {
            let bytes = self.former.read(name, 0, usize::MAX)?;
            queue.put(name, Box::new(move |file| file.write_all(&bytes)));
        }
        self.own.settle();
        Ok(names)
    }
}

fn discarding() -> Retention {
    Retention { discard_beyond_mb: Some(1), ..frequent() }
}

fn start_archive(world: &mut World, former: Option<FakeDisk>) {
    let own = FakeDisk::default();
    world.set_aside = former.map(|former| Box::new(Aside { former, own: own.clone() }) as _);
    world.start(
        ARCHIVE,
        Role::Follower { upstreams: vec![NODE] },
        Retention { everything: true, ..frequent() },
        own,
    );
}

fn oldest_input(world: &World, node: NodeId) -> u64 {
    Piece::parse(&world.files(node, "input")[0]).unwrap().start
}

/// Only the follower still has the first block, in which that key ran.
fn venue_with_an_archive() -> (World, Key) {
    venue_with_an_archive_under(Rules::CURRENT)
}

fn venue_with_an_archive_under(rules: Rules) -> (World, Key) {
    let mut world = World::with_venue_under(rules, 1, discarding());
    start_archive(&mut world, None);
    let key = world.junk(1, 1);
    world.trade_ms(25_000, 20);
    assert!(oldest_input(&world, NODE) > 100);
    (world, key)
}

/// Undoes what came after this copy of the replica's disk was made.
fn restore(world: &mut World, retention: Retention, (backup, index): (FakeDisk, u64)) {
    world.kill(NODE);
    world.begin_epoch(index, 10);
    world.start_replica(0, retention, backup);
}

fn back_up(world: &mut World) -> (FakeDisk, u64) {
    (world.node(NODE).disk.copy(), world.node(NODE).reported_snapshot)
}

#[track_caller]
fn assert_all_verifies(files: Arc<dyn Files>, epoch: u16) {
    let verified = verify(files, None, None, |_| {}).unwrap();
    assert_eq!((verified.first, verified.hashed_blocks), (Height(1), 0));
    assert_eq!(verified.last.height.epoch(), Epoch(epoch));
}

#[test]
fn an_archive_takes_back_what_a_restore_did_not_undo() {
    let (mut world, old) = venue_with_an_archive();
    let backup = back_up(&mut world);
    let undone = world.junk(1, 1);
    world.trade_ms(14_000, 1);
    let former = world.kill(ARCHIVE);
    restore(&mut world, discarding(), backup);
    start_archive(&mut world, Some(former));
    world.run_ms(16_000);
    assert_all_verifies(Arc::new(world.node(ARCHIVE).disk.copy()), 10);
    assert!(matches!(world.fate(ARCHIVE, old), Fate::Ran { .. }));
    assert_eq!(world.fate(ARCHIVE, undone), Fate::NeverRan);
}

#[test]
fn a_new_archive_gets_from_the_store_what_a_restore_did_not_undo() {
    let mut world = World::with_venue(1, in_spans());
    world.store = Some(Arc::new(FakeBucket::default()));
    let disk = world.kill(NODE);
    world.start_replica(0, in_spans(), disk);
    let old = world.junk(1, 1);
    world.trade_ms(25_000, 20);
    assert!(oldest_input(&world, NODE) > 100);
    let backup = back_up(&mut world);
    let undone = world.junk(1, 1);
    world.trade_ms(14_000, 1);
    restore(&mut world, in_spans(), backup);
    world.run_ms(2_000);
    start_archive(&mut world, None);
    world.run_ms(30_000);
    assert_eq!(oldest_input(&world, ARCHIVE), 1);
    assert_all_verifies(Arc::new(world.node(ARCHIVE).disk.copy()), 10);
    assert!(matches!(world.fate(ARCHIVE, old), Fate::Ran { .. }));
    assert_eq!(world.fate(ARCHIVE, undone), Fate::NeverRan);
}

#[test]
fn an_archive_that_was_long_away_takes_all_back_if_only_the_clock_was_set() {
    let (mut world, _) = venue_with_an_archive_under(Rules::V3);
    let (end, former) = (world.header(ARCHIVE).height.0, world.kill(ARCHIVE));
    world.set_clock_back(600_000);
    world.upgrade();
    world.trade_ms(25_000, 20);
    assert!(oldest_input(&world, NODE) > end + 1);
    start_archive(&mut world, Some(former));
    world.run_ms(3_000);
    assert_eq!(oldest_input(&world, ARCHIVE), 1);
    let told = world.query(ARCHIVE, SenderId::OPERATOR, query::Query::Block { height: Height(1) });
    assert!(matches!(told, query::Answer::Block(_)), "{told:?}");
}

/// It stays away until no node has the blocks around the fork, and meanwhile there is a second restore.
#[test]
fn an_archive_that_was_long_away_takes_back_what_a_restore_did_not_undo_and_no_more() {
    let (mut world, old) = venue_with_an_archive();
    let backup = back_up(&mut world);
    let undone = world.junk(1, 1);
    world.trade_ms(14_000, 1);
    let former = world.kill(ARCHIVE);
    restore(&mut world, discarding(), backup);
    world.trade_ms(2_000, 1);
    let (disk, index) = back_up(&mut world);
    let restored = Archive::open(Arc::new(disk.copy())).unwrap();
    let is_new =
        |&number: &u64| restored.any_header(number).unwrap().is_some_and(|it| it.height.epoch() > Epoch(0));
    let fork = restored.numbers().last().unwrap().clone().find(is_new).unwrap();
    world.kill(NODE);
    world.begin_epoch(index, 20);
    world.start_replica(0, discarding(), disk);
    world.trade_ms(40_000, 20);
    assert!(oldest_input(&world, NODE) > fork + 1_500);
    start_archive(&mut world, Some(former));
    world.run_ms(3_000);
    assert_eq!(oldest_input(&world, ARCHIVE), 1);
    let taken = Archive::open(Arc::new(world.node(ARCHIVE).disk.copy())).unwrap();
    assert_eq!(taken.numbers().first(), Some(&(1..fork)));
    assert!(matches!(world.fate(ARCHIVE, old), Fate::Ran { .. }));
    assert!(matches!(world.fate(ARCHIVE, undone), Fate::TooOld | Fate::NeverRan));
}

/// A forced start has undone blocks that the disk had archived.
fn survivor_of_a_forced_start() -> (World, FakeDisk) {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(2_500, 1);
    let (older, index) = back_up(&mut world);
    world.trade_ms(2_000, 1);
    // It had archived blocks beyond its newest snapshot.
    let disk = world.kill(NODE);
    remove(&disk, "snapshot");
    for (name, _) in older.list().unwrap().into_iter().filter(|(name, _)| name.starts_with("snapshot")) {
        store(&disk, &name, older.read(&name, 0, usize::MAX).unwrap());
    }
    world.begin_epoch(index + 20, 1);
    (world, disk)
}

#[test]
fn blocks_that_a_forced_start_undid_leave_a_survivors_archive() {
    let (mut world, disk) = survivor_of_a_forced_start();
    world.start_replica(0, frequent(), disk);
    world.trade_ms(5_000, 2);
    assert_all_verifies(Arc::new(world.node(NODE).disk.copy()), 1);
}

#[test]
fn they_leave_it_and_no_others_do_though_reads_fail_as_the_epoch_begins() {
    let cases = [("input", 1), ("records", 1)].into_iter().chain([("", 2); 40]);
    for (seed, (reads_of, one_in)) in (0..).zip(cases) {
        let (mut world, disk) = survivor_of_a_forced_start();
        let first_of_the_epoch = world.chain.pop().unwrap();
        world.start_replica(0, frequent(), disk.clone());
        world.wait_ms(1_500);
        disk.begin_errors(Errors { reads_of, one_in, writes: false }, seed);
        world.chain.push(first_of_the_epoch);
        world.wait_ms(2);
        disk.end_errors();
        if world.node(NODE).halted.is_some() {
            let disk = world.kill(NODE);
            world.start_replica(0, frequent(), disk);
        }
        world.trade_ms(5_000, 2);
        assert_all_verifies(Arc::new(disk.copy()), 1);
    }
}

#[test]
fn a_replica_fetches_what_only_its_follower_has() {
    let (mut world, _) = venue_with_an_archive();
    let disk = world.kill(NODE);
    world.start_replica(0, frequent(), disk);
    world.run_ms(5_000);
    assert_eq!(oldest_input(&world, NODE), 1);
}

#[test]
fn a_new_replica_fetches_as_much_as_its_limit_lets_it_keep() {
    let mut world = World::with_venue(1, discarding());
    world.trade_ms(25_000, 20);
    crate::snapshots::prune(&mut world);
    world.start_replica(1, discarding(), FakeDisk::default());
    world.run_ms(5_000);
    assert!(world.metric(executor(1), "history_bytes") > 0.7 * world.metric(NODE, "history_bytes"));
    assert_eq!(world.metric(executor(1), "archive_fetching"), 0.0);
}

#[test]
fn the_stores_folders_are_read_as_one_archive_without_what_was_undone() {
    let (mut world, _) = venue_with_an_archive();
    let backup = back_up(&mut world);
    world.trade_ms(2_000, 1);
    let older: Arc<dyn Files> = Arc::new(world.kill(ARCHIVE));
    let join = |newer: FakeDisk, named| {
        join_epochs(&[(Epoch(10), Arc::new(newer)), (Epoch(0), older.clone())], named)
    };
    let restored = Named::ByClusterFile(Epoch(10));
    for early in [join(backup.0.copy(), restored), join_epochs(&[(Epoch(0), older.clone())], restored)] {
        assert!(early.err().unwrap().to_string().contains("no block of epoch 10"));
    }
    assert_all_verifies(join(backup.0.copy(), Named::ByPath).unwrap(), 0);

    restore(&mut world, discarding(), backup);
    world.run_ms(2_000);
    assert_all_verifies(join(world.kill(NODE), restored).unwrap(), 10);
}

/// The store's folder of a history that enters `epoch` after 2 s, and then trades for `ms`.
fn stored_folder(epoch: u16, ms: u64) -> (Epoch, Arc<dyn Files>) {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(2_000, 1);
    if epoch > 0 {
        let (backup, index) = back_up(&mut world);
        world.kill(NODE);
        world.begin_epoch(index, epoch);
        world.start_replica(0, frequent(), backup);
    }
    world.trade_ms(ms, 1);
    (Epoch(epoch), Arc::new(world.kill(NODE)))
}

#[test]
fn a_drill_in_the_store_is_not_taken_for_the_venue_whichever_ran_last() {
    let refusal = |folders: &[_], restored| {
        join_epochs(folders, Named::ByClusterFile(Epoch(restored)))
            .err()
            .expect("a drill was read")
            .to_string()
    };
    for venue_ms in [1_000, 7_000] {
        let folders = [stored_folder(20, 4_000), stored_folder(10, 2_000), stored_folder(0, venue_ms)];
        assert!(refusal(&folders, 0).contains("no drill"));
        assert!(refusal(&folders, 10).contains("no drill"));
        let forced = [stored_folder(1, 4_000), stored_folder(0, venue_ms)];
        assert!(refusal(&forced, 0).contains("epoch 1 overrules blocks of epoch 0"));
        assert_all_verifies(join_epochs(&forced, Named::ByPath).unwrap(), 1);
    }
}

#[test]
fn the_store_is_read_at_once_after_undoing_blocks_that_were_dated_ahead() {
    let folders = [stored_folder(10, 2_000), stored_folder(0, 7_000)];
    let [now, undone] = folders
        .clone()
        .map(|(_, files)| Archive::open(files).unwrap().newest_header().unwrap().unwrap().time);
    assert!(undone > now + 1_000);
    assert_all_verifies(join_epochs(&folders, Named::ByClusterFile(Epoch(10))).unwrap(), 10);
}

#[test]
fn a_limit_that_is_not_reached_changes_nothing_for_a_new_replica() {
    let roomy = Retention { discard_beyond_mb: Some(1_000), ..frequent() };
    let mut world = World::with_venue(1, roomy);
    world.trade_ms(3_000, 1);
    crate::snapshots::prune(&mut world);
    world.start_replica(1, roomy, FakeDisk::default());
    world.run_ms(5_000);
    world.assert_whole(executor(1));
}

#[test]
fn a_folder_that_cannot_be_shown_to_be_this_venues_stays_aside() {
    let (mut world, _) = venue_with_an_archive();
    let former = world.kill(ARCHIVE);
    remove(&former, "snapshot");
    world.trade_ms(25_000, 20);
    start_archive(&mut world, Some(former));
    world.run_ms(3_000);
    assert!(oldest_input(&world, ARCHIVE) > 2_000);
}

/// A venue that was restored after its archive was lost.
struct Forked {
    world: World,
    /// The lost archive's disk.
    former: FakeDisk,
    old: Key,
    undone: Key,
    /// The number of the new epoch's first block.
    fork: u64,
}

/// The archive is lost, and a restore under `rules` undoes its last 14 s. Then the venue trades for `trading_ms`.
fn forked(rules: Rules, trading_ms: u64) -> Forked {
    let mut world = World::with_venue_under(rules, 1, discarding());
    start_archive(&mut world, None);
    let old = world.junk(1, 1);
    world.trade_ms(25_000, 20);
    let backup = back_up(&mut world);
    let fork = world.chain[backup.1 as usize].height.number() + 1;
    let undone = world.junk(1, 1);
    world.trade_ms(14_000, 1);
    let former = world.kill(ARCHIVE);
    restore(&mut world, discarding(), backup);
    world.trade_ms(trading_ms, 20);
    Forked { world, former, old, undone, fork }
}

fn copy_files(from: &FakeDisk, to: &FakeDisk) {
    for (name, _) in from.list().unwrap().into_iter().filter(|(name, _)| name != "hashes") {
        store(to, &name, from.read(&name, 0, usize::MAX).unwrap());
    }
}

/// Starts a new archive, and restarts it with the old one's files among its own.
fn copy_into_a_new_archive(world: &mut World, former: &FakeDisk) {
    start_archive(world, None);
    world.trade_ms(3_000, 1);
    let own = world.kill(ARCHIVE);
    copy_files(former, &own);
    world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, frequent(), own);
}

/// The epochs of the blocks that the archive serves, of these numbers in either history.
fn served_epochs(world: &mut World, numbers: impl Iterator<Item = u64>) -> Vec<Epoch> {
    world.upgrade();
    let heights = numbers.flat_map(|number| [0, 10].map(|epoch| Height(number).in_epoch(Epoch(epoch))));
    let told = heights.map(|height| {
        let answer = world.query(ARCHIVE, SenderId::OPERATOR, query::Query::Block { height });
        // Readers get only part of the thread.
        world.run_ms(50);
        answer
    });
    told.filter_map(|it| {
        if let query::Answer::Block(block) = it { Some(block.header.height.epoch()) } else { None }
    })
    .collect()
}

#[test]
fn an_old_archives_files_that_are_copied_in_bring_back_nothing_that_was_undone() {
    for rules in [Rules::V2, Rules::CURRENT] {
        let Forked { mut world, former, old, undone, fork } = forked(rules, 2_000);
        copy_into_a_new_archive(&mut world, &former);
        assert!(!served_epochs(&mut world, (fork..fork + 1_300).step_by(50)).contains(&Epoch(0)));
        world.run_ms(12_000);
        assert_all_verifies(Arc::new(world.node(ARCHIVE).disk.copy()), 10);
        assert!(matches!(world.fate(ARCHIVE, old), Fate::Ran { .. }));
        assert_eq!(world.fate(ARCHIVE, undone), Fate::NeverRan);
        assert!(!world.files(ARCHIVE, "undone-input").is_empty());
    }
}

#[test]
fn nor_do_they_once_no_node_has_the_blocks_around_the_fork() {
    let Forked { mut world, former, old, undone, fork } = forked(Rules::CURRENT, 40_000);
    assert!(oldest_input(&world, NODE) > fork + 1_500);
    copy_into_a_new_archive(&mut world, &former);
    world.run_ms(3_000);
    let taken = Archive::open(Arc::new(world.node(ARCHIVE).disk.copy())).unwrap();
    assert_eq!(taken.numbers().first(), Some(&(1..fork)));
    assert!(matches!(world.fate(ARCHIVE, old), Fate::Ran { .. }));
    assert!(matches!(world.fate(ARCHIVE, undone), Fate::TooOld | Fate::NeverRan));
}

#[test]
fn copied_files_bring_back_nothing_long_after_a_fork_under_rules_2() {
    let Forked { mut world, former, undone, fork, .. } = forked(Rules::V2, 40_000);
    assert!(oldest_input(&world, NODE) > fork + 1_500);
    copy_into_a_new_archive(&mut world, &former);
    world.run_ms(3_000);
    let served = served_epochs(&mut world, (fork..fork + 1_300).step_by(50));
    assert!(!served.contains(&Epoch(0)), "undone blocks are served");
    assert_eq!(world.fate(ARCHIVE, undone), Fate::TooOld);
    assert_eq!(oldest_input(&world, ARCHIVE), 1, "what may be true is not deleted");
}

#[test]
fn blocks_before_a_hole_stay_served_if_only_the_clock_was_set_in_it_under_rules_2() {
    let Forked { mut world, former, .. } = forked(Rules::V2, 2_000);
    start_archive(&mut world, Some(former));
    world.trade_ms(14_000, 1);
    let (last, former) = (world.header(ARCHIVE).height, world.kill(ARCHIVE));
    world.set_clock_back(600_000);
    world.trade_ms(40_000, 20);
    assert!(oldest_input(&world, NODE) > last.number() + 1);
    start_archive(&mut world, Some(former));
    world.run_ms(3_000);
    let own = world.kill(ARCHIVE);
    world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, frequent(), own);
    world.run_ms(1_000);
    assert_eq!(served_epochs(&mut world, [1, last.number() - 500].into_iter()), [Epoch(0), Epoch(10)]);
}

/// The folder that the restore set aside also gets the files of an archive that lived on in the new epoch.
#[test]
fn a_folder_that_holds_two_histories_gives_back_only_the_true_one() {
    for rules in [Rules::V2, Rules::CURRENT] {
        let Forked { mut world, former, old, undone, fork } = forked(rules, 2_000);
        start_archive(&mut world, Some(former.clone()));
        let confirmed = world.junk(1, 1);
        world.trade_ms(45_000, 20);
        assert!(oldest_input(&world, NODE) > fork + 1_500);
        copy_files(&world.kill(ARCHIVE), &former);
        start_archive(&mut world, Some(former));
        world.run_ms(12_000);
        let served = served_epochs(&mut world, (fork..fork + 1_300).step_by(50));
        assert_eq!(served, [Epoch(10); 26]);
        assert_all_verifies(Arc::new(world.node(ARCHIVE).disk.copy()), 10);
        assert!([old, confirmed].iter().all(|&key| matches!(world.fate(ARCHIVE, key), Fate::Ran { .. })));
        assert_eq!(world.fate(ARCHIVE, undone), Fate::NeverRan);
    }
}

/// Release 0.2.0 recorded no forks. Only the blocks around one can show where it was.
#[test]
fn an_archive_that_was_long_away_under_rules_2_keeps_its_files_aside_until_it_gets_the_blocks_at_the_fork() {
    let Forked { mut world, former, old, undone, fork } = forked(Rules::V2, 2_000);
    let (at_the_fork, before) = (world.node(NODE).disk.copy(), former.list().unwrap());
    world.trade_ms(40_000, 20);
    start_archive(&mut world, Some(former.clone()));
    world.run_ms(3_000);
    world.upgrade();
    assert!(oldest_input(&world, ARCHIVE) > fork + 1_500);
    assert_eq!([old, undone].map(|key| world.fate(ARCHIVE, key)), [Fate::TooOld; 2]);
    assert_eq!(served_epochs(&mut world, [1].into_iter().chain((fork..fork + 1_300).step_by(50))), []);
    assert_eq!(former.list().unwrap(), before);

    let own = world.kill(ARCHIVE);
    copy_files(&at_the_fork, &former);
    world.set_aside = Some(Box::new(Aside { former, own: own.clone() }));
    world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, frequent(), own);
    world.run_ms(3_000);
    assert_eq!(served_epochs(&mut world, [1, fork].into_iter()), [Epoch(0), Epoch(10)]);
    assert!(matches!(world.fate(ARCHIVE, old), Fate::Ran { .. }));
    assert!(matches!(world.fate(ARCHIVE, undone), Fate::TooOld | Fate::NeverRan));
}

/// Restarts an archive that has lost the blocks just after a restore under rules 2, and none before it. The
/// copy has all its files.
fn restart_with_a_hole_at_the_fork(is_given_a_copy: bool) -> Forked {
    let mut forked = forked(Rules::V2, 2_000);
    let Forked { world, former, fork, .. } = &mut forked;
    start_archive(world, Some(former.clone()));
    world.trade_ms(45_000, 20);
    assert!(oldest_input(world, NODE) > *fork + 1_500);
    let own = world.kill(ARCHIVE);
    let copy = own.copy();
    let pieces = own.list().unwrap().into_iter().filter_map(|(name, _)| Piece::parse(&name));
    pieces.filter(|it| it.range().contains(fork)).for_each(|it| remove(&own, &it.name()));
    world.set_aside = is_given_a_copy.then(|| Box::new(Aside { former: copy, own: own.clone() }) as _);
    world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, frequent(), own);
    world.run_ms(3_000);
    forked
}

#[test]
fn a_copy_that_fills_the_hole_at_a_fork_under_rules_2_shows_the_older_files_to_be_true() {
    let Forked { mut world, old, undone, .. } = restart_with_a_hole_at_the_fork(true);
    assert_eq!(served_epochs(&mut world, [1].into_iter()), [Epoch(0)]);
    assert_eq!(world.metric(ARCHIVE, "archive_whole_from_block"), 1.0);
    assert!(matches!(world.fate(ARCHIVE, old), Fate::Ran { .. }));
    assert_eq!(world.fate(ARCHIVE, undone), Fate::NeverRan);
    assert_all_verifies(Arc::new(world.node(ARCHIVE).disk.copy()), 10);
}

struct RestoredBackup(Aside);

impl SetAside for RestoredBackup {
    fn files(&self) -> io::Result<Arc<dyn Files>> {
        self.0.files()
    }

    fn bring_back(&self, names: Vec<String>) -> io::Result<Vec<String>> {
        self.0.bring_back(names)
    }

    fn is_the_restored_backup(&self) -> bool {
        true
    }
}

#[test]
fn the_backup_that_was_restored_under_rules_2_shows_its_blocks_to_be_true_across_a_hole() {
    for was_restored in [false, true] {
        let Forked { mut world, former, fork, .. } = restart_with_a_hole_at_the_fork(false);
        for (name, _) in former.list().unwrap() {
            let snapshot = tidewater_verify::newest_snapshot([&name]).map(|it| it.number() + 1);
            if Piece::parse(&name).map(|it| it.end).or(snapshot).is_none_or(|end| end > fork) {
                remove(&former, &name);
            }
        }
        let own = world.kill(ARCHIVE);
        let backup = Aside { former, own: own.clone() };
        world.set_aside =
            Some(if was_restored { Box::new(RestoredBackup(backup)) } else { Box::new(backup) });
        world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, frequent(), own);
        world.run_ms(3_000);
        assert_eq!(
            served_epochs(&mut world, [5, fork].into_iter()),
            Vec::from_iter(was_restored.then_some(Epoch(0)))
        );
    }
}

/// The tests before this one have the remedy.
#[test]
fn an_archive_with_a_hole_at_a_fork_under_rules_2_keeps_what_lies_before_and_serves_none_of_it() {
    let Forked { mut world, old, undone, fork, .. } = restart_with_a_hole_at_the_fork(false);
    assert_eq!(served_epochs(&mut world, [1, fork - 500, fork].into_iter()), []);
    assert_eq!([old, undone].map(|key| world.fate(ARCHIVE, key)), [Fate::TooOld; 2]);
    let kept = Archive::open(Arc::new(world.node(ARCHIVE).disk.copy())).unwrap();
    assert!(kept.catalog.covers(Piece::new(tidewater_archive::Kind::Input, 1..fork - 500)));
    assert!(world.metric(ARCHIVE, "archive_whole_from_block") > fork as f64);
}

/// Had the restore gone back further, with more of the new epoch lost, the same files would hold undone blocks.
#[test]
#[should_panic(expected = "a true block is hidden")]
fn known_issue_a_hole_at_a_fork_under_rules_2_hides_the_blocks_before_it() {
    let Forked { mut world, .. } = restart_with_a_hole_at_the_fork(false);
    assert_eq!(served_epochs(&mut world, [5].into_iter()), [Epoch(0)], "a true block is hidden");
}

#[test]
fn an_archive_that_was_away_for_too_long_says_where_its_hole_ends() {
    let (mut world, _) = venue_with_an_archive();
    assert_eq!(world.metric(ARCHIVE, "archive_whole_from_block"), 1.0);
    let (end, own) = (world.header(ARCHIVE).height.0, world.kill(ARCHIVE));
    world.trade_ms(45_000, 20);
    world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, frequent(), own);
    world.run_ms(3_000);
    assert_eq!(world.metric(ARCHIVE, "archive_oldest_block"), 1.0);
    assert!(world.metric(ARCHIVE, "archive_whole_from_block") > end as f64);
}

#[test]
fn an_archive_that_has_records_without_their_input_is_not_whole() {
    let (mut world, _) = venue_with_an_archive();
    let lost = world.files(ARCHIVE, "input")[0].clone();
    let own = world.kill(ARCHIVE);
    remove(&own, &lost);
    world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, frequent(), own);
    world.run_ms(3_000);
    assert_eq!(world.metric(ARCHIVE, "archive_oldest_block"), 1.0);
    let end = Piece::parse(&lost).unwrap().end;
    assert_eq!(world.metric(ARCHIVE, "archive_whole_from_block"), end as f64);
}

/// Two restores of one backup both began epoch 10. `former` is an archive of the first, in which `undone` ran.
fn restored_twice(trading_ms: u64) -> Forked {
    let (mut world, old) = venue_with_an_archive();
    let (backup, index) = back_up(&mut world);
    let fork = world.chain[index as usize].height.number() + 1;
    let before = world.kill(ARCHIVE);
    restore(&mut world, discarding(), (backup.copy(), index));
    start_archive(&mut world, Some(before));
    world.trade_ms(2_000, 1);
    let undone = world.junk(1, 1);
    world.trade_ms(14_000, 1);
    let former = world.kill(ARCHIVE);
    restore(&mut world, discarding(), (backup, index));
    world.trade_ms(trading_ms, 20);
    assert!(oldest_input(&world, NODE) > fork + 1_700);
    Forked { world, former, old, undone, fork }
}

#[track_caller]
fn assert_only_the_shared_past_is_back(Forked { mut world, old, undone, fork, .. }: Forked) {
    world.run_ms(3_000);
    assert_eq!(
        served_epochs(&mut world, (fork..fork + 1_500).step_by(50)),
        [],
        "a rival's blocks are served"
    );
    assert_eq!(served_epochs(&mut world, [1, fork - 1].into_iter()), [Epoch(0); 2]);
    assert!(matches!(world.fate(ARCHIVE, old), Fate::Ran { .. }));
    assert!(matches!(world.fate(ARCHIVE, undone), Fate::TooOld | Fate::NeverRan));
    let kept = world.files(ARCHIVE, "snapshot");
    let heights = kept.iter().map(|file| tidewater_runner::snapshot::Name::parse(file).unwrap().height);
    assert!(heights.into_iter().all(|it| !(fork..fork + 1_700).contains(&it.number())), "{kept:?}");
}

#[test]
fn copied_files_of_another_history_of_the_same_epoch_are_set_aside() {
    let mut forked = restored_twice(45_000);
    copy_into_a_new_archive(&mut forked.world, &forked.former);
    assert_only_the_shared_past_is_back(forked);
}

#[test]
fn a_folder_of_another_history_of_the_same_epoch_gives_back_only_what_both_share() {
    for has_ended in [false, true] {
        let mut forked = restored_twice(45_000);
        if has_ended {
            let (disk, index) = back_up(&mut forked.world);
            forked.world.kill(NODE);
            forked.world.begin_epoch(index, 20);
            forked.world.start_replica(0, discarding(), disk);
            forked.world.trade_ms(2_000, 1);
        }
        start_archive(&mut forked.world, Some(forked.former.clone()));
        assert_only_the_shared_past_is_back(forked);
    }
}

#[test]
fn a_node_does_not_start_from_a_snapshot_of_another_history_of_its_epoch() {
    let Forked { mut world, former, .. } = restored_twice(45_000);
    let known = world.next.epoch_tag();
    world.start(ARCHIVE, Role::Follower { upstreams: vec![executor(6)] }, frequent(), former);
    let refusal = world.node(ARCHIVE).machine.archivist.check_history(known).unwrap_err().to_string();
    assert!(refusal.starts_with("snapshot-") && refusal.contains("also began epoch 10"), "{refusal}");
    world.node(NODE).machine.archivist.check_history(known).unwrap();
}

const FAILING_READS: Errors = Errors { reads_of: "input", one_in: 1, writes: false };

#[test]
fn a_start_that_cannot_read_undone_pieces_does_not_take_them_for_true() {
    let Forked { mut world, former, fork, .. } = forked(Rules::CURRENT, 2_000);
    start_archive(&mut world, None);
    world.trade_ms(3_000, 1);
    let own = world.kill(ARCHIVE);
    copy_files(&former, &own);
    own.begin_errors(FAILING_READS, 0);
    world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, frequent(), own.clone());
    world.run_ms(3_000);
    own.end_errors();
    world.run_ms(12_000);
    assert!(!served_epochs(&mut world, (fork..fork + 1_300).step_by(50)).contains(&Epoch(0)));
    assert_all_verifies(Arc::new(own.copy()), 10);
}

#[test]
fn nor_does_one_that_meets_another_epoch_before_it_has_listed_its_shelves() {
    let Forked { mut world, former, fork, .. } = forked(Rules::CURRENT, 2_000);
    start_archive(&mut world, None);
    world.trade_ms(20_000, 1);
    let own = world.kill(ARCHIVE);
    copy_files(&former, &own);
    for (name, _) in
        former.list().unwrap().into_iter().rev().filter(|it| it.0.starts_with("snapshot")).take(2)
    {
        remove(&own, &name);
    }
    own.handle().shelve();
    own.hold_tasks(true);
    let listings = own.listings();
    world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, frequent(), own.clone());
    world.run_ms(500);
    assert_eq!(own.listings(), listings);
    own.begin_errors(FAILING_READS, 0);
    world.begin_epoch(world.next.id.index, 11);
    world.run_ms(100);
    own.end_errors();
    own.hold_tasks(false);
    world.run_ms(12_000);
    assert!(!served_epochs(&mut world, (fork..fork + 1_300).step_by(50)).contains(&Epoch(0)));
    assert_all_verifies(Arc::new(own.copy()), 11);
}

#[test]
fn an_undone_file_keeps_its_bytes_though_it_cannot_be_read_as_it_is_set_aside() {
    let Forked { mut world, former, .. } = forked(Rules::CURRENT, 2_000);
    start_archive(&mut world, None);
    world.trade_ms(3_000, 1);
    let own = world.kill(ARCHIVE);
    copy_files(&former, &own);
    let (name, _) = former.list().unwrap().into_iter().rfind(|it| it.0.starts_with("snapshot")).unwrap();
    own.set_unreadable(Some(name.clone()));
    world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, frequent(), own.clone());
    world.run_ms(1_000);
    let kept = own.read(&format!("undone-{name}"), 0, usize::MAX).unwrap();
    assert!(kept == former.read(&name, 0, usize::MAX).unwrap(), "{} bytes are left", kept.len());
}

#[test]
fn a_start_after_a_restore_outwaits_a_bad_sector() {
    let Forked { mut world, .. } = forked(Rules::CURRENT, 2_000);
    start_archive(&mut world, None);
    world.trade_ms(3_000, 1);
    let (first, own) = (world.files(ARCHIVE, "records").remove(0), world.kill(ARCHIVE));
    own.set_unreadable(Some(first));
    let pieces = own.list().unwrap().len();
    world.start(ARCHIVE, Role::Follower { upstreams: vec![NODE] }, frequent(), own.clone());
    world.run_ms(40_000);
    world.assert_agreed();
    assert!(own.list().unwrap().len() > pieces, "nothing is archived");
}

#[test]
fn a_folder_that_was_set_aside_is_taken_back_once_it_can_be_read() {
    let Forked { mut world, former, .. } = forked(Rules::CURRENT, 0);
    former.begin_errors(Errors { reads_of: "snapshot", ..FAILING_READS }, 0);
    start_archive(&mut world, Some(former.clone()));
    world.run_ms(3_000);
    former.end_errors();
    world.run_ms(16_000);
    assert_all_verifies(Arc::new(world.node(ARCHIVE).disk.copy()), 10);
}
