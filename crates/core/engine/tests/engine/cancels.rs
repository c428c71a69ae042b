//! No cancel is told something false, and no holder's orders shut another out.

use tidewater_engine::limits::{MAX_AGENTS_SEARCHED, MAX_OPEN_ORDERS, MAX_ORDERS, has_room_for_order};
use tidewater_types::block::OrderRef;
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;

use crate::venue::{Venue, open_orders, order, post_only, restored};

pub const REMOVED: Effect = Effect::Cancelled { market: Some(MarketId(0)), size: Size(1) };

pub fn with_agents(count: usize) -> (Venue, SenderId, AccountId, Vec<SenderId>) {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(1 << 60);
    let agents: Vec<_> = (0..count).map(|_| venue.onboard()).collect();
    for &agent in &agents {
        venue.send(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    }
    venue.seal();
    (venue, owner, account, agents)
}

pub fn bid(account: AccountId) -> Action {
    Action::Place(post_only(account, Side::Buy, 1, 9900))
}

pub fn ask(venue: &mut Venue, sender: SenderId, action: Action) -> Effect {
    let key = venue.send(sender, action);
    venue.effect(sender, key)
}

#[test]
fn an_owners_cancel_ends_its_agents_order_whether_that_rests_or_is_on_its_way() {
    let (mut venue, owner, account, agents) = with_agents(2);
    let resting = venue.send(agents[0], bid(account));
    // Nor does an agent save its order by giving it the key of another's.
    venue.commit(Entry { sender: agents[1], key: resting, action: bid(account) });
    assert_eq!(ask(&mut venue, owner, Action::Cancel { order: resting }), REMOVED);
    assert_eq!(
        ask(&mut venue, owner, Action::Cancel { order: resting }),
        Effect::Rejected(Rejection::OrderGone)
    );

    let late = venue.entry(agents[1], bid(account));
    let early = Effect::Cancelled { market: None, size: Size(0) };
    assert_eq!(ask(&mut venue, owner, Action::Cancel { order: late.key }), early);
    venue.seal();
    venue.engine = restored(&venue.engine.snapshot());
    let late = venue.commit(late);
    assert_eq!(venue.effect(agents[1], late), Effect::Rejected(Rejection::CancelledFirst));
    assert_eq!(open_orders(&venue, account), []);
}

#[test]
fn an_owners_cancel_stops_an_order_that_comes_after_its_first_grant() {
    let (mut venue, owner, account, _) = with_agents(0);
    let agent = venue.onboard();
    let late = venue.entry(agent, bid(account));
    let early = Effect::Cancelled { market: None, size: Size(0) };
    assert_eq!(ask(&mut venue, owner, Action::Cancel { order: late.key }), early);
    venue.send(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    venue.seal();
    let late = venue.commit(late);
    assert_eq!(venue.effect(agent, late), Effect::Rejected(Rejection::CancelledFirst));
}

#[test]
fn only_an_orders_sender_its_owner_and_the_operator_can_cancel_it() {
    let (mut venue, owner, account, agents) = with_agents(2);
    let stranger = venue.open(1).0;
    for (sender, orders) in [(agents[1], 0), (stranger, 0), (owner, 1), (SenderId::OPERATOR, 1)] {
        let name = OrderRef { sender: agents[0], key: venue.send(agents[0], bid(account)) };
        assert_eq!(
            ask(&mut venue, sender, Action::CancelMany { orders: vec![name] }),
            Effect::Swept { orders }
        );
    }
    let all = Action::CancelAll { account: Some(account), market: None, agent: None };
    assert_eq!(ask(&mut venue, SenderId::OPERATOR, all), Effect::Swept { orders: 2 });
}

#[test]
fn an_owner_of_too_many_agents_is_asked_to_name_the_sender() {
    let (mut venue, owner, account, agents) = with_agents(MAX_AGENTS_SEARCHED + 1);
    let sender = agents[MAX_AGENTS_SEARCHED];
    let key = venue.send(sender, bid(account));
    assert_eq!(ask(&mut venue, owner, Action::Cancel { order: key }), Effect::Rejected(Rejection::Ambiguous));
    let named = Action::CancelMany { orders: vec![OrderRef { sender, key }] };
    assert_eq!(ask(&mut venue, owner, named), Effect::Swept { orders: 1 });
}

#[test]
fn the_operator_is_asked_to_name_the_sender_and_is_never_told_that_a_resting_order_is_cancelled() {
    let (mut venue, owner, account, agents) = with_agents(1);
    for sender in [owner, agents[0]] {
        let key = venue.send(sender, bid(account));
        let told = ask(&mut venue, SenderId::OPERATOR, Action::Cancel { order: key });
        assert_eq!(told, Effect::Rejected(Rejection::Ambiguous));
        let named = Action::CancelMany { orders: vec![OrderRef { sender, key }] };
        assert_eq!(ask(&mut venue, SenderId::OPERATOR, named), Effect::Swept { orders: 1 });
    }
}

#[test]
fn a_cancel_all_removes_an_order_from_a_fast_clock() {
    for is_owners in [true, false] {
        let (mut venue, owner, account, agents) = with_agents(1);
        venue.commit(Entry { sender: agents[0], key: Key::new(venue.now + 900, 0), action: bid(account) });
        let all = Action::CancelAll { account: Some(account), market: None, agent: None };
        assert_eq!(
            ask(&mut venue, if is_owners { owner } else { agents[0] }, all),
            Effect::Swept { orders: 1 }
        );
    }
}

/// Four links, in every order of arrival, with every set of them lost, and with or without seals between.
#[test]
fn at_most_one_order_of_a_chain_is_ever_live_and_a_whole_chain_leaves_its_last() {
    for kind in [order, post_only] {
        let (mut venue, sender, account, _) = with_agents(0);
        for case in 0..5usize.pow(4) * 8 {
            let (arrivals, seals) = ([0, 1, 2, 3].map(|step| case / 8 / 5usize.pow(step) % 5), case % 8);
            let order = kind(account, Side::Buy, 1, 9900);
            let mut links = vec![venue.entry(sender, Action::Place(order))];
            (0..3)
                .for_each(|n| links.push(venue.entry(sender, Action::Replace { old: links[n].key, order })));
            for (step, which) in arrivals.into_iter().enumerate() {
                links.get(which).into_iter().for_each(|link| _ = venue.commit(link.clone()));
                if step == 3 || seals >> step & 1 == 1 {
                    venue.seal();
                }
                assert!(venue.engine.resting_orders() <= 1, "{arrivals:?}, seals {seals:03b}");
            }
            if arrivals == [0, 1, 2, 3] {
                assert_eq!(open_orders(&venue, account)[0].order.key, links[3].key);
            }
            venue.send(sender, Action::CancelAll { account: None, market: None, agent: None });
        }
    }
}

#[test]
fn accounts_that_rest_all_they_can_leave_room_for_a_newcomer() {
    for hogs in [640, 5_000, 60_000] {
        let (mut all, accounts) = (0, 60_001);
        for _ in 0..hogs {
            let own =
                (0..MAX_OPEN_ORDERS).take_while(|&own| has_room_for_order(own, all + own as usize, accounts));
            all += own.count();
        }
        assert!((MAX_ORDERS / 2..MAX_ORDERS).contains(&all));
        assert!(has_room_for_order(150, all + 150, accounts), "{hogs} accounts have {all} orders");
    }
}

#[test]
fn the_deepest_view_of_a_book_has_every_level() {
    let (mut venue, owner, account, _) = with_agents(0);
    (0..70_000)
        .for_each(|n| _ = venue.send(owner, Action::Place(post_only(account, Side::Sell, 1, 10_000 + n))));
    let Some(Answer::Book(book)) =
        venue.engine.query(owner, &Query::Book { market: MarketId(0), depth: u16::MAX })
    else {
        panic!("no book")
    };
    assert_eq!(book.asks.len(), 70_000);
}
