//! A restart that makes another block than the node gave out before.

use std::sync::Arc;

use tidewater_archive::{Archive, NewPiece};
use tidewater_store::FakeDisk;
use tidewater_types::action::Operation;
use tidewater_types::block::{OrderRef, Record};
use tidewater_types::detail::Detail;
use tidewater_types::query::{Answer, Query};
use tidewater_types::seal::Rules;
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

use crate::venue::{ALICE, BOB, frequent};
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
    let cause = world.node(executor(0)).halted.clone().expect("it has stopped");
    assert!(cause.starts_with(&format!("block {height} hashes to")) && cause.contains(given), "{cause}");
}

#[test]
fn a_block_that_was_served_and_not_yet_archived_must_come_out_the_same() {
    let mut world = traded();
    let after_snapshot = world.node(executor(0)).reported_snapshot + 5;
    let disk = world.kill(executor(0));
    let height = change_block(&mut world, after_snapshot);
    assert_stops(world, disk, height, "served");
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

/// Under rules 2 such a grant's cost depended on cancelled orders, which a snapshot leaves out.
#[test]
fn a_grant_of_rules_2_keeps_the_cost_that_was_archived() {
    let mut world = World::with_venue(1, frequent());
    let Answer::Markets(listed) = world.query(executor(0), ALICE, Query::Markets) else {
        panic!("no markets")
    };
    for number in 1..40 {
        let spec = MarketSpec { symbol: format!("M{number}"), ..listed[0].spec.clone() };
        world.operate(Operation::ListMarket(spec));
    }
    let grant = |markets| Action::Grant { account: AccountId(0), agent: BOB, markets, expires: None };
    world.submit(0, ALICE, grant(Vec::new()));
    world.run_ms(20);
    let (side, time_in_force, price, size) = (Side::Buy, TimeInForce::PostOnly, Price(999), Size(1));
    let (account, market, self_trade) = (AccountId(0), MarketId(0), Default::default());
    let bid = Order { account, market, side, time_in_force, reduce_only: false, self_trade, price, size };
    (0..300).for_each(|_| _ = world.submit(0, BOB, Action::Place(bid)));
    world.run_ms(20);
    let key = world.submit(0, ALICE, grant(vec![market]));
    world.run_ms(10);
    let (height, anchors) = (world.next.height, world.chain.len());

    // The same input under rules 2, for as long as it takes to be archived.
    world.kill(executor(0));
    world.next.rules = Rules::V2;
    world.chain.iter_mut().for_each(|anchor| Arc::make_mut(anchor).rules = Rules::V2);
    world.start_replica(0, frequent(), FakeDisk::default());
    world.run_ms(2_000);
    let archive = Archive::open(Arc::new(world.kill(executor(0)))).unwrap();
    let mut replay = archive.replay(height).unwrap();
    let cost = Record::Detail { message: OrderRef { sender: ALICE, key }, detail: Detail::Cost(5) };
    let body = [&codec::encode(&cost), &archive.block(height).unwrap().body[..]].concat();
    replay.header.body = Digest::of(&body);

    let (disk, known) = (FakeDisk::default(), replay.header);
    let piece = NewPiece::input(vec![Arc::new(replay)]);
    disk.handle().put(&piece.piece.name(), Box::new(|file| piece.write(file).map(drop)));
    disk.settle();
    world.chain.truncate(anchors);
    world.start_replica(0, frequent(), disk);
    assert_eq!(world.node(executor(0)).halted, None);
    assert_eq!(world.header(executor(0)), known);
}
