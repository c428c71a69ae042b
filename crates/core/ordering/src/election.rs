//! When to stand for leader, and when to hand over. [`crate::quorum::elects`] decides who has won.

use tidewater_types::dag::{Standing, Start, Term, Vertex};
use tidewater_types::{Incarnation, Micros, QUORUM, REPLICAS, ReplicaId};

use crate::peers::ballot;
use crate::quorum::{Candidate, elects};
use crate::view::View;

/// A leader that failed lets others stand first for this many silences.
const DISGRACE: u64 = 20;
/// What a stuck worker, or a failed term, adds to a replica's cost.
const HANDICAP_US: Micros = 10_000_000;
/// A leader hands over once another has been better placed for this long.
const OUTCLASSED_US: Micros = 400_000;

#[derive(Default)]
pub struct Election {
    /// When an anchor last committed or a term began.
    progress_us: Micros,
    leaderless_since_us: Option<Micros>,
    /// Since when enough replicas would have elected this one.
    viable_since_us: Option<Micros>,
    disgraced_until_us: Micros,
    outclassed_since_us: Option<Micros>,
    /// A committed anchor whose batches this replica's workers may still lack, and since when.
    awaited: (u64, Micros),
    /// The operator's word holds until the next leader commits.
    forced: bool,
    settle_for_six: bool,
    /// Who has promised this replica's term, in what standing, and since when that has been so.
    promised: ([Option<(Incarnation, Standing)>; REPLICAS], Micros),
    /// This replica has led the current term, and may not do so twice.
    won: bool,
    resigned: bool,
}

impl Election {
    pub fn force(&mut self) {
        self.forced = true;
    }

    pub fn note_term(&mut self, now_us: Micros) {
        (self.progress_us, self.outclassed_since_us, self.viable_since_us) = (now_us, None, None);
        (self.won, self.resigned, self.promised) = Default::default();
    }

    pub fn note_win(&mut self, now_us: Micros) {
        (self.progress_us, self.won, self.resigned) = (now_us, true, false);
    }

    pub fn note_commit(&mut self, now_us: Micros) {
        (self.progress_us, self.leaderless_since_us, self.forced) = (now_us, None, false);
    }

    pub fn note_holdings(&mut self, now_us: Micros, view: &View) {
        if view.chain.get(self.awaited.0).is_none_or(|anchor| view.holdings.missing(anchor) == 0) {
            self.awaited = (view.chain.committed().id.index, now_us);
        }
    }

    /// This replica's workers have fallen so far behind that it skipped batches.
    pub fn note_skip(&mut self, now_us: Micros, view: &View) {
        self.disgraced_until_us = self.disgraced_until_us.max(now_us + view.timing.silence_us);
    }

    /// This replica has stepped down for lack of progress.
    pub fn disgrace(&mut self, now_us: Micros, view: &View) {
        self.resigned = true;
        self.disgraced_until_us = now_us + DISGRACE * view.timing.silence_us;
    }

    /// Whether the current term's leader is gone, has given up, gets nothing committed, or has named
    /// batches that cannot be had.
    pub fn is_leaderless(&self, now_us: Micros, view: &View) -> bool {
        let term = view.chain.term();
        let gone = if term.leader == view.me {
            term.incarnation != view.incarnation || self.resigned
        } else {
            !view.peers.is_linked(term.leader)
                || view.peers.vertex(term.leader).is_some_and(|vertex| {
                    vertex.term >= term && (vertex.incarnation != term.incarnation || vertex.leaderless)
                })
        };
        // A first commit takes the promises' round trip as well as its own.
        let settling = view.chain.committed().id.term != term;
        let allowed_us = view.timing.silence_us * if settling { 2 } else { 1 };
        // What a worker says just after a commit or a promise may be from before it.
        let starved = view.holdings.is_starved() && now_us > self.progress_us + view.timing.report_us;
        term.number == 0 || gone || starved || now_us > self.progress_us + allowed_us
    }

    /// What it would cost the venue for this replica to lead.
    pub fn cost_us(&self, now_us: Micros, view: &View) -> u32 {
        let since_us = now_us.saturating_sub(view.timing.worker_silence_us);
        let stuck = usize::from(view.layout.shards) - view.holdings.heard_since(since_us).count();
        // A worker that hears no peers still reports, but cannot tell a leader when to seal.
        let deaf = now_us > self.awaited.1 + view.timing.worker_silence_us + view.timing.round_trip_us;
        let alone = self.is_alone(now_us, view);
        let handicaps =
            stuck as u64 + u64::from(deaf) + u64::from(alone) + u64::from(now_us < self.disgraced_until_us);
        u32::try_from(view.peers.cost_us(now_us, &view.layout) + handicaps * HANDICAP_US).unwrap_or(u32::MAX)
    }

    /// Votes that the others have not joined may be for batches that they cannot get. A leader with
    /// those in its chain would get nothing committed either.
    fn is_alone(&self, now_us: Micros, view: &View) -> bool {
        view.chain.accepted().id.index > view.chain.committed().id.index
            && now_us > self.progress_us + view.timing.report_us
            && self.is_leaderless(now_us, view)
    }

