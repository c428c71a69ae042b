//! The commit rule.

use crate::replica::{check, outcomes};

#[test]
fn four_votes_commit() {
    check(
        "
        a  | [a1.2] | a1.2
        b  | a1.2
        c  | a1.2
        d  |
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.2, commits a1.2",
    );
}

#[test]
fn three_do_not() {
    check(
        "
        a  | [a1.2] | a1.2
        b  | a1.2
        c  |
        d  |
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.2",
    );
}

#[test]
fn writing_an_anchor_is_no_vote_for_it() {
    check(
        "
        a  | [a1.2]
        b  | a1.2
        c  | a1.2
        d  |
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.2",
    );
}

#[test]
fn a_vote_counts_for_all_the_anchors_before() {
    check(
        "
        a  | [a1.2] | [a1.3] | [a1.4] | a1.4
        b  | a1.4
        c  | a1.3
        d  | a1.2
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.4, commits a1.2 a1.3",
    );
}

#[test]
fn what_four_others_commit_needs_no_batches_here() {
    check(
        "
        a  | [a1.2,c1] | a1.2
        b  | a1.2
        c  | a1.2
        d  | a1.2
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.2, commits a1.2",
    );
}

#[test]
fn the_word_of_one_that_has_counted_will_do() {
    check(
        "
        a  | [a1.2]           | [a1.3]
        b  | a1.2 committed-2
        c  |
        d  |
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.3, commits a1.2",
    );
}

#[test]
fn the_vote_of_an_incarnation_that_is_no_member_does_not_count() {
    check(
        "
        a  | [a1.2]         | a1.2
        b  | a1.2
        c  | restarted a1.2
        d  |
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.2",
    );
}

#[test]
fn nor_that_of_a_replica_that_has_not_caught_up() {
    check(
        "
        a  | [a1.2]          | a1.2
        b  | a1.2
        c  | recovering a1.2
        d  |
        e  |
        f* |
        g  |
        ",
        "a1, votes a1.2",
    );
}

/// A leader that was elected in between may lack the anchor.
#[test]
fn nor_a_vote_that_is_shown_under_a_later_promise() {
    let drawing = "
        a  | [a1.2]  | a1.2
        b  | b2 a1.2
        c  | b2 a1.2
        d  | b2 a1.2
        e  | b2 a1.2
        f* |
        g  |
        ";
    assert_eq!(Vec::from_iter(outcomes(drawing, 0)), ["b2, votes a1.1", "b2, votes a1.2"]);
}

/// Or else its block would wait for the whole takeover.
#[test]
fn votes_of_its_own_term_commit_an_anchor_even_for_a_replica_that_has_promised_the_next() {
    let drawing = "
        a  | [a1.2] | a1.2
        b  | b2
        c  | a1.2
        d  | a1.2
        e  | a1.2
        f* |
        g  |
        ";
    assert_eq!(Vec::from_iter(outcomes(drawing, 0)), ["b2, votes a1.1", "b2, votes a1.2, commits a1.2"]);
}

#[test]
fn an_anchor_commits_the_line_of_its_parents() {
    check(
        "
        a  | [a1.2] | [a1.3] x
        b  | a1.2   | b2       | [b2.3<a1] | b2.3
        c  | b2     | b2.3
        d  | b2     | b2.3
        e  |
        f* |
        g  |
        ",
        "b2, votes b2.3, commits a1.2 b2.3",
    );
}

/// Or else its dropped anchor seals a block a second time. Many orders have the real primary vote for it first.
#[test]
fn the_anchor_of_a_leader_that_thaws_is_an_ordinary_vertex() {
    check(
        "
        a  | [a1.2] | a1.2      | [a1.3] | a1.3
        b  | b2     | [b2.2<a1] | b2.2
        c  | b2     | b2.2
        d  | b2     | b2.2
        e  | a1.2   | a1.3
        f* |
        g  |
        ",
        "b2, votes b2.2, commits b2.2",
    );
}

#[test]
fn a_dropped_line_may_return_with_a_later_leader() {
    check(
        "
        a  | [a1.2] x
        b  | b2       | [b2.2<a1] | b2.2 x
        c  | a1.2     | c3        | [c3.3<a1] | c3.3
        d  | c3       | c3.3
        e  | c3       | c3.3
        f* |
        g  |
        ",
        "c3, votes c3.3, commits a1.2 c3.3",
    );
}
