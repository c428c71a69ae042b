//! Links as TCP makes them: two ordered channels each way, which lose messages only when the link is
//! reset. A cut holds messages back. Each end learns of a link's coming and going in its own time.
//!
//! A perfect path carries a message of any size in one piece. One between two sites may instead lose packets, or pass
//! through a node's capped `port`. Its messages are then weighed by their encoding, and go packet by packet.

mod connection;
mod copies;
mod packets;
mod port;
#[cfg(test)]
mod tests;

use std::ops::Range;

use rand::{Rng, SeedableRng};
use tidewater_net::Redundancy;
use tidewater_types::peer::Message;
use tidewater_types::send_queue::SendQueue;
use tidewater_types::{Micros, ReplicaId};

use self::connection::Connection;
pub use self::connection::{Carried, Congestion};
pub use self::packets::{Due, Flow, Step};
use self::port::Port;
use crate::Random;
use crate::node::Index;
use crate::scenario::Scenario;

const LEAST_DELAY_US: Micros = 50;
/// The length that comes before each message.
const FRAME_BYTES: u64 = 4;

/// Numbers the links of the whole run, from 1.
pub type Session = u64;

pub enum Packet {
    /// Only the run of the receiver that was there when the link was made may take it up.
    Up {
        boot: u32,
    },
    Message(Message),
    Down,
}

/// One direction between two nodes, and the link as the sender sees it.
#[derive(Clone, Default)]
pub struct Path {
    pub session: Option<Session>,
    /// The newest link that the sender has taken up. It never goes back to an older one.
    pub newest: Session,
    pub dialling: bool,
    /// An attempt to connect is on the agenda.
    pub connecting: bool,
    pub cut_until_us: Micros,
    /// While nothing arrives, not even what was on its way.
    pub severed_us: Range<Micros>,
    /// An extra delay, and when it ends and lets go of all that it holds.
    pub lag: (Micros, Micros),
    /// While it lags, it delivers only this often, and at this point of each period, as TCP does with a full window.
    pub lumps_us: Option<(Micros, Micros)>,
    delay_us: Micros,
    unsteady: Unsteady,
    /// When the last packet of each channel arrives.
    last_us: [Micros; 2],
    /// The share of packets that it loses, and until when.
    loss: (f64, Micros),
    connections: [Connection; 2],
    queues: [SendQueue; 2],
}

/// An extra delay that is drawn anew every [`UNSTEADY_EVERY_US`].
#[derive(Clone, Copy, Default)]
struct Unsteady {
    most_us: Micros,
    until_us: Micros,
    seed: u64,
}

const UNSTEADY_EVERY_US: Micros = 30_000;

impl Unsteady {
    fn delay_us(self, sent_us: Micros) -> Micros {
        if sent_us >= self.until_us {
            return 0;
        }
        Random::seed_from_u64(self.seed ^ (sent_us / UNSTEADY_EVERY_US)).random_range(0..=self.most_us)
    }
}

impl Path {
    /// When something that leaves at `sent_us` arrives, if nothing is ahead of it.
    fn soonest_us(&self, sent_us: Micros) -> Micros {
        sent_us.max(self.cut_until_us)
            + LEAST_DELAY_US
            + self.delay_us
            + self.lag_us(sent_us)
            + self.unsteady.delay_us(sent_us)
    }

    fn lag_us(&self, sent_us: Micros) -> Micros {
        self.lag.0.min(self.lag.1.saturating_sub(sent_us))
    }

    /// The same, in its channel's order.
    fn travel(&mut self, sent_us: Micros, channel: usize, jitter_us: Micros) -> Micros {
        let arrival_us = self.last_us[channel].max(self.soonest_us(sent_us) + jitter_us);
        self.last_us[channel] = match self.lumps_us.filter(|_| self.lag_us(sent_us) > 0) {
            Some((every_us, phase_us)) => (arrival_us + phase_us).next_multiple_of(every_us) - phase_us,
            None => arrival_us,
        };
        self.last_us[channel]
    }
}

/// What became of a message that a node sent.
pub enum Sent {
    /// Its path is perfect, so it arrives then in one piece.
    Whole(Micros, Message),
    /// It goes in packets, and perhaps its connection needs a [`Step::Send`] for that.
    Queued(Option<Flow>),
    /// More is waiting than a link may hold.
    Overflowed,
}

