//! The two counting rules that safety rests on: who elects a leader, and who commits an anchor.

use tidewater_types::dag::{AnchorId, Standing, Start, Term};
use tidewater_types::{Incarnation, QUORUM, REPLICAS};

/// Any six replicas include three of the four that committed an anchor, and so one with a good disk.
const COLD_QUORUM: usize = 6;

/// The part of a vertex that is counted. All of it was on the author's disk before it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ballot {
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub term: Term,
    pub vote: AnchorId,
}

/// The newest ballot heard from each replica.
pub type Ballots = [Option<Ballot>; REPLICAS];
pub type Members = [Incarnation; REPLICAS];

/// Whether `ballots` commit `anchor`, which names `members` and was written under `start`.
pub fn commits(ballots: &Ballots, anchor: AnchorId, members: &Members, start: Start) -> bool {
    // A vote cast in a later term does not count: a leader elected in between may lack the anchor.
    let voters = of_members(ballots, members)
        .filter(|ballot| ballot.term == anchor.term && ballot.vote.term == anchor.term)
        .filter(|ballot| ballot.vote.index >= anchor.index);
    let any = voters.clone().count();
    active(voters) >= QUORUM
        || match start {
            Start::Warm => false,
            Start::Cold => any >= COLD_QUORUM,
            Start::Forced => any >= QUORUM,
        }
}

/// What a candidate knows of its own chain, and how few replicas it may settle for.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub vote: AnchorId,
    /// The members named by the anchor that it voted for.
    pub members: Members,
    /// Its chain has never had four replicas caught up, so the venue has never traded.
    pub unborn: bool,
    /// It has waited long enough for a seventh replica.
    pub settle_for_six: bool,
    pub forced: bool,
}

/// Whether `supporters` show that the candidate's chain holds every committed anchor, and under
/// which rule.
pub fn elects(supporters: &Ballots, candidate: Candidate) -> Option<Start> {
    let behind = supporters.map(|ballot| ballot.filter(|ballot| ballot.vote <= candidate.vote));
    // The promise of an incarnation that has been replaced does not count: its successor may have
    // voted since, knowing nothing of it.
    if active(of_members(&behind, &candidate.members)) >= QUORUM {
        return Some(Start::Warm);
    }
    let any = behind.iter().flatten().count();
    let blank = behind.iter().flatten().filter(|ballot| ballot.standing == Standing::Blank).count();
    // Four disks held each committed anchor. One of them must be here, and not known to be bad.
    let covered = (REPLICAS - any) + blank < QUORUM;
    if (any == REPLICAS && (covered || candidate.unborn))
        || (any == COLD_QUORUM && covered && candidate.settle_for_six)
    {
        return Some(Start::Cold);
    }
    // The operator can vouch for replicas that are gone, but the best chain in reach must still win.
    let reachable = supporters.iter().flatten().count();
    (candidate.forced && any >= QUORUM && any == reachable).then_some(Start::Forced)
}

fn of_members<'a>(ballots: &'a Ballots, members: &'a Members) -> impl Iterator<Item = &'a Ballot> + Clone {
    ballots
        .iter()
        .zip(members)
        .filter_map(|(ballot, &member)| ballot.as_ref().filter(|b| b.incarnation == member))
}

fn active<'a>(ballots: impl Iterator<Item = &'a Ballot>) -> usize {
    ballots.filter(|ballot| ballot.standing == Standing::Active).count()
}

/// The highest value that four of `values` reach.
pub fn quorum_reaches<T: Ord + Copy>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut values: Vec<T> = values.into_iter().collect();
    values.sort_unstable();
    values.iter().rev().nth(QUORUM - 1).copied()
}
