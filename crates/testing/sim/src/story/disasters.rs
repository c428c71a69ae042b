//! Disasters that end in a forced start, one at a time and in random rows. Each begins and ends with seven replicas that
//! trade, in whichever epoch.

use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_types::epoch::Plan;
use tidewater_types::{Height, QUORUM, REPLICAS, ReplicaId};

use super::Story;
use super::empty_replicas::{assert_all_pass, empty_one_beside_three_strays, lose_four_disks, tell};
use super::plans::FOR_GOOD_US;
use crate::node::Volumes;
use crate::scenario::pick;
use crate::world::Failure;

type Disaster = fn(&mut Story, &[ReplicaId]) -> Result<(), Failure>;

const DISASTERS: [Disaster; 6] = [
    lose_four_disks,
    force_the_survivors_slowly,
    force_the_survivors_slowly,
    empty_one_beside_three_strays,
    boot_four_strays,
    empty_one_beside_three_that_ran_on,
];

#[test]
fn disasters_in_any_order_lose_nothing_that_a_survivor_held_and_the_venue_trades_after_each() {
    assert_all_pass(|seed| {
        tell(seed, |story, order| {
            let mut order = order.to_vec();
            (0..3).try_for_each(|_| {
                order.shuffle(&mut story.world.random);
                pick(&mut story.world.random, &DISASTERS)(story, &order)
            })
        })
    });
}

#[test]
fn a_first_forced_start_waits_for_a_survivor_though_all_who_heard_it_restart() {
    assert_all_pass(|seed| tell(seed, force_the_survivors_slowly));
}

#[test]
fn a_second_forced_start_waits_for_a_survivor() {
    assert_all_pass(|seed| {
        tell(seed, |story, order| {
            story.force(&order[3..], &[])?;
            story.start(&story.nodes_of(&order[..3]));
            story.settle_in(story.epoch())?;
            force_the_survivors_slowly(story, order)
        })
    });
}

#[test]
fn a_survivor_that_missed_an_epoch_and_one_that_did_not_wait_for_the_operator_to_choose() {
    assert_all_pass(|seed| {
        tell(seed, |story, order| {
            story.force(&order[1..=QUORUM], &[])?;
            let kept = story.world.witness.newest;
            story.trade_until_a_disaster(order, &[])?;
            story.world.witness.go_back_to(kept, story.world.scenario.layout.shards);
            story.wipe(&story.nodes_of(&order[2..]));
            let plan = story.begin_to_force(&order[..2], &order[2..]);
            story.wait_beats(20)?;
            story.expect_no_block_of(plan)?;
            for &survivor in &order[..2] {
                assert!(story.complaint_of(survivor).contains("a choice between two histories"));
            }
            story.stop(&story.nodes_of(order));
            let plan = story.begin_to_force(&order[1..2], &[&order[..1], &order[2..]].concat());
            story.settle_in(plan.epoch)?;
            story.expect_kept(kept.height, plan)
        })
    });
}

#[test]
fn a_forced_start_waits_for_a_survivor_that_has_not_run_since_the_venue_stopped() {
    assert_all_pass(|seed| {
        tell(seed, |story, order| {
            story.stop(&story.nodes_of(&order[..1]));
            story.wait_beats(4)?;
            let kept = story.world.witness.newest;
            story.trade_until_a_disaster(order, &[])?;
            story.world.witness.go_back_to(kept, story.world.scenario.layout.shards);
            story.wipe(&story.nodes_of(&order[2..]));
            let plan = story.plan_a_forced_start(&order[..2]);
            story.hand_out(plan);
            story.carry_out(order[0]);
            story.start(&story.nodes_of(&[&order[..1], &order[2..]].concat()));
            story.wait_beats(20)?;
            story.expect_no_block_of(plan)?;
            assert!(
                story.complaint_of(order[0]).starts_with(&format!("primary-{}, which is named", order[1]))
            );
            story.carry_out(order[1]);
            story.start(&story.nodes_of(&order[1..2]));
            story.settle_in(plan.epoch)?;
            story.expect_kept(kept.height, plan)
        })
    });
}

/// It still has the operator's word, and the three are as empty as they were when it first led them.
#[test]
fn a_survivor_that_was_cut_off_from_its_own_start_does_not_force_it_again_with_replicas_that_were_wiped() {
    assert_all_pass(|seed| {
        tell(seed, |story, order| {
            let (survivor, wiped, kept) = (&order[..1], &order[1..QUORUM], story.world.witness.newest);
            story.trade_until_a_disaster(order, &[])?;
            story.world.witness.go_back_to(kept, story.world.scenario.layout.shards);
            story.wipe(&story.nodes_of(&order[1..]));
            let plan = story.begin_to_force(survivor, &order[1..]);
            let [primary, _] = story.primary_of(order[0]);
            story.wait_for("its first commit", |world, _| world.nodes[primary].lineage.begun)?;
            let term = story.world.witness.proposing;
            story.stop(&story.nodes_of(order));
            story.wipe(&story.nodes_of(wiped));
            story.start(&story.nodes_of(&order[..QUORUM]));
            story.wait_beats(20)?;
            if story.world.witness.proposing != term {
                return Err(format!("epoch {} was forced twice", plan.epoch));
            }
            story.world.witness.go_back_to(kept, story.world.scenario.layout.shards);
            let plan = story.force(survivor, &order[1..])?;
            story.settle_in(plan.epoch)
        })
    });
}

