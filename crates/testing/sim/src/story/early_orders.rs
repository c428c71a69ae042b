//! Orders are proposed before their certificates, and every later vote waits for them. That must cost cancels little, even where a
//! flood of orders fills the links.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use tidewater_types::action::Operation;
use tidewater_types::{Entry, GatewayId, HolderId, Micros, NodeId, ReplicaId, SenderId, Shard};

use super::Story;
use super::recovery::{one_gateway_each, p99_us, trade};
use crate::clients::{Kind, Traders, public_key};
use crate::scenario::{Scenario, Upgrade};
use crate::{MS, Random};

/// Each sends too little to be heavy, so its orders go in the lane for orders.
const SENDERS: Range<u32> = 11..71;
const ORDERS_PER_MS: u32 = 100;
const FLOOD_MS: u64 = 150;
const LINK_BYTES_PER_S: u64 = 6_000_000;

/// The p99 of the other gateways' cancels while one worker, in the leader's region, has more orders than its link carries.
fn cancels_p99_us(upgrade: Option<Upgrade>) -> Micros {
    let mut random = Random::seed_from_u64(0);
    let scenario = Scenario { capacity: 2_000_000, upgrade, ..one_gateway_each(&mut random) };
    let mut story = Story::new(&scenario, random);
    story.found().unwrap();
    let senders = SENDERS.map(|place| Operation::Onboard { public_key: public_key(place), weight: 100 });
    let weights = [3, 4].map(|it| Operation::SetWeight { holder: HolderId(it), weight: 1_000 });
    story.operate("the senders", senders.chain(weights).collect()).unwrap();
    story.world.clients.register(SENDERS.len() as u32);
    story.wait_until_ready().unwrap();

    let world = &mut story.world;
    let traders = &mut Traders::new(0, &scenario, &mut world.random);
    trade(world, traders, 1, 1_500);
    let leader = world.witness.leader();
    assert!(leader.0 < 3, "the largest region leads");
    let flooded = ReplicaId((leader.0 + 1) % 3);
    let (worker, gateway) = (world.index(NodeId::Worker(flooded, Shard(0))), GatewayId(flooded.0.into()));
    world.network.cap(worker, LINK_BYTES_PER_S, Micros::MAX);
    trade(world, traders, 1, 300);

    let mut cancels = Vec::new();
    for ms in 0..FLOOD_MS + 100 {
        let now_us = world.now_us();
        for _ in 0..if ms < FLOOD_MS { ORDERS_PER_MS } else { 0 } {
            let key =
                tidewater_types::Key::new(world.clients.key(now_us, 0).created(), world.random.random());
            let (sender, action) =
                (SenderId(world.random.random_range(SENDERS)), traders.harmless(Kind::Take, key).1);
            world.clients.submit(now_us, Entry { sender, key, action }, Some(gateway), 0);
        }
        let (key, through) = (world.clients.key(now_us, 0), GatewayId(3 + (ms % 4) as u16));
        let (sender, action) = traders.harmless(Kind::Cancel, key);
        cancels.push((world.clients.submit(now_us, Entry { sender, key, action }, Some(through), 0), now_us));
        world.run_for(MS).unwrap();
    }
    world.run_for(1_000 * MS).unwrap();
    p99_us(world, &cancels)
}

#[test]
fn orders_that_overfill_a_link_delay_cancels_by_under_a_round_trip() {
    let [before_us, early_us] = [Some(Upgrade::Rolled), None].map(cancels_p99_us);
    println!("cancels' p99: {before_us} us under rules 5, and {early_us} us with early orders");
    assert!(early_us < before_us + 24 * MS);
}
