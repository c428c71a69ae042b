use tidewater_types::action::Operation;
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue, restored, spec};

#[test]
fn a_hedger_that_is_bankrupt_by_a_lagging_mark_waits_2_s_of_a_long_slide() {
    let mut venue = Venue::new();
    venue.operate(Operation::ListMarket(MarketSpec { max_leverage: 100, ..spec("B") }));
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
