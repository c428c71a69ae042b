//! Whom to promise the next term to, and when to hand over. [`tidewater_dag::quorum::elects`] decides who has won.
//!
//! A takeover has two steps, and nobody asks for either. Replicas state their suspicions. One that sees enough
//! of them to elect a successor promises that successor's term, at once and for good.
//!
//! Anchors list the successors by their round trips, with the second in another region than the first. A
//! successor must hear its supporters and be heard by them. One that has lately failed as leader, has a stuck
//! worker, or has votes that nobody joined goes last. A leader hands over when another replica has been
//! clearly better placed for 400 ms, or at once when its disk hangs, or one of its own workers is stuck, is stopping or
//! hears no peers.
//! If four replicas have such trouble, only one that is stopping hands over at once.

use tidewater_policy::timers::Timers;
use tidewater_types::batch::LaneKind;
use tidewater_types::dag::{AnchorId, Replicas, Standing, Start, Term};
use tidewater_types::{Incarnation, Micros, QUORUM, REPLICAS, ReplicaId};

use crate::adoption::Adoption;
use crate::forcing;
use crate::peers::Heard;
use crate::preference::surcharge_us;
use crate::suspicion::Suspicion;
use crate::view::View;
use tidewater_dag::quorum::{Ballot, Candidate, elects};

/// A leader that failed lets others go first for this many silences.
const BACK_OFF: u64 = 20;
/// What a stuck worker, or a failed term, adds to a replica's cost.
const HANDICAP_US: Micros = 10_000_000;
/// What stalls add, if they are long enough to cost a leader its term.
const LIMP_US: Micros = 200_000;
/// A leader hands over once another has been better placed for this long.
const OUTCLASSED_US: Micros = 400_000;

/// A replica that would win the next term. The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Successor {
    is_cold: bool,
    /// It would first have to adopt a supporter's vote.
    is_behind: bool,
    is_handicapped: bool,
    rank: usize,
    term: Term,
    /// One before it in the order suspects too, and would not be elected as it last spoke.
    passes_over: bool,
}

#[derive(Default)]
pub struct Election {
    suspicion: Suspicion,
    suspecting_since_us: Option<Micros>,
    /// Since when this replica has known whom to promise.
    viable_since_us: Option<Micros>,
    /// When it last gave a term up, and last skipped batches. The timers of those moments may have been an outage's,
    /// so no deadline is kept.
    resigned_us: Option<Micros>,
    skipped_us: Option<Micros>,
    is_stopping: bool,
    /// Since when another replica has been better placed, and its cost then.
    outclassed: Option<(Micros, Micros)>,
    /// Until then a handicap is no cause to hand over at once, since most replicas have lately had one.
    all_ail_until_us: Micros,
    /// A committed anchor whose batches this replica's workers may still lack, and since when.
    awaited: (u64, Micros),
    settle_for_six: bool,
    /// Who has promised this replica's term, in what standing, and since when that has been so.
    promised: ([Option<(Incarnation, Standing)>; REPLICAS], Micros),
    /// This replica has led the current term, and may not do so twice.
    won: bool,
    /// A term of its own that it has stood for without the highest vote, and has not won yet.
    adopting: Option<(Term, Adoption)>,
}

impl Election {
    pub fn note_term(&mut self, now_us: Micros, term: Term) {
        self.adopting.take_if(|(own, _)| *own != term);
        self.suspicion.note_term(now_us, term.number);
        (self.outclassed, self.viable_since_us, self.won, self.promised) = Default::default();
    }

    pub fn note_win(&mut self, now_us: Micros) {
        self.suspicion.note_win(now_us);
        (self.won, self.adopting) = (true, None);
    }

    pub fn adoption(&mut self) -> Option<&mut Adoption> {
        self.adopting.as_mut().map(|(_, adoption)| adoption)
    }

    pub fn note_handover(&mut self, successor: ReplicaId) {
        self.suspicion.successor = Some(successor);
    }

    pub fn note_commit(&mut self) {
        self.suspicion.note_commit();
        (self.suspecting_since_us, self.settle_for_six) = (None, false);
    }

    pub fn note_holdings(&mut self, now_us: Micros, view: &View) {
        // Heavy batches may only be queued, as they then are for most replicas.
        let missing = |anchor| view.holdings.missing_of(&[LaneKind::Cancels, LaneKind::Orders], anchor);
        if view.chain.get(self.awaited.0).is_none_or(|anchor| missing(anchor) == 0) {
            self.awaited = (view.chain.committed().id.index, now_us);
        }
    }

    /// This replica's workers have fallen so far behind that it skipped batches.
    pub fn note_skip(&mut self, now_us: Micros) {
        self.skipped_us = Some(now_us);
    }

    /// This replica is about to stop, so any other is a better leader.
    pub fn note_stopping(&mut self) {
        self.is_stopping = true;
    }

