//! No path of prices moves the mark far unless a whole second of them agrees.

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::risk::Terms;
use tidewater_types::seal::Rules;
use tidewater_types::*;

use super::{RICH, pair, terms};
use crate::desk::{A, Trader};
use crate::venue::{DOLLAR, Venue, audit, post_only, restored};

/// At a leverage of 10, a price is near within one part in so many.
const NEAR: u32 = 40;

/// Ann is long at full leverage, over a deep bid.
pub fn levered() -> (Venue, Trader) {
    let (mut venue, ann, bob) = pair(1_000);
    venue.trade(A, ann, bob, 99);
    venue.run(bob.0, Action::Place(post_only(bob.1, Side::Buy, 99, 9_100)));
    (venue, ann)
}

/// Sends a price after so long, in a block of its own, and returns the mark.
fn price(venue: &mut Venue, after_ms: u64, cents: u32) -> u32 {
    venue.wait(after_ms);
    venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents))]));
    audit(&venue.engine).markets[0].mark.0
}

#[test]
fn prices_that_are_wrong_for_under_a_second_close_nothing_at_any_step_or_rhythm() {
    for (step, gap_ms) in [(1, 0), (5, 1), (30, 9), (120, 0), (120, 99), (240, 150), (900, 490)] {
        let (mut venue, ann) = levered();
        for _ in 0..3 {
            let path = (8_500..10_000).rev().step_by(step).take(990 / gap_ms.max(1) + 1);
            let lowest = path.map(|cents| price(&mut venue, gap_ms as u64, cents)).min().unwrap();
            assert!(lowest >= 10_000 - 10_000 / NEAR, "steps of {step} every {gap_ms} ms reach {lowest}");
            assert_eq!(price(&mut venue, 0, 10_000), 10_000);
        }
        assert_eq!(venue.lots(ann, A), 99);
    }
}

#[test]
fn a_burst_is_not_borne_out_by_a_feeder_that_is_slow_to_answer_it() {
    let (mut venue, ann) = levered();
    (0..10).for_each(|_| _ = price(&mut venue, 1, 7_000));
    venue.wait(1_500);
    venue.seal();
    assert_eq!((price(&mut venue, 0, 10_000), venue.lots(ann, A)), (10_000, 99));
}

#[test]
fn a_burst_does_not_ride_on_a_move_that_is_real() {
    let (mut venue, ann) = levered();
    let path = [(0, 9_700), (500, 9_700), (495, 100), (5, 100), (0, 9_700)];
    assert_eq!(path.map(|(ms, cents)| price(&mut venue, ms, cents)), [10_000, 10_000, 10_000, 9_700, 9_700]);
    assert_eq!(venue.lots(ann, A), 99);
}

/// A stall of under a second is no outage, so liquidation goes on after it.
#[test]
fn a_delay_on_the_way_does_not_make_a_short_slip_last_a_second() {
    for is_one_block in [true, false] {
        let (mut venue, ann) = levered();
        price(&mut venue, 0, 7_000);
        let held_up = [7_000, 10_000].map(|cents| {
            venue.wait(150);
            venue.entry(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents))]))
        });
        venue.wait(750);
        for entry in held_up {
            venue.commit(entry);
            (!is_one_block).then(|| venue.seal());
        }
        venue.seal();
        assert_eq!((audit(&venue.engine).markets[0].mark.0, venue.lots(ann, A)), (10_000, 99));
    }
}

/// Down by a third at 5% a second, and back as fast. With `noise`, each price is up to that many cents off.
#[test]
fn a_crash_and_its_rebound_are_followed_at_most_a_second_and_a_price_late_at_any_rhythm() {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
    for gap_ms in [7, 100, 450, 999, 1_000, 5_000] {
        for noise in [0, 300] {
            let (mut venue, ann, bob) = pair(100_000);
            venue.trade(A, ann, bob, 10);
            let truth = |ms: u64| 6_500 + ms.abs_diff(7_000).min(7_000) as u32 / 2;
            for ms in (gap_ms..30_000).step_by(gap_ms as usize) {
                let mark = price(&mut venue, gap_ms, truth(ms) + rng.random_range(0..=noise));
                let lately = (ms.saturating_sub(1_100 + gap_ms)..=ms).map(truth);
                let (low, high) = (lately.clone().min().unwrap(), lately.max().unwrap() + noise);
                assert!((low..=high).contains(&mark), "{mark} at {ms} ms, with a price every {gap_ms}");
            }
        }
    }
}

