//! Whose incarnations count, and when lanes open and end.

use crate::drawing::check;

/// One that was displaced and thinks itself caught up must not come back.
#[test]
fn a_restarted_primary_is_admitted_only_while_it_says_that_it_is_catching_up() {
    check(
        "
        ms | 1 | 2               | 3
        a  |   |                 |
        b  |   |                 |
        c  |   | run2 recovering | run1 active
        d  |   |                 |
        e  |   |                 |
        f  |   |                 |
        g  |   |                 |
        => |   | admits-c        |
        ",
    );
}

#[test]
fn a_cold_start_orders_nothing_until_four_have_caught_up() {
    check(
        "
        ms | 1                   | 2 | 3
        a  | cold c1 o1 wants-c1 |   |
        b  | c1 o1               |   |
        c  | c1 o1               |   |
        d  | recovering c1 o1    |   | active
        e  | recovering          |   |
        f  | recovering          |   |
        g  | -                   | - | -
        => | cold                |   | c1 o1 warm
        ",
    );
}

#[test]
fn a_cold_start_makes_no_block_however_long_it_takes() {
    check(
        "
        ms | 1          | 900 | 901
        a  | cold       |     |
        b  |            |     |
        c  |            |     |
        d  | recovering |     | active
        e  | recovering |     |
        f  | recovering |     |
        g  | -          | -   | -
        => | cold       |     | warm seals11 to901
        ",
    );
}

#[test]
fn old_lanes_end_where_the_parent_left_them() {
    check(
        "
        ms | 1  | 2       | 3
        a  | o1 | o2      | o1
        b  | o1 | worker2 | o1
        c  | o1 | o2      | o1
        d  | o1 | o2      | o1
        e  |    | o2      |
        f  |    | o2      |
        g  |    |         |
        => | o1 | opens-b | o1
        ",
    );
}

/// Or else the stored history would never hold the certificate of the last cancel.
#[test]
fn lanes_end_only_once_their_batches_have_four_receipts() {
    check(
        "
        ms | 1           | 2          | 3
        a  | c1 wants-c1 |            |
        b  | c1          | worker2 c0 |
        c  |             | c1         |
        d  |             | c1         |
        e  |             |            | c1
        f  |             |            |
        g  |             |            |
        => | c1          |            | opens-b
        ",
    );
}

#[test]
fn a_primary_that_has_not_voted_in_this_term_opens_no_lane() {
    check(
        "
        ms | 1       | 2      | 3
        a  |         |        |
        b  |         |        |
        c  | worker2 | behind | current
        d  |         |        |
        e  |         |        |
        f  |         |        |
        g  |         |        |
        => |         |        | opens-c
        ",
    );
}

/// A primary whose chain ends before its worker was replaced still announces that worker.
#[test]
fn a_lane_does_not_open_twice() {
    check(
        "
        ms | 1 | 2       | 3              | 4 | 5
        a  |   |         |                |   |
        b  |   |         |                |   |
        c  |   | worker2 | behind worker1 |   | current worker0
        d  |   |         |                |   |
        e  |   |         |                |   |
        f  |   |         |                |   |
        g  |   |         |                |   |
        => |   | opens-c |                |   |
        ",
    );
}

#[test]
fn nor_in_a_later_term() {
    check(
        "
        ms | 1 | 2       | 3              | 4
        a  |   |         | new-term       |
        b  |   |         |                |
        c  |   | worker2 | behind worker1 |
        d  |   |         |                |
        e  |   |         |                |
        f  |   |         |                |
        g  |   |         |                |
        => |   | opens-c |                |
        ",
    );
}

#[test]
fn a_primary_that_is_no_member_opens_no_lane() {
    check(
        "
        ms | 1 | 2            | 3
        a  |   |              |
        b  |   |              |
        c  |   | run2 worker2 |
        d  |   |              |
        e  |   |              |
        f  |   |              |
        g  |   |              |
        => |   |              |
        ",
    );
}

#[test]
fn anchors_are_few_from_when_four_have_voted_for_a_strike_until_a_sixth_is_named() {
    check(
        "
        ms | 1 | 2                             | 3      | 4       | 5          | 6               | 7
        a  |   | strikes3                      |        |         |            |                 |
        b  |   |                               |        |         |            |                 |
        c  |   |                               |        |         |            |                 |
        d  |   |                               | behind | current | -          | -               | -
        e  |   |                               | behind | -       | recovering | run2            |
        f  |   |                               | behind | -       |            |                 | run2 recovering
        g  |   |                               | behind | -       |            |                 |
        => |   | strikes-e strikes-f strikes-g |        | few     | few        | admits-e few    | admits-f
        ",
    );
}

#[test]
fn three_of_the_few_and_a_fourth_begin_a_term_and_no_strike_leaves_only_three() {
    check(
        "
        ms | 1                             | 2   | 3               | 4
        a  | strikes3                      |     | new-term        | strikes4
        b  |                               |     |                 |
        c  |                               |     |                 |
        d  |                               |     | run2 recovering |
        e  | -                             | -   | -               | -
        f  | -                             | -   | -               | -
        g  | -                             | -   | -               | -
        => | strikes-e strikes-f strikes-g | few | admits-d few    | few
        ",
    );
}
