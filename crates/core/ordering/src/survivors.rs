//! Whom a forced start must wait for.
//!
//! Four intact disks hold every commit. With fewer, empty replicas make up the number, and whatever the rest hold is lost. So
//! that waits for each replica which has shown since the disaster that it still runs. Every survivor restarts to get its flag,
//! and an empty replica may have to before it joins, so each primary keeps those that it has heard in its marks until the venue
//! trades. The operator says that one is gone after all by replacing it, or by deleting those marks.

use tidewater_types::dag::{Replicas, Standing};
use tidewater_types::vertex::Echo;
use tidewater_types::{Incarnation, Micros, NodeId, QUORUM, REPLICAS, ReplicaId};

use crate::Primary;
use crate::view::View;

/// Of a replica that only an earlier process has heard: some run of it, as long ago as can be said.
const RECALLED: Echo = Echo { incarnation: Incarnation(u64::MAX), round: 0, held_us: u32::MAX };

impl Primary {
    /// The others that it has heard while the venue stood still, and that had their data. The next process must be told.
    pub fn survivors(&self) -> Replicas {
        self.view.survivors
    }

    pub fn note_survivors(&mut self, survivors: Replicas) {
        self.view.survivors = survivors;
    }

    /// A survivor in an epoch that this replica has missed cannot link with it, so only its greeting shows that it runs.
    pub(crate) fn note_later_survivor(&mut self, peer: ReplicaId, is_later: bool) {
        let (view, peer) = (&mut self.view, Replicas::of(peer.index()));
        if is_later {
            (view.survivors, view.later) = (view.survivors | peer, view.later | peer);
        } else {
            view.later = view.later - peer;
        }
    }

    pub(crate) fn watch_survivors(&mut self, now_us: Micros) {
        let (view, others) = (&self.view, self.view.peers.heard(now_us));
        let is_led = others.clone().any(|it| it.standing == Standing::Active && !it.gossip.suspects);
        // One that has run all along has also heard those that were only the last to fail.
        let has_stopped =
            !is_led && (!view.standing.remembers() || self.waited_us(now_us) > view.timers.deaf_leader_us);
        if self.is_live(now_us) {
            self.view.survivors = Replicas::NONE;
        } else if has_stopped {
            let empty =
                others.clone().filter(|it| it.standing == Standing::Blank).map(|it| it.author.index());
            self.view.survivors =
                (view.survivors | others.map(|it| it.author.index()).collect()) - empty.collect();
        }
    }
}

/// What this primary tells the others of whom it has heard.
pub fn echoes(now_us: Micros, view: &View) -> [Echo; REPLICAS] {
    let mut echoes = view.peers.echoes(now_us);
    for index in view.survivors.iter().filter(|&index| view.peers.newest(ReplicaId(index as u8)).is_none()) {
        echoes[index] = RECALLED;
    }
    echoes
}

/// The others that have been heard since the disaster, and are not known to have lost their data.
pub fn known(now_us: Micros, view: &View) -> Replicas {
    let may_have_data =
        |&it: &ReplicaId| view.peers.newest(it).is_none_or(|it| it.standing != Standing::Blank);
    let has_run = |&it: &ReplicaId| it != view.me && listeners(now_us, it, view) != Replicas::NONE;
    ReplicaId::all().filter(may_have_data).filter(has_run).map(ReplicaId::index).collect()
}

/// Those of them that are out of reach, unless four in reach have their data.
pub fn awaited(now_us: Micros, view: &View) -> Replicas {
    let others = view.peers.heard(now_us);
    let standings = others.clone().map(|it| it.standing).chain([view.standing]);
    match standings.filter(|&it| it != Standing::Blank).count() {
        QUORUM.. => Replicas::NONE,
        _ => known(now_us, view) - others.map(|it| it.author.index()).collect(),
    }
}

/// If so, this primary must not draw the empty replicas into its own. The later one needs them.
pub fn awaits_a_later_history(now_us: Micros, view: &View) -> bool {
    view.later.iter().any(|index| awaited(now_us, view).contains(index))
}

/// What a primary that forces a start is waiting for, if it is a survivor.
pub fn complaint(now_us: Micros, view: &View) -> Option<String> {
    let primary = |index| NodeId::Primary(ReplicaId(index as u8)).to_string();
    let awaited = awaited(now_us, view).iter().next()?;
    let listeners = Vec::from_iter(listeners(now_us, ReplicaId(awaited as u8), view).iter().map(primary));
    let advice =
        if view.later.contains(awaited) { " It is in a later epoch, so give it the flag." } else { "" };
    Some(format!(
        "{}, which has run since the venue stopped, and may hold commits that a forced start would lose.{advice} If it is gone \
         for good, replace it, or else delete survivor-{awaited} from the marks of {} and restart them with the flags that they \
         have now",
        primary(awaited),
        listeners.join(", ")
    ))
}

/// The restarted primaries in reach that have heard `replica`.
fn listeners(now_us: Micros, replica: ReplicaId, view: &View) -> Replicas {
    let others = view.peers.heard(now_us).filter(|it| it.gossip.echoes[replica.index()].incarnation.0 != 0);
    let has_heard = view.peers.newest(replica).is_some() || view.survivors.contains(replica.index());
    let own = has_heard.then_some((view.me, view.standing));
    let all = others.map(|it| (it.author, it.standing)).chain(own);
    all.filter(|(_, standing)| !standing.remembers()).map(|(listener, _)| listener.index()).collect()
}
