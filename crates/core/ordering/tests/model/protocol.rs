//! The voting protocol in the abstract, around the real counting rules.
//!
//! Every ballot ever sent stays in flight for ever, and a counter may pick any one from each replica.
//! That covers loss, delay, reordering and messages from dead incarnations. Timers are left out: a
//! replica may promise any successor's term unasked, or stop waiting for a last replica, at any moment. So every
//! ballot may carry a suspicion, and one that binds nobody needs no state.

use tidewater_dag::quorum::{Ballot, Candidate, Roll, commits, elects, is_few, may_name, most_few};
use tidewater_types::dag::{AnchorId, Replicas, Standing, Start, Term};
use tidewater_types::seal::Rules;
use tidewater_types::{Incarnation, ReplicaId};

use crate::batches::{Kind, Worker, orders_the_batch};

/// One rule taken out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A restarted replica carries on as if its disk were good.
    TrustsDisk,
    /// Promises count from incarnations that have been replaced.
    CountsReplaced,
    /// A vote counts even if it was cast in a later term than its anchor's.
    CountsLateVotes,
    /// A candidate need not have the newest vote.
    ElectsAnyChain,
    /// Any majority may make a cold start.
    ColdMajority,
    /// A cold start takes a replica that is out of reach for one that is not running.
    PresumesDeath,
    /// A start by all but one believes that a replica is not caught up, however long ago it said so.
    BelievesOldStandings,
    /// A start by all counts promises that never held at one moment.
    CountsOldPromises,
    /// The leader of a cold start names incarnations that did not elect it.
    ColdNamesAnyone,
    /// So does the leader of a forced start.
    ForcedNamesAnyone,
    /// In a forced start, an empty replica stands in for one that has its data.
    LeavesASurvivorOut,
    /// A successor leads on suspicions, without the second step.
    SuspicionIsThePromise,
    /// A promise to one successor counts for another.
    PromiseServesTwo,
    /// A restarted successor takes up a term that was promised to its earlier incarnation.
    LeadsAnOldTerm,
    /// A candidate takes over another's chain, whether or not that has the higher vote.
    AdoptsAnyChain,
    /// One fewer than a majority need be caught up, though nobody is struck.
    NeedsNoStrike,
    /// The anchor that strikes is few itself.
    FewAtOnce,
    /// An anchor stays few, however many it names again.
    FewStays,
    /// Three that are caught up elect, with no fourth.
    NoFourthPromise,
    /// The fourth promise may have been forgotten before the others were made.
    CountsAnOldFourth,
    /// Three that are caught up commit, with no fourth.
    NoFourthVote,
    /// A struck incarnation is named again.
    ReturnsCaughtUp,
    /// A strike clears the name, so a struck leader names itself again.
    ClearsTheName,
    /// A cold start takes a replica that was struck for one that has restarted.
    ReturnsAsRestarted,
    /// An heir's later incarnations are heirs too.
    HeirsInherit,
    /// Witnesses count as if they were caught up and not struck, however many they are.
    WitnessesSuffice,
    /// Two that are caught up go on with any other two.
    TwoNeedNotAll,
    /// One that is caught up goes on with the rest of the few.
    OneSuffices,
    /// A replica votes for a batch that it lacks, and has seen no certificate of.
    VotesWithoutTheBatch,
    /// A leader does not wait for `finalize` before it proposes orders early. Voters of rules 5 take those to be certified.
    ProposesOrdersEarlyUnderOldRules,
    /// A replica judges an order by the rules that it has voted under so far, and not by those of the order's anchor.
    VotesByEarlierRules,
    /// One receipt fewer makes a certificate.
    CertifiesWithFewer,
    /// Receipts count from workers that have been replaced.
    CountsReplacedWorkers,
    /// A wiped worker counts as caught up without the batches that were ordered before it joined.
    OwesNoBatches,
    /// A replica keeps its vote for a batch that is gone for good.
    KeepsStrandedVotes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Disk {
    Kept,
    Empty,
    /// As it was in the first state.
    Old,
    /// It ends after this many anchors, and has no promise of a later term.
    CutBack(usize),
    /// A worker has lost batches, and the primary has taken back its newest vote.
    Retracted,
    /// The primary runs on, and its worker comes back with an empty disk.
    WorkerWiped,
    /// The primary runs on, and stands down, as when it hears another history trade.
    InUse,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Anchor<const N: usize> {
    pub term: Term,
    pub members: [Incarnation; N],
    pub struck: Replicas,
    pub is_few: bool,
    pub rules: Rules,
    heirs: Replicas,
    start: Start,
    pub workers: [Incarnation; N],
    pub adds: Option<Kind>,
}

impl<const N: usize> Anchor<N> {
    fn genesis() -> Self {
        let (term, members) = (Term::default(), [Incarnation(0); N]);
        Self {
            term,
            members,
            struck: Replicas::NONE,
            is_few: false,
            rules: Rules::V4,
            heirs: Replicas::NONE,
            start: Start::Cold,
            workers: members,
            adds: None,
        }
    }

    fn roll(&self) -> Roll<'_> {
        let Self { struck, is_few, start, rules, heirs, .. } = *self;
        Roll { members: &self.members, struck, is_few, start, has_witnesses: rules >= Rules::V5, heirs }
    }

    /// The ballots as they are counted.
    fn weigh(&self, ballots: [Option<Ballot>; N], flaw: Option<Flaw>) -> [Option<Ballot>; N] {
        let in_reach = |at: &usize| ballots[*at].is_some();
        let left = (0..N).filter(|&at| !self.struck.contains(at));
        if flaw == Some(Flaw::TwoNeedNotAll) {
            let mut moved = ballots;
            for (away, other) in left.filter(|at| !in_reach(at)).zip(self.struck.iter().filter(in_reach)) {
                let incarnation = self.members[away];
                moved[away] = moved[other].take().map(|it| Ballot {
                    incarnation,
                    standing: Standing::Recovering,
                    ..it
                });
            }
            return moved;
        }
        let stands_as = |standing| move |at: &usize| ballots[*at].is_some_and(|it| it.standing == standing);
        let is_alone =
            flaw == Some(Flaw::OneSuffices) && left.clone().filter(stands_as(Standing::Active)).count() == 1;
        let second = left.clone().find(stands_as(Standing::Recovering)).filter(|_| is_alone);
        let is_promoted =
            |at| flaw == Some(Flaw::WitnessesSuffice) && self.heirs.contains(at) || second == Some(at);
        let promote = |it| Ballot { standing: Standing::Active, ..it };
        std::array::from_fn(|at| if is_promoted(at) { ballots[at].map(promote) } else { ballots[at] })
    }
}

