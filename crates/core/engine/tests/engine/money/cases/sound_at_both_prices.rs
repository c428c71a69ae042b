use tidewater_types::action::Operation;
use tidewater_types::*;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue, post_only};

#[test]
fn a_halt_moves_no_liquidation_price() {
    let mut venue = Venue::new();
    venue.list("B");
    let [ann, bob] = [30_100, 10_000_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    [A, B].into_iter().for_each(|market| venue.trade(market, ann, bob, 1_000));
    venue.run(bob.0, Action::Place(post_only(bob.1, Side::Buy, 1_000, 9_950)));
    venue.operate(Operation::Halt { market: B });
    for cents in [7_895, 10_000, 100_000, 8_500] {
        venue.move_marks(&[(B, cents)]);
        assert_eq!(venue.lots(ann, A), 1_000, "{cents}");
        let shown = venue.engine.margin_view(ann.1).positions[1];
        assert_eq!(shown.liquidation_price, Some(Price(7_895)), "{cents}");
        assert_eq!(shown.maintenance_margin, Money(i128::from(cents) * DOLLAR / 2));
    }
    venue.move_marks(&[(B, 7_894)]);
    assert_eq!(venue.lots(ann, A), 0);
}
