//! Striking lost replicas out: the history that forks under each easier rule, who can go on afterwards, and searches of
//! every order around a strike, a readmission and a return.

use tidewater_types::dag::{Standing, Start};
use tidewater_types::seal::Rules;

use crate::batches::Kind;
use crate::protocol::{Disk, Flaw, Proposal, Venue};
use crate::{ANY_DISK, Search, WIPED, heals};

const ALL: &[usize] = &[0, 1, 2, 3, 4, 5, 6];
const REGION: &[usize] = &[0, 1, 2];
const FOUR: &[usize] = &[3, 4, 5, 6];
const SIX: &[usize] = &[0, 1, 2, 3, 4, 5];
/// A disk as it was after [`Script::strike`].
const AS_OF_THE_STRIKE: Disk = Disk::CutBack(4);

/// A step that the rules do not allow does nothing.
struct Script<'a, const N: usize> {
    venue: &'a mut Venue<N>,
    flaw: Option<Flaw>,
}

impl<const N: usize> Script<'_, N> {
    fn promise(&mut self, leader: usize, side: &[usize]) {
        let term = self.venue.replicas[leader].term;
        side.iter().for_each(|&at| self.venue.promise(at, term));
    }

    fn win(&mut self, leader: usize) {
        [Start::Warm, Start::Cold].into_iter().for_each(|start| self.venue.win(leader, start, self.flaw));
    }

    fn stand(&mut self, leader: usize, side: &[usize]) {
        side.iter().for_each(|&at| self.promise(at, &[leader]));
        self.venue.nominate(leader, leader);
        self.promise(leader, side);
    }

    fn elect(&mut self, leader: usize, side: &[usize]) {
        self.stand(leader, side);
        self.win(leader);
    }

    fn vote(&mut self, voters: &[usize]) {
        for &at in voters {
            (0..12).for_each(|_| self.venue.vote(at, self.flaw));
        }
    }

    fn anchor(&mut self, leader: usize, strikes: &[usize], voters: &[usize]) {
        let strikes = strikes.iter().copied().collect();
        self.promise(leader, voters);
        self.venue.propose(leader, Proposal { strikes, ..Proposal::USUAL }, self.flaw);
        self.vote(voters);
    }

    fn restart(&mut self, replicas: &[usize], disk: Disk) {
        for &at in replicas {
            assert!(self.venue.may_restart(at, disk));
            self.venue.restart(at, disk, self.flaw);
        }
    }

    fn catch_up(&mut self, replicas: &[usize]) {
        replicas.iter().for_each(|&at| self.venue.catch_up(at, self.flaw));
    }

    /// They learn that they are struck.
    fn come_back(&mut self, replicas: &[usize]) {
        self.vote(replicas);
        replicas.iter().for_each(|&at| self.venue.come_back(at));
    }

    fn let_the_last_lead(&mut self) {
        self.elect(N - 1, &ALL[..N]);
        self.anchor(N - 1, &[], &ALL[..N]);
    }

    /// The last replica leads, and the first minority is struck out and does not know.
    fn strike(&mut self) {
        let (lost, left) = ALL[..N].split_at(N / 2);
        self.let_the_last_lead();
        (0..2).for_each(|_| self.anchor(N - 1, lost, left));
        assert!(self.venue.committed[3].is_few);
    }
}

#[track_caller]
fn forks_only_with(flaw: Flaw, history: fn(&mut Script<7>)) {
    let play = |rules, flaw| {
        let mut venue = Venue::new(rules);
        history(&mut Script { venue: &mut venue, flaw });
        venue
    };
    assert!(play(Rules::V5, Some(flaw)).forked, "it does not fork with the flaw");
    for rules in [Rules::V4, Rules::V5] {
        let sound = play(rules, None);
        assert!(!sound.forked && heals(sound, None), "under rules {rules}");
    }
}

#[test]
fn three_cannot_readmit_a_fourth_without_a_strike() {
    forks_only_with(Flaw::NeedsNoStrike, |it| {
        it.anchor(0, &[], &[0, 1, 2, 3]);
        it.restart(&[3], Disk::Old);
        it.elect(6, FOUR);
        it.anchor(6, &[], FOUR);
    });
}