#[test]
fn a_fast_slide_is_followed_a_second_late_and_in_its_own_steps() {
    let (mut venue, ann, bob) = pair(100_000);
    venue.trade(A, ann, bob, 10);
    let path = Vec::from_iter((0..50).map(|step| 9_900 - 100 * step));
    let marks = Vec::from_iter(path.iter().map(|&cents| price(&mut venue, 100, cents)));
    assert_eq!(marks[12..], path[2..40]);
}

#[test]
fn a_second_feeder_that_is_wrong_does_not_keep_the_mark_from_the_sound_one() {
    let (mut venue, _) = levered();
    for cents in (10_000..11_000).step_by(20) {
        price(&mut venue, 250, 5_000);
        assert_eq!(price(&mut venue, 250, cents), cents);
    }
}

/// A mark is *firm* if it stood a second ago, or as far from that as all prices since agree.
#[test]
fn every_mark_is_near_one_that_was_firm_within_the_last_second() {
    for seed in 0..200 {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut venue, ann, bob) = pair(100_000);
        venue.trade(A, ann, bob, 1);
        let (mut history, mut cents) = (vec![(0, 10_000, 10_000, 10_000)], 10_000u32);
        let (most_ms, most_step) = (*[2, 40, 400].choose(rng).unwrap(), *[20, 200, 900].choose(rng).unwrap());
        for _ in 0..150 {
            cents = (cents + rng.random_range(0..most_step)).saturating_sub(most_step * 2 / 3).max(2_000);
            let mark = price(&mut venue, rng.random_range(0..most_ms), cents);
            let second = &history[history.iter().rposition(|it| it.0 + 1_000 <= venue.now).unwrap()..];
            let prices = second.iter().map(|it| it.1).chain([cents]);
            let firm = second[0].2.clamp(prices.clone().min().unwrap(), prices.max().unwrap());
            let firms = second.iter().map(|it| it.3).chain([firm, second[0].2]);
            let (low, high) = (firms.clone().min().unwrap(), firms.max().unwrap());
            assert!(
                (low - low / NEAR..=high + high / NEAR).contains(&mark),
                "seed {seed}: {mark} after {second:?}"
            );
            history.push((venue.now, cents, mark, firm));
            if rng.random_ratio(1, 20) {
                venue.engine = restored(&venue.engine.snapshot());
            }
        }
    }
}

/// Whether a long at a leverage of 50 is sold to a deep bid, which follows a slide of so many cents a second from 0.1 below.
fn is_sold_in_a_slide(rules: Rules, cents_per_s: u64, gap_ms: u64) -> bool {
    let slide = (1..).map(|step| 10_000 - (step * gap_ms * cents_per_s / 1_000) as u32);
    lots_sold(rules, gap_ms, slide.take_while(|&it| it > 9_000)) == 10_000
}

fn lots_sold(rules: Rules, gap_ms: u64, prices: impl IntoIterator<Item = u32>) -> i64 {
    let mut venue = Venue::under(rules);
    venue.operate(terms(A, Terms { max_leverage: Some(50), ..Terms::default() }));
    let [ann, winner, maker] = [21_000 * DOLLAR, RICH, RICH].map(|deposit| venue.open(deposit));
    venue.trade(A, ann, winner, 10_000);
    for cents in prices {
        venue.send(maker.0, Action::CancelAll { account: None, market: None, agent: None });
        venue.send(maker.0, Action::Place(post_only(maker.1, Side::Buy, 10_000, cents - 10)));
        price(&mut venue, gap_ms, cents);
    }
    venue.lots(maker, A)
}

/// The figures of `journal/slip-or-slide.md`.
#[test]
fn liquidation_keeps_up_with_a_slide_of_0_4_percent_a_second() {
    let fastest = |rules| {
        [100, 400, 1_000]
            .map(|gap_ms| (1..).take_while(|&it| is_sold_in_a_slide(rules, 5 * it, gap_ms)).count() * 5)
    };
    assert_eq!([Rules::V5, Rules::NEWEST].map(fastest), [[80, 60, 45]; 2]);
}

/// It is the slide below, for as long as that has a bid that the long can afford. No rule can pass both.
#[test]
fn a_slip_that_begins_like_that_slide_sells_nothing() {
    let prices = [9_960, 9_920, 9_880, 9_840].into_iter().chain([9_920; 10]);
    assert_eq!(lots_sold(Rules::NEWEST, 400, prices), 0);
}

#[test]
#[should_panic(expected = "known issue: the slide outruns liquidation")]
fn known_issue_liquidation_keeps_up_with_a_slide_of_1_percent_a_second() {
    assert!(is_sold_in_a_slide(Rules::NEWEST, 100, 400), "known issue: the slide outruns liquidation");
}
