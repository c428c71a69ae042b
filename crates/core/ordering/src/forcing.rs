//! A forced start: four replicas begin the epoch that the operator has planned, though they cannot prove that they have every
//! commit.
//!
//! The plan names the *survivors*, whose data the epoch goes on from. Empty replicas make up the four.
//!
//! 1. Each survivor is *held*: it says and takes nothing until every other has greeted it with data of the same epoch. So no
//!    chain spreads from a history that the operator did not mean, and the start leaves no survivor out.
//! 2. A survivor with the best chain is elected by any four, and its first anchor seals a block in the planned epoch. That uses
//!    the operator's word up. None is elected while a lost replica is [comparing](crate::Comparison) its data with theirs.
//! 3. If that term fails before four have caught up, the epoch may hold commits, and an empty replica may be one that has lost
//!    them. So the next needs four that have forgotten nothing. Failing those, the operator plans another epoch.

use tidewater_dag::quorum::Ballot;
use tidewater_types::dag::{Replicas, Standing, Start};
use tidewater_types::epoch::Lineage;
use tidewater_types::{Epoch, Micros, NodeId, QUORUM, REPLICAS, ReplicaId};

use crate::Primary;
use crate::view::View;

const PLAN_AGAIN: &str = "plan another forced start";

#[derive(Default)]
pub(crate) struct Forcing {
    pub is_held: bool,
    /// The epoch of each other primary's data, as it last greeted this one from the same history.
    sources: [Option<Epoch>; REPLICAS],
}

impl Primary {
    /// Another primary has greeted this one, which stays where it is.
    pub fn note_greeting(&mut self, peer: ReplicaId, theirs: Lineage) {
        let is_with = self.view.history.lineage.is_with(theirs);
        self.view.forcing.sources[peer.index()] = is_with.then_some(theirs.since);
    }
}

/// What a held survivor is waiting for. `None` once it may go on.
pub(crate) fn hindrance(view: &View) -> Option<String> {
    let (mine, survivors) = (view.history.lineage, view.history.plan.survivors);
    if !mine.is_forcing() {
        return None;
    } else if !survivors.contains(view.me.index()) {
        return Some(format!(
            "`tidewater force-start` on this host. It was last run for epoch {}, and the cluster file has another plan",
            mine.epoch
        ));
    } else if view.chain.is_unborn() {
        return Some(format!(
            "its data, since it is named as a survivor and its log is empty. Mount its disk, or {PLAN_AGAIN} with replica {} lost",
            view.me
        ));
    }
    let others = ReplicaId::all().filter(|&it| it != view.me && survivors.contains(it.index()));
    let (other, source) = others
        .map(|it| (it, view.forcing.sources[it.index()]))
        .filter(|&(_, source)| source != Some(mine.since))
        .max_by_key(|&(_, source)| source)?;
    let primary = NodeId::Primary(other);
    Some(match source {
        None => format!(
            "{primary}, which is named as a survivor. Run `tidewater force-start` on its host, and start it. If it is gone, \
             {PLAN_AGAIN} with replica {other} lost"
        ),
        Some(source) if source == mine.epoch => format!(
            "the data of {primary}, which is named as a survivor and has none. Mount its disk, or {PLAN_AGAIN} with replica \
             {other} lost"
        ),
        Some(source) => format!(
            "a choice between two histories: this replica's data is of epoch {}, and that of {primary} of epoch {source}. To \
             make it, {PLAN_AGAIN}, and name as lost the replicas of the one to give up",
            mine.since
        ),
    })
}

/// Whether this replica is a survivor, and has yet to see any anchor of the planned epoch.
pub(crate) fn is_first_try(view: &View) -> bool {
    view.history.lineage.is_forcing() && view.history.is_ahead_of(&view.chain)
}

/// Whether the planned epoch has had a term, and no four have caught up in it.
fn is_interrupted(view: &View) -> bool {
    view.chain.tip().start == Start::Forced && !view.history.is_ahead_of(&view.chain)
}

/// Whether these `ballots` may elect this replica by force.
pub(crate) fn may_force(ballots: &[Option<Ballot>], view: &View) -> bool {
    let has_forgotten_nothing = |(ballot, member): &(&Option<Ballot>, _)| {
        ballot.is_some_and(|it| it.standing != Standing::Blank || it.incarnation == *member)
    };
    let sound = ballots.iter().zip(view.chain.tip().members).filter(has_forgotten_nothing);
    is_first_try(view) && comparing(view).next().is_none() || is_interrupted(view) && sound.count() >= QUORUM
}

/// The replicas that are named as lost, and may have more than the survivors. One that has greeted with its data is waited for
/// even while it is out of reach, since its restart is no decision to give that data up.
fn comparing(view: &View) -> impl Iterator<Item = ReplicaId> {
    let has_not_entered =
        |it: &ReplicaId| view.forcing.sources[it.index()] > Some(view.history.lineage.epoch);
    ReplicaId::all().filter(has_not_entered)
}

/// Whether every replica has spoken whose data the start must not leave out.
pub(crate) fn has_heard_all(now_us: Micros, view: &View) -> bool {
    awaited(now_us, view) == Replicas::NONE && comparing(view).next().is_none()
}

/// The survivors that are out of reach.
fn awaited(now_us: Micros, view: &View) -> Replicas {
    let heard = view.peers.heard(now_us).map(|it| it.author).chain([view.me]);
    view.history.plan.survivors - heard.map(ReplicaId::index).collect()
}

/// What a primary with no leader is waiting for, if it is in a forced start.
pub(crate) fn complaint(now_us: Micros, view: &View) -> Option<String> {
    let (history, in_reach) = (view.history, view.peers.heard(now_us).count() + 1);
    if is_interrupted(view) {
        return Some(format!(
            "a leader: the forced start was interrupted before four replicas had caught up, and {in_reach} are in reach. Start \
             all that took part. If an empty one has restarted, {PLAN_AGAIN}"
        ));
    } else if history.lineage.begun || history.plan.survivors == Replicas::NONE {
        return None;
    } else if let Some(other) = comparing(view).next() {
        return Some(format!(
            "{}, which is named as lost and has data. It says what it waits for. If its machine is gone for good, restart \
             every other primary",
            NodeId::Primary(other)
        ));
    }
    let epoch = history.plan.epoch;
    Some(match awaited(now_us, view).iter().next() {
        // One that is held is silent too, so this replica cannot tell which is missing.
        Some(_) => format!(
            "the survivors of the forced start of epoch {epoch}. Those that run say what they wait for"
        ),
        None if in_reach >= QUORUM => {
            format!(
                "a leader: a survivor must begin epoch {epoch}. If that lasts, see what the survivors wait for"
            )
        }
        None => format!(
            "the forced start of epoch {epoch}, which needs four replicas and has {in_reach}. Empty ones will do: replace a \
             lost machine, or run `tidewater force-start` on one that is back"
        ),
    })
}
