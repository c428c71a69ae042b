use tidewater_types::block::OrderRef;
use tidewater_types::*;

use crate::venue::{DOLLAR, Venue, post_only};

fn delegated() -> (Venue, SenderId, AccountId, SenderId) {
    let mut venue = Venue::new();
    let ((owner, account), agent) = (venue.open(100_000 * DOLLAR), venue.onboard());
    venue.run(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    (venue, owner, account, agent)
}

#[test]
fn a_cancel_many_stops_only_the_sender_that_it_names() {
    let (mut venue, owner, account, named) = delegated();
    let (other, key) = (venue.onboard(), Key::new(venue.now, u128::MAX));
    venue.run(owner, Action::Grant { account, agent: other, markets: Vec::new(), expires: None });
    venue.run(owner, Action::CancelMany { orders: vec![OrderRef { sender: named, key }] });
    let stopped = [named, other, owner].map(|sender| {
        venue.commit(Entry { sender, key, action: Action::Place(post_only(account, Side::Buy, 5, 9_900)) });
        venue.effect(sender, key) == Effect::Rejected(Rejection::CancelledFirst)
    });
    venue.seal();
    assert_eq!(stopped, [true, false, false]);
}
