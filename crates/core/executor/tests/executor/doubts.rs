//! Under rules 2 a narrower grant's cost depended on cancelled orders, which a snapshot leaves out.

use std::sync::Arc;

use tidewater_archive::{Archive, NewPiece};
use tidewater_executor::{Retention, Role};
use tidewater_store::FakeDisk;
use tidewater_types::action::Operation;
use tidewater_types::block::{BlockHeader, OrderRef, Record};
use tidewater_types::detail::Detail;
use tidewater_types::peer::{HeaderOffer, Message, Replay, ToExecutor};
use tidewater_types::query::{Answer, Query};
use tidewater_types::seal::Rules;
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

use crate::venue::{ALICE, BOB, frequent};
use crate::world::{World, executor};

/// A chain of rules 2 that ends with such a grant's block, and no node that runs.
struct Narrowed {
    world: World,
    /// That block's input, with the header of a cost that no replay would bill.
    replay: Replay,
    /// Its header if it billed for no tombstones.
    unbilled: BlockHeader,
    /// A disk with a snapshot from between the cancels and the grant.
    after_cancels: FakeDisk,
}

fn narrowed() -> Narrowed {
    let mut world = World::with_venue(1, frequent());
    let Answer::Markets(listed) = world.query(executor(0), ALICE, Query::Markets) else {
        panic!("no markets")
    };
    for number in 1..40 {
        let spec = MarketSpec { symbol: format!("M{number}"), ..listed[0].spec.clone() };
        world.operate(Operation::ListMarket(spec));
    }
    let prices = (1..40).map(|number| (MarketId(number), listed[0].spec.price));
    world.submit(0, SenderId::ORACLE, Action::Prices(prices.collect()));
    // So many accounts that tombstones outlast a few blocks.
    (0..400).for_each(|_| world.operate(Operation::OpenAccount { owner: ALICE, deposit: Money(1) }));
    let grant = |markets| Action::Grant { account: AccountId(0), agent: BOB, markets, expires: None };
    world.submit(0, ALICE, grant(Vec::new()));
    world.run_ms(20);
    let (side, time_in_force, price, size) = (Side::Buy, TimeInForce::PostOnly, Price(999), Size(1));
    let (account, market, self_trade) = (AccountId(0), MarketId(0), Default::default());
    let bid = Order { account, market, side, time_in_force, reduce_only: false, self_trade, price, size };
    (0..300).for_each(|_| _ = world.submit(0, BOB, Action::Place(bid)));
    let elsewhere = |number| Action::Place(Order { market: MarketId(number), ..bid });
    let others: Vec<Key> = (1..40).map(|number| world.submit(0, BOB, elsewhere(number))).collect();
    world.run_ms(20);
    others.into_iter().for_each(|order| _ = world.submit(0, BOB, Action::Cancel { order }));
    world.run_ms(10);

    world.kill(executor(0));
    world.next.rules = Rules::V2;
    world.chain.iter_mut().for_each(|anchor| Arc::make_mut(anchor).rules = Rules::V2);
    for replica in 0..2 {
        world.start_replica(replica, frequent(), FakeDisk::default());
        world.send(executor(replica), ToExecutor::StoreSnapshot { base: world.next.id.index + 1 });
    }
    world.run_ms(10);
    let after_cancels = world.kill(executor(1));
    let key = world.submit(0, ALICE, grant(vec![market]));
    world.run_ms(10);

    world.kill(executor(0));
    world.restored_into = Epoch(10);
    (0..7).for_each(|replica| world.start_replica(replica, frequent(), FakeDisk::default()));
    world.wait_ms(1_000);
    world.restored_into = Epoch(0);
    let archive = Archive::open(Arc::new(world.kill(executor(0)))).unwrap();
    (1..7).for_each(|replica| drop(world.kill(executor(replica))));
    let mut replay = archive.replay(world.next.height).unwrap();
    let block = archive.block(world.next.height).unwrap();
    let message = OrderRef { sender: ALICE, key };
    let cost = |cost| codec::encode(&Record::Detail { message, detail: Detail::Cost(cost) });
    replay.header.body = Digest::of(&[&cost(5), &block.body[..]].concat());
    Narrowed { world, replay, unbilled: block.header, after_cancels }
}

