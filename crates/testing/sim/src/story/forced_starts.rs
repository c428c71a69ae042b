//! A forced start with faults at every step. Half of them follow another that was given up, whose machines return.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tidewater_types::block::BlockHeader;
use tidewater_types::epoch::Plan;
use tidewater_types::{Micros, NodeId, QUORUM, REPLICAS, ReplicaId};

use super::Story;
use super::plans::FOR_GOOD_US;
use crate::Random;
use crate::node::Index;
use crate::outcome::Outcome;
use crate::scenario::{Profile, Scenario, Upgrade, pick};
use crate::world::Failure;

/// Runs one seed of this story on this thread.
pub fn run(seed: u64) -> Outcome {
    let mut random = Random::seed_from_u64(seed);
    let mut scenario = Scenario::draw(seed, Profile::Ambush, &mut random).with_feeds();
    if seed % 5 < 2 {
        scenario.add_a_store();
    }
    scenario.upgrade = (seed % 7 == 3).then_some(Upgrade::Rolled);
    scenario.strike_after_us = Some(4 * scenario.beat_us());
    let mut story = Story::new(&scenario, random);
    let mut order = Vec::from_iter(ReplicaId::all());
    order.shuffle(&mut story.world.random);
    let played = story.found().and_then(|()| story.nemesis.begin_to_upgrade(&mut story.world));
    let failure =
        played.and_then(|()| story.force_amid_faults(&order)).and_then(|()| story.check_stored_past()).err();
    story.judge(failure)
}