/// What a leader chooses for an anchor.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Proposal {
    /// It goes by the newest ballots, and not by the promises that elected it.
    pub listens: bool,
    pub strikes: Replicas,
    pub adds: Option<Kind>,
    /// The anchor has the rules after those that the venue began with. A real one is announced first, which only makes fewer histories.
    pub finalizes: bool,
    /// It names no struck replica.
    pub holds_back: bool,
}

impl Proposal {
    pub const USUAL: Self =
        Self { listens: true, strikes: Replicas::NONE, adds: None, finalizes: false, holds_back: false };
}

type Chain<const N: usize> = Vec<Anchor<N>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica<const N: usize> {
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub term: Term,
    pub chain: Chain<N>,
    /// It has lost something, and has not caught up since.
    pub bad: bool,
    sent: Vec<Ballot>,
}

/// What the winner of a term knows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Office<const N: usize> {
    pub chain: Chain<N>,
    start: Start,
    /// They are forgotten once the start is over, so that fewer states differ.
    electors: [Option<Incarnation>; N],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Venue<const N: usize> {
    pub replicas: [Replica<N>; N],
    pub workers: [Worker; N],
    /// Every term that has been stood in, in order.
    pub terms: Vec<(Term, Option<Office<N>>)>,
    pub committed: Chain<N>,
    pub forked: bool,
    /// The operator's word, which holds for the next term that is won.
    pub is_forced: bool,
    /// Whom a forced candidate knows to have survived.
    pub survivors: Replicas,
}

