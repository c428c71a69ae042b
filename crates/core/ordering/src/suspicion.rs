//! Whether this replica suspects the leader of its term. A suspicion binds nobody, and ends with its cause.
//!
//! | a primary suspects the leader when | after |
//! |---|---|
//! | The leader gives up | At once |
//! | Their link closes | Once it has voted for the anchors that it has, or after 8 ms |
//! | It is silent | 25 to 37 ms, going by the stalls that it has reported |
//! | It is heard, and its vertices show that it hears no quorum | As long as in the last row |
//! | It proposed a batch that fewer than four hold, and that cannot be fetched | 30 ms and a round trip |
//! | Its anchors do not commit | `100 ms + 10 × pace + 2 × round trip` (168 ms on `continental`) |
//!
//! The second and last waits double with each term that commits nothing. Where a quorum's links and syncs, or
//! commits, take much longer than the configured round trip, every timer follows the measured time instead.
//!
//! A primary blames nobody for the time in which it was itself kept from running. The short wait for a silent leader
//! begins again after each stall. The wait for a commit only stands still, so it also ends for one that stalls all the time.

use tidewater_types::{Micros, QUORUM, ReplicaId};

use crate::peers::Heard;
use crate::view::View;

/// Patience doubles with each term that commits nothing, this many times at most.
const MOST_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub struct Suspicion {
    /// When this term was promised, or won.
    term_us: Micros,
    /// The terms that have been promised since the last commit.
    terms: u32,
    number: u64,
    /// When this replica last heard no quorum.
    deaf_us: Micros,
    /// How much of the wait for the next commit it has spent stalled.
    stalled_us: Micros,
    /// This replica has given its own term up.
    pub resigned: bool,
    /// It is handing its own term over to this replica.
    pub successor: Option<ReplicaId>,
}

impl Suspicion {
    /// Promises that split and then join are one attempt, so terms of one `number` count once.
    pub fn note_term(&mut self, now_us: Micros, number: u64) {
        let is_new = std::mem::replace(&mut self.number, number) != number;
        (self.term_us, self.terms, self.resigned) = (now_us, self.terms.saturating_add(is_new.into()), false);
        self.successor = None;
    }

    pub fn note_win(&mut self, now_us: Micros) {
        (self.term_us, self.resigned) = (now_us, false);
    }

    /// Call it once in every poll.
    pub fn follow(&mut self, now_us: Micros, view: &View) {
        let waited_us = view.commits.waited_us(now_us, self.term_us, &view.timers);
        self.stalled_us = self.stalled_us.saturating_add(view.stalls.ended_us()).min(waited_us);
        self.deaf_us = if hears_quorum(now_us, view) { self.deaf_us } else { now_us };
    }

    pub fn note_commit(&mut self) {
        self.terms = 0;
    }

    /// Whether the leader is gone, has given up, is silent, gets nothing committed, or has proposed batches
    /// that cannot be had.
    pub fn suspects(&self, now_us: Micros, view: &View) -> bool {
        let (term, timers) = (view.chain.term(), &view.timers);
        // A leader that is handing over writes no anchors, so its successor's silence counts as its own.
        let is_silent = |successor| {
            let heard_us = view.peers.received_us(successor);
            successor != view.me && now_us > heard_us + timers.idle_heartbeat_us + timers.most_suspicion_us
        };
        // Links that have just slowed down have been measured one way only, and may deliver in lumps.
        let has_slowed = view.slow_round_trip_us.is_some_and(|us| now_us < self.deaf_us + 6 * us);
        let gone = if term.leader == view.me {
            term.incarnation != view.incarnation
                || self.resigned
                || self.is_deaf(now_us, view)
                || self.successor.is_some_and(is_silent)
        } else {
            // What the leader said while all links stood still takes a round trip to be taken back, and the
            // first measure of that is only the way here.
            // One that never hears a quorum, at the end of a spoke, waits only for a while.
            let is_current = !has_slowed && now_us > self.deaf_us + 2 * view.layout.longest_round_trip_us()
                || !hears_quorum(now_us, view)
                    && self.waited_us(now_us, view) > timers.seventh_us + 2 * timers.round_trip_us;
            view.has_lost_its_leader(now_us)
                || now_us >= self.silent_us(view)
                || view.peers.newest(term.leader).is_some_and(|it| {
                    it.term >= term
                        && (it.incarnation != term.incarnation
                            || (it.gossip.suspects || shows_deafness(it, view)) && is_current
                            || it.gossip.successor.is_some_and(is_silent))
                })
        };
        let allowed_us = timers.silence_us << (self.doublings() + u32::from(is_settling(view) || has_slowed));
        let stuck = self.waited_us(now_us, view) > allowed_us;
        term.number == 0 || gone || stuck || view.holdings.is_starved() && self.is_reported(now_us, view)
    }

