//! When a block ends. Block 11 is open, and waits for mark 9: what reached a gateway after it published block 8
//! may be in no later block.

use crate::drawing::check;

#[test]
fn a_block_with_its_marks_lasts_the_shortest_time() {
    check(
        "
        ms | 5           | 9 | 10
        a  |             |   |
        b  | mark9 time9 |   |
        c  | mark9 time9 |   |
        d  |             |   |
        e  |             |   |
        f  |             |   |
        g  |             |   |
        => |             |   | seals11 to9
        ",
    );
}

#[test]
fn it_waits_for_the_last_mark() {
    check(
        "
        ms | 10          | 20     | 30
        a  |             |        |
        b  | mark9 time9 | time19 | time29
        c  | mark8 time9 | time19 | mark9 time29
        d  |             |        |
        e  |             |        |
        f  |             |        |
        g  |             |        |
        => |             |        | seals11 to29
        ",
    );
}

#[test]
fn each_block_needs_the_next_mark() {
    check(
        "
        ms | 10             | 20        | 30
        a  | o1             | o2        |
        b  | o1 mark9 time9 | o2 time19 | mark10 time29
        c  | o1             | o2        |
        d  | o1             | o2        |
        e  |                |           |
        f  |                |           |
        g  |                |           |
        => | o1 seals11 to9 | o2        | seals12 to29
        ",
    );
}

#[test]
fn a_mark_counts_only_once_its_batches_are_ordered() {
    check(
        "
        ms | 10                      | 20
        a  | o1                      |
        b  | o1 after-o1 mark9 time9 |
        c  | o1                      |
        d  |                         | o1
        e  |                         |
        f  |                         |
        g  |                         |
        => |                         | o1 seals11 to9
        ",
    );
}

/// Under load the newest watermark is always ahead of the certificates.
#[test]
fn an_earlier_vertex_of_the_history_may_bring_the_mark() {
    check(
        "
        ms | 10
        a  | o1
        b  | o1 after-o1 mark9 time7, o2 after-o2 time9
        c  | o1
        d  | o1
        e  |
        f  |
        g  |
        => | o1 seals11 to7
        ",
    );
}

/// Or else a take that arrived in time would wait for the next block, and be late.
#[test]
fn it_waits_until_every_lane_is_complete_past_the_stamps_under_the_mark() {
    check(
        "
        ms | 20                   | 30
        a  |                      |
        b  | mark9 stamp16 time19 |
        c  | mark9 stamp3 time16  | time17
        d  |                      |
        e  |                      |
        f  |                      |
        g  |                      |
        => |                      | seals11 to17
        ",
    );
}

#[test]
fn a_seal_is_complete_up_to_the_last_whole_tick_of_the_slowest_lane() {
    check(
        "
        ms | 20
        a  |
        b  | mark9 time19
        c  | mark9 time14
        d  | mark9 time18
        e  |
        f  |
        g  |
        => | seals11 to13
        ",
    );
}

#[test]
fn a_lane_that_trails_takes_back_nothing() {
    check(
        "
        ms | 20           | 140
        a  |              |
        b  | mark9 time19 | mark10 time91
        c  |              | mark10 time11
        d  |              |
        e  |              |
        f  |              |
        g  |              |
        => | seals11 to19 | seals12 to19
        ",
    );
}

#[test]
fn a_clock_that_is_behind_by_more_than_the_patience_holds_no_take_back() {
    check(
        "
        ms | 20           | 140
        a  |              |
        b  | mark9 time19 | mark10 time139
        c  |              | mark10 time11
        d  |              |
        e  |              |
        f  |              |
        g  |              |
        => | seals11 to19 | seals12 to139
        ",
    );
}

#[test]
fn batches_that_wait_for_longer_than_that_still_do() {
    check(
        "
        ms | 140
        a  |
        b  | mark9 time19, time139 after-o1
        c  | mark9 time139
        d  |
        e  |
        f  |
        g  |
        => | seals11 to19
        ",
    );
}

#[test]
fn a_lane_that_trails_the_others_for_too_long_is_absent() {
    check(
        "
        ms | 10          | 90     | 91
        a  |             |        |
        b  | mark9 time9 | time89 |
        c  | mark9 time9 | time89 |
        d  | mark8 time9 |        |
        e  |             |        |
        f  |             |        |
        g  |             |        |
        => |             |        | seals11 to89 without-d
        ",
    );
}

/// The block then lasts the longest time.
#[test]
fn nobody_is_absent_for_a_delay_that_all_share() {
    check(
        "
        ms | 10          | 199 | 200
        a  |             |     |
        b  | mark8 time9 |     |
        c  | mark8 time9 |     |
        d  | mark8 time9 |     |
        e  |             |     |
        f  |             |     |
        g  |             |     |
        => |             |     | seals11 to9
        ",
    );
}