#[test]
fn a_strike_that_has_not_committed_can_be_dropped() {
    forks_only_with(Flaw::FewAtOnce, |it| {
        it.let_the_last_lead();
        it.anchor(6, REGION, &[4, 5, 6]);
        it.elect(0, &[0, 1, 2, 3]);
        it.anchor(0, &[], &[0, 1, 2, 3]);
        it.restart(&[3], Disk::Old);
        it.anchor(6, &[], FOUR);
    });
}

#[test]
fn three_are_no_majority_once_the_region_is_named_again() {
    forks_only_with(Flaw::FewStays, |it| {
        it.strike();
        it.come_back(REGION);
        it.anchor(6, &[], ALL);
        it.catch_up(REGION);
        it.elect(0, &[0, 1, 2, 3]);
        it.anchor(0, &[], &[0, 1, 2, 3]);
        it.restart(&[3], Disk::Old);
        it.anchor(6, &[], FOUR);
    });
}

/// Replica 6 holds a term that only it remembers. Six start in a lower one, and then follow it.
fn forget_the_term_of_6(it: &mut Script<7>) {
    it.restart(&[4, 5], AS_OF_THE_STRIKE);
    it.restart(&[0, 1, 2, 3], Disk::Kept);
    it.elect(3, SIX);
    it.anchor(3, &[], SIX);
    it.promise(6, FOUR);
    it.anchor(6, &[], &[]);
    it.catch_up(SIX);
    it.vote(FOUR);
}

#[test]
fn a_term_that_only_three_promised_can_be_forgotten() {
    forks_only_with(Flaw::NoFourthPromise, |it| {
        it.strike();
        it.elect(6, &[4, 5, 6]);
        forget_the_term_of_6(it);
    });
}

#[test]
fn a_fourth_promise_may_have_been_forgotten_before_the_others_were_made() {
    forks_only_with(Flaw::CountsAnOldFourth, |it| {
        it.strike();
        it.venue.nominate(3, 6);
        it.restart(&[3], AS_OF_THE_STRIKE);
        it.anchor(6, &[], FOUR);
        it.catch_up(&[3]);
        it.elect(6, &[4, 5, 6]);
        forget_the_term_of_6(it);
    });
}

#[test]
fn a_commit_on_three_disks_can_be_lost_in_a_cold_start() {
    forks_only_with(Flaw::NoFourthVote, |it| {
        it.strike();
        it.anchor(6, &[], &[4, 5, 6]);
        it.restart(&[4, 5], AS_OF_THE_STRIKE);
        it.restart(&[0, 1, 2, 3], Disk::Kept);
        it.elect(3, SIX);
        it.anchor(3, &[], SIX);
    });
}

#[test]
fn a_struck_incarnation_cannot_commit_its_own_return() {
    forks_only_with(Flaw::ReturnsCaughtUp, |it| {
        it.strike();
        it.anchor(6, &[], &[0, 1, 2, 6]);
        it.restart(&[6], Disk::Old);
        it.elect(3, FOUR);
        it.anchor(3, &[], FOUR);
    });
}

#[test]
fn struck_leaders_cannot_name_themselves() {
    forks_only_with(Flaw::ClearsTheName, |it| {
        it.strike();
        for &leader in REGION {
            it.stand(leader, FOUR);
            (0..12).for_each(|_| it.venue.adopt(leader, it.venue.terms.len() - 2, it.flaw));
            it.win(leader);
            it.anchor(leader, &[], &[]);
        }
        it.promise(2, REGION);
        it.vote(&[0, 1, 2, 6]);
        it.restart(&[6], Disk::Old);
        it.elect(3, FOUR);
        it.anchor(3, &[], FOUR);
    });
}

#[test]
fn an_heir_that_has_restarted_is_no_witness() {
    forks_only_with(Flaw::HeirsInherit, |it| {
        it.strike();
        it.come_back(REGION);
        it.anchor(6, &[], ALL);
        it.catch_up(REGION);
        it.elect(0, &[0, 1, 2, 3]);
        it.anchor(0, &[], &[0, 1, 2, 3]);
        it.restart(&[3], AS_OF_THE_STRIKE);
        it.anchor(6, &[], FOUR);
    });
}

