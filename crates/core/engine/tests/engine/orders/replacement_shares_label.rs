use tidewater_types::orders::{MAX_CANCELS, Placement};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::venue::{DOLLAR, Venue, order};

#[test]
fn an_order_under_a_full_label_can_be_replaced_whether_it_waits_or_is_queued() {
    let mut venue = Venue::new();
    let ((ann, account), label) = (venue.open(100_000 * DOLLAR), "all".parse().ok());
    let order = order(account, Side::Buy, 1, 9_000);
    let bid = Placement { order, after: None, deadline: None }.labelled(label);
    let bids = Vec::from_iter((1..MAX_CANCELS).map(|_| venue.send(ann, bid.clone())));
    venue.seal();
    let stop = Stop::new(order, Trigger::stop(Price(10_100)));
    let replaces = Some(venue.send(ann, Stop { label, ..stop }.into()));
    assert_eq!(venue.run(ann, Stop { replaces, ..stop }.into()), Effect::Done);

    let last = (0..3).fold(bids[0], |old, _| venue.send(ann, Action::Replace { old, order }));
    venue.seal();
    assert!(matches!(venue.effect(ann, last), Effect::Placed { .. }));
    assert_eq!(venue.run(ann, bid), Effect::Rejected(Rejection::TooManyOrders));
}
