use tidewater_types::action::Operation;
use tidewater_types::risk::{Control, Terms};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, audit, fills, order, post_only};

/// Two longs go bankrupt where funding has left the settled value between two millionths, in a market with no fees and no cover.
/// Ann could just pay for that value, so she closes a little short of it, and leaves the shorts other sizes. Dan then closes at it.
fn assert_the_venue_pays_nothing(has_bids: bool) {
    for anns in 11..40 {
        // A lot pays 1.53 millionths, so the funding of 34 leaves next to nothing to round.
        let (mut venue, each) = (Venue::new(), 34);
        let ann = venue.open(i128::from(anns) * (10 * DOLLAR + 2));
        let dan = venue.open(i128::from(4 * each - anns) * 10 * DOLLAR);
        let shorts = [(); 4].map(|()| venue.open(10_000 * DOLLAR));
        let terms = Terms { maker_fee_ppm: Some(0), taker_fee_ppm: Some(0), ..Terms::default() };
        venue.operate(Operation::Control(Control::SetTerms { market: A, terms }));
        venue.seal();
        for short in shorts {
            venue.send(short.0, Action::Place(post_only(short.1, Side::Sell, each, 10_000)));
        }
        for (long, lots) in [(ann, anns), (dan, 4 * each - anns)] {
            venue.run(long.0, Action::Place(order(long.1, Side::Buy, lots, 10_000)));
        }
        venue.move_marks(&[(A, 9_000)]);
        for ms in [5_000, 3_600_000] {
            venue.wait(ms);
            venue.seal();
        }
        let mut closed = fills(&venue.move_marks(&[(A, 8_500)]));
        for (short, lots) in shorts.into_iter().zip([1, 3, 3, anns - 7]).filter(|_| has_bids) {
            venue.send(short.0, Action::Place(post_only(short.1, Side::Buy, lots, 9_000)));
        }
        closed.extend((0..4).flat_map(|_| fills(&venue.move_marks(&[(A, 8_500)]))));

        let mut anns_fills = closed.iter().filter(|it| it.taker.account == ann.1);
        assert!(anns_fills.all(|it| it.maker.order.is_some() == has_bids) && venue.open_interest(A) == 0);
        assert!([ann, dan].iter().all(|&it| venue.account(it).equity.0 >= 0));
        let fees = audit(&venue.engine).fees.0;
        assert!(fees >= 0, "with {anns} lots the venue has {fees} millionths");
        assert_eq!(venue.risk(A).cover, Money(0));
    }
}

#[test]
fn deleveraging_that_splits_positions_costs_the_venue_nothing() {
    assert_the_venue_pays_nothing(false);
}

#[test]
fn nor_does_a_liquidation_on_the_book() {
    assert_the_venue_pays_nothing(true);
}
