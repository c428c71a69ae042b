use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue, order, post_only};

#[test]
fn equal_winners_bear_equal_shares_whoever_would_close_against_one() {
    for way in ["a stop", "a loser's take", "the winner's take"] {
        let mut venue = Venue::new();
        let [bankrupt, loser, ann, bob] =
            [10_050, 100_000, 100_000, 100_000].map(|it| venue.open(it * DOLLAR));
        venue.seal();
        venue.trade(A, bankrupt, ann, 1_000);
        venue.trade(A, loser, bob, 1_000);
        let closing = |account, side| Order { reduce_only: true, ..order(account, side, 1_000, 8_000) };
        let mut orders = [(ann.0, closing(ann.1, Buy)), (loser.0, closing(loser.1, Sell))];
        if way == "a stop" {
            venue.run(ann.0, Action::Place(orders[0].1));
            venue.run(loser.0, Stop::new(orders[1].1, Trigger::stop(Price(9_500))).into());
        } else {
            venue.operate(Operation::Halt { market: A });
            venue.move_marks(&[(A, 8_000)]);
            venue.operate(Operation::Resume { market: A });
            venue.seal();
            orders.rotate_left(usize::from(way == "the winner's take"));
            orders.into_iter().for_each(|(sender, order)| _ = venue.run(sender, Action::Place(order)));
        }
        (0..3).for_each(|_| drop(venue.move_marks(&[(A, 8_000)])));
        // They may differ by a maker's fee.
        let [first, second] = [ann, bob].map(|it| venue.account(it).equity.0 / DOLLAR);
        assert!(first.abs_diff(second) <= 8, "{way}: {first} and {second}");
        assert_eq!(venue.lots(loser, A), if way == "a stop" { 500 } else { 1_000 });
    }
}

/// The bankrupt account may wait for 2 s, by a pending price of its hedge that is never borne out.
#[test]
fn nor_does_a_loser_below_maintenance_margin_let_one_out() {
    for (has_stop, waits) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut venue = Venue::new();
        venue.list("B");
        let [bankrupt, loser, ann, bob, cat] =
            [15_100, 22_000, 100_000, 100_000, 1_000_000].map(|it| venue.open(it * DOLLAR));
        venue.seal();
        venue.trade(A, bankrupt, ann, 1_000);
        venue.trade(B, cat, bankrupt, 500);
        venue.trade(A, loser, bob, 1_000);
        venue.run(ann.0, Action::Place(Order { reduce_only: true, ..order(ann.1, Buy, 1_000, 8_000) }));
        venue.run(cat.0, Action::Place(post_only(cat.1, Buy, 1_000, 7_999)));
        if has_stop {
            let exit = Order { reduce_only: true, ..order(loser.1, Sell, 1_000, 7_999) };
            venue.run(loser.0, Stop::new(exit, Trigger::stop(Price(9_500))).into());
        }
        for b in [10_000, if waits { 8_800 } else { 10_000 }] {
            venue.wait(1_000);
            venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(8_000)), (B, Price(b))]));
        }
        venue.seal();
        let case = format!("with a stop: {has_stop}, with a wait: {waits}");
        assert_eq!([loser, bankrupt].map(|it| venue.lots(it, A)), [0, 1_000 * i64::from(waits)], "{case}");
        (0..3).for_each(|_| drop(venue.move_marks(&[(A, 8_000)])));
        let [first, second, left] = [ann, bob, loser].map(|it| venue.account(it).equity.0 / DOLLAR);
        assert!(first.abs_diff(second) <= 8, "{case}: {first} and {second}");
        assert_eq!(left > 1_800, has_stop && !waits, "{case}: the loser keeps {left}");
    }
}

#[test]
fn a_liquidation_passes_over_a_winners_stop_that_has_fired() {
    let mut venue = Venue::new();
    venue.list("B");
    let [bankrupt, loser, ann, bob, cat] =
        [15_100, 22_000, 100_000, 100_000, 1_000_000].map(|it| venue.open(it * DOLLAR));
    venue.seal();
    venue.trade(A, bankrupt, ann, 1_000);
    venue.trade(B, cat, bankrupt, 500);
    venue.trade(A, loser, bob, 1_000);
    let exit = Order { reduce_only: true, ..order(ann.1, Buy, 1_000, 8_000) };
    venue.run(ann.0, Stop::new(exit, Trigger::stop(Price(10_010))).into());
    venue.move_marks(&[(A, 10_010)]);
    venue.run(cat.0, Action::Place(post_only(cat.1, Buy, 1_000, 7_999)));
    for b in [10_000, 8_800] {
        venue.wait(1_000);
        venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(8_000)), (B, Price(b))]));
    }
    venue.seal();
    assert_eq!([loser, ann].map(|it| venue.lots(it, A)), [0, -1_000]);
    assert_eq!(venue.account(ann).open_orders, 1, "her stop was removed");
}
