//! An operator who changes the number of workers, by the steps of the manual and by what the primaries report.

use rand::Rng;
use tidewater_store::FakeDisk;
use tidewater_types::{NodeId, QUORUM, REPLICAS};

use super::Nemesis;
use super::ambush::beats;
use crate::node::{Node, Program};
use crate::scenario::pick;
use crate::world::{Failure, World};

impl Nemesis {
    /// With no fault, so nothing is excused.
    pub fn change_shards_and_serve(&mut self, world: &mut World) -> Result<(), Failure> {
        for _ in 0..3 {
            self.edit_shards(world);
            let limit_us = 20 * world.scenario.beat_us();
            world.run_until("the number of workers to change", limit_us, |world| self.tend_shards(world))?;
            world.run_for(2 * world.scenario.beat_us())?;
        }
        Ok(())
    }

    /// Gets a change under way, so that the faults which follow meet it at any stage.
    pub fn begin_to_change_shards(&mut self, world: &mut World) -> Result<(), Failure> {
        self.edit_shards(world);
        let (start_us, span_us) = (world.now_us(), beats(world, 0.0, 3.0));
        world.run_until("", span_us, |world| self.tend_shards(world) || world.now_us() >= start_us + span_us)
    }

    /// Asks for another number, even if the last change is not over.
    pub(super) fn edit_shards(&mut self, world: &mut World) {
        let others = Vec::from_iter((1..=world.scenario.layout.shards).filter(|&it| it != self.shards));
        self.shards = pick(&mut world.random, &others);
        world.fewest_shards = world.fewest_shards.min(self.shards);
        world.note(format_args!("the operator asks for {} shards", self.shards));
    }

    /// Takes some of the next steps. Returns whether the change is over.
    pub fn tend_shards(&mut self, world: &mut World) -> bool {
        if world.scenario.first_shards.is_none() {
            return true;
        }
        let (now_us, wanted) = (world.now_us(), self.shards);
        let says = |node: &mut Node| {
            let status = node.status(now_us)?;
            let gauge = |name| status.metrics.iter().find(|it| it.name == name).map(|it| it.value as u8);
            (gauge("caught_up")? == 1).then_some([
                gauge("shards_wanted")?,
                gauge("shards_dealt")?,
                gauge("shards_needed")?,
            ])
        };
        let said = Vec::from_iter(world.nodes[..REPLICAS].iter_mut().map(says));
        let is_over =
            said.iter().flatten().all(|&it| it == [wanted; 3]) && said.iter().flatten().count() >= QUORUM;
        for index in 0..world.nodes.len() {
            let (is_copied, node) = (world.random.random_ratio(1, 3), &mut world.nodes[index]);
            node.shards = if is_copied { wanted } else { node.shards };
            if let Some(Program::Primary(primary)) = &mut node.program {
                primary.want_shards(node.shards);
            }
            let NodeId::Worker(replica, shard) = node.id else { continue };
            node.is_retired = shard.0 >= wanted && said[replica.index()] == Some([wanted; 3]);
            if node.is_unlisted && shard.0 < wanted && is_copied {
                node.is_unlisted = false;
                world.stop(index, false);
                if !self.has_destroyed(NodeId::Worker(replica, shard)) {
                    world.start_at(now_us, index);
                }
                world.coverage.count("workers added");
            } else if !node.is_unlisted && shard.0 >= wanted && is_over {
                node.is_unlisted = true;
                world.stop(index, false);
                if is_copied {
                    world.nodes[index].disk = FakeDisk::default();
                }
                world.coverage.count("workers removed");
            }
        }
        is_over
    }
}
