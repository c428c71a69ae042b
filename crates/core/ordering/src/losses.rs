//! When the leader strikes replicas out. [`tidewater_dag::quorum`] says what that does, and is safe whoever is struck.
//!
//! A strike has a price: until the lost replicas are back in, every quorum needs three of those that were left. So it is
//! made only where one more restart would stop the venue, and only once that has lasted. A replica is lost only if none
//! of the four is in touch with it, so no four that hear each other are broken up.

use tidewater_dag::quorum::most_few;
use tidewater_types::dag::{Anchor, Replicas, Standing, Start};
use tidewater_types::{Incarnation, Micros, QUORUM, REPLICAS, ReplicaId};

use crate::peers::Heard;
use crate::view::View;

/// A restart needs no person after 10 s. The rest is for noticing the loss, a takeover, and two commits.
const PATIENCE_US: Micros = 8_000_000;

pub struct Losses {
    pub patience_us: Micros,
    /// For how long four alone have been caught up, without being in touch with this run of each replica.
    lost_us: [(Option<Incarnation>, Micros); REPLICAS],
    watched_us: Micros,
}

impl Default for Losses {
    fn default() -> Self {
        Self { patience_us: PATIENCE_US, lost_us: Default::default(), watched_us: 0 }
    }
}

impl Losses {
    /// Whom to strike in the anchor after `parent`: nobody, unless that makes the rest few.
    pub fn strikes(&self, parent: &Anchor) -> Replicas {
        let lost_for =
            |span_us| Replicas::from_iter((0..REPLICAS).filter(|&at| self.lost_us[at].1 > span_us));
        let is_due = !leaves_few(parent.struck) && leaves_few(parent.struck | lost_for(self.patience_us));
        // Three that fail together are not missed in the same instant, and it takes all three to leave four.
        if is_due { lost_for(self.patience_us / 2) } else { Replicas::NONE }
    }
}

fn leaves_few(struck: Replicas) -> bool {
    REPLICAS - struck.count() <= most_few(REPLICAS)
}

/// Whether this replica has voted for its own strike, and must now take a new incarnation. Until the rest are few for good,
/// they may need it as a witness. A cold start may need its vote, which counts only under a new name.
pub fn is_struck_out(view: &View) -> bool {
    let (roll, me) = (view.roll(), view.me.index());
    let is_a_witness = roll.has_witnesses
        && view.standing == Standing::Active
        && roll.start == Start::Warm
        && leaves_few(roll.struck)
        && !view.chain.committed().is_few;
    roll.members[me] == view.incarnation && roll.struck.contains(me) && !is_a_witness
}

/// For the leader of a warm term: the struck replicas that its next anchor must not link to, since that would name them.
///
/// While only three are caught up, the few are not given up for a replica that cannot vote yet, and may restart before it can.
/// While only two are, they stay four. But a term's first anchor must show four promises.
pub fn held_back(now_us: Micros, is_first: bool, view: &View) -> Replicas {
    let (parent, term, caught_up) = (view.chain.tip(), view.chain.term(), view.caught_up(now_us));
    if !parent.is_few || caught_up >= QUORUM {
        return Replicas::NONE;
    }
    let promises = view.peers.all().filter(|it| it.term == term);
    let spare = if is_first { (promises.clone().count() + 1).saturating_sub(QUORUM) } else { REPLICAS };
    let unready = promises.filter(|it| {
        parent.struck.contains(it.author.index()) && (it.vote.term != term || caught_up + 1 < QUORUM)
    });
    unready.take(spare).map(|it| it.author.index()).collect()
}

/// The replicas that this one is in touch with, or one of its peers that are caught up.
fn in_touch(now_us: Micros, view: &View) -> Replicas {
    let hears = |listener: &Heard, speaker: ReplicaId, within_us: Micros| {
        let echo = listener.gossip.echoes[speaker.index()];
        echo.incarnation.0 != 0 && Micros::from(echo.held_us) < within_us
    };
    let is_in_touch = |&replica: &ReplicaId| {
        let its = view.peers.heard(now_us).find(|it| it.author == replica);
        // The links of one that hears nothing stall one by one, for want of acknowledgements. So its last word counts, and may
        // be from soon after it went deaf.
        let within_us = if its.is_some() { view.timers.silence_us } else { view.timers.absence_us };
        let meets = |peer: &Heard| {
            let run = peer.gossip.echoes[replica.index()].incarnation;
            let last = its.or(view.peers.newest(replica).filter(|it| it.incarnation == run));
            hears(peer, replica, view.timers.silence_us)
                && last.is_none_or(|last| hears(last, peer.author, within_us))
        };
        replica == view.me
            || view.peers.live(now_us).any(|it| it.author == replica)
            || view.peers.active(now_us).any(meets)
    };
    ReplicaId::all().filter(is_in_touch).map(ReplicaId::index).collect()
}

/// Every primary keeps count, so a takeover loses nothing. Time without a quorum does not count, nor does a pause, or
/// the first four to meet after an outage would strike the rest.
pub fn watch(now_us: Micros, view: &mut View) {
    let (caught_up, in_touch, losses) = (view.caught_up(now_us), in_touch(now_us, view), &mut view.losses);
    let passed_us = (now_us - std::mem::replace(&mut losses.watched_us, now_us)).min(view.timers.silence_us);
    for (replica, (run, lost_us)) in ReplicaId::all().zip(&mut losses.lost_us) {
        let newest = view.peers.newest(replica).map(|it| it.incarnation);
        if std::mem::replace(run, newest) != newest
            || in_touch.contains(replica.index())
            || caught_up > QUORUM
        {
            *lost_us = 0;
        } else if caught_up == QUORUM {
            *lost_us += passed_us;
        }
    }
}
