//! Slows the venue's pace while links are too narrow for it.
//!
//! Anchors, votes and small batches cost about the same whatever they hold, and at the usual pace the leader alone sends about
//! 30 Mbit/s. So a primary whose links to a quorum are [overrun](SendQueue::overrun_us) slows down at once. It then keeps to the pace
//! at which they have a short queue, which is the usual one once they are wide again. A delay alone never begins this, since a longer
//! route or a busy host gives one too.
//!
//! Every primary keeps to the slower of its own pace and the leader's, and workers keep to the leader's (`journal/overload.md`).

#[cfg(test)]
mod tests;

use tidewater_types::machine::Outbox;
use tidewater_types::peer::ToPrimary;
use tidewater_types::seal::Rules;
use tidewater_types::send_queue::{SendQueue, ack_delay_us};
use tidewater_types::venue::Layout;
use tidewater_types::{Micros, NodeId, QUORUM, REPLICAS, ReplicaId};

/// The pace once links have been overrun, and the slowest. A follower's vertices come that often anyway.
const FIRST_US: f64 = 16_000.0;
const SLOWEST_US: f64 = 24_000.0;
/// The queue to aim for. With none the pace halves in each such time, and with twice that it doubles.
const TARGET_US: f64 = 5_000.0;
const HALVING_US: f64 = 400_000.0;
/// A delay that lasts about this long, and that no slower pace could shorten, is not of this primary's making.
const LASTING_US: f64 = 1_000_000.0;
/// Links' other figures are means over about this time.
const MEAN_US: f64 = 250_000.0;
/// A link with this much queue may soon drop packets, and counts as full for the second time.
const FULL_US: Micros = 10_000;
const FULL_FOR_US: Micros = 300_000;
/// How long a full link holds a peer's messages up, when it drops a packet and then its repeat.
const LUMPS_US: Micros = 120_000;
/// A leader that has been deposed may take this long to say that its links were overrun.
const DEPOSED_US: Micros = 1_000_000;

/// What the rest of the primary goes by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Narrowness {
    /// The pace to keep, or 0 for the usual one.
    pub pace_us: Micros,
    /// The leader's. A replica whose own links alone are narrow must not tell its gateways that any other would be as slow.
    pub venues_us: Micros,
    /// How much longer a peer may be silent.
    pub lumps_us: Micros,
    /// This replica leads, and its links are no wider than the last leader's. So a third leader would most likely do no better.
    pub is_shared: bool,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    route_us: Micros,
    /// The delay that its link has with no queue of this primary's.
    usual_delay_us: f64,
    /// The packets that it has lately been sent, and their total.
    recent_packets: f64,
    sent_packets: u32,
    /// The pace that it has told.
    pace_us: Micros,
}

impl Peer {
    /// Returns by how much its link's delay exceeds the usual one.
    fn follow(&mut self, span_us: f64, link: SendQueue, could_be_own: bool) -> Micros {
        let sent =
            link.sent_packets.wrapping_sub(std::mem::replace(&mut self.sent_packets, link.sent_packets));
        self.recent_packets = self.recent_packets * (-span_us / MEAN_US).exp() + f64::from(sent);
        let excess_us = link.delay_us as f64 - self.usual_delay_us;
        if excess_us < 0.0 || !could_be_own {
            self.usual_delay_us +=
                excess_us * (span_us / if excess_us < 0.0 { MEAN_US } else { LASTING_US }).min(1.0);
        }
        excess_us as Micros
    }
}

pub struct Pace {
    me: ReplicaId,
    usual_us: f64,
    /// This primary's own place stays empty.
    peers: [Peer; REPLICAS],
    /// What its own links allow, or 0, and the same as all have been told.
    own_us: f64,
    told_us: Micros,
    /// For how long that has been the slowest, with no link overrun.
    slowest_us: f64,
    watched_us: Micros,
    /// Until then, links still deliver what was sent before they were last overrun.
    settled_us: Micros,
    full_until_us: Micros,
    leader: Option<ReplicaId>,
    /// While this replica leads: the leader before, and until when its pace counts.
    predecessor: Option<(ReplicaId, Micros)>,
    is_inherited: bool,
}

impl Pace {
    pub fn new(me: ReplicaId, layout: &Layout) -> Self {
        let peer =
            |peer| Peer { route_us: layout.round_trip_us(me, ReplicaId(peer as u8)), ..Peer::default() };
        Self {
            me,
            usual_us: layout.pace_us as f64,
            peers: std::array::from_fn(peer),
            own_us: 0.0,
            told_us: 0,
            slowest_us: 0.0,
            watched_us: 0,
            settled_us: 0,
            full_until_us: 0,
            leader: None,
            predecessor: None,
            is_inherited: false,
        }
    }

