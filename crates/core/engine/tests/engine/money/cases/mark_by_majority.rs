use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, audit};

/// Returns the mark.
fn say(venue: &mut Venue, oracle: SenderId, cents: u32) -> u32 {
    assert_eq!(venue.run(oracle, Action::Prices(vec![(A, Price(cents))])), Effect::Done);
    audit(&venue.engine).markets[0].mark.0
}

/// A market with a position, whose oracles all count and have all lapsed.
fn lapsed(count: usize) -> (Venue, Vec<SenderId>) {
    let mut venue = Venue::new();
    let [ann, bob] = [(); 2].map(|()| venue.open(1_000 * DOLLAR));
    let oracles =
        Vec::from_iter([SenderId::ORACLE].into_iter().chain((1..count).map(|_| venue.add_oracle())));
    venue.seal();
    venue.trade(A, ann, bob, 1);
    oracles.iter().for_each(|&oracle| _ = say(&mut venue, oracle, 10_000));
    venue.wait(31_000);
    (venue, oracles)
}

#[test]
fn a_majority_that_reads_a_slide_at_different_moments_is_followed_and_is_not_blamed() {
    for (count, sound) in (1..=9).flat_map(|count| (count / 2 + 1..=count).map(move |sound| (count, sound))) {
        let (mut venue, oracles) = lapsed(count);
        // After 2 s it loses a quarter in each second.
        let truth = |ms: u64| (10_000.0 * 0.75_f64.powf(ms.saturating_sub(2_000) as f64 / 1_000.0)) as u32;
        let gap_ms = 1_000_u64.div_ceil(sound as u64);
        for (ms, &oracle) in (0..8_000).step_by(gap_ms as usize).zip(oracles[..sound].iter().cycle()) {
            venue.wait(gap_ms);
            let (mark, lately) =
                (say(&mut venue, oracle, truth(ms)), truth(ms)..=truth(ms.saturating_sub(2_100)));
            assert!(lately.contains(&mark), "{sound} of {count}: {mark} at {ms} ms");
        }
        let answer = venue.engine.query(SenderId::OPERATOR, &Query::Admin(AdminQuery::Oracles));
        let Some(Answer::Admin(AdminAnswer::Oracles(shown))) = answer else { panic!("{answer:?}") };
        assert!(shown.iter().all(|it| it.far_markets == 0), "{sound} of {count}: {shown:?}");
    }
}

#[test]
fn a_minority_neither_moves_nor_reopens_a_market_in_any_order_of_arrival() {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
    for count in (3..=9).cycle().take(70) {
        for (truth, lie) in [(10_000, 10_200), (10_000, 20_000), (7_000, 10_000)] {
            let (mut venue, oracles) = lapsed(count);
            let mut prices = Vec::from_iter((0..count).map(|at| if at <= count / 2 { truth } else { lie }));
            prices.shuffle(rng);
            for (&oracle, &cents) in oracles.iter().zip(&prices) {
                assert_eq!(say(&mut venue, oracle, cents), 10_000, "{prices:?}");
                assert!([None, Some(Price(truth))].contains(&venue.risk(A).pending_price), "{prices:?}");
            }
            assert_eq!(venue.engine.status().stale.is_empty(), truth == 10_000, "{prices:?}");
        }
    }
}

#[test]
fn a_minority_between_a_stale_mark_and_the_truth_opens_no_market_in_any_order_of_arrival() {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
    for count in (3..=9).cycle().take(70) {
        for (truth, lie) in [(7_000, 9_999), (7_000, 8_000), (20_000, 10_050)] {
            let (mut venue, oracles) = lapsed(count);
            let mut prices = Vec::from_iter((0..count).map(|at| if at <= count / 2 { truth } else { lie }));
            prices.shuffle(rng);
            // Each takes a turn every 3 s, which outlasts the wait of a far price.
            for (&oracle, &cents) in oracles.iter().zip(&prices).cycle().take(2 * count) {
                venue.wait(3_000 / count as u64);
                let mark = say(&mut venue, oracle, cents);
                assert_eq!(venue.engine.status().stale.contains(&A), mark != truth, "{mark} of {prices:?}");
            }
            assert!(!venue.engine.status().stale.contains(&A), "{prices:?}");
        }
    }
}

#[test]
fn a_price_from_before_a_market_went_stale_does_not_help_to_open_it() {
    let (mut venue, oracles) = lapsed(3);
    for &oracle in &oracles {
        venue.wait(5_000);
        say(&mut venue, oracle, 10_000);
    }
    venue.wait(26_000);
    for (&oracle, cents) in oracles.iter().zip([9_999, 7_000, 7_000]) {
        assert_eq!(say(&mut venue, oracle, cents), 10_000);
        assert!(venue.engine.status().stale.contains(&A));
    }
    venue.wait(1_000);
    oracles.iter().zip([9_999, 7_000, 7_000]).for_each(|(&oracle, cents)| _ = say(&mut venue, oracle, cents));
    assert_eq!(audit(&venue.engine).markets[0].mark, Price(7_000));
}
