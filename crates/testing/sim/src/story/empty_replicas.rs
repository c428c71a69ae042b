//! An empty replica knows nothing, however often it restarts and whoever it meets. So it must never tip a count.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tidewater_types::{Epoch, NodeId, QUORUM, ReplicaId};

use super::Story;
use crate::node::Index;
use crate::outcome::Outcome;
use crate::scenario::{Profile, Scenario, pick};
use crate::world::Failure;
use crate::{Random, run_many_of};

const SEEDS: u64 = 24;

/// `plot` gets a venue that has traded, and its replicas in any order.
pub(super) fn tell(seed: u64, plot: impl FnOnce(&mut Story, &[ReplicaId]) -> Result<(), Failure>) -> Outcome {
    let mut random = Random::seed_from_u64(seed);
    let mut scenario = Scenario::draw(seed, Profile::Ambush, &mut random);
    scenario.strike_after_us = Some(4 * scenario.beat_us());
    let mut story = Story::new(&scenario, random);
    let mut order = Vec::from_iter(ReplicaId::all());
    order.shuffle(&mut story.world.random);
    let failure = story.found().and_then(|()| plot(&mut story, &order)).err();
    story.judge(failure)
}

pub(super) fn assert_all_pass(story: fn(u64) -> Outcome) {
    let mut failures = Vec::new();
    run_many_of(story, 0..SEEDS, |outcome| {
        failures.extend(outcome.failure.is_some().then(|| outcome.to_string()));
        true
    });
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

impl Story<'_> {
    pub(super) fn epoch(&self) -> Epoch {
        self.world.witness.newest.height.epoch()
    }

    pub(super) fn wait_beats(&mut self, beats: u64) -> Result<(), Failure> {
        self.world.run_for(beats * self.world.scenario.beat_us())
    }

    /// All lose power, and those that are `behind` first.
    pub(super) fn trade_until_a_disaster(
        &mut self,
        order: &[ReplicaId],
        behind: &[ReplicaId],
    ) -> Result<(), Failure> {
        self.start_trading();
        self.run_beats(2)?;
        self.stop(&self.nodes_of(behind));
        self.wait_beats(2)?;
        self.stop(&self.nodes_of(order));
        self.stop_trading();
        self.world.note(format_args!("all are down, and replicas {behind:?} are behind"));
        Ok(())
    }

    pub(super) fn start_by_force(&mut self, nodes: &[Index]) {
        for &index in nodes {
            self.world.nodes[index].is_forced = true;
            self.world.start_at(self.world.now_us(), index);
        }
    }

    /// Stops every replica, and goes on with these until they have all caught up.
    pub(super) fn force(&mut self, survivors: &[ReplicaId], empty: &[ReplicaId]) -> Result<(), Failure> {
        self.world.note(format_args!("replicas {survivors:?} force a start, beside the empty {empty:?}"));
        self.stop(&self.nodes_of(&Vec::from_iter(ReplicaId::all())));
        self.wipe(&self.nodes_of(empty));
        self.start_by_force(&self.nodes_of(survivors));
        self.start(&self.nodes_of(empty));
        self.await_replicas(&[survivors, empty].concat())?;
        self.wait_beats(2)
    }

    pub(super) fn await_replicas(&mut self, replicas: &[ReplicaId]) -> Result<(), Failure> {
        self.wait_for(&format!("replicas {replicas:?} to catch up"), |world, nemesis| {
            let ready = nemesis.take_stock(world);
            replicas.iter().all(|replica| ready.contains(replica))
        })
    }

    /// Gateways and followers begin again with nothing.
    pub(super) fn replace_the_readers(&mut self) {
        let readers = Vec::from_iter(
            (0..self.world.nodes.len()).filter(|&it| self.world.nodes[it].id.replica().is_none()),
        );
        self.stop(&readers);
        self.wipe(&readers);
        self.start(&readers);
    }
}

#[test]
fn with_four_disks_lost_the_venue_waits_to_be_forced_whoever_restarts() {
    assert_all_pass(|seed| tell(seed, lose_four_disks));
}

