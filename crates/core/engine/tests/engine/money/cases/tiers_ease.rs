use tidewater_types::margin::{MarketTiers, Tier};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, post_only};

#[test]
fn a_removed_tier_binds_nobody_and_comes_back_only_as_a_new_one() {
    let mut venue = Venue::new();
    let [ann, bob] = [26_000, 1_000_000].map(|dollars| venue.open(dollars * DOLLAR));
    let strict = [Tier { above: 100, max_leverage: 4 }];
    let margins_with = |venue: &mut Venue, tiers: &[Tier]| {
        venue.operate(MarketTiers { market: A, tiers: tiers.into() }.into());
        venue.seal();
        let view = venue.account(ann);
        [view.initial_margin, view.maintenance_margin].map(|it| it.0 / DOLLAR)
    };
    margins_with(&mut venue, &strict);
    venue.trade(A, ann, bob, 1_000);
    assert_eq!(margins_with(&mut venue, &strict), [25_000, 12_500]);
    assert_eq!(margins_with(&mut venue, &[]), [10_000, 5_000]);
    assert_eq!(margins_with(&mut venue, &strict), [25_000, 5_000]);
    venue.run(bob.0, Action::Place(post_only(bob.1, Side::Buy, 1_000, 8_350)));
    venue.move_marks(&[(A, 8_400)]);
    assert_eq!(venue.lots(ann, A), 1_000);
}
