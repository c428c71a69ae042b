//! A client with two gateways, on a clock of whole milliseconds.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use tidewater_policy::failover::{Line, Pair, Pong, Probation, Race, Step, Unanswered, UsualWait};
use tidewater_types::Height;

const MS: u64 = 1_000;
const FAULT_MS: u64 = 5_000;

#[derive(Clone, Copy)]
struct Gateway {
    round_trip_ms: u64,
    /// From [`FAULT_MS`] on, it runs for the first of these in every second.
    runs_ms: (u64, u64),
    /// From then on, it publishes no more blocks.
    cut_off: bool,
    /// From 40 ms later, it says that it ails.
    ails: bool,
    /// From the fault on, each answer takes up to this much longer, by chance.
    busy_ms: u64,
}

const NEAR: Gateway = Gateway { round_trip_ms: 1, runs_ms: (1, 1), cut_off: false, ails: false, busy_ms: 0 };
const FAR: Gateway = Gateway { round_trip_ms: 20, ..NEAR };

impl Gateway {
    fn answers_at(&self, now_ms: u64) -> u64 {
        let runs = |&ms: &u64| ms < FAULT_MS || (ms - FAULT_MS) % self.runs_ms.1 < self.runs_ms.0;
        let chance = BuildHasherDefault::<DefaultHasher>::new().hash_one((now_ms, self.round_trip_ms));
        let busy_ms = if now_ms < FAULT_MS { 0 } else { chance % (self.busy_ms + 1) };
        (now_ms..now_ms + 5_000).find(runs).unwrap_or(u64::MAX / 2) + self.round_trip_ms + busy_ms
    }
}

#[derive(Default)]
struct Seen {
    /// The first step that was not a ping, and when.
    ending: Option<(u64, Step)>,
    /// When each extra copy was sent.
    copies_ms: Vec<u64>,
    cancels: usize,
    pings: usize,
    second_pings: usize,
}

/// Sends a cancel every `every_ms`. The venue takes 30 ms over each, and `slow_ms` after the fault.
fn run(gateways: [Gateway; 2], every_ms: u64, slow_ms: u64) -> Seen {
    run_kind(true, gateways, every_ms, slow_ms)
}

fn run_kind(is_cancel: bool, gateways: [Gateway; 2], every_ms: u64, slow_ms: u64) -> Seen {
    let (mut unanswered, mut review_us) = (Unanswered::default(), u64::MAX);
    let (mut pair, mut seen) = (Pair::new(0, 2_000 * MS), Seen::default());
    pair.second_opened(0);
    let (mut pongs, mut cancels) = (Vec::<(u64, Line)>::new(), Vec::<(u64, u64)>::new());
    for ms in 0..2 * FAULT_MS {
        let (now_us, faulty) = (ms * MS, ms >= FAULT_MS);
        if ms % every_ms == 0 && !pair.is_diverted() {
            let lost = if faulty && gateways[0].cut_off { 10_000 } else { 0 };
            let answer_ms = gateways[0].answers_at(ms + lost + if faulty { slow_ms } else { 30 });
            cancels.push((ms, answer_ms));
            if unanswered.push(now_us, is_cancel, answer_ms) {
                review_us = review_us.min(pair.review_at_us(now_us));
            }
            pair.sent();
            seen.cancels += 1;
        }
        for (_, line) in pongs.extract_if(.., |&mut (at_ms, _)| at_ms <= ms) {
            let until_ms = if gateways[line as usize].cut_off { ms.min(FAULT_MS) } else { ms };
            let ails = gateways[line as usize].ails && ms >= FAULT_MS + 40;
            pair.pong(now_us, line, Pong { height: Height(until_ms / 25), ails });
            review_us = now_us;
        }
        for (sent_ms, ..) in cancels.extract_if(.., |&mut (_, answer_ms)| answer_ms <= ms) {
            pair.heard(now_us);
            pair.waited((ms - sent_ms) * MS);
        }
        while review_us <= now_us {
            match unanswered.next_copy(&mut pair, Line::First, now_us, |&answer_ms| answer_ms > ms) {
                Ok(_) => seen.copies_ms.push(ms),
                Err(at_us) => review_us = at_us,
            }
        }
        while let Some(step) = pair.poll(now_us) {
            let Step::Ping(line) = step else { return Seen { ending: Some((ms, step)), ..seen } };
            seen.pings += 1;
            seen.second_pings += usize::from(line == Line::Second);
            pongs.push((gateways[line as usize].answers_at(ms), line));
        }
    }
    seen
}

#[test]
fn a_sound_gateway_is_kept_and_the_second_is_left_alone() {
    let seen = run([NEAR, FAR], 10, 30);
    assert_eq!((seen.ending, seen.copies_ms.len(), seen.second_pings), (None, 0, 1));
}

