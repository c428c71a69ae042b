//! Model checks of certificates, the commit rule, the takeover and recovery, for safety and for progress.
//!
//! It runs the real counting rules at three and five replicas, around an abstract protocol with one batch.
//! Ballots and receipts stay in flight for ever, replicas promise a successor's term unasked, and disks come
//! back empty or old. Every state must have one chain, keep a committed batch safe from the faults that are
//! still allowed, and be able to heal. It has no timers or seals.
//!
//! The searches here try every order of a few events. Those in `walks` draw far longer histories, at five and seven.
//! Rules 4 and 5 count alike until a replica is struck, so those with strikes run under each, and through `finalize`.
//!
//! | with this rule removed | it finds |
//! |---|---|
//! | A suspicion is no promise; a promise serves one successor, and one incarnation of it | A fork |
//! | A leader has the highest vote; a candidate adopts only a higher one; a vote counts only in its own term | A fork |
//! | A restarted replica trusts no disk; a replaced incarnation counts for nothing | A fork |
//! | A cold start needs more than a majority, current standings, and an absent replica that could not make a quorum | A fork |
//! | The promises of a cold start held at one moment; its leader, or a forced start's, names only its electors | A fork |
//! | A forced start that counts empty replicas waits for every survivor | A fork |
//! | Three that are caught up suffice only after a committed strike, among five, and with a fourth of the same moment | A fork |
//! | A struck incarnation is never named again, and its replica still counts as running | A fork |
//! | A witness is only ever the fourth, and an heir that restarts is none | A fork |
//! | Two that are caught up suffice only with the other two of four, and one never does | A fork |
//! | A vote for a cancel, or from rules 7 for an order, needs the batch or its certificate | A batch that can be lost |
//! | Orders are proposed early only in an anchor of rules 7, and a voter goes by that anchor's rules | A batch that can be lost |
//! | A certificate needs a majority, from the workers that the anchor names | A batch that can be lost |
//! | A wiped worker fetches what was ordered before it joined | A batch that can be lost |
//! | A vote for a batch that is gone for good is taken back | A venue that cannot heal |

mod batches;
mod protocol;
mod strikes;
mod walks;

use batches::{Kind, orders_the_batch};
use protocol::{Disk, Flaw, Office, Proposal, Venue};
use stateright::{Checker, Model, Property};
use tidewater_types::dag::{Standing, Start};
use tidewater_types::seal::Rules;

/// The limits that keep a search finite. Within them, every order of events is tried.
#[derive(Clone, Copy)]
struct Search<const N: usize> {
    /// Those of the first anchor.
    rules: Rules,
    /// A leader may change them.
    finalizes: bool,
    /// What happens first, in one order only.
    opening: fn(&mut Venue<N>),
    /// Who is promised a new term, in turn.
    candidates: &'static [&'static [usize]],
    /// Who may be the first to promise such a term, besides its successor.
    nominators: &'static [usize],
    /// The one batch that a leader may propose.
    batch: Option<Kind>,
    /// Whom a leader may strike out.
    strikes: &'static [usize],
    /// Who restarts, in turn, and with which disks.
    restarts: &'static [(usize, &'static [Disk])],
    /// The most anchors that the opening's leader adds. Later ones add one.
    anchors: usize,
    /// Who never hears of a new term.
    deaf: &'static [usize],
    /// Who takes no step at all.
    frozen: &'static [usize],
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State<const N: usize> {
    venue: Venue<N>,
    /// How many terms the opening left.
    opened: usize,
    stood: usize,
    restarted: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Nominate(usize, usize),
    Promise(usize, usize),
    Win(usize, Start),
    Propose(usize, Proposal),
    Vote(usize),
    Adopt(usize, usize),
    Fetch(usize),
    CatchUp(usize),
    ComeBack(usize),
    Store(usize),
    CatchWorkerUp(usize),
    Restart(usize, Disk),
}

impl<const N: usize> Model for Search<N> {
    type State = State<N>;
    type Action = Step;