pub struct Network {
    pub congestion: Congestion,
    /// The share of packets that every path between sites loses, unless it loses more.
    pub usual_loss: f64,
    pub lost_packets: u64,
    /// Some message has gone packet by packet.
    pub may_have_queues: bool,
    /// All that nodes have given their links to other sites, with the copies in datagrams.
    pub written_between_sites_bytes: u64,
    /// What went in datagrams, and the messages that came first that way.
    pub copied_bytes: u64,
    pub messages_by_copies: u64,
    /// The nodes that no datagram reaches or leaves.
    firewalled: Vec<bool>,
    redundancy: Vec<Redundancy<Index>>,
    sites: Vec<ReplicaId>,
    paths: Vec<Path>,
    /// Each node's way out and way in.
    ports: Vec<[Port; 2]>,
    sessions: Session,
    jitter_us: Micros,
    /// For packets alone, so that they change no other draw.
    random: Random,
}

impl Network {
    pub fn new(scenario: &Scenario, sites: Vec<ReplicaId>) -> Self {
        let path =
            |(from, to)| Path { delay_us: scenario.layout.round_trip_us(from, to) / 2, ..Path::default() };
        Self {
            congestion: Congestion::default(),
            usual_loss: 0.0,
            lost_packets: 0,
            may_have_queues: false,
            written_between_sites_bytes: 0,
            copied_bytes: 0,
            messages_by_copies: 0,
            firewalled: vec![false; sites.len()],
            redundancy: vec![Redundancy::default(); sites.len()],
            paths: sites.iter().flat_map(|&from| sites.iter().map(move |&to| (from, to))).map(path).collect(),
            ports: vec![Default::default(); sites.len()],
            sites,
            sessions: 0,
            jitter_us: scenario.jitter_us,
            random: Random::seed_from_u64(!scenario.seed),
        }
    }

    pub fn path(&mut self, from: Index, to: Index) -> &mut Path {
        &mut self.paths[from * self.sites.len() + to]
    }

    /// Loses this share of the packets from one node to another, unless they are at one site.
    pub fn set_loss(&mut self, from: Index, to: Index, share: f64, until_us: Micros) {
        self.path(from, to).loss = (share, until_us);
    }

    /// Delays what a node sends to other sites by up to `most_us`, whatever the load, as a host does that others share.
    pub fn unsteady(&mut self, node: Index, most_us: Micros, until_us: Micros) {
        let unsteady = Unsteady { most_us, until_us, seed: self.random.random() };
        for to in Vec::from_iter((0..self.sites.len()).filter(|&to| self.sites[to] != self.sites[node])) {
            self.path(node, to).unsteady = unsteady;
        }
    }

    /// The same for about a third of these nodes. Returns how many.
    pub fn draw_unsteady(&mut self, nodes: &[Index], most_us: Micros, until_us: Micros) -> usize {
        let drawn = Vec::from_iter(nodes.iter().filter(|_| self.random.random_ratio(1, 3)));
        drawn.iter().for_each(|&&node| self.unsteady(node, most_us, until_us));
        drawn.len()
    }

    fn loss(&mut self, now_us: Micros, from: Index, to: Index) -> f64 {
        let (share, until_us) = self.path(from, to).loss;
        self.usual_loss.max(if now_us < until_us { share } else { 0.0 })
    }

    /// Limits what a node sends to other sites, and what it gets from them.
    pub fn cap(&mut self, node: Index, bytes_per_s: u64, until_us: Micros) {
        self.ports[node].iter_mut().for_each(|port| port.cap(bytes_per_s, until_us));
    }

    /// The bytes of the urgent and the bulk connection, as their sender knows them, since the link was made.
    pub fn carried(&mut self, now_us: Micros, from: Index, to: Index) -> [Carried; 2] {
        let severed_since_us =
            |path: &Path| Some(path.severed_us.start).filter(|_| path.severed_us.contains(&now_us));
        let ways = [severed_since_us(self.path(from, to)), severed_since_us(self.path(to, from))];
        let heard_until_us = ways.into_iter().flatten().fold(now_us, Micros::min);
        self.path(from, to).connections.each_mut().map(|connection| connection.carried(heard_until_us))
    }

    fn is_imperfect(&mut self, now_us: Micros, from: Index, to: Index) -> bool {
        self.sites[from] != self.sites[to]
            && (self.loss(now_us, from, to) > 0.0
                || now_us < self.path(from, to).unsteady.until_us
                || self.ports[from][0].is_capped(now_us)
                || self.ports[to][1].is_capped(now_us))
    }