#[test]
fn even_a_quiet_senders_cancel_goes_to_the_second_when_the_first_freezes() {
    let seen = run([Gateway { runs_ms: (0, 1), ..NEAR }, FAR], 1_000, 30);
    assert!(matches!(seen.copies_ms[..], [at_ms] if at_ms <= FAULT_MS + 80), "{:?}", seen.copies_ms);
    assert!(matches!(seen.ending, Some((FAULT_MS..6_100, Step::Swap))));
}

#[test]
fn a_cancel_goes_to_the_second_when_the_first_answers_pings_but_has_no_blocks() {
    let seen = run([Gateway { cut_off: true, ..NEAR }, FAR], 1_000, 30);
    assert!(matches!(seen.copies_ms[..], [at_ms] if at_ms <= FAULT_MS + 130), "{:?}", seen.copies_ms);
    assert!(matches!(seen.ending, Some((FAULT_MS..6_200, Step::Swap))));
}

#[test]
fn an_order_follows_as_soon_when_the_first_freezes_or_says_that_it_is_cut_off() {
    for first in [Gateway { runs_ms: (0, 1), ..NEAR }, Gateway { cut_off: true, ails: true, ..NEAR }] {
        let seen = run_kind(false, [first, FAR], 1_000, 30);
        assert!(matches!(seen.copies_ms[..], [at_ms] if at_ms <= FAULT_MS + 80), "{:?}", seen.copies_ms);
        assert!(matches!(seen.ending, Some((FAULT_MS..6_100, Step::Swap))));
    }
}

#[test]
fn a_gateway_that_keeps_saying_that_it_ails_is_asked_less_and_less() {
    let seen = run([Gateway { cut_off: true, ails: true, ..NEAR }, FAR], 1_000, 30);
    assert!(seen.ending.is_some() && seen.second_pings <= 10, "{} pings", seen.second_pings);
}

#[test]
fn no_order_is_copied_when_the_venue_is_slow_or_both_gateways_ail() {
    let ailing = [NEAR, FAR].map(|it| Gateway { cut_off: true, ails: true, ..it });
    for seen in [run_kind(false, [NEAR, FAR], 10, 1_500), run_kind(false, ailing, 1_000, 30)] {
        assert_eq!((seen.ending, seen.copies_ms.len()), (None, 0));
    }
}

#[test]
fn a_client_that_keeps_pausing_as_its_pings_leave_keeps_a_sound_gateway() {
    let mut pair = Pair::new(0, 2_000 * MS);
    pair.second_opened(0);
    let (mut ms, mut pongs) = (0, Vec::<(u64, Line, Height)>::new());
    while ms < 20_000 {
        ms += 1;
        for (_, line, height) in pongs.extract_if(.., |&mut (at_ms, ..)| at_ms <= ms) {
            pair.pong(ms * MS, line, Pong { height, ails: false });
        }
        while let Some(step) = pair.poll(ms * MS) {
            let Step::Ping(line) = step else { panic!("{step:?} at {ms} ms") };
            if ms > FAULT_MS && line == Line::First {
                let due_us = pair.due_us();
                ms += 200;
                pair.excuse(ms * MS, ms * MS - due_us);
            }
            pongs.push((ms + if line == Line::First { 3 } else { 2 }, line, Height(ms / 25)));
        }
        assert!(!pair.is_diverted() && !pair.wants_second(ms * MS), "at {ms} ms");
    }
}

#[test]
fn a_gateway_that_limps_is_turned_from_within_two_seconds() {
    for runs_ms in [(100, 900), (10, 70), (10, 80), (20, 150)] {
        let seen = run([Gateway { runs_ms, ..NEAR }, FAR], 100, 30);
        assert!(matches!(seen.ending, Some((FAULT_MS..7_000, Step::Swap))), "{runs_ms:?}: {:?}", seen.ending);
    }
}

#[test]
fn a_busy_gateway_is_turned_from_only_for_one_that_is_less_busy() {
    let left = |is_second_busy| {
        let pair = |busy_ms| {
            [
                Gateway { busy_ms, ..NEAR },
                Gateway { busy_ms: if is_second_busy { busy_ms } else { 0 }, ..FAR },
            ]
        };
        (100..200).filter(|&ms| run(pair(ms), 300, 150).ending.is_some()).count()
    };
    assert!(left(false) >= 90 && left(true) <= 10, "{} and {} of 100", left(false), left(true));
}

#[test]
fn gateways_that_are_both_swamped_get_few_more_pings_than_sound_ones() {
    let pings = |busy_ms| run([NEAR, FAR].map(|it| Gateway { busy_ms, ..it }), 1_000, 30 + busy_ms).pings;
    let (calm, swamped) = (pings(0), (300..320).map(pings).sum::<usize>() / 20);
    assert!(swamped <= 2 * calm, "{swamped} against {calm}");
}

#[test]
fn a_slow_venue_moves_nobody_and_gets_few_extra_copies() {
    for (every_ms, slow_ms) in [(1, 300), (10, 1_500), (1_000, 300)] {
        let seen = run([NEAR, FAR], every_ms, slow_ms);
        assert_eq!(seen.ending, None);
        assert!(seen.copies_ms.len() <= seen.cancels / 32, "{} of {}", seen.copies_ms.len(), seen.cancels);
    }
}

