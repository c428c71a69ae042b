//! The read index: an anchor that is at least as new as every one that had been committed, anywhere, when a read came.
//!
//! Raft asks its leader. Here every primary counts votes for itself, so one may know of a commit before the leader does, and
//! a trip to the leader would only add time. So a primary asks all the others for their ballots. Once those of a quorum show no
//! vote beyond what it has committed itself, its newest committed anchor is the read index. Nothing is written, and no clock is read.
//!
//! That is the test by which a candidate knows that its chain holds every commit, and it is safe for the same reasons:
//!
//! - An anchor that had been committed was on the disks of a quorum. One of those answers after the read came, and its vote
//!   is still for that anchor or a later one. A leader that was deposed without knowing it so finds no quorum.
//! - Only the incarnations that the committed anchor names count, and only if they are caught up. They have run since before
//!   that anchor, so they have forgotten nothing that followed it. One that came back with an old disk counts for nothing.
//!
//! A vote that never commits holds a read up until the next term's first anchor does, since that outranks it.

use std::cmp::Reverse;
use std::collections::VecDeque;

use tidewater_dag::quorum::{Ballot, elects_warm};
use tidewater_policy::planted::Bug;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{ToExecutor, ToPrimary};
use tidewater_types::{Incarnation, NodeId, QUORUM, REPLICAS, ReplicaId};

use crate::view::View;

/// For each replica. More gather only while this one falls behind.
const MOST_AHEAD: usize = 1_024;

/// A ballot, and the round that it answers. It answers every earlier round too.
type Answer = (u64, Ballot);

#[derive(Default)]
pub struct ReadIndex {
    /// Each replica's answers whose votes are not known to be committed, oldest first.
    ahead: [VecDeque<Answer>; REPLICAS],
    /// Its newest whose vote is.
    behind: [Option<Answer>; REPLICAS],
    asked: u64,
    confirmed: u64,
}

pub fn answer(asker: Incarnation, round: u64, view: &View) -> ToPrimary {
    let Ballot { incarnation, standing, term, vote } = view.ballot();
    ToPrimary::Ballot { asker, round, incarnation, standing, term, vote }
}

impl ReadIndex {
    pub fn ask(&mut self, round: u64, view: &View, out: &mut Outbox) {
        self.asked = round;
        self.hear(view.me, round, view.ballot());
        let others = ReplicaId::all().filter(|&replica| replica != view.me).map(NodeId::Primary);
        out.multicast(others, ToPrimary::NeedBallot { asker: view.incarnation, round });
    }

    pub fn hear(&mut self, replica: ReplicaId, round: u64, ballot: Ballot) {
        let ahead = &mut self.ahead[replica.index()];
        let is_full = ahead.len() >= MOST_AHEAD;
        ahead.pop_back_if(|(_, last)| *last == ballot || is_full);
        ahead.push_back((round, ballot));
    }

    /// The message for the executor, if another round has been confirmed.
    pub fn poll(&mut self, view: &View) -> Option<ToExecutor> {
        if self.asked <= self.confirmed {
            return None;
        }
        let committed = view.chain.committed();
        for (ahead, behind) in self.ahead.iter_mut().zip(&mut self.behind) {
            while let Some(answer) = ahead.pop_front_if(|(_, ballot)| ballot.vote <= committed.id) {
                *behind = Some(answer);
            }
        }
        let has_a_quorum = |&round: &u64| {
            let is_new = |&(answered, _): &Answer| answered >= round || Bug::ReadOnOldBallots.is_planted();
            let ballots = self.behind.map(|answer| Some(answer.filter(is_new)?.1));
            // Each was true after the read came, and only commits from before that matter. So they need not be repeated.
            elects_warm(&ballots, view.chain.roll(committed), committed.id, true)
                || Bug::ReadWithAnyFour.is_planted() && ballots.iter().flatten().count() >= QUORUM
        };
        let mut rounds = self.behind.map(|answer| answer.map_or(0, |(round, _)| round));
        rounds.sort_unstable_by_key(|&round| Reverse(round));
        self.confirmed = rounds.into_iter().take_while(|&round| round > self.confirmed).find(has_a_quorum)?;
        Some(ToExecutor::ReadIndex { round: self.confirmed, index: committed.id.index })
    }
}
