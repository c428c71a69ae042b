use super::Clock;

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

#[test]
fn it_runs_on_while_three_of_the_four_in_reach_are_behind() {
    let mut clock = Clock::default();
    for seconds in 0..5 {
        assert_eq!(error_ms(&mut clock, seconds, &[-HOUR_MS, -HOUR_MS, -HOUR_MS, 0]), 0);
    }
}

#[test]
fn it_follows_the_median_in_small_steps() {
    let mut clock = Clock::default();
    assert_eq!(error_ms(&mut clock, 0, &[0; 7]), 0);
    assert_eq!(error_ms(&mut clock, 1, &[0, 0, 0, 30, 40, 50, HOUR_MS]), 30);
    assert_eq!(error_ms(&mut clock, 2, &[-50, -40, -30, -20, 0, 0, 0]), -20);
}

#[test]
fn one_steady_clock_outweighs_six_that_leap() {
    for leap_ms in [HOUR_MS, -HOUR_MS] {
        let mut clock = Clock::default();
        assert_eq!(error_ms(&mut clock, 0, &[0; 7]), 0);
        let mut errors_ms = [leap_ms; 7];
        errors_ms[0] = 0;
        assert_eq!(error_ms(&mut clock, 1, &errors_ms), 0);
        assert_eq!(error_ms(&mut clock, 2, &[leap_ms; 7]), leap_ms);
    }
}

#[test]
fn a_clock_that_four_never_confirmed_gives_way_to_four() {
    let mut clock = Clock::default();
    assert_eq!(error_ms(&mut clock, 0, &[0, HOUR_MS, HOUR_MS, HOUR_MS]), 0);
    assert_eq!(error_ms(&mut clock, 1, &[0, HOUR_MS, HOUR_MS, HOUR_MS, HOUR_MS]), HOUR_MS);
}