fn tip<const N: usize>(chain: &Chain<N>) -> AnchorId {
    AnchorId {
        term: chain.last().map_or_else(Term::default, |anchor| anchor.term),
        index: chain.len() as u64,
    }
}

fn newest<const N: usize>(chain: &[Anchor<N>]) -> Anchor<N> {
    chain.last().cloned().unwrap_or_else(Anchor::genesis)
}

/// Puts a ballot like `model`, but from a replica that is not caught up, wherever there is none.
fn make_up<const N: usize>(
    ballots: &[Option<Ballot>; N],
    members: [Incarnation; N],
    model: Ballot,
) -> [Option<Ballot>; N] {
    std::array::from_fn(|at| {
        ballots[at].or(Some(Ballot { incarnation: members[at], standing: Standing::Blank, ..model }))
    })
}

impl<const N: usize> Replica<N> {
    fn first(rules: Rules) -> Self {
        let term = Term { number: 1, leader: ReplicaId(0), incarnation: Incarnation(1) };
        let members = [Incarnation(1); N];
        let chain =
            vec![Anchor { term, members, rules, start: Start::Warm, workers: members, ..Anchor::genesis() }];
        let mut first = Self {
            incarnation: Incarnation(1),
            standing: Standing::Active,
            term,
            chain,
            bad: false,
            sent: vec![],
        };
        first.speak();
        first
    }

    pub fn ballot(&self) -> Ballot {
        Ballot {
            incarnation: self.incarnation,
            standing: self.standing,
            term: self.term,
            vote: tip(&self.chain),
        }
    }

    fn stand_down(&mut self) {
        (self.incarnation.0, self.standing) = (self.incarnation.0 + 1, self.standing.after_a_strike());
        self.speak();
    }

    fn speak(&mut self) {
        if !self.sent.contains(&self.ballot()) {
            self.sent.push(self.ballot());
        }
    }
}

impl<const N: usize> Venue<N> {
    /// All replicas are caught up, and replica 0 leads.
    pub fn new(rules: Rules) -> Self {
        let first = Replica::first(rules);
        let office = Office { chain: first.chain.clone(), start: Start::Warm, electors: [None; N] };
        let terms = vec![(first.term, Some(office))];
        Self {
            committed: first.chain.clone(),
            replicas: std::array::from_fn(|_| first.clone()),
            workers: std::array::from_fn(|_| Worker::first()),
            terms,
            forked: false,
            is_forced: false,
            survivors: Replicas::NONE,
        }
    }

    /// Whether the fault model lets this replica come back with such a disk.
    pub fn may_restart(&self, at: usize, disk: Disk) -> bool {
        matches!(disk, Disk::Kept | Disk::InUse)
            || (0..N).filter(|&other| other != at && self.is_bad(other)).count() < N / 2
    }

    /// Whether this leader was elected with only two of the few caught up. The real one then holds the struck back.
    pub fn leads_two(&self, at: usize) -> bool {
        let Some(office) = self.own_term(at, None).and_then(|place| self.terms[place].1.as_ref()) else {
            return false;
        };
        let parent = newest(&office.chain);
        let counts = |&(at, it): &(usize, &Replica<N>)| {
            it.standing == Standing::Active && parent.roll().counts(at, it.incarnation)
        };
        office.start == Start::Warm && self.replicas.iter().enumerate().filter(counts).count() < N / 2
    }

    pub fn is_bad(&self, at: usize) -> bool {
        self.replicas[at].bad || self.workers[at].bad
    }