pub(super) fn lose_four_disks(story: &mut Story, order: &[ReplicaId]) -> Result<(), Failure> {
    let ((lost, behind), kept) = (order.split_at(QUORUM), story.world.witness.newest);
    story.wait_beats(1)?;
    story.trade_until_a_disaster(order, behind)?;
    story.wipe(&story.nodes_of(lost));
    let term = story.world.witness.proposing;
    story.start(&story.nodes_of(order));
    for _ in 0..6 {
        story.run_beats(6)?;
        let replica = pick(&mut story.world.random, order);
        story.world.note(format_args!("replica {replica} restarts"));
        story.stop(&story.nodes_of(&[replica]));
        story.start(&story.nodes_of(&[replica]));
    }
    story.wait_beats(8)?;
    if story.world.witness.proposing != term {
        return Err("the venue has started unforced".into());
    }
    story.world.witness.go_back_to(kept, story.world.scenario.layout.shards);
    story.force(behind, lost)?;
    story.settle_in(story.epoch())
}

/// The witness is not told to go back, so it takes any commit that is undone for a fork.
#[test]
fn four_survivors_that_get_their_flags_in_any_order_lose_nothing_beside_an_empty_replica() {
    assert_all_pass(|seed| {
        tell(seed, |story, order| {
            story.trade_until_a_disaster(order, &order[..QUORUM - 1])?;
            story.wipe(&story.nodes_of(&order[QUORUM..]));
            story.start(&story.nodes_of(&order[..=QUORUM]));
            story.wait_beats(5)?;
            let mut processes =
                Vec::from_iter(order[..QUORUM].iter().map(|&it| {
                    [NodeId::Primary(it), NodeId::Executor(it)].map(|node| story.world.index(node))
                }));
            if seed % 3 == 0 {
                processes.shuffle(&mut story.world.random);
            }
            if seed % 2 == 0 {
                story.stop(processes.as_flattened());
            }
            for process in processes {
                story.stop(&process);
                story.run_beats(20)?;
                story.start_by_force(&process);
                story.wait_beats(8)?;
                if story.epoch() > Epoch(0) {
                    break;
                }
            }
            story.await_replicas(&order[..=QUORUM])?;
            story.start(&story.nodes_of(&order[QUORUM + 1..]));
            story.settle_in(story.epoch())
        })
    });
}

#[test]
fn one_of_the_last_four_is_emptied_beside_three_machines_of_a_history_that_was_given_up() {
    assert_all_pass(|seed| tell(seed, empty_one_beside_three_strays));
}

pub(super) fn empty_one_beside_three_strays(story: &mut Story, order: &[ReplicaId]) -> Result<(), Failure> {
    let (strays, fourth, three) = (&order[..3], &order[3..4], &order[4..]);
    let kept = story.world.witness.newest;
    story.wait_beats(2)?;
    // A forced start may pass over an epoch.
    (0..3).try_for_each(|_| story.force(&order[..QUORUM], &[]))?;
    story.stop(&story.nodes_of(order));
    story.replace_the_readers();
    story.world.witness.go_back_to(kept, story.world.scenario.layout.shards);
    story.world.witness.forget_later_epochs();
    story.force(three, fourth)?;
    let epoch = story.epoch();

    story.world.note(format_args!("replicas {strays:?} of the first history boot"));
    story.world.witness.strays = strays.to_vec();
    story.start(&story.nodes_of(strays));
    story.wait_beats(8)?;
    story.stop(&story.nodes_of(fourth));
    story.wipe(&story.nodes_of(fourth));
    story.wait_beats(3)?;
    // So the empty nodes hear the strays first.
    let back_us = story.world.now_us() + story.world.scenario.seed % 4 * 2 * story.world.scenario.beat_us();
    story.nodes_of(three).into_iter().for_each(|index| story.world.nodes[index].paused_until_us = back_us);
    story.replace_the_readers();
    for _ in 0..story.world.random.random_range(1..=2) {
        story.stop(&story.nodes_of(fourth));
        story.start(&story.nodes_of(fourth));
        story.run_beats(6)?;
    }
    story.await_replicas(&order[3..])?;

    story.stop(&story.nodes_of(strays));
    story.wipe(&story.nodes_of(strays));
    story.world.witness.strays.clear();
    story.start(&story.nodes_of(strays));
    story.settle_in(epoch)
}
