//! A new market takes no order until the oracles have priced it.

use tidewater_types::action::Operation;
use tidewater_types::*;

use crate::desk::{B, Trader};
use crate::venue::{DOLLAR, Venue, order, restored, spec};

/// It is listed at 100.
fn listed() -> (Venue, Trader) {
    let mut venue = Venue::new();
    let trader = venue.open(100_000 * DOLLAR);
    venue.operate(Operation::ListMarket(spec("B")));
    venue.seal();
    venue.engine = restored(&venue.engine.snapshot());
    (venue, trader)
}

fn is_stale(venue: &mut Venue, (sender, account): Trader, cents: u32) -> bool {
    let ask = Order { market: B, ..order(account, Side::Sell, 1, cents) };
    match venue.run(sender, Action::Place(ask)) {
        Effect::Placed { .. } => false,
        Effect::Rejected(Rejection::StaleOracle) => true,
        other => panic!("{other:?}"),
    }
}

fn price(venue: &mut Venue, oracle: SenderId, cents: u32) {
    assert_eq!(venue.run(oracle, Action::Prices(vec![(B, Price(cents))])), Effect::Done);
}

#[test]
fn it_opens_at_a_first_price_that_is_near_the_typed_one() {
    let (mut venue, trader) = listed();
    assert!(is_stale(&mut venue, trader, 10_000));
    price(&mut venue, SenderId::ORACLE, 10_010);
    assert!(!is_stale(&mut venue, trader, 10_000));
}

#[test]
fn it_never_trades_at_a_mistyped_price() {
    let (mut venue, trader) = listed();
    for _ in 0..4 {
        price(&mut venue, SenderId::ORACLE, 100_000);
        assert!(is_stale(&mut venue, trader, 10_000));
        venue.wait(250);
    }
    price(&mut venue, SenderId::ORACLE, 100_000);
    assert!(!is_stale(&mut venue, trader, 100_000));
}

/// The oracle may have slipped and then died.
#[test]
fn a_far_first_price_waits_for_another_however_long_that_takes() {
    let (mut venue, trader) = listed();
    price(&mut venue, SenderId::ORACLE, 100_000);
    for wait_ms in [1_000, 1_000, 10_000] {
        venue.wait(wait_ms);
        venue.seal();
        assert!(is_stale(&mut venue, trader, 100_000));
    }
    price(&mut venue, SenderId::ORACLE, 100_100);
    assert!(!is_stale(&mut venue, trader, 100_000));
}

#[test]
fn far_prices_on_both_sides_of_the_typed_one_do_not_open_it() {
    let (mut venue, trader) = listed();
    for cents in [100_000, 1_000, 100_000] {
        price(&mut venue, SenderId::ORACLE, cents);
        assert!(is_stale(&mut venue, trader, 10_000));
        venue.wait(1_000);
    }
}

#[test]
fn one_oracle_of_three_cannot_open_it() {
    let (mut venue, trader) = listed();
    let others = [(); 2].map(|()| venue.add_oracle());
    for oracle in others {
        venue.run(oracle, Action::Prices(vec![(MarketId(0), Price(10_000))]));
    }
    price(&mut venue, others[0], 10_000);
    assert!(is_stale(&mut venue, trader, 10_000));
    price(&mut venue, others[1], 10_000);
    assert!(!is_stale(&mut venue, trader, 10_000));
}
