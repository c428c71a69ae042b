//! Asks whether the venue can do without the log of a primary or a worker that cannot read it.
//!
//! It can while the same node of four other replicas is ready. A node that has given up a file is not ready again until
//! it has caught up. So however many disks fail, at most three of the seven logs lack anything at once.

use std::collections::BTreeSet;

use tidewater_net::{Event, Net, mono_us};
use tidewater_types::machine::{Outbox, Status};
use tidewater_types::peer::Message;
use tidewater_types::{Micros, NodeId, QUORUM, ReplicaId};

/// After this the node exits, and its next start reads the log again.
const PATIENCE_US: Micros = 3_000_000;

struct RollCall {
    peers: Vec<NodeId>,
    ready: BTreeSet<NodeId>,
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
        peers.iter().filter(|&&peer| peer < node).for_each(|&peer| out.dial(peer));
        Self { peers, ready: BTreeSet::new() }
    }

    fn handle(&mut self, event: Event, out: &mut Outbox) {
        match event {
            Event::Link { peer, up: true } if self.peers.contains(&peer) => out.send(peer, Message::AskReady),
            Event::Link { peer, up: false } => _ = self.ready.remove(&peer),
            Event::Message(peer, Message::Ready) if self.peers.contains(&peer) => _ = self.ready.insert(peer),
            _ => {}
        }
    }

    fn has_a_quorum(&self) -> bool {
        self.ready.len() >= QUORUM
    }
}

/// News of epochs is left unheeded: what a primary should make of it depends on its log.
pub(crate) fn finds_a_quorum(node: NodeId, net: &mut Net) -> bool {
    let (deadline_us, mut out) = (mono_us() + PATIENCE_US, Outbox::default());
    let mut call = RollCall::begin(node, &mut out);
    while !call.has_a_quorum() && mono_us() < deadline_us {
        net.execute(&mut out);
        let Ok(events) = net.wait(deadline_us) else { return false };
        events.for_each(|event| call.handle(event, &mut out));
    }
    call.has_a_quorum()
}

pub(crate) fn answer(asker: NodeId, status: &Status, out: &mut Outbox) {
    if status.waiting_for.is_none() {
        out.send(asker, Message::Ready);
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
        let (mut asked, mut answered) = (Outbox::default(), Outbox::default());
        call.handle(Event::Link { peer, up: true }, &mut asked);
        asked.0.iter().for_each(|_| answer(worker(0, 0), &status, &mut answered));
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
}
