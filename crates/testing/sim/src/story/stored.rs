//! In a venue with an object store, the past must be whole once the disks have let go of it.

use rand::Rng;
use tidewater_types::NodeId;
use tidewater_types::query::{Answer, Query};

use super::Story;
use crate::world::{Failure, World};

const BLOCKS_TO_READ: usize = 8;

/// Of each executor that runs.
fn metrics(world: &mut World, name: &str) -> Vec<u64> {
    let now_us = world.now_us();
    let executors = world.nodes.iter_mut().filter(|node| matches!(node.id, NodeId::Executor(_)));
    let all = executors.filter_map(|node| node.status(now_us)).flat_map(|status| status.metrics);
    all.filter(|metric| metric.name == name).map(|metric| metric.value as u64).collect()
}

impl Story<'_> {
    /// Nobody may trade meanwhile.
    pub(super) fn check_stored_past(&mut self) -> Result<(), Failure> {
        if self.world.scenario.store.is_none() {
            return Ok(());
        }
        self.world.note("the store stays up");
        self.world.heal_store();
        let newest = self.world.witness.newest.height;
        // A node looks at the store about once a second, whatever the topology.
        let limit_us = self.deadline_us() - self.world.now_us() + 4_000_000;
        self.world.run_until("a disk to let go of the past", limit_us, |world| {
            metrics(world, "archive_oldest_block").into_iter().any(|oldest| oldest > newest.number())
        })?;
        for _ in 0..BLOCKS_TO_READ {
            let height = self.world.witness.height_of(self.world.random.random_range(1..=newest.number()));
            match self.ask(Query::Block { height })? {
                Answer::Block(block) if block.header == self.world.witness.header_at(height) => {}
                other => return Err(format!("block {height} is {other:?}")),
            }
        }
        self.check_pages(1)?;
        for (name, what) in
            [("archive_spans_made_total", "spans made"), ("archive_store_reads_total", "reads of the store")]
        {
            let count = metrics(&mut self.world, name).into_iter().sum();
            self.world.coverage.add(what, count);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Profile;

    /// The disks have let go of these keys' fates, so the gateway waits for the store, and then says `unavailable`.
    #[test]
    #[should_panic(expected = "broken: wrongly_throttled")]
    fn known_issue_an_old_key_gets_its_outcome_while_the_store_is_down() {
        let (mut scenario, random) = crate::story::draw(221, Profile::Calm);
        scenario.add_a_store();
        let mut story = Story::new(&scenario, random);
        story.play(None).unwrap();
        let (now_us, world) = (story.world.now_us(), &mut story.world);
        (0..world.clients.intents.len()).step_by(10).for_each(|ticket| world.clients.send(now_us, ticket));
        story
            .wait_for("the retries to be answered", |world, _| {
                scenario.store.iter().for_each(|store| store.set_down(true));
                world.clients.is_idle()
            })
            .unwrap();
        let outcome = story.judge(None);
        assert!(outcome.failure.is_none(), "{outcome}");
    }
}
