//! A restart that makes another block than the node gave out before.

use std::sync::Arc;

use tidewater_store::FakeDisk;
use tidewater_types::*;

use crate::venue::frequent;
use crate::world::{World, executor};

fn traded() -> World {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(2_500, 3);
    world
}

/// A block's time stands in for whatever might make an engine run it differently. Returns its height.
fn change_block(world: &mut World, index: u64) -> Height {
    let anchor = Arc::make_mut(&mut world.chain[index as usize]);
    anchor.time += 1;
    anchor.height
}

fn remove(disk: &FakeDisk, name: &str) {
    disk.handle().remove(name);
    disk.settle();
}

#[track_caller]
fn assert_stops(mut world: World, disk: FakeDisk, height: Height, given: &str) {
    world.start_replica(0, frequent(), disk);
    assert_has_stopped(world, height, given);
}

#[track_caller]
fn assert_has_stopped(mut world: World, height: Height, given: &str) {
    let cause = world.node(executor(0)).halted.clone().expect("it has stopped");
    assert!(cause.starts_with(&format!("block {height} hashes to")) && cause.contains(given), "{cause}");
}

#[test]
fn a_block_that_was_served_and_not_yet_archived_must_come_out_the_same() {
    let mut world = traded();
    let after_snapshot = world.node(executor(0)).reported_snapshot + 5;
    let (tail, disk) = (world.files(executor(0), "tail"), world.kill(executor(0)));
    tail.iter().for_each(|file| remove(&disk, file));
    let height = change_block(&mut world, after_snapshot);
    assert_stops(world, disk, height, "served");
}

#[test]
fn so_must_it_if_the_hashes_cannot_be_read_at_first() {
    let mut world = traded();
    let after_snapshot = world.node(executor(0)).reported_snapshot + 5;
    let (tail, disk) = (world.files(executor(0), "tail"), world.kill(executor(0)));
    tail.iter().for_each(|file| remove(&disk, file));
    let height = change_block(&mut world, after_snapshot);
    disk.set_unreadable(Some("hashes".into()));
    world.start_replica(0, frequent(), disk.clone());
    world.wait_ms(3_000);
    disk.set_unreadable(None);
    world.wait_ms(1_000);
    assert_has_stopped(world, height, "served");
}

#[test]
fn a_start_outwaits_a_bad_sector_in_the_hashes() {
    let mut world = traded();
    let disk = world.kill(executor(0));
    disk.set_unreadable(Some("hashes".into()));
    world.start_replica(0, frequent(), disk);
    world.run_ms(32_000);
    world.assert_agreed();
}

#[test]
fn so_must_a_block_that_was_archived() {
    let mut world = traded();
    let before_snapshot = world.node(executor(0)).reported_snapshot - 5;
    let newest = world.files(executor(0), "snapshot").pop().unwrap();
    let disk = world.kill(executor(0));
    [&newest, "hashes"].into_iter().for_each(|file| remove(&disk, file));
    let height = change_block(&mut world, before_snapshot);
    assert_stops(world, disk, height, "archived");
}

#[test]
fn damage_to_the_hashes_stops_nothing() {
    let mut world = traded();
    let after_snapshot = world.chain[world.nodes[&executor(0)].reported_snapshot as usize + 5].height;
    let disk = world.kill(executor(0));
    let mut file = disk.handle().read("hashes", 0, usize::MAX).unwrap();
    let slot = file.windows(8).position(|bytes| bytes == after_snapshot.0.to_le_bytes()).unwrap();
    file[slot + 8] ^= 1;
    disk.handle().put("hashes", Box::new(move |to| to.write_all(&file)));
    disk.settle();
    world.start_replica(0, frequent(), disk);
    world.assert_agreed();
}

#[test]
#[should_panic(expected = "it has stopped")]
fn known_issue_a_block_that_was_served_just_before_a_crash_may_come_out_otherwise() {
    let mut world = traded();
    world.run_ms(20);
    let (newest, disk) = (world.next.id.index, world.kill(executor(0)));
    let height = change_block(&mut world, newest);
    assert_stops(world, disk, height, "served");
}