    fn init_states(&self) -> Vec<State<N>> {
        let mut venue = Venue::new(self.rules);
        (self.opening)(&mut venue);
        vec![State { opened: venue.terms.len(), venue, stood: 0, restarted: 0 }]
    }

    fn actions(&self, state: &State<N>, steps: &mut Vec<Step>) {
        for &successor in self.candidates.get(state.stood).copied().unwrap_or_default() {
            steps.extend(self.nominators.iter().chain([&successor]).map(|&at| Step::Nominate(at, successor)));
        }
        if let Some(&(at, disks)) = self.restarts.get(state.restarted) {
            let allowed = disks.iter().filter(|&&disk| state.venue.may_restart(at, disk));
            steps.extend(allowed.map(|&disk| Step::Restart(at, disk)));
        }
        for (at, replica) in
            state.venue.replicas.iter().enumerate().filter(|(at, _)| !self.frozen.contains(at))
        {
            steps.extend([Step::Vote(at), Step::Fetch(at), Step::ComeBack(at)]);
            if replica.standing != Standing::Active {
                steps.push(Step::CatchUp(at));
            }
            if self.batch.is_some() {
                steps.extend([Step::Store(at), Step::CatchWorkerUp(at)]);
            }
            for (place, (term, led)) in state.venue.terms.iter().enumerate() {
                match led {
                    _ if *term > replica.term && !self.deaf.contains(&at) => {
                        steps.push(Step::Promise(at, place))
                    }
                    _ if *term != replica.term || term.leader.index() != at => {}
                    None => {
                        steps.extend([Start::Warm, Start::Cold, Start::Forced].map(|it| Step::Win(at, it)));
                        let may_adopt =
                            replica.standing == Standing::Active && term.incarnation == replica.incarnation;
                        steps.extend((0..place).filter(|_| may_adopt).map(|older| Step::Adopt(at, older)));
                    }
                    Some(Office { chain, .. }) => {
                        steps.extend(
                            (term.incarnation != replica.incarnation).then_some(Step::Win(at, Start::Warm)),
                        );
                        if chain.iter().skip(1).filter(|anchor| anchor.term == *term).count()
                            < if place < state.opened { self.anchors } else { 1 }
                        {
                            for adds in self.batch.map(Some).into_iter().chain([None]) {
                                let proposal = |listens| Proposal { listens, adds, ..Proposal::USUAL };
                                steps.extend([false, true].map(|it| Step::Propose(at, proposal(it))));
                            }
                            if !self.strikes.is_empty() {
                                let strikes = self.strikes.iter().copied().collect();
                                steps.push(Step::Propose(at, Proposal { strikes, ..Proposal::USUAL }));
                            }
                        }
                    }
                }
            }
        }
        let finalizing = steps.iter().filter(|_| self.finalizes).filter_map(|&step| match step {
            Step::Propose(at, it) => Some(Step::Propose(at, Proposal { finalizes: true, ..it })),
            _ => None,
        });
        steps.extend(Vec::from_iter(finalizing));
    }

    fn next_state(&self, before: &State<N>, step: Step) -> Option<State<N>> {
        let mut state = before.clone();
        let venue = &mut state.venue;
        match step {
            Step::Nominate(at, successor) => venue.nominate(at, successor),
            Step::Promise(at, place) => venue.promise(at, venue.terms[place].0),
            Step::Win(at, start) => venue.win(at, start, self.flaw),
            Step::Propose(at, proposal) => venue.propose(at, proposal, self.flaw),
            Step::ComeBack(at) => venue.come_back(at),
            Step::Store(at) => venue.store(at),
            Step::CatchWorkerUp(at) => venue.catch_worker_up(at, self.flaw),
            Step::Vote(at) => venue.vote(at, self.flaw),
            Step::Adopt(at, place) => venue.adopt(at, place, self.flaw),
            Step::Fetch(at) => venue.fetch(at),
            Step::CatchUp(at) => venue.catch_up(at, self.flaw),
            Step::Restart(at, disk) => venue.restart(at, disk, self.flaw),
        }
        state.stood += usize::from(matches!(step, Step::Nominate(..)));
        state.restarted += usize::from(matches!(step, Step::Restart(..)));
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let all = [
            Property::always(FORK, |_, state: &State<N>| !state.venue.forked),
            Property::always(LOSS, |_, state: &State<N>| !state.venue.may_lose_the_batch()),
            Property::always(STALL, |search: &Self, state| heals(state.venue.clone(), search.flaw)),
        ];
        // A search ends once it has broken every property that it has.
        all.into_iter().filter(|property| self.flaw.is_none_or(|flaw| property.name == harm(flaw))).collect()
    }
}

