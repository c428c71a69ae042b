use tidewater_types::orders::Ladder;
use tidewater_types::query::{Answer, Query};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, open_orders, order};

#[test]
fn a_stop_follows_its_entry_to_a_smaller_quote() {
    let mut venue = Venue::new();
    let (ann, account) = venue.open(1_000 * DOLLAR);
    venue.seal();
    let quote = |venue: &mut Venue, lots| {
        let bids = vec![(Price(9_990), Size(lots))];
        let ladder = Ladder { account, market: A, bids, asks: Vec::new(), cancels_only: false };
        venue.send(ann, Action::Quote(ladder.into()));
        venue.seal();
        open_orders(venue, account)[0].order.key
    };
    let trigger = Trigger { entry: Some(quote(&mut venue, 10)), ..Trigger::stop(Price(9_850)) };
    venue.send(
        ann,
        Stop::new(Order { reduce_only: true, ..order(account, Side::Sell, 10, 9_800) }, trigger).into(),
    );
    venue.seal();
    let smaller = quote(&mut venue, 8);
    let Some(Answer::Stops { stops, .. }) = venue.engine.query(ann, &Query::Stops { account, after: None })
    else {
        panic!()
    };
    assert_eq!(Vec::from_iter(stops.iter().map(|it| it.trigger.entry)), [Some(smaller)]);
}
