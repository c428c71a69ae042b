//! When the leader strikes replicas out. [`tidewater_dag::quorum`] says what that does, and is safe whoever is struck.
//!
//! A strike has a price: until the lost replicas are back in, every quorum needs three of those that were left. So it is
//! made only where one more restart would stop the venue, and only once that has lasted.

use tidewater_dag::quorum::most_few;
use tidewater_types::dag::{Anchor, Replicas};
use tidewater_types::{Incarnation, Micros, QUORUM, REPLICAS, ReplicaId};

use crate::view::View;

/// A restart needs no person after 10 s. The rest is for noticing the loss, a takeover, and two commits.
const PATIENCE_US: Micros = 8_000_000;

pub struct Losses {
    pub patience_us: Micros,
    /// For how long four alone have been caught up, without hearing this run of each replica.
    lost_us: [(Option<Incarnation>, Micros); REPLICAS],
    watched_us: Micros,
    /// Whether four replicas heard each other then.
    pub has_quorum: bool,
}

impl Default for Losses {
    fn default() -> Self {
        Self { patience_us: PATIENCE_US, lost_us: Default::default(), watched_us: 0, has_quorum: false }
    }
}

impl Losses {
    /// Whom to strike in the anchor after `parent`: nobody, unless that makes the rest few.
    pub fn strikes(&self, parent: &Anchor) -> Replicas {
        let lost = Replicas::from_iter((0..REPLICAS).filter(|&at| self.lost_us[at].1 > self.patience_us));
        let leaves_few = |struck: Replicas| REPLICAS - struck.count() <= most_few(REPLICAS);
        if !leaves_few(parent.struck) && leaves_few(parent.struck | lost) { lost } else { Replicas::NONE }
    }
}

/// Every primary keeps count, so a takeover loses nothing. Time without a quorum does not count, nor does a pause, or
/// the first four to meet after an outage would strike the rest.
pub fn watch(now_us: Micros, view: &mut View) {
    let (caught_up, losses) = (view.caught_up(now_us), &mut view.losses);
    let passed_us = (now_us - std::mem::replace(&mut losses.watched_us, now_us)).min(view.timers.silence_us);
    losses.has_quorum = view.peers.live(now_us).count() + 1 >= QUORUM;
    for (replica, (run, lost_us)) in ReplicaId::all().zip(&mut losses.lost_us) {
        let newest = view.peers.newest(replica).map(|it| it.incarnation);
        let is_live = replica == view.me || view.peers.live(now_us).any(|it| it.author == replica);
        if std::mem::replace(run, newest) != newest || is_live || caught_up > QUORUM {
            *lost_us = 0;
        } else if caught_up == QUORUM {
            *lost_us += passed_us;
        }
    }
}
