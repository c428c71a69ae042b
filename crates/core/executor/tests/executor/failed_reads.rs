//! Only a file that is known to be damaged is ever removed.

use std::fs;
use std::io::{self, Read};
use std::sync::Arc;

use tidewater_archive::{Archive, Fault, Kind, NewPiece, Piece};
use tidewater_executor::{Executor, Role};
use tidewater_store::{Errors, FakeDisk, Folder};
use tidewater_types::disk::{Disk, Files, Producer, Space, Task, Ticket};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{Height, NodeId, ReplicaId, SenderId};

use crate::history::remove;
use crate::snapshots::damage;
use crate::venue::{ALICE, frequent};
use crate::world::{GENESIS, World, executor, layout};

const NODE: NodeId = executor(0);
const EIO: i32 = 5;
const EACCES: i32 = 13;
const EMFILE: i32 = 24;

/// Opening any file fails with this error number.
struct Failing(Box<dyn Disk>, i32);

impl Disk for Failing {
    fn open(&self, _: &str) -> io::Result<Box<dyn Read + Send>> {
        Err(io::Error::from_raw_os_error(self.1))
    }
    fn write(&mut self, name: &str, offset: u64, bytes: Vec<u8>) -> Ticket {
        self.0.write(name, offset, bytes)
    }
    fn prepare(&mut self, name: &str, length: u64) -> Ticket {
        self.0.prepare(name, length)
    }
    fn put(&mut self, name: &str, producer: Producer) -> Ticket {
        self.0.put(name, producer)
    }
    fn remove(&mut self, name: &str) -> Ticket {
        self.0.remove(name)
    }
    fn rename(&mut self, name: &str, new_name: &str) -> Ticket {
        self.0.rename(name, new_name)
    }
    fn run(&mut self, task: Task) -> Ticket {
        self.0.run(task)
    }
    fn completed(&mut self) -> io::Result<Ticket> {
        self.0.completed()
    }
    fn files(&self) -> Arc<dyn Files> {
        self.0.files()
    }
    fn space(&self) -> io::Result<Space> {
        self.0.space()
    }
    fn segment_bytes(&self) -> u64 {
        self.0.segment_bytes()
    }
    fn second_queue(&self) -> Box<dyn Disk> {
        self.0.second_queue()
    }
}

fn open(disk: Box<dyn Disk>) -> io::Result<Executor> {
    Executor::open(Role::Replica(ReplicaId(0)), layout(), &GENESIS, frequent(), disk)
        .map(|(executor, _)| executor)
}

pub fn store(disk: &FakeDisk, name: &str, bytes: Vec<u8>) {
    disk.handle().put(name, Box::new(move |file| file.write_all(&bytes)));
    disk.settle();
}

#[test]
fn a_snapshot_that_cannot_be_opened_is_kept() {
    let disk = crate::verify::archive(1);
    let before = disk.list().unwrap();
    for number in [EACCES, EMFILE, EIO] {
        let opened = open(Box::new(Failing(disk.handle(), number)));
        assert_eq!(opened.is_ok(), number == EIO, "only a failing device is worked around");
        disk.settle();
        assert_eq!(disk.list().unwrap(), before);
    }
}

#[test]
fn a_damaged_snapshot_goes_only_once_a_newer_one_is_stored() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(2_500, 1);
    let newest = world.files(NODE, "snapshot").pop().unwrap();
    let disk = world.kill(NODE);
    damage(&disk, &newest);
    open(disk.handle()).unwrap();
    disk.settle();
    assert!(disk.list().unwrap().iter().any(|(name, _)| *name == newest));
    world.start_replica(0, frequent(), disk);
    world.run_ms(3_000);
    assert!(!world.files(NODE, "snapshot").contains(&newest));
}

#[test]
fn a_piece_of_an_unknown_version_stops_the_node_and_is_kept() {
    let mut world = World::with_venue(2, frequent());
    world.trade_ms(2_500, 1);
    let (name, disk) = (world.files(NODE, "input").remove(0), world.node(NODE).disk.clone());
    let mut bytes = disk.read(&name, 0, usize::MAX).unwrap();
    bytes[7] = 3;
    // Every later version has other checksums.
    let count = usize::from(u16::from_le_bytes([bytes[8], bytes[9]]));
    (0..count).for_each(|part| bytes[12 + 16 * part + 12] ^= 3);
    store(&disk, &name, bytes.clone());
    world.wait_ms(60_000);
    let cause = world.node(NODE).halted.clone().unwrap();
    assert!(cause.starts_with(&name) && cause.contains("version 3"), "{cause}");
    assert!(disk.read(&name, 0, usize::MAX).unwrap() == bytes);
}