    /// The replica promises the next term to `successor`, which may be itself, or may not hear of it for long.
    pub fn nominate(&mut self, at: usize, successor: usize) {
        let term = Term {
            number: self.replicas[at].term.number + 1,
            leader: ReplicaId(successor as u8),
            incarnation: self.replicas[successor].incarnation,
        };
        if let Err(place) = self.terms.binary_search_by_key(&term, |(term, _)| *term) {
            self.terms.insert(place, (term, None));
        }
        self.promise(at, term);
    }

    pub fn promise(&mut self, at: usize, term: Term) {
        self.replicas[at].term = self.replicas[at].term.max(term);
        self.replicas[at].speak();
    }

    /// The place in `terms` of the replica's own term, if that is the one it is in.
    fn own_term(&self, at: usize, flaw: Option<Flaw>) -> Option<usize> {
        let replica = &self.replicas[at];
        let is_same_run =
            replica.term.incarnation == replica.incarnation || flaw == Some(Flaw::LeadsAnOldTerm);
        let own = replica.term.leader.index() == at && is_same_run;
        self.terms.iter().position(|(term, _)| own && *term == replica.term)
    }

    /// Whether `test` holds for some choice of one ballot of `term` from each replica, with at least this `vote`.
    fn any_count(
        &self,
        (term, vote): (Term, AnchorId),
        flaw: Option<Flaw>,
        mut test: impl FnMut(&[Option<Ballot>; N]) -> bool,
    ) -> bool {
        let options = self.replicas.each_ref().map(|replica| {
            let miscounted = |ballot: &Ballot| match flaw {
                Some(Flaw::CountsLateVotes) => ballot.vote.term == term,
                Some(Flaw::SuspicionIsThePromise) => ballot.term.number + 1 == term.number,
                Some(Flaw::PromiseServesTwo) => ballot.term.number == term.number,
                _ => false,
            };
            let sent = replica.sent.iter().filter(|ballot| ballot.term == term || miscounted(ballot));
            let sent =
                sent.rev().filter(|ballot| ballot.vote >= vote).map(|ballot| Ballot { term, ..*ballot });
            let mut options = Vec::from_iter(sent);
            // An incarnation's last vote says all that its earlier ones do.
            if vote.index > 0 {
                options.dedup_by_key(|ballot| ballot.incarnation);
            }
            options
        });
        (0..options.iter().map(|sent| sent.len().max(1)).product()).any(|mut choice: usize| {
            test(&options.each_ref().map(|sent| {
                let pick = choice % sent.len().max(1);
                choice /= sent.len().max(1);
                sent.get(pick).copied()
            }))
        })
    }

