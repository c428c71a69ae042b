use tidewater_types::TimeInForce::*;
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, order, post_only};

/// Ann's long of 100 can lose 6 a lot. Bob bids for 60 at the mark, and for `far` lots at 9 below it.
fn sell(time_in_force: TimeInForce, far: u32) -> Effect {
    let mut venue = Venue::new();
    let [ann, bob] = [1_005, 1_000_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    venue.trade(A, ann, bob, 100);
    venue.move_marks(&[(A, 9_600)]);
    for (lots, cents) in [(60, 9_600), (far, 8_700)] {
        venue.send(bob.0, Action::Place(post_only(bob.1, Side::Buy, lots, cents)));
    }
    let price = if time_in_force == Market { 1_000 } else { 8_700 };
    venue.run(ann.0, Action::Place(Order { time_in_force, ..order(ann.1, Side::Sell, 100, price) }))
}

#[test]
fn a_far_limit_keeps_a_cross_position_from_closing_only_if_it_would_have_to_trade_there() {
    let sold = Effect::Placed { market: A, filled: Size(60), resting: Size(0) };
    assert_eq!([sell(Market, 40), sell(ImmediateOrCancel, 0)], [sold; 2]);
    assert_eq!(sell(ImmediateOrCancel, 40), Effect::Rejected(Rejection::Margin));
}
