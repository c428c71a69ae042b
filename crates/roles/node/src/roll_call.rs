//! Asks whether the venue can do without the log of a primary or a worker that cannot read it.
//!
//! It can while the same node of four other replicas is ready. A node that has given up a file is not ready again until
//! it has caught up. So however many disks fail, at most three of the seven logs lack anything at once.
//!
//! Nobody is ready while the venue waits to start, perhaps for this very node. Five others whose logs are whole will then
//! do, which leaves the two bad disks that a cold start allows. So will four, if only one more was in reach in all the time
//! that the node asked: a start by those six also has two bad disks at most.
//!
//! Once all but a few are struck out, three of those can readmit the node, and are enough. Only primaries know of that, so a
//! worker asks its own as well. One says so by giving both answers, which a release that knows nothing of this can read.
//!
//! A node that finds the venue in a later epoch needs no answer. Its next start sets the log aside, unread.

use std::collections::BTreeSet;

use tidewater_net::{Event, Net, News, mono_us};
use tidewater_types::machine::{Outbox, Status, WRONG_CLOCKS};
use tidewater_types::peer::Message;
use tidewater_types::{Micros, NodeId, QUORUM, ReplicaId};

use crate::epochs::Epochs;

/// After this the node exits, and its next start reads the log again.
const PATIENCE_US: Micros = 3_000_000;

struct RollCall {
    peers: Vec<NodeId>,
    /// A worker's.
    primary: Option<NodeId>,
    ready: BTreeSet<NodeId>,
    whole: BTreeSet<NodeId>,
    /// The peers that have been in reach at any time.
    met: BTreeSet<NodeId>,
}

impl RollCall {
    /// Dials the peers that `node` dials when it runs.
    fn begin(node: NodeId, out: &mut Outbox) -> Self {
        let like = |replica| match node {
            NodeId::Primary(_) => Some(NodeId::Primary(replica)),
            NodeId::Worker(_, shard) => Some(NodeId::Worker(replica, shard)),
            _ => None,
        };
        let peers: Vec<_> = ReplicaId::all().filter_map(like).filter(|&peer| peer != node).collect();
        let primary = node.replica().map(NodeId::Primary).filter(|_| matches!(node, NodeId::Worker(..)));
        peers.iter().filter(|&&peer| peer < node).chain(&primary).for_each(|&peer| out.dial(peer));
        Self { peers, primary, ready: BTreeSet::new(), whole: BTreeSet::new(), met: BTreeSet::new() }
    }

    fn handle(&mut self, event: Event, out: &mut Outbox) {
        if let Event::Link { peer, up: true } = event
            && self.peers.contains(&peer)
        {
            self.met.insert(peer);
        }
        let is_asked = |peer| self.peers.contains(&peer) || self.primary == Some(peer);
        match event {
            Event::Link { peer, up: true } if is_asked(peer) => out.send(peer, Message::AskReady),
            Event::Link { peer, up: false } => _ = (self.ready.remove(&peer), self.whole.remove(&peer)),
            Event::Message(peer, Message::Ready) if is_asked(peer) => _ = self.ready.insert(peer),
            Event::Message(peer, Message::LogIsWhole) if is_asked(peer) => _ = self.whole.insert(peer),
            _ => {}
        }
    }

    fn has_a_quorum(&self) -> bool {
        let count = |test: &dyn Fn(&NodeId) -> bool| self.peers.iter().filter(|it| test(it)).count();
        let readmits = |it: &NodeId| self.ready.contains(it) && self.whole.contains(it);
        let sound = count(&|it| self.ready.contains(it) || self.whole.contains(it));
        let of_the_few = if self.primary.as_ref().is_some_and(readmits) { sound } else { count(&readmits) };
        count(&|it| self.ready.contains(it)) >= QUORUM || sound > QUORUM || of_the_few + 1 >= QUORUM
    }

    /// The answer once all that are in reach have had their time.
    fn settles(&self) -> bool {
        let sound = self.met.iter().filter(|it| self.ready.contains(it) || self.whole.contains(it));
        self.has_a_quorum() || sound.count() >= QUORUM && self.met.len() + 1 == self.peers.len()
    }
}

/// The node must not run on `net` afterwards.
pub(crate) fn finds_a_quorum(node: NodeId, epochs: &mut Epochs, net: &mut Net) -> bool {
    let (deadline_us, mut out) = (mono_us() + PATIENCE_US, Outbox::default());
    let mut call = RollCall::begin(node, &mut out);
    while !call.has_a_quorum() && mono_us() < deadline_us {
        net.execute(&mut out);
        let Ok(events) = net.wait(deadline_us) else { return false };
        events.for_each(|event| call.handle(event, &mut out));
        for news in net.take_news() {
            if let News::Lineage(peer, theirs) = news
                && epochs.hear(peer, theirs).is_err()
            {
                return false;
            }
        }
    }
    call.settles()
}

