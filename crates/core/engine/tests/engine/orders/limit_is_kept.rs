use tidewater_types::TimeInForce::*;
use tidewater_types::margin::LeverageChoice;
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, order, post_only};

/// Ann's isolated long of 10 cannot pay for a sale at 90. Bob bids for 5 at 100, and for `far` lots at 90.
fn with_bids(far: u32) -> (Venue, (SenderId, AccountId)) {
    let mut venue = Venue::new();
    let [ann, bob] = [(); 2].map(|()| venue.open(1_000_000 * DOLLAR));
    venue.seal();
    let choice = LeverageChoice { account: ann.1, market: A, leverage: None, isolated: true };
    assert_eq!(venue.run(ann.0, choice.into()), Effect::Done);
    venue.trade(A, ann, bob, 10);
    for (lots, cents) in [(5, 10_000), (far, 9_000)] {
        venue.send(bob.0, Action::Place(post_only(bob.1, Side::Buy, lots, cents)));
    }
    (venue, ann)
}

fn sell(time_in_force: TimeInForce, lots: u32, far: u32) -> Effect {
    let (mut venue, ann) = with_bids(far);
    let price = if time_in_force == Market { 1_000 } else { 9_000 };
    venue.run(ann.0, Action::Place(Order { time_in_force, ..order(ann.1, Side::Sell, lots, price) }))
}

#[test]
fn an_order_that_margin_would_hold_back_is_told_so() {
    for (time_in_force, lots) in [(ImmediateOrCancel, 10), (FillOrKill, 10), (Market, 100)] {
        assert_eq!(sell(time_in_force, lots, 100), Effect::Rejected(Rejection::Margin));
    }
}

#[test]
fn a_far_limit_is_no_fault_if_it_changes_nothing_or_a_market_order_only_closes() {
    for (time_in_force, lots, far) in
        [(ImmediateOrCancel, 5, 100), (ImmediateOrCancel, 10, 0), (Market, 10, 100)]
    {
        assert_eq!(
            sell(time_in_force, lots, far),
            Effect::Placed { market: A, filled: Size(5), resting: Size(0) }
        );
    }
}

#[test]
fn a_market_stop_that_only_closes_takes_what_it_can() {
    let (mut venue, ann) = with_bids(100);
    let exit = Order { time_in_force: Market, ..order(ann.1, Side::Sell, 10, 1_000) };
    let stop = stops::Stop::new(exit, stops::Trigger::stop(Price(9_995)));
    assert_eq!(venue.run(ann.0, stop.into()), Effect::Done);
    for _ in 0..3 {
        venue.wait(1_000);
        venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(9_990))]));
    }
    assert_eq!(venue.lots(ann, A), 5);
}

#[test]
fn its_own_far_bid_is_nothing_that_it_would_have_to_trade_with() {
    let (mut venue, ann) = with_bids(0);
    venue.run(ann.0, Action::Place(post_only(ann.1, Side::Buy, 1, 9_000)));
    let close = Order { time_in_force: ImmediateOrCancel, ..order(ann.1, Side::Sell, 10, 9_000) };
    venue.run(ann.0, Action::Place(close));
    assert_eq!(venue.lots(ann, A), 5);
}

#[test]
fn a_reduce_only_order_is_not_rejected_after_more_orders_than_its_price_pays_for() {
    let (mut venue, ann) = with_bids(100);
    let cat = venue.open(1_000 * DOLLAR);
    venue.run(cat.0, Action::Place(order(cat.1, Side::Sell, 5, 10_000)));
    (0..9).for_each(|_| _ = venue.run(cat.0, Action::Place(post_only(cat.1, Side::Buy, 1, 9_999))));
    let close =
        Order { time_in_force: ImmediateOrCancel, reduce_only: true, ..order(ann.1, Side::Sell, 10, 9_000) };
    venue.run(ann.0, Action::Place(close));
    assert_eq!(venue.lots(ann, A), 1);
}

#[test]
fn no_number_of_far_bids_rejects_it_if_they_are_its_own_or_cancelled() {
    for is_own in [true, false] {
        let (mut venue, ann) = with_bids(0);
        let cat = venue.open(1_000_000 * DOLLAR);
        let (sender, account) = if is_own { ann } else { cat };
        (0..20_000)
            .for_each(|_| _ = venue.send(sender, Action::Place(post_only(account, Side::Buy, 1, 9_000))));
        venue.seal();
        venue.send(cat.0, Action::CancelAll { account: None, market: None, agent: None });
        venue.run(
            ann.0,
            Action::Place(Order { time_in_force: ImmediateOrCancel, ..order(ann.1, Side::Sell, 10, 9_000) }),
        );
        assert_eq!(venue.lots(ann, A), 5);
    }
}
