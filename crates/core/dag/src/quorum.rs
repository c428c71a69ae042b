//! The rules that safety rests on: who elects a leader, whom its anchors may name, and who commits one.
//!
//! They take one ballot and one member for each replica, however many there are, so that the model
//! checker can run them at a small size. The comments speak of seven.
//!
//! Every commit and every election takes four disks. Usually all four must be caught up. Once all but a *few* have been
//! struck out, three will do, since any two threes among five meet. The fourth is there for a cold start to find.
//! Where the few are four, two will do if the other two are with them. Those two meet any three, and two such quorums
//! have the same replicas.
//!
//! On the way from seven to a few and back, nobody may know which of the two has committed, so a quorum must meet those of
//! both. Three that are caught up and not struck meet any three of the few. With a *witness* they also meet any four
//! of the seven. That is a member which has forgotten nothing that such a four could have done: one that is struck and
//! still caught up, or an *heir* of the few.

use tidewater_policy::planted::Bug;
use tidewater_types::Incarnation;
use tidewater_types::dag::{Anchor, AnchorId, Replicas, Standing, Start, Term};
use tidewater_types::seal::Rules;
use tidewater_types::vertex::Vertex;

/// The part of a vertex that is counted. All of it was on the author's disk before it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ballot {
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub term: Term,
    pub vote: AnchorId,
}

impl Ballot {
    pub fn of(vertex: &Vertex) -> Self {
        let Vertex { incarnation, standing, term, vote, .. } = *vertex;
        Self { incarnation, standing, term, vote }
    }
}

/// What an anchor says of whose ballots count.
#[derive(Clone, Copy, Debug)]
pub struct Roll<'a> {
    pub members: &'a [Incarnation],
    pub struck: Replicas,
    pub is_few: bool,
    pub start: Start,
    /// Release 0.4.0 would take a history for a broken one if a witness, or a quorum with two caught up, had counted in it.
    pub has_witnesses: bool,
    /// The members that the anchor after the last few one named already. What their replicas did before, three of the few
    /// know too. No anchor says who they are, so this takes the chain, and it is safe to leave any out.
    pub heirs: Replicas,
}

impl<'a> Roll<'a> {
    pub fn of(anchor: &'a Anchor) -> Self {
        let Anchor { struck, is_few, start, rules, .. } = *anchor;
        let has_witnesses = rules >= Rules::V5;
        Self { members: &anchor.members, struck, is_few, start, has_witnesses, heirs: Replicas::NONE }
    }

    /// The heirs among the `members` of the next anchor.
    pub fn heirs_among(self, members: &[Incarnation]) -> Replicas {
        let stays = |index| self.heirs.contains(index) && self.members[index] == members[index];
        (0..members.len()).filter(|&index| self.is_few || stays(index)).collect()
    }

    /// Whether it names this incarnation of the replica at `index`, and does not strike it.
    pub fn counts(self, index: usize, incarnation: Incarnation) -> bool {
        self.members[index] == incarnation && !self.struck.contains(index)
    }

