//! Model checks of the commit rule and of recovery, for safety and for progress.

mod protocol;

use protocol::{Disk, Flaw, Venue};
use stateright::{Checker, Model, Property};
use tidewater_types::dag::{Standing, Start};

/// The limits that keep a search finite. Within them, every order of events is tried.
#[derive(Clone, Copy)]
struct Search<const N: usize> {
    /// Who stands, in turn.
    candidates: &'static [&'static [usize]],
    /// Who restarts, in turn, and with which disks.
    restarts: &'static [(usize, &'static [Disk])],
    /// The most anchors that the first leader adds. Later ones add one.
    anchors: usize,
    /// Who never hears of a new term.
    deaf: &'static [usize],
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State<const N: usize> {
    venue: Venue<N>,
    stood: usize,
    restarted: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Stand(usize),
    Promise(usize, usize),
    Win(usize, Start),
    Propose(usize, bool),
    Vote(usize),
    Fetch(usize),
    CatchUp(usize),
    Restart(usize, Disk),
}

impl<const N: usize> Model for Search<N> {
    type State = State<N>;
    type Action = Step;

    fn init_states(&self) -> Vec<State<N>> {
        vec![State { venue: Venue::new(), stood: 0, restarted: 0 }]
    }

    fn actions(&self, state: &State<N>, steps: &mut Vec<Step>) {
        steps.extend(
            self.candidates.get(state.stood).copied().unwrap_or_default().iter().map(|&at| Step::Stand(at)),
        );
        if let Some(&(at, disks)) = self.restarts.get(state.restarted) {
            let others_bad = (0..N).filter(|&other| other != at && state.venue.replicas[other].bad).count();
            let allowed = disks.iter().filter(|&&disk| disk == Disk::Kept || others_bad < N / 2);
            steps.extend(allowed.map(|&disk| Step::Restart(at, disk)));
        }
        for (at, replica) in state.venue.replicas.iter().enumerate() {
            steps.extend([Step::Vote(at), Step::Fetch(at)]);
            if replica.standing != Standing::Active {
                steps.push(Step::CatchUp(at));
            }
            for (place, (term, led)) in state.venue.terms.iter().enumerate() {
                match led {
                    _ if *term > replica.term && !self.deaf.contains(&at) => {
                        steps.push(Step::Promise(at, place))
                    }
                    _ if *term != replica.term || term.leader.index() != at => {}
                    None => steps
                        .extend([Start::Warm, Start::Cold, Start::Forced].map(|start| Step::Win(at, start))),
                    Some((chain, _)) => {
                        if chain.iter().skip(1).filter(|anchor| anchor.term == *term).count()
                            < if place == 0 { self.anchors } else { 1 }
                        {
                            steps.extend([Step::Propose(at, false), Step::Propose(at, true)]);
                        }
                    }
                }
            }
        }
    }

    fn next_state(&self, before: &State<N>, step: Step) -> Option<State<N>> {
        let mut state = before.clone();
        let venue = &mut state.venue;
        match step {
            Step::Stand(at) => venue.stand(at),
            Step::Promise(at, place) => venue.promise(at, venue.terms[place].0),
            Step::Win(at, start) => venue.win(at, start, self.flaw),
            Step::Propose(at, listens) => venue.propose(at, listens),
            Step::Vote(at) => venue.vote(at, self.flaw),
            Step::Fetch(at) => venue.fetch(at),
            Step::CatchUp(at) => venue.catch_up(at, self.flaw),
            Step::Restart(at, disk) => venue.restart(at, disk, self.flaw),
        }
        state.stood += usize::from(matches!(step, Step::Stand(_)));
        state.restarted += usize::from(matches!(step, Step::Restart(..)));
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::always("one chain", |_, state: &State<N>| !state.venue.forked)];
        if self.flaw.is_none() {
            properties.push(Property::always("progress", |_, state: &State<N>| heals(state.venue.clone())));
        }
        properties
    }
}

/// Once faults stop and all can talk, one more election makes every replica active on the same chain.
fn heals<const N: usize>(mut venue: Venue<N>) -> bool {
    let leader = (0..N).max_by_key(|&at| venue.replicas[at].ballot().vote).unwrap();
    venue.promise(leader, venue.terms.last().unwrap().0);
    venue.stand(leader);
    let term = venue.replicas[leader].term;
    (0..N).for_each(|at| venue.promise(at, term));
    [Start::Warm, Start::Cold].into_iter().for_each(|start| venue.win(leader, start, None));
    venue.propose(leader, true);
    let length = venue.replicas[leader].chain.len() + 1;
    (0..N * length).for_each(|turn| venue.vote(turn % N, None));
    (0..N).for_each(|at| venue.catch_up(at, None));
    let whole = venue.replicas.iter().all(|replica| replica.standing == Standing::Active);
    whole && !venue.forked && venue.committed.last().unwrap().term == term
}

impl<const N: usize> Search<N> {
    fn run(self) -> impl Checker<Self> {
        let checker =
            self.checker().threads(std::thread::available_parallelism().unwrap().get()).spawn_dfs().join();
        println!("{N} replicas, flaw {:?}: {} states", self.flaw, checker.unique_state_count());
        checker
    }

    fn holds(self) {
        self.run().assert_properties();
    }

    fn forks_with(self, flaw: Flaw) {
        Self { flaw: Some(flaw), ..self }.run().assert_any_discovery("one chain");
    }
}

const ANY_DISK: &[Disk] = &[Disk::Kept, Disk::Empty, Disk::Old];
const KEPT: &[Disk] = &[Disk::Kept];

#[test]
fn leaders_come_and_go() {
    let search =
        Search::<3> { candidates: &[&[1], &[0], &[1, 2]], restarts: &[], anchors: 1, deaf: &[], flaw: None };
    search.holds();
    search.forks_with(Flaw::ElectsAnyChain);
    search.forks_with(Flaw::CountsLateVotes);
}

#[test]
fn a_voter_or_a_leader_loses_its_disk() {
    let search = Search::<3> {
        candidates: &[&[0, 1, 2]],
        restarts: &[(1, ANY_DISK), (0, ANY_DISK)],
        anchors: 2,
        deaf: &[],
        flaw: None,
    };
    search.holds();
    search.forks_with(Flaw::TrustsDisk);
}

#[test]
fn everything_restarts_and_one_disk_is_bad() {
    let search = Search::<3> {
        candidates: &[&[0, 1, 2]],
        restarts: &[(0, KEPT), (1, ANY_DISK), (2, KEPT)],
        anchors: 1,
        deaf: &[],
        flaw: None,
    };
    search.holds();
    search.forks_with(Flaw::ColdMajority);
}

#[test]
fn a_cold_start_lacks_a_replica_that_may_be_running() {
    let search = Search::<3> {
        candidates: &[&[1, 2]],
        restarts: &[(1, KEPT), (2, &[Disk::Old, Disk::Retracted])],
        anchors: 2,
        deaf: &[],
        flaw: None,
    };
    search.holds();
    search.forks_with(Flaw::PresumesDeath);
    search.forks_with(Flaw::BelievesOldStandings);
}

#[test]
fn a_promise_outlives_the_incarnation_that_made_it() {
    let search = Search::<5> {
        candidates: &[&[4]],
        restarts: &[(1, &[Disk::Old])],
        anchors: 2,
        deaf: &[0, 3],
        flaw: None,
    };
    search.holds();
    search.forks_with(Flaw::CountsReplaced);
}
