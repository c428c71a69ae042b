use tidewater_types::action::Operation;
use tidewater_types::risk::{Control, Terms};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, fills};

#[test]
fn a_market_without_fees_gets_no_cover_from_deleveraging() {
    let mut venue = Venue::new();
    let ann = venue.open(15_000 * DOLLAR);
    let [bob, cat, dan] = [(); 3].map(|()| venue.open(1_000_000 * DOLLAR));
    let terms = Terms { maker_fee_ppm: Some(0), taker_fee_ppm: Some(0), ..Terms::default() };
    venue.operate(Operation::Control(Control::SetTerms { market: A, terms }));
    venue.fund_insurance(400 * DOLLAR);
    venue.seal();
    venue.trade(A, ann, bob, 1_500);
    venue.trade(A, dan, cat, 700);
    // She has nothing left for the funding, so she closes at a settled value between two ticks.
    venue.move_marks(&[(A, 9_000)]);
    for ms in [5_000, 3_600_000] {
        venue.wait(ms);
        venue.seal();
    }
    let forced = (0..4).flat_map(|_| fills(&venue.move_marks(&[(A, 8_000)])));
    assert_eq!(forced.map(|it| it.maker.fee.0 + it.taker.fee.0).sum::<i128>(), 1);
    assert_eq!(venue.risk(A).cover, Money(0));
}
