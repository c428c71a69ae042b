use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue, restored, spec};

#[test]
fn a_hedger_that_is_bankrupt_by_a_lagging_mark_waits_2_s_of_a_long_slide() {
    let mut venue = Venue::new();
    venue.list_with(MarketSpec { max_leverage: 100, ..spec("B") });
    let [ann, bob] = [11_500, 1_000_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    venue.trade(A, ann, bob, 1_000);
    venue.trade(B, bob, ann, 1_000);
    venue.move_marks(&[(A, 8_900)]);
    let mut negative_ms = 0;
    for step in 1..40 {
        venue.wait(200);
        let prices = vec![(A, Price(8_900 - 30 * step)), (B, Price(10_000 - 30 * step))];
        venue.run(SenderId::ORACLE, Action::Prices(prices));
        venue.engine = restored(&venue.engine.snapshot());
        negative_ms += if venue.account(ann).equity.0 < 0 { 200 } else { 0 };
    }
    assert_eq!(negative_ms, 2_000);
}

/// With budgets this small, a block has time for a dozen.
#[test]
fn and_more_of_them_than_a_block_reviews_wait_together() {
    let mut venue = Venue::new();
    venue.list_with(MarketSpec { max_leverage: 100, ..spec("B") });
    let bob = venue.open(1_000_000 * DOLLAR);
    for _ in 0..600 {
        let hedger = venue.open(115 * DOLLAR);
        venue.trade(A, hedger, bob, 10);
        venue.trade(B, bob, hedger, 10);
    }
    venue.move_marks(&[(A, 8_900)]);
    venue.engine.halve_budgets(6);
    for step in 1..=125 {
        venue.wait(50);
        let prices = vec![(A, Price(8_900 - 8 * step)), (B, Price(10_000 - 8 * step))];
        venue.run(SenderId::ORACLE, Action::Prices(prices));
    }
    assert_eq!(venue.engine.status().negative_equity, 0);
}
