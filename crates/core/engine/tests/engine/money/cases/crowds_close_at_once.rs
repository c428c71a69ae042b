use tidewater_types::action::Operation;
use tidewater_types::risk::{Control, Terms};
use tidewater_types::*;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue};

/// 200 pairs hedge `A` with `B` in opposite ways, and have lost all their equity in a third market.
#[test]
fn a_ring_of_400_settles_within_5_blocks() {
    let (mut venue, drain) = (Venue::new(), MarketId(2));
    ["B", "C"].into_iter().for_each(|symbol| venue.list(symbol));
    let (free, max_open_interest) = (Some(0), Some(Money(1 << 80)));
    let terms = Terms { maker_fee_ppm: free, taker_fee_ppm: free, max_open_interest, ..Terms::default() };
    for market in [A, B, drain] {
        venue.operate(Operation::Control(Control::SetTerms { market, terms }));
    }
    let bob = venue.open(1 << 60);
    for _ in 0..200 {
        let [one, other] = [(); 2].map(|()| venue.open(20 * 1_700_002 * DOLLAR));
        venue.trade(A, one, other, 700_000);
        venue.trade(B, other, one, 1_000_002);
        [one, other].into_iter().for_each(|it| venue.trade(drain, it, bob, 1_700_002));
    }
    venue.move_marks(&[(drain, 8_000)]);
    venue.move_marks(&[(A, 1_010_003), (B, 710_001)]);
    (0..5).for_each(|_| drop(venue.seal()));
    assert_eq!((venue.open_interest(A), venue.engine.status().negative_equity), (0, 0));
}