#[test]
fn a_replica_that_is_not_linked_is_not_waited_for() {
    check(
        "
        ms | 10          | 20
        a  |             |
        b  | mark9 time9 | time19
        c  | mark8 time9 | -
        d  |             |
        e  |             |
        f  |             |
        g  |             |
        => |             | seals11 to19 without-c
        ",
    );
}

#[test]
fn nor_is_a_worker_that_is_down() {
    check(
        "
        ms | 10          | 20
        a  |             |
        b  | mark9 time9 | time19
        c  | mark8 time9 | worker0
        d  |             |
        e  |             |
        f  |             |
        g  |             |
        => |             | seals11 to19 without-c
        ",
    );
}

#[test]
fn a_worker_whose_heavy_cancels_are_held_back_is_not_absent() {
    check(
        "
        ms | 10                      | 100 | 110
        a  |                         |     | wants-h1
        b  | h1 after-h1 mark9 time9 |     |
        c  | h1 mark9 time9          |     |
        d  | h1 mark9 time9          |     |
        e  | h1                      |     |
        f  |                         |     |
        g  |                         |     |
        => |                         |     | h1 seals11 to9
        ",
    );
}

#[test]
fn in_an_overload_a_seal_passes_the_heavy_lanes_and_no_other() {
    check(
        "
        ms | 10                                  | 20         | 30 | 40
        a  |                                     | overloaded |    | overloaded
        b  | h1 o1 after-h1 after-o1 mark9 time9 |            |    |
        c  | h1 o1 mark9 time9                   |            |    |
        d  | h1 o1 mark9 time9                   |            |    |
        e  | h1                                  |            | o1 |
        f  |                                     |            |    |
        g  |                                     |            |    |
        => |                                     |            | o1 | seals11 to9
        ",
    );
}

#[test]
fn an_idle_block_lasts_longer() {
    check(
        "
        ms | 10          | 109            | 110
        a  |             |                |
        b  | mark9 time9 | mark10 time109 |
        c  |             |                |
        d  |             |                |
        e  |             |                |
        f  |             |                |
        g  |             |                |
        => | seals11 to9 |                | seals12 to109
        ",
    );
}

#[test]
fn a_block_is_not_idle_while_a_take_may_be_waiting() {
    check(
        "
        ms | 10             | 20            | 30
        a  | o1             |               |
        b  | o1 mark9 time5 | mark10 time19 | mark11 time29
        c  | o1             |               |
        d  | o1             |               |
        e  |                |               |
        f  |                |               |
        g  |                |               |
        => | o1 seals11 to5 | seals12 to19  |
        ",
    );
}

#[test]
fn a_new_term_waits_for_the_same_marks() {
    check(
        "
        ms | 5           | 20       | 30
        a  |             | new-term |
        b  | mark9 time3 | time19   | time29
        c  | mark8 time3 | time19   | mark9 time29
        d  |             |          |
        e  |             |          |
        f  |             |          |
        g  |             |          |
        => |             |          | seals11 to29
        ",
    );
}

#[test]
fn disks_are_full_once_fewer_than_four_have_room() {
    check(
        "
        ms | 10          | 110
        a  |             |
        b  | low         |
        c  | low         |
        d  | low         |
        e  |             | low
        f  |             |
        g  |             |
        => | seals11 to9 | seals12 to109 full
        ",
    );
}

#[test]
fn the_block_in_which_rules_3_set_the_clock_back_has_no_batches() {
    check(
        "
        ms | 8            | 5                | 2                        | 3
        a  | o1 old-rules | o2               | o3                       |
        b  | o1           | o2               | o3                       |
        c  | o1           | o2               | o3                       |
        d  | o1           | o2               | o3                       |
        e  |              |                  |                          |
        f  |              |                  |                          |
        g  |              |                  |                          |
        => | o1           | o2 seals11 to7   | seals1000000000012 to1   | o3
        ",
    );
}

#[test]
fn today_it_stands_still_instead() {
    let drawing = "
        ms | 8 | 5 | 9
        a  |   |   |
        b  |   |   |
        c  |   |   |
        d  |   |   |
        e  |   |   |
        f  |   |   |
        g  |   |   |
        => |   |   |
        ";
    let (stored, _) = crate::drawing::sequence(drawing, 0);
    assert_eq!(Vec::from_iter(stored.iter().map(|it| it.own.anchor.as_ref().unwrap().time)), [8, 8, 9]);
}
