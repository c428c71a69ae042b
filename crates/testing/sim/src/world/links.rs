//! Making, using and losing links.

use rand::Rng;
use tidewater_types::peer::Message;
use tidewater_types::{Micros, NodeId};

use super::{Event, World};
use crate::network::{Due, Flow, Packet, Sent, Session, Step};
use crate::node::{Index, Node};
use crate::{MS, witness};

const REDIAL_US: std::ops::Range<Micros> = 5 * MS..60 * MS;

impl World<'_> {
    /// Breaks a link, and loses what is on its way. The far end finds out when word reaches it.
    pub fn reset(&mut self, near: Index, far: Index) {
        if let Some(session) = self.network.path(near, far).session {
            self.agenda
                .add(self.now_us(), (near, Event::Packet { from: far, session, packet: Packet::Down }));
            self.transmit(self.now_us(), near, far, session, Packet::Down);
        }
    }

    pub(super) fn dial(&mut self, from: Index, to: Index) {
        self.network.path(from, to).dialling = true;
        self.connect_after(0, from, to);
    }

    pub(super) fn hang_up(&mut self, from: Index, to: Index) {
        self.network.path(from, to).dialling = false;
        self.reset(from, to);
    }

    /// What a dead node had sent still arrives, unless its next run links up first.
    pub(super) fn drop_links(&mut self, index: Index, silently: bool) {
        for peer in 0..self.nodes.len() {
            self.network.path(index, peer).dialling = false;
            let Some(session) = self.network.set_session(index, peer, None) else { continue };
            let timeout_us =
                if silently { self.random.random_range(0..4 * self.scenario.beat_us()) } else { 0 };
            self.transmit(self.now_us() + timeout_us, index, peer, session, Packet::Down);
        }
    }

    fn connect_after(&mut self, wait_us: Micros, from: Index, peer: Index) {
        let path = self.network.path(from, peer);
        if path.dialling && path.session.is_none() && !std::mem::replace(&mut path.connecting, true) {
            self.agenda.add(self.now_us() + wait_us, (from, Event::Connect { peer }));
        }
    }

    pub(super) fn connect(&mut self, from: Index, to: Index) {
        let now_us = self.now_us();
        let path = self.network.path(from, to);
        path.connecting = false;
        if !path.dialling || path.session.is_some() {
            return;
        }
        let cut = now_us < path.cut_until_us.max(self.network.path(to, from).cut_until_us);
        let mut wait_us = self.random.random_range(REDIAL_US);
        if !cut
            && self.nodes[to].program.is_some()
            && now_us >= self.nodes[to].paused_until_us
            && self.greet(from, to)
        {
            let (session, shaken_us) =
                (self.network.open(from, to), now_us + self.network.round_trip_us(from, to));
            self.transmit(shaken_us, from, to, session, Packet::Up { boot: self.nodes[to].boot });
            let up_us =
                self.transmit(shaken_us, to, from, session, Packet::Up { boot: self.nodes[from].boot });
            wait_us += up_us - now_us;
        }
        self.connect_after(wait_us, from, to);
    }

    pub(super) fn send(&mut self, from: Index, to: NodeId, message: Message) {
        if to == witness::ID {
            let has_ended = |node: &Node| Some(node.lineage.epoch) <= self.witness.gone_back;
            let is_discarded = has_ended(&self.nodes[from]) && !self.nodes.iter().all(has_ended);
            if !is_discarded
                && !self.witness.ignores(self.nodes[from].id)
                && let Some(reply) = self.witness.receive(message)
            {
                self.give(from, |machine, now, out| machine.handle_message(now, witness::ID, reply, out));
            }
            return;
        }
        let peer = self.index(to);
        let Some(session) = self.network.path(from, peer).session else { return };
        self.efforts[from].note_sent(&message);
        tracing::trace!(%to, "sends {message:?}");
        if Some(self.nodes[from].lineage.epoch) > self.witness.gone_back {
            self.witness.overhear(self.nodes[from].id, &message, &mut self.coverage);
        }
        let (now_us, at_us) = (self.now_us(), self.now_us().max(self.efforts[from].done_us));
        match self.network.send((now_us, at_us), from, peer, message, &mut self.random) {
            Sent::Whole(arrival_us, message) => {
                let packet = Packet::Message(message);
                self.agenda.add(arrival_us, (peer, Event::Packet { from, session, packet }));
            }
            Sent::Queued(Some(flow)) => self.agenda.add(at_us, (from, Event::Wire(flow, Step::Send))),
            Sent::Queued(None) => {}
            Sent::Overflowed => {
                self.coverage.count("links overflowed");
                self.reset(from, peer);
            }
        }
    }

    /// As `tidewater-net` does at the end of a turn.
    pub(super) fn measure_links(&mut self, from: Index) {
        let (now_us, queues) = (self.now_us(), &mut self.send_queues[from].0);
        queues.clear();
        if self.network.may_have_queues {
            for (to, peer) in self.nodes.iter().enumerate().filter(|(_, it)| it.id.replica().is_some()) {
                queues.extend(self.network.measure(now_us, from, to).map(|both| (peer.id, both)));
            }
        }
    }

    pub(super) fn move_packets(&mut self, flow: Flow, step: Step) {
        let (Flow { from, to, session, .. }, mut due) = (flow, Vec::new());
        self.network.step(self.now_us(), flow, step, &mut due);
        for (at_us, due) in due {
            let event = match due {
                Due::Step(step) => Event::Wire(flow, step),
                Due::Message(message) => Event::Packet { from, session, packet: Packet::Message(message) },
            };
            self.agenda.add(at_us, (to, event));
        }
    }

    fn transmit(
        &mut self,
        sent_us: Micros,
        from: Index,
        to: Index,
        session: Session,
        packet: Packet,
    ) -> Micros {
        let is_up = matches!(packet, Packet::Up { .. });
        let arrival_us = self.network.signal_us(sent_us, from, to, is_up, &mut self.random);
        self.agenda.add(arrival_us, (to, Event::Packet { from, session, packet }));
        arrival_us
    }

    pub(super) fn receive(&mut self, from: Index, to: Index, session: Session, packet: Packet) {
        // An end may have entered another epoch during the handshake.
        let is_welcome = self.may_stay_linked(from, to);
        let (sender, path) = (self.nodes[from].id, self.network.path(to, from));
        let current = path.session == Some(session);
        match packet {
            Packet::Message(message) if current => {
                self.efforts[to].note_received(sender, &message);
                self.give(to, |machine, now, out| machine.handle_message(now, sender, message, out));
            }
            Packet::Down if current => {
                self.set_link(to, from, None);
                let wait_us = self.random.random_range(REDIAL_US) / 4;
                self.connect_after(wait_us, to, from);
            }
            Packet::Up { boot } if boot == self.nodes[to].boot && session > path.newest && is_welcome => {
                path.newest = session;
                if path.session.is_some() {
                    self.set_link(to, from, None);
                }
                self.set_link(to, from, Some(session));
                // It hung up while the link was being made.
                if !self.network.path(to, from).dialling && !self.network.path(from, to).dialling {
                    self.reset(to, from);
                }
            }
            // The other end is told of a link that this one never took up.
            Packet::Up { .. } => {
                let at_us = self.now_us() + self.network.round_trip_us(to, from) + self.scenario.jitter_us;
                self.transmit(at_us, to, from, session, Packet::Down);
            }
            Packet::Message(_) | Packet::Down => {}
        }
    }

    fn set_link(&mut self, index: Index, peer: Index, session: Option<Session>) {
        self.network.set_session(index, peer, session);
        let (peer, up) = (self.nodes[peer].id, session.is_some());
        tracing::debug!(%peer, up, "link");
        self.give(index, |machine, now, out| machine.handle_link(now, peer, up, out));
    }
}
