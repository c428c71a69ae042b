use tidewater_types::*;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue, post_only};

/// Hal is long `A` against Ann and short `B` against Bob, and bankrupt whether or not the fall of `B` is true.
#[test]
fn a_bankrupt_hedger_s_leg_pays_its_creditor_if_a_pending_price_is_true_and_goes_to_the_book_if_not() {
    for is_true in [true, false] {
        let mut venue = Venue::new();
        venue.list("B");
        let [hal, friend, ann, bob] =
            [2_020, 100_000, 100_000, 100_000].map(|dollars| venue.open(dollars * DOLLAR));
        venue.seal();
        venue.trade(A, hal, ann, 100);
        venue.trade(B, bob, hal, 100);
        venue.run(
            friend.0,
            Action::Place(Order { market: B, ..post_only(friend.1, Side::Sell, 100, 10_000) }),
        );
        for b in [10_000, 8_000] {
            venue.wait(1_000);
            venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(5_000)), (B, Price(b))]));
        }
        assert_eq!(venue.lots(hal, A), 0);
        let before = venue.account(ann).equity.0;
        venue.move_marks(&[(B, if is_true { 8_000 } else { 10_000 })]);
        let ending =
            ((venue.account(ann).equity.0 - before) / DOLLAR, venue.lots(friend, B), venue.lots(bob, B));
        assert_eq!(ending, if is_true { (2_000, 0, 100) } else { (0, -100, 100) });
    }
}
