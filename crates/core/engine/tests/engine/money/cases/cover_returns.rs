use tidewater_types::action::Operation;
use tidewater_types::risk::{Control, Terms};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, restored};

#[test]
fn a_payment_from_a_small_fund_costs_a_market_only_that_much_of_its_cover() {
    let mut venue = Venue::new();
    let [ann, bob] = [10, 1_000].map(|dollars| venue.open(dollars * DOLLAR));
    let cover = Some(Money(20_000 * DOLLAR));
    let terms = Terms { cover, maker_fee_ppm: Some(0), taker_fee_ppm: Some(0), ..Terms::default() };
    venue.operate(Operation::Control(Control::SetTerms { market: A, terms }));
    venue.fund_insurance(400 * DOLLAR);
    venue.seal();
    venue.trade(A, ann, bob, 1);
    venue.move_marks(&[(A, 8_600)]);
    for (added, cover) in [(0, 96), (400, 196), (1_000_000, 19_996)] {
        venue.fund_insurance(added * DOLLAR);
        venue.seal();
        venue.engine = restored(&venue.engine.snapshot());
        assert_eq!(venue.risk(A).cover, Money(cover * DOLLAR));
    }
}