    pub fn win(&mut self, at: usize, start: Start, flaw: Option<Flaw>) {
        // Only its memory tells a leader that it has led this term before.
        let forgot = self.replicas[at].term.incarnation != self.replicas[at].incarnation;
        let Some(place) = self.own_term(at, flaw).filter(|&place| self.terms[place].1.is_none() || forgot)
        else {
            return;
        };
        let replica = &self.replicas[at];
        let bad = (0..N).filter(|&at| self.is_bad(at)).count();
        let running = self.replicas.iter().filter(|replica| replica.standing.remembers()).count();
        let candidate = Candidate {
            vote: match flaw {
                Some(Flaw::ElectsAnyChain) => AnchorId { term: replica.term, index: 0 },
                _ => tip(&replica.chain),
            },
            unborn: replica.chain.is_empty(),
            // The fault model allows one bad disk fewer when no majority is running.
            settle_for_six: bad < N / 2 || running > N / 2,
            is_confirmed: false,
            forced: self.is_forced || flaw == Some(Flaw::ColdMajority),
            survivors: if flaw == Some(Flaw::LeavesASurvivorOut) { Replicas::NONE } else { self.survivors },
        };
        let mut parent = newest(&replica.chain);
        parent.is_few |= flaw == Some(Flaw::NeedsNoStrike);
        let mut electors = [None; N];
        let won = self.any_count(
            (replica.term, AnchorId::default()),
            flaw.filter(|&flaw| flaw != Flaw::CountsLateVotes),
            |promises| {
                let promised =
                    promises.map(|ballot| ballot.map_or(Incarnation(0), |ballot| ballot.incarnation));
                let members = if flaw == Some(Flaw::CountsReplaced) { promised } else { parent.members };
                let current = promises.iter().zip(&self.replicas).all(|(ballot, replica)| {
                    ballot.is_none_or(|it| {
                        (it.incarnation, it.standing, it.term)
                            == (replica.incarnation, replica.standing, replica.term)
                    })
                });
                let is_all = promises.iter().all(Option::is_some);
                let is_confirmed = current
                    || start == Start::Warm && flaw == Some(Flaw::CountsAnOldFourth)
                    || flaw
                        == Some(if is_all { Flaw::CountsOldPromises } else { Flaw::BelievesOldStandings });
                electors = promises.map(|it| it.filter(|_| start != Start::Warm).map(|it| it.incarnation));
                let is_mistaken = |standing| match flaw {
                    Some(Flaw::PresumesDeath) => start == Start::Cold && standing == Standing::Active,
                    Some(Flaw::ReturnsAsRestarted) => standing == Standing::Returning,
                    _ => false,
                };
                let mut promises = promises.map(|ballot| match ballot {
                    Some(it) if is_mistaken(it.standing) => {
                        Some(Ballot { standing: Standing::Recovering, ..it })
                    }
                    ballot => ballot,
                });
                if start == Start::Warm && flaw == Some(Flaw::NoFourthPromise) {
                    promises = make_up(&promises, members, replica.ballot());
                }
                let roll = Roll { members: &members, ..parent.roll() };
                elects(&parent.weigh(promises, flaw), roll, Candidate { is_confirmed, ..candidate })
                    == Some(start)
            },
        );
        if won {
            self.terms[place].1 = Some(Office { chain: replica.chain.clone(), start, electors });
            self.is_forced = false;
        }
    }

