use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, fills, post_only};

#[test]
fn neither_side_of_a_liquidation_pays_a_fee() {
    let mut venue = Venue::new();
    let [ann, bob] = [1_000, 100_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    venue.trade(A, ann, bob, 90);
    venue.run(bob.0, Action::Place(post_only(bob.1, Side::Buy, 90, 9_300)));
    let fills = fills(&venue.move_marks(&[(A, 9_300)]));
    assert_eq!(Vec::from_iter(fills.iter().map(|it| [it.maker.fee.0, it.taker.fee.0])), [[0, 0]]);
}