#[test]
fn damage_to_a_pieces_version_stops_nothing() {
    let mut world = World::with_venue(2, frequent());
    world.trade_ms(2_500, 1);
    let disk = world.node(NODE).disk.clone();
    for (name, version) in world.files(NODE, "input").into_iter().zip([5, 0, 2, 0xfe]) {
        let mut bytes = disk.read(&name, 0, usize::MAX).unwrap();
        bytes[7] = version;
        store(&disk, &name, bytes);
    }
    world.wait_ms(60_000);
    assert_eq!(world.node(NODE).halted, None);
    world.assert_whole(NODE);
}

#[test]
fn damage_to_a_pieces_version_and_table_stops_nothing_and_the_bytes_are_kept() {
    let mut world = World::with_venue(2, frequent());
    world.trade_ms(6_000, 1);
    let (disk, names) = (world.node(NODE).disk.clone(), world.files(NODE, "input"));
    let damage = |(name, hit): (&String, fn(usize, usize) -> bool)| {
        let mut bytes = disk.read(name, 0, usize::MAX).unwrap();
        let table_end = 12 + 16 * usize::from(u16::from_le_bytes([bytes[8], bytes[9]]));
        (0..bytes.len()).filter(|&at| at == 7 || at > 7 && hit(at, table_end)).for_each(|at| bytes[at] ^= 4);
        store(&disk, name, bytes.clone());
        (format!("unknown-{name}"), bytes)
    };
    let hits =
        [|at, _| at == 8, |at, table_end| at < table_end, |at, table_end| at >= table_end, |_, _| true];
    let damaged: Vec<_> = names.iter().zip(hits).map(damage).collect();
    assert_eq!(damaged.len(), 4);
    world.wait_ms(60_000);
    assert_eq!(world.node(NODE).halted, None);
    world.assert_whole(NODE);
    assert!(damaged.iter().all(|(name, bytes)| disk.read(name, 0, usize::MAX).unwrap() == *bytes));
}

#[test]
fn a_read_that_fails_is_told_from_damage() {
    let (folder, piece) = (tempfile::tempdir().unwrap(), Piece::new(Kind::Input, 1..2));
    let (path, files) = (folder.path().join(piece.name()), Arc::new(Folder(folder.path().into())));
    fs::write(&path, "too short").unwrap();
    let archive = Archive::open(files).unwrap();
    let fault = || match archive.replay(Height(1)) {
        Err(tidewater_archive::ReadError::Damaged(_, error)) => Fault::of(&error),
        other => panic!("{other:?}"),
    };
    assert_eq!(fault(), Fault::Damaged);
    fs::remove_file(&path).unwrap();
    assert_eq!(fault(), Fault::Lost);
    let offset_beyond_any_file = [&b"TWPIECE\x01\x03\0\0\0"[..], &[0xff; 48]].concat();
    fs::write(&path, offset_beyond_any_file).unwrap();
    assert!(fault().needs_another_copy());
    assert_eq!(Fault::of(&io::Error::from_raw_os_error(EMFILE)), Fault::Passing);
}

#[test]
fn a_damaged_piece_that_its_neighbours_overlap_is_removed() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(2_500, 1);
    let disk = world.kill(NODE);
    let archive = Archive::open(Arc::new(disk.clone())).unwrap();
    let edge = archive.catalog.pieces(Kind::Input).next_back().unwrap().0.start;
    let across = (edge - 2..edge + 2).map(|number| Arc::new(archive.replay(Height(number)).unwrap()));
    let (new, mut bytes) = (NewPiece::input(across.collect()), Vec::new());
    let name = new.piece.name();
    new.write(&mut bytes).unwrap();
    store(&disk, &name, bytes);
    damage(&disk, &name);
    world.start_replica(0, frequent(), disk);
    world.wait_ms(60_000);
    assert_eq!(world.metric(NODE, "archive_damage_found_total"), 1.0);
    assert_eq!(world.metric(NODE, "archive_damaged_pieces"), 0.0);
    assert!(!world.files(NODE, "input").contains(&name));
}

#[test]
fn a_snapshot_that_could_not_be_read_at_the_start_is_loaded_once_it_can_be() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(3_500, 1);
    world.base = world.node(NODE).reported_snapshot;
    let (newest, disk) = (world.files(NODE, "snapshot").pop(), world.kill(NODE));
    disk.set_unreadable(newest);
    world.start_replica(0, frequent(), disk.clone());
    world.run_ms(1_500);
    assert!(world.status(NODE).waiting_for.is_some());
    disk.set_unreadable(None);
    world.run_ms(5_000);
    world.assert_agreed();
}

