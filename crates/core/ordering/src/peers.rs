//! The newest vertex of every replica, and what the DAG's edges say of the links between them.

use tidewater_types::batch::{LaneId, Tip};
use tidewater_types::dag::{Cut, Edge, Standing, Term, Vertex};
use tidewater_types::machine::Now;
use tidewater_types::venue::Layout;
use tidewater_types::{Incarnation, Micros, REPLICAS, ReplicaId, UnixMillis};

use crate::quorum::{Ballot, quorum_reaches};
use crate::timing::Timing;

/// A round trip is the shortest seen in this window and the one before, so queues do not inflate it.
const ROUND_TRIP_WINDOW_US: Micros = 200_000;

#[derive(Default)]
struct Peer {
    vertex: Option<Box<Vertex>>,
    received_us: Micros,
    linked: bool,
    /// When the newest of our vertices that it has named was sent.
    heard_us: Option<Micros>,
    round_trips_us: [Option<Micros>; 2],
    window: u64,
}

pub struct Peers {
    me: ReplicaId,
    incarnation: Incarnation,
    timing: Timing,
    peers: [Peer; REPLICAS],
}

impl Peers {
    pub fn new(me: ReplicaId, incarnation: Incarnation, timing: Timing) -> Self {
        Self { me, incarnation, timing, peers: Default::default() }
    }

    /// This replica has taken a new incarnation, which nobody has heard yet.
    pub fn reincarnate(&mut self, incarnation: Incarnation) {
        self.incarnation = incarnation;
        self.peers.iter_mut().for_each(|peer| peer.heard_us = None);
    }

    pub fn set_link(&mut self, replica: ReplicaId, up: bool) {
        let peer = &mut self.peers[replica.index()];
        (peer.linked, peer.heard_us) = (up, None);
    }

    pub fn record(&mut self, now_us: Micros, replica: ReplicaId, vertex: Box<Vertex>) {
        let peer = &mut self.peers[replica.index()];
        let edge = vertex.edges[self.me.index()];
        if edge.incarnation == self.incarnation {
            peer.heard_us = Some(edge.round);
            if peer.window != now_us / ROUND_TRIP_WINDOW_US {
                peer.window = now_us / ROUND_TRIP_WINDOW_US;
                peer.round_trips_us = [None, peer.round_trips_us[0]];
            }
            let round_trip_us = now_us.saturating_sub(edge.round + u64::from(edge.held_us));
            peer.round_trips_us[0] =
                Some(peer.round_trips_us[0].map_or(round_trip_us, |least| least.min(round_trip_us)));
        }
        (peer.vertex, peer.received_us) = (Some(vertex), now_us);
    }

    /// The newest vertex of another replica, however old.
    pub fn vertex(&self, replica: ReplicaId) -> Option<&Vertex> {
        self.peers[replica.index()].vertex.as_deref()
    }

    /// Whether the newest vertex of `replica` was written after `since_us`.
    pub fn has_spoken_since(&self, replica: ReplicaId, since_us: Micros) -> bool {
        self.peers[replica.index()].heard_us.is_some_and(|heard_us| heard_us > since_us)
    }

    pub fn is_linked(&self, replica: ReplicaId) -> bool {
        self.peers[replica.index()].linked
    }

    /// The other replicas that hear this one and are heard by it, promptly.
    pub fn live(&self, now_us: Micros) -> impl Iterator<Item = (ReplicaId, &Vertex)> + Clone {
        ReplicaId::all().zip(&self.peers).filter_map(move |(replica, peer)| {
            let prompt = peer.heard_us? + self.timing.silence_us + self.timing.round_trip_us > now_us;
            let recent = peer.received_us + self.timing.silence_us > now_us;
            Some((replica, peer.vertex.as_deref().filter(|_| prompt && recent)?))
        })
    }

    /// The other replicas that are heard from, however slowly.
    pub fn heard(&self, now_us: Micros) -> impl Iterator<Item = (ReplicaId, &Vertex)> + Clone {
        ReplicaId::all().zip(&self.peers).filter_map(move |(replica, peer)| {
            let recent = peer.linked && peer.received_us + self.timing.silence_us > now_us;
            Some((replica, peer.vertex.as_deref().filter(|_| recent)?))
        })
    }

    pub fn active(&self, now_us: Micros) -> impl Iterator<Item = (ReplicaId, &Vertex)> + Clone {
        self.live(now_us).filter(|(_, vertex)| vertex.standing == Standing::Active)
    }

    /// Everyone's newest ballot, with `own` for this replica.
    pub fn ballots(&self, own: Ballot) -> [Option<Ballot>; REPLICAS] {
        let mut ballots = self.peers.each_ref().map(|peer| peer.vertex.as_deref().map(ballot));
        ballots[self.me.index()] = Some(own);
        ballots
    }

    /// Another replica's receipt for `lane`. It counts only if it came from the run of that replica's
    /// worker that `cut` names: an earlier run's disk may have been lost since.
    pub fn receipt(&self, replica: ReplicaId, lane: LaneId, cut: &Cut) -> Option<Tip> {
        let vertex = self.vertex(replica).filter(|vertex| vertex.standing == Standing::Active)?;
        let worker = cut.0[LaneId { replica, ..lane }.worker_index()].incarnation;
        vertex.receipts.tip(lane).filter(|_| vertex.workers[usize::from(lane.shard.0)] == worker)
    }

    /// The index up to which four other replicas, in any standing, have voted for the chain of `term`.
    pub fn seconded(&self, term: Term) -> u64 {
        let votes = self.peers.iter().filter_map(|peer| Some(peer.vertex.as_ref()?.vote));
        quorum_reaches(votes.filter(|vote| vote.term == term).map(|vote| vote.index)).unwrap_or(0)
    }

    pub fn edges(&self, now_us: Micros) -> [Edge; REPLICAS] {
        self.peers.each_ref().map(|peer| {
            peer.vertex.as_ref().map_or_else(Edge::default, |vertex| Edge {
                incarnation: vertex.incarnation,
                round: vertex.round,
                held_us: u32::try_from(now_us - peer.received_us).unwrap_or(u32::MAX),
            })
        })
    }

    /// The sum of this replica's round trips, with a fixed price for each replica out of reach.
    pub fn cost_us(&self, now_us: Micros, layout: &Layout) -> Micros {
        let reachable = self.live(now_us).map(|(replica, _)| {
            let measured = self.peers[replica.index()].round_trips_us.into_iter().flatten().min();
            // What the loops themselves add to a round trip says nothing of a replica's place.
            let overhead_us = 4_000 + 2 * self.timing.pace_us;
            measured.unwrap_or(0).saturating_sub(overhead_us).max(layout.round_trip_us(self.me, replica))
        });
        let unreachable = REPLICAS - 1 - reachable.clone().count();
        reachable.sum::<Micros>() + unreachable as u64 * (self.timing.silence_us + self.timing.round_trip_us)
    }

    /// This replica's clock and those of the live ones, each run forward from its last vertex.
    pub fn clocks(&self, now: Now, layout: &Layout) -> Vec<UnixMillis> {
        let others = self.live(now.mono_us).map(|(replica, vertex)| {
            let held_us = now.mono_us - self.peers[replica.index()].received_us;
            vertex.clock + (held_us + layout.round_trip_us(self.me, replica) / 2) / 1_000
        });
        others.chain([now.wall_ms]).collect()
    }
}

pub fn ballot(vertex: &Vertex) -> Ballot {
    Ballot {
        incarnation: vertex.incarnation,
        standing: vertex.standing,
        term: vertex.term,
        vote: vertex.vote,
    }
}
