//! Faults that do not heal. Four replicas and the gateways keep their links to each other, and the other three
//! do their worst. A storm shows only that the venue recovers once all is well again.

use rand::Rng;
use tidewater_types::{QUORUM, REPLICAS, ReplicaId, Shard};

use super::sick::DUTY_CYCLES;
use super::storm::replicas;
use super::{Disk, Nemesis, Target};
use crate::probes::Probes;
use crate::scenario::pick;
use crate::world::{Failure, World};

const BEATS: u64 = 14;

impl Nemesis {
    /// Returns once the faults are over. Every gateway must have served before then.
    pub fn besiege(&mut self, world: &mut World) -> Result<(), Failure> {
        let (order, beat_us) = (replicas(world, REPLICAS), world.scenario.beat_us());
        let (outside, end_us) = (&order[..REPLICAS - QUORUM], world.now_us() + BEATS * beat_us);
        world.coverage.count("sieges");
        self.back_up(world);
        for _ in 0..world.random.random_range(1..10) {
            let (target, span_us) = (part(world, outside), end_us - world.now_us());
            let other = match world.random.random_range(0..3) {
                0 => target.elsewhere(world),
                count => {
                    let some = replicas(world, 2 * count);
                    Target::sites(world, &some)
                }
            };
            match world.random.random_range(0..9) {
                0 => {
                    let (disk, silent) =
                        (pick(&mut world.random, &[Disk::Kept, Disk::Old]), world.random.random());
                    let down_us = pick(&mut world.random, &[0, span_us]);
                    self.kill(world, &target, disk, silent, down_us);
                }
                1 => self.pause(world, &target, span_us),
                2 | 3 => self.cut(world, &target, &other, true, span_us),
                4 => self.cut(world, &target, &other, false, span_us),
                5 => self.cut(world, &other, &target, false, span_us),
                6 => self.sever(world, &target, &other, span_us),
                7 => {
                    let delay_us = world.random.random_range(0..3 * beat_us);
                    self.lag(world, &target, &other, delay_us, span_us);
                }
                _ => {
                    let delay_us = world.random.random_range(0..3 * beat_us);
                    self.slow_disks(world, &target, delay_us, span_us);
                }
            }
            let gap_us = world.random.random_range(0..beat_us / 4);
            world.run_for(gap_us)?;
        }
        let probes = Probes::send(world, &[]);
        if world.random.random_ratio(1, 4) {
            let (target, duty_cycle) = (part(world, outside), pick(&mut world.random, DUTY_CYCLES));
            self.limp(world, &target, duty_cycle, end_us - 1)?;
        }
        world.run_for(end_us - 1 - world.now_us())?;
        probes.verdict(world)?;
        self.wait_until_clear(world)
    }
}

/// One of `replicas`, or its primary, or one of its workers.
fn part(world: &mut World, replicas: &[ReplicaId]) -> Target {
    let replica = [pick(&mut world.random, replicas)];
    let shard = Shard(world.random.random_range(0..world.scenario.layout.shards));
    match world.random.random_range(0..3) {
        0 => Target::primaries(world, &replica),
        1 => Target::workers(world, &replica, shard),
        _ => Target::replicas(world, &replica),
    }
}
