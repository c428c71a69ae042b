//! Stories in which a second history could arise: a restore, a forced start, and a replica that runs twice.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tidewater_store::FakeDisk;
use tidewater_types::block::BlockHeader;
use tidewater_types::epoch::{Lineage, Plan};
use tidewater_types::{Epoch, Height, NodeId, QUORUM, ReplicaId};

use super::Story;
use crate::Random;
use crate::node::Index;
use crate::outcome::Outcome;
use crate::scenario::{Profile, Scenario, Upgrade};
use crate::world::{Failure, Unheard};

/// Runs one seed of these stories on this thread.
pub fn run(seed: u64) -> Outcome {
    let mut random = Random::seed_from_u64(seed);
    let mut scenario = Scenario::draw(seed, Profile::Ambush, &mut random).with_feeds();
    if seed % 5 < 2 {
        scenario.add_a_store();
    }
    scenario.upgrade = (seed % 7 == 3).then_some(Upgrade::Rolled);
    let mut story = Story::new(&scenario, random);
    let mut order: Vec<ReplicaId> = ReplicaId::all().collect();
    order.shuffle(&mut story.world.random);
    let played = story.found().and_then(|()| story.nemesis.begin_to_upgrade(&mut story.world));
    let played = played.and_then(|()| match seed % 6 {
        0 => story.restore(&order),
        3 if seed % 18 == 3 => story.restore(&order),
        3 => story.begin_one_epoch_twice(&order, seed % 18 == 9),
        1 => story.force_a_start(&order),
        4 => story.force_a_start_from_a_few(&order),
        _ => story.duplicate(order[0]),
    });
    let failure = played.and_then(|()| story.check_stored_past()).err();
    story.judge(failure)
}