    pub fn hear(&mut self, replica: ReplicaId, pace_us: Micros) {
        self.peers[replica.index()].pace_us = pace_us.min(SLOWEST_US as Micros);
    }

    pub fn note_link(&mut self, replica: ReplicaId, out: &mut Outbox) {
        self.hear(replica, 0);
        if self.told_us > 0 {
            out.send(NodeId::Primary(replica), ToPrimary::Pace(self.told_us));
        }
    }

    /// Call it with each heartbeat. `rules` are those that every node is known to have.
    pub fn watch(&mut self, now_us: Micros, leader: ReplicaId, rules: Rules, out: &mut Outbox) -> Narrowness {
        let span_us = (now_us - std::mem::replace(&mut self.watched_us, now_us)) as f64;
        let links = by_peer(|peer| out.queues().urgent(NodeId::Primary(ReplicaId(peer as u8))));
        let is_slowest = self.own_us >= SLOWEST_US && now_us >= self.settled_us;
        self.slowest_us = if is_slowest { self.slowest_us + span_us } else { 0.0 };
        if self.slowest_us > LASTING_US {
            self.peers
                .iter_mut()
                .zip(links)
                .for_each(|(peer, link)| peer.usual_delay_us = link.delay_us as f64);
        }
        let could_be_own = self.own_us > 0.0;
        let queues_us = by_peer(|peer| self.peers[peer].follow(span_us, links[peer], could_be_own));
        let doublings =
            (of_quorum(queues_us) as f64 / TARGET_US - 1.0).min(1.0) * span_us.min(HALVING_US) / HALVING_US;
        self.own_us *= doublings.exp2();
        let took_us = of_quorum(by_peer(|peer| links[peer].overrun_us(self.peers[peer].route_us)));
        if took_us > 0 && now_us >= self.settled_us && rules >= Rules::V7 {
            (self.own_us, self.settled_us) = (FIRST_US.max(2.0 * self.own_us), now_us + took_us);
        }
        self.inherit(now_us, leader);
        self.own_us = Some(self.own_us.min(SLOWEST_US)).filter(|&us| us > self.usual_us).unwrap_or(0.0);
        self.is_inherited &= self.own_us > 0.0 && leader == self.me;
        if (self.own_us as Micros).abs_diff(self.told_us) > self.told_us / 8 {
            self.told_us = self.own_us as Micros;
            let others = ReplicaId::all().filter(|&replica| replica != self.me).map(NodeId::Primary);
            out.multicast(others, ToPrimary::Pace(self.told_us));
        }

        // The first packets are dropped before the leader can say so. A quiet link's acknowledgements are late with no queue.
        let queues_us = by_peer(|peer| {
            queues_us[peer].saturating_sub(ack_delay_us(MEAN_US / self.peers[peer].recent_packets))
        });
        if of_quorum(queues_us).max(queues_us[leader.index()]) > FULL_US {
            self.full_until_us = now_us + FULL_FOR_US;
        }
        let venues_us = if leader == self.me { self.told_us } else { self.peers[leader.index()].pace_us };
        let pace_us = self.told_us.max(venues_us);
        let lumps_us = if pace_us > 0 || now_us < self.full_until_us { LUMPS_US } else { 0 };
        Narrowness { pace_us, venues_us, lumps_us, is_shared: self.is_inherited }
    }

    /// A successor's links are most likely no wider than the last leader's.
    fn inherit(&mut self, now_us: Micros, leader: ReplicaId) {
        if let Some(last) = self.leader.replace(leader).filter(|&last| last != leader) {
            self.predecessor = (leader == self.me).then_some((last, now_us + DEPOSED_US));
        }
        self.predecessor.take_if(|(_, until_us)| now_us > *until_us);
        if let Some((last, _)) = self.predecessor.take_if(|(last, _)| self.peers[last.index()].pace_us > 0) {
            (self.own_us, self.is_inherited) =
                (self.own_us.max(self.peers[last.index()].pace_us as f64), true);
        }
    }
}

fn by_peer<T>(of: impl FnMut(usize) -> T) -> [T; REPLICAS] {
    std::array::from_fn(of)
}

/// What more links reach than a quorum can do without.
fn of_quorum(mut all_us: [Micros; REPLICAS]) -> Micros {
    *all_us.select_nth_unstable(QUORUM - 1).1
}
