//! What the operator does to restore a venue or force its start, as `tidewater restore` and `tidewater force-start` do it.

use rand::Rng;
use tidewater_store::FakeDisk;
use tidewater_types::epoch::Plan;
use tidewater_types::{Epoch, Micros, NodeId, ReplicaId};

use super::Story;
use crate::MS;
use crate::node::{EPOCH_MS, Index};
use crate::world::Failure;

/// Longer than any run.
pub(super) const FOR_GOOD_US: Micros = 1 << 50;

impl Story<'_> {
    fn plan(&mut self, next: fn(Epoch) -> Epoch) -> Plan {
        self.planned = next(self.planned);
        let (id, planned_ms) =
            (self.world.random.random_range(1..=u32::MAX), EPOCH_MS + self.world.now_us() / MS);
        Plan { epoch: self.planned, id, planned_ms, ..Plan::default() }
    }

    pub(super) fn plan_a_restore(&mut self) -> Plan {
        self.plan(Epoch::after_restore)
    }

    pub(super) fn plan_a_forced_start(&mut self, survivors: &[ReplicaId]) -> Plan {
        let plan = self.plan(Epoch::next);
        self.world.note(format_args!("epoch {} is to be forced from replicas {survivors:?}", plan.epoch));
        Plan { survivors: survivors.iter().map(|it| it.index()).collect(), is_exact: true, ..plan }
    }

    /// Copies the cluster file to every host but the strays'.
    pub(super) fn hand_out(&mut self, plan: Plan) {
        for index in 0..self.world.nodes.len() {
            if !self.world.witness.ignores(self.world.nodes[index].id) {
                self.world.hand_out(index, plan);
            }
        }
    }

    /// Carries a restore out on a stopped replica.
    pub(super) fn put_back(&mut self, replica: ReplicaId, backup: &[FakeDisk], plan: Plan) {
        for (index, disk) in self.nodes_of(&[replica]).into_iter().zip(backup) {
            let node = &mut self.world.nodes[index];
            (node.disk, node.lineage, node.plan) = (disk.copy(), plan.lineage(), plan);
        }
    }

    /// Carries out the forced start of a replica's cluster file. Its primary is stopped first.
    pub(super) fn carry_out(&mut self, replica: ReplicaId) {
        for index in self.primary_of(replica) {
            self.world.stop(index, false);
            let node = &mut self.world.nodes[index];
            if node.lineage.is_with(node.plan.lineage()) {
                continue;
            } else if node.plan.survivors.contains(replica.index()) {
                node.lineage = node.lineage.surviving_into(node.plan);
            } else {
                (node.disk, node.lineage) = (FakeDisk::default(), node.plan.lineage());
            }
        }
    }

    /// Plans a forced start, carries it out on the `survivors` and the `lost`, and starts those.
    pub(super) fn begin_to_force(&mut self, survivors: &[ReplicaId], lost: &[ReplicaId]) -> Plan {
        let (plan, replicas) = (self.plan_a_forced_start(survivors), [survivors, lost].concat());
        self.hand_out(plan);
        replicas.iter().for_each(|&replica| self.carry_out(replica));
        self.start(&self.nodes_of(&replicas));
        plan
    }

    pub(super) fn primary_of(&self, replica: ReplicaId) -> [Index; 2] {
        [NodeId::Primary(replica), NodeId::Executor(replica)].map(|node| self.world.index(node))
    }

    /// No link joins these replicas to any other node until then.
    pub(super) fn cut_off(&mut self, replicas: &[ReplicaId], until_us: Micros) {
        let inside = self.nodes_of(replicas);
        for far in (0..self.world.nodes.len()).filter(|it| !inside.contains(it)) {
            for &near in &inside {
                self.world.reset(near, far);
                self.world.network.path(near, far).cut_until_us = until_us;
                self.world.network.path(far, near).cut_until_us = until_us;
            }
        }
    }

    pub(super) fn wait_beats(&mut self, beats: u64) -> Result<(), Failure> {
        self.world.run_for(beats * self.world.scenario.beat_us())
    }

    pub(super) fn await_replicas(&mut self, replicas: &[ReplicaId]) -> Result<(), Failure> {
        self.wait_for(&format!("replicas {replicas:?} to catch up"), |world, nemesis| {
            let ready = nemesis.take_stock(world);
            replicas.iter().all(|replica| ready.contains(replica))
        })
    }

    /// What a replica's primary is waiting for.
    pub(super) fn complaint_of(&mut self, replica: ReplicaId) -> String {
        let ([primary, _], now_us) = (self.primary_of(replica), self.world.now_us());
        self.world.nodes[primary].status(now_us).and_then(|it| it.waiting_for).unwrap_or_default()
    }

    /// Of these replicas, and of every node that is of no replica.
    pub(super) fn expect_still_in(&self, plan: Plan, replicas: &[ReplicaId]) -> Result<(), Failure> {
        let mut nodes =
            self.world.nodes.iter().filter(|it| it.id.replica().is_none_or(|it| replicas.contains(&it)));
        let gone = nodes.find(|it| !it.lineage.is_with(plan.lineage()));
        gone.map_or(Ok(()), |it| {
            Err(format!("{} has left epoch {} for {}", it.id, plan.epoch, it.lineage.epoch))
        })
    }
}
