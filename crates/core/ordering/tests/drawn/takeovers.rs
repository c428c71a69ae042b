//! The two steps of a takeover. The successors' order is `b`, `c`, `d` and so on.

use tidewater_types::ReplicaId;
use tidewater_types::batch::LaneKind;
use tidewater_types::dag::Anchor;

use crate::replica::{check, check_later, outcomes, written};

#[test]
fn a_leader_that_is_heard_is_not_suspected() {
    check_later(
        "
        a  |
        b  |
        c  |
        d  |
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.1",
    );
}

#[test]
fn a_suspicion_binds_nobody() {
    check_later(
        "
        a  | x
        b  | ?
        c  | ?
        d  |
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.1, suspects",
    );
}

/// Here `b` never takes the term up, and so is suspected in its turn.
#[test]
fn four_suspicions_make_a_promise_to_the_first_successor() {
    check_later(
        "
        a  | x
        b  | ?
        c  | ?
        d  | ?
        e  |
        f* |
        g  |
        ",
        "b2, votes a1.1, suspects",
    );
}

#[test]
fn a_suspicion_that_has_ended_does_not_count() {
    check_later(
        "
        a  | x
        b  | ?
        c  | ?
        d  | ? | !
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.1, suspects",
    );
}

/// Their suspicions may have been long on their way.
#[test]
fn one_that_hears_the_leader_leaves_the_promise_to_those_that_do_not() {
    check_later(
        "
        a  |
        b  | ?
        c  | ?
        d  | ?
        e  | ?
        f* |
        g  |
        ",
        "a1, votes a1.1",
    );
}

#[test]
fn a_successor_that_is_silent_is_passed_over() {
    check_later(
        "
        a  | x
        b  | x
        c  | ?
        d  | ?
        e  | ?
        f* |
        g  |
        ",
        "c2, votes a1.1, suspects",
    );
}

#[test]
fn so_is_one_that_hears_nobody() {
    check_later(
        "
        a  | x
        b  | ? deaf
        c  | ?
        d  | ?
        e  | ?
        f* |
        g  |
        ",
        "c2, votes a1.1, suspects",
    );
}

#[test]
fn and_one_that_has_not_caught_up() {
    check_later(
        "
        a  | x
        b  | ? recovering
        c  | ?
        d  | ?
        e  | ?
        f* |
        g  |
        ",
        "c2, votes a1.1, suspects",
    );
}

#[test]
fn and_one_that_lacks_a_vote_which_may_have_committed() {
    check_later(
        "
        a  | [a1.2] x
        b  | ?
        c  | a1.2 ?
        d  | ?
        e  |
        f* |
        g  |
        ",
        "c2, votes a1.2, suspects, handicapped",
    );
}

/// Or else `f` promises `c`, while those that heard the vote first promise `b`.
#[test]
fn a_successor_whose_last_vote_trails_its_suspicion_is_waited_for() {
    check(
        "
        a  | [a1.2] | ? handicapped
        b  | ?      | then then a1.2
        c  | a1.2   | then ?
        d  | a1.2   | then ?
        e  |
        f* |
        g  |
        ",
        "b2, votes a1.2, commits a1.2",
    );
}

/// Or else promises can split for good.
#[test]
fn a_promise_of_a_higher_term_is_joined_at_once() {
    check(
        "
        a  |
        b  | b2
        c  | b2
        d  | d2
        e  | b2
        f* |
        g  |
        ",
        "d2, votes a1.1",
    );
}

#[test]
fn a_promise_is_never_taken_back() {
    check(
        "
        a  |
        b  | b2
        c  | b2
        d  |
        e  |
        f* |
        g  |
        ",
        "b2, votes a1.1",
    );
}

/// A suspicion that is itself the promise forks: it can be withdrawn, or serve two successors.
#[test]
fn a_successor_does_not_lead_on_suspicions() {
    check_later(
        "
        a  | x
        b* |
        c  | ?
        d  | ?
        e  | ?
        f  |
        g  |
        ",
        "b2, votes a1.1",
    );
}

#[test]
fn nor_on_three_promises() {
    check(
        "
        a  |
        b* |
        c  | b2
        d  | b2
        e  | ?
        f  | ?
        g  |
        ",
        "b2, votes a1.1",
    );
}

#[test]
fn it_leads_on_four() {
    check(
        "
        a  |
        b* |
        c  | b2
        d  | b2
        e  | b2
        f  |
        g  |
        ",
        "b2, leads from a1.1",
    );
}

/// An anchor links to the newest vertices. If it waited for the next seal, one might be of a new run, and no promise.
#[test]
fn and_writes_them_down_at_once_even_while_it_spares_slow_disks() {
    check(
        "
        a  | slow
        b* |
        c  | slow | then b2
        d  | slow | then b2
        e  | slow | then b2
        f  | slow
        g  | slow
        ",
        "b2, leads from a1.1",
    );
}

