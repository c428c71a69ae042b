//! Cancels by label, and the limit on one label's orders.

use tidewater_types::orders::{MAX_CANCELS, Placement};
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;

use crate::venue::{Venue, order, post_only, restored};

fn labelled(order: Order) -> Action {
    Placement { order, after: None, deadline: None }.labelled("mine".parse().ok())
}

fn by_label() -> Action {
    Action::CancelLabelled(Box::new("mine".parse().unwrap()))
}

fn open() -> (Venue, SenderId, AccountId) {
    let mut venue = Venue::new();
    let (ann, account) = venue.open(1 << 50);
    venue.seal();
    (venue, ann, account)
}

#[test]
fn a_cancel_by_label_stops_the_order_that_it_overtook_and_no_later_one() {
    let (mut venue, ann, account) = open();
    let bid = labelled(post_only(account, Side::Buy, 1, 9_900));
    let overtaken = venue.entry(ann, bid.clone());
    venue.send(ann, by_label());
    venue.seal();
    venue.engine = restored(&venue.engine.snapshot());
    let (early, late) = (venue.commit(overtaken), venue.send(ann, bid));
    venue.seal();
    assert_eq!(venue.effect(ann, early), Effect::Rejected(Rejection::CancelledFirst));
    assert!(matches!(venue.effect(ann, late), Effect::Placed { resting: Size(1), .. }));
}

fn fence(account: AccountId) -> Action {
    label::Fence { account, label: "mine".parse().unwrap() }.into()
}

#[test]
fn a_fence_stops_only_smaller_keys_that_have_not_run() {
    let (mut venue, ann, account) = open();
    let [make, take] = [post_only, order].map(|kind| labelled(kind(account, Side::Buy, 1, 9_900)));
    let (rests, queued) = (venue.send(ann, make.clone()), venue.send(ann, take.clone()));
    let (overtaken, fence) = (venue.entry(ann, make.clone()), venue.entry(ann, fence(account)));
    let (later_rests, later_queued) = (venue.send(ann, make), venue.send(ann, take));
    let (fence, overtaken) = (venue.commit(fence), venue.commit(overtaken));
    venue.seal();
    assert_eq!(venue.effect(ann, fence), Effect::Done);
    for key in [queued, overtaken] {
        assert_eq!(venue.effect(ann, key), Effect::Rejected(Rejection::CancelledFirst));
    }
    for key in [rests, later_rests, later_queued] {
        assert!(matches!(venue.effect(ann, key), Effect::Placed { resting: Size(1), .. }));
    }
    let cancel = venue.send(ann, by_label());
    assert_eq!(venue.effect(ann, cancel), Effect::Swept { orders: 3 });
}

#[test]
fn a_fence_cannot_name_a_strangers_account() {
    let (mut venue, _, account) = open();
    let (stranger, _) = venue.open(1);
    venue.seal();
    let fence = venue.send(stranger, fence(account));
    assert_eq!(venue.effect(stranger, fence), Effect::Rejected(Rejection::NotAuthorised));
}

#[test]
fn one_cancel_reaches_all_that_may_share_a_label() {
    let (mut venue, ann, account) = open();
    let bid = labelled(post_only(account, Side::Buy, 1, 9_900));
    let keys: Vec<_> = (0..=MAX_CANCELS).map(|_| venue.send(ann, bid.clone())).collect();
    venue.seal();
    assert_eq!(venue.effect(ann, keys[MAX_CANCELS]), Effect::Rejected(Rejection::TooManyOrders));
    let (cancel, again) = (venue.send(ann, by_label()), venue.send(ann, bid));
    assert_eq!(venue.effect(ann, cancel), Effect::Swept { orders: MAX_CANCELS as u32 });
    assert!(matches!(venue.effect(ann, again), Effect::Placed { .. }));
    assert_eq!(venue.engine.extra_work_total(), 0);
}

#[test]
fn a_cancel_by_label_pays_for_the_queued_orders_that_it_meets() {
    let (mut venue, ann, account) = open();
    (0..MAX_CANCELS).for_each(|_| _ = venue.send(ann, labelled(order(account, Side::Buy, 1, 9_900))));
    venue.send(ann, by_label());
    assert_eq!(venue.engine.extra_work_total(), MAX_CANCELS as u64 - 32);
}

#[test]
fn dead_orders_do_not_count_towards_a_label() {
    let (mut venue, ann, account) = open();
    let bid = post_only(account, Side::Buy, 1, 9_900);
    for action in [Action::Place(bid), labelled(bid)] {
        (0..MAX_CANCELS).for_each(|_| _ = venue.send(ann, action.clone()));
    }
    venue.send(ann, Action::CancelAll { account: None, market: None, agent: None });
    assert!(matches!(venue.run(ann, labelled(bid)), Effect::Placed { resting: Size(1), .. }));
}

