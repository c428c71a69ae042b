//! Judges executors, or followers, for a gateway or a follower that they feed. Each reports every block, so they race, and the spares show what the
//! one in use should deliver.

use std::collections::VecDeque;

use super::{LIMP_US, LONGEST_WAIT_US, Race, UsualWait, outdoes};
use tidewater_types::machine::Outbox;
use tidewater_types::peer::ToExecutor;
use tidewater_types::{Height, Key, Micros, NodeId, SenderId, UnixMillis};

use super::peers::{Change, Peers};

/// Probes that one executor may owe answers to.
const MOST_PROBES: usize = 32;
/// How long one may be outdone. A gateway counts blocks from the newest of its executor's, so it must have noticed and
/// moved within the second that a fault excuses.
const OUTDONE_US: Micros = LIMP_US / 2;

#[derive(Clone)]
struct Standing {
    height: Height,
    /// The time of the newest anchor that it is known to have run.
    time: UnixMillis,
    /// The same, of those in blocks up to `height`.
    sealed_time: UnixMillis,
    /// How long after the first executor it usually has a block.
    lag: UsualWait,
    outdone_since_us: Option<Micros>,
    /// When it was sent each probe that it has not answered.
    probed_us: VecDeque<Micros>,
    /// How long its last answer took, and when that came.
    round_trip: Option<(Micros, Micros)>,
    /// When an answer last came that took longer than a hiccup.
    late_answer_us: Option<Micros>,
    /// Since when another has answered a probe that was sent no earlier.
    outrun_since_us: Option<Micros>,
    /// Another has run anchors far beyond `time`, and this one has run none since.
    stands_still: bool,
    stalled: bool,
    is_barred: bool,
}

pub struct Executors {
    pub peers: Peers,
    /// By rank.
    standings: Vec<Standing>,
    race: Race,
    patience_us: Micros,
    /// The most that the patience grows to where all are usually late.
    most_patience_us: Micros,
    /// So much of a usual lag is held against nobody.
    harmless_us: Micros,
    /// For blocks, and for answers to probes.
    queued_us: [Micros; 2],
}

impl Standing {
    fn new(patience_us: Micros) -> Self {
        Self {
            height: Height(0),
            time: 0,
            sealed_time: 0,
            lag: UsualWait::new(0, patience_us),
            outdone_since_us: None,
            probed_us: VecDeque::new(),
            round_trip: None,
            late_answer_us: None,
            outrun_since_us: None,
            stands_still: false,
            stalled: false,
            is_barred: false,
        }
    }
}

impl Executors {
    /// `patience_us` is the least time by which one is late with a block that another has, before it is left.
    pub fn new(peers: Peers, patience_us: Micros) -> Self {
        Self {
            standings: vec![Standing::new(patience_us); peers.len()],
            peers,
            race: Race::default(),
            patience_us,
            most_patience_us: Micros::MAX,
            harmless_us: 0,
            queued_us: [0; 2],
        }
    }

    /// For a group that others can stand in for. Its usual lag is measured within it, so it could grow without end.
    pub fn never_later_than(self, most_patience_us: Micros) -> Self {
        Self { most_patience_us, ..self }
    }

    /// For a group that many share. They all see the same lags, and would move together.
    pub fn tolerating(self, harmless_us: Micros) -> Self {
        Self { harmless_us, ..self }
    }

    /// While batches wait for full links, each executor gets them at its own time, and a move would only add to those links' load.
    /// So blocks may then come this much later. One that has frozen answers no probe either, and is left once those are that late.
    pub fn allow_for_queues(&mut self, blocks_us: Micros, probes_us: Micros) {
        self.queued_us = [blocks_us, probes_us];
    }

    pub fn current(&self) -> Option<NodeId> {
        self.peers.current()
    }

    /// The best good one besides the one in use.
    pub fn standby(&self) -> Option<NodeId> {
        self.peers.best_but(self.peers.current_rank()).map(|rank| self.peers.node(rank))
    }

    /// The good one that is last in line, whose link is the least needed.
    pub fn least_needed(&self) -> Option<NodeId> {
        self.peers.last_good().map(|rank| self.peers.node(rank)).or(self.current())
    }

