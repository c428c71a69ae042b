use tidewater_engine::limits::EXPIRED_PER_BLOCK;
use tidewater_types::TimeInForce::*;
use tidewater_types::orders::{Expiring, Placement};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, order, post_only, restored};

#[test]
fn orders_that_have_expired_keep_nobody_from_the_live_ones_or_from_resting() {
    for time_in_force in [ImmediateOrCancel, FillOrKill, GoodTillCancelled, PostOnly] {
        let mut venue = Venue::new();
        let [ann, bob, cat] = [(); 3].map(|()| venue.open(10_000_000 * DOLLAR));
        venue.seal();
        let placement =
            Placement { order: post_only(ann.1, Side::Sell, 1, 10_010), after: None, deadline: None };
        for _ in 0..2 * EXPIRED_PER_BLOCK + 1 {
            venue.send(ann.0, Expiring { placement, label: None, expires: venue.now }.into());
        }
        venue.run(bob.0, Action::Place(post_only(bob.1, Side::Sell, 10, 10_030)));
        venue.wait(10);
        let (cents, filled) = if time_in_force == PostOnly { (10_020, 0) } else { (10_030, 1) };
        assert_eq!(
            venue.run(cat.0, Action::Place(Order { time_in_force, ..order(cat.1, Side::Buy, 1, cents) })),
            Effect::Placed { market: A, filled: Size(filled), resting: Size(1 - filled) }
        );
        let mut twin = restored(&venue.engine.snapshot());
        for _ in 0..2 {
            assert!(twin.seal(Venue::SEAL, &mut |_, _| {}) == venue.engine.seal(Venue::SEAL, &mut |_, _| {}));
        }
        assert_eq!(venue.engine.resting_orders(), 2 - filled as usize);
    }
}
