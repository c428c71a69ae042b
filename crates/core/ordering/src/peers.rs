//! The newest vertex of every other replica, and what is known of the links to them.

use std::cmp::Reverse;
use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;

use tidewater_dag::quorum_reaches;
use tidewater_policy::planted::Bug;
use tidewater_policy::timers::Timers;
use tidewater_types::dag::{Link, Standing, Term};
use tidewater_types::delta::Differ;
use tidewater_types::machine::Now;
use tidewater_types::venue::Layout;
use tidewater_types::vertex::{Echo, Gossip, Vertex};
use tidewater_types::{Height, Incarnation, Micros, QUORUM, REPLICAS, ReplicaId, Shard, UnixMillis};

use tidewater_dag::quorum::Ballot;

/// A round trip is the shortest seen in this window and the one before, so queues do not inflate it.
const ROUND_TRIP_WINDOW_US: Micros = 200_000;

/// A vertex, and what came beside it.
pub struct Heard {
    pub vertex: Arc<Vertex>,
    pub gossip: Gossip,
}

impl Deref for Heard {
    type Target = Vertex;

    fn deref(&self) -> &Vertex {
        &self.vertex
    }
}

impl Heard {
    pub fn ballot(&self) -> Ballot {
        Ballot::of(&self.vertex)
    }

    /// The ballot that a promise would bring, since the votes that wait for the disk are synced with it.
    pub fn coming_ballot(&self) -> Ballot {
        Ballot { vote: self.vote.max(self.gossip.voting), ..self.ballot() }
    }

    pub fn link(&self) -> Link {
        Link { incarnation: self.incarnation, round: self.round, digest: self.gossip.digest }
    }
}

#[derive(Default)]
struct Peer {
    differ: Differ,
    newest: Option<Heard>,
    received_us: Micros,
    linked: bool,
    /// When the newest of our vertices that it has echoed was sent.
    echoed_us: Option<Micros>,
    round_trips_us: [Option<Micros>; 2],
    last_round_trip_us: Option<Micros>,
    window: u64,
}

impl Peer {
    fn round_trip_us(&self) -> Option<Micros> {
        self.round_trips_us.into_iter().flatten().min()
    }
}

pub struct Peers {
    me: ReplicaId,
    incarnation: Incarnation,
    pub timers: Timers,
    peers: [Peer; REPLICAS],
}

impl Peers {
    pub fn new(me: ReplicaId, incarnation: Incarnation, timers: Timers) -> Self {
        Self { me, incarnation, timers, peers: Default::default() }
    }

    /// This replica has taken a new incarnation, which nobody has heard yet.
    pub fn reincarnate(&mut self, incarnation: Incarnation) {
        self.incarnation = incarnation;
        self.peers.iter_mut().for_each(|peer| peer.echoed_us = None);
    }

    pub fn set_link(&mut self, replica: ReplicaId, up: bool) {
        let peer = &mut self.peers[replica.index()];
        (peer.linked, peer.echoed_us, peer.differ) = (up, None, Differ::default());
    }

    /// Reads the next difference on the link from `replica`. A new link begins with a whole vertex.
    pub fn decode(&mut self, replica: ReplicaId, mut difference: &[u8]) -> Option<Heard> {
        let (gossip, vertex): (_, Arc<Vertex>) =
            self.peers[replica.index()].differ.read(&mut difference).ok()?;
        (vertex.author == replica).then_some(Heard { vertex, gossip })
    }

    pub fn record(&mut self, now_us: Micros, heard: Heard) {
        let (peer, echo) = (&mut self.peers[heard.author.index()], heard.gossip.echoes[self.me.index()]);
        if echo.incarnation == self.incarnation {
            peer.echoed_us = Some(echo.round);
            if peer.window != now_us / ROUND_TRIP_WINDOW_US {
                peer.window = now_us / ROUND_TRIP_WINDOW_US;
                peer.round_trips_us = [None, peer.round_trips_us[0]];
            }
            // After 71 minutes the echo no longer says how long it was held.
            let round_trip_us = match echo.held_us {
                u32::MAX => peer.last_round_trip_us.unwrap_or(0),
                held_us => now_us.saturating_sub(echo.round + u64::from(held_us)),
            };
            peer.last_round_trip_us = Some(round_trip_us);
            peer.round_trips_us[0] =
                Some(peer.round_trips_us[0].map_or(round_trip_us, |least| least.min(round_trip_us)));
        }
        (peer.newest, peer.received_us) = (Some(heard), now_us);
    }

    /// The newest vertex of another replica, however old.
    pub fn newest(&self, replica: ReplicaId) -> Option<&Heard> {
        self.peers[replica.index()].newest.as_ref()
    }

    pub fn all(&self) -> impl Iterator<Item = &Heard> + Clone {
        self.peers.iter().filter_map(|peer| peer.newest.as_ref())
    }