    /// What the sender's kernel would show of a link. One that carries every message in one piece has no window to show.
    pub fn measure(&mut self, now_us: Micros, from: Index, to: Index) -> Option<[SendQueue; 2]> {
        self.path(from, to).session?;
        if !self.is_imperfect(now_us, from, to)
            && !self.path(from, to).connections.iter().any(Connection::is_busy)
        {
            return None;
        }
        let carried = self.carried(now_us, from, to);
        let Path { queues, connections, .. } = self.path(from, to);
        for ((queue, connection), carried) in queues.iter_mut().zip(connections).zip(carried) {
            queue.measure(now_us, carried.queued_bytes(), carried.acked_bytes, connection.window_bytes());
            queue.time(carried.written_bytes);
            queue.delay_us = connection.delay_us;
            queue.sent_packets = connection.counts.sent_packets;
        }
        Some(*queues)
    }

    /// Gives every connection the window that BBR keeps from a time when the links carried more.
    #[cfg(test)]
    pub fn open_windows(&mut self) {
        self.paths.iter_mut().flat_map(|path| &mut path.connections).for_each(Connection::open_window);
    }

    /// On any one connection.
    #[cfg(test)]
    pub fn most_queued_bytes(&mut self, now_us: Micros) -> u64 {
        let nodes = self.sites.len();
        let carried = (0..nodes * nodes).flat_map(|place| self.carried(now_us, place / nodes, place % nodes));
        carried.map(Carried::queued_bytes).max().unwrap_or(0)
    }

    /// Starts a link, whose packets do not queue behind those of the one before.
    pub fn open(&mut self, a: Index, b: Index) -> Session {
        self.path(a, b).last_us = [0; 2];
        self.path(b, a).last_us = [0; 2];
        self.sessions += 1;
        self.sessions
    }

    /// One end takes a link up, or lets go of the one that it had, which it returns.
    pub fn set_session(&mut self, from: Index, to: Index, session: Option<Session>) -> Option<Session> {
        self.redundancy[from].forget(&to);
        let path = self.path(from, to);
        match session {
            Some(session) => path.connections = [session; 2].map(Connection::new),
            None => path.connections.iter_mut().for_each(Connection::abandon),
        }
        std::mem::replace(&mut path.session, session)
    }

    pub fn round_trip_us(&mut self, a: Index, b: Index) -> Micros {
        2 * (self.path(a, b).delay_us + LEAST_DELAY_US)
    }

    /// Takes a message that leaves at `sent_us`, on a link that is up.
    pub fn send(
        &mut self,
        (now_us, sent_us): (Micros, Micros),
        from: Index,
        to: Index,
        message: Message,
        random: &mut Random,
    ) -> Sent {
        let channel = usize::from(message.is_bulk());
        let flow = Flow { from, to, channel, session: self.path(from, to).connections[channel].session };
        let bytes = FRAME_BYTES + borsh::object_length(&message).expect("a message can be encoded") as u64;
        self.carried(now_us, from, to);
        if !self.connection(flow).admit(bytes) {
            return Sent::Overflowed;
        }
        let is_between_sites = self.sites[from] != self.sites[to];
        self.written_between_sites_bytes += if is_between_sites { bytes } else { 0 };
        if self.is_imperfect(now_us, from, to) || self.connection(flow).is_busy() {
            self.may_have_queues = true;
            return Sent::Queued(self.connection(flow).queue(sent_us, message).then_some(flow));
        }
        let jitter_us = jitter_us(self.jitter_us, random);
        let arrival_us = self.path(from, to).travel(sent_us, channel, jitter_us);
        let acked_us = self.path(to, from).soonest_us(arrival_us);
        let written = self.connection(flow).skip(arrival_us, acked_us);
        if self.may_have_queues {
            // A perfect path counts in its sender's decision, and may get copies too. They bring nothing sooner.
            self.choose_copies(now_us, flow, written);
        }
        Sent::Whole(arrival_us, message)
    }

    /// When word arrives that a link has come up or gone down. No message overtakes the first.
    pub fn signal_us(
        &mut self,
        sent_us: Micros,
        from: Index,
        to: Index,
        is_up: bool,
        random: &mut Random,
    ) -> Micros {
        let jitter_us = jitter_us(self.jitter_us, random);
        let path = self.path(from, to);
        let arrival_us = path.travel(sent_us, 0, jitter_us);
        if is_up {
            path.last_us = [arrival_us; 2];
        }
        arrival_us
    }
}

/// Most packets are quick, and a few are not.
fn jitter_us(most_us: Micros, random: &mut Random) -> Micros {
    let most_us = if random.random_ratio(1, 8) { most_us } else { most_us / 8 };
    random.random_range(0..=most_us)
}
