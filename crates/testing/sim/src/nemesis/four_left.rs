//! Three replicas are lost, and the other four restart one at a time.

use rand::Rng;
use tidewater_types::{Micros, QUORUM, REPLICAS, ReplicaId};

use super::ambush::{beats, part_of};
use super::{Disk, Nemesis, Target};
use crate::MS;
use crate::node::Program;
use crate::probes::Probes;
use crate::scenario::pick;
use crate::world::{Failure, World};

/// After so long with four, a restart needs no person.
const PROMISED_US: Micros = 10_000 * MS;
/// From a kill until every gateway serves again.
const RETURN_BEATS: u64 = 24;

impl Nemesis {
    /// The venue must trade again after each restart, whatever became of the disk. The three come back in a storm.
    pub(super) fn restart_among_four(
        &mut self,
        world: &mut World,
        order: &[ReplicaId],
    ) -> Result<(), Failure> {
        let ((lost, four), beat_us) = (order.split_at(REPLICAS - QUORUM), world.scenario.beat_us());
        let alone_us = if world.random.random_ratio(1, 4) { PROMISED_US } else { hasten_the_strike(world) };
        let span_us = alone_us + 3 * RETURN_BEATS * beat_us / 2;
        let (end_us, lost) = (world.now_us() + span_us, Target::replicas(world, lost));
        let rest = Target::of(world, "the rest".into(), |node| !lost.nodes.contains(&world.index(node.id)));
        match world.random.random_range(0..6) {
            0 => self.kill(world, &lost, Disk::Kept, false, span_us),
            1 => self.kill(world, &lost, Disk::Kept, true, span_us),
            2 => self.pause(world, &lost, span_us),
            3 => self.cut(world, &lost, &rest, false, span_us),
            4 => self.cut(world, &rest, &lost, false, span_us),
            _ => self.cut(world, &lost, &rest, true, span_us),
        }
        world.run_for(alone_us)?;
        while world.now_us() + RETURN_BEATS * beat_us < end_us {
            self.restart_one_of(world, four)?;
        }
        let lead_us = beats(world, 0.0, 1.0);
        world.run_for((end_us - lead_us).saturating_sub(world.now_us()))?;
        self.storm(world, 3)
    }

    fn restart_one_of(&mut self, world: &mut World, four: &[ReplicaId]) -> Result<(), Failure> {
        let (replica, deadline_us) =
            (pick(&mut world.random, four), world.now_us() + RETURN_BEATS * world.scenario.beat_us());
        let target = part_of(world, &[replica]);
        // A second kill finds it at any stage of its return.
        for _ in 0..pick(&mut world.random, &[1, 1, 2]) {
            let disk =
                pick(&mut world.random, &[Disk::Kept, Disk::Kept, Disk::Empty, Disk::Old, Disk::Damaged]);
            let (silent, down_us, up_us) =
                (world.random.random(), beats(world, 0.0, 3.0), beats(world, 0.0, 1.0));
            self.kill(world, &target, disk, silent, down_us);
            world.run_for(down_us + up_us)?;
        }
        world.run_until("three to readmit the fourth", deadline_us - world.now_us(), |world| {
            self.take_stock(world).contains(&replica)
        })?;
        let (limit_us, probes) = (deadline_us.saturating_sub(world.now_us()), Probes::send(world, &[]));
        world.run_until("the four to serve", limit_us, |world| probes.are_answered(world))?;
        world.coverage.count("restarts among four");
        if world.random.random() {
            self.back_up(world);
        }
        probes.verdict(world)
    }
}

/// Returns how long it takes instead.
fn hasten_the_strike(world: &mut World) -> Micros {
    let beat_us = world.scenario.beat_us();
    for node in &mut world.nodes {
        if let Some(Program::Primary(primary)) = &mut node.program {
            primary.strike_after(beat_us);
        }
    }
    6 * beat_us
}