    pub fn suspects(&self, now_us: Micros, view: &View) -> bool {
        self.suspicion.suspects(now_us, view)
    }

    /// When time alone would start a suspicion.
    pub fn wake_us(&self, now_us: Micros, view: &View) -> Micros {
        let times_us = view.last_votes_until_us.into_iter().chain([self.suspicion.silent_us(view)]);
        times_us.filter(|&at_us| at_us > now_us).min().unwrap_or(Micros::MAX)
    }

    /// Gives up a term of this replica's own that is going nowhere. Returns whether it has just done so.
    pub fn resign(&mut self, now_us: Micros, view: &View) -> bool {
        self.suspicion.follow(now_us, view);
        let resigns =
            is_own_term(view) && !self.suspicion.resigned && self.suspicion.is_hopeless(now_us, view);
        if resigns {
            self.suspicion.resigned = true;
            self.resigned_us = Some(now_us);
        }
        resigns
    }

    /// What it would cost the venue for this replica to lead.
    pub fn cost_us(&self, now_us: Micros, view: &View) -> u32 {
        let timers = &view.timers;
        let since_us = now_us.saturating_sub(timers.absence_us);
        let dealt = view.holdings.dealt;
        let stuck =
            usize::from(dealt) - view.holdings.heard_since(since_us).filter(|shard| shard.0 < dealt).count();
        // A worker that hears no peers still reports, but its leader could overlap none of its lanes.
        let deaf = now_us > self.awaited.1 + timers.absence_us + timers.round_trip_us;
        let backs_off = self.is_stopping
            || view.holdings.has_a_stopping_worker()
            || view.chain.is_disk_hung(now_us)
            || view.is_left_behind
            || self.resigned_us.is_some_and(|at_us| now_us < at_us + BACK_OFF * timers.silence_us)
            || self.skipped_us.is_some_and(|at_us| now_us < at_us + timers.silence_us);
        let handicaps =
            stuck as u64 + u64::from(deaf) + u64::from(self.is_alone(now_us, view)) + u64::from(backs_off);
        let limp_us = if view.stalls.recent_us(now_us) > timers.most_suspicion_us { LIMP_US } else { 0 };
        let cost_us = view.peers.cost_us(now_us, &view.layout) + limp_us + handicaps * HANDICAP_US;
        u32::try_from(cost_us + surcharge_us(now_us, view)).unwrap_or(u32::MAX)
    }

    /// Votes that the others have not joined may be for batches that they cannot get. A leader with
    /// those in its chain would get nothing committed either.
    fn is_alone(&self, now_us: Micros, view: &View) -> bool {
        // Between continents, the others' votes may only be on their way.
        let votes_us = view.peers.quorum_vote_us(now_us, view.sync_us).unwrap_or(0);
        view.chain.accepted().id.index > view.chain.committed().id.index
            && view.commits.waited_us(now_us, 0, &view.timers) >= votes_us
            && self.suspicion.is_reported(now_us, view)
            && self.suspects(now_us, view)
    }

    /// The term to promise now, if there is one. It is always one that should be won, so a replica that is cut
    /// off never unseats a working leader.
    pub fn next_term(&mut self, now_us: Micros, view: &View) -> Option<Term> {
        let term = view.chain.term();
        let invited = view.peers.newest(term.leader).is_some_and(|leader| {
            leader.term == term
                && leader.gossip.successor == Some(view.me)
                && view.ballot().vote >= leader.vote
        });
        if invited {
            return Some(Term { number: term.number + 1, leader: view.me, incarnation: view.incarnation });
        }
        let successors = self.successors(now_us, view);
        // Only its candidate knows whether a cold start may go ahead, so there each stands for itself, in turn.
        let choice = (0..).zip(successors).find(|(_, it)| !it.is_cold || it.term.leader == view.me);
        let Some((place, successor)) = choice else {
            self.viable_since_us = None;
            return None;
        };
        // One with a handicap may have the longest chain, and be able to win before its rivals are.
        // Suspicions wait for no disk, so it lets only the links' round trip pass.
        let links_us =
            view.peers.quorum_round_trip_us(now_us).unwrap_or(0).max(view.layout.longest_round_trip_us());
        let turn_us = |round_trip_us| round_trip_us + 2 * view.timers.heartbeat_us;
        // A suspicion can overtake its author's last vote. Replicas that did not wait for that would split.
        // On slow disks a split costs a whole sync, so the first in the order gets time to be heard.
        let may_split = view.spares_the_disks() && successor.rank > 0;
        let wait_us = (place * turn_us(view.timers.round_trip_us))
            .max(u64::from(successor.passes_over) * 2 * view.timers.pace_us)
            .max(
                u64::from(successor.is_handicapped || successor.is_behind || may_split)
                    * turn_us(links_us.min(view.timers.round_trip_us)),
            );
        (now_us >= *self.viable_since_us.get_or_insert(now_us) + wait_us).then(|| {
            self.adopting = successor.is_behind.then(|| (successor.term, Adoption::default()));
            successor.term
        })
    }

