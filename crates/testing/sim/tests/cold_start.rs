//! `stalled` counts from when four restarted replicas have caught up, and gives the whole start 1 s or eight round trips.
//! Machines take none here, so this is what the rules cost.

use tidewater_sim::{Blow, restart_between_continents, time};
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
fn a_cold_start_by_six_stalls_nothing_once_four_have_caught_up() {
    let timings = time(Some(Blow::Restart { killed: 7, away: 1 }), false, 0).unwrap();
    assert!(timings.longest_gap_us < 1_000_000, "they did not start");
    let gap_us = timings.longest_gap_with_quorum_us;
    assert!((1..=STALLED_US).contains(&gap_us), "no block for {gap_us} us");
}

#[test]
fn a_cold_start_between_continents_takes_eight_round_trips_at_most_and_keeps_every_promise() {
    for seed in 0..6 {
        let outcome = restart_between_continents(seed);
        assert!(outcome.failure.is_none(), "{outcome}");
    }
}
