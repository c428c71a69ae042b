use tidewater_types::action::Operation;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, order, post_only};

/// Each stop has 30 fills, and so takes about a second of the capacity.
#[test]
fn stops_fire_as_fast_as_their_holders_share_pays_for_them() {
    let mut venue = Venue::new();
    let (maker, trader) = (venue.open(100_000 * DOLLAR), venue.open(100_000 * DOLLAR));
    venue.seal();
    (0..150).for_each(|_| _ = venue.send(maker.0, Action::Place(post_only(maker.1, Side::Sell, 1, 10_100))));
    for _ in 0..5 {
        let stop = Stop::new(order(trader.1, Side::Buy, 30, 10_100), Trigger::stop(Price(10_010)));
        assert_eq!(venue.run(trader.0, stop.into()), Effect::Done);
    }
    venue.operate(Operation::SetCapacity { per_second: 200 });
    let mut lots_after = |ms: u64, cents| {
        for _ in 0..ms / 100 {
            venue.wait(100);
            venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents))]));
        }
        venue.lots(trader, A)
    };
    assert_eq!([lots_after(2_000, 10_000), lots_after(500, 10_012), lots_after(5_000, 10_012)], [0, 30, 150]);
}
