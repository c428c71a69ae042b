//! One shard's cancels get no certificate, so its makers' quotes must not be hit. All else goes on.

use rand::SeedableRng;
use rand::seq::SliceRandom;
use tidewater_config::Topology;
use tidewater_types::{
    Action, Effect, Entry, MarketId, Micros, NodeId, Price, QUORUM, ReplicaId, SenderId, Shard,
};

use super::Story;
use super::recovery::trade;
use crate::clients::Traders;
use crate::node::Program;
use crate::scenario::{Profile, Scenario};
use crate::world::World;
use crate::{MS, Random};

const STALLED_US: Micros = 250 * MS;

/// `strike` takes shard 0 out until the time that it is given. The oracle is of the other.
fn play(strike: impl Fn(&mut World, Micros, u64)) {
    for seed in 0..8 {
        let mut random = Random::seed_from_u64(seed);
        let mut scenario = Scenario::draw(seed, Profile::Calm, &mut random);
        scenario.set_topology(Topology::Metro);
        scenario.layout.shards = 2;
        let mut story = Story::new(&scenario, random);
        story.found().unwrap();
        story.world.run_for(1_000 * MS).unwrap();
        // The seeds end the fault at different times after a block.
        let back_us = story.world.now_us() + (16_000 + 410 * seed) * MS;
        strike(&mut story.world, back_us, seed);

        let maker = Traders::senders().into_iter().find(|it| it.holder.shard(2) == Shard(0)).unwrap().id;
        let (start_us, mut prices) = (story.world.now_us(), Vec::new());
        while story.world.now_us() + 100 * MS < back_us {
            let (now_us, world) = (story.world.now_us(), &mut story.world);
            let cancel = Action::CancelAll { account: None, market: None, agent: None };
            let price = Action::Prices(vec![(MarketId(0), Price(1_000))]);
            let [_, price] = [(maker, cancel), (SenderId::ORACLE, price)].map(|(sender, action)| {
                let key = world.clients.key(now_us, 0);
                world.clients.submit(now_us, Entry { sender, key, action }, None, 0)
            });
            world.run_for(100 * MS).unwrap();
            if now_us > start_us + 2_000 * MS {
                prices.push((price, now_us));
                let seal = world.witness.proposal.as_ref().unwrap().seal;
                assert!(
                    seal.blocked_ms > 0,
                    "seed {seed}: takes run {} us into the fault",
                    now_us - start_us
                );
            }
        }

        story.world.run_for(back_us + 8_000 * MS - story.world.now_us()).unwrap();
        for (ticket, sent_us) in prices {
            let price = &story.world.clients.intents[ticket];
            let is_prompt = price.answered_us.is_some_and(|at_us| at_us < sent_us + 2 * STALLED_US);
            assert!(price.effect == Some(Effect::Done) && is_prompt, "seed {seed}: {:?}", price.verdict);
        }
        assert!(story.status().unwrap().reopening_until.is_some(), "seed {seed}: makers had too little time");
        story.world.run_for(14_000 * MS).unwrap();
        assert_eq!(story.status().unwrap().reopening_until, None, "seed {seed}");
    }
}

fn restart_primary(world: &mut World, replica: ReplicaId) {
    for node in [NodeId::Primary(replica), NodeId::Executor(replica)] {
        let index = world.index(node);
        world.stop(index, false);
        world.start_at(world.now_us() + 10 * MS, index);
    }
}

#[test]
fn a_shard_without_workers_stops_takes_and_nothing_else_until_its_makers_have_had_time() {
    play(|world, back_us, seed| {
        let workers = world.nodes.iter_mut().filter(|node| matches!(node.id, NodeId::Worker(_, Shard(0))));
        workers.take(QUORUM).for_each(|node| node.paused_until_us = back_us);
        // In half the seeds every primary restarts meanwhile, so no leader has seen the venue whole.
        for replica in ReplicaId::all().filter(|_| seed % 2 == 1) {
            restart_primary(world, replica);
            world.run_for(700 * MS).unwrap();
        }
    });
}

#[test]
fn so_does_one_whose_workers_are_cut_from_each_other() {
    play(|world, back_us, _| {
        let workers = Vec::from_iter(ReplicaId::all().map(|it| world.index(NodeId::Worker(it, Shard(0)))));
        // Three, two and two.
        let side = |place: usize| place.saturating_sub(1) / 2;
        for (one, &from) in workers.iter().enumerate() {
            for (_, &to) in workers.iter().enumerate().filter(|&(other, _)| side(one) != side(other)) {
                world.network.path(from, to).cut_until_us = back_us;
            }
        }
    });
}

