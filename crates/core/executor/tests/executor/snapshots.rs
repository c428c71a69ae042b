//! Restarts from every kind of disk, and state transfer.

use std::collections::BTreeSet;

use tidewater_archivist::Backlog;
use tidewater_executor::{Executor, Retention, Role};
use tidewater_store::FakeDisk;
use tidewater_types::peer::{Message, ToExecutor};
use tidewater_types::venue::Genesis;
use tidewater_types::*;

use crate::venue::frequent;
use crate::world::{GENESIS, World, executor, layout};

/// Flips one bit in the middle of a file.
pub fn damage(disk: &FakeDisk, name: &str) {
    let mut bytes = disk.handle().read(name, 0, usize::MAX).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    disk.handle().put(name, Box::new(move |file| file.write_all(&bytes)));
    disk.settle();
}

fn open(disk: &FakeDisk, genesis: &Genesis) -> std::io::Result<Executor> {
    Executor::open(Role::Replica(ReplicaId(0)), layout(), genesis, frequent(), disk.handle())
        .map(|(executor, _)| executor)
}

/// Primaries and workers forget all that has been committed so far.
pub fn prune(world: &mut World) {
    world.base = world.chain.len() as u64 - 1;
    world.batches.clear();
}

#[test]
fn replicas_take_snapshots_at_different_times_and_keep_the_first_and_the_newest_two() {
    let mut world = World::with_venue(7, frequent());
    world.run_ms(5_000);
    let indexes: BTreeSet<u64> = world.nodes.values().map(|node| node.reported_snapshot).collect();
    assert_eq!(indexes.len(), 7);
    assert!(indexes.iter().all(|index| index + 101 >= world.chain.len() as u64));
    let names = world.files(executor(3), "snapshot");
    assert!(names.len() == 3 && names[0].starts_with("snapshot-0000000000000000"), "{names:?}");
}

#[test]
fn snapshots_are_compressed_only_once_no_earlier_release_has_to_load_them() {
    let [plain, compressed] = [(seal::Rules::V6, 2), (seal::Rules::V7, 3)].map(|(rules, version)| {
        let mut world = World::with_venue_under(rules, 1, frequent());
        world.trade_ms(1_000, 300);
        world.run_ms(1_500);
        let newest = world.files(executor(0), "snapshot").pop().unwrap();
        let disk = world.kill(executor(0));
        let file = disk.handle().read(&newest, 0, usize::MAX).unwrap();
        assert_eq!(file[7], version);
        assert_eq!(open(&disk, &GENESIS).unwrap().header().height.0, newest[9..25].parse::<u64>().unwrap());
        file.len()
    });
    assert!(plain > 900_000 && compressed < plain / 3, "{plain} and {compressed} bytes");
}

#[test]
fn a_snapshot_is_reported_only_once_it_is_on_disk() {
    let mut world = World::with_venue(1, frequent());
    let before = world.node(executor(0)).reported_snapshot;
    world.node(executor(0)).disk_stalled = true;
    world.trade_ms(3_000, 1);
    world.assert_agreed();
    assert_eq!(world.node(executor(0)).reported_snapshot, before);
    world.node(executor(0)).disk_stalled = false;
    world.wait_ms(2);
    assert!(world.node(executor(0)).reported_snapshot > before);
}

#[test]
fn a_snapshot_is_not_written_before_the_input_of_its_blocks() {
    let mut world = World::with_venue(1, frequent());
    let before = world.files(executor(0), "snapshot");
    world.node(executor(0)).disk.hold_files(Some("input"));
    world.trade_ms(3_000, 1);
    assert_eq!(world.files(executor(0), "snapshot"), before);
    world.node(executor(0)).disk.hold_files(None);
    world.wait_ms(2);
    assert_ne!(world.files(executor(0), "snapshot"), before);
}

#[test]
fn no_records_are_given_up_while_a_snapshot_takes_long_to_write() {
    let mut world = World::with_venue(1, frequent());
    world.backlog = Backlog { run_bytes: 20_000, derived_bytes: 200_000, ..Backlog::default() };
    let disk = world.kill(executor(0));
    world.start_replica(0, frequent(), disk);
    world.run_ms(100);
    let before = world.node(executor(0)).reported_snapshot;
    world.node(executor(0)).disk.hold_files(Some("snapshot"));
    world.trade_ms(5_000, 50);
    assert_eq!(world.node(executor(0)).reported_snapshot, before);
    assert_eq!(world.metric(executor(0), "archive_deferred_blocks_total"), 0.0);
}

#[test]
fn a_snapshot_waits_for_a_burst_to_pass_but_not_for_ever() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(800, 1);
    let before = world.node(executor(0)).reported_snapshot;
    // The next one falls due in this time.
    world.trade_ms(250, 3_000);
    assert_eq!(world.node(executor(0)).reported_snapshot, before);
    world.trade_ms(250, 3_000);
    assert!(world.node(executor(0)).reported_snapshot > before);
}