impl Story<'_> {
    pub(super) fn nodes_of(&self, replicas: &[ReplicaId]) -> Vec<Index> {
        let is_of = |node: NodeId| node.replica().is_some_and(|replica| replicas.contains(&replica));
        (0..self.world.nodes.len()).filter(|&index| is_of(self.world.nodes[index].id)).collect()
    }

    pub(super) fn stop(&mut self, nodes: &[Index]) {
        nodes.iter().for_each(|&index| self.world.stop(index, false));
    }

    pub(super) fn start(&mut self, nodes: &[Index]) {
        for &index in nodes {
            let at_us =
                self.world.now_us() + self.world.random.random_range(0..self.world.scenario.beat_us());
            self.world.start_at(at_us, index);
        }
    }

    pub(super) fn run_beats(&mut self, most: u64) -> Result<(), Failure> {
        let span_us = self.world.random.random_range(1..=most * self.world.scenario.beat_us());
        self.world.run_for(span_us)
    }

    /// Trades, and meanwhile copies the disks of the first replica. Returns those, with its newest block.
    pub(super) fn back_up(&mut self, order: &[ReplicaId]) -> Result<(Vec<FakeDisk>, BlockHeader), Failure> {
        self.start_trading();
        self.run_beats(3)?;
        // The primary stops first, so that its workers hold all that it names.
        let source = self.nodes_of(&order[..1]);
        self.stop(&source[..2]);
        self.world.run_for(2 * self.world.scenario.beat_us())?;
        self.stop(&source[2..]);
        let backup: Vec<FakeDisk> = source.iter().map(|&index| self.world.nodes[index].disk.copy()).collect();
        let kept = self.world.witness.header_at(self.world.witness.heights[&NodeId::Executor(order[0])]);
        self.world.note(format_args!("replica {} is backed up at block {}", order[0], kept.height));
        self.start(&source);
        self.run_beats(3)?;
        self.stop_trading();
        Ok((backup, kept))
    }

    pub(super) fn wipe(&mut self, nodes: &[Index]) {
        nodes.iter().for_each(|&index| self.world.nodes[index].wipe());
    }

    /// The venue is lost twice, and begins one epoch from the same old copies of the operator's folder and the data each time, by a restore or by force.
    /// The first history may also get further. Then one of its replicas comes back. Nobody may follow it, or link with it until it has been wiped.
    fn begin_one_epoch_twice(&mut self, order: &[ReplicaId], is_forced: bool) -> Result<(), Failure> {
        let (backup, kept) = self.back_up(order)?;
        self.wait_until_ready()?;
        let mut plan = Plan::default();
        let (all, stray): (Vec<Index>, _) =
            ((0..self.world.nodes.len()).collect(), self.nodes_of(&order[6..]));
        let others: Vec<Index> = all.iter().copied().filter(|index| !stray.contains(index)).collect();
        for (round, lost) in [(1, &all), (2, &others)] {
            self.world.note(format_args!("all is lost, and history {round} begins"));
            self.stop(&all);
            self.wipe(lost);
            self.world.witness.go_back_to(kept, self.world.scenario.layout.shards);
            self.world.witness.forget_later_epochs();
            // The first folder may have chosen another epoch before.
            let is_further = round == 1 && self.world.scenario.seed % 36 < 18;
            self.planned = Epoch(if is_further { 10 } else { 0 });
            if is_forced {
                self.put_back(order[0], &backup, Plan::default());
                let old = Lineage { begun: true, ..Lineage::default() };
                self.nodes_of(&order[..1]).iter().for_each(|&index| self.world.nodes[index].lineage = old);
                plan = self.plan_a_forced_start(&order[..1]);
            } else {
                plan = self.plan_a_restore();
                order[..6].iter().for_each(|&replica| self.put_back(replica, &backup, plan));
            }
            lost.iter().for_each(|&index| self.world.hand_out(index, plan));
            if is_forced {
                self.carry_out(order[0]);
            }
            let first = self.nodes_of(&order[..if is_forced { QUORUM } else { 6 }]);
            self.start(&first);
            self.await_epoch(plan.epoch)?;
            self.start(&lost.iter().copied().filter(|index| !first.contains(index)).collect::<Vec<_>>());
            self.wait_for("the nodes to enter the epoch", |world, _| {
                lost.iter().all(|&index| world.nodes[index].lineage.epoch == plan.epoch)
            })?;
            if round == 1 {
                self.settle_in(plan.epoch)?;
            }
        }
        let epoch = plan.epoch;
        self.run_beats(3)?;
        let reached = self.world.nodes[stray[0]].lineage.epoch;
        if reached >= epoch {
            let rivals = if is_forced { "rival forced starts" } else { "rival restores" };
            self.world.coverage.count(if reached > epoch { "rivals in a higher epoch" } else { rivals });
            self.shut_out(order[6], &others)?;
        }
        self.wipe(&stray);
        self.hand_out(plan);
        self.start(&stray);
        self.settle_in(epoch)
    }

    /// Runs a replica of a rival history for a while, beside the `others`.
    fn shut_out(&mut self, replica: ReplicaId, others: &[Index]) -> Result<(), Failure> {
        self.world.note(format_args!("replica {replica} of the first history comes back"));
        let stray = self.nodes_of(&[replica]);
        self.world.witness.strays = vec![replica];
        self.start(&stray);
        self.world.run_for(4 * self.world.scenario.beat_us())?;
        for (&near, &far) in stray.iter().flat_map(|near| others.iter().map(move |far| (near, far))) {
            if self.world.network.path(near, far).session.is_some() {
                let [near, far] = [near, far].map(|index| self.world.nodes[index].id);
                return Err(format!("{near} is linked with {far}, of another history of its epoch"));
            }
        }
        self.stop(&stray);
        self.world.witness.strays.clear();
        Ok(())
    }

    /// Six replicas are restored. The seventh keeps a longer chain with higher terms, and comes back.
    fn restore(&mut self, order: &[ReplicaId]) -> Result<(), Failure> {
        let ((backup, kept), everyone) = (self.back_up(order)?, self.nodes_of(order));
        for _ in 0..2 {
            self.wait_until_ready()?;
            self.stop(&everyone);
            self.start(&everyone);
        }
        self.wait_until_ready()?;

        self.world.note(format_args!("all but replica {} are restored", order[6]));
        self.world.coverage.count("restores");
        let (plan @ Plan { epoch, .. }, seventh) = (self.plan_a_restore(), self.nodes_of(&order[6..]));
        self.stop(&everyone);
        self.world.witness.go_back_to(kept, self.world.scenario.layout.shards);
        self.hand_out(plan);
        order[..6].iter().for_each(|&replica| self.put_back(replica, &backup, plan));
        let early = if self.world.random.random() { everyone.clone() } else { self.nodes_of(&order[..6]) };
        self.start(&early);
        self.await_epoch(epoch)?;
        self.world.note("the power fails, and every replica comes back");
        self.stop(&[self.nodes_of(&order[..6]), seventh].concat());
        self.start(&everyone);
        self.settle_in(epoch)
    }

    /// Four replicas start by force, and the other three come back after all.
    fn force_a_start(&mut self, order: &[ReplicaId]) -> Result<(), Failure> {
        self.start_trading();
        self.run_beats(3)?;
        let (survivors, missing) = (self.nodes_of(&order[..QUORUM]), self.nodes_of(&order[QUORUM..]));
        self.stop(&[&survivors[..], &missing[..]].concat());
        self.stop_trading();
        self.world.coverage.count("forced starts");
        self.begin_to_force(&order[..QUORUM], &[]);
        self.await_epoch(Epoch(1))?;
        self.start(&missing);
        self.settle_in(Epoch(1))
    }

    /// Up to three replicas survive, and their workers died first, so their chains name batches that are gone. Empty
    /// replicas join them. Half the time that is before the operator forces the start, and the chains have spread.
    fn force_a_start_from_a_few(&mut self, order: &[ReplicaId]) -> Result<(), Failure> {
        self.start_trading();
        self.run_beats(3)?;
        let (kept, beat_us) = (self.world.witness.newest, self.world.scenario.beat_us());
        self.world.run_for(2 * beat_us)?;
        let count = self.world.random.random_range(1..QUORUM);
        for replica in &order[..count] {
            self.stop(&self.nodes_of(&[*replica])[2..]);
            self.run_beats(1)?;
        }
        self.stop(&self.nodes_of(order));
        self.stop_trading();
        self.world.note(format_args!("only replicas {:?} survive", &order[..count]));
        self.world.coverage.count("forced starts that give up batches");
        self.world.witness.go_back_to(kept, self.world.scenario.layout.shards);
        self.wipe(&self.nodes_of(&order[count..]));
        if self.world.random.random() {
            self.start(&self.nodes_of(&order[..QUORUM]));
            self.world.run_for(4 * beat_us)?;
            self.stop(&self.nodes_of(&order[..count]));
        }
        self.begin_to_force(&order[..count], &order[count..QUORUM]);
        self.wait_for("a block of a new epoch", |world, _| world.witness.newest.height.epoch() > Epoch(0))?;
        let height = self.world.witness.newest.height;
        if height.number() <= kept.height.number() {
            return Err(format!("block {height} undoes block {}, which the survivors held", kept.height));
        }
        self.start(&self.nodes_of(&order[QUORUM..]));
        self.settle_in(height.epoch())
    }

    fn await_epoch(&mut self, epoch: Epoch) -> Result<(), Failure> {
        self.wait_for("a block of the new epoch", |world, _| world.witness.newest.height.epoch() == epoch)
    }

    /// Every node must end in `epoch`, on the chain that the witness has seen, and the venue must trade.
    pub(super) fn settle_in(&mut self, epoch: Epoch) -> Result<(), Failure> {
        self.await_all_in(epoch)?;
        self.demand_progress()?;
        let last = self.world.witness.newest.height.max(Height(1).in_epoch(epoch));
        self.wait_for("every executor to reach the last block", |world, _| {
            world.witness.heights.values().all(|&it| it >= last)
        })
    }

    pub(super) fn await_all_in(&mut self, epoch: Epoch) -> Result<(), Failure> {
        self.wait_for("every node to enter the epoch", |world, _| {
            world.nodes.iter().all(|it| it.lineage.epoch == epoch)
        })
    }

    /// A second machine keeps taking a replica's names, and losing them. Whichever primary is displaced
    /// restarts, as under a supervisor, while its workers live on.
    fn duplicate(&mut self, replica: ReplicaId) -> Result<(), Failure> {
        self.world.coverage.count("duplicate replicas");
        self.start_trading();
        let nodes = self.nodes_of(&[replica]);
        let mut unheard: Vec<Unheard> = nodes.iter().map(|_| Unheard::default()).collect();
        for _ in 0..self.world.random.random_range(2..7) {
            self.run_beats(2)?;
            self.world.note(format_args!("the other machine takes the names of replica {replica}"));
            self.stop(&nodes[..2]);
            unheard =
                nodes.iter().zip(unheard).map(|(&index, other)| self.world.displace(index, other)).collect();
        }
        self.run_beats(2)?;
        self.stop_trading();
        self.demand_progress()?;
        self.settle_old_keys()?;
        self.close_books()
    }
}