const FORK: &str = "one chain";
const LOSS: &str = "a committed batch is safe";
const STALL: &str = "progress";

/// The property that breaks without this rule.
fn harm(flaw: Flaw) -> &'static str {
    match flaw {
        Flaw::VotesWithoutTheBatch
        | Flaw::ProposesOrdersEarlyUnderOldRules
        | Flaw::VotesByEarlierRules
        | Flaw::CertifiesWithFewer
        | Flaw::CountsReplacedWorkers
        | Flaw::OwesNoBatches => LOSS,
        Flaw::KeepsStrandedVotes => STALL,
        _ => FORK,
    }
}

/// Once faults stop and all can talk, one more election makes every replica active on the same chain. It takes a second
/// if the first tells a replica that it was struck, or only readmits two of the last four.
/// The batch can be had only from a worker that holds it.
fn heals<const N: usize>(mut venue: Venue<N>, flaw: Option<Flaw>) -> bool {
    let is_held = venue.workers.iter().any(|worker| worker.holds);
    for at in 0..N {
        let is_stranded =
            |venue: &Venue<N>| venue.workers[at].bad && orders_the_batch(&venue.replicas[at].chain);
        while !is_held && is_stranded(&venue) && flaw.is_none() {
            venue.restart(at, Disk::Retracted, None);
        }
        if is_held {
            venue.store(at);
        }
    }
    let leader = (0..N).max_by_key(|&at| venue.replicas[at].ballot().vote).unwrap();
    venue.promise(leader, venue.terms.last().unwrap().0);
    venue.nominate(leader, leader);
    let term = venue.replicas[leader].term;
    (0..N).for_each(|at| venue.promise(at, term));
    [Start::Warm, Start::Cold].into_iter().for_each(|start| venue.win(leader, start, None));
    let was_struck = venue.replicas[leader].chain.last().is_some_and(|it| it.struck.contains(leader));
    let holds_back = venue.leads_two(leader);
    venue.propose(leader, Proposal { holds_back, ..Proposal::USUAL }, None);
    let length = venue.replicas[leader].chain.len() + 1;
    (0..N * length).for_each(|turn| venue.vote(turn % N, None));
    if holds_back {
        venue.come_back(leader);
        (0..N).for_each(|at| venue.catch_up(at, None));
        // A struck leader has named itself, which leaves the next election to a cold start.
        return (was_struck || !venue.leads_two(leader)) && heals(venue, flaw);
    }
    let runs = |venue: &Venue<N>| venue.replicas.each_ref().map(|it| it.incarnation);
    let before = runs(&venue);
    (0..N).for_each(|at| venue.come_back(at));
    if runs(&venue) != before {
        return heals(venue, flaw);
    }
    (0..N).for_each(|at| venue.catch_up(at, None));
    let whole = venue.replicas.iter().all(|replica| replica.standing == Standing::Active);
    let has_batches = is_held || !orders_the_batch(&venue.committed);
    whole && has_batches && !venue.forked && venue.committed.last().unwrap().term == term
}

impl<const N: usize> Search<N> {
    const QUIET: Self = Self {
        rules: Rules::V5,
        finalizes: false,
        opening: |_| {},
        candidates: &[],
        nominators: &[],
        batch: None,
        strikes: &[],
        restarts: &[],
        anchors: 1,
        deaf: &[],
        frozen: &[],
        flaw: None,
    };

