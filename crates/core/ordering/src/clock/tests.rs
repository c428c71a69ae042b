use super::*;

const START_MS: u64 = 1_800_000_000_000;
const HOUR_MS: i64 = 3_600_000;

/// How wrong the clock is after `seconds`, among replicas whose clocks are off by `errors_ms`.
fn error_ms(clock: &mut Clock, seconds: u64, errors_ms: &[i64]) -> i64 {
    let true_ms = START_MS + seconds * 1_000;
    let clocks = errors_ms.iter().map(|&error_ms| true_ms.strict_add_signed(error_ms)).collect();
    clock.read(seconds * 1_000_000, clocks, START_MS) as i64 - true_ms as i64
}

#[test]
fn three_wrong_clocks_never_put_it_ahead_whoever_is_down() {
    assert!(error_ms(&mut Clock::default(), 60, &[HOUR_MS; 3]) <= 0);
    for right in 1..=4 {
        for seconds in [0, 60] {
            let errors_ms = [vec![HOUR_MS; 3], vec![0; right]].concat();
            assert_eq!(error_ms(&mut Clock::default(), seconds, &errors_ms), 0, "{errors_ms:?}");
        }
    }
}

/// The clock of a venue that was started at second 0 on clocks that were off by `start_error_ms`.
fn running(start_error_ms: i64) -> Clock {
    let mut clock = Clock::default();
    clock.read(0, Vec::new(), START_MS.strict_add_signed(start_error_ms));
    clock.note_caught_up();
    clock
}

#[test]
fn it_runs_on_while_three_of_the_four_in_reach_are_behind() {
    let mut clock = running(0);
    for seconds in 0..5 {
        assert_eq!(error_ms(&mut clock, seconds, &[-HOUR_MS, -HOUR_MS, -HOUR_MS, 0]), 0);
    }
}

#[test]
fn it_follows_the_median_in_small_steps() {
    let mut clock = running(0);
    assert_eq!(error_ms(&mut clock, 1, &[0, 0, 0, 30, 40, 50, HOUR_MS]), 30);
    assert_eq!(error_ms(&mut clock, 2, &[-50, -40, -30, -20, 0, 0, 0]), -20);
    assert_eq!(error_ms(&mut clock, 3, &[900; 7]), 30);
    assert_eq!(clock.complaint(), None);
}

#[test]
fn a_running_venue_follows_no_leap_and_says_so() {
    for (leap_ms, word) in [(9_000 * HOUR_MS, "behind"), (-HOUR_MS, "3600 s ahead of")] {
        let mut clock = running(0);
        for seconds in 1..100 {
            assert_eq!(error_ms(&mut clock, seconds, &[leap_ms; 7]), 0);
        }
        assert!(clock.complaint().unwrap().contains(word));
        assert_eq!(error_ms(&mut clock, 100, &[0; 7]), 0);
        assert_eq!(clock.complaint(), None);
    }
}

#[test]
fn a_replica_that_restarts_during_a_leap_does_not_bring_it_in() {
    let mut clock = Clock::default();
    error_ms(&mut clock, 0, &[HOUR_MS; 7]);
    clock.note_caught_up();
    assert_eq!(error_ms(&mut clock, 1, &[HOUR_MS; 7]), 0);
}

#[test]
fn a_clock_that_is_ahead_keeps_running_also_after_a_cold_start() {
    let mut restarted = Clock::default();
    restarted.read(0, Vec::new(), START_MS + HOUR_MS as u64);
    for mut clock in [running(HOUR_MS), restarted] {
        let reached = START_MS + HOUR_MS as u64;
        assert_eq!(clock.read(20_000_000, vec![START_MS + 20_000; 7], reached), reached + 20_000);
        assert!(clock.complaint().is_some());
    }
}

#[test]
fn a_clock_that_eases_cannot_measure_a_stop_whatever_is_left_of_its_lead() {
    for left_ms in [20_000, 500, -500] {
        let mut clock = Clock::default();
        clock.obey(0, ClockOrder::Ease, Epoch(0));
        clock.read(0, vec![START_MS; 7], START_MS.strict_add_signed(left_ms));
        assert!(clock.may_lead(0) && clock.complaint().is_none(), "{left_ms}");
    }
    assert!(!running(0).may_lead(0));
}

#[test]
fn the_operators_command_moves_it_on_once() {
    let mut clock = running(0);
    clock.obey(1_000_000, ClockOrder::Set(Epoch(0)), Epoch(0));
    assert_eq!(error_ms(&mut clock, 1, &[HOUR_MS; 7]), HOUR_MS);
    assert_eq!(error_ms(&mut clock, 9, &[2 * HOUR_MS; 7]), HOUR_MS);
}

#[test]
fn the_operators_command_sets_it_back_only_in_its_own_epoch_and_once() {
    let (mut clock, ahead) = (running(HOUR_MS), START_MS + HOUR_MS as u64);
    for (given, back) in [(Epoch(0), None), (Epoch(1), Some(START_MS))] {
        clock.obey(0, ClockOrder::Set(given), Epoch(1));
        assert_eq!(clock.read(0, vec![START_MS; 7], ahead), ahead);
        assert_eq!(clock.set_back_to(), back);
    }
    clock.follow(Epoch(1), ahead);
    clock.follow(Epoch(2), START_MS);
    assert_eq!(error_ms(&mut clock, 0, &[0; 7]), 0);
    assert_eq!((clock.set_back_to(), clock.complaint()), (None, None));
}

#[test]
fn after_a_skip_it_runs_slow_until_the_wall_clocks_catch_up() {
    let mut clock = running(0);
    clock.obey(0, ClockOrder::SkipTo(START_MS + 20_000), Epoch(0));
    assert_eq!(error_ms(&mut clock, 0, &[0; 7]), 20_000);
    for seconds in 1..=400 {
        clock.obey(seconds * 1_000_000, ClockOrder::Ease, Epoch(0));
        assert_eq!(error_ms(&mut clock, seconds, &[0; 7]), 20_000 - 50 * seconds as i64);
    }
}

#[test]
fn anchors_that_a_new_leader_drops_take_no_time_with_them() {
    let mut clock = running(0);
    clock.follow(Epoch(0), START_MS + 3_000);
    clock.read(3_000_000, vec![START_MS + 3_000; 7], START_MS + 3_000);
    clock.follow(Epoch(0), START_MS);
    assert_eq!(error_ms(&mut clock, 4, &[0; 7]), 0);
}
