use tidewater_types::Side::{Buy, Sell};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, audit, order, post_only};

#[test]
fn a_slip_takes_nothing_from_a_maker_in_a_market_with_no_positions() {
    for (wrong, bids_first) in [(5_000, true), (9_100, false)] {
        let mut venue = Venue::new();
        let [maker, ann, bob] = [100_000, 11_000, 10_000].map(|dollars| venue.open(dollars * DOLLAR));
        venue.seal();
        let mut steps = [
            (SenderId::ORACLE, Action::Prices(vec![(A, Price(wrong))])),
            (maker.0, Action::Place(post_only(maker.1, Buy, 1_000, 9_990))),
            (ann.0, Action::Place(order(ann.1, Sell, 1_000, 9_990))),
            (bob.0, Action::Place(post_only(bob.1, Sell, 1_000, wrong))),
            (ann.0, Action::Place(order(ann.1, Buy, 1_000, wrong))),
        ];
        steps.swap(0, bids_first.into());
        for (sender, action) in steps {
            venue.run(sender, action);
            assert_eq!(audit(&venue.engine).markets[0].mark, Price(10_000));
        }
        venue.wait(300);
        venue.move_marks(&[(A, 10_000)]);
        assert!(venue.account(maker).equity.0 >= 100_000 * DOLLAR);
    }
}
