//! Random histories of many terms and restarts. Steps that are wholly random commit nothing, so a history is a row of
//! scenes. In each, one side of a partition restarts some replicas, and then gets some way through a term.
//!
//! ```text
//! MODEL_WALKS=1000000 cargo test -p tidewater-ordering --test model walks
//! ```

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rayon::prelude::*;
use tidewater_types::dag::{Replicas, Standing, Start};
use tidewater_types::seal::Rules;

use crate::heals;
use crate::protocol::{Disk, Flaw, Proposal, Venue};

const SCENES: usize = 12;
/// Each flaw must show within so many walks, and no fork in as many.
const WALKS: u32 = 150_000;

#[derive(Clone, Copy, PartialEq)]
enum Strikes {
    Never,
    /// Leaders strike out those on the other side.
    Drawn,
    /// So they do, and the walk begins after a strike. Those left mostly keep together, and restart in pairs.
    AtOnce,
}

struct Walk<const N: usize> {
    venue: Venue<N>,
    random: Xoshiro256PlusPlus,
    flaw: Option<Flaw>,
    /// Who has last restarted. Histories are richest if those change sides.
    restarted: Vec<usize>,
    side: Vec<usize>,
    strikes: Strikes,
    /// Leaders are told to change to the next rules.
    finalizes: bool,
}

impl<const N: usize> Walk<N> {
    /// The venue after the history of `seed`.
    fn take(seed: u32, flaw: Option<Flaw>, strikes: Strikes, rules: Rules) -> Venue<N> {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed.into());
        let mut walk = Self {
            venue: Venue::new(rules),
            random,
            flaw,
            restarted: Vec::new(),
            side: Vec::new(),
            strikes,
            finalizes: false,
        };
        if strikes == Strikes::AtOnce {
            crate::strikes::strike(&mut walk.venue);
        } else if !seed.is_multiple_of(3) {
            // A start is forced only here, where it loses nothing.
            (0..N).for_each(|at| walk.venue.restart(at, Disk::Kept, flaw));
            walk.venue.is_forced = seed % 3 == 1;
        }
        for scene in 0..SCENES {
            // In half of the walks that never comes.
            walk.finalizes = scene >= seed as usize / 3 % (2 * SCENES);
            walk.scene();
            walk.venue.is_forced &= walk.restarted.is_empty();
        }
        walk.venue
    }

    fn scene(&mut self) {
        self.restart_some();
        self.take_sides();
        let (side, flaw) = (self.side.clone(), self.flaw);
        let term_of = |venue: &Venue<N>, at: usize| venue.replicas[at].term;
        let highest = side.iter().map(|&at| term_of(&self.venue, at)).max().unwrap();
        let mut leader = highest.leader.index();
        if self.random.random_bool(if side.contains(&leader) { 0.2 } else { 0.8 }) {
            let longest = *side.iter().max_by_key(|&&at| self.venue.replicas[at].ballot().vote).unwrap();
            leader = if self.random.random_bool(0.8) { longest } else { side[0] };
            if self.random.random_bool(0.9) {
                self.venue.promise(leader, highest);
            }
            self.venue.nominate(leader, leader);
        }
        let term = term_of(&self.venue, leader).max(highest);
        self.for_most(|venue, at| venue.promise(at, term));
        let (replica, terms) = (&self.venue.replicas[leader], &self.venue.terms);
        let stands = terms.iter().any(|(it, office)| *it == replica.term && office.is_none());
        if stands && replica.standing == Standing::Active && self.random.random_bool(0.2) {
            self.venue.adopt(leader, self.random.random_range(0..terms.len()), flaw);
        }
        if self.random.random_bool(0.9) {
            [Start::Warm, Start::Cold, Start::Forced]
                .into_iter()
                .for_each(|it| self.venue.win(leader, it, flaw));
        }
        let strikes = self.draw_strikes();
        for _ in
            0..*[0, 1, 1, 1, 2].choose(&mut self.random).unwrap() + usize::from(strikes != Replicas::NONE)
        {
            self.venue.propose(
                leader,
                Proposal {
                    listens: self.random.random_bool(0.8),
                    strikes,
                    adds: None,
                    finalizes: self.finalizes,
                    holds_back: false,
                },
                flaw,
            );
            let length = self.venue.replicas.iter().map(|it| it.chain.len()).max().unwrap() + 1;
            self.for_most(|venue, at| (0..length).for_each(|_| venue.vote(at, flaw)));
            if self.strikes != Strikes::Never && self.random.random() {
                self.for_most(Venue::come_back);
            }
            if self.random.random_bool(0.7) {
                self.for_most(|venue, at| venue.catch_up(at, flaw));
            }
        }
        // Word of a commit may also come from the other side.
        if self.random.random_bool(0.3) {
            let at = self.random.random_range(0..N);
            (0..self.venue.committed.len()).for_each(|_| self.venue.fetch(at));
            self.venue.catch_up(at, flaw);
        }
    }

    fn draw_strikes(&mut self) -> Replicas {
        let strikes = self.strikes != Strikes::Never && self.random.random();
        (0..N)
            .filter(|at| strikes && self.random.random_bool(if self.side.contains(at) { 0.03 } else { 0.95 }))
            .collect()
    }

    fn restart_some(&mut self) {
        self.restarted.clear();
        let count = *[0, 0, 0, 1, N / 2, N / 2, N / 2 + 1].choose(&mut self.random).unwrap();
        let count = if self.strikes != Strikes::Never && self.random.random() { count.min(1) } else { count };
        let count = if self.strikes == Strikes::AtOnce && self.random.random_bool(0.4) { 2 } else { count };
        self.side.shuffle(&mut self.random);
        for &at in self.side.iter().take(count) {
            let length = self.random.random_range(0..=self.venue.replicas[at].chain.len());
            let usual = if self.strikes == Strikes::AtOnce { Disk::CutBack(length) } else { Disk::Empty };
            let disks = [Disk::Kept, Disk::Empty, usual, Disk::Old, Disk::CutBack(length)];
            let disk = disks.choose(&mut self.random).filter(|&&disk| self.venue.may_restart(at, disk));
            self.venue.restart(at, *disk.unwrap_or(&Disk::Kept), self.flaw);
            self.restarted.push(at);
        }
    }

    fn take_sides(&mut self) {
        let mut order = Vec::from_iter(0..N);
        order.shuffle(&mut self.random);
        if self.random.random_bool(0.7) {
            order.sort_by_key(|at| self.side.contains(at) && !self.restarted.contains(at));
        }
        if self.strikes != Strikes::Never && self.random.random_bool(0.3) {
            order.sort_by_key(|at| !self.side.contains(at));
        }
        if self.strikes == Strikes::AtOnce && self.random.random_bool(0.7) {
            order.sort_by_key(|&at| at < N / 2);
        }
        order.truncate(*[N / 2 + 1, N / 2 + 1, N / 2 + 1, N - 1, N - 1, N].choose(&mut self.random).unwrap());
        order.shuffle(&mut self.random);
        self.side = order;
    }

    /// Usually for the whole side.
    fn for_most(&mut self, mut step: impl FnMut(&mut Venue<N>, usize)) {
        let left_out = if self.random.random_bool(0.8) { 0 } else { self.random.random_range(0..N / 2 + 1) };
        self.side.shuffle(&mut self.random);
        self.side.iter().skip(left_out).for_each(|&at| step(&mut self.venue, at));
    }
}