#[test]
fn heirs_cannot_commit_their_own_return() {
    forks_only_with(Flaw::WitnessesSuffice, |it| {
        it.strike();
        it.come_back(REGION);
        it.anchor(6, &[], &[0, 1, 2, 6]);
        it.restart(&[6], Disk::Old);
        it.elect(3, FOUR);
        it.anchor(3, &[], FOUR);
    });
}

/// So the struck and two of the four must wait, as long as the other two can readmit those.
#[test]
fn two_of_the_four_cannot_go_on_with_the_struck() {
    forks_only_with(Flaw::TwoNeedNotAll, |it| {
        it.strike();
        it.elect(3, &[0, 1, 2, 3, 4]);
        it.anchor(3, &[], &[0, 1, 2, 3, 4]);
        it.restart(&[3, 4], AS_OF_THE_STRIKE);
        it.anchor(6, &[], FOUR);
    });
}

#[test]
fn one_of_the_four_cannot_readmit_three() {
    forks_only_with(Flaw::OneSuffices, |it| {
        it.strike();
        it.elect(3, &[0, 3, 4, 5]);
        it.anchor(3, &[], &[0, 3, 4, 5]);
        it.restart(&[3, 4, 5], AS_OF_THE_STRIKE);
        it.anchor(6, &[], FOUR);
    });
}

/// Four processes run throughout, so the fault model allows three old disks.
#[test]
fn three_that_were_struck_and_three_that_restarted_wait_for_the_seventh() {
    forks_only_with(Flaw::ReturnsAsRestarted, |it| {
        it.strike();
        it.come_back(REGION);
        it.anchor(6, &[], FOUR);
        it.restart(&[3, 4, 5], AS_OF_THE_STRIKE);
        it.elect(3, SIX);
        it.anchor(3, &[], SIX);
    });
}

/// Whether these replicas get four caught up and a new commit, by themselves, in three terms of so many `anchors`.
fn goes_on(rules: Rules, anchors: usize, in_reach: &[usize], history: impl Fn(&mut Script<7>)) -> bool {
    in_reach.iter().any(|&leader| {
        let it = &mut Script::<7> { venue: &mut Venue::new(rules), flaw: None };
        history(it);
        for _ in 0..3 {
            it.elect(leader, in_reach);
            (0..anchors).for_each(|_| it.anchor(leader, &[], in_reach));
            it.come_back(in_reach);
            it.catch_up(in_reach);
        }
        let caught_up = in_reach.iter().filter(|&&at| it.venue.replicas[at].standing == Standing::Active);
        caught_up.count() >= 4 && it.venue.committed.last().unwrap().term == it.venue.replicas[leader].term
    })
}

#[test]
fn after_a_strike_it_takes_three_of_the_four_and_any_fourth_or_else_six() {
    let cases = |rules| -> [(&[usize], &[usize], [bool; 2]); 13] {
        [
            (FOUR, &[3], [false, true]),
            (FOUR, &[6], [false, true]),
            (FOUR, &[3, 4], [false, rules == Rules::V5]),
            (FOUR, &[3, 4, 5], [false, false]),
            (&[0, 4, 5, 6], &[], [true, true]),
            (&[0, 4, 5, 6], &[0], [false, true]),
            (&[0, 1, 2, 4, 5, 6], REGION, [false, true]),
            (&[0, 1, 2, 4, 5, 6], &[4], [true, true]),
            (&[0, 1, 2, 4, 5, 6], &[4, 5], [true, true]),
            (&[0, 1, 2, 5, 6], &[], [true, false]),
            (&[0, 1, 2, 3], &[], [true, false]),
            (SIX, SIX, [true, true]),
            (ALL, &[3, 4], [true, true]),
        ]
    };
    // One anchor a term is the harder for those that must go on, and two for those that must not.
    let settings = [(Rules::V4, 1), (Rules::V4, 2), (Rules::V5, 1), (Rules::V5, 2)];
    for ((rules, anchors), (in_reach, restarted, expected)) in
        settings.into_iter().flat_map(|it| cases(it.0).map(|case| (it, case)))
    {
        let found = [false, true].map(|is_struck| {
            goes_on(rules, anchors, in_reach, |it| {
                if is_struck {
                    it.strike()
                } else {
                    it.let_the_last_lead()
                }
                it.restart(restarted, Disk::Kept);
            })
        });
        assert_eq!(found, expected, "{in_reach:?} in reach, {restarted:?} restarted, under rules {rules}");
    }
}

