//! One shard has no quorum of workers, so its makers cannot cancel.

use rand::SeedableRng;
use tidewater_config::Topology;
use tidewater_types::query::{Answer, Query};
use tidewater_types::{Action, Effect, Entry, MarketId, NodeId, Price, QUORUM, ReplicaId, SenderId, Shard};

use super::Story;
use crate::scenario::{Profile, Scenario};
use crate::{MS, Random};

#[test]
fn a_shard_without_workers_stops_takes_and_nothing_else_until_its_makers_have_had_time() {
    for seed in 0..8 {
        let mut random = Random::seed_from_u64(seed);
        let mut scenario = Scenario::draw(seed, Profile::Calm, &mut random);
        scenario.set_topology(Topology::Metro);
        scenario.layout.shards = 2;
        let mut story = Story::new(&scenario, random);
        story.found().unwrap();
        let world = &mut story.world;
        world.run_for(1_000 * MS).unwrap();
        // The oracle is of the other shard. The seeds end the fault at different times after a block.
        let back_us = world.now_us() + (16_000 + 400 * seed) * MS;
        let workers = world.nodes.iter_mut().filter(|node| matches!(node.id, NodeId::Worker(_, Shard(0))));
        workers.take(QUORUM).for_each(|node| node.paused_until_us = back_us);
        // In half the seeds every primary restarts meanwhile, so no leader has seen the venue whole.
        for replica in ReplicaId::all() {
            for node in
                [NodeId::Primary(replica), NodeId::Executor(replica)].into_iter().filter(|_| seed % 2 == 1)
            {
                let index = world.index(node);
                world.stop(index, false);
                world.start_at(world.now_us() + 10 * MS, index);
            }
            world.run_for(700 * MS).unwrap();
        }

        let (key, action) =
            (world.clients.key(world.now_us(), 0), Action::Prices(vec![(MarketId(0), Price(1_000))]));
        let mut copies = Vec::new();
        while world.now_us() + 100 * MS < back_us {
            let entry = Entry { sender: SenderId::ORACLE, key, action: action.clone() };
            copies.push(world.clients.submit(world.now_us(), entry, None, 0));
            world.run_for(100 * MS).unwrap();
        }
        let has_run = copies.iter().any(|&copy| world.clients.intents[copy].effect == Some(Effect::Done));
        assert!(has_run, "seed {seed}: the price did not run");

        world.run_for(back_us + 1_900 * MS - world.now_us()).unwrap();
        let Answer::Status(status) = story.ask(Query::Status).unwrap() else {
            panic!("seed {seed}: no status")
        };
        assert!(status.reopening_until.is_some(), "seed {seed}: makers had under 2 s");
    }
}
