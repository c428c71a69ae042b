//! The cancel of a chain ends all of it, and is answered as what its caller asked for.

use tidewater_engine::limits::MAX_AGENTS_SEARCHED;
use tidewater_types::block::OrderRef;
use tidewater_types::chain_cancel::DIVIDER;
use tidewater_types::seal::Rules;
use tidewater_types::*;

use crate::cancels::{REMOVED, ask, bid, with_agents};
use crate::venue::{open_orders, restored};

const STOPPED_EARLY: Effect = Effect::Cancelled { market: None, size: Size(0) };

fn resolved(orders: Vec<OrderRef>) -> Action {
    let mut action = Action::CancelMany { orders };
    action.resolve_chains(Rules::V7);
    action
}

fn plain(sender: SenderId, root: Key, link: Key) -> Action {
    resolved(vec![
        OrderRef { sender, key: root },
        OrderRef { key: link, ..DIVIDER },
        OrderRef { sender, key: link },
    ])
}

#[test]
fn a_link_on_its_way_is_stopped_and_its_root_goes_whoever_sent_that() {
    for is_agents in [false, true] {
        let (mut venue, owner, account, agents) = with_agents(2);
        let root = venue.send(if is_agents { agents[1] } else { owner }, bid(account));
        let link = venue.entry(owner, bid(account));
        assert_eq!(ask(&mut venue, owner, plain(owner, root, link.key)), STOPPED_EARLY);
        assert_eq!(open_orders(&venue, account), []);
        venue.seal();
        venue.engine = restored(&venue.engine.snapshot());
        let link = venue.commit(link);
        assert_eq!(venue.effect(owner, link), Effect::Rejected(Rejection::CancelledFirst));
    }
}

#[test]
fn a_link_that_rests_is_told_of_with_its_size_and_is_then_gone() {
    for is_agents in [false, true] {
        let (mut venue, owner, account, agents) = with_agents(1);
        let sender = if is_agents { agents[0] } else { owner };
        let root = venue.send(sender, bid(account));
        let link = venue.send(sender, Action::Replace { old: root, order: *bid(account).order().unwrap() });
        for expected in [REMOVED, Effect::Rejected(Rejection::OrderGone)] {
            assert_eq!(ask(&mut venue, owner, plain(sender, root, link)), expected);
            assert_eq!(open_orders(&venue, account), []);
        }
    }
}

#[test]
fn a_cancel_many_ends_an_agents_root_and_counts_it() {
    let (mut venue, owner, account, agents) = with_agents(1);
    let (root, other) = (venue.send(agents[0], bid(account)), venue.send(owner, bid(account)));
    let [root, link, other] =
        [root, venue.entry(owner, bid(account)).key, other].map(|key| OrderRef { sender: owner, key });
    assert_eq!(
        ask(&mut venue, owner, resolved(vec![root, DIVIDER, link, other])),
        Effect::Swept { orders: 2 }
    );
    assert_eq!(open_orders(&venue, account), []);
}

#[test]
fn a_supervisors_own_chain_is_not_ambiguous() {
    let (mut venue, owner, account, agents) = with_agents(1);
    let (supervisor, own) = venue.open(1 << 60);
    venue.run(
        owner,
        Action::GrantSupervisor(later::Delimited(orders::Supervisor { account, agent: supervisor })),
    );
    let (root, others) = (venue.send(supervisor, bid(own)), venue.send(agents[0], bid(account)));
    let link = venue.entry(supervisor, bid(own)).key;
    assert_eq!(ask(&mut venue, supervisor, plain(supervisor, root, link)), STOPPED_EARLY);
    assert_eq!(ask(&mut venue, supervisor, plain(agents[0], root, others)), REMOVED);
}

#[test]
fn a_root_that_may_rest_beyond_the_search_is_ambiguous() {
    let (mut venue, owner, account, agents) = with_agents(MAX_AGENTS_SEARCHED + 1);
    let root = venue.send(agents[MAX_AGENTS_SEARCHED], bid(account));
    let link = venue.entry(owner, bid(account)).key;
    assert_eq!(ask(&mut venue, owner, plain(owner, root, link)), Effect::Rejected(Rejection::Ambiguous));
}

#[test]
fn a_stranger_ends_no_order_of_a_chain() {
    let (mut venue, owner, account, _) = with_agents(0);
    let (stranger, root, link) =
        (venue.open(1).0, venue.send(owner, bid(account)), venue.entry(owner, bid(account)));
    for sender in [owner, stranger] {
        ask(&mut venue, stranger, plain(sender, root, link.key));
    }
    venue.commit(link);
    assert_eq!(open_orders(&venue, account).len(), 2);
}

#[test]
fn it_has_the_fingerprint_of_what_was_asked_for_and_waits_for_rules_7() {
    let [root, link] = [1, 2].map(|it| OrderRef { sender: SenderId(5), key: Key::new(it, 0) });
    let cancel = Action::Cancel { order: link.key };
    assert_eq!(plain(link.sender, root.key, link.key).fingerprint(), cancel.fingerprint());
    let many = resolved(vec![root, DIVIDER, link]);
    assert_eq!(many.fingerprint(), Action::CancelMany { orders: vec![link] }.fingerprint());
    assert!(!many.is_known_under(Rules::V6));
    let sent = Action::CancelMany { orders: vec![root, DIVIDER, link] };
    let mut early = sent.clone();
    early.resolve_chains(Rules::V6);
    assert_eq!(early, sent);
}
