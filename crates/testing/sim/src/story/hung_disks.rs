//! Disks that hang, and come back.

use rand::SeedableRng;
use tidewater_config::Topology;
use tidewater_types::{NodeId, ReplicaId};

use super::Story;
use crate::node::Program;
use crate::scenario::{Profile, Scenario};
use crate::{MS, Random};

/// One very long sync says little of the next.
#[test]
fn a_quiet_venue_goes_on_soon_after_its_disks_have_hung() {
    for seed in 0..4 {
        let mut random = Random::seed_from_u64(seed);
        let mut scenario = Scenario::draw(seed, Profile::Calm, &mut random);
        scenario.set_topology(Topology::Metro);
        let mut story = Story::new(&scenario, random);
        story.found().unwrap();
        let (world, hang_us, onset_us) = (&mut story.world, 3_000 * MS, 200 * MS);
        world.run_for(1_000 * MS).unwrap();
        let until_us = world.now_us() + onset_us;
        world.nodes.iter_mut().for_each(|node| node.slow_disk = (hang_us, until_us));
        world.run_for(onset_us + hang_us).unwrap();
        let height = world.witness.newest.height;
        world.run_for(700 * MS).unwrap();
        assert!(world.witness.newest.height > height, "seed {seed}: no block once the disks were well");
    }
}

/// Its anchors would commit on the others' disks, and gather in its memory.
#[test]
fn a_leader_whose_disk_hangs_hands_over_and_catches_up_afterwards() {
    for seed in 0..2 {
        let mut random = Random::seed_from_u64(seed);
        let mut scenario = Scenario::draw(seed, Profile::Calm, &mut random);
        scenario.set_topology(Topology::Metro);
        let mut story = Story::new(&scenario, random);
        story.found().unwrap();
        story.start_trading();
        let world = &mut story.world;
        world.run_for(2_000 * MS).unwrap();
        let leader = world.witness.leader();
        let index = world.index(NodeId::Primary(leader));
        world.nodes[index].slow_disk = (15_000 * MS, world.now_us() + 200 * MS);
        let end_us = world.now_us() + 12_000 * MS;
        while world.now_us() < end_us {
            let height = world.witness.newest.height;
            world
                .run_until("the next block", 250 * MS, |world| world.witness.newest.height > height)
                .unwrap();
        }
        assert_ne!(world.witness.leader(), leader, "seed {seed}");
        let height = world.witness.newest.height;
        world.run_for(4_000 * MS).unwrap();
        assert!(world.witness.newest.height > height);
        story.wait_until_ready().unwrap();
    }
}

/// Its log's disk works, so it could vote on, and gather anchors that no snapshot of its own covers.
#[test]
fn a_primary_whose_archive_hangs_gathers_only_so_many_anchors_and_catches_up_afterwards() {
    const MOST_ANCHORS: u64 = 600;
    for seed in 0..4 {
        let mut random = Random::seed_from_u64(seed);
        let mut scenario = Scenario::draw(seed, Profile::Calm, &mut random);
        scenario.set_topology(Topology::Metro);
        scenario.retention.snapshot_every_ms = 200;
        let mut story = Story::new(&scenario, random);
        story.found().unwrap();
        story.start_trading();
        let world = &mut story.world;
        world.run_for(2_000 * MS).unwrap();
        for node in &mut world.nodes {
            if let Some(Program::Primary(primary)) = &mut node.program {
                primary.gather_at_most(MOST_ANCHORS);
            }
        }
        let hung = ReplicaId((world.witness.leader().0 + seed as u8 % 2) % 7);
        let [primary, executor] = [NodeId::Primary(hung), NodeId::Executor(hung)].map(|id| world.index(id));
        world.nodes[executor].slow_disk = (9_000 * MS, world.now_us() + 500 * MS);
        let end_us = world.now_us() + 8_000 * MS;
        while world.now_us() < end_us {
            let height = world.witness.newest.height;
            world
                .run_until("the next block", 250 * MS, |world| world.witness.newest.height > height)
                .unwrap();
        }
        let now_us = world.now_us();
        let metrics = world.nodes[primary].status(now_us).unwrap().metrics;
        let gauge = |name| metrics.iter().find(|it| it.name == name).unwrap().value as u64;
        let gathered = gauge("committed_index") - gauge("oldest_anchor");
        assert!((MOST_ANCHORS..2 * MOST_ANCHORS).contains(&gathered), "seed {seed}: {gathered} anchors");
        world.run_for(2_000 * MS).unwrap();
        story.wait_until_ready().unwrap();
    }
}
