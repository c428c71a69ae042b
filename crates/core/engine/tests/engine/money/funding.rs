//! What sets the funding rate, and what an account may do while it owes funding.

use tidewater_engine::limits::{FUNDING_STEPS_PER_BLOCK, SMALL_SWEEP};
use tidewater_types::Side::{Buy, Sell};
use tidewater_types::*;

use super::RICH;
use crate::desk::A;
use crate::venue::{DOLLAR, Venue, order, post_only};

fn sample(venue: &mut Venue, times: usize) {
    for _ in 0..times {
        venue.wait(5_000);
        venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(10_000))]));
    }
}

#[test]
fn cancelled_orders_set_no_rate() {
    let mut venue = Venue::new();
    let ann = venue.open(RICH);
    venue.seal();
    (0..=SMALL_SWEEP).for_each(|_| _ = venue.send(ann.0, Action::Place(post_only(ann.1, Buy, 1, 10_500))));
    venue.send(ann.0, Action::CancelAll { account: None, market: None, agent: None });
    sample(&mut venue, 1);
    assert_eq!(venue.risk(A).next_funding_rate_ppb, 12_500);
}

#[test]
fn equity_that_is_owed_as_funding_cannot_be_given_away() {
    for is_maker in [false, true] {
        let mut venue = Venue::new();
        (0..3 * FUNDING_STEPS_PER_BLOCK).for_each(|_| _ = venue.open(0));
        let [ann, wes, bob] = [1_010 * DOLLAR, RICH, RICH].map(|deposit| venue.open(deposit));
        venue.trade(A, ann, wes, 100);
        let bid = venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 20, 10_500)));
        sample(&mut venue, 719);
        venue.send(bob.0, Action::Cancel { order: bid });
        // She has 1,005 and will owe about 50. The sale costs her 1,000 and a fee.
        let sale = Order { reduce_only: true, ..order(ann.1, Sell, 100, 9_000) };
        let mut orders = [(ann.0, sale), (wes.0, order(wes.1, Buy, 100, 9_000))];
        orders.rotate_left(usize::from(!is_maker));
        venue.run(orders[0].0, Action::Place(orders[0].1));
        sample(&mut venue, 1);
        venue.run(orders[1].0, Action::Place(orders[1].1));
        assert!(venue.lots(ann, A) == 100 && venue.account(ann).equity.0 > 0);
    }
}

#[test]
fn the_view_counts_funding_from_when_its_rate_is_set() {
    let mut venue = Venue::new();
    (0..3 * FUNDING_STEPS_PER_BLOCK).for_each(|_| _ = venue.open(0));
    let [ann, bob] = [RICH; 2].map(|deposit| venue.open(deposit));
    venue.trade(A, ann, bob, 8_000);
    sample(&mut venue, 719);
    let before = venue.account(ann);
    sample(&mut venue, 1);
    let view = venue.engine.margin_view(ann.1);
    assert_eq!((view.balance, view.equity.0), (before.balance, before.equity.0 - 10 * DOLLAR));
    for (amount, effect) in
        [(view.withdrawable, Effect::Done), (Money(1), Effect::Rejected(Rejection::Margin))]
    {
        assert_eq!(venue.run(ann.0, Action::Withdraw { account: ann.1, amount }), effect);
    }
}
