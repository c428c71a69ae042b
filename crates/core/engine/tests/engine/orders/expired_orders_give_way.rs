use tidewater_engine::limits::EXPIRED_PER_BLOCK;
use tidewater_types::TimeInForce::*;
use tidewater_types::orders::{Expiring, Placement};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, order, post_only, restored};

#[test]
fn orders_that_have_expired_keep_nobody_from_the_live_ones_or_from_resting() {
    for time_in_force in [ImmediateOrCancel, FillOrKill, GoodTillCancelled, PostOnly] {
        let mut venue = Venue::new();
        let [ann, bob, cat] = [(); 3].map(|()| venue.open(10_000_000 * DOLLAR));
        venue.seal();
        let placement =
            Placement { order: post_only(ann.1, Side::Sell, 1, 10_010), after: None, deadline: None };
        for _ in 0..2 * EXPIRED_PER_BLOCK + 1 {
            venue.send(ann.0, Expiring { placement, label: None, expires: venue.now }.into());
        }
        venue.run(bob.0, Action::Place(post_only(bob.1, Side::Sell, 10, 10_030)));
        venue.wait(10);
        let (cents, filled) = if time_in_force == PostOnly { (10_020, 0) } else { (10_030, 1) };
        assert_eq!(
            venue.run(cat.0, Action::Place(Order { time_in_force, ..order(cat.1, Side::Buy, 1, cents) })),
            Effect::Placed { market: A, filled: Size(filled), resting: Size(1 - filled) }
        );
        let mut replica = restored(&venue.engine.snapshot());
        for _ in 0..2 {
            assert!(
                replica.seal(Venue::SEAL, &mut |_, _| {}) == venue.engine.seal(Venue::SEAL, &mut |_, _| {})
            );
        }
        assert_eq!(venue.engine.resting_orders(), 2 - filled as usize);
    }
}

/// Bob's orders use up two blocks' time. Ann's hold all of her margin, and all of her position's room for reduce-only orders.
fn behind_others() -> (Venue, (SenderId, AccountId)) {
    let mut venue = Venue::new();
    let [ann, bob] = [1_001, 10_000_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    venue.trade(A, ann, bob, 10);
    let exit = Order { reduce_only: true, ..post_only(ann.1, Side::Sell, 10, 10_100) };
    let others =
        std::iter::repeat_n((bob.0, post_only(bob.1, Side::Buy, 1, 9_000), 0), 3 * EXPIRED_PER_BLOCK);
    for (sender, order, ms) in
        others.chain([(ann.0, exit, 1), (ann.0, post_only(ann.1, Side::Buy, 90, 9_000), 1)])
    {
        let placement = Placement { order, after: None, deadline: None };
        venue.send(sender, Expiring { placement, label: None, expires: venue.now + ms }.into());
    }
    for _ in 0..32 {
        venue.send(ann.0, stops::Stop { expires: Some(venue.now + 1), ..stop(ann.1) }.into());
    }
    venue.wait(10);
    venue.seal();
    (venue, ann)
}

fn stop(account: AccountId) -> stops::Stop {
    stops::Stop::new(order(account, Side::Buy, 1, 10_500), stops::Trigger::stop(Price(10_500)))
}

#[test]
fn nor_can_one_be_replaced() {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(10_000_000 * DOLLAR);
    venue.seal();
    let placement = Placement { order: post_only(account, Side::Buy, 1, 9_000), after: None, deadline: None };
    let expiring = Action::from(Expiring { placement, label: None, expires: venue.now });
    let old = (0..=EXPIRED_PER_BLOCK).map(|_| venue.send(owner, expiring.clone())).max().unwrap();
    venue.wait(10);
    venue.seal();
    let effect = venue.run(owner, Action::Replace { old, order: placement.order });
    assert_eq!(effect, Effect::Rejected(Rejection::OrderGone));
}

#[test]
fn nor_do_they_hold_their_account_s_margin_or_position() {
    let (venue, ann) = behind_others();
    let view = venue.account(ann);
    assert_eq!((view.initial_margin, view.open_orders), (Money(100 * DOLLAR), 0));
    let listed = venue.engine.query(ann.0, &query::Query::Stops { account: ann.1, after: None });
    assert!(matches!(listed, Some(query::Answer::Stops { stops, .. }) if stops.is_empty()));
    let rests = |lots| Effect::Placed { market: A, filled: Size(0), resting: Size(lots) };
    let choice = margin::LeverageChoice { account: ann.1, market: A, leverage: Some(1), isolated: false };
    for (action, effect) in [
        (Action::Place(post_only(ann.1, Side::Buy, 90, 9_100)), rests(90)),
        (Action::Place(Order { reduce_only: true, ..post_only(ann.1, Side::Sell, 10, 10_200) }), rests(10)),
        (Action::Withdraw { account: ann.1, amount: Money(900 * DOLLAR) }, Effect::Done),
        (choice.into(), Effect::Done),
        (stop(ann.1).into(), Effect::Done),
    ] {
        assert_eq!(behind_others().0.run(ann.0, action), effect);
    }
}

#[test]
fn nor_can_an_owner_replace_its_agent_s() {
    let mut venue = Venue::new();
    let ((owner, account), agent) = (venue.open(10_000_000 * DOLLAR), venue.onboard());
    venue.seal();
    venue.run(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    let placement = Placement { order: post_only(account, Side::Buy, 1, 9_000), after: None, deadline: None };
    let expiring = Action::from(Expiring { placement, label: None, expires: venue.now });
    let old = (0..=EXPIRED_PER_BLOCK).map(|_| venue.send(agent, expiring.clone())).max().unwrap();
    venue.wait(10);
    venue.seal();
    let effect = venue.run(owner, Action::Replace { old, order: placement.order });
    assert_eq!(effect, Effect::Rejected(Rejection::OrderGone));
}
