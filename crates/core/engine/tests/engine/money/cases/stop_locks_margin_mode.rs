use tidewater_types::margin::LeverageChoice;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, order};

#[test]
fn a_stop_that_was_placed_as_isolated_cannot_come_to_open_as_cross() {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(1_000 * DOLLAR);
    let choice = |isolated| LeverageChoice { account, market: A, leverage: None, isolated }.into();
    assert_eq!(venue.run(owner, choice(true)), Effect::Done);
    let stop = venue
        .send(owner, Stop::new(order(account, Side::Buy, 10, 10_200), Trigger::stop(Price(10_100))).into());
    assert_eq!(venue.run(owner, choice(false)), Effect::Rejected(Rejection::MarginModeLocked));
    venue.send(owner, Action::Cancel { order: stop });
    assert_eq!(venue.run(owner, choice(false)), Effect::Done);
}
