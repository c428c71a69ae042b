//! One very long sync says little of the next.

use rand::SeedableRng;
use tidewater_config::Topology;

use super::Story;
use crate::scenario::{Profile, Scenario};
use crate::{MS, Random};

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
