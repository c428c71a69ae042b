//! Which relay, or for the top of a tree which executor, a node takes its supply from, and what it has asked that one.
//! Each reports every block, and they are judged as a gateway judges its executors: against each other. In a burst all relays
//! trail the executor's header, so only a long lag behind that counts, and then only as a reason to dial another.

use std::collections::BTreeMap;

use tidewater_policy::failover::{Executors, Peers, Race};
use tidewater_policy::timers::Timers;
use tidewater_types::login::Generation;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{ANSWER_TIMEOUT_US, Edition, ToExecutor};
use tidewater_types::{Height, Micros, NodeId};

use crate::Want;

/// Links that are kept while all is well. The other upstreams are dialled when there is no good spare.
const WARM: usize = 2;
/// A relay that supplies many is later than an idle spare. This much is a quarter of the age that a book may have.
const HARMLESS_US: Micros = 25_000;

pub struct Upstreams {
    group: Executors,
    /// Of the one in use. Each has the edition that it will be cut for, and when it was asked.
    asked: BTreeMap<u64, (Want, Edition, Micros)>,
    next_id: u64,
    /// The block that the stream brings next, while the one in use says that it has it, and since when.
    owed: Option<(Height, Micros)>,
    /// When the one in use last reported a block.
    supplied_us: Option<Micros>,
    published: Race,
    timers: Timers,
    pub moves_total: u64,
}

impl Upstreams {
    pub fn new(nodes: &[NodeId], timers: &Timers) -> Self {
        let peers = Peers::new(nodes.iter().enumerate().map(|(rank, &node)| (node, rank < WARM)), timers);
        Self {
            group: Executors::new(peers, timers.executor_lag_us).tolerating(HARMLESS_US),
            asked: BTreeMap::new(),
            next_id: 0,
            owed: None,
            supplied_us: None,
            published: Race::default(),
            timers: *timers,
            moves_total: 0,
        }
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.group.peers.rank(node).is_some()
    }

    pub fn current(&self) -> Option<NodeId> {
        self.group.current()
    }

    /// The newest block of the one in use.
    pub fn reached(&self) -> Height {
        self.current().map_or(Height(0), |node| self.group.height(node))
    }

    /// For how long no block has been reported.
    pub fn silence_us(&self, now_us: Micros) -> Micros {
        self.supplied_us.map_or(0, |at_us| now_us.saturating_sub(at_us))
    }

    pub fn link_down(&mut self, node: NodeId) {
        self.group.link_down(node);
    }

    /// This process did not run for `gap_us`, so the silence was its own.
    pub fn excuse(&mut self, gap_us: Micros) {
        self.group.excuse(gap_us);
        self.published.excuse(gap_us);
        (self.owed, self.supplied_us) = (None, self.supplied_us.map(|at_us| at_us + gap_us));
    }

    pub fn heard(&mut self, now_us: Micros, node: NodeId, height: Height) {
        self.group.heard(now_us, node, Some(height), 0);
        self.group.peers.set_fit(node, true);
        if self.current() == Some(node) {
            self.supplied_us = Some(now_us);
        }
    }

    /// The one in use does not deliver what it should have.
    pub fn give_up(&mut self, now_us: Micros) {
        let peers = &mut self.group.peers;
        peers
            .current_rank()
            .inspect(|&rank| peers.bar(now_us, rank, "it did not deliver what it was asked for"));
    }

    /// Picks the one to use. Returns the questions that will get no answer.
    pub fn review(
        &mut self,
        now_us: Micros,
        published: Height,
        stream: Option<Height>,
        out: &mut Outbox,
    ) -> Vec<Want> {
        let owed = stream.filter(|&next| next <= self.reached());
        self.owed = owed.map(|next| self.owed.filter(|it| it.0 == next).unwrap_or((next, now_us)));
        if self.owed.take_if(|(_, since_us)| now_us >= *since_us + self.timers.unavailable_us).is_some() {
            self.give_up(now_us);
        }
        let supplied_us = *self.supplied_us.get_or_insert(now_us);
        self.published.heard(now_us, published);
        let wait_us = now_us.saturating_sub(supplied_us).max(self.published.lag_us(now_us, self.reached()));
        let change = self.group.review(now_us, Height(0), wait_us >= self.timers.starved_us, out);
        self.moves_total += u64::from(change.left.is_some());
        let mut lost = Vec::new();
        while let Some(oldest) = self.asked.first_entry()
            && (change.left.is_some() || now_us >= oldest.get().2 + ANSWER_TIMEOUT_US)
        {
            lost.push(oldest.remove().0);
        }
        self.owed.take_if(|_| change.left.is_some());
        lost
    }

    /// Says whether there is one to ask.
    pub fn ask(&mut self, now_us: Micros, want: Want, edition: Edition, out: &mut Outbox) -> bool {
        let Some(node) = self.current() else { return false };
        let (id, (asker, query)) = (self.next_id, want.query());
        self.next_id += 1;
        self.asked.insert(id, (want, edition, now_us));
        out.send(
            node,
            ToExecutor::Query { id, asker, generation: Generation::ENDLESS, connection: 0, query },
        );
        true
    }

    pub fn take_question(&mut self, id: u64) -> Option<(Want, Edition)> {
        self.asked.remove(&id).map(|(want, edition, _)| (want, edition))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::RelayId;

    use super::*;

    const FAR: NodeId = NodeId::Relay(RelayId(2));

    /// A block is published every 25 ms. Two near relays fall behind at half that speed, until they are `late_ms` late.
    /// A far one keeps up.
    fn behind_by(late_ms: u64) -> Upstreams {
        let [first, second] = [0, 1].map(|number| NodeId::Relay(RelayId(number)));
        let mut upstreams = Upstreams::new(&[first, second, FAR], &Timers::new(2_000, 24_000));
        for ms in (25..3_000_u64).step_by(5) {
            let near_ms = ms - late_ms.min(ms.saturating_sub(1_000) / 2);
            for (node, at_ms) in [(first, near_ms), (second, near_ms), (FAR, ms)] {
                upstreams.heard(1_000 * ms, node, Height(at_ms / 25));
            }
            upstreams.review(1_000 * ms, Height(ms / 25), None, &mut Outbox::default());
        }
        upstreams
    }

    #[test]
    fn a_bursts_delay_of_both_near_relays_sends_nobody_to_the_far_one() {
        let upstreams = behind_by(200);
        assert_eq!((upstreams.moves_total, upstreams.contains(FAR)), (0, false));
    }

    #[test]
    fn a_relay_is_left_only_for_a_lag_that_a_subscriber_would_notice() {
        for (late_ms, is_left) in [(20, false), (50, true)] {
            let relays = [0, 1].map(|number| NodeId::Relay(RelayId(number)));
            let mut upstreams = Upstreams::new(&relays, &Timers::new(2_000, 24_000));
            for ms in (100..20_000_u64).step_by(5) {
                for node in relays {
                    let at_ms = ms - if upstreams.current() == Some(node) { late_ms } else { 0 };
                    upstreams.heard(1_000 * ms, node, Height(at_ms / 25));
                }
                upstreams.review(1_000 * ms, Height(ms / 25), None, &mut Outbox::default());
            }
            assert_eq!(
                upstreams.moves_total > 0,
                is_left,
                "{} moves for {late_ms} ms",
                upstreams.moves_total
            );
        }
    }

    #[test]
    fn relays_that_fall_far_behind_together_are_left_although_neither_is_silent() {
        assert_eq!(behind_by(600).current(), Some(FAR));
    }
}