    /// The leader writes an anchor.
    pub fn propose(
        &mut self,
        at: usize,
        Proposal { listens, strikes, adds, finalizes, holds_back }: Proposal,
        flaw: Option<Flaw>,
    ) {
        let Some(place) = self.own_term(at, flaw) else { return };
        let (term, Some(mut office)) = self.terms[place].clone() else { return };
        let mut anchor = Anchor { term, adds, ..newest(&office.chain) };
        if finalizes && office.start == Start::Warm {
            // The model tells rules 5 from rules 6 in nothing.
            anchor.rules = if self.committed[0].rules < Rules::V5 { Rules::V5 } else { Rules::V7 };
        }
        let is_ready = office.start == Start::Warm && !orders_the_batch(&office.chain);
        let is_early =
            |kind: Kind| kind.overlaps(anchor.rules) || flaw == Some(Flaw::ProposesOrdersEarlyUnderOldRules);
        if adds.is_some_and(|kind| !is_ready || !is_early(kind) && !self.is_certified(&anchor.workers, flaw))
        {
            return;
        }
        if listens {
            anchor.workers = self.workers.each_ref().map(|worker| worker.incarnation);
        }
        let struck = anchor.struck | (strikes - Replicas::of(at));
        if office.start == Start::Warm && struck.count() <= N / 2 {
            anchor.struck = struck;
        }
        for cleared in anchor.struck.iter().filter(|_| flaw == Some(Flaw::ClearsTheName)) {
            anchor.members[cleared] = Incarnation(0);
        }
        let names_anyone = flaw
            == Some(if office.start == Start::Cold {
                Flaw::ColdNamesAnyone
            } else {
                Flaw::ForcedNamesAnyone
            });
        let ballots: [_; N] = std::array::from_fn(|other| {
            let replica = &self.replicas[other];
            let is_promise = |it: &Ballot| it.term == term && office.electors[other] == Some(it.incarnation);
            match listens || other == at {
                true => Some(replica.ballot()).filter(|it| it.term == term),
                false => replica.sent.iter().copied().find(is_promise),
            }
        });
        let mut active = 0;
        for (other, ballot) in (0..N).filter_map(|other| Some((other, ballots[other]?))) {
            let is_active = ballot.standing == Standing::Active;
            let is_welcome =
                may_name(ballot.incarnation, office.electors[other], office.start) || names_anyone;
            let is_named = match anchor.members[other] == ballot.incarnation {
                true => flaw == Some(Flaw::ReturnsCaughtUp) && !strikes.contains(other),
                false => {
                    other == at || !is_active && is_welcome && !(holds_back && anchor.struck.contains(other))
                }
            };
            if is_named {
                (anchor.members[other], anchor.struck) =
                    (ballot.incarnation, anchor.struck - Replicas::of(other));
            }
            active += usize::from(is_active && anchor.roll().counts(other, ballot.incarnation));
        }
        if active > N / 2 {
            (office.start, office.electors) = (Start::Warm, [None; N]);
        }
        (anchor.start, anchor.is_few) = (office.start, Self::is_few(&office.chain, &anchor, &ballots, flaw));
        let inherited = if flaw == Some(Flaw::HeirsInherit) { anchor.heirs } else { Replicas::NONE };
        anchor.heirs = newest(&office.chain).roll().heirs_among(&anchor.members) | inherited;
        office.chain.push(anchor);
        self.terms[place].1 = Some(office);
    }

    fn is_few(chain: &Chain<N>, anchor: &Anchor<N>, ballots: &[Option<Ballot>], flaw: Option<Flaw>) -> bool {
        let is_before_a_strike = |it: &Anchor<N>| anchor.struck - it.struck != Replicas::NONE;
        let index = chain.iter().rposition(is_before_a_strike).map_or(0, |before| before as u64 + 2);
        let parent = newest(chain);
        is_few(
            ballots,
            Roll { heirs: Replicas::NONE, ..parent.roll() },
            anchor.struck,
            AnchorId { term: anchor.term, index },
        ) || flaw == Some(Flaw::FewAtOnce) && N - anchor.struck.count() <= most_few(N)
            || flaw == Some(Flaw::FewStays) && parent.is_few
    }

    /// The replica votes for the next anchor of its leader's chain, giving up any that conflict.
    pub fn vote(&mut self, at: usize, flaw: Option<Flaw>) {
        let replica = &self.replicas[at];
        let Some((_, Some(Office { chain, .. }))) = self.terms.iter().find(|(term, _)| *term == replica.term)
        else {
            return;
        };
        let shared = chain.iter().zip(&replica.chain).take_while(|(a, b)| a == b).count();
        if chain.get(shared).is_some_and(|anchor| self.may_vouch(at, anchor, flaw)) {
            self.replicas[at].chain = chain[..=shared].to_vec();
            self.replicas[at].speak();
            self.commit(at, flaw);
        }
    }

    /// A candidate takes the next anchor of the chain of the term at `place`, giving up any that conflict. A
    /// supporter may have held any part of that.
    pub fn adopt(&mut self, at: usize, place: usize, flaw: Option<Flaw>) {
        let (replica, (term, Some(Office { chain, .. }))) = (&self.replicas[at], &self.terms[place]) else {
            return;
        };
        let is_higher = tip(chain) > tip(&replica.chain) || flaw == Some(Flaw::AdoptsAnyChain);
        let shared = chain.iter().zip(&replica.chain).take_while(|(a, b)| a == b).count();
        if *term < replica.term
            && is_higher
            && chain.get(shared).is_some_and(|it| self.may_vouch(at, it, flaw))
        {
            self.replicas[at].chain = chain[..=shared].to_vec();
            self.replicas[at].speak();
        }
    }