/// Wrong clocks say nothing of a log, and a primary speaks of them only when it waits for nothing else.
pub(crate) fn answer(asker: NodeId, status: &Status, out: &mut Outbox) {
    let set = |name| status.metrics.iter().filter(move |it| it.name == name && it.value == 1.0);
    let mut struck = set("struck").flat_map(|it| &it.labels);
    let is_struck = struck.any(|(_, replica)| asker.replica().is_some_and(|own| own.to_string() == *replica));
    if !is_struck && set("readmits_with_three").chain(set("caught_up")).count() == 2 {
        out.send(asker, Message::Ready);
        out.send(asker, Message::LogIsWhole);
    } else if status.waiting_for.as_ref().is_none_or(|it| it.starts_with(WRONG_CLOCKS)) {
        out.send(asker, Message::Ready);
    } else if set("log_whole").count() == 1 {
        out.send(asker, Message::LogIsWhole);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::Shard;
    use tidewater_types::machine::Command;

    use super::*;

    fn worker(replica: u8, shard: u8) -> NodeId {
        NodeId::Worker(ReplicaId(replica), Shard(shard))
    }

    /// Links `peer`, which answers what it is asked.
    fn meet(call: &mut RollCall, peer: NodeId, waiting_for: Option<&str>) {
        let status = Status { waiting_for: waiting_for.map(str::to_owned), ..Status::default() };
        meet_with(call, peer, &status);
    }

    fn meet_with(call: &mut RollCall, peer: NodeId, status: &Status) {
        let (mut asked, mut answered) = (Outbox::default(), Outbox::default());
        call.handle(Event::Link { peer, up: true }, &mut asked);
        asked.0.iter().for_each(|_| answer(worker(0, 0), status, &mut answered));
        for command in answered.0 {
            let Command::Send(_, message) = command else { panic!("{command:?}") };
            call.handle(Event::Message(peer, message), &mut asked);
        }
    }

    #[test]
    fn only_four_ready_workers_of_its_shard_spare_a_workers_log() {
        let mut call = RollCall::begin(worker(0, 0), &mut Outbox::default());
        for peer in [1, 2, 3, 3].map(|replica| worker(replica, 0)) {
            meet(&mut call, peer, None);
        }
        meet(&mut call, worker(4, 0), Some("5 committed batches to fetch"));
        meet(&mut call, worker(5, 1), None);
        meet(&mut call, NodeId::Primary(ReplicaId(0)), None);
        assert!(!call.has_a_quorum());
        meet(&mut call, worker(6, 0), None);
        assert!(call.has_a_quorum());
        call.handle(Event::Link { peer: worker(1, 0), up: false }, &mut Outbox::default());
        assert!(!call.has_a_quorum());
    }

    fn primary(replica: u8) -> NodeId {
        NodeId::Primary(ReplicaId(replica))
    }

    #[test]
    fn wrong_clocks_keep_no_primary_from_answering() {
        let mut call = RollCall::begin(primary(0), &mut Outbox::default());
        for replica in 1..=4 {
            meet(&mut call, primary(replica), Some(&format!("{WRONG_CLOCKS}: the venue's is 20 s behind")));
        }
        assert!(call.has_a_quorum());
    }

    /// The sixth may be down, wiped, or have a bad sector too.
    #[test]
    fn a_bad_sector_is_given_up_when_five_with_whole_logs_wait_for_it() {
        let mut call = RollCall::begin(primary(0), &mut Outbox::default());
        for (replica, is_whole) in [(1, true), (2, true), (3, false), (4, true), (5, true), (6, true)] {
            assert!(!call.has_a_quorum());
            let mut status = Status { waiting_for: Some("the seventh replica".into()), ..Status::default() };
            status.add("log_whole", &[], is_whole.into());
            meet_with(&mut call, primary(replica), &status);
        }
        assert!(call.has_a_quorum());
        call.handle(Event::Link { peer: primary(1), up: false }, &mut Outbox::default());
        assert!(!call.has_a_quorum());
    }

    #[test]
    fn a_bad_sector_is_given_up_beside_one_empty_disk_if_the_seventh_is_away() {
        for (whole, empty, is_spared) in [(4, 1, true), (4, 0, false), (4, 2, false), (3, 2, false)] {
            let mut call = RollCall::begin(primary(0), &mut Outbox::default());
            for replica in 1..=whole + empty {
                let mut status = Status { waiting_for: Some("a leader".into()), ..Status::default() };
                status.add("log_whole", &[], (replica <= whole).into());
                meet_with(&mut call, primary(replica), &status);
            }
            // One that cannot read its own log comes and goes.
            call.handle(Event::Link { peer: primary(6), up: false }, &mut Outbox::default());
            assert_eq!((call.has_a_quorum(), call.settles()), (false, is_spared), "{whole} and {empty}");
        }
    }

    #[test]
    fn three_of_the_last_four_spare_the_logs_of_the_fourth_and_not_of_one_that_is_struck() {
        let waiting = || Status { waiting_for: Some("a leader".into()), ..Status::default() };
        for (is_few, struck, is_spared) in [(true, 6, true), (true, 0, false), (false, 6, false)] {
            let (mut of_primary, mut of_worker) = (waiting(), waiting());
            of_worker.add("log_whole", &[], 1.0);
            for (name, value) in [("log_whole", true), ("caught_up", true), ("readmits_with_three", is_few)] {
                of_primary.add(name, &[], value.into());
            }
            of_primary.add("struck", &[("replica", &struck.to_string())], 1.0);
            let mut calls = [primary(0), worker(0, 0)].map(|it| RollCall::begin(it, &mut Outbox::default()));
            meet_with(&mut calls[1], primary(0), &of_primary);
            for replica in 1..=3 {
                assert_eq!(calls.each_ref().map(RollCall::has_a_quorum), [false; 2]);
                meet_with(&mut calls[0], primary(replica), &of_primary);
                meet_with(&mut calls[1], worker(replica, 0), &of_worker);
            }
            assert_eq!(calls.each_ref().map(RollCall::has_a_quorum), [is_spared; 2]);
        }
    }
}
