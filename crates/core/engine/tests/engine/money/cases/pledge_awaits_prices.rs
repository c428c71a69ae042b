use tidewater_types::action::Operation;
use tidewater_types::*;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue};

#[test]
fn a_pledge_comes_back_from_a_price_that_is_sent_just_before_or_after_the_resume() {
    for is_priced_first in [true, false] {
        let mut venue = Venue::new();
        venue.list("B");
        let [hedger, winner, bob] = [20_100, 100_000, 100_000].map(|dollars| venue.open(dollars * DOLLAR));
        venue.seal();
        venue.trade(A, bob, hedger, 1_000);
        venue.trade(B, hedger, winner, 1_000);
        let before = venue.account(winner).equity.0;
        venue.operate(Operation::Halt { market: A });
        venue.move_marks(&[(B, 7_000)]);
        if is_priced_first {
            venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(7_000))]));
        }
        venue.operate(Operation::Resume { market: A });
        venue.seal();
        venue.wait(if is_priced_first { 5_000 } else { 500 });
        venue.move_marks(&[(A, 7_000)]);
        assert_eq!(venue.account(winner).equity.0 - before, 30_000 * DOLLAR);
    }
}
