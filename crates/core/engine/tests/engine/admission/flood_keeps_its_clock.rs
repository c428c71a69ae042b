use tidewater_types::action::Operation;
use tidewater_types::batch::Routed;
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, order, post_only};

#[test]
fn a_flooder_that_sends_more_often_gets_no_more_of_a_stall() {
    let mut venue = Venue::new();
    let [maker, often, seldom] = [(); 3].map(|()| venue.open(1_000_000 * DOLLAR));
    venue.seal();
    (0..3_000)
        .for_each(|_| _ = venue.send(maker.0, Action::Place(post_only(maker.1, Side::Sell, 1, 10_010))));
    venue.operate(Operation::SetCapacity { per_second: 8_000 });
    for _ in 0..30 {
        venue.wait(100);
        venue.seal();
    }
    let mut flood = |span_ms| {
        let (began, before) = (venue.now, [often, seldom].map(|taker| venue.lots(taker, A)));
        venue.wait(span_ms);
        for ((sender, account), gap_ms) in [(often, 40), (seldom, 80)] {
            for sent in (began..venue.now).step_by(gap_ms) {
                let take = Order {
                    time_in_force: TimeInForce::ImmediateOrCancel,
                    ..order(account, Side::Buy, 600, 10_010)
                };
                let entry = venue.entry(sender, Action::Place(take));
                venue.engine.apply(&[Routed::new(GatewayId(0), Stamp::at(sent), entry)], &mut |_, _| {});
            }
        }
        venue.wait(2);
        venue.seal();
        [venue.lots(often, A) - before[0], venue.lots(seldom, A) - before[1]]
    };
    (0..15).for_each(|_| _ = flood(80));
    let lots = flood(800);
    // Each has 400 fills for its share, and four for each take's list price.
    assert!(lots[0].abs_diff(480) <= 40 && lots[1].abs_diff(440) <= 40, "{lots:?}");
}
