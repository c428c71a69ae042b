use tidewater_types::orders::{Placement, Predecessor};
use tidewater_types::*;

use crate::desk::{A, Trader};
use crate::venue::{DOLLAR, Venue, open_orders, order, post_only};

/// An agent's bid rests under the key of its owner's take, which has yet to come.
fn sharing() -> (Venue, Trader, Entry) {
    let mut venue = Venue::new();
    let ((owner, account), bob) = (venue.open(100_000 * DOLLAR), venue.open(100_000 * DOLLAR));
    let agent = venue.onboard();
    venue.run(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    venue.send(bob.0, Action::Place(post_only(bob.1, Side::Sell, 100, 10_000)));
    let key = venue.send(agent, Action::Place(post_only(account, Side::Buy, 5, 9_000)));
    let take = Entry { sender: owner, key, action: Action::Place(order(account, Side::Buy, 5, 10_000)) };
    (venue, (owner, account), take)
}

#[test]
fn an_owners_cancel_ends_both_its_agents_order_and_its_own_that_has_yet_to_run() {
    for is_queued in [false, true] {
        let (mut venue, ann, take) = sharing();
        if is_queued {
            venue.commit(take.clone());
        }
        let cancel = venue.send(ann.0, Action::Cancel { order: take.key });
        let key = venue.commit(take);
        venue.seal();
        assert!(matches!(venue.effect(ann.0, cancel), Effect::Cancelled { .. }));
        assert_eq!(venue.effect(ann.0, key), Effect::Rejected(Rejection::CancelledFirst));
        assert_eq!(open_orders(&venue, ann.1), []);
    }
}

#[test]
fn an_amendment_of_an_order_that_has_filled_does_not_turn_to_an_agents() {
    let (mut venue, ann, take) = sharing();
    let order = *take.action.order().unwrap();
    let after = Some(Predecessor::Amend(venue.commit(take)));
    venue.seal();
    let effect = venue.run(ann.0, Placement { order, after, deadline: None }.into());
    assert_eq!(effect, Effect::Rejected(Rejection::OrderGone));
    assert_eq!((venue.lots(ann, A), open_orders(&venue, ann.1).len()), (5, 1));
}
