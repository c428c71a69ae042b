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
    /// No client may trade meanwhile.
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
    use tidewater_config::Topology;

    use super::*;
    use crate::MS;
    use crate::scenario::Profile;

    const SPAN_BLOCKS: u64 = 1_024;

    #[test]
    fn an_old_key_gets_its_outcome_while_the_store_is_down() {
        assert_eq!(retry_once_the_disks_begin_after(SPAN_BLOCKS / 2), None);
    }

    /// Only the store has these keys' fates, so the gateway says `unavailable`.
    #[test]
    #[should_panic(expected = "a retry was refused")]
    fn known_issue_an_older_key_gets_its_outcome_while_the_store_is_down() {
        let failure = retry_once_the_disks_begin_after(SPAN_BLOCKS - 20);
        assert!(failure.iter().all(|it| it == "broken: wrongly_throttled"), "it has got worse: {failure:?}");
        assert!(failure.is_none(), "a retry was refused");
    }

    /// The keys run just before the first span ends, and are retried with the store down.
    fn retry_once_the_disks_begin_after(number: u64) -> Option<Failure> {
        let (mut scenario, random) = crate::story::draw(221, Profile::Calm);
        scenario.add_a_store();
        scenario.set_topology(Topology::Metro);
        scenario.retention.span_blocks = Some(SPAN_BLOCKS);
        let mut story = Story::new(&scenario, random);
        story.world.heal_store();
        story.found().unwrap();
        let newest = |world: &World| world.witness.newest.height.number();
        let first = SPAN_BLOCKS - 150;
        story.world.run_until("most of a span", 200_000 * MS, |world| newest(world) >= first).unwrap();
        let earlier = story.world.clients.intents.len();
        story.trade(None).unwrap();
        let tickets = earlier..story.world.clients.intents.len();
        story.demand_progress().unwrap();
        story.settle_old_keys().unwrap();
        assert!(tickets.len() > 100 && newest(&story.world) < SPAN_BLOCKS, "the span lacks the keys");
        let has_let_go =
            |world: &mut World| metrics(world, "archive_oldest_block").iter().all(|&oldest| oldest > number);
        story.world.run_until("every disk to let go of the span", 60_000 * MS, has_let_go).unwrap();

        let (now_us, world) = (story.world.now_us(), &mut story.world);
        tickets.step_by(10).for_each(|ticket| world.clients.send(now_us, ticket));
        story
            .wait_for("the retries to be answered", |world, _| {
                scenario.store.iter().for_each(|store| store.set_down(true));
                world.clients.is_idle()
            })
            .unwrap();
        story.close_books().unwrap();
        story.judge(None).failure
    }
}
