use tidewater_types::orders::{Placement, Predecessor};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::links::add_link;
use crate::venue::*;

const TAKEN: Effect = Effect::Rejected(Rejection::AlreadyExists);

fn stop(account: AccountId, cents: u32, pair: Option<Key>) -> Stop {
    let trigger = Trigger { pair, ..Trigger::stop(Price(cents)) };
    Stop { label: "both".parse().ok(), ..Stop::new(order(account, Side::Sell, 1, 9_500), trigger) }
}

#[test]
fn a_links_pair_shares_a_label_through_replaces_and_goes_with_its_cancel() {
    let mut venue = Venue::new();
    let (link, account) = add_link(&mut venue);
    let first = venue.send(link, stop(account, 9_900, None).into());
    let second = venue.send(link, stop(account, 9_800, Some(first)).into());
    let first = venue.send(link, Stop { replaces: Some(first), ..stop(account, 9_850, None) }.into());
    let plain = |old, cents| {
        let after = Some(Predecessor::Replace(old));
        Placement { order: order(account, Side::Sell, 1, cents), after, deadline: None }.labelled(None)
    };
    venue.seal();
    assert_eq!([first, second].map(|key| venue.effect(link, key)), [Effect::Done; 2]);
    assert_eq!(venue.run(link, stop(account, 9_700, None).into()), TAKEN);
    assert_eq!(venue.run(link, stop(account, 9_700, Some(first)).into()), TAKEN);

    let last = [10_100, 10_200].into_iter().fold(second, |old, cents| {
        let new = venue.send(link, plain(old, cents));
        venue.seal();
        new
    });
    assert!(matches!(venue.effect(link, last), Effect::Placed { resting: Size(1), .. }));
    let moved = Stop { replaces: Some(first), ..stop(account, 9_860, None) };
    assert_eq!(venue.run(link, moved.into()), Effect::Done);
    let cancel = Action::CancelLabelled(Box::new("both".parse().unwrap()));
    assert_eq!(venue.run(link, cancel), Effect::Swept { orders: 2 });
}

#[test]
fn a_links_stop_may_have_the_label_of_a_pair_that_has_begun_to_fill() {
    let mut venue = Venue::new();
    let ((bob, bobs), (link, account)) = (venue.open(10_000 * DOLLAR), add_link(&mut venue));
    let ask = Placement { order: order(account, Side::Sell, 2, 10_100), after: None, deadline: None };
    let ask = venue.send(link, ask.labelled("both".parse().ok()));
    venue.seal();
    venue.run(bob, Action::Place(order(bobs, Side::Buy, 1, 10_100)));
    assert_eq!(venue.run(link, stop(account, 9_800, Some(ask)).into()), Effect::Done);
}