impl Story<'_> {
    fn force_amid_faults(&mut self, order: &[ReplicaId]) -> Result<(), Failure> {
        self.start_trading();
        self.run_beats(3)?;
        let kept = self.world.witness.newest;
        self.wait_beats(2)?;
        self.stop(&self.nodes_of(order));
        self.stop_trading();

        let strays = if self.world.random.random() { &order[..QUORUM - 1] } else { &[] };
        if !strays.is_empty() {
            self.give_a_start_up(&order[..QUORUM], kept)?;
        }
        // The first of these may have been the fourth of the start that was given up.
        let rest = &order[strays.len()..];
        let most = if strays.is_empty() { REPLICAS - 2 } else { rest.len() - 1 };
        let survivors = self.world.random.random_range(1..=most);
        let taking_part = self.world.random.random_range(survivors.max(QUORUM)..=rest.len());
        let plan = self.see_a_start_through(&rest[rest.len() - taking_part..], survivors, kept)?;

        self.start(&self.nodes_of(&rest[..rest.len() - taking_part]));
        self.await_replicas(rest)?;
        if !strays.is_empty() {
            self.let_strays_return(plan, rest)?;
        }
        self.settle_in(plan.epoch)?;
        self.nemesis.take_stock(&mut self.world);
        self.start_trading();
        self.nemesis.storm(&mut self.world, 4)?;
        self.stop_trading();
        self.demand_progress()?;
        self.expect_still_in(plan, order)
    }

    /// These `four` force a start. Three of them become strays, which are switched off or run on behind a cut.
    fn give_a_start_up(&mut self, four: &[ReplicaId], kept: BlockHeader) -> Result<(), Failure> {
        self.world.coverage.count("forced starts that are given up");
        let (strays, survivors) = (&four[..QUORUM - 1], self.world.random.random_range(1..=QUORUM));
        if self.world.random.random_ratio(3, 4) {
            self.see_a_start_through(four, survivors, kept)?;
            self.run_beats(8)?;
        } else {
            self.world.witness.go_back_to(kept, self.world.scenario.layout.shards);
            self.begin_to_force(&four[..survivors], &four[survivors..]);
            self.run_beats(3)?;
        }
        self.world.note(format_args!("that history is given up, and replicas {strays:?} keep it"));
        self.stop(&self.nodes_of(&four[QUORUM - 1..]));
        self.cut_off(strays, FOR_GOOD_US);
        if self.world.random.random() {
            self.stop(&self.nodes_of(strays));
        }
        self.world.witness.strays = strays.to_vec();
        Ok(())
    }

    /// Forces a start by these stopped `replicas`, the last of which are the survivors. Returns the plan that led to trading.
    fn see_a_start_through(
        &mut self,
        replicas: &[ReplicaId],
        survivors: usize,
        kept: BlockHeader,
    ) -> Result<Plan, Failure> {
        let mut survivors = replicas[replicas.len() - survivors..].to_vec();
        for mishaps in [6, 2, 0] {
            self.stop(&self.nodes_of(replicas));
            let strays = std::mem::take(&mut self.world.witness.strays);
            self.world.witness.go_back_to(kept, self.world.scenario.layout.shards);
            // Hosts may run in an earlier epoch until the plan is carried out on them.
            (self.world.witness.strays, self.world.witness.gone_back) = (strays, Some(self.planned));
            let (plan, mut hosts) = (self.plan_a_forced_start(&survivors), replicas.to_vec());
            self.hand_out(plan);
            // Some hosts have been started again with the file alone.
            hosts.retain(|_| self.world.random.random_ratio(1, 3));
            hosts.truncate(QUORUM - 1);
            self.start(&self.nodes_of(&hosts));
            hosts = replicas.to_vec();
            hosts.shuffle(&mut self.world.random);
            for replica in hosts {
                self.run_beats(1)?;
                self.carry_out(replica);
                self.start(&self.nodes_of(&[replica]));
            }
            let mut has_restarted = false;
            for _ in 0..self.world.random.random_range(0..=mishaps) {
                self.run_beats(1)?;
                has_restarted |= self.befall(replicas);
            }
            if self.await_the_end_of_a_start(replicas, has_restarted)? {
                return self.expect_no_loss(plan, kept).map(|()| plan);
            }
            self.world.coverage.count("forced starts that are planned again");
            survivors = self.holders_of_the_latest(replicas);
        }
        Err("a forced start that no fault struck asks for another".into())
    }

    /// Strikes a process of these `replicas`, or lets a stray come back. Returns whether a primary restarts.
    fn befall(&mut self, replicas: &[ReplicaId]) -> bool {
        let (replica, beat_us) = (pick(&mut self.world.random, replicas), self.world.scenario.beat_us());
        let until_us = self.world.now_us() + self.world.random.random_range(0..3 * beat_us);
        let all = self.nodes_of(&[replica]);
        let nodes: &[Index] = pick(&mut self.world.random, &[&all[..2], &all[2..], &all[..]]);
        let (kind, first) = (self.world.random.random_range(0..6), self.world.nodes[nodes[0]].id);
        self.world.note(format_args!(
            "mishap {kind} befalls {} nodes from {first} on, until {until_us} us",
            nodes.len()
        ));
        match kind {
            0 | 1 => {
                nodes.iter().for_each(|&index| self.world.stop(index, kind == 0));
                nodes.iter().for_each(|&index| self.world.start_at(until_us, index));
            }
            2 => self.pause(nodes, until_us),
            3 => nodes.iter().for_each(|&index| self.world.nodes[index].slow_disk = (beat_us / 8, until_us)),
            4 => self.cut_off(&[replica], until_us),
            _ => self.wake_the_strays(),
        }
        kind <= 1 && matches!(first, NodeId::Primary(_))
    }

    /// No pause is cut short, or later packets would overtake those that wait for its end.
    fn pause(&mut self, nodes: &[Index], until_us: Micros) {
        for &index in nodes {
            let node = &mut self.world.nodes[index];
            node.paused_until_us = node.paused_until_us.max(until_us);
        }
    }

    fn wake_the_strays(&mut self) {
        let strays = self.world.witness.strays.clone();
        self.cut_off(&strays, 0);
        self.start(&self.nodes_of(&strays));
    }

    /// Returns whether all have caught up. Only a primary's restart may call for another plan: that of an empty one before it
    /// has caught up, or one in the first moments of trading, before the absent are struck out.
    fn await_the_end_of_a_start(
        &mut self,
        replicas: &[ReplicaId],
        has_restarted: bool,
    ) -> Result<bool, Failure> {
        let Err(failure) = self.await_replicas(replicas) else { return Ok(true) };
        let lacks_a_quorum = replicas
            .iter()
            .map(|&it| self.complaint_of(it))
            .all(|it| it.starts_with("a leader: ") || it.starts_with("the seventh replica"));
        if has_restarted && lacks_a_quorum && failure.contains("to catch up") {
            Ok(false)
        } else {
            Err(failure)
        }
    }

    /// Whom the operator names as survivors next: those with data of the latest epoch.
    fn holders_of_the_latest(&self, replicas: &[ReplicaId]) -> Vec<ReplicaId> {
        let source = |&replica: &ReplicaId| {
            let lineage = self.world.nodes[self.primary_of(replica)[0]].lineage;
            (lineage.since < lineage.epoch).then(|| lineage.surviving_into(Plan::default()).since)
        };
        let latest = replicas.iter().map(source).max().flatten();
        replicas.iter().copied().filter(|it| source(it) == latest).collect()
    }

    fn expect_no_loss(&mut self, plan: Plan, kept: BlockHeader) -> Result<(), Failure> {
        self.wait_for("a block of the new epoch", |world, _| {
            world.witness.newest.height.epoch() == plan.epoch
        })?;
        match self.world.witness.first_in(plan.epoch) {
            Some(first) if first.number() > kept.height.number() => Ok(()),
            first => Err(format!("block {first:?} undoes block {}, which the survivors held", kept.height)),
        }
    }

    /// They come back beside the last `four`, one of which is emptied. At last their hosts get the cluster file.
    fn let_strays_return(&mut self, plan: Plan, four: &[ReplicaId]) -> Result<(), Failure> {
        self.world.coverage.count("strays that return");
        self.await_a_strike()?;
        let emptied = pick(&mut self.world.random, four);
        let others = Vec::from_iter(four.iter().copied().filter(|&it| it != emptied));
        self.world.note(format_args!("replica {emptied} is emptied, and hears the strays first"));
        self.stop(&self.nodes_of(&[emptied]));
        self.wipe(&self.nodes_of(&[emptied]));
        self.run_beats(3)?;
        let back_us =
            self.world.now_us() + self.world.random.random_range(0..10 * self.world.scenario.beat_us());
        self.pause(&self.nodes_of(&others), back_us);
        self.wake_the_strays();
        self.replace_the_readers();
        self.start(&self.nodes_of(&[emptied]));
        self.wait_beats(12)?;
        self.await_replicas(four)?;
        self.expect_still_in(plan, four)?;

        self.world.note("the strays' hosts get the cluster file");
        (0..self.world.nodes.len()).for_each(|index| self.world.hand_out(index, plan));
        self.await_all_in(plan.epoch)?;
        self.world.witness.strays.clear();
        Ok(())
    }

    pub(super) fn await_a_strike(&mut self) -> Result<(), Failure> {
        self.wait_for("a strike", |world, _| world.witness.proposal.as_ref().is_some_and(|it| it.is_few))?;
        self.wait_beats(2)
    }

    /// Gateways, relays and followers begin again with nothing but their cluster files.
    pub(super) fn replace_the_readers(&mut self) {
        let readers = Vec::from_iter(
            (0..self.world.nodes.len()).filter(|&it| self.world.nodes[it].id.replica().is_none()),
        );
        self.stop(&readers);
        self.wipe(&readers);
        self.start(&readers);
    }
}
