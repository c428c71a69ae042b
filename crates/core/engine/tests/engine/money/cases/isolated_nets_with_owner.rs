use tidewater_types::action::Operation;
use tidewater_types::margin::LeverageChoice;
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue};

#[test]
fn an_owner_on_both_sides_bears_the_deficit_of_its_isolated_loser() {
    let mut venue = Venue::new();
    let [long, outsider, bob] = [1_010, 100_000, 100_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.operate(Operation::OpenAccount { owner: long.0, deposit: Money(1_010 * DOLLAR) });
    venue.seal();
    venue.run(long.0, LeverageChoice { account: long.1, market: A, leverage: None, isolated: true }.into());
    venue.trade(A, long, (long.0, AccountId(3)), 100);
    venue.trade(A, bob, outsider, 100);
    let before = venue.account(outsider).equity.0;
    venue.move_marks(&[(A, 7_000)]);
    assert_eq!((venue.lots(long, A), venue.account(outsider).equity.0 - before), (0, 3_000 * DOLLAR));
}
