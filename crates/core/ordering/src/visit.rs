//! How a primary without data finds the venue's history, when none is live.
//!
//! The venue may be waiting for this very replica: as the fourth beside three that are caught up, or in a forced start. But
//! machines of a history that was given up greet it just as those do, and only their vertices tell them apart. So it
//! *visits*: it links with the primaries of every history that greets it, and listens. It says nothing and stores nothing,
//! so nothing passes from one history to another. A visit ends only with a fresh start, in a history that can take it in.

use std::collections::BTreeMap;

use tidewater_types::dag::Standing;
use tidewater_types::epoch::Lineage;
use tidewater_types::{Micros, QUORUM, ReplicaId};

use crate::Primary;
use crate::peers::Heard;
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
    pub fn note_greeting(&mut self, now_us: Micros, mine: Lineage, peer: ReplicaId, theirs: Lineage) {
        let is_later = theirs.begun && theirs.epoch > mine.epoch;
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

    /// The history that a visit has found. The process must start afresh in it.
    pub fn found_history(&self, now_us: Micros) -> Option<Lineage> {
        let (visit, heard) = (self.visit.as_ref()?, self.view.peers.heard(now_us));
        let is_going_on = |history: &Lineage| {
            history.is_live
                || can_take_in(heard.clone().filter(|it| visit.history_of(it.author).is_with(*history)))
        };
        let histories = heard.clone().map(|it| visit.history_of(it.author));
        histories.filter(is_going_on).max_by_key(|it| (it.epoch, it.begun))
    }

    /// Whether its being in a history is any sign that this is the venue's. One without data may only have followed another.
    pub fn vouches(&self) -> bool {
        self.view.standing != Standing::Blank || self.election.is_forced()
    }
}
