//! `stalled` counts from when the processes of a quorum have been started. The time until they say that they have caught up, and
//! the replay of their logs, are the venue's own.

use tidewater_check::Promise;
use tidewater_sim::{Ambush, Blow, Outcome, restart_between_continents, run_ambush, run_many_of, time};
use tidewater_types::Micros;

const STALLED_US: Micros = 250_000;

#[test]
fn a_cold_start_by_all_seven_stalls_nothing() {
    for killed in [4, 7] {
        let gap_us = time(Some(Blow::Restart { killed, away: 0 }), false, 0).unwrap().longest_gap_us;
        assert!(gap_us <= STALLED_US, "no block for {gap_us} us after {killed} were started");
    }
}

/// They wait half a second for the seventh, whose disk may show two of theirs to be old.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_cold_start_by_six_stalls_nothing() {
    let timings = time(Some(Blow::Restart { killed: 7, away: 1 }), false, 0).unwrap();
    let (gap_us, caught_up_us) = (timings.longest_gap_us, timings.longest_gap_with_quorum_us);
    assert!(gap_us < 1_000_000, "it has got worse: {gap_us} us");
    assert!(
        (1..=STALLED_US).contains(&caught_up_us),
        "no block for {caught_up_us} us after four had caught up"
    );
    assert!(gap_us <= STALLED_US, "known issue: no block for {gap_us} us");
}

/// The story bounds how late the first block may be, and fails for any other breach.
fn assert_none_stalls(seeds: std::ops::Range<u64>, story: fn(u64) -> Outcome) {
    let (mut failures, mut stalls) = (Vec::new(), 0);
    run_many_of(story, seeds, |outcome| {
        failures.extend(outcome.failure.is_some().then(|| outcome.to_string()));
        stalls += outcome.report.as_ref().map_or(0, |report| report.violations[&Promise::Stalled]);
        true
    });
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
    assert!(stalls == 0, "known issue: {stalls} starts stalled");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_cold_start_between_continents_stalls_nothing() {
    assert_none_stalls(0..6, restart_between_continents);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_cold_start_on_slow_machines_stalls_nothing() {
    assert_none_stalls(0..24, |seed| run_ambush(Ambush::RestartEverything, seed));
}