    pub fn height(&self, node: NodeId) -> Height {
        self.peers.rank(node).map_or(Height(0), |rank| self.standings[rank].height)
    }

    /// Whether it was serving at a lower height than this.
    pub fn is_next(&self, node: NodeId, height: Height) -> bool {
        self.peers
            .rank(node)
            .is_some_and(|rank| self.peers.is_fit(rank) && self.standings[rank].height < height)
    }

    /// The time of the newest anchor that it is known to have run.
    pub fn time(&self, node: NodeId) -> UnixMillis {
        self.peers.rank(node).map_or(0, |rank| self.standings[rank].time)
    }

    pub fn sealed_time(&self, node: NodeId) -> UnixMillis {
        self.peers.rank(node).map_or(0, |rank| self.standings[rank].sealed_time)
    }

    /// Whether it says that it serves, and is not known to have run an anchor from `time` on.
    pub fn stands_before(&self, rank: usize, time: UnixMillis) -> bool {
        self.peers.is_fit(rank) && self.standings[rank].time < time
    }

    /// The venue has gone on without it. It counts as behind until it runs an anchor again.
    pub fn leave_behind(&mut self, rank: usize) {
        self.standings[rank].stands_still = true;
    }

    /// Whether it is linked, but the others have left it behind.
    pub fn is_behind(&self, rank: usize) -> bool {
        let Standing { stalled, height, .. } = self.standings[rank];
        stalled || height > Height(0) && !self.peers.is_fit(rank) && self.current().is_some()
    }

    pub fn heard(&mut self, now_us: Micros, node: NodeId, height: Option<Height>, time: UnixMillis) {
        let Some(rank) = self.peers.rank(node) else { return };
        let standing = &mut self.standings[rank];
        standing.stands_still &= time <= standing.time;
        let earlier_time = std::mem::replace(&mut standing.time, time);
        if let Some(height) = height.filter(|&height| height != standing.height) {
            self.race.heard(now_us, height);
            if self.peers.is_fit(rank) {
                standing.lag.observe(self.race.lag_us(now_us, standing.height));
            }
            // It may have gone on into the next block.
            (standing.height, standing.sealed_time) = (height, earlier_time);
        }
    }

    pub fn link_down(&mut self, node: NodeId) {
        if let Some(rank) = self.peers.rank(node) {
            self.standings[rank] = Standing::new(self.patience_us);
        }
        self.peers.link_down(node);
    }

    /// Asks the executors what has become of a key.
    pub fn probe(&mut self, now_us: Micros, sender: SenderId, key: Key, out: &mut Outbox) {
        for (rank, standing) in self.standings.iter_mut().enumerate() {
            if self.peers.is_fit(rank) && standing.probed_us.len() < MOST_PROBES {
                standing.probed_us.push_back(now_us);
                out.send(self.peers.node(rank), ToExecutor::Probe { sender, key });
            }
        }
    }

    /// Returns the executor's rank.
    pub fn answered_probe(&mut self, now_us: Micros, node: NodeId) -> Option<usize> {
        let rank = self.peers.rank(node)?;
        let probed_us = self.standings[rank].probed_us.pop_front()?;
        self.standings[rank].round_trip = Some((now_us - probed_us, now_us));
        if now_us - probed_us > self.peers.hiccup_us() {
            self.standings[rank].late_answer_us = Some(now_us);
        }
        self.standings[rank].outrun_since_us = None;
        for other in
            self.standings.iter_mut().filter(|it| it.probed_us.front().is_some_and(|&us| us <= probed_us))
        {
            other.outrun_since_us.get_or_insert(now_us);
        }
        Some(rank)
    }

    /// Whether it serves, and has not been answering probes promptly from `since_us` on. Other word from its replica may be late too.
    pub fn is_unheard(&self, rank: usize, since_us: Micros) -> bool {
        let Standing { round_trip, late_answer_us, .. } = self.standings[rank];
        let asked_us = round_trip.map(|(took_us, at_us)| at_us - took_us);
        // What a stall held up takes a moment more to be settled.
        let was_late = late_answer_us.is_some_and(|at_us| at_us + self.peers.hiccup_us() >= since_us);
        self.peers.is_fit(rank) && (asked_us < Some(since_us) || was_late)
    }

