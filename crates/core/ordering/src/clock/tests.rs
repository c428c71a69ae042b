use super::*;

const START_MS: u64 = 1_800_000_000_000;
const HOUR_MS: i64 = 3_600_000;
const RUNNING: Tip = Tip { time: START_MS, state: ClockState::Steady, leap_ms: None, vouched: 0 };
const COLD: Tip = Tip { leap_ms: Some(LONGEST_LEAP_MS), ..RUNNING };
const NEW: Tip = Tip { leap_ms: Some(u64::MAX), ..RUNNING };
const SET: ClockOrder = ClockOrder::Set(Height(9));

/// How wrong the clock is after `seconds`, among replicas whose clocks are off by `errors_ms`.
fn error_at(tip: Tip, clock: &mut Clock, seconds: u64, errors_ms: &[i64]) -> i64 {
    let true_ms = START_MS + seconds * 1_000;
    let clocks = errors_ms.iter().map(|&error_ms| true_ms.strict_add_signed(error_ms)).map(|it| it..=it);
    clock.note_walls(seconds * 1_000_000, &Vec::from_iter(clocks));
    clock.read(seconds * 1_000_000, tip) as i64 - true_ms as i64
}

fn error_ms(clock: &mut Clock, seconds: u64, errors_ms: &[i64]) -> i64 {
    error_at(RUNNING, clock, seconds, errors_ms)
}

#[test]
fn three_wrong_clocks_never_put_it_ahead_whoever_is_down() {
    assert!(error_at(NEW, &mut Clock::default(), 60, &[HOUR_MS; 3]) <= 0);
    for right in 1..=4 {
        for seconds in [0, 60] {
            let errors_ms = [vec![HOUR_MS; 3], vec![0; right]].concat();
            assert_eq!(error_at(NEW, &mut Clock::default(), seconds, &errors_ms), 0, "{errors_ms:?}");
        }
    }
}

/// The clock of a venue that was started at second 0 on clocks that were off by `start_error_ms`.
fn running(start_error_ms: i64) -> Clock {
    let mut clock = Clock::default();
    clock.read(0, Tip { time: START_MS.strict_add_signed(start_error_ms), ..RUNNING });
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
    for (leap_ms, word) in [(9_000 * HOUR_MS, "behind"), (60_000, "behind"), (-HOUR_MS, "3600 s ahead of")] {
        let mut clock = running(0);
        for seconds in 1..100 {
            assert_eq!((error_ms(&mut clock, seconds, &[leap_ms; 7]), clock.state), (0, ClockState::Steady));
        }
        assert!(clock.complaint().unwrap().contains(word));
        assert_eq!(error_ms(&mut clock, 100, &[0; 7]), 0);
        assert_eq!(clock.complaint(), None);
    }
}

#[test]
fn a_replica_that_restarts_during_a_leap_does_not_bring_it_in() {
    let mut clock = Clock::default();
    assert_eq!(error_at(COLD, &mut clock, 0, &[60_000; 7]), 60_000);
    assert_eq!(error_ms(&mut clock, 1, &[60_000; 7]), 0);
}

#[test]
fn a_cold_start_leaps_five_minutes_at_most_and_otherwise_not_at_all() {
    let start = |tip, error_ms: i64| {
        let mut clock = Clock::default();
        (error_at(tip, &mut clock, 0, &[error_ms; 7]), clock.state)
    };
    assert_eq!(start(COLD, 300_000), (300_000, ClockState::Steady));
    assert_eq!(start(COLD, 300_001), (0, ClockState::Unconfirmed));
    assert_eq!(start(COLD, -HOUR_MS), (0, ClockState::Steady));
    assert_eq!(start(NEW, 9_000 * HOUR_MS), (9_000 * HOUR_MS, ClockState::Steady));
}

#[test]
fn a_clock_that_is_ahead_keeps_running_also_after_a_cold_start() {
    for tip in [RUNNING, COLD] {
        let mut clock = running(HOUR_MS);
        assert_eq!(error_at(tip, &mut clock, 20, &[0; 7]), HOUR_MS);
        assert!(clock.complaint().is_some());
    }
}