#[test]
fn a_cancel_that_takes_six_times_the_usual_costs_few_pings() {
    let pings = |slow_ms| run([NEAR, FAR], FAULT_MS, slow_ms).pings;
    assert!(pings(180) <= pings(30) + 6, "{} against {}", pings(180), pings(30));
}

#[test]
fn a_late_cancel_costs_two_more_pings_each_time_that_its_wait_doubles() {
    let pings = |slow_ms| run([NEAR, FAR], FAULT_MS, slow_ms).pings;
    let order_pings = |slow_ms| run_kind(false, [NEAR, FAR], FAULT_MS, slow_ms).pings;
    for (calm, slow) in [(pings(30), pings(1_000)), (order_pings(30), order_pings(1_000))] {
        assert!(slow <= calm + 9, "{slow} against {calm}");
    }
}

/// The steps other than pings, until a gateway is left, if the nearer one is as `sick` for so long from the fault.
fn steps_around(sick: Gateway, for_ms: u64) -> Vec<(u64, Step)> {
    let (mut pair, mut is_swapped) = (Pair::new(0, 2_000 * MS), false);
    pair.second_opened(0);
    let (mut pongs, mut steps) = (Vec::<(u64, bool)>::new(), Vec::new());
    let sickness = FAULT_MS..FAULT_MS + for_ms;
    for ms in 0..4 * FAULT_MS {
        for (_, is_near) in pongs.extract_if(.., |&mut (at_ms, _)| at_ms <= ms) {
            let line = if is_near == is_swapped { Line::Second } else { Line::First };
            let ails = is_near && sick.ails && sickness.contains(&ms);
            pair.pong(ms * MS, line, Pong { height: Height(ms / 25), ails });
        }
        while let Some(step) = pair.poll(ms * MS) {
            match step {
                Step::Ping(line) if (line == Line::First) == is_swapped => {
                    pongs.push((FAR.answers_at(ms), false))
                }
                Step::Ping(_) => pongs.push((sick.answers_at(ms).min(sickness.end.max(ms + 1)), true)),
                Step::Swap => (is_swapped, _) = (!is_swapped, steps.push((ms, step))),
                Step::Leave(..) => return [steps, vec![(ms, step)]].concat(),
            }
        }
    }
    steps
}

const SICK: [Gateway; 3] = [
    Gateway { ails: true, ..NEAR },
    Gateway { runs_ms: (0, 1), ..NEAR },
    Gateway { runs_ms: (10, 150), ..NEAR },
];

#[test]
fn a_short_fault_costs_no_connection_and_the_client_goes_back() {
    for sick in SICK {
        let steps = steps_around(sick, 1_950);
        assert!(
            matches!(steps[..], [(FAULT_MS..7_000, Step::Swap), (7_000..9_000, Step::Swap)]),
            "{steps:?}"
        );
    }
}

#[test]
fn a_gateway_that_stays_unwell_is_replaced_as_the_spare() {
    for sick in SICK {
        let steps = steps_around(sick, 60_000);
        assert!(
            matches!(steps[..], [(FAULT_MS..7_000, Step::Swap), (..9_000, Step::Leave(Line::Second, _))]),
            "{steps:?}"
        );
    }
}

#[test]
fn a_nearer_second_becomes_the_first() {
    assert!(matches!(run([FAR, NEAR], 100, 30).ending, Some((_, Step::Swap))));
}

#[test]
fn what_is_unanswered_follows_to_a_nearer_second() {
    let seen = run([FAR, NEAR], 10, 30);
    let (swap_ms, _) = seen.ending.unwrap();
    assert_eq!(seen.copies_ms, [swap_ms; 5]);
}

#[test]
fn patience_doubles_until_something_is_delivered_sooner() {
    let mut wait = UsualWait::new(30 * MS, 40 * MS);
    (0..3).for_each(|_| wait.back_off());
    assert_eq!(wait.patience_us(), 480 * MS);
    wait.observe(10 * MS);
    assert_eq!(wait.patience_us(), 40 * MS);
}

#[test]
fn a_peer_lags_from_when_another_had_the_first_block_that_it_lacks() {
    let mut race = Race::default();
    [(100, 1), (200, 2), (250, 2), (300, 9)].into_iter().for_each(|(us, h)| race.heard(us, Height(h)));
    assert_eq!([0, 1, 2, 9].map(|height| race.lag_us(400, Height(height))), [300, 200, 100, 0]);
}

#[test]
fn a_relapse_doubles_probation_and_a_long_recovery_ends_that() {
    let mut probation = Probation::default();
    let spans_s = [10, 12, 15, 100].map(|at_s| {
        probation.begin(at_s * 1_000_000);
        probation.until_us() / 1_000_000 - at_s
    });
    assert_eq!(spans_s, [1, 2, 4, 1]);
}
