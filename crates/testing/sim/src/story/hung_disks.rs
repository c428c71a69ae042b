//! Disks that hang, and come back.

use rand::SeedableRng;
use tidewater_config::Topology;
use tidewater_types::NodeId;

use super::Story;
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
