//! Faults aimed at the one replica that two quorums share. Chance alone seldom lines them up.
//!
//! Three replicas are kept in the dark while the other four commit. Then one of those four, the
//! pivot, forgets, and the remaining three go out of reach. What is left looks like a quorum, and
//! must not act as one.

use rand::Rng;
use tidewater_types::{REPLICAS, ReplicaId, Shard};

use super::storm::replicas;
use super::{Disk, Nemesis, Target};
use crate::scenario::pick;
use crate::world::{Failure, World};

impl Nemesis {
    /// Returns once the last fault is over.
    pub fn ambush(&mut self, world: &mut World) -> Result<(), Failure> {
        let beat_us = world.scenario.beat_us();
        let order = replicas(world, REPLICAS);
        let (knowing, pivot, dark) = (&order[..3], &order[3..4], &order[4..]);
        self.back_up(world);
        let (darkness_us, siege_us) = (
            world.random.random_range(beat_us / 4..3 * beat_us),
            world.random.random_range(beat_us..6 * beat_us),
        );

        let in_dark = part_of(world, dark);
        self.cut(world, &in_dark, &in_dark.elsewhere(world), true, darkness_us);
        if world.random.random() {
            let delay_us = world.random.random_range(0..beat_us / 2);
            self.slow_disks(world, &Target::replicas(world, &order[..4]), delay_us, darkness_us);
        }
        world.run_for(darkness_us - 1)?;
        self.reset(world, &in_dark, &in_dark.elsewhere(world));

        let disk = pick(&mut world.random, &[Disk::Empty, Disk::Old, Disk::Old, Disk::Damaged, Disk::Kept]);
        let (forgetful, silent, down_us) =
            (part_of(world, pivot), world.random.random(), world.random.random_range(0..beat_us / 4));
        self.kill(world, &forgetful, disk, silent, down_us);
        let out_of_reach = Target::sites(world, knowing);
        match world.random.random_range(0..4) {
            0 => self.cut(world, &out_of_reach, &out_of_reach.elsewhere(world), true, siege_us),
            1 => self.kill(world, &out_of_reach, Disk::Kept, true, siege_us),
            // One more forgets as all lose power, and the two that still know come back last.
            2 => {
                self.kill(world, &Target::replicas(world, &knowing[..1]), disk, true, down_us);
                self.kill(world, &Target::sites(world, dark), Disk::Kept, true, down_us);
                self.kill(world, &Target::sites(world, &knowing[1..]), Disk::Kept, true, siege_us);
            }
            // The pivot catches up, and is then the only one that knows.
            _ => {
                world.run_until("the pivot to catch up", 40 * beat_us, |world| {
                    self.caught_up(world).contains(&pivot[0])
                })?;
                self.kill(world, &Target::replicas(world, knowing), Disk::Destroyed, silent, 0);
            }
        }
        self.wait_until_clear(world)
    }
}

/// These replicas whole, or only their primaries, or only their workers of one shard.
fn part_of(world: &mut World, replicas: &[ReplicaId]) -> Target {
    match world.random.random_range(0..4) {
        0 => Target::primaries(world, replicas),
        1 => Target::workers(world, replicas, Shard(0)),
        _ => Target::replicas(world, replicas),
    }
}