#[test]
fn three_of_the_four_and_a_fourth_finish_a_strike_or_a_return_whoever_has_voted_for_it() {
    finish_a_strike_or_a_return(Rules::V5);
}

fn finish_a_strike_or_a_return(rules: Rules) {
    for some in 0..1 << ALL.len() {
        let voters = Vec::from_iter(ALL.iter().copied().filter(|at| some >> at & 1 == 1));
        for in_reach in [&[0, 3, 4, 5], &[0, 4, 5, 6]] {
            let strike = |it: &mut Script<7>| {
                it.let_the_last_lead();
                it.anchor(6, REGION, &voters);
            };
            let come_back = |it: &mut Script<7>| {
                it.strike();
                it.restart(REGION, Disk::Kept);
                it.promise(6, REGION);
                it.anchor(6, &[], &voters);
            };
            // A strike makes the rest few only with a second anchor of the same term.
            let found = [goes_on(rules, 2, in_reach, strike), goes_on(rules, 1, in_reach, come_back)];
            assert_eq!(found, [true; 2], "{in_reach:?} in reach, after the votes of {voters:?}");
        }
    }
}

impl Search<5> {
    fn holds_under_any_rules(self) {
        self.holds();
        Self { rules: Rules::V4, finalizes: true, ..self }.holds();
    }
}

pub fn strike<const N: usize>(venue: &mut Venue<N>) {
    Script { venue, flaw: None }.strike();
}

#[test]
fn a_leader_strikes_during_a_takeover_and_a_disk_is_lost() {
    let search = Search::<5> {
        candidates: &[&[4]],
        strikes: &[3, 4],
        restarts: &[(2, &[Disk::Old])],
        anchors: 2,
        deaf: &[0, 1],
        ..Search::QUIET
    };
    search.holds_under_any_rules();
    search.breaks_with(Flaw::NeedsNoStrike);
    search.breaks_with(Flaw::FewAtOnce);
}

#[test]
fn the_struck_return_during_a_takeover_and_a_disk_is_lost() {
    let search = Search::<5> {
        opening: strike,
        candidates: &[&[2]],
        restarts: &[(4, &[AS_OF_THE_STRIKE])],
        anchors: 4,
        deaf: &[0, 1],
        ..Search::QUIET
    };
    search.holds_under_any_rules();
    search.breaks_with(Flaw::ReturnsCaughtUp);
}

#[test]
fn an_heir_takes_sides_and_then_loses_its_disk() {
    let search = Search::<5> {
        opening: |venue| {
            let it = &mut Script { venue, flaw: None };
            it.strike();
            it.come_back(&[0, 1]);
            it.anchor(4, &[], &[0, 1, 3, 4]);
            it.catch_up(&[1]);
        },
        candidates: &[&[1]],
        restarts: &[(0, &[AS_OF_THE_STRIKE])],
        anchors: 5,
        deaf: &[3, 4],
        ..Search::QUIET
    };
    search.holds_under_any_rules();
    search.breaks_with(Flaw::HeirsInherit);
}

#[test]
fn a_cancel_commits_with_the_vote_of_one_that_has_lost_both_its_disks() {
    let search = Search::<5> {
        opening: strike,
        batch: Some(Kind::Cancel),
        restarts: &[(2, WIPED), (2, ANY_DISK)],
        frozen: &[0, 1],
        anchors: 4,
        ..Search::QUIET
    };
    search.holds_under_any_rules();
    search.breaks_with(Flaw::VotesWithoutTheBatch);
}