    fn run(self) -> impl Checker<Self> {
        let checker =
            self.checker().threads(std::thread::available_parallelism().unwrap().get()).spawn_dfs().join();
        println!("{N} replicas, flaw {:?}: {} states", self.flaw, checker.unique_state_count());
        checker
    }

    fn holds(self) {
        self.run().assert_properties();
    }

    fn breaks_with(self, flaw: Flaw) {
        Self { flaw: Some(flaw), ..self }.run().assert_any_discovery(harm(flaw));
    }
}

const ANY_DISK: &[Disk] = &[Disk::Kept, Disk::Empty, Disk::Old];
const WIPED: &[Disk] = &[Disk::WorkerWiped];
const KEPT: &[Disk] = &[Disk::Kept];

#[test]
fn leaders_come_and_go() {
    let search = Search::<3> { candidates: &[&[1], &[0], &[1, 2]], ..Search::QUIET };
    search.holds();
    search.breaks_with(Flaw::ElectsAnyChain);
    search.breaks_with(Flaw::CountsLateVotes);
    search.breaks_with(Flaw::AdoptsAnyChain);
}

#[test]
fn a_voter_or_a_leader_loses_its_disk() {
    let search = Search::<3> {
        candidates: &[&[0, 1, 2]],
        restarts: &[(1, ANY_DISK), (0, ANY_DISK)],
        anchors: 2,
        ..Search::QUIET
    };
    search.holds();
    search.breaks_with(Flaw::TrustsDisk);
}

#[test]
fn a_replica_stands_down_at_any_moment_and_another_loses_its_disk() {
    const DOWN: &[Disk] = &[Disk::InUse];
    for restarts in [&[(0, DOWN), (1, ANY_DISK)], &[(1, DOWN), (0, ANY_DISK)], &[(2, ANY_DISK), (1, DOWN)]] {
        Search::<3> { candidates: &[&[0, 1, 2]], restarts, anchors: 2, ..Search::QUIET }.holds();
    }
}

#[test]
fn everything_restarts_and_one_disk_is_bad() {
    let search = Search::<3> {
        candidates: &[&[0, 1, 2]],
        restarts: &[(0, KEPT), (1, ANY_DISK), (2, KEPT)],
        anchors: 1,
        ..Search::QUIET
    };
    search.holds();
    search.breaks_with(Flaw::ColdMajority);
}

#[test]
fn a_cold_start_lacks_a_replica_that_may_be_running() {
    let search = Search::<3> {
        candidates: &[&[1, 2]],
        restarts: &[(1, KEPT), (2, &[Disk::Old, Disk::Retracted])],
        anchors: 2,
        ..Search::QUIET
    };
    search.holds();
    search.breaks_with(Flaw::PresumesDeath);
    search.breaks_with(Flaw::BelievesOldStandings);
}

#[test]
fn a_cold_leader_is_left_behind_and_a_disk_is_then_lost() {
    let search = Search::<3> {
        opening: |venue| {
            (0..3).for_each(|at| venue.restart(at, Disk::Kept, None));
            venue.nominate(0, 0);
            (0..3).for_each(|at| venue.promise(at, venue.replicas[0].term));
            venue.win(0, Start::Cold, None);
            venue.propose(0, Proposal::USUAL, None);
            (0..3).for_each(|at| venue.vote(at, None));
        },
        candidates: &[&[1]],
        restarts: &[(2, &[Disk::Empty])],
        anchors: 2,
        ..Search::QUIET
    };
    search.holds();
    search.breaks_with(Flaw::ColdNamesAnyone);
}

