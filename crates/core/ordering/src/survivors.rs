//! Whom a forced start must wait for.
//!
//! Four intact disks hold every commit. With fewer, empty replicas make up the number, and whatever the rest hold is lost. So
//! that waits for each replica which has shown since the disaster that it still runs. A primary that has restarted has heard
//! no other. The operator says that such a replica is gone after all by restarting the primaries that have heard it.

use tidewater_types::dag::{Replicas, Standing};
use tidewater_types::{Micros, NodeId, QUORUM, ReplicaId};

use crate::view::View;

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

/// What a primary that forces a start is waiting for, if it is a survivor.
pub fn complaint(now_us: Micros, view: &View) -> Option<String> {
    let primary = |index| NodeId::Primary(ReplicaId(index as u8)).to_string();
    let awaited = awaited(now_us, view).iter().next()?;
    let listeners = Vec::from_iter(listeners(now_us, ReplicaId(awaited as u8), view).iter().map(primary));
    Some(format!(
        "{}, which has run since the venue stopped, and may hold commits that a forced start would lose. If it is gone for \
         good, restart {}, with the flags that they have now",
        primary(awaited),
        listeners.join(", ")
    ))
}

/// The restarted primaries in reach that have heard `replica`.
fn listeners(now_us: Micros, replica: ReplicaId, view: &View) -> Replicas {
    let others = view.peers.heard(now_us).filter(|it| it.gossip.echoes[replica.index()].incarnation.0 != 0);
    let own = view.peers.newest(replica).map(|_| (view.me, view.standing));
    let all = others.map(|it| (it.author, it.standing)).chain(own);
    all.filter(|(_, standing)| !standing.remembers()).map(|(listener, _)| listener.index()).collect()
}
