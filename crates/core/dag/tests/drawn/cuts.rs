//! How far each lane goes.

use crate::drawing::check;

#[test]
fn orders_go_as_far_as_the_fourth_receipt() {
    check(
        "
        ms | 1  | 2  | 3      | 4
        a  | o5 |    |        |
        b  | o5 |    |        |
        c  | o2 |    |        | o5
        d  |    | o1 | o1, o2 |
        e  |    |    |        | o7
        f  |    |    |        |
        g  |    |    |        |
        => |    | o1 | o2     | o5
        ",
    );
}

#[test]
fn the_leader_need_not_hold_what_is_certified() {
    check(
        "
        ms | 1
        a  |
        b  | o2 c1
        c  | o2 c1
        d  | o2 c1
        e  | o2 c1
        f  |
        g  |
        => | c1 o2
        ",
    );
}

#[test]
fn a_receipt_counts_only_through_a_link() {
    check(
        "
        ms | 1  | 2  | 3
        a  | o1 |    |
        b  | o1 |    |
        c  | o1 | -  |
        d  | -  | o1 |
        e  |    |    |
        f  |    |    |
        g  |    |    |
        => |    |    | o1
        ",
    );
}

#[test]
fn a_lane_never_goes_back() {
    check(
        "
        ms | 1  | 2
        a  | o2 |
        b  | o2 |
        c  | o2 |
        d  | o2 | o0
        e  | o1 |
        f  |    |
        g  |    |
        => | o2 |
        ",
    );
}

/// Or else receipts outlive wiped disks.
#[test]
fn a_receipt_counts_only_from_the_worker_that_the_parent_names() {
    check(
        "
        ms | 1          | 2       | 3
        a  | o1         |         |
        b  | o1         |         |
        c  | o1         |         |
        d  | o1 worker2 |         |
        e  |            |         |
        f  |            |         |
        g  |            |         |
        => |            | opens-d | o1
        ",
    );
}

/// The old run is still heard from, and its disk may be gone.
#[test]
fn a_receipt_of_a_worker_that_has_been_replaced_counts_for_nothing() {
    check(
        "
        ms | 1 | 2       | 3
        a  |   |         | o1
        b  |   |         | o1
        c  |   |         | o1
        d  |   | worker2 | behind worker1 o1
        e  |   |         |
        f  |   |         |
        g  |   |         |
        => |   | opens-d |
        ",
    );
}

#[test]
fn a_replica_that_has_not_caught_up_gives_no_receipt_that_counts() {
    check(
        "
        ms | 1             | 2
        a  | o1            |
        b  | o1            |
        c  | o1            |
        d  | o1 recovering | active
        e  |               |
        f  |               |
        g  |               |
        => |               | o1
        ",
    );
}

#[test]
fn before_rules_7_cancels_may_run_ahead_of_their_certificate_and_orders_may_not() {
    for rules in ["", "last-rules"] {
        check(&format!(
            "
            ms | 1                       | 2
            a  | c3 o3 wants-c3 wants-o3 | {rules}
            b  | c3 o3                   |
            c  |                         | o3
            d  |                         | o3
            e  |                         |
            f  |                         |
            g  |                         |
            => | c3                      | o3
            "
        ));
    }
}

#[test]
fn from_rules_7_orders_may_run_ahead_too_unless_the_leader_is_strict_and_are_never_held_back() {
    check(
        "
        ms | 1                     | 2  | 3                  | 4
        a  | finalized o3 wants-o3 | o4 | strict o6 wants-o6 |
        b  | o3                    | o4 | o6                 |
        c  |                       | o4 | o6                 |
        d  |                       | o4 |                    | o6
        e  |                       |    |                    |
        f  |                       |    |                    |
        g  |                       |    |                    |
        => | o3                    | o4 |                    | o6
        ",
    );
}

#[test]
fn the_leader_cannot_hold_back_certified_cancels() {
    check(
        "
        ms | 1
        a  | wants-c1
        b  | c3
        c  | c3
        d  | c3
        e  | c3
        f  |
        g  |
        => | c3
        ",
    );
}

#[test]
fn the_leader_paces_heavy_cancels() {
    check(
        "
        ms | 1        | 2        | 3
        a  | wants-h1 | wants-h2 | wants-h4
        b  | h3       |          |
        c  | h3       |          |
        d  | h3       |          |
        e  | h3       |          |
        f  |          |          |
        g  |          |          |
        => | h1       | h2       | h4
        ",
    );
}

#[test]
fn a_strict_leader_takes_nothing_that_is_not_certified() {
    check(
        "
        ms | 1                              | 2     | 3
        a  | strict c3 h3 wants-c3 wants-h2 |       |
        b  | c3 h3                          |       |
        c  | c3 h3                          |       |
        d  |                                | c1 h1 | c3 h3
        e  |                                |       |
        f  |                                |       |
        g  |                                |       |
        => |                                | c1 h1 | c3 h2
        ",
    );
}