#[test]
fn the_only_copy_of_a_piece_counts_again_once_it_can_be_read() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(2_500, 1);
    let (first, disk) = (world.files(NODE, "input").remove(0), world.node(NODE).disk.clone());
    for (unreadable, damaged) in [(Some(first), 1.0), (None, 0.0)] {
        disk.set_unreadable(unreadable);
        world.wait_ms(30_000);
        assert_eq!(world.metric(NODE, "archive_damaged_pieces"), damaged);
    }
    world.run_ms(100);
    world.assert_whole(NODE);
}

#[test]
fn the_only_copy_of_an_old_snapshot_counts_again_once_it_can_be_read() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(3_500, 1);
    let disk = world.kill(NODE);
    remove(&disk, "snapshot-0000000000000000");
    world.start_replica(0, frequent(), disk.clone());
    world.trade_ms(4_000, 1);
    disk.set_unreadable(Some(world.files(NODE, "snapshot").remove(0)));
    world.run_ms(35_000);
    disk.set_unreadable(None);
    world.run_ms(12_000);
    // Only a replay from that snapshot can make these again.
    let records = world.files(NODE, "records");
    damage(&disk, &records[5]);
    world.run_ms(120_000);
    assert_eq!(world.metric(NODE, "archive_damage_found_total"), 1.0);
    assert_eq!(world.metric(NODE, "archive_gaps"), 0.0);
}

/// It then stores the genesis, as a new node does.
#[test]
fn a_node_that_could_read_none_of_its_snapshots_loads_the_newest_once_it_can() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(3_500, 1);
    world.base = world.node(NODE).reported_snapshot;
    let disk = world.kill(NODE);
    disk.begin_errors(Errors { reads_of: "snapshot", one_in: 1, writes: false }, 0);
    world.start_replica(0, frequent(), disk.clone());
    world.run_ms(1_500);
    assert!(world.status(NODE).waiting_for.is_some());
    disk.end_errors();
    world.run_ms(5_000);
    world.assert_agreed();
}

/// Its peers deny that they have any piece.
fn sole_keeper_of_the_start() -> (World, tidewater_types::Key) {
    let mut world = World::with_venue(4, frequent());
    let key = world.junk(1, 1);
    world.run_ms(15_000);
    world.tamper = |_, message| {
        use tidewater_types::peer::{Message, Repair, ToExecutor};
        if let Message::Executor(ToExecutor::Repair(Repair::Have(pieces))) = message {
            pieces.clear();
        }
    };
    let disk = world.kill(NODE);
    world.start_replica(0, frequent(), disk);
    world.run_ms(100);
    (world, key)
}

#[test]
fn what_the_disk_will_not_give_for_a_while_is_never_too_old() {
    let (mut world, key) = sole_keeper_of_the_start();
    let queries = [(ALICE, Query::Fate { key }), (SenderId::OPERATOR, Query::Block { height: Height(2) })];
    world.node(NODE).disk.begin_errors(Errors { reads_of: "", one_in: 1, writes: false }, 0);
    for _ in 0..40 {
        for (asker, query) in queries.clone() {
            assert_eq!(world.query(NODE, asker, query), Answer::Error(QueryError::Unavailable));
        }
        world.wait_ms(1_000);
    }
    world.node(NODE).disk.end_errors();
    for (asker, query) in queries {
        let answer = world.query(NODE, asker, query);
        assert!(
            matches!(answer, Answer::Block(_) | Answer::Fate(tidewater_types::Fate::Ran { .. })),
            "{answer:?}"
        );
    }
}

#[test]
fn a_new_index_passes_over_such_blocks_and_comes_back_for_them() {
    let (mut world, _) = sole_keeper_of_the_start();
    let (first, disk) = (world.files(NODE, "records").remove(0), world.kill(NODE));
    remove(&disk, "snapshot-0000000000000000");
    disk.set_unreadable(Some(first));
    world.start_replica(0, frequent(), disk.clone());
    for is_whole in [false, true] {
        world.run_ms(5_000);
        assert!(world.metric(NODE, "index_lag_blocks") < 100.0);
        assert_eq!(world.metric(NODE, "index_whole_from_block") == 1.0, is_whole);
        disk.set_unreadable(None);
    }
}