/// Its key may come from another clock than the cancel's, and it has been acknowledged just as one that rests has.
#[test]
fn a_cancel_by_label_stops_a_queued_order_whatever_its_key() {
    let (mut venue, ann, account) = open();
    let cancel = venue.entry(ann, by_label());
    let later = venue.send(ann, labelled(order(account, Side::Buy, 1, 9_900)));
    venue.commit(cancel);
    venue.seal();
    assert_eq!(venue.effect(ann, later), Effect::Rejected(Rejection::CancelledFirst));
}

/// The keys of the account's resting orders, and then of its queued replaces, which must have their label.
fn working(venue: &Venue, owner: SenderId, account: AccountId) -> [Vec<Key>; 2] {
    let answer = venue.engine.query(owner, &Query::WorkingOrders { account, after: None });
    let Some(Answer::WorkingOrders { orders, queued, .. }) = answer else { panic!("{answer:?}") };
    assert!(queued.iter().all(|it| it.label == "mine".parse().ok() && it.open.remaining == Size(1)));
    [orders, queued].map(|orders| orders.iter().map(|it| it.open.order.key).collect())
}

#[test]
fn a_replace_is_a_working_order_from_its_commit_until_something_stops_it() {
    let cancel_all = Action::CancelAll { account: None, market: None, agent: None };
    let stops: [&dyn Fn(Key) -> Action; 3] =
        [&|order| Action::Cancel { order }, &|_| by_label(), &|_| cancel_all.clone()];
    for stop in stops {
        let (mut venue, ann, account) = open();
        let order = order(account, Side::Buy, 1, 9_900);
        let first = venue.send(ann, labelled(order));
        assert_eq!(working(&venue, ann, account), [vec![], vec![]]);
        venue.seal();
        let second = venue.send(ann, Action::Replace { old: first, order });
        assert_eq!(working(&venue, ann, account), [vec![], vec![second]]);
        venue.seal();
        assert_eq!(working(&venue, ann, account), [vec![second], vec![]]);
        let third = venue.send(ann, Action::Replace { old: second, order });
        let fourth = venue.send(ann, Action::Replace { old: third, order });
        venue.send(ann, Action::Replace { old: first, order });
        assert_eq!(working(&venue, ann, account), [vec![], vec![fourth]]);
        venue.send(ann, stop(fourth));
        assert_eq!(working(&venue, ann, account), [vec![], vec![]]);
        venue.seal();
        assert_eq!(venue.effect(ann, fourth), Effect::Rejected(Rejection::CancelledFirst));
    }
}

#[test]
fn an_agents_replace_is_a_working_order_of_the_account_and_a_strangers_is_not() {
    let (mut venue, ann, account) = open();
    let ((agent, _), (stranger, own)) = (venue.open(1 << 50), venue.open(1 << 50));
    let grant = Action::Grant { account, agent, markets: Vec::new(), expires: None };
    assert_eq!(venue.run(ann, grant), Effect::Done);
    let [order, other] = [account, own].map(|account| order(account, Side::Buy, 1, 9_900));
    let olds = [venue.send(agent, labelled(order)), venue.send(stranger, labelled(other))];
    venue.seal();
    let new = venue.send(agent, Action::Replace { old: olds[0], order });
    venue.send(stranger, Action::Replace { old: olds[1], order });
    assert_eq!(working(&venue, ann, account), [vec![], vec![new]]);
}

/// Cancels run first, so an agent that saw another firm's take could pull its own quotes out of the way.
#[test]
fn an_agent_sees_the_queued_replaces_of_its_own_holder_alone() {
    let (mut venue, ann, account) = open();
    let (firm, _) = venue.open(1 << 50);
    let public_key = PublicKey::of_link(b"token");
    venue.run(ann, Action::MintAgent { public_key, proof: Box::new([0; 64]) });
    let link = venue.engine.identify(&public_key).unwrap().sender;
    for agent in [firm, link] {
        let grant = Action::Grant { account, agent, markets: Vec::new(), expires: None };
        assert_eq!(venue.run(ann, grant), Effect::Done);
    }
    let order = order(account, Side::Buy, 1, 9_900);
    let old = venue.send(ann, labelled(order));
    venue.seal();
    let new = venue.send(ann, Action::Replace { old, order });
    assert_eq!(working(&venue, link, account), [vec![], vec![new]]);
    assert_eq!(working(&venue, firm, account), [vec![], vec![]]);
}
