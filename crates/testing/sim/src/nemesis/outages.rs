//! The ambushes that stop blocks in ways which the times of their seals could hide.

use rand::Rng;
use tidewater_policy::timers::Timers;
use tidewater_types::{Height, Micros, NodeId, QUORUM, ReplicaId, Shard};

use super::{Disk, Nemesis, Target};
use crate::MS;
use crate::world::{Failure, World};

/// What a seal's commit may take longer than the one before.
const SLACK_US: Micros = 30 * MS;

impl Nemesis {
    /// All replicas lose power, and the primaries come back long before the workers. No executor may serve from the past
    /// meanwhile. Later four workers of one shard are away, which is an outage for its makers.
    pub(super) fn start_every_worker_late(
        &mut self,
        world: &mut World,
        order: &[ReplicaId],
    ) -> Result<(), Failure> {
        world.run_for(world.scenario.beat_us())?;
        let (given, late_us) = (world.witness.newest.height, 2000 * MS + 4 * world.scenario.beat_us());
        self.kill(world, &Target::replicas(world, order), Disk::Kept, false, late_us);
        self.kill(world, &Target::primaries(world, order), Disk::Kept, false, 0);
        self.compare_gaps(world, |world| {
            let now_us = world.now_us();
            for executor in ReplicaId::all().map(NodeId::Executor) {
                let index = world.index(executor);
                if world.nodes[index].is_ready(now_us) && world.witness.heights[&executor] < given {
                    return Err(format!("{executor} serves from before block {given}"));
                }
            }
            Ok(())
        })?;
        let workers = Target::workers(world, &order[..QUORUM], Shard(0));
        if world.random.random() {
            self.kill(world, &workers, Disk::Kept, false, late_us);
        } else {
            self.pause(world, &workers, late_us);
        }
        let said_us = self.compare_gaps(world, |_| Ok(()))?;
        // A replica that is silent is taken for dead only after a while, and the last seal comes before the end.
        let timers = Timers::of(&world.scenario.layout);
        if said_us + timers.silence_us + timers.longest_block_us < late_us {
            return Err(format!("a shard could not cancel for {late_us} us, and the seals say {said_us}"));
        }
        Ok(())
    }

    /// The leader loses its quorum for just over the length of an outage, and may go on writing seals.
    pub(super) fn freeze_four_followers(
        &mut self,
        world: &mut World,
        order: &[ReplicaId],
    ) -> Result<(), Failure> {
        world.run_for(4 * world.scenario.beat_us())?;
        let followers = Vec::from_iter(order.iter().copied().filter(|&it| it != world.witness.leader()));
        let span_us = world.random.random_range(1000 * MS..1400 * MS);
        self.pause(world, &Target::replicas(world, &followers[..4]), span_us);
        self.compare_gaps(world, |_| Ok(())).map(drop)
    }

    /// The primaries go on committing anchors that nobody runs: for long, and then for just over the length of an outage.
    pub(super) fn freeze_every_executor(&mut self, world: &mut World) -> Result<(), Failure> {
        let executors =
            Target::of(world, "the executors".into(), |node| matches!(node.id, NodeId::Executor(_)));
        for span_us in [3000 * MS, world.random.random_range(1000 * MS..1400 * MS)] {
            self.pause(world, &executors, span_us);
            self.compare_gaps(world, |_| Ok(()))?;
        }
        Ok(())
    }

    /// Runs until well after the faults, with `check` at each step. The longest gap in which no executor made a block,
    /// if it is an outage, must show in the blocks' times or be said by a seal. Returns the longest that is.
    fn compare_gaps(
        &mut self,
        world: &mut World,
        check: impl Fn(&mut World) -> Result<(), Failure>,
    ) -> Result<Micros, Failure> {
        let (mut last, mut seen_us, mut shown_us) = ((world.witness.newest, world.now_us()), 0, 0);
        world.witness.time.said_ms = 0;
        while world.now_us() < self.clear_us + 8 * world.scenario.beat_us() {
            world.run_for(2 * MS)?;
            check(world)?;
            while last.0.height < world.witness.newest.height {
                let next = world.witness.header_at(Height(last.0.height.0 + 1));
                seen_us = seen_us.max(world.now_us() - last.1);
                shown_us = shown_us.max((next.time - last.0.time) * MS);
                last = (next, world.now_us());
            }
        }
        shown_us = shown_us.max(Micros::from(world.witness.time.said_ms) * MS);
        let timers = Timers::of(&world.scenario.layout);
        if seen_us > timers.outage_us() + timers.round_trip_us + SLACK_US && shown_us <= timers.outage_us() {
            let (seen_ms, shown_ms) = (seen_us / MS, shown_us / MS);
            return Err(format!("no block came for {seen_ms} ms, and the chain shows only {shown_ms}"));
        }
        Ok(shown_us)
    }
}
