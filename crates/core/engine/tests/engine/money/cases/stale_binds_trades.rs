use tidewater_types::Side::{Buy, Sell};
use tidewater_types::margin::LeverageChoice;
use tidewater_types::*;

use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue, order, post_only};

const STALE: Effect = Effect::Rejected(Rejection::StaleOracle);

/// Ann has 100,000, and is long so many lots of `B`.
fn long(lots: u32) -> (Venue, Trader, Trader) {
    let mut venue = Venue::new();
    venue.list("B");
    let [ann, bob] = [100_000, 10_000_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    venue.trade(B, ann, bob, lots);
    (venue, ann, bob)
}

fn let_b_go_stale(venue: &mut Venue) {
    (0..31).for_each(|_| drop(venue.move_marks(&[(A, 10_000)])));
}

#[test]
fn no_trade_takes_money_from_behind_a_stale_position() {
    for (isolated, cents) in [(true, 10_000), (false, 10_900)] {
        let (mut venue, ann, bob) = long(3_000);
        venue.run(ann.0, LeverageChoice { account: ann.1, market: A, leverage: Some(1), isolated }.into());
        venue.run(ann.0, Action::Place(post_only(ann.1, Buy, 500, cents)));
        let_b_go_stale(&mut venue);
        venue.run(bob.0, Action::Place(order(bob.1, Sell, 500, cents)));
        assert_eq!((venue.lots(ann, A), venue.account(ann).open_orders), (0, 0));
        assert_eq!(venue.run(ann.0, Action::Place(order(ann.1, Buy, 500, cents))), STALE);
        assert_eq!(venue.run(ann.0, Action::Place(post_only(ann.1, Buy, 1, 9_000))), STALE);
        assert_eq!(venue.engine.margin_view(ann.1).withdrawable, Money(0));
    }
}

#[test]
fn an_account_that_can_bear_the_loss_of_its_whole_stale_position_trades_on_with_the_rest() {
    let (mut venue, ann, bob) = long(500);
    let_b_go_stale(&mut venue);
    assert_eq!(venue.run(ann.0, Action::Place(post_only(ann.1, Buy, 4_500, 10_000))), STALE);
    venue.trade(A, ann, bob, 4_400);
    assert_eq!(venue.lots(ann, A), 4_400);
}

#[test]
fn one_that_cannot_still_closes_its_other_positions_near_the_mark() {
    let (mut venue, ann, bob) = long(3_000);
    venue.trade(A, ann, bob, 300);
    let_b_go_stale(&mut venue);
    for cents in [9_750, 9_749] {
        venue.run(bob.0, Action::Place(post_only(bob.1, Buy, 100, cents)));
    }
    assert_eq!(venue.run(ann.0, Action::Place(order(ann.1, Sell, 300, 9_749))), STALE);
    venue.run(
        ann.0,
        Action::Place(Order { time_in_force: TimeInForce::Market, ..order(ann.1, Sell, 300, 1_000) }),
    );
    assert_eq!(venue.lots(ann, A), 200);
    venue.trade(A, bob, ann, 200);
    assert_eq!(venue.lots(ann, A), 0);
}

#[test]
fn a_closing_order_takes_what_is_near_the_mark_whatever_rests_further_off() {
    for reduce_only in [true, false] {
        let (mut venue, ann, bob) = long(3_000);
        venue.trade(A, ann, bob, 100);
        let_b_go_stale(&mut venue);
        for (lots, cents) in [(99, 9_990), (1, 9_700)] {
            venue.run(bob.0, Action::Place(post_only(bob.1, Buy, lots, cents)));
        }
        let sell = |time_in_force| {
            Action::Place(Order { time_in_force, reduce_only, ..order(ann.1, Sell, 100, 9_500) })
        };
        assert_eq!(venue.run(ann.0, sell(TimeInForce::FillOrKill)), STALE);
        venue.run(ann.0, sell(TimeInForce::ImmediateOrCancel));
        assert_eq!(venue.lots(ann, A), 1);
    }
}

#[test]
fn a_stale_short_must_be_able_to_bear_ten_times_its_price() {
    let (mut venue, ann, bob) = long(0);
    venue.trade(B, bob, ann, 100);
    let_b_go_stale(&mut venue);
    assert_eq!(venue.run(ann.0, Action::Place(post_only(ann.1, Buy, 900, 10_000))), STALE);
    venue.trade(A, ann, bob, 890);
    assert_eq!(venue.lots(ann, A), 890);
}

#[test]
fn so_does_that_of_an_account_which_can_afford_a_little_more() {
    let (mut venue, ann, bob) = long(895);
    venue.trade(A, ann, bob, 100);
    let_b_go_stale(&mut venue);
    for (lots, cents) in [(90, 10_000), (10, 9_200)] {
        venue.run(bob.0, Action::Place(post_only(bob.1, Buy, lots, cents)));
    }
    let close = Order { time_in_force: TimeInForce::ImmediateOrCancel, ..order(ann.1, Sell, 100, 9_100) };
    venue.run(ann.0, Action::Place(close));
    assert_eq!(venue.lots(ann, A), 10);
}
