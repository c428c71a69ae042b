//! What real nodes do about epochs: they link only within one, and start afresh when they hear of a newer.

use tidewater_store::FakeDisk;
use tidewater_types::epoch::{EpochTag, Lineage, Stake};
use tidewater_types::{NodeId, UnixMillis};

use super::World;
use crate::node::{Index, Program};

impl World<'_> {
    /// Two nodes greet each other. Returns whether they may link.
    pub(super) fn greet(&mut self, a: Index, b: Index) -> bool {
        if !self.compare_releases(a, b) {
            return false;
        }
        let [first, second] = [a, b].map(|index| (self.nodes[index].id, self.greeting(index)));
        for (index, (id, Lineage { is_live, .. }), (peer, theirs)) in [(a, first, second), (b, second, first)]
        {
            let (mine, now) = (self.nodes[index].lineage, self.nodes[index].now(self.now_us()));
            let committed = match &self.nodes[index].program {
                Some(Program::Primary(primary)) => primary.committed_time(),
                _ => 0,
            };
            let stake = Stake::new(Lineage { is_live, ..mine }, committed, now.wall_ms);
            let lineage =
                mine.after_hearing(id, peer, self.nodes[index].greetings.weigh(id, peer, theirs, stake));
            if let (Some(Program::Primary(primary)), NodeId::Primary(_)) = (&self.nodes[index].program, peer)
                && mine.has_voted_for(primary.voted_epoch(), theirs)
            {
                self.follow_commits(index, theirs.epoch_tag(), theirs.began);
            } else if lineage.epoch > mine.epoch {
                self.start_afresh(index, lineage);
            } else if !matches!(id, NodeId::Executor(_)) {
                self.nodes[index].lineage.tag = lineage.tag;
                self.nodes[index].lineage.began = lineage.began;
                self.nodes[index].lineage.begun |= lineage.begun && id.replica().is_none();
                if let (Some(Program::Primary(primary)), NodeId::Primary(peer)) =
                    (&mut self.nodes[index].program, peer)
                {
                    primary.note_greeting(now, mine, peer, theirs);
                }
            }
        }
        first.1.is_with(second.1)
    }

    fn greeting(&self, index: Index) -> Lineage {
        let process = &self.nodes[self.index(self.nodes[index].process())];
        let (node, now_us) = (&self.nodes[index], process.now(self.now_us()).mono_us);
        match &process.program {
            Some(Program::Primary(it)) => {
                let visiting = it.visiting().filter(|_| node.id == node.process());
                visiting.unwrap_or(node.lineage.as_greeting(it.is_live(now_us), it.vouches()))
            }
            Some(Program::Relay(it)) => Lineage { is_live: it.is_live(now_us), ..node.lineage },
            _ => node.lineage,
        }
    }

    pub(super) fn start_afresh(&mut self, index: Index, lineage: Lineage) {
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
    pub(super) fn follow_commits(&mut self, index: Index, commit: EpochTag, time: UnixMillis) {
        let before = self.nodes[index].lineage;
        let lineage =
            before.after_commit(commit, time).expect("a primary has taken a rival history's commit");
        if lineage == before {
            return;
        }
        self.process_of(index).into_iter().for_each(|near| self.nodes[near].lineage = lineage);
        if let Some(Program::Primary(primary)) = &mut self.nodes[index].program {
            primary.note_history(lineage.epoch);
        }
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