#[test]
fn the_operators_command_holds_for_a_moment_only() {
    let mut clock = running(0);
    clock.obey(1_000_000, SET);
    assert_eq!(error_ms(&mut clock, 1, &[HOUR_MS; 7]), HOUR_MS);
    let leapt = Tip { time: START_MS + HOUR_MS as u64 + 1_000, ..RUNNING };
    error_at(leapt, &mut clock, 1, &[HOUR_MS; 7]);
    assert_eq!(error_at(leapt, &mut clock, 9, &[2 * HOUR_MS; 7]), HOUR_MS);
}

#[test]
fn a_lead_is_eased_at_half_speed_after_the_operators_command_or_a_skip() {
    for (mut clock, order) in [(running(20_000), SET), (running(0), ClockOrder::SkipTo(START_MS + 20_000))] {
        clock.obey(0, order);
        assert_eq!(error_ms(&mut clock, 0, &[0; 7]), 20_000);
        for seconds in 1..=50 {
            let tip = Tip { state: clock.state, ..RUNNING };
            assert_eq!(clock.complaint(), None);
            assert_eq!(error_at(tip, &mut clock, seconds, &[0; 7]), (20_000 - 500 * seconds as i64).max(0));
        }
        assert_eq!((clock.state, clock.complaint()), (ClockState::Steady, None));
    }
}

#[test]
fn anchors_that_a_new_leader_drops_take_no_time_with_them() {
    let mut clock = running(0);
    error_at(Tip { time: START_MS + 3_000, ..RUNNING }, &mut clock, 3, &[0; 7]);
    assert_eq!(error_ms(&mut clock, 4, &[0; 7]), 0);
}

#[test]
fn a_follower_drops_a_lead_that_its_leader_does_not_have() {
    let mut clock = running(60_000);
    clock.follow_leader(0, 1_000 * START_MS);
    assert_eq!(error_ms(&mut clock, 1, &[0; 7]), 0);
}

#[test]
fn a_cold_start_waits_while_three_of_six_clocks_say_that_the_outage_was_long() {
    let (mut clock, split) = (Clock::default(), [[-HOUR_MS; 3], [0; 3]].concat());
    assert_eq!((error_at(COLD, &mut clock, 3_600, &split), clock.state), (-HOUR_MS, ClockState::Unconfirmed));
    assert!(clock.complaint().unwrap().contains("3600 s behind some"));
    error_at(COLD, &mut clock, 3_601, &[&split[..], &[-HOUR_MS]].concat());
    assert_eq!((clock.state, clock.complaint()), (ClockState::Steady, None));
    clock.obey(3_602_000_000, SET);
    assert_eq!((error_at(COLD, &mut clock, 3_602, &split), clock.state), (-HOUR_MS, ClockState::Steady));
}

/// The lead at every 7.3 ms, on a machine whose monotonic clock gains `gain_us` in each.
fn leads_ms(mut clock: Clock, gain_us: Micros) -> impl Iterator<Item = i64> {
    (1..).map(move |step| {
        let (true_ms, now_us) = (START_MS + 7_300 * step / 1_000, (7_300 + gain_us) * step);
        clock.note_walls(now_us, &vec![true_ms..=true_ms; 6]);
        clock.read(now_us, RUNNING) as i64 - true_ms as i64
    })
}

#[test]
fn a_slew_of_its_own_machines_clock_gives_it_no_lead() {
    assert!(leads_ms(running(0), 730).take(10_000).all(|lead_ms| lead_ms <= 2));
}

/// Gateways count on it.
#[test]
fn any_other_lead_shrinks_by_a_twentieth() {
    let lead_ms = leads_ms(running(1_000), 0).nth(999).unwrap();
    assert!((630..=635).contains(&lead_ms), "{lead_ms} ms");
}