    /// Those whom the current suspicions would elect, best first.
    fn successors(&mut self, now_us: Micros, view: &View) -> Vec<Successor> {
        let term = view.chain.term();
        let others = view.peers.recent(now_us).filter(|it| it.gossip.suspects && it.term == term);
        let own =
            self.suspects(now_us, view).then(|| Ballot { vote: view.chain.accepted().id, ..view.ballot() });
        if own.is_some() {
            let since_us = *self.suspecting_since_us.get_or_insert(now_us);
            self.settle_for_six = now_us >= since_us + view.timers.seventh_us;
        }
        // The others' suspicions may have been slow to arrive, and be over. If they are not, four of them will
        // promise without this replica.
        if own.is_none() || others.clone().count() + 1 < QUORUM {
            return Vec::new();
        }
        let may_lead = view.may_lead();
        let own_offer = own.filter(|_| may_lead).map(|own| (view.me, own, self.cost_us(now_us, view)));
        let offers =
            others.clone().map(|it| (it.author, it.coming_ballot(), it.gossip.cost)).chain(own_offer);
        let order = view.chain.committed().successors;
        let rank = |replica| order.iter().position(|&it| it == replica).unwrap_or(REPLICAS);
        let first = offers.clone().filter(|&(.., cost_us)| Micros::from(cost_us) < HANDICAP_US);
        let first = first.map(|(replica, ..)| rank(replica)).min();
        let successor = |(leader, ballot, cost_us): (ReplicaId, Ballot, u32)| {
            let mut supporters = [None; REPLICAS];
            let candidate = view.peers.newest(leader);
            let is_heard = |by, incarnation| candidate.is_none_or(|it| hears(it, by, incarnation, view));
            supporters[view.me.index()] = own.filter(|own| is_heard(view.me, own.incarnation));
            for other in others.clone().filter(|it| hears(it, leader, ballot.incarnation, view)) {
                supporters[other.author.index()] =
                    is_heard(other.author, other.incarnation).then(|| other.coming_ballot());
            }
            let start = |vote| elects(&supporters, view.roll(), self.candidate(vote, &supporters, view));
            let highest = supporters.iter().flatten().map(|it| it.vote).max()?;
            let is_behind = leader == view.me
                && start(ballot.vote) != Some(Start::Warm)
                && start(highest) == Some(Start::Warm);
            let start = start(if is_behind { highest } else { ballot.vote })?;
            let is_caught_up =
                ballot.standing == Standing::Active && !view.roll().struck.contains(leader.index());
            (start != Start::Warm || is_caught_up).then(|| Successor {
                is_cold: start != Start::Warm,
                is_behind,
                is_handicapped: Micros::from(cost_us) >= HANDICAP_US,
                rank: rank(leader),
                passes_over: first.is_some_and(|first| first < rank(leader)),
                term: Term { number: term.number + 1, leader, incarnation: ballot.incarnation },
            })
        };
        let mut successors: Vec<Successor> = offers.filter_map(successor).collect();
        successors.sort_unstable();
        successors
    }

    /// Whether the promises so far have elected this replica in its own term.
    pub fn count(&mut self, now_us: Micros, view: &View) -> Option<Start> {
        let (term, own) = (view.chain.term(), view.ballot());
        if !is_own_term(view) || own.term != term || own.vote != view.chain.tip().id || self.won {
            return None;
        }
        self.suspicion.resigned |= self.adopting.is_none() && self.has_lost(now_us, view);
        let promises = view.peers.ballots(own).map(|ballot| ballot.filter(|ballot| ballot.term == term));
        let standings = promises.map(|ballot| ballot.map(|ballot| (ballot.incarnation, ballot.standing)));
        if standings != self.promised.0 {
            self.promised = (standings, now_us);
        }
        // A standing only ever rises. So if each has said the same again, all were true when the last came.
        let mut others = ReplicaId::all().filter(|&it| it != view.me && promises[it.index()].is_some());
        let is_confirmed = others.all(|replica| view.peers.has_spoken_since(replica, self.promised.1));
        let candidate = Candidate { is_confirmed, ..self.candidate(own.vote, &promises, view) };
        elects(&promises, view.roll(), candidate)
            .filter(|_| view.may_lead())
            // One that has restarted takes the venue's time from four wall clocks.
            .filter(|_| own.standing == Standing::Active || view.peers.live(now_us).count() + 1 >= QUORUM)
    }

