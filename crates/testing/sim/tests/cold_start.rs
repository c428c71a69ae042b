//! `stalled` gives restarted replicas no more time than any others. Machines take none here, so this is what the rules cost.

use tidewater_sim::{Ambush, Blow, run_ambush, time};
use tidewater_types::Micros;

const STALLED_US: Micros = 250_000;

fn longest_gap_us(killed: usize, away: usize) -> Micros {
    time(Some(Blow::Restart { killed, away }), false, 0).unwrap().longest_gap_us
}

#[test]
fn a_cold_start_by_all_seven_stalls_nothing() {
    for killed in [4, 7] {
        let gap_us = longest_gap_us(killed, 0);
        assert!(gap_us <= STALLED_US, "no block for {gap_us} us after {killed} were started");
    }
}

#[test]
#[should_panic(expected = "known issue: six replicas wait for the seventh")]
fn known_issue_a_cold_start_by_six_stalls_nothing() {
    let gap_us = longest_gap_us(7, 1);
    assert!(gap_us < 1_000_000, "they did not start");
    assert!(gap_us <= STALLED_US, "known issue: six replicas wait for the seventh, for {gap_us} us");
}

/// These seeds draw `global`, where four round trips are allowed.
#[test]
#[should_panic(expected = "known issue: a cold start between continents")]
fn known_issue_a_cold_start_between_continents_stalls_nothing() {
    for seed in [38, 50, 73, 76, 93, 113] {
        let outcome = run_ambush(Ambush::RestartEverything, seed);
        let is_stalled = outcome.failure.as_deref() == Some("broken: stalled");
        assert!(!is_stalled, "known issue: a cold start between continents takes too long\n{outcome}");
    }
}
