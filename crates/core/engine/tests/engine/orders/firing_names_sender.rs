use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, order, post_only};

fn delegated() -> (Venue, SenderId, AccountId, SenderId) {
    let mut venue = Venue::new();
    let ((owner, account), agent) = (venue.open(100_000 * DOLLAR), venue.onboard());
    venue.run(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    (venue, owner, account, agent)
}

#[test]
fn a_stop_that_fires_bars_its_pair_and_no_other_senders_order_of_that_key() {
    let (mut venue, owner, account, agent) = delegated();
    let key = Key::new(venue.now, u128::MAX);
    let trigger = Trigger { pair: Some(key), ..Trigger::stop(Price(9_900)) };
    venue.run(agent, Stop::new(order(account, Side::Sell, 5, 9_900), trigger).into());
    venue.move_marks(&[(A, 9_900)]);
    let stopped = [agent, owner].map(|sender| {
        venue.commit(Entry { sender, key, action: Action::Place(post_only(account, Side::Sell, 5, 10_100)) });
        venue.effect(sender, key) == Effect::Rejected(Rejection::CancelledFirst)
    });
    venue.seal();
    assert_eq!(stopped, [true, false]);
}
