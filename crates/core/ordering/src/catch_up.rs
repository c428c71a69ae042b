//! Fetching the anchors that a primary has missed, and serving them to others.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_types::dag::{Anchor, Term};
use tidewater_types::machine::{Halt, Outbox};
use tidewater_types::peer::ToPrimary;
use tidewater_types::{Micros, NodeId, ReplicaId};

use crate::chain::Chain;
use crate::view::View;

/// While the venue trades, an answer must not hold up a vote.
const ANSWER_BYTES: usize = 512 << 10;
/// While it does not, it may be waiting for the asker's vote, and each answer costs a round trip.
const STOPPED_ANSWER_BYTES: usize = 8 << 20;
const MOST_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub struct CatchUp {
    /// The leader has sent an anchor that does not follow on from this replica's chain.
    gap: bool,
    asked: Option<(ReplicaId, Micros)>,
    /// How often that replica has been asked again without answering.
    repeats: u32,
    /// The oldest anchor of each replica that could not supply those before it, when too few snapshots covered them.
    bases: BTreeMap<ReplicaId, u64>,
}

impl CatchUp {
    /// Takes an anchor from the current leader's vertex.
    pub fn offer(&mut self, chain: &mut Chain, anchor: Arc<Anchor>) -> Result<(), Halt> {
        self.gap = !chain.offer(anchor)?;
        Ok(())
    }

    pub fn note_term(&mut self) {
        *self = Self::default();
    }

    /// A request on a link that has changed will get no answer.
    pub fn note_link(&mut self, replica: ReplicaId) {
        self.asked.take_if(|(source, _)| *source == replica);
        self.bases.remove(&replica);
    }

    /// The anchor that a snapshot must cover, for this replica to go on from one of those. Else 0.
    pub fn awaited(&self, chain: &Chain) -> u64 {
        self.bases.values().copied().filter(|&base| base > chain.matched()).min().unwrap_or(0)
    }

    /// Asks the leader for what is missing or, if it is out of reach or lacks that too, whoever is furthest ahead.
    pub fn ask(&mut self, now_us: Micros, view: &View, skippable: u64, out: &mut Outbox) {
        let patience_us = 4 * view.timers.silence_us;
        if self.asked.is_some_and(|(_, asked_us)| now_us < asked_us + patience_us) {
            return;
        }
        let (term, after) = (view.chain.term(), view.chain.matched());
        let is_of_use = |replica| self.bases.get(&replica).is_none_or(|&base| base <= after.max(skippable));
        let peers = view.peers.heard(now_us).filter(|it| it.term == term && is_of_use(it.author));
        let source = match peers.clone().find(|it| it.author == term.leader) {
            Some(leader) => {
                let leading = leader.vote.term == term && leader.incarnation == term.incarnation;
                (self.gap || leader.gossip.committed > after || (leading && leader.vote.index > after))
                    .then_some(term.leader)
            }
            None => peers
                .filter(|it| it.gossip.committed > after)
                .max_by_key(|it| it.gossip.committed)
                .map(|it| it.author),
        };
        let Some(source) = source else { return };
        // On a slow link the answer is still on its way, and each copy would queue behind it.
        self.repeats = match self.asked.filter(|(asked, _)| *asked == source) {
            Some((_, asked_us)) if now_us < asked_us + (patience_us << self.repeats) => return,
            Some(_) => MOST_DOUBLINGS.min(self.repeats + 1),
            None => 0,
        };
        self.asked = Some((source, now_us));
        out.send(NodeId::Primary(source), ToPrimary::NeedAnchors { after });
    }

    /// Takes an answer from a replica that keeps the `committed` anchors. It starts with the one asked after,
    /// or else with the first of those. The chain starts again from there only if that is `skippable`, or it is empty.
    pub fn receive(
        &mut self,
        chain: &mut Chain,
        (source, term): (ReplicaId, Term),
        committed: RangeInclusive<u64>,
        skippable: u64,
        anchors: Vec<Arc<Anchor>>,
    ) -> Result<(), Halt> {
        if term != chain.term() {
            return Ok(());
        }
        (self.gap, self.asked) = (false, None);
        for anchor in anchors {
            if !chain.offer(anchor.clone())? {
                // A new term may have dropped what led up to the request. Skipping would then give up
                // batches that no snapshot covers.
                if anchor.id.index != *committed.start() {
                    break;
                }
                // The sender may have lost what came before, while others still have it.
                if anchor.id.index > skippable && chain.accepted().id.index > 0 {
                    self.bases.insert(source, anchor.id.index);
                    break;
                }
                chain.restart_from(anchor);
            }
        }
        chain.commit(chain.matched().min(*committed.end()));
        Ok(())
    }
}

/// A new leader sends the last one's final anchors to those that missed them, which saves them asking.
pub fn offer_the_tail(now_us: Micros, view: &View, out: &mut Outbox) {
    let (base, tip) = (view.chain.base().id, view.chain.tip().id);
    for peer in view.peers.active(now_us).filter(|it| it.vote < tip && it.gossip.committed >= base.index) {
        out.send(
            NodeId::Primary(peer.author),
            answer(&view.chain, true, true, peer.gossip.committed..=tip.index),
        );
    }
}

/// Answers a request. Uncommitted anchors go only from a leader, or to a candidate: those get the `whole` chain.
pub fn answer(chain: &Chain, whole: bool, trading: bool, asked: RangeInclusive<u64>) -> ToPrimary {
    let (after, last) = asked.into_inner();
    let committed = chain.committed().id.index;
    let last = if whole { last } else { last.min(committed) };
    let mut bytes = if trading { ANSWER_BYTES } else { STOPPED_ANSWER_BYTES };
    let mut anchors = Vec::new();
    let offered = chain.from(after.max(chain.base().id.index)).take_while(|it| it.id.index <= last);
    for anchor in offered {
        anchors.push(anchor.clone());
        bytes = bytes.saturating_sub(borsh::object_length(anchor).expect("an anchor fits in memory"));
        if bytes == 0 && anchors.len() > 1 {
            break;
        }
    }
    ToPrimary::Anchors { term: chain.term(), base: chain.base().id.index, committed, anchors }
}

#[cfg(test)]
mod tests;
