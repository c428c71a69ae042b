//! Orders that are good till a time, when more expire together than a block removes.

use tidewater_engine::Shortcuts;
use tidewater_engine::limits::EXPIRED_PER_BLOCK;
use tidewater_types::Side::{Buy, Sell};
use tidewater_types::orders::{Expiring, Placement};
use tidewater_types::query::{Answer, Query};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, fills, open_orders, order, post_only};

#[test]
fn no_order_fills_and_no_stop_fires_after_its_time() {
    let mut venue = Venue::new();
    let [ann, bob] = [(); 2].map(|()| venue.open(10_000_000 * DOLLAR));
    venue.seal();
    let expires = venue.now + 100;
    for cents in [vec![9_000; 2 * EXPIRED_PER_BLOCK], vec![9_990]].concat() {
        let placement = Placement { order: post_only(ann.1, Buy, 5, cents), after: None, deadline: None };
        venue.send(ann.0, Expiring { placement, label: None, expires }.into());
    }
    venue.send(ann.0, Action::Place(post_only(ann.1, Buy, 5, 9_980)));
    venue.send(
        bob.0,
        Stop {
            expires: Some(expires),
            ..Stop::new(order(bob.1, Sell, 2, 9_900), Trigger::stop(Price(9_995)))
        }
        .into(),
    );
    for (wait_ms, mark, price) in [(100, 10_000, 9_990), (1, 9_995, 9_980)] {
        venue.wait(wait_ms);
        venue.send(SenderId::ORACLE, Action::Prices(vec![(A, Price(mark))]));
        venue.send(bob.0, Action::Place(order(bob.1, Sell, 1, 9_900)));
        assert_eq!(Vec::from_iter(fills(&venue.seal()).iter().map(|fill| fill.price.0)), [price]);
    }
    for rows in [EXPIRED_PER_BLOCK + 2, 2, 1] {
        assert_eq!((open_orders(&venue, ann.1).len(), venue.engine.resting_orders()), (1, rows));
        venue.seal();
    }
}

#[test]
fn orders_hold_no_margin_once_they_have_expired() {
    let mut venue = Venue::new();
    let ann = venue.open(10_000_000 * DOLLAR);
    venue.seal();
    let placement = Placement { order: post_only(ann.1, Buy, 1, 9_000), after: None, deadline: None };
    for _ in 0..=EXPIRED_PER_BLOCK {
        venue.send(ann.0, Expiring { placement, label: None, expires: venue.now }.into());
    }
    venue.wait(1);
    venue.seal();
    assert_eq!(venue.account(ann).initial_margin, Money(0), "expired orders hold margin");
}

#[test]
fn an_open_order_shows_its_expiry() {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(10_000 * DOLLAR);
    venue.seal();
    let (order, expires) = (post_only(account, Buy, 1, 9_990), venue.now + 100);
    let placement = Placement { order, after: None, deadline: None };
    venue.send(owner, Expiring { placement, label: None, expires }.into());
    venue.send(owner, Action::Place(order));
    let answer = venue.engine.query(owner, &Query::FullOpenOrders { account, after: None });
    let Some(Answer::FullOpenOrders { orders, .. }) = answer else { panic!("{answer:?}") };
    assert_eq!(Vec::from_iter(orders.iter().map(|it| it.expires)), [Some(expires), None]);
}

/// A bid meets expired asks that the seal had no time for, and a key that has run comes again as a cancel of one of them.
#[test]
fn the_direct_path_and_the_full_rules_agree_while_expired_orders_wait() {
    for is_bid in [true, false] {
        let [direct, full] = [Shortcuts::default(), Shortcuts::NONE].map(|shortcuts| {
            let mut venue = Venue::new();
            let [ann, bob] = [(); 2].map(|()| venue.open(10_000_000 * DOLLAR));
            venue.seal();
            let order = post_only(ann.1, Sell, 1, 10_010);
            let (placement, expires) = (Placement { order, after: None, deadline: None }, venue.now);
            let ask = Action::from(Expiring { placement, label: None, expires });
            let asks = Vec::from_iter((0..EXPIRED_PER_BLOCK + 9).map(|_| venue.send(ann.0, ask.clone())));
            venue.wait(10);
            venue.seal();
            venue.engine.set_shortcuts(shortcuts);
            if is_bid {
                venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 1, 10_010)));
            } else {
                let action = Action::Cancel { order: asks[asks.len() - 1] };
                venue.commit(Entry { sender: ann.0, key: asks[0], action });
            }
            venue.seal()
        });
        assert_eq!(direct, full);
    }
}