    /// The replica copies one committed anchor that it lacks from a peer in its own term.
    pub fn fetch(&mut self, at: usize) {
        let term = self.replicas[at].term;
        let shared = self.committed.iter().zip(&self.replicas[at].chain).take_while(|(a, b)| a == b).count();
        let Some(wanted) = self.committed.get(..=shared) else { return };
        if self.replicas.iter().any(|peer| peer.term == term && peer.chain.starts_with(wanted)) {
            self.replicas[at].chain = wanted.to_vec();
            self.replicas[at].speak();
        }
    }

    /// A replica whose own chain strikes it takes a new incarnation.
    pub fn come_back(&mut self, at: usize) {
        let replica = &mut self.replicas[at];
        if replica
            .chain
            .last()
            .is_some_and(|it| it.members[at] == replica.incarnation && it.struck.contains(at))
        {
            replica.stand_down();
        }
    }

    pub fn catch_up(&mut self, at: usize, flaw: Option<Flaw>) {
        let replica = &mut self.replicas[at];
        let mut held = self.committed.iter().zip(&replica.chain).take_while(|(a, b)| a == b);
        if held.any(|(anchor, _)| anchor.members[at] == replica.incarnation) {
            (replica.standing, replica.bad) = (Standing::Active, false);
            replica.speak();
            self.commit(at, flaw);
        }
    }

    /// Commits whatever the replica's newest ballot lets any observer commit.
    fn commit(&mut self, at: usize, flaw: Option<Flaw>) {
        let (chain, miscount) =
            (&self.replicas[at].chain, flaw.filter(|&flaw| flaw == Flaw::CountsLateVotes));
        let known = self.committed.iter().zip(chain).take_while(|(a, b)| a == b).count();
        let decided = (known + 1..=chain.len()).rev().find(|&length| {
            let anchor = &chain[length - 1];
            let id = AnchorId { term: anchor.term, index: length as u64 };
            let follows_few = newest(&chain[..length - 1]).is_few || flaw == Some(Flaw::NeedsNoStrike);
            self.any_count((anchor.term, id), miscount, |&(mut ballots)| {
                if anchor.start == Start::Warm && flaw == Some(Flaw::NoFourthVote) {
                    ballots = make_up(&ballots, anchor.members, self.replicas[at].ballot());
                }
                commits(&anchor.weigh(ballots, flaw), anchor.roll(), id, follows_few)
            })
        });
        let decided = &chain[..decided.unwrap_or(0)];
        self.forked |= decided.iter().zip(&self.committed).any(|(a, b)| a != b);
        if decided.len() > self.committed.len() {
            self.committed = decided.to_vec();
        }
    }

    pub fn restart(&mut self, at: usize, disk: Disk, flaw: Option<Flaw>) {
        let replica = &mut self.replicas[at];
        match disk {
            Disk::Kept => {}
            Disk::WorkerWiped => return self.wipe_worker(at),
            Disk::InUse => return replica.stand_down(),
            Disk::Empty => (replica.term, replica.chain) = Default::default(),
            Disk::Old => {
                (replica.term, replica.chain) = (self.committed[0].term, self.committed[..1].to_vec())
            }
            Disk::CutBack(length) => {
                replica.chain.truncate(length);
                replica.term = tip(&replica.chain).term;
            }
            Disk::Retracted => replica.chain.truncate(replica.chain.len().saturating_sub(1)),
        }
        replica.bad |= disk != Disk::Kept;
        if flaw != Some(Flaw::TrustsDisk) {
            replica.incarnation.0 += 1;
            replica.standing = if matches!(disk, Disk::Empty | Disk::Retracted) {
                Standing::Blank
            } else {
                Standing::Recovering
            };
        }
        replica.speak();
    }
}
