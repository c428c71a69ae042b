use tidewater_types::action::Operation;
use tidewater_types::margin::{MarketTiers, Tier};
use tidewater_types::risk::Control;
use tidewater_types::*;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue, post_only};

#[test]
fn a_delisting_liquidates_other_positions_only_for_their_own_margin() {
    for (lots, is_halted, is_kept) in [(500, false, true), (500, true, true), (10, false, false)] {
        let mut venue = Venue::new();
        venue.list("B");
        let [ann, bob] =
            [11_200 + 11 * i128::from(lots), 1_000_000].map(|dollars| venue.open(dollars * DOLLAR));
        venue.operate(MarketTiers { market: B, tiers: vec![Tier { above: 100, max_leverage: 9 }] }.into());
        venue.seal();
        venue.trade(B, ann, bob, 1_000);
        venue.trade(A, ann, bob, lots);
        venue.run(bob.0, Action::Place(post_only(bob.1, Side::Buy, lots, 9_950)));
        venue.move_marks(&[(B, 9_800)]);
        if is_halted {
            venue.operate(Operation::Halt { market: B });
            venue.seal();
        }
        venue.operate(Operation::Control(Control::Delist { market: B, price: Some(Price(8_876)) }));
        (0..3).for_each(|_| drop(venue.move_marks(&[(A, 10_000)])));
        assert_eq!([A, B].map(|market| venue.lots(ann, market)), [if is_kept { lots.into() } else { 0 }, 0]);
    }
}