/// Up to three replicas are lost. Then, with cancels in flight, all but three workers of shard 0 fail at one moment.
#[test]
fn cancels_in_flight_as_a_shard_loses_its_fourth_worker_hold_no_block_up() {
    let faults: [fn(&mut World, usize, Micros); 4] = [
        |world, worker, back_us| {
            world.stop(worker, false);
            world.start_at(back_us, worker);
        },
        |world, worker, back_us| world.nodes[worker].paused_until_us = back_us,
        |world, worker, back_us| world.nodes[worker].slow_disk = (back_us - world.now_us(), back_us - MS),
        |world, worker, back_us| {
            for replica in ReplicaId::all() {
                let peer = world.index(NodeId::Worker(replica, Shard(0)));
                world.network.path(peer, worker).cut_until_us = back_us;
            }
        },
    ];
    for seed in 0..16 {
        let mut random = Random::seed_from_u64(seed);
        let mut scenario =
            Scenario { is_strict: false, ..Scenario::draw(seed, Profile::Ambush, &mut random) };
        scenario.set_topology(Topology::Continental);
        (scenario.layout.shards, scenario.layout.pace_us, scenario.jitter_us) = (2, 5 * MS, 300);
        let mut story = Story::new(&scenario, random);
        story.found().unwrap();
        let (world, mut order) = (&mut story.world, Vec::from_iter(ReplicaId::all()));
        order.shuffle(&mut world.random);
        let (lost, failing) = order[..QUORUM].split_at(seed as usize % QUORUM);
        let (lost, world) = (story.nodes_of(lost), &mut story.world);
        lost.iter().for_each(|&index| world.stop(index, false));
        let traders = &mut Traders::new(0, &scenario, &mut world.random);
        trade(world, traders, 1, 800);

        let back_us = world.now_us() + 2_000 * MS;
        for &replica in failing {
            let worker = world.index(NodeId::Worker(replica, Shard(0)));
            faults[seed as usize / QUORUM % faults.len()](world, worker, back_us);
        }
        let mut last = (world.witness.newest.height, world.now_us());
        while world.now_us() < back_us {
            trade(world, traders, 1, 2);
            if world.witness.newest.height != last.0 {
                last = (world.witness.newest.height, world.now_us());
            }
            assert!(world.now_us() < last.1 + STALLED_US, "seed {seed}: no block after {}", last.0);
        }
        story.start(&lost);
        let healed = story.demand_progress().and_then(|()| story.settle_old_keys());
        let failure = healed.and_then(|()| story.close_books()).err();
        let outcome = story.judge(failure);
        assert!(outcome.failure.is_none(), "{outcome}");
    }
}

fn with_room_for_a_second_shard() -> (Scenario, Random) {
    let mut random = Random::seed_from_u64(0);
    let mut scenario = Scenario { first_shards: Some(1), ..Scenario::draw(0, Profile::Calm, &mut random) };
    scenario.layout.shards = 2;
    (scenario, random)
}

/// Its worker starts at `start_us`.
fn add_a_shard(world: &mut World, replica: ReplicaId, start_us: Micros) {
    let worker = world.index(NodeId::Worker(replica, Shard(1)));
    (world.nodes[worker].is_unlisted, world.nodes[worker].shards) = (false, 2);
    world.start_at(start_us, worker);
    let Some(Program::Primary(primary)) = &mut world.nodes[replica.index()].program else {
        panic!("it is down")
    };
    primary.want_shards(2);
}

fn dealt(world: &World) -> u8 {
    world.witness.proposal.as_ref().unwrap().dealt()
}

#[test]
fn a_new_shard_gets_no_holders_until_every_replica_in_reach_has_its_worker() {
    let (scenario, random) = with_room_for_a_second_shard();
    let mut story = Story::new(&scenario, random);
    story.found().unwrap();
    let (last_us, world) = (story.world.now_us() + 5_000 * MS, &mut story.world);
    for replica in ReplicaId::all() {
        add_a_shard(world, replica, if replica.0 == 6 { last_us } else { world.now_us() });
    }
    world.run_for(last_us - world.now_us()).unwrap();
    assert_eq!(dealt(world), 1);
    world.run_until("the change", 2_000 * MS, |world| dealt(world) == 2).unwrap();
}

#[test]
fn a_new_shard_gets_no_holders_until_its_workers_reach_each_other() {
    let (scenario, random) = with_room_for_a_second_shard();
    let mut story = Story::new(&scenario, random);
    story.found().unwrap();
    let (open_us, world) = (story.world.now_us() + 2_000 * MS, &mut story.world);
    for replica in ReplicaId::all() {
        let worker = world.index(NodeId::Worker(replica, Shard(1)));
        let is_far = |other: &ReplicaId| {
            scenario.layout.regions[other.index()] != scenario.layout.regions[replica.index()]
        };
        for other in ReplicaId::all().filter(is_far) {
            let peer = world.index(NodeId::Worker(other, Shard(1)));
            world.network.path(worker, peer).cut_until_us = open_us;
        }
        add_a_shard(world, replica, world.now_us());
    }
    world.run_for(open_us - world.now_us()).unwrap();
    assert_eq!(dealt(world), 1);
    let worker = world.index(NodeId::Worker(ReplicaId(0), Shard(1)));
    assert!(world.nodes[worker].describe(open_us).contains("links to three other workers"));
    world.run_until("the change", 2_000 * MS, |world| dealt(world) == 2).unwrap();
}