    fn counted(self, ballots: &'a [Option<Ballot>]) -> impl Iterator<Item = &'a Ballot> + Clone {
        let by_index = ballots.iter().enumerate();
        by_index.filter_map(move |(index, ballot)| {
            ballot.as_ref().filter(|it| self.counts(index, it.incarnation))
        })
    }

    /// Whether the few are just a quorum, and all are `in_favour` with disks that seem whole, and the `active` among them meet
    /// any three. With empty disks allowed, two machines of a history that was given up could bring it back.
    fn is_unanimous(
        self,
        ballots: &[Option<Ballot>],
        active: usize,
        in_favour: impl Fn(usize, &Ballot) -> bool,
    ) -> bool {
        let mut left = (0..ballots.len()).filter(|&index| !self.struck.contains(index));
        self.is_few
            && self.has_witnesses
            && active + ballots.len() / 2 > left.clone().count()
            && left.all(|index| {
                ballots[index].is_some_and(|it| it.standing != Standing::Blank && in_favour(index, &it))
            })
    }

    /// Whether four of the `ballots` that are `in_favour` come from witnesses. All that are caught up are.
    fn is_witnessed(self, ballots: &[Option<Ballot>], in_favour: impl Fn(&Ballot) -> bool) -> bool {
        let is_witness = |index: usize, it: &Ballot| {
            self.members[index] == it.incarnation
                && (it.standing == Standing::Active || self.heirs.contains(index))
        };
        let witnesses = (0..ballots.len())
            .filter(|&index| ballots[index].is_some_and(|it| is_witness(index, &it) && in_favour(&it)));
        self.has_witnesses && witnesses.count() > ballots.len() / 2
    }
}

/// Whether `ballots` commit `anchor`, which has this `roll`. `follows_few` says that its parent is few.
pub fn commits(ballots: &[Option<Ballot>], roll: Roll, anchor: AnchorId, follows_few: bool) -> bool {
    // A vote cast in a later term does not count: a leader elected in between may lack the anchor.
    let is_for =
        |it: &Ballot| it.term == anchor.term && it.vote.term == anchor.term && it.vote.index >= anchor.index;
    let voters = roll.counted(ballots).filter(|it| is_for(it));
    let (any, majority) = (voters.clone().count(), ballots.len() / 2 + 1);
    let active = count(voters, Standing::Active);
    active + usize::from(Bug::CommitWithThree.is_planted()) >= majority
        || (follows_few || Bug::ReadmitWithoutAStrike.is_planted())
            && active + 1 >= majority
            && any >= majority
        || active + 1 >= majority && roll.is_witnessed(ballots, is_for)
        || follows_few
            && roll
                .is_unanimous(ballots, active, |index, it| roll.counts(index, it.incarnation) && is_for(it))
        || match roll.start {
            Start::Warm => false,
            Start::Cold => any + most_absent() >= ballots.len(),
            Start::Forced => any >= majority,
        }
}

/// The most replicas of which one less than a quorum is a majority.
pub fn most_few(replicas: usize) -> usize {
    replicas - 2
}

/// Whether the anchor after `parent` is few, if it has these `struck`. None of them was struck later than `strike`, which
/// is of the leader's term.
///
/// The strike must have committed first. Until then, four that know nothing of it can drop it.
pub fn is_few(ballots: &[Option<Ballot>], parent: Roll, struck: Replicas, strike: AnchorId) -> bool {
    ballots.len() - struck.count() <= most_few(ballots.len())
        && struck - parent.struck == Replicas::NONE
        && (parent.is_few || commits(ballots, Roll { start: Start::Warm, ..parent }, strike, false))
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
    /// The replicas that the operator has named as survivors.
    pub survivors: Replicas,
}

/// Whether `promises` from those that are caught up show that the chain which ends with `vote` holds every committed
/// anchor. `roll` is that of its newest anchor. See [`Candidate::is_confirmed`].
pub fn elects_warm(promises: &[Option<Ballot>], roll: Roll, vote: AnchorId, is_confirmed: bool) -> bool {
    let (active, majority) = (caught_up_behind(promises, roll, vote), promises.len() / 2 + 1);
    // With the term on only three disks, two could forget it, and six make a cold start in a lower one.
    let has_a_fourth = is_confirmed && promises.iter().flatten().count() >= majority;
    let three_will_do = (roll.is_few || Bug::ReadmitWithoutAStrike.is_planted()) && has_a_fourth
        || roll.is_witnessed(promises, |it| is_behind(it, vote));
    active + usize::from(three_will_do) >= majority
        || is_confirmed && roll.is_unanimous(promises, active, |_, _| true)
}

/// The promise of an incarnation that has been replaced does not count: its successor may have voted since, knowing
/// nothing of it.
fn caught_up_behind(promises: &[Option<Ballot>], roll: Roll, vote: AnchorId) -> usize {
    count(roll.counted(promises).filter(|it| is_behind(it, vote)), Standing::Active)
}

fn is_behind(promise: &Ballot, vote: AnchorId) -> bool {
    promise.vote <= vote || Bug::ElectAStaleChain.is_planted()
}

/// Under which rule `promises` elect the candidate, if any.
pub fn elects(promises: &[Option<Ballot>], roll: Roll, candidate: Candidate) -> Option<Start> {
    let majority = promises.len() / 2 + 1;
    if elects_warm(promises, roll, candidate.vote, candidate.is_confirmed)
        || Bug::ElectWithThree.is_planted()
            && caught_up_behind(promises, roll, candidate.vote) + 1 >= majority
    {
        return Some(Start::Warm);
    }
    // The rest count replicas that may have forgotten. Promises that were gathered over time could come from four that
    // have traded since, each before it did or after it lost its disk.
    if !candidate.is_confirmed && !Bug::StartOnOldPromises.is_planted() {
        return None;
    }
    let supporters = promises.iter().flatten().filter(|it| is_behind(it, candidate.vote));
    let any = supporters.clone().count();
    let absent = promises.len() - any;
    // Four disks held each committed anchor. One of them must be here, and not known to be bad.
    let covered = absent + count(supporters.clone(), Standing::Blank) < majority;
    // While four run, three disks may be old without knowing it, and a seventh that is only cut off may hold the one good
    // copy. So six will do only if the seventh could not make four that are running, or fewer than three have restarted.
    let running = supporters.filter(|ballot| ballot.standing.remembers()).count();
    let few_are_old =
        absent + running.min(any - running) < majority || Bug::PresumeTheSeventhDead.is_planted();
    let is_safe = covered && few_are_old || Bug::ColdStartWithFour.is_planted();
    let six_will_do = (1..=most_absent()).contains(&absent) && is_safe && candidate.settle_for_six;
    if six_will_do || (absent == 0 && (covered || candidate.unborn)) {
        return Some(Start::Cold);
    }
    // The operator can vouch for replicas that are gone, but the best chain in reach must still win.
    let is_best = any >= majority && any == promises.iter().flatten().count();
    // Empty replicas stand in only for those, and never for a survivor that is away.
    let lacks_nobody = covered || candidate.survivors.iter().all(|index| promises[index].is_some());
    (candidate.forced && is_best && lacks_nobody).then_some(Start::Forced)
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

fn count<'a>(ballots: impl Iterator<Item = &'a Ballot>, standing: Standing) -> usize {
    ballots.filter(|ballot| ballot.standing == standing).count()
}
