use tidewater_types::action::Operation;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue};

/// With budgets this small, 200 accounts are as 25,000.
#[test]
fn accounts_that_a_price_has_saved_in_a_halt_soon_stop_counting_as_bankrupt() {
    let mut venue = Venue::new();
    let dealer = venue.open(1_000_000 * DOLLAR);
    for dollars in [11, 30].repeat(100) {
        let long = venue.open(dollars * DOLLAR);
        venue.trade(A, long, dealer, 1);
    }
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 5_000)]);
    venue.engine.halve_budgets(7);
    for (cents, bankrupt) in [(5_000, 200), (8_000, 100), (9_999, 0)] {
        venue.move_marks(&[(A, cents)]);
        (0..25).for_each(|_| drop(venue.seal()));
        assert_eq!(venue.engine.status().negative_equity, bankrupt);
    }
}
