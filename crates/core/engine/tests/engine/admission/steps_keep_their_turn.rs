use tidewater_types::action::Operation;
use tidewater_types::batch::Routed;
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, order, post_only};

#[test]
fn takers_that_waited_out_a_stall_get_as_many_fills_each() {
    let mut venue = Venue::new();
    let [maker, takers @ ..] = [(); 5].map(|()| venue.open(1_000_000 * DOLLAR));
    venue.seal();
    (0..600).for_each(|_| _ = venue.send(maker.0, Action::Place(post_only(maker.1, Side::Sell, 1, 10_010))));
    venue.operate(Operation::SetCapacity { per_second: 4_000 });
    for _ in 0..30 {
        venue.wait(100);
        venue.seal();
    }
    let began = venue.now;
    venue.wait(800);
    for sent in (began..venue.now).step_by(40) {
        for (sender, account) in takers {
            let take = Order {
                time_in_force: TimeInForce::ImmediateOrCancel,
                ..order(account, Side::Buy, 600, 10_010)
            };
            let routed = Routed::new(GatewayId(0), Stamp::at(sent), venue.entry(sender, Action::Place(take)));
            venue.engine.apply(&[routed], &mut |_, _| {});
        }
    }
    (0..5).for_each(|_| _ = venue.seal());
    let lots = takers.map(|taker| venue.lots(taker, A));
    assert!(lots.iter().all(|it| (125..175).contains(it)), "{lots:?}");
}
