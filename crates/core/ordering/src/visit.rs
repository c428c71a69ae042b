//! How a primary without data finds the venue's history, when none is live.
//!
//! The venue may be waiting for this very replica: as the fourth beside three that are caught up, or in a forced start. But
//! machines of a history that was given up greet it just as those do, and only their vertices tell them apart. So it
//! *visits*: it links with the primaries of every history that greets it, and listens. It says nothing and stores nothing,
//! so nothing passes from one history to another. A visit ends only with a fresh start, in a history that can take it in.

use std::collections::BTreeMap;

use tidewater_types::dag::{Replicas, Standing};
use tidewater_types::epoch::{Lineage, Stake};
use tidewater_types::machine::Now;
use tidewater_types::{Micros, QUORUM, ReplicaId};

use crate::Primary;
use crate::peers::Heard;
use crate::primary::Role;
use crate::view::View;

pub(crate) struct Visit {
    /// How each primary has greeted this one since the visit began. Those that had linked before are of `home`.
    hosts: BTreeMap<ReplicaId, Lineage>,
    home: Lineage,
    /// A node greets in one history at a time: this one, and since when. Links between primaries outlast a change.
    turn: (Lineage, Micros),
}

impl Visit {
    fn history_of(&self, replica: ReplicaId) -> Lineage {
        self.hosts.get(&replica).copied().unwrap_or(self.home)
    }

    pub(crate) fn complaint(&self) -> String {
        let hosts =
            self.hosts.iter().map(|(replica, it)| format!("replica {replica} is in epoch {}", it.epoch));
        format!(
            "a history to join, since it lacks its data: {}. It takes four replicas of one history that have theirs, or \
             three that are caught up, or one with --force-start",
            Vec::from_iter(hosts).join(", ")
        )
    }
}

/// Whether these primaries of one history could go on with empty replicas.
fn can_take_in<'a>(hosts: impl Iterator<Item = &'a Heard> + Clone) -> bool {
    hosts.clone().any(|it| it.gossip.is_forced && it.vote.index > 0)
        || hosts.clone().filter(|it| it.standing == Standing::Active).count() + 1 >= QUORUM
        || hosts.filter(|it| it.standing != Standing::Blank).count() >= QUORUM
}

/// Long enough for every peer to have been dialled again, and to have spoken.
fn linking_us(view: &View) -> Micros {
    view.timers.seventh_us + view.timers.dial_us
}

impl Primary {
    /// Another primary has greeted this one, which stays in the history that is `mine`.
    pub fn note_greeting(&mut self, now: Now, mine: Lineage, peer: ReplicaId, theirs: Lineage) {
        let now_us = now.mono_us;
        if theirs.is_live && theirs.epoch <= mine.epoch && !theirs.is_with(mine) {
            self.stand_down(now_us);
        }
        let is_later = theirs.begun && theirs.epoch > mine.epoch;
        let stake =
            Stake::new(Lineage { is_live: self.is_live(now_us), ..mine }, self.committed_time(), now.wall_ms);
        self.note_later_survivor(peer, is_later && self.vouches() && stake.yields_to(theirs));
        if is_later && self.visit.is_none() && self.is_homeless(now_us, mine) {
            tracing::warn!(epoch = %theirs.epoch, "listening for the venue's history, since none is live");
            self.visit = Some(Visit { hosts: BTreeMap::new(), home: mine, turn: (theirs, now_us) });
        }
        let Some(visit) = &mut self.visit else { return };
        visit.hosts.insert(peer, theirs);
        let is_a_host = is_later || theirs.is_with(mine) && theirs.is_born() && theirs != theirs.as_visitor();
        let (history, since_us) = visit.turn;
        if is_a_host && !theirs.is_with(history) && now_us >= since_us + linking_us(&self.view) {
            visit.turn = (theirs, now_us);
        }
    }

    /// The venue trades in another history, which this replica will not enter. So its own was given up, and must not come back
    /// to life by taking an empty replica in.
    fn stand_down(&mut self, now_us: Micros) {
        if self.view.standing == Standing::Active && !self.has_quorum(now_us) {
            tracing::warn!(
                "the venue trades in another history, so this replica no longer counts as caught up"
            );
            self.role = Role::Following;
            self.reincarnate(self.view.standing.after_a_strike());
        }
    }

    /// Whether it lacks its data, and its own history has had time to show that it can take it in.
    fn is_homeless(&self, now_us: Micros, mine: Lineage) -> bool {
        let view = &self.view;
        let is_forsaken = !self.vouches()
            && now_us >= view.commits.committed_us() + 2 * linking_us(view)
            && !can_take_in(view.peers.all().filter(|it| view.peers.is_linked(it.author)));
        view.standing == Standing::Blank && (!mine.is_born() || is_forsaken)
    }

    /// How it must greet, while it visits.
    pub fn visiting(&self) -> Option<Lineage> {
        self.visit.as_ref().map(|visit| visit.turn.0.as_visitor())
    }

    /// The history that a visit has found, and its [survivors](Self::survivors). The process must start afresh in it.
    pub fn found_history(&self, now: Now) -> Option<(Lineage, Replicas)> {
        let (visit, heard) = (self.visit.as_ref()?, self.view.peers.heard(now.mono_us));
        let is_of = |it: &Heard, history| visit.history_of(it.author).is_with(history);
        let is_going_on = |&history: &Lineage| {
            history.is_live || can_take_in(heard.clone().filter(|it| is_of(it, history)))
        };
        // A damaged disk may still hold commits that no other does.
        let stake = Stake::new(visit.home, self.committed_time(), now.wall_ms);
        let histories = heard.clone().map(|it| visit.history_of(it.author));
        let histories = histories.filter(|&it| it.is_with(visit.home) || stake.yields_to(it));
        let history = histories.filter(is_going_on).max_by_key(|it| (it.began, it.epoch, it.begun))?;
        // A forced start must also wait for those of a history that may have followed this one.
        let is_later =
            |it: Lineage| it.epoch > history.epoch && Stake::new(history, 0, now.wall_ms).yields_to(it);
        let is_stranger = |it: &&Heard| !is_of(it, history) && !is_later(visit.history_of(it.author));
        let strangers = self.view.peers.all().filter(is_stranger).map(|it| it.author.index());
        Some((history, self.view.survivors - strangers.collect()))
    }

    /// Whether its being in a history is any sign that this is the venue's. One without data may only have followed another.
    pub fn vouches(&self) -> bool {
        self.view.standing != Standing::Blank || self.election.is_forced()
    }
}
