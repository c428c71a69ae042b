//! An outage many times as long as any timer. How soon the venue goes on must not depend on that length.

use rand::Rng;
use tidewater_types::{Height, QUORUM, REPLICAS, ReplicaId};

use super::ambush::{beats, part_of};
use super::storm::replicas;
use super::{Disk, Nemesis, Target};
use crate::MS;
use crate::world::{Failure, World};

impl Nemesis {
    /// Four or more replicas restart, freeze or have their disks hang, while the others may be cut off or frozen. Half
    /// the time the leader is killed as that ends.
    pub(super) fn outlast_every_timer(&mut self, world: &mut World) -> Result<(), Failure> {
        let (mut order, span_us) = (replicas(world, REPLICAS), 2_000 * MS + beats(world, 20.0, 30.0));
        if world.random.random() {
            order.sort_by_key(|&it| it == world.witness.leader());
        }
        let (most, few) = order.split_at(world.random.random_range(QUORUM..=REPLICAS));
        let (struck, others) = (Target::replicas(world, most), Target::replicas(world, few));
        let kind = world.random.random_range(0..5);
        match kind {
            0 | 1 => self.kill(world, &struck, Disk::Kept, false, 0),
            2 => self.pause(world, &struck, span_us),
            3 => self.hang_disks(world, most, span_us),
            _ => {
                for &replica in most {
                    let alone = Target::replicas(world, &[replica]);
                    self.sever(world, &alone, &alone.elsewhere(world), span_us);
                }
            }
        }
        match world.random.random_range(0..if kind < 2 { 2 } else { 3 }) {
            0 => self.cut(world, &others, &struck, true, span_us),
            1 => self.pause(world, &others, span_us),
            _ => {}
        }
        world.run_for(span_us)?;
        if world.random.random() {
            let after_us = beats(world, 0.0, 0.3);
            world.run_for(after_us)?;
            self.kill(world, &Target::primaries(world, &[world.witness.leader()]), Disk::Kept, false, 0);
        }
        // Seals that were on their way prove nothing.
        let sealed = world.witness.proposal.as_ref().map_or(0, |it| it.height.0);
        let limit_us = 1_500 * MS + 8 * world.scenario.beat_us();
        world.run_until("blocks after the outage", limit_us, |world| {
            world.witness.newest.height > Height(sealed + 2)
        })
    }

    /// The syncs that begin now end with the span, and later ones take no time.
    fn hang_disks(&mut self, world: &mut World, replicas: &[ReplicaId], span_us: u64) {
        let (target, onset_us) = (part_of(world, replicas), world.scenario.beat_us());
        self.slow_disks(world, &target, span_us - onset_us, onset_us);
    }
}