    /// Whether a leader has cause to give its term up for good. One that hears no quorum says so at once, which lets
    /// the others replace it, and holds on: every link may just have become slow, and no successor would do better.
    pub fn is_hopeless(&self, now_us: Micros, view: &View) -> bool {
        self.suspects(now_us, view)
            && (hears_quorum(now_us, view) || self.waited_us(now_us, view) > view.timers.deaf_leader_us)
    }

    /// For how long a commit has been due while this replica was running.
    fn waited_us(&self, now_us: Micros, view: &View) -> Micros {
        view.commits.waited_us(now_us, self.term_us, &view.timers).saturating_sub(self.stalled_us)
    }

    fn is_deaf(&self, now_us: Micros, view: &View) -> bool {
        !hears_quorum(now_us, view) && now_us > self.since_us(view) + view.timers.absence_us
    }

    /// Nobody is to blame for what happened before this.
    fn since_us(&self, view: &View) -> Micros {
        self.term_us.max(view.stalls.woke_us())
    }

    /// When the leader will have been silent for too long, going by its recent stalls.
    pub fn silent_us(&self, view: &View) -> Micros {
        let (leader, timers) = (view.chain.term().leader, &view.timers);
        let stall_us = view.peers.newest(leader).map_or(0, |it| Micros::from(it.gossip.stall_us));
        let patience_us = (timers.heartbeat_us + 2 * stall_us)
            .clamp(timers.least_suspicion_us, timers.most_suspicion_us)
            + if is_settling(view) { timers.round_trip_us } else { 0 };
        // A successor that has not heard of its term leads nobody, however much it talks.
        let is_aware =
            view.peers.newest(leader).is_some_and(|it| it.term.max(it.gossip.promising) >= view.chain.term());
        let heard_us = if is_aware { view.peers.received_us(leader) } else { 0 };
        // When every link has just slowed down, the leader's may only be the last to deliver again.
        // The first measure of that is only the way here.
        let heard_us = heard_us.max(view.slow_round_trip_us.map_or(0, |us| self.deaf_us + 2 * us));
        heard_us.max(self.since_us(view)) + (patience_us << self.doublings())
    }

    fn doublings(&self) -> u32 {
        self.terms.saturating_sub(1).min(MOST_DOUBLINGS)
    }

    /// What a worker says just after a commit or a promise may be from before it.
    pub fn is_reported(&self, now_us: Micros, view: &View) -> bool {
        now_us > self.term_us.max(view.commits.committed_us()) + view.timers.report_us
    }
}

fn hears_quorum(now_us: Micros, view: &View) -> bool {
    view.peers.recent(now_us).count() + 1 >= QUORUM
}

/// A leader that keeps stalling is never awake for long enough to call itself deaf.
fn shows_deafness(leader: &Heard, view: &View) -> bool {
    let echoes = leader.gossip.echoes.iter().filter(|echo| echo.incarnation.0 != 0);
    echoes.filter(|echo| Micros::from(echo.held_us) < view.timers.silence_us).count() + 1 < QUORUM
}

/// A term's first commit takes the promises' round trip as well as its own.
fn is_settling(view: &View) -> bool {
    view.chain.committed().id.term != view.chain.term()
}
