//! What real nodes do about releases, and an operator who keeps asking to finalize an upgrade.

use tidewater_ordering::FinalizeError;
use tidewater_types::dag::Replicas;
use tidewater_types::release;
use tidewater_types::seal::Rules;
use tidewater_types::{NodeId, REPLICAS};

use super::{Failure, World, old_releases};
use crate::MS;
use crate::network::{Packet, Session};
use crate::node::{Index, Program};

impl World<'_> {
    pub(super) fn require(&mut self, index: Index, rules: Rules) {
        if rules > self.nodes[index].required {
            self.nodes[index].required = rules;
            for peer in 0..self.nodes.len() {
                if self.shuts_out(index, peer) {
                    self.reset(index, peer);
                }
            }
        }
    }

    pub(super) fn shuts_out(&self, index: Index, peer: Index) -> bool {
        self.nodes[index].required > self.nodes[peer].release.newest_rules()
    }

    /// Whether their releases let `a`, which dials, link to `b`. One that is shut out may stop.
    pub(super) fn compare_releases(&mut self, a: Index, b: Index) -> bool {
        let Some((new, old)) = [(a, b), (b, a)].into_iter().find(|&(new, old)| self.shuts_out(new, old))
        else {
            return true;
        };
        if release::stops_at_the_word_of(self.nodes[old].id, self.nodes[new].id, old == a) {
            self.replace_old_release(old);
        }
        false
    }

    /// An old release would close a link that brought it anything new. Once the upgrade is final, it is shut out anyway.
    pub(super) fn check_is_readable(
        &mut self,
        from: Index,
        to: Index,
        session: Session,
        packet: &Packet,
    ) -> Result<(), Failure> {
        match packet {
            Packet::Message(message)
                if self.network.path(to, from).session == Some(session)
                    && !self.is_finalized
                    && !old_releases::can_read(self.nodes[to].release, message) =>
            {
                let (from, to) = (self.nodes[from].id, self.nodes[to].id);
                Err(format!(
                    "{to} runs an old release, and cannot read what {from} sent: {:.300}",
                    format!("{message:?}")
                ))
            }
            _ => Ok(()),
        }
    }

    /// Whether the node was right to stop with these words, as an old release. The operator then does as it says.
    pub(super) fn replace_if_too_old(&mut self, index: Index, words: &str) -> bool {
        let is_too_old =
            self.is_finalized && !self.nodes[index].runs_next() && words.contains("program is too old");
        if is_too_old {
            self.outbox.0.clear();
            self.replace_old_release(index);
        }
        is_too_old
    }

    fn replace_old_release(&mut self, index: Index) {
        let id = self.nodes[index].id;
        self.note(format_args!("{id} is too old, and is given the next release"));
        self.coverage.count("old releases refused");
        for index in self.process_of(index) {
            self.stop(index, false);
            self.nodes[index].has_next = true;
            self.start_at(self.now_us() + 20 * MS, index);
        }
    }

    /// Asks every primary that runs for the next step to the newest rules, and gives the answer of the newest leader.
    pub fn finalize(&mut self, without: Replicas) -> Result<(), FinalizeError> {
        let (now_us, mut answer) = (self.now_us(), Err(FinalizeError::NotLeading));
        for node in self.nodes[..REPLICAS].iter_mut().filter(|it| it.paused_until_us <= now_us) {
            let now = node.now(now_us);
            release::play(node.release);
            if let Some(Program::Primary(primary)) = &mut node.program {
                let its = self.scenario.origin.steps().try_for_each(|rules| {
                    primary.finalize(now.mono_us, rules, without)?;
                    self.is_finalized |= rules > self.scenario.origin.release.newest_rules();
                    Ok(())
                });
                answer = if node.id == NodeId::Primary(self.witness.proposing.leader) { its } else { answer };
            }
        }
        answer
    }

    /// This operator looks at no gateway or follower, and goes ahead without whatever is down.
    pub(super) fn keep_finalizing(&mut self) {
        if self.now_us() >= self.finalize_at_us {
            self.finalize_at_us = self.now_us() + self.scenario.beat_us() / 4;
            let down = self.nodes.iter().filter(|it| it.program.is_none() && !it.is_unlisted);
            if self.finalize(down.filter_map(|it| Some(it.id.replica()?.index())).collect()).is_err() {
                self.coverage.count("finalizes refused");
            }
        }
    }
}