/// The first of `walks` seeds whose venue is `wrong`.
fn find<const N: usize>(
    walks: u32,
    flaw: Option<Flaw>,
    (strikes, rules): (Strikes, Rules),
    wrong: fn(Venue<N>) -> bool,
) -> Option<u32> {
    let found = (0..walks)
        .into_par_iter()
        .by_exponential_blocks()
        .find_first(|&seed| wrong(Walk::take(seed, flaw, strikes, rules)));
    println!("{N} replicas, flaw {flaw:?}: walk {found:?} of {walks}");
    found
}

#[test]
fn no_walk_forks_or_fails_to_heal() {
    let walks = std::env::var("MODEL_WALKS").map_or(WALKS, |walks| walks.parse().unwrap());
    for kind in [
        (Strikes::Never, Rules::V5),
        (Strikes::Drawn, Rules::V5),
        (Strikes::Drawn, Rules::V4),
        (Strikes::AtOnce, Rules::V4),
        (Strikes::AtOnce, Rules::V5),
    ] {
        assert_eq!(find::<5>(walks, None, kind, |venue| venue.forked || !heals(venue, None)), None);
        assert_eq!(find::<7>(walks, None, kind, |venue| venue.forked || !heals(venue, None)), None);
    }
}

#[test]
fn walks_fork_without_each_rule_of_a_start() {
    for flaw in [
        Flaw::BelievesOldStandings,
        Flaw::ColdMajority,
        Flaw::ColdNamesAnyone,
        Flaw::CountsOldPromises,
        Flaw::ForcedNamesAnyone,
        Flaw::PresumesDeath,
        Flaw::TrustsDisk,
    ] {
        assert!(
            find::<5>(WALKS, Some(flaw), (Strikes::Never, Rules::V5), |venue| venue.forked).is_some(),
            "{flaw:?}"
        );
    }
}

/// The other rules of a strike are too fine for chance, and are left to `strikes`.
#[test]
fn walks_fork_without_the_rules_of_a_strike() {
    for flaw in [
        Flaw::FewAtOnce,
        Flaw::FewStays,
        Flaw::HeirsInherit,
        Flaw::NeedsNoStrike,
        Flaw::NoFourthVote,
        Flaw::ReturnsAsRestarted,
        Flaw::ReturnsCaughtUp,
        Flaw::WitnessesSuffice,
    ] {
        assert!(
            find::<5>(WALKS, Some(flaw), (Strikes::Drawn, Rules::V5), |venue| venue.forked).is_some(),
            "{flaw:?}"
        );
    }
}

/// Five replicas have no such rule.
#[test]
fn walks_fork_without_the_rules_for_two_that_are_caught_up() {
    for flaw in [Flaw::OneSuffices, Flaw::TwoNeedNotAll] {
        let kind = (Strikes::AtOnce, Rules::V5);
        assert!(find::<7>(WALKS, Some(flaw), kind, |venue| venue.forked).is_some(), "{flaw:?}");
    }
}
