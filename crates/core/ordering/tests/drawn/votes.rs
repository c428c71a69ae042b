//! When a replica votes for an anchor. Four votes must imply that four disks hold each of its batches.

use crate::replica::check;

#[test]
fn not_for_a_cancel_that_it_lacks() {
    check(
        "
        a  | [a1.2,c1] | holds-c1 a1.2
        b  | holds-c1  | a1.2
        c  |
        d  |
        e  |
        f* |
        g  | holds-c1  | a1.2
        ",
        "a1, votes a1.1",
    );
}

#[test]
fn once_it_has_given_its_own_receipt() {
    check(
        "
        a  | [a1.2,c1]
        b  |
        c  |
        d  |
        e  |
        f* | holds-c1
        g  |
        ",
        "a1, votes a1.2",
    );
}

/// Or else two dead workers in each of two shards stop everything.
#[test]
fn once_it_has_seen_four_receipts() {
    check(
        "
        a  | [a1.2,c1] | holds-c1
        b  | holds-c1
        c  | holds-c1
        d  |
        e  |
        f* |
        g  | holds-c1
        ",
        "a1, votes a1.2",
    );
}

/// Or else receipts outlive wiped disks.
#[test]
fn not_on_a_receipt_from_a_worker_that_the_anchor_does_not_name() {
    check(
        "
        a  | [a1.2,c1]                 | holds-c1
        b  | holds-c1
        c  | worker-restarted holds-c1
        d  |
        e  |
        f* |
        g  | holds-c1
        ",
        "a1, votes a1.1",
    );
}

/// Their four receipts are in the anchor's history, even if this replica cannot hear those who gave them.
#[test]
fn before_rules_7_for_orders_at_once() {
    for anchor in ["[a1.2,o1]", "[a1.2,rules-6,o1]"] {
        let drawing = format!(
            "
            a  | {anchor}
            b  |
            c  |
            d  |
            e  |
            f* |
            g  |
            "
        );
        check(&drawing, "a1, votes a1.2");
    }
}

#[test]
fn from_the_first_anchor_of_rules_7_only_for_orders_that_it_holds() {
    for (held, outcome) in [("", "a1, votes a1.1"), ("holds-o1", "a1, votes a1.2")] {
        let drawing = format!(
            "
            a  | [a1.2,finalized,o1]
            b  |
            c  |
            d  |
            e  |
            f* | {held}
            g  |
            "
        );
        check(&drawing, outcome);
    }
}

#[test]
fn for_no_anchor_after_one_that_it_cannot_vote_for() {
    check(
        "
        a  | [a1.2,c1] | [a1.3,c2] | [a1.4]
        b  |
        c  |
        d  |
        e  |
        f* | holds-c1
        g  |
        ",
        "a1, votes a1.2",
    );
}

#[test]
fn for_the_line_of_a_new_leader_and_not_for_its_batches_unseen() {
    check(
        "
        a  | [a1.2,c1] x
        b  | holds-c1 a1.2 | b2 | [b2.3<a1] | b2.3
        c  |
        d  |
        e  |
        f* |
        g  |
        ",
        "b2, votes a1.1",
    );
}

#[test]
fn for_that_line_once_it_has_them() {
    check(
        "
        a  | [a1.2,c1] x
        b  | holds-c1 a1.2 | b2 | [b2.3<a1] | b2.3
        c  |
        d  |
        e  |
        f* | holds-c1
        g  |
        ",
        "b2, votes b2.3",
    );
}
