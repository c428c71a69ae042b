use tidewater_types::action::Operation;
use tidewater_types::*;

use crate::venue::*;

#[test]
fn no_payment_runs_while_the_clock_is_unconfirmed() {
    let mut venue = Venue::new();
    let (_, account) = venue.open(0);
    venue.seal();
    let unconfirmed = seal::Seal { clock: clock::ClockState::Unconfirmed, ..Venue::SEAL };
    venue.seal_on(unconfirmed);
    let pay = Action::Operate(Operation::Deposit { account, amount: Money(5) }.into());
    let key = venue.send(SenderId::OPERATOR, pay.clone());
    venue.seal_on(unconfirmed);
    assert_eq!(venue.effect(SenderId::OPERATOR, key), Effect::Rejected(Rejection::Stopped));
    venue.seal();
    assert_eq!(venue.run(SenderId::OPERATOR, pay), Effect::Done);
    assert_conserved(&venue.engine, 5);
}