#[test]
fn a_plan_that_is_never_carried_out_takes_no_replicas_data() {
    assert_all_pass(|seed| {
        tell(seed, |story, order| {
            story.trade_until_a_disaster(order, &[])?;
            let plan = story.plan_a_forced_start(&order[..2]);
            story.hand_out(plan);
            story.start(&story.nodes_of(order));
            story.await_replicas(order)?;
            story.hand_out(Plan::default());
            story.settle_in(Plan::default().epoch)?;
            story.settle_old_keys()?;
            story.close_books()
        })
    });
}

/// It cannot tell that seal from one that was committed (`journal/survivors.md`).
#[test]
#[should_panic(expected = "sealed another block")]
fn known_issue_a_start_that_a_deposed_leader_forces_alone_uses_no_height_twice() {
    assert_all_pass(|seed| {
        tell(seed, |story, order| {
            let (leader, kept) = (story.world.witness.leader(), story.world.witness.newest);
            story.cut_off(&[leader], FOR_GOOD_US);
            story.wait_beats(4)?;
            story.stop(&story.nodes_of(order));
            story.cut_off(&[leader], 0);
            story.world.witness.go_back_to(kept, story.world.scenario.layout.shards);
            let others = Vec::from_iter(order.iter().copied().filter(|&it| it != leader));
            story.force(&[leader], &others[..3]).map(drop)
        })
    });
}

#[test]
fn four_machines_of_a_history_that_was_given_up_take_nobody_with_them() {
    assert_all_pass(|seed| tell(seed, boot_four_strays));
}

#[test]
fn three_of_a_history_that_was_given_up_take_nobody_with_them_though_they_never_restarted() {
    assert_all_pass(|seed| tell(seed, empty_one_beside_three_that_ran_on));
}

#[test]
fn an_empty_replica_returns_to_the_venue_past_three_strays_that_have_run_on_and_never_heard_it() {
    assert_all_pass(|seed| {
        tell(seed, |story, order| let_an_empty_one_hear_three_that_ran_on(story, order, false))
    });
}

/// The last survivor is heard after the disaster. Then it is away, while anybody restarts and the others
/// are forced.
fn force_the_survivors_slowly(story: &mut Story, order: &[ReplicaId]) -> Result<(), Failure> {
    let count = story.world.random.random_range(2..=QUORUM);
    // Four survivors and two more would start by themselves.
    let in_reach =
        story.world.random.random_range(QUORUM + 1..=if count == QUORUM { QUORUM + 1 } else { REPLICAS });
    let (behind, last, empty) = (&order[..count - 1], order[count - 1], &order[count..in_reach]);
    let [run_on, are_early, stay_off] = [0.3, 0.6, 0.6].map(|chance| story.world.random.random_bool(chance));
    story.start_trading();
    story.run_beats(2)?;
    story.cut_off(behind, FOR_GOOD_US);
    story.wait_beats(1)?;
    let kept = story.world.witness.newest;
    story.wait_beats(2)?;
    let stopped = if run_on { count - 1 } else { 0 };
    story.stop(&story.nodes_of(&order[stopped..]));
    story.stop_trading();
    story.world.note(format_args!("only {behind:?} and {last} survive, and {:?} run on", &order[..stopped]));
    story.world.witness.go_back_to(kept, story.world.scenario.layout.shards);
    story.wipe(&story.nodes_of(&order[count..]));
    story.cut_off(behind, 0);
    // Empty replicas may be the only ones to hear it.
    let first = if are_early && stay_off { count - 1 } else { stopped };
    story.start(&story.nodes_of(&order[first..if are_early { in_reach } else { count }]));
    story.wait_beats(20)?;

    story.world.note(format_args!("primary {last} stops, beside the empty {empty:?}"));
    story.stop(&story.primary_of(last));
    let plan = story.plan_a_forced_start(&order[..count]);
    story.hand_out(plan);
    story.start(&story.nodes_of(if are_early { &[] } else { empty }));
    for _ in 0..story.world.random.random_range(0..3) {
        story.run_beats(6)?;
        let mut some = [behind, empty].concat();
        some.retain(|_| story.world.random.random_bool(0.8));
        story.world.note(format_args!("replicas {some:?} restart"));
        story.stop(&story.nodes_of(&some));
        story.start(&story.nodes_of(&some));
    }
    for &replica in [behind, empty].concat().iter() {
        story.stop(&story.nodes_of(&[replica]));
        story.carry_out(replica);
        story.run_beats(6)?;
        story.start(&story.nodes_of(&[replica]));
    }
    story.wait_beats(20)?;
    story.expect_no_block_of(plan)?;
    story.carry_out(last);
    story.start(&story.primary_of(last));
    story.await_replicas(&order[..in_reach])?;
    story.start(&story.nodes_of(&order[in_reach..]));
    story.wait_beats(2)?;
    story.expect_kept(kept.height, plan)?;
    story.settle_in(plan.epoch)
}

