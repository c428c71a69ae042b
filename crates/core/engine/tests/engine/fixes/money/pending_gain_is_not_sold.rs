use tidewater_types::*;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue, post_only};

/// Hal is long `A` and short `B`, and bankrupt whether or not the fall of `B` is true.
#[test]
fn a_bankrupt_hedger_s_leg_that_is_about_to_win_goes_to_no_friend() {
    let mut venue = Venue::new();
    venue.list("B");
    let [hal, friend, bob] = [2_020, 100_000, 100_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    venue.trade(A, hal, bob, 100);
    venue.trade(B, bob, hal, 100);
    venue.run(friend.0, Action::Place(Order { market: B, ..post_only(friend.1, Side::Sell, 100, 10_000) }));
    for b in [10_000, 8_000] {
        venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(5_000)), (B, Price(b))]));
        venue.wait(1_000);
    }
    assert_eq!([hal, friend].map(|it| venue.lots(it, B)), [0, 0]);
}