#[test]
fn a_restart_carries_on_from_its_snapshot() {
    let mut world = World::with_venue(2, frequent());
    world.trade_ms(2_500, 3);
    world.base = world.node(executor(0)).reported_snapshot;
    let disk = world.kill(executor(0));
    world.silent.insert(executor(1));
    world.start_replica(0, frequent(), disk);
    world.assert_agreed();
}

#[test]
fn a_damaged_snapshot_gives_way_to_the_one_before() {
    let mut world = World::with_venue(2, frequent());
    world.trade_ms(2_500, 3);
    let names = world.files(executor(0), "snapshot");
    let disk = world.kill(executor(0));
    let newest = open(&disk.copy(), &GENESIS).unwrap().header().height;
    damage(&disk, names.last().unwrap());
    assert_eq!(open(&disk.copy(), &GENESIS).unwrap().header().height.0, newest.0 - 100);
    world.start_replica(0, frequent(), disk);
    world.assert_agreed();
}

#[test]
fn another_venues_folder_is_refused_and_left_alone() {
    let mut world = World::with_venue(1, frequent());
    let disk = world.kill(executor(0));
    let error = open(&disk, &Genesis { operator: PublicKey([9; 32]), ..GENESIS }).err().unwrap();
    assert!(error.to_string().contains("other operator or oracle keys"), "{error}");
    disk.settle();
    assert!(open(&disk, &GENESIS).unwrap().header().height > Height(0));
}

#[test]
fn a_failed_disk_stops_the_node() {
    let mut world = World::with_venue(1, frequent());
    world.node(executor(0)).disk.fail();
    world.run_ms(10);
    assert!(world.node(executor(0)).halted.as_ref().unwrap().starts_with("the disk failed"));
}

#[test]
fn an_empty_or_old_disk_gets_a_fresh_snapshot_from_a_peer() {
    let mut world = World::with_venue(3, Retention::default());
    let old = world.kill(executor(0));
    world.kill(executor(2));
    // Enough keys for many chunks.
    world.trade_ms(3_000, 100);
    prune(&mut world);
    world.start_replica(0, Retention::default(), old);
    world.start_replica(2, Retention::default(), FakeDisk::default());
    world.node(executor(2)).disk_stalled = true;
    world.trade_ms(200, 1);
    world.assert_agreed();
    assert!(world.node(executor(0)).reported_snapshot >= world.base);
    assert_eq!(world.node(executor(2)).reported_snapshot, 0);

    let disk = world.kill(executor(0));
    assert!(open(&disk, &GENESIS).unwrap().header().height.0 >= world.base);
}

#[test]
fn a_stored_snapshot_is_lent_while_no_block_is_made() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(1_500, 1);
    world.base = world.node(executor(0)).reported_snapshot;
    world.wait_ms(3_000);
    world.start_replica(1, frequent(), FakeDisk::default());
    world.wait_ms(50);
    world.assert_agreed();
}

#[test]
fn silent_and_damaged_lenders_are_passed_over() {
    let mut world = World::with_venue(4, frequent());
    world.kill(executor(0));
    world.trade_ms(500, 1);
    prune(&mut world);
    world.tamper = |from, message| match message {
        Message::Executor(ToExecutor::StateChunk { offset, .. }) if from == executor(1) => *offset += 1,
        Message::Executor(ToExecutor::StateChunk { bytes, .. }) if from == executor(2) => {
            *bytes = bytes.iter().map(|byte| byte ^ 1).collect();
        }
        _ => {}
    };
    world.start_replica(0, frequent(), FakeDisk::default());
    world.trade_ms(200, 1);
    assert!(world.status(executor(0)).waiting_for.unwrap().starts_with("a snapshot from executor-1"));
    world.trade_ms(800, 1);
    world.assert_agreed();
}

#[test]
fn batches_that_nobody_has_are_got_past_by_a_snapshot() {
    let mut world = World::with_venue(2, Retention::default());
    let disk = world.kill(executor(1));
    world.trade_ms(200, 1);
    world.batches.clear();
    world.start_replica(1, Retention::default(), disk);
    world.trade_ms(1_000, 1);
    world.assert_agreed();
}

#[test]
fn a_snapshot_that_is_needed_while_nothing_is_sealed_comes_from_a_peer() {
    let mut world = World::with_venue(2, frequent());
    world.kill(executor(0));
    world.trade_ms(1_500, 3);
    world.active = false;
    world.start_replica(0, Retention::default(), FakeDisk::default());
    world.junk(0, 1);
    world.commit(false);
    world.wait_ms(100);
    let (base, newest) = (world.node(executor(1)).reported_snapshot, world.chain.len() as u64 - 1);
    assert!(
        world.node(executor(0)).reported_index == newest && world.node(executor(0)).reported_snapshot < base
    );
    world.send(executor(0), ToExecutor::StoreSnapshot { base });
    world.wait_ms(1_000);
    assert_eq!(
        (world.node(executor(0)).reported_index, world.node(executor(0)).reported_snapshot),
        (newest, base)
    );
    world.active = true;
    world.trade_ms(100, 3);
    world.assert_agreed();
}
