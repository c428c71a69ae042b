//! A link's signers, and its labels as a guard against repeats. Each block is followed by a restore.

use tidewater_types::Rejection::*;
use tidewater_types::link::{LABEL_HOLD_MS, MAX_SIGNERS, Signer};
use tidewater_types::orders::{Placement, Predecessor};
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;

use crate::admin::{run, run_entry};
use crate::venue::{DOLLAR, Venue, order};

pub fn add_link(venue: &mut Venue) -> (SenderId, AccountId) {
    let (owner, account) = venue.open(10_000 * DOLLAR);
    venue.seal();
    let mint = Action::MintAgent { public_key: PublicKey::of_link(b"token"), proof: Box::new([0; 64]) };
    let Effect::Registered { sender: agent } = run(venue, owner, mint) else { panic!() };
    run(venue, owner, Action::Grant { account, agent, markets: vec![], expires: None });
    (agent, account)
}

fn labelled(order: Order, old: Option<Key>) -> Action {
    Placement { order, after: old.map(Predecessor::Replace), deadline: None }.labelled("mine".parse().ok())
}

fn is_placed(effect: Effect) -> bool {
    matches!(effect, Effect::Placed { .. })
}

#[test]
fn a_label_is_taken_while_its_order_is_queued_or_rests() {
    let mut venue = Venue::new();
    let (link, account) = add_link(&mut venue);
    let bid = order(account, Side::Buy, 1, 9_900);
    let first = venue.send(link, labelled(bid, None));
    for _ in 0..2 {
        assert_eq!(run(&mut venue, link, labelled(bid, None)), Effect::Rejected(AlreadyExists));
    }
    assert!(is_placed(run(&mut venue, link, labelled(bid, Some(first)))));
    let cancel = Action::CancelLabelled(Box::new("mine".parse().unwrap()));
    assert_eq!(run(&mut venue, link, cancel), Effect::Swept { orders: 1 });
    assert!(is_placed(run(&mut venue, link, labelled(bid, None))));
}

#[test]
fn a_label_that_has_traded_is_held_for_a_while() {
    for is_maker in [true, false] {
        let mut venue = Venue::new();
        let (bob, bobs) = venue.open(10_000 * DOLLAR);
        let (link, account) = add_link(&mut venue);
        let bid = labelled(order(account, Side::Buy, 1, 10_000), None);
        let mut both = [(bob, labelled(order(bobs, Side::Sell, 1, 10_000), None)), (link, bid.clone())];
        both.rotate_left(is_maker.into());
        for (sender, action) in both {
            assert!(is_placed(run(&mut venue, sender, action)));
        }
        // Bob is no link.
        assert!(is_placed(run(&mut venue, bob, labelled(order(bobs, Side::Sell, 1, 10_100), None))));

        venue.wait(LABEL_HOLD_MS - 1_000);
        assert_eq!(run(&mut venue, link, bid.clone()), Effect::Rejected(AlreadyExists));
        venue.wait(1_000);
        run(&mut venue, SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(10_000))]));
        assert!(is_placed(run(&mut venue, link, bid)));
    }
}

#[test]
fn the_newest_signer_of_each_name_stands() {
    let mut venue = Venue::new();
    let (link, _) = add_link(&mut venue);
    let signer = |name: usize, byte| Signer {
        name: name.to_string().parse().ok(),
        address: [byte; 20],
        expires: None,
    };
    let set = |signer| Action::SetSigner(Box::new(signer));
    let overtaken = venue.entry(link, set(signer(0, 1)));
    let ended = Signer { expires: Some(0), ..signer(0, 2) };
    assert_eq!(run(&mut venue, link, set(ended)), Effect::Done);
    for name in 1..MAX_SIGNERS {
        assert_eq!(run(&mut venue, link, set(signer(name, 3))), Effect::Done);
    }
    assert_eq!(run_entry(&mut venue, overtaken), Effect::Rejected(Superseded));
    assert_eq!(run(&mut venue, link, set(signer(99, 4))), Effect::Rejected(OutOfRange));
    venue.wait(key::KEY_LIFETIME_MS);
    assert_eq!(run(&mut venue, link, set(signer(99, 4))), Effect::Done);
    assert_eq!(run(&mut venue, link, set(signer(99, 5))), Effect::Done);

    let listed = (1..MAX_SIGNERS).map(|name| signer(name, 3)).chain([signer(99, 5)]).collect();
    assert_eq!(venue.engine.query(link, &Query::Signers), Some(Answer::Signers(listed)));
    assert_eq!(run(&mut venue, SenderId::ORACLE, set(ended)), Effect::Rejected(NotAuthorised));
}

#[test]
fn a_label_passes_along_a_chain_of_queued_replacements() {
    let mut venue = Venue::new();
    let (link, account) = add_link(&mut venue);
    let mut last = None;
    for cents in 9_900..9_904 {
        last = Some(venue.send(link, labelled(order(account, Side::Buy, 1, cents), last)));
    }
    venue.seal();
    assert!(is_placed(venue.effect(link, last.unwrap())));
}

#[test]
fn a_dead_order_holds_no_label() {
    let mut venue = Venue::new();
    let (link, account) = add_link(&mut venue);
    let bid = Order { time_in_force: TimeInForce::PostOnly, ..order(account, Side::Buy, 1, 100) };
    (0..300).for_each(|_| _ = venue.send(link, Action::Place(bid)));
    venue.send(link, labelled(bid, None));
    venue.send(link, Action::CancelAll { account: None, market: None, agent: None });
    assert!(is_placed(run(&mut venue, link, labelled(bid, None))));
}

#[test]
fn a_label_is_free_once_its_order_has_expired_however_many_others_have() {
    let mut venue = Venue::new();
    let (bob, bobs) = venue.open(1_000_000 * DOLLAR);
    let (link, account) = add_link(&mut venue);
    let others = std::iter::repeat_n((bob, bobs, None), 3 * tidewater_engine::limits::EXPIRED_PER_BLOCK);
    for (sender, account, label) in others.chain([(link, account, "mine".parse().ok())]) {
        let placement = Placement { order: order(account, Side::Buy, 1, 9_900), after: None, deadline: None };
        venue.send(sender, orders::Expiring { placement, label, expires: venue.now + 5 }.into());
    }
    venue.seal();
    venue.wait(10);
    venue.seal();
    assert!(is_placed(run(&mut venue, link, labelled(order(account, Side::Buy, 1, 9_900), None))));
}