    pub fn received_us(&self, replica: ReplicaId) -> Micros {
        self.peers[replica.index()].received_us
    }

    /// Half the measured round trip to `replica`.
    pub fn one_way_us(&self, replica: ReplicaId) -> Option<Micros> {
        Some(self.peers[replica.index()].round_trip_us()? / 2)
    }

    /// The last round trip to the three quickest of the replicas that are being heard.
    pub fn quorum_round_trip_us(&self, now_us: Micros) -> Option<Micros> {
        self.quorum_us(now_us, 0, |_| 0)
    }

    /// The same with a sync at the far end, which is the least that four votes take.
    pub fn quorum_vote_us(&self, now_us: Micros, own_sync_us: Micros) -> Option<Micros> {
        self.quorum_us(now_us, own_sync_us, |it| it.gossip.sync_us.into())
    }

    /// What the votes of four replicas each take at least. It is less where the few in reach include one that is slow.
    pub fn shared_vote_us(&self, now_us: Micros, own_sync_us: Micros) -> Option<Micros> {
        quorum_reaches(self.waits_us(now_us, |it| it.gossip.sync_us.into()).chain([own_sync_us]))
    }

    /// How much longer than `layout` says round trips take, for the three that are least delayed. Far replicas show
    /// a new delay last, so three that have just been heard will do.
    pub fn quorum_delay_us(&self, now_us: Micros, layout: &Layout) -> Option<Micros> {
        let of_those_heard = |within_us| {
            let heard = self
                .round_trips_us(now_us)
                .filter(|(it, _)| now_us - self.received_us(it.author) < within_us);
            let delays_us = heard.map(|(it, us)| us.saturating_sub(layout.round_trip_us(self.me, it.author)));
            quorum_reaches(delays_us.chain([0]).map(Reverse)).map(|it| it.0)
        };
        of_those_heard(Micros::MAX).max(of_those_heard(self.timers.absence_us))
    }

    fn quorum_us(&self, now_us: Micros, own_us: Micros, added_us: fn(&Heard) -> Micros) -> Option<Micros> {
        quorum_reaches(self.waits_us(now_us, added_us).chain([own_us]).map(Reverse)).map(|it| it.0)
    }

    fn waits_us(&self, now_us: Micros, added_us: fn(&Heard) -> Micros) -> impl Iterator<Item = Micros> {
        self.round_trips_us(now_us).map(move |(it, took_us)| took_us + added_us(it))
    }

    fn round_trips_us(&self, now_us: Micros) -> impl Iterator<Item = (&Heard, Micros)> {
        // The timers follow from these, so they cannot say whose are too old.
        let least_us = Timers::new(self.timers.pace_us, 0).absence_us;
        let is_current = move |peer: &Peer| {
            peer.linked && peer.received_us + least_us + 2 * peer.last_round_trip_us.unwrap_or(0) > now_us
        };
        self.those(is_current).filter_map(|it| Some((it, self.peers[it.author.index()].last_round_trip_us?)))
    }

    /// Whether the newest vertex of `replica` was written after `since_us`.
    pub fn has_spoken_since(&self, replica: ReplicaId, since_us: Micros) -> bool {
        self.peers[replica.index()].echoed_us.is_some_and(|echoed_us| echoed_us > since_us)
    }

    pub fn is_linked(&self, replica: ReplicaId) -> bool {
        self.peers[replica.index()].linked
    }

    fn those(&self, test: impl Fn(&Peer) -> bool + Clone) -> impl Iterator<Item = &Heard> + Clone {
        self.peers.iter().filter(move |peer| test(peer)).filter_map(|peer| peer.newest.as_ref())
    }

    /// The replicas that are not absent. One whose link has just closed stays until its gateways have had time
    /// to send its cancels elsewhere.
    pub fn present(&self, now_us: Micros) -> impl Iterator<Item = &Heard> + Clone {
        self.those(move |peer| peer.received_us + self.timers.absence_us > now_us)
    }

    /// Those of them that have a link.
    pub fn recent(&self, now_us: Micros) -> impl Iterator<Item = &Heard> + Clone {
        self.present(now_us).filter(|it| self.is_linked(it.author))
    }

    /// The replicas that are heard from, however slowly.
    pub fn heard(&self, now_us: Micros) -> impl Iterator<Item = &Heard> + Clone {
        self.those(move |peer| peer.linked && peer.received_us + self.timers.silence_us > now_us)
    }

    /// The replicas that hear this one and are heard by it, promptly.
    pub fn live(&self, now_us: Micros) -> impl Iterator<Item = &Heard> + Clone {
        let since_us = now_us.saturating_sub(self.timers.silence_us + self.timers.round_trip_us);
        self.heard(now_us).filter(move |it| self.has_spoken_since(it.author, since_us))
    }