#[test]
fn a_majority_with_its_data_forces_a_start_beside_an_empty_replica() {
    let search = Search::<3> {
        opening: |venue| {
            venue.propose(0, Proposal::USUAL, None);
            (0..2).for_each(|at| venue.vote(at, None));
            (0..3).for_each(|at| venue.restart(at, if at == 0 { Disk::Empty } else { Disk::Kept }, None));
            (venue.is_forced, venue.survivors) = (true, (1..3).collect());
        },
        candidates: &[&[1, 2], &[1, 2]],
        ..Search::QUIET
    };
    search.holds();
    search.breaks_with(Flaw::LeavesASurvivorOut);
}

#[test]
fn a_candidate_is_left_behind_and_a_disk_is_then_lost() {
    let search = Search::<3> {
        opening: |venue| {
            venue.restart(0, Disk::Kept, None);
            venue.nominate(0, 0);
        },
        candidates: &[&[1]],
        restarts: &[(2, ANY_DISK)],
        ..Search::QUIET
    };
    search.holds();
    search.breaks_with(Flaw::CountsOldPromises);
}

#[test]
fn a_promise_outlives_the_incarnation_that_made_it() {
    let search = Search::<5> {
        candidates: &[&[4]],
        restarts: &[(1, &[Disk::Old])],
        anchors: 2,
        deaf: &[0, 3],
        ..Search::QUIET
    };
    search.holds();
    search.breaks_with(Flaw::CountsReplaced);
}

#[test]
fn replicas_promise_different_successors_unasked() {
    let search = Search::<3> { candidates: &[&[1], &[2]], nominators: &[0, 1, 2], ..Search::QUIET };
    search.holds();
    search.breaks_with(Flaw::SuspicionIsThePromise);
    search.breaks_with(Flaw::PromiseServesTwo);
}

#[test]
fn a_successor_loses_its_disk_after_it_was_promised_a_term() {
    let search =
        Search::<3> { candidates: &[&[1]], nominators: &[0, 2], restarts: &[(1, ANY_DISK)], ..Search::QUIET };
    search.holds();
    search.breaks_with(Flaw::LeadsAnOldTerm);
}

#[test]
fn a_worker_loses_an_order_during_a_takeover() {
    let search = Search::<3> {
        candidates: &[&[1, 2]],
        batch: Some(Kind::Order),
        restarts: &[(1, WIPED)],
        anchors: 2,
        ..Search::QUIET
    };
    search.holds();
    search.breaks_with(Flaw::CertifiesWithFewer);
    search.breaks_with(Flaw::CountsReplacedWorkers);
    search.breaks_with(Flaw::OwesNoBatches);
}

#[test]
fn a_worker_loses_an_order_while_the_venue_begins_to_propose_them_early() {
    let search = Search::<3> {
        finalizes: true,
        candidates: &[&[1, 2]],
        batch: Some(Kind::Order),
        restarts: &[(1, WIPED)],
        ..Search::QUIET
    };
    search.holds();
    search.breaks_with(Flaw::ProposesOrdersEarlyUnderOldRules);
    search.breaks_with(Flaw::VotesByEarlierRules);
    search.breaks_with(Flaw::VotesWithoutTheBatch);
    search.breaks_with(Flaw::KeepsStrandedVotes);
}

#[test]
fn a_worker_loses_a_cancel_during_a_takeover() {
    let search = Search::<3> {
        candidates: &[&[1, 2]],
        nominators: &[2],
        batch: Some(Kind::Cancel),
        restarts: &[(1, WIPED)],
        anchors: 2,
        ..Search::QUIET
    };
    search.holds();
    search.breaks_with(Flaw::VotesWithoutTheBatch);
    search.breaks_with(Flaw::CountsReplacedWorkers);
    search.breaks_with(Flaw::OwesNoBatches);
    search.breaks_with(Flaw::KeepsStrandedVotes);
}

#[test]
fn a_replica_that_vouched_for_a_cancel_loses_both_its_disks() {
    let restarts = &[(1, WIPED), (1, &[Disk::Old])];
    Search::<3> { candidates: &[&[2]], batch: Some(Kind::Cancel), restarts, ..Search::QUIET }.holds();
}