    /// How long the quickest besides this one took over its last probe, or has taken over the next.
    pub fn others_round_trip_us(&self, now_us: Micros, but: usize) -> Micros {
        let others =
            self.standings.iter().enumerate().filter(|&(rank, _)| rank != but && self.peers.is_fit(rank));
        let took_us = others.map(|(_, it)| {
            let waited_us = it.probed_us.front().map_or(0, |&probed_us| now_us.saturating_sub(probed_us));
            waited_us.max(it.round_trip.map_or(0, |(took_us, _)| took_us))
        });
        took_us.min().unwrap_or(0)
    }

    /// How long even the quickest has lately taken to answer a probe.
    pub fn round_trip_us(&self, now_us: Micros) -> Micros {
        let recent =
            self.standings.iter().filter_map(|it| it.round_trip).filter(|it| now_us < it.1 + LONGEST_WAIT_US);
        recent.map(|(took_us, _)| took_us).min().unwrap_or(0)
    }

    /// This process did not run for a while, so the delay was its own.
    pub fn excuse(&mut self, gap_us: Micros) {
        self.race.excuse(gap_us);
        self.standings.iter_mut().flat_map(|it| &mut it.outrun_since_us).for_each(|us| *us += gap_us);
    }

    /// Picks the one to use. `published` is the highest block known from elsewhere.
    pub fn review(&mut self, now_us: Micros, published: Height, starved: bool, out: &mut Outbox) -> Change {
        self.race.heard(now_us, published);
        let sound = |(rank, it): (usize, &Standing)| {
            (self.peers.is_fit(rank) && !it.stalled).then(|| it.lag.usual_us())
        };
        let best_us = self.standings.iter().enumerate().filter_map(sound).min().unwrap_or(0);
        for (rank, standing) in self.standings.iter_mut().enumerate() {
            let fit = self.peers.is_fit(rank);
            if !fit {
                *standing = Standing { height: standing.height, ..Standing::new(self.patience_us) };
            }
            let outrun_us = standing.outrun_since_us.map_or(0, |since_us| now_us.saturating_sub(since_us));
            // A leader that is cut off may have one block more than the rest, and is no better for it.
            let is_left_behind = self.race.lag_us(now_us + 1, Height(standing.height.0 + 1)) > 0;
            let lag_us = if is_left_behind { self.race.lag_us(now_us, standing.height) } else { 0 };
            let behind_us =
                lag_us.saturating_sub(self.queued_us[0]).max(outrun_us.saturating_sub(self.queued_us[1]));
            standing.stalled = fit
                && (standing.stands_still
                    || behind_us >= self.patience_us.max(self.most_patience_us.min(2 * best_us)));
            let outdone = outdoes(
                best_us,
                standing.lag.usual_us().saturating_sub(self.harmless_us.max(self.queued_us[0])),
            );
            standing.outdone_since_us = outdone.then(|| standing.outdone_since_us.unwrap_or(now_us));
            if standing.stalled {
                self.peers.bar(now_us, rank, "it has fallen behind another");
            } else if standing.outdone_since_us.is_some_and(|us| now_us >= us + OUTDONE_US) {
                self.peers.bar(now_us, rank, "another keeps having blocks sooner");
            } else if !outdone && self.peers.has_served_probation(now_us, rank) {
                self.peers.pardon(now_us, rank);
            }
            standing.is_barred = self.peers.is_barred(rank);
        }
        let last_resort = self.last_resort();
        let is_behind = |rank: usize| self.standings[rank].is_barred && Some(rank) != last_resort;
        self.peers.review(now_us, starved, is_behind, out)
    }

    /// The one to use while all have been found wanting, as when the near ones are cut off: that with the newest block.
    /// A block's lead makes up for neither a stall nor the cost of a move.
    fn last_resort(&self) -> Option<usize> {
        (0..self.peers.len()).rev().filter(|&rank| self.peers.is_fit(rank)).max_by_key(|&rank| {
            let Standing { height, stalled, .. } = self.standings[rank];
            let is_current = self.peers.current_rank() == Some(rank);
            (height.0 + if stalled { 0 } else { 1 + u64::from(is_current) }, !stalled, is_current)
        })
    }
}