    /// The term to stand in, if this replica should stand now. It stands only when it expects to win,
    /// so a replica that is cut off never unseats a working leader.
    pub fn stand(&mut self, now_us: Micros, view: &View) -> Option<Term> {
        let term = view.chain.term();
        let next = Term { number: term.number + 1, leader: view.me, incarnation: view.incarnation };
        let invited = view.peers.vertex(term.leader).is_some_and(|leader| {
            leader.term == term && leader.successor == Some(view.me) && view.ballot().vote >= leader.vote
        });
        if invited {
            self.settle_for_six = false;
            return Some(next);
        }
        let may_stand = self.is_leaderless(now_us, view) && view.history.may_lead(&view.chain);
        let place = may_stand.then(|| self.place(now_us, view)).flatten();
        let Some(place) = place else {
            self.viable_since_us = None;
            return None;
        };
        let turn_us = place * (view.timing.round_trip_us + 2 * view.timing.heartbeat_us);
        (now_us >= *self.viable_since_us.get_or_insert(now_us) + turn_us).then_some(next)
    }

    /// How many replicas should stand before this one, or `None` if it could not win.
    fn place(&mut self, now_us: Micros, view: &View) -> Option<u64> {
        let willing = view.peers.heard(now_us).filter(|(_, vertex)| {
            vertex.leaderless && vertex.edges[view.me.index()].incarnation == view.incarnation
        });
        let mut supporters = [None; REPLICAS];
        supporters[view.me.index()] = Some(view.ballot());
        for (replica, vertex) in willing.clone() {
            if hears(vertex, view) {
                supporters[replica.index()] = Some(ballot(vertex));
            }
        }
        let since_us = *self.leaderless_since_us.get_or_insert(now_us);
        self.settle_for_six = now_us >= since_us + view.timing.seventh_us;
        let members = &view.chain.accepted().members;
        let wins =
            |standing, vote| match elects(&supporters, members, Candidate { vote, ..self.candidate(view) }) {
                Some(Start::Warm) => standing == Standing::Active,
                start => start.is_some(),
            };
        let rank = (self.cost_us(now_us, view), view.me);
        let rivals = willing
            .filter(|(replica, vertex)| (vertex.cost, *replica) < rank && wins(vertex.standing, vertex.vote));
        // One that has failed may have the longest chain, and be able to win before its rivals are.
        // So may one that is alone. With the leader still there, the batches are what is wrong.
        let leader = view.chain.term().leader;
        let present = leader == view.me || view.peers.heard(now_us).any(|(replica, _)| replica == leader);
        let least = u64::from(now_us < self.disgraced_until_us || present && self.is_alone(now_us, view));
        wins(view.standing, view.ballot().vote).then(|| least.max(rivals.count() as u64))
    }

    /// Whether the promises so far have elected this replica in its own term.
    pub fn count(&mut self, now_us: Micros, view: &View) -> Option<Start> {
        let term = view.chain.term();
        let standing = term.leader == view.me && term.incarnation == view.incarnation;
        if !standing || view.ballot().term != term || view.ballot().vote != view.chain.tip().id || self.won {
            return None;
        }
        // Votes can pass this one's while it stands. The others need not wait to find out that it has lost.
        let behind = view
            .peers
            .heard(now_us)
            .filter(|(_, vertex)| vertex.vote <= view.ballot().vote && hears(vertex, view));
        self.resigned |= behind.count() + 1 < QUORUM;
        let promises =
            view.peers.ballots(view.ballot()).map(|ballot| ballot.filter(|ballot| ballot.term == term));
        let standings = promises.map(|ballot| ballot.map(|ballot| (ballot.incarnation, ballot.standing)));
        if standings != self.promised.0 {
            self.promised = (standings, now_us);
        }
        // A standing only ever rises. So if each has said the same again, all were true when the last came.
        let mut others = ReplicaId::all().filter(|&it| it != view.me && promises[it.index()].is_some());
        let settle_for_six = self.settle_for_six
            && others.all(|replica| view.peers.has_spoken_since(replica, self.promised.1));
        elects(
            &promises,
            &view.chain.accepted().members,
            Candidate { settle_for_six, ..self.candidate(view) },
        )
    }

    /// For a leader: the replica that should take over, if one has been better placed for a while.
    pub fn successor(&mut self, now_us: Micros, view: &View) -> Option<ReplicaId> {
        let own_us = u64::from(self.cost_us(now_us, view));
        let margin_us = 8_000 + view.timing.round_trip_us / 4;
        let committed = view.chain.committed().id;
        let best = view
            .peers
            .heard(now_us)
            .filter(|(_, vertex)| vertex.standing == Standing::Active && vertex.vote.term == committed.term)
            .filter(|(_, vertex)| {
                vertex.vote.index + view.timing.silence_us / view.timing.pace_us >= committed.index
            })
            .map(|(replica, vertex)| (u64::from(vertex.cost), replica))
            .min()
            .filter(|&(cost_us, _)| cost_us + margin_us < own_us && committed.term == view.chain.term());
        let Some((cost_us, replica)) = best else {
            self.outclassed_since_us = None;
            return None;
        };
        let urgent = cost_us + HANDICAP_US / 2 < own_us;
        (urgent || now_us >= *self.outclassed_since_us.get_or_insert(now_us) + OUTCLASSED_US)
            .then_some(replica)
    }

    fn candidate(&self, view: &View) -> Candidate {
        Candidate {
            vote: view.ballot().vote,
            unborn: view.chain.is_unborn(),
            settle_for_six: self.settle_for_six,
            forced: self.forced,
        }
    }
}

/// A replica that has not heard this one for a long while will not hear it stand.
fn hears(vertex: &Vertex, view: &View) -> bool {
    u64::from(vertex.edges[view.me.index()].held_us) < view.timing.silence_us
}

#[cfg(test)]
mod tests;