impl Narrowed {
    /// A disk whose archive has the block as `self.replay`.
    fn holding_disk(&self) -> FakeDisk {
        let (disk, piece) = (FakeDisk::default(), NewPiece::input(vec![Arc::new(self.replay.clone())]));
        disk.handle().put(&piece.piece.name(), Box::new(|file| piece.write(file).map(drop)));
        disk.settle();
        disk
    }

    /// Starts a replica on such a disk, and returns the block's header.
    fn start_holder(&mut self, replica: u8) -> BlockHeader {
        self.world.start_replica(replica, frequent(), self.holding_disk());
        self.replay.header
    }

    fn start_empty(&mut self, replicas: impl IntoIterator<Item = u8>) {
        for replica in replicas {
            self.world.start_replica(replica, Retention::default(), FakeDisk::default());
        }
    }

    #[track_caller]
    fn assert_all_have(&self, header: BlockHeader) {
        self.world.assert_agreed();
        assert_eq!(self.world.nodes.values().next().unwrap().machine.executor.header(), header);
    }
}

#[test]
fn a_grant_of_rules_2_keeps_the_cost_that_was_archived() {
    let mut it = narrowed();
    let known = it.start_holder(0);
    it.assert_all_have(known);
}

#[test]
fn one_replica_that_holds_the_block_gives_it_to_all_though_it_starts_last() {
    let mut it = narrowed();
    it.start_empty(0..6);
    it.world.wait_ms(30_000);
    for &id in it.world.nodes.keys() {
        assert!(it.world.header(id).height < it.unbilled.height);
        assert!(it.world.status(id).waiting_for.unwrap().starts_with("replica 6 to say"));
    }
    let known = it.start_holder(6);
    it.world.wait_ms(200);
    it.assert_all_have(known);
}

#[test]
fn a_peer_that_is_past_the_block_and_lacks_its_header_gives_a_snapshot() {
    let mut it = narrowed();
    it.start_holder(6);
    it.world.run_ms(1_100);
    let known = it.world.header(executor(6));
    it.world.tamper = |_, message| {
        if let Message::Executor(ToExecutor::HeaderOffer(_, offer @ HeaderOffer::Sealed(_))) = message {
            *offer = HeaderOffer::Passed;
        }
    };
    it.start_empty(0..3);
    it.world.wait_ms(2_000);
    it.assert_all_have(known);
}

#[test]
fn no_replica_makes_the_block_if_none_has_its_header() {
    let mut it = narrowed();
    it.world.start_replica(0, frequent(), std::mem::take(&mut it.after_cancels));
    it.start_empty(1..7);
    it.world.wait_ms(30_000);
    for &id in it.world.nodes.keys() {
        assert!(it.world.header(id).height < it.unbilled.height);
        let cause = it.world.status(id).waiting_for.unwrap();
        assert!(
            cause.starts_with(&format!("the operator: no replica stored what block {}", it.unbilled.height))
        );
    }
}

#[test]
fn after_a_restore_replicas_with_different_snapshots_make_one_block_whichever_pauses() {
    for pausing in 0..7 {
        let mut it = narrowed();
        it.world.restored_into = Epoch(10);
        it.world.start_replica(0, frequent(), std::mem::take(&mut it.after_cancels));
        for replica in 1..7 {
            it.start_empty([replica]);
            it.world.wait_ms(100);
            it.world.silent.insert(executor(pausing));
            it.world.wait_ms(700);
            it.world.silent.clear();
        }
        it.world.wait_ms(200);
        it.assert_all_have(it.unbilled);
    }
}

#[test]
fn a_restore_keeps_the_header_that_a_replica_holds() {
    let mut it = narrowed();
    it.world.restored_into = Epoch(10);
    it.start_empty(0..6);
    it.world.wait_ms(2_000);
    let known = it.start_holder(6);
    it.world.wait_ms(200);
    it.assert_all_have(known);
}

#[test]
fn a_follower_that_holds_the_block_gives_it_to_the_replicas_though_it_starts_last() {
    let mut it = narrowed();
    let role = Role::Follower { upstreams: vec![executor(3)] };
    let follower = NodeId::Follower(FollowerId(0));
    it.start_empty(0..7);
    it.world.wait_ms(2_000);
    it.world.start(follower, role, frequent(), it.holding_disk());
    it.world.wait_ms(2_000);
    it.world.kill(follower);
    it.assert_all_have(it.replay.header);
}
