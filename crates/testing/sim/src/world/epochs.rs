//! What real nodes do about epochs: they link only within one, and start afresh when they hear that the planned one has begun.

use tidewater_store::FakeDisk;
use tidewater_types::epoch::{EpochTag, Lineage, Plan};
use tidewater_types::{Epoch, NodeId};

use super::World;
use crate::node::{Index, Program};

impl World<'_> {
    /// Two nodes greet each other. Returns whether they may link.
    pub(super) fn greet(&mut self, a: Index, b: Index) -> bool {
        if !self.compare_releases(a, b) {
            return false;
        }
        let [first, second] = [a, b].map(|index| (self.nodes[index].id, self.greeting(index)));
        for (index, id, (peer, theirs)) in [(a, first.0, second), (b, second.0, first)] {
            let mine = self.nodes[index].lineage;
            let lineage = mine.after_hearing(self.nodes[index].plan, id, peer, theirs);
            if lineage.epoch > mine.epoch {
                self.start_afresh(index, lineage);
                continue;
            }
            // A replica that learns of the venue's birth only from its commits has the harder task.
            if !matches!(id, NodeId::Executor(_)) && (id.replica().is_none() || mine.epoch > Epoch(0)) {
                self.set_lineage(index, lineage);
            }
            if let (Some(Program::Primary(primary)), NodeId::Primary(peer)) =
                (&mut self.nodes[index].program, peer)
            {
                primary.note_greeting(peer, theirs);
            }
        }
        first.1.is_with(second.1)
    }

    fn greeting(&self, index: Index) -> Lineage {
        let process = &self.nodes[self.index(self.nodes[index].process())];
        let now_us = process.now(self.now_us()).mono_us;
        let is_live = match &process.program {
            Some(Program::Primary(it)) => it.is_live(now_us),
            Some(Program::Relay(it)) => it.is_live(now_us),
            _ => false,
        };
        Lineage { is_live, ..self.nodes[index].lineage }
    }

    /// Gives a node a cluster file with this `plan`. It may be running.
    pub fn hand_out(&mut self, index: Index, plan: Plan) {
        let node = &mut self.nodes[index];
        node.plan = plan;
        let (mine, is_running) = (node.lineage, node.program.is_some());
        if matches!(node.id, NodeId::Gateway(_) | NodeId::Relay(_)) {
            let lineage = if mine.begun { mine } else { Lineage::default() }.under(plan, node.id, false);
            match is_running && !lineage.is_with(mine) {
                true => self.start_afresh(index, lineage),
                false => node.lineage = lineage,
            }
        }
        self.set_lineage(index, self.nodes[index].lineage);
    }

    /// For all nodes of its process.
    fn set_lineage(&mut self, index: Index, lineage: Lineage) {
        for near in self.process_of(index) {
            let node = &mut self.nodes[near];
            node.lineage = lineage;
            if let Some(Program::Primary(primary)) = &mut node.program {
                primary.note_history(lineage, node.plan);
            }
        }
    }

    fn start_afresh(&mut self, index: Index, lineage: Lineage) {
        let id = self.nodes[index].id;
        self.note(format_args!("{id} starts afresh in epoch {}", lineage.epoch));
        for index in self.process_of(index) {
            self.stop(index, false);
            let node = &mut self.nodes[index];
            if node.lineage.epoch < lineage.since {
                self.coverage.count("disks set aside");
                node.disk = FakeDisk::default();
            }
            node.lineage = lineage;
            self.start_at(self.now_us(), index);
        }
    }

    /// The primary at `index` has that `commit`.
    pub(super) fn follow_commits(&mut self, index: Index, commit: EpochTag) {
        let before = self.nodes[index].lineage;
        let lineage = before.after_commit(commit).expect("a primary has taken a rival history's commit");
        if lineage == before {
            return;
        }
        self.set_lineage(index, lineage);
        for near in self.process_of(index).into_iter().filter(|_| lineage.epoch > before.epoch) {
            for far in 0..self.nodes.len() {
                if !self.may_stay_linked(near, far) {
                    self.reset(near, far);
                }
            }
        }
    }

    pub(super) fn may_stay_linked(&self, a: Index, b: Index) -> bool {
        let are_primaries = [a, b].iter().all(|&it| matches!(self.nodes[it].id, NodeId::Primary(_)));
        (are_primaries || self.nodes[a].lineage.is_with(self.nodes[b].lineage))
            && !self.shuts_out(a, b)
            && !self.shuts_out(b, a)
    }

    pub(super) fn process_of(&self, index: Index) -> Vec<Index> {
        (0..self.nodes.len()).filter(|&it| self.nodes[it].process() == self.nodes[index].process()).collect()
    }
}