    /// The watermark that more than half of the others' workers of `shard` have reached, of those that have one, and when.
    pub fn front(&self, now_us: Micros, shard: Shard) -> (Height, UnixMillis) {
        let watermarks = self.heard(now_us).filter_map(|it| it.watermarks.get(usize::from(shard.0)));
        let mut reached = Vec::from_iter(watermarks.filter_map(|it| Some((it.height?, it.stamp))));
        reached.sort_unstable_by_key(|&(height, time)| (std::cmp::Reverse(height), time));
        reached.get(reached.len() / 2).copied().unwrap_or_default()
    }

    /// Whether too few for a quorum are heard, and say that they hear this one, as often as they should.
    pub fn is_cut_off(&self, now_us: Micros, woke_us: Micros) -> bool {
        let patience_us = self.timers.most_suspicion_us;
        let heard = self.those(move |peer| peer.linked && peer.received_us + patience_us > now_us);
        let in_touch =
            heard.filter(|it| Micros::from(it.gossip.echoes[self.me.index()].held_us) < patience_us);
        in_touch.count() + 1 < QUORUM && now_us > woke_us + patience_us
    }

    pub fn active(&self, now_us: Micros) -> impl Iterator<Item = &Heard> + Clone {
        self.live(now_us).filter(|it| it.standing == Standing::Active)
    }

    /// Everyone's newest ballot, with `own` for this replica.
    pub fn ballots(&self, own: Ballot) -> [Option<Ballot>; REPLICAS] {
        let mut ballots = self.peers.each_ref().map(|peer| peer.newest.as_ref().map(Heard::ballot));
        ballots[self.me.index()] = Some(own);
        ballots
    }

    /// The index up to which four other replicas, in any standing, have voted for the chain of `term`.
    pub fn seconded(&self, term: Term) -> u64 {
        let votes = self.all().filter(|it| it.vote.term == term).map(|it| it.vote.index);
        let alone = votes.clone().max().filter(|_| Bug::SecondWithOne.is_planted());
        quorum_reaches(alone.into_iter().flat_map(|index| [index; QUORUM]).chain(votes)).unwrap_or(0)
    }

    pub fn echoes(&self, now_us: Micros) -> [Echo; REPLICAS] {
        self.peers.each_ref().map(|peer| {
            peer.newest.as_ref().map_or_else(Echo::default, |it| Echo {
                incarnation: it.incarnation,
                round: it.round,
                held_us: u32::try_from(now_us - peer.received_us).unwrap_or(u32::MAX),
            })
        })
    }

    /// The sum of this replica's round trips, with a price for each replica out of reach. Others compare it with
    /// their own, so it takes nothing from the timers, which differ between a leader and its followers.
    pub fn cost_us(&self, now_us: Micros, layout: &Layout) -> Micros {
        let reachable = self.live(now_us).map(|it| {
            let measured_us = self.peers[it.author.index()].round_trip_us().unwrap_or(0);
            // What the loops themselves add to a round trip says nothing of a replica's place.
            let overhead_us = 4_000 + 2 * self.timers.pace_us;
            let given_us = layout.round_trip_us(self.me, it.author);
            (given_us, measured_us.saturating_sub(overhead_us + given_us))
        });
        let unreachable = REPLICAS - 1 - reachable.clone().count();
        let Timers { silence_us, round_trip_us, .. } = Timers::of(layout);
        let shared_us = reachable.clone().map(|(_, added_us)| added_us).min().unwrap_or(0);
        reachable.map(|(given_us, added_us)| given_us + added_us).sum::<Micros>()
            + unreachable as u64 * (silence_us + round_trip_us + shared_us)
    }

    /// How long ago the newest vertex of `replica` was written, at most. It may have lain unread for its whole round trip.
    pub fn age_us(&self, now_us: Micros, replica: ReplicaId) -> Option<Micros> {
        let peer = &self.peers[replica.index()];
        Some(now_us - peer.received_us + peer.echoed_us.and(peer.last_round_trip_us)?)
    }

    /// The least and the most that this replica's wall clock and those of the live ones may read.
    pub fn clocks(&self, now: Now, layout: &Layout) -> Vec<RangeInclusive<UnixMillis>> {
        let others = self.live(now.mono_us).filter_map(|it| {
            let one_way_us = layout.round_trip_us(self.me, it.author) / 2;
            let least_us = now.mono_us - self.received_us(it.author) + one_way_us;
            let most_us = self.age_us(now.mono_us, it.author)?.saturating_sub(one_way_us).max(least_us);
            Some(it.gossip.clock + least_us / 1_000..=it.gossip.clock + most_us / 1_000)
        });
        others.chain([now.wall_ms..=now.wall_ms]).collect()
    }
}