    /// Whether this candidate would not win even if all in reach promised. Votes can pass its own while it stands,
    /// and the others need not wait to find that out.
    fn has_lost(&self, now_us: Micros, view: &View) -> bool {
        let (own, mut ballots) = (view.ballot(), [None; REPLICAS]);
        ballots[view.me.index()] = Some(own);
        // While a quorum is prompt, nobody else is waited for.
        let is_prompt = |it: &Heard| view.peers.recent(now_us).any(|recent| recent.author == it.author);
        let waits = view.peers.recent(now_us).count() + 1 < QUORUM;
        for other in view.peers.heard(now_us).filter(|it| waits || is_prompt(it)) {
            ballots[other.author.index()] =
                hears(other, view.me, view.incarnation, view).then(|| other.ballot());
        }
        let candidate = Candidate { settle_for_six: true, ..self.candidate(own.vote, &ballots, view) };
        elects(&ballots, view.roll(), candidate).is_none()
    }

    /// For a leader: the replica that should take over, if one has been better placed for a while.
    pub fn better_placed(&mut self, now_us: Micros, view: &View) -> Option<ReplicaId> {
        let own_us = u64::from(self.cost_us(now_us, view));
        // Leading is what fills narrow links, so any follower seems better placed.
        let margin_us =
            if view.narrowness.is_shared { HANDICAP_US / 2 } else { handover_margin_us(&view.timers) };
        let committed = view.chain.committed().id;
        let best = view
            .peers
            .recent(now_us)
            .filter(|it| it.standing == Standing::Active && it.vote.term == committed.term)
            .filter(|it| it.vote.index + view.timers.silence_us / view.timers.pace_us >= committed.index)
            .filter(|it| hears_a_quorum(it, view) && !view.chain.tip().struck.contains(it.author.index()))
            .map(|it| (u64::from(it.gossip.cost), it.author))
            .min()
            .filter(|&(cost_us, _)| cost_us + margin_us < own_us && committed.term == view.chain.term());
        // One that has just been deaf compares its own trouble with what the others said before theirs.
        let Some((cost_us, replica)) = best.filter(|_| !self.suspects(now_us, view)) else {
            self.outclassed = None;
            return None;
        };
        // Where most workers keep stalling, the best replica is only the one whose worker ran last.
        let handicapped = view.peers.recent(now_us).filter(|it| u64::from(it.gossip.cost) >= HANDICAP_US);
        if own_us >= HANDICAP_US && handicapped.count() + 1 >= QUORUM {
            self.all_ail_until_us = now_us + OUTCLASSED_US;
        }
        let is_leaving = self.is_stopping || view.holdings.has_a_stopping_worker();
        let urgent = cost_us + HANDICAP_US / 2 < own_us && (is_leaving || now_us >= self.all_ail_until_us);
        // When all links slow down, this replica's cost shows it before the others' have had time to. So the wait
        // begins again for as long as theirs are rising.
        self.outclassed.take_if(|&mut (_, then_us)| cost_us > then_us + margin_us);
        let (since_us, _) = *self.outclassed.get_or_insert((now_us, cost_us));
        let lasting_us = OUTCLASSED_US + 2 * view.timers.round_trip_us;
        (urgent || now_us >= since_us + lasting_us).then_some(replica)
    }

    /// For a forecast, which takes the promises for confirmed.
    fn candidate(&self, vote: AnchorId, ballots: &[Option<Ballot>], view: &View) -> Candidate {
        Candidate {
            vote,
            unborn: view.chain.is_unborn(),
            is_confirmed: true,
            settle_for_six: self.settle_for_six,
            forced: forcing::may_force(ballots, view),
            survivors: if forcing::is_first_try(view) { view.history.plan.survivors } else { Replicas::NONE },
        }
    }
}

/// By how much another replica must be better placed than the leader.
pub fn handover_margin_us(timers: &Timers) -> Micros {
    8_000 + timers.round_trip_us / 4
}

fn is_own_term(view: &View) -> bool {
    let term = view.chain.term();
    term.leader == view.me && term.incarnation == view.incarnation
}

/// Whether `listener` has heard `speaker` lately. A term needs its leader and a quorum to hear each other.
fn hears(listener: &Heard, speaker: ReplicaId, incarnation: Incarnation, view: &View) -> bool {
    let (echo, timers) = (listener.gossip.echoes[speaker.index()], &view.timers);
    let is_fresh = Micros::from(echo.held_us) < timers.idle_heartbeat_us + timers.most_suspicion_us;
    listener.author == speaker || echo.incarnation == incarnation && is_fresh
}

/// A handicap outweighs any number of replicas out of reach, so a low cost does not show this.
fn hears_a_quorum(listener: &Heard, view: &View) -> bool {
    let members = ReplicaId::all().zip(view.chain.committed().members);
    members.filter(|&(replica, incarnation)| hears(listener, replica, incarnation, view)).count() >= QUORUM
}

#[cfg(test)]
mod tests;
