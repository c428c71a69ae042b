//! Reduce-only orders: which of them give way, and how far one trades in an unsettled market.

use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::batch::Routed;
use tidewater_types::seal::Rules;
use tidewater_types::stamp::Stamp;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::{A, B, Trader};
use crate::generate::add_attempts;
use crate::script::Script;
use crate::venue::{DOLLAR, Venue, open_orders, order, post_only, restored};

const LONG: &str = "open ann 1000; open bob 9000; bob sell 10 at 100; ann buy 10 at 100; seal";
const STOP: &str = "s: ann sell 10 at 98.95 reduce-only stop 99; seal; mark 98.9";

fn assert_stop_closes_after_a_switch(mut script: Script) {
    script.play("ann dead-man 1s; seal; wait 2s; seal; bob buy 10 at 98.95; seal");
    script.assert_lots("ann", 0);
}

#[test]
fn a_nearer_plain_order_does_not_evict_a_stop_that_has_fired() {
    for way in ["at once", "after a restore", "after an upgrade", "after a switch"] {
        let mut script = Script::after("");
        script.venue = Venue::under(if way == "after an upgrade" { Rules::V5 } else { Rules::NEWEST });
        script.play(&format!("{LONG}; {STOP}"));
        match way {
            "after a restore" => script.venue.engine = restored(&script.venue.engine.snapshot()),
            "after an upgrade" => script.venue.engine.adopt(Rules::NEWEST),
            "after a switch" => {
                script.play(&("ann buy 1 at 1 post-only;".repeat(300) + "ann dead-man 1s; wait 2s; seal"))
            }
            _ => {}
        }
        script.play("p: ann sell 10 at 98.92 reduce-only post-only; seal");
        script.assert_printed("p: rejected, WouldNotReduce");
        assert_stop_closes_after_a_switch(script);
    }
}

#[test]
fn a_stop_that_fires_takes_the_place_of_a_nearer_plain_order() {
    let script = Script::after(&format!("{LONG}; p: ann sell 6 at 98.92 reduce-only post-only; {STOP}"));
    let resting = open_orders(&script.venue, script.trader("ann").1);
    assert_eq!(
        Vec::from_iter(resting.iter().map(|it| (it.order.key, it.remaining))),
        [(script.key("s"), Size(10))]
    );
    assert_stop_closes_after_a_switch(script);
}

#[test]
fn a_position_that_shrinks_cuts_the_plain_order_first() {
    let mut script = Script::after(LONG);
    script.play(
        "s: ann sell 6 at 98.95 reduce-only stop 99; seal; mark 98.9; p: ann sell 4 at 98.92 reduce-only",
    );
    script.play("bob buy 5 at 98; seal; ann sell 5 at 98; seal");
    ["p: 4 removed, ReduceOnly", "s: cut by 1"].into_iter().for_each(|it| script.assert_printed(it));
}

/// The mark falls from 100 to 80, and a bankrupt account waits for a price of its hedge. The book has eight bids of a newcomer,
/// and then a winner's. `before` comes before the fall. Returns a loser, who is long 20.
fn unsettled(before: impl FnOnce(&mut Venue, Trader)) -> (Venue, Trader) {
    unsettled_in(Venue::new(), before)
}

pub fn unsettled_in(mut venue: Venue, before: impl FnOnce(&mut Venue, Trader)) -> (Venue, Trader) {
    venue.list("B");
    let [bankrupt, loser, winner, newcomer] =
        [15_100, 100_000, 100_000, 1_000_000].map(|it| venue.open(it * DOLLAR));
    venue.seal();
    venue.trade(A, bankrupt, winner, 1_000);
    venue.trade(B, newcomer, bankrupt, 500);
    venue.trade(A, loser, winner, 20);
    (0..8).for_each(|_| _ = venue.send(newcomer.0, Action::Place(post_only(newcomer.1, Buy, 1, 8_001))));
    venue.send(winner.0, Action::Place(post_only(winner.1, Buy, 12, 8_000)));
    before(&mut venue, loser);
    for b in [10_000, 8_800] {
        venue.wait(1_000);
        venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(8_000)), (B, Price(b))]));
    }
    (venue, loser)
}

pub fn close((_, account): Trader, lots: u32) -> Order {
    Order { reduce_only: true, ..order(account, Sell, lots, 8_000) }
}

/// Uses up a small share, with takes that bid too little to fill.
pub fn flood(venue: &mut Venue, (sender, account): Trader, cents: u32) {
    let take = Order { time_in_force: TimeInForce::ImmediateOrCancel, ..order(account, Buy, 1, cents) };
    for _ in 0..3 {
        venue.wait(1);
        let now = Stamp::at(venue.now);
        let mut batch = Vec::from_iter(
            (0..2_000).map(|_| Routed::new(GatewayId(0), now, venue.entry(sender, Action::Place(take)))),
        );
        add_attempts(&mut batch);
        venue.apply(&batch);
    }
}

#[test]
fn a_closing_order_trades_until_it_meets_a_winner() {
    let (mut venue, loser) = unsettled(|_, _| {});
    let whole = Order { time_in_force: TimeInForce::FillOrKill, ..close(loser, 20) };
    let effects = [whole, close(loser, 20), close(loser, 12)].map(|it| venue.run(loser.0, Action::Place(it)));
    let barred = Effect::Rejected(Rejection::OpenInterest);
    assert_eq!(effects, [barred, Effect::Placed { market: A, filled: Size(8), resting: Size(0) }, barred]);
}

#[test]
fn a_holder_with_no_share_left_closes_as_far_as_any_other() {
    let (mut venue, loser) = unsettled(|venue, _| venue.operate(Operation::SetCapacity { per_second: 100 }));
    flood(&mut venue, loser, 7_500);
    let effect = venue.run(loser.0, Action::Place(close(loser, 8)));
    assert_eq!(effect, Effect::Placed { market: A, filled: Size(8), resting: Size(0) });
}

#[test]
fn a_stop_that_was_barred_halfway_is_tried_again() {
    let (mut venue, loser) = unsettled(|venue, loser| {
        venue.run(loser.0, Stop::new(close(loser, 20), Trigger::stop(Price(9_500))).into());
    });
    venue.seal();
    assert_eq!(venue.lots(loser, A), 12);
    (0..4).for_each(|_| drop(venue.move_marks(&[(A, 8_000), (B, 10_000)])));
    assert_eq!(venue.lots(loser, A), 0);
}