/// The machine that the venue's fourth replica has replaced boots in its place, with the other three of its history.
fn boot_four_strays(story: &mut Story, order: &[ReplicaId]) -> Result<(), Failure> {
    let (fourth, three) = (order[3], &order[QUORUM..]);
    let (strays_own, plan) = story.give_a_history_up(order)?;
    story.stop(&story.nodes_of(&order[..QUORUM]));
    let venues_own = story.swap_volumes(fourth, strays_own);
    if story.world.random.random() {
        story.world.note("the power fails");
        let all = Vec::from_iter(0..story.world.nodes.len());
        let strays = story.nodes_of(&order[..QUORUM]);
        story.stop(&all);
        story.start(&Vec::from_iter(all.into_iter().filter(|it| !strays.contains(it))));
    }
    story.world.note(format_args!("replicas {:?} of the first history boot", &order[..QUORUM]));
    story.world.witness.strays.push(fourth);
    story.cut_off(&order[..3], 0);
    story.start(&story.nodes_of(&order[..QUORUM]));
    story.wait_beats(15)?;
    story.expect_still_in(plan, three)?;

    story.stop(&story.nodes_of(&[fourth]));
    story.swap_volumes(fourth, venues_own);
    story.replace_strays(&order[..3], plan);
    story.start(&story.nodes_of(&[fourth]));
    story.settle_in(plan.epoch)
}

/// They are still caught up, so they could take an empty replica in.
fn empty_one_beside_three_that_ran_on(story: &mut Story, order: &[ReplicaId]) -> Result<(), Failure> {
    let have_heard = story.world.random.random();
    let_an_empty_one_hear_three_that_ran_on(story, order, have_heard)
}

fn let_an_empty_one_hear_three_that_ran_on(
    story: &mut Story,
    order: &[ReplicaId],
    have_heard: bool,
) -> Result<(), Failure> {
    let (fourth, three) = (story.nodes_of(&order[3..QUORUM]), &order[QUORUM..]);
    let (_, plan) = story.give_a_history_up(order)?;
    if have_heard {
        story.cut_off(&order[..3], 0);
        story.wait_beats(8)?;
    }
    story.world.note(format_args!("replica {} is emptied, and hears {:?} first", order[3], &order[..3]));
    story.stop(&fourth);
    story.wipe(&fourth);
    story.wait_beats(3)?;
    story.cut_off(&order[..3], 0);
    let back_us = story.world.now_us() + 10 * story.world.scenario.beat_us();
    story.nodes_of(three).into_iter().for_each(|index| story.world.nodes[index].paused_until_us = back_us);
    story.start(&fourth);
    story.wait_beats(20)?;
    story.await_replicas(&order[3..])?;
    story.expect_still_in(plan, &order[3..])?;
    story.replace_strays(&order[..3], plan);
    story.settle_in(plan.epoch)
}

impl Story<'_> {
    /// Gives a stopped replica's nodes these, and returns those that they had.
    fn swap_volumes(
        &mut self,
        replica: ReplicaId,
        others: impl IntoIterator<Item = Volumes>,
    ) -> Vec<Volumes> {
        let nodes = self.nodes_of(&[replica]).into_iter().zip(others);
        nodes.map(|(index, other)| self.world.nodes[index].swap_volumes(other)).collect()
    }

    /// The first four force several starts. Three of them are then cut off, and the last three force a start with a new machine
    /// for the fourth. Returns the volumes of its old one, and the last plan.
    fn give_a_history_up(&mut self, order: &[ReplicaId]) -> Result<(Vec<Volumes>, Plan), Failure> {
        let kept = self.world.witness.newest;
        self.wait_beats(2)?;
        (0..3).try_for_each(|_| self.force(&order[..QUORUM], &[]).map(drop))?;
        self.await_a_strike()?;
        self.world.note("that history is given up");
        self.cut_off(&order[..3], FOR_GOOD_US);
        self.stop(&self.nodes_of(&order[3..]));
        self.wait_beats(2)?;
        let old = self.swap_volumes(order[3], std::iter::repeat_with(Volumes::default));
        self.give_up(kept, &order[..3]);
        let plan = self.begin_to_force(&order[QUORUM..], &order[3..QUORUM]);
        self.await_replicas(&order[3..])?;
        self.await_a_strike()?;
        Ok((old, plan))
    }

    fn expect_no_block_of(&self, plan: Plan) -> Result<(), Failure> {
        let first = self.world.witness.first_in(plan.epoch);
        first.map_or(Ok(()), |it| Err(format!("block {it} was made without a survivor")))
    }

    fn expect_kept(&self, kept: Height, plan: Plan) -> Result<(), Failure> {
        match self.world.witness.first_in(plan.epoch).ok_or("no epoch has begun")? {
            first if first.number() > kept.number() => Ok(()),
            first => Err(format!("block {first} undoes block {kept}, which a survivor held")),
        }
    }
}
