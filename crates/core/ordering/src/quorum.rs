//! The rules that safety rests on: who elects a leader, whom its anchors may name, and who commits one.
//!
//! They take one ballot and one member for each replica, however many there are, so that the model
//! checker can run them at a small size. The comments speak of seven.

use tidewater_policy::planted::Bug;
use tidewater_types::Incarnation;
use tidewater_types::dag::{AnchorId, Standing, Start, Term};

/// The part of a vertex that is counted. All of it was on the author's disk before it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ballot {
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub term: Term,
    pub vote: AnchorId,
}

/// Whether `ballots` commit `anchor`, which names `members` and was written under `start`.
pub fn commits(ballots: &[Option<Ballot>], members: &[Incarnation], anchor: AnchorId, start: Start) -> bool {
    // A vote cast in a later term does not count: a leader elected in between may lack the anchor.
    let voters = of_members(ballots, members)
        .filter(|ballot| ballot.term == anchor.term && ballot.vote.term == anchor.term)
        .filter(|ballot| ballot.vote.index >= anchor.index);
    let (any, majority) = (voters.clone().count(), ballots.len() / 2 + 1);
    count(voters, Standing::Active) + usize::from(Bug::CommitWithThree.is_planted()) >= majority
        || match start {
            Start::Warm => false,
            Start::Cold => any + most_absent() >= ballots.len(),
            Start::Forced => any >= majority,
        }
}

/// What a candidate knows of its own chain, and how few replicas it may settle for.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub vote: AnchorId,
    /// Its chain has never had four replicas caught up, so the venue has never traded.
    pub unborn: bool,
    /// The promises, with the standings that they show, all held at one moment.
    pub is_confirmed: bool,
    /// It has waited long enough for a seventh replica.
    pub settle_for_six: bool,
    pub forced: bool,
}

/// Whether `promises` show that the candidate's chain holds every committed anchor, and under which
/// rule. `members` are those named by the newest anchor of that chain.
pub fn elects(promises: &[Option<Ballot>], members: &[Incarnation], candidate: Candidate) -> Option<Start> {
    let majority = promises.len() / 2 + 1;
    let behind = |ballot: &&Ballot| ballot.vote <= candidate.vote || Bug::ElectAStaleChain.is_planted();
    // The promise of an incarnation that has been replaced does not count: its successor may have
    // voted since, knowing nothing of it.
    let active = count(of_members(promises, members).filter(behind), Standing::Active);
    if active + usize::from(Bug::ElectWithThree.is_planted()) >= majority {
        return Some(Start::Warm);
    }
    // The rest count replicas that may have forgotten. Promises that were gathered over time could come from four that
    // have traded since, each before it did or after it lost its disk.
    if !candidate.is_confirmed && !Bug::StartOnOldPromises.is_planted() {
        return None;
    }
    let supporters = promises.iter().flatten().filter(behind);
    let any = supporters.clone().count();
    let absent = promises.len() - any;
    // Four disks held each committed anchor. One of them must be here, and not known to be bad.
    let covered = absent + count(supporters.clone(), Standing::Blank) < majority;
    // While four run, three disks may be old without knowing it, and a seventh that is only cut off may
    // hold the one good copy. So six will do only if the seventh could not make four that are running.
    let stopped =
        absent + count(supporters, Standing::Active) < majority || Bug::PresumeTheSeventhDead.is_planted();
    let is_safe = covered && stopped || Bug::ColdStartWithFour.is_planted();
    let six_will_do = (1..=most_absent()).contains(&absent) && is_safe && candidate.settle_for_six;
    if six_will_do || (absent == 0 && (covered || candidate.unborn)) {
        return Some(Start::Cold);
    }
    // The operator can vouch for replicas that are gone, but the best chain in reach must still win.
    (candidate.forced && any >= majority && any == promises.iter().flatten().count()).then_some(Start::Forced)
}

/// Whether a leader may name this incarnation of a replica, in an anchor under `start`. `elector` is the one whose
/// promise it held when it won.
///
/// A cold or forced start counts the votes of replicas that are not caught up. Any other incarnation may have promised
/// a later term, helped it to commit and forgotten both, so it waits until four are caught up.
pub fn may_name(incarnation: Incarnation, elector: Option<Incarnation>, start: Start) -> bool {
    start == Start::Warm || elector == Some(incarnation) || Bug::NameLaterIncarnations.is_planted()
}

/// How many replicas a cold start may do without.
fn most_absent() -> usize {
    1 + usize::from(Bug::ColdStartWithFive.is_planted())
        + 2 * usize::from(Bug::ColdStartWithFour.is_planted())
}

fn of_members<'a>(
    ballots: &'a [Option<Ballot>],
    members: &'a [Incarnation],
) -> impl Iterator<Item = &'a Ballot> + Clone {
    ballots
        .iter()
        .zip(members)
        .filter_map(|(ballot, &member)| ballot.as_ref().filter(|b| b.incarnation == member))
}

fn count<'a>(ballots: impl Iterator<Item = &'a Ballot>, standing: Standing) -> usize {
    ballots.filter(|ballot| ballot.standing == standing).count()
}
