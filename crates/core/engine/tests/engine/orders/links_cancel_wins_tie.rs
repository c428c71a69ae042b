use tidewater_types::orders::Placement;
use tidewater_types::*;

use crate::links::add_link;
use crate::venue::*;

#[test]
fn a_links_cancel_by_label_stops_the_order_of_its_own_millisecond_and_no_later_one() {
    let mut venue = Venue::new();
    let ((sender, account), label) = (add_link(&mut venue), "bid".parse().unwrap());
    venue.commit(Entry {
        sender,
        key: Key::new(venue.now, 0),
        action: Action::CancelLabelled(Box::new(label)),
    });
    let keys = [0, 1].map(|later_ms| {
        let order = post_only(account, Side::Buy, 1, 9_900);
        let action = Placement { order, after: None, deadline: None }.labelled(Some(label));
        venue.commit(Entry { sender, key: Key::new(venue.now + later_ms, 1), action })
    });
    venue.seal();
    let is_stopped = |key| venue.effect(sender, key) == Effect::Rejected(Rejection::CancelledFirst);
    assert_eq!(keys.map(is_stopped), [true, false]);
}