#[test]
fn but_not_if_one_states_a_vote_that_it_lacks() {
    check(
        "
        a  | [a1.2,c1] x
        b* |
        c  | b2
        d  | b2
        e  | a1.2 b2
        f  |
        g  |
        ",
        "b2, votes a1.1",
    );
}

#[test]
fn or_is_from_an_incarnation_that_is_no_member() {
    check(
        "
        a  |
        b* |
        c  | b2
        d  | b2
        e  | restarted b2
        f  |
        g  |
        ",
        "b2, votes a1.1",
    );
}

#[test]
fn a_stranded_cancel_counts_as_the_leaders_silence() {
    check_later(
        "
        a  | [a1.2,c1] | holds-c1 a1.2
        b  |
        c  |
        d  |
        e  |
        f* | starved
        g  |
        ",
        "a1, votes a1.1, suspects",
    );
}

#[test]
fn a_replica_whose_vote_is_stranded_asks_not_to_lead() {
    check_later(
        "
        a  | [a1.2,c1] x
        b  |
        c  |
        d  |
        e  |
        f* | holds-c1
        g  |
        ",
        "a1, votes a1.2, suspects, handicapped",
    );
}

#[test]
fn the_next_term_goes_to_one_that_has_not_voted_for_it() {
    check_later(
        "
        a  | [a1.2,c1]          | a1.2 x
        b  | a1.2 ? handicapped
        c  | ?
        d  | ?
        e  | ?
        f* |
        g  |
        ",
        "c2, votes a1.1, suspects",
    );
}

#[test]
fn which_drops_it_on_four_promises_that_do_not_state_that_vote() {
    check(
        "
        a  | [a1.2,c1] | a1.2 c2
        b  | a1.2 c2
        c* |
        d  | c2
        e  | c2
        f  | c2
        g  |
        ",
        "c2, leads from a1.1",
    );
}

#[test]
fn where_there_are_no_such_four_it_goes_to_one_that_has() {
    check_later(
        "
        a  | [a1.2,c1]          | a1.2 x
        b  | a1.2 ? handicapped
        c  | ?
        d  | ?
        e  |
        f* |
        g  |
        ",
        "b2, votes a1.1, suspects",
    );
}

#[test]
fn a_successor_that_is_invited_stands_at_once() {
    check(
        "
        a  | to-c
        b  |
        c* |
        d  |
        e  |
        f  |
        g  |
        ",
        "c2, votes a1.1",
    );
}

/// It writes no more anchors, though it is heard.
#[test]
fn a_leader_that_has_handed_over_to_a_silent_replica_is_suspected() {
    check_later(
        "
        a  | to-c
        b  |
        c  | x
        d  |
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.1, suspects",
    );
}

#[test]
fn patience_doubles_with_each_term_that_commits_nothing() {
    let drawing = |promises: &str| format!("a |\nb |\nc |\nd | {promises}\ne |\nf* |\ng |");
    assert_eq!(Vec::from_iter(outcomes(&drawing("c3"), 40)), ["c3, votes a1.1, suspects"]);
    assert_eq!(Vec::from_iter(outcomes(&drawing("b2 | c3"), 40)), ["c3, votes a1.1"]);
    assert_eq!(Vec::from_iter(outcomes(&drawing("b2 | c3"), 60)), ["c3, votes a1.1, suspects"]);
}

/// The regions are `a` to `c`, `d` and `e`, and `f` and `g`.
#[test]
fn the_second_successor_is_in_another_region_than_the_first() {
    let drawing = "
        a  |
        b* |
        c  | b2
        d  | b2
        e  | b2
        f  |
        g  |
        ";
    assert_eq!(written(drawing, |anchor| anchor.successors), [[0, 3, 2, 4, 5, 6, 1].map(ReplicaId)]);
}

/// What it found waiting may be why the last term ended.
#[test]
fn a_new_leader_overlaps_no_lane_until_what_it_inherited_there_is_certified() {
    let cancels = |anchor: &Anchor| anchor.cut.0[6].tips[LaneKind::Cancels as usize].seq;
    let drawing = |receipt: &str| {
        format!(
            "
            a  | x
            b* | holds-c1  |         | then then holds-c2
            c  | {receipt} | then b2
            d  | {receipt} | then b2
            e  | {receipt} | then b2
            f  |
            g  |
            "
        )
    };
    assert_eq!(written(&drawing("!"), cancels), [0]);
    assert_eq!(written(&drawing("holds-c1"), cancels), [2]);
}
