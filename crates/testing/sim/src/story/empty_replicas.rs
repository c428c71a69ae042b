//! An empty replica knows nothing, however often it restarts and whoever it meets. So it must never tip a count.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tidewater_types::block::BlockHeader;
use tidewater_types::epoch::Plan;
use tidewater_types::{Epoch, QUORUM, ReplicaId};

use super::Story;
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

    /// Stops every replica, and goes on with these until they have all caught up.
    pub(super) fn force(&mut self, survivors: &[ReplicaId], empty: &[ReplicaId]) -> Result<Plan, Failure> {
        self.stop(&self.nodes_of(&Vec::from_iter(ReplicaId::all())));
        self.wipe(&self.nodes_of(empty));
        let plan = self.begin_to_force(survivors, empty);
        self.await_replicas(&[survivors, empty].concat())?;
        self.wait_beats(2).map(|()| plan)
    }

    /// Undoes what followed `kept`, and leaves these `strays` with it. Half the time the operator goes on in an old copy of the
    /// folder, so that theirs is the higher epoch.
    pub(super) fn give_up(&mut self, kept: BlockHeader, strays: &[ReplicaId]) {
        self.world.witness.go_back_to(kept, self.world.scenario.layout.shards);
        self.world.witness.strays = strays.to_vec();
        if self.world.random.random() {
            self.world.witness.forget_later_epochs();
            self.planned = kept.height.epoch();
        }
        self.replace_the_readers();
    }

    pub(super) fn replace_strays(&mut self, strays: &[ReplicaId], plan: Plan) {
        self.world.note(format_args!("replicas {strays:?} are replaced"));
        self.stop(&self.nodes_of(strays));
        self.wipe(&self.nodes_of(strays));
        self.world.witness.strays.clear();
        self.hand_out(plan);
        self.start(&self.nodes_of(strays));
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
fn four_survivors_that_are_forced_in_any_order_lose_nothing_beside_an_empty_replica() {
    assert_all_pass(|seed| {
        tell(seed, |story, order| {
            story.trade_until_a_disaster(order, &order[..QUORUM - 1])?;
            story.wipe(&story.nodes_of(&order[QUORUM..]));
            story.start(&story.nodes_of(&order[..=QUORUM]));
            story.wait_beats(5)?;
            let (plan, mut hosts) = (story.plan_a_forced_start(&order[..QUORUM]), order[..=QUORUM].to_vec());
            story.hand_out(plan);
            if seed % 3 == 0 {
                hosts.shuffle(&mut story.world.random);
            }
            if seed % 2 == 0 {
                hosts.iter().for_each(|&replica| story.stop(&story.primary_of(replica)));
            }
            for replica in hosts {
                story.carry_out(replica);
                story.run_beats(20)?;
                story.start(&story.primary_of(replica));
                story.wait_beats(8)?;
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
    (0..3).try_for_each(|_| story.force(&order[..QUORUM], &[]).map(drop))?;
    story.stop(&story.nodes_of(order));
    story.give_up(kept, strays);
    let plan = story.force(three, fourth)?;

    story.world.note(format_args!("replicas {strays:?} of the first history boot"));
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

    story.replace_strays(strays, plan);
    story.settle_in(plan.epoch)
}
