//! A key that was replaced or retired, and a link's agent that was replaced, have no power, whatever gateways pass on.

use tidewater_types::action::Operation;
use tidewater_types::admin::{Admin, AdminQuery, LoggedOut, Logout};
use tidewater_types::batch::Routed;
use tidewater_types::link::Signer;
use tidewater_types::login::{Generation, LinkTerms, Signatory};
use tidewater_types::orders::Placement;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::seal::Seal;
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

use crate::admin::run;
use crate::links::add_link;
use crate::venue::{DOLLAR, Venue, order, public_key, restored};

const VOID: Effect = Effect::Rejected(Rejection::NotAuthorised);

fn admin(admin: Admin) -> Action {
    Action::Operate(Box::new(Operation::Admin(admin)))
}

fn commit(venue: &mut Venue, sender: SenderId, signatory: Signatory, action: Action) -> Key {
    let entry = venue.entry(sender, action);
    let key = entry.key;
    let routed = Routed::new(GatewayId(0), Stamp::at(venue.now), entry);
    venue.engine.apply(&[Routed { signatory: signatory.unless_default(), ..routed }], &mut |_, _| {});
    key
}

fn run_by(venue: &mut Venue, sender: SenderId, signatory: Signatory, action: Action) -> Effect {
    venue.seal();
    venue.engine = restored(&venue.engine.snapshot());
    let key = commit(venue, sender, signatory, action);
    venue.seal();
    venue.effect(sender, key)
}

fn key_number(generation: u32) -> Signatory {
    Signatory { generation: Generation(generation), ..Signatory::default() }
}

#[test]
fn only_a_senders_newest_key_moves_money_or_prices() {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(1_000 * DOLLAR);
    venue.seal();
    let amount = Money(DOLLAR);
    for (sender, action) in [
        (owner, Action::Withdraw { account, amount }),
        (SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(10_000))])),
        (SenderId::OPERATOR, Action::Operate(Box::new(Operation::Deposit { account, amount }))),
    ] {
        for newest in 1..=2 {
            venue.wait(6_000);
            let public_key = public_key(100 * newest + sender.0);
            assert_eq!(
                run(&mut venue, SenderId::OPERATOR, admin(Admin::ReplaceKey { sender, public_key })),
                Effect::Done
            );
            assert_eq!(venue.engine.login(&public_key).unwrap().generation, Generation(newest));
            for generation in 0..=newest {
                let expected = if generation == newest { Effect::Done } else { VOID };
                assert_eq!(run_by(&mut venue, sender, key_number(generation), action.clone()), expected);
            }
        }
    }
}

#[test]
fn a_replaced_key_cancels_nothing_and_what_it_left_waiting_does_not_run() {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(1_000 * DOLLAR);
    venue.seal();
    let bid = Order { time_in_force: TimeInForce::GoodTillCancelled, ..order(account, Side::Buy, 1, 9_900) };
    let resting = venue.send(owner, Action::Place(bid));
    venue.seal();
    let waiting = [Action::Place(bid), Action::Withdraw { account, amount: Money(DOLLAR) }]
        .map(|it| venue.send(owner, it));
    venue.send(SenderId::OPERATOR, admin(Admin::ReplaceKey { sender: owner, public_key: public_key(100) }));
    let later = commit(&mut venue, owner, key_number(1), Action::Withdraw { account, amount: Money(DOLLAR) });
    venue.seal();
    assert_eq!(waiting.map(|key| venue.effect(owner, key)), [VOID; 2]);
    assert_eq!(venue.effect(owner, later), Effect::Done);
    assert_eq!(run_by(&mut venue, owner, key_number(0), Action::Cancel { order: resting }), VOID);
    assert_eq!(venue.engine.resting_orders(), 1);
}

#[test]
fn a_retired_key_and_the_readers_old_key_have_ended() {
    let mut venue = Venue::new();
    let (owner, _) = venue.open(DOLLAR);
    let agent = venue.mint(owner);
    venue.seal();
    let arm = Action::DeadMan { at: Some(venue.now + 60_000) };
    assert_eq!(run_by(&mut venue, agent, key_number(0), arm.clone()), Effect::Done);
    run(&mut venue, owner, Action::RetireKey { agent });
    assert_eq!(run_by(&mut venue, agent, key_number(0), arm), VOID);

    for number in [100, 101] {
        let replace = Admin::ReplaceKey { sender: SenderId::READER, public_key: public_key(number) };
        run(&mut venue, SenderId::OPERATOR, admin(replace));
    }
    assert_eq!([1, 2].map(|it| venue.engine.has_ended(SenderId::READER, Generation(it))), [true, false]);
}

#[test]
fn a_links_agent_trades_until_it_is_replaced_or_expires() {
    let mut venue = Venue::new();
    let (link, account) = add_link(&mut venue);
    let trades = |venue: &mut Venue, agent: Option<u8>| {
        let signatory = Signatory {
            link: LinkTerms { agent: agent.map(|it| [it; 20]), expires: None },
            ..Signatory::default()
        };
        run_by(venue, link, signatory, Action::Place(order(account, Side::Buy, 1, 9_900))) != VOID
    };
    for agent in [1, 2] {
        let signer = Signer { name: None, address: [agent; 20], expires: Some(venue.now + 1_000) };
        run(&mut venue, link, Action::SetSigner(Box::new(signer)));
        assert_eq!([1, 2].map(|it| trades(&mut venue, Some(it))), [agent == 1, agent == 2]);
    }
    venue.wait(1_000);
    assert_eq!([Some(2), None].map(|it| trades(&mut venue, it)), [false, true]);
}

fn until(expires: UnixMillis) -> Signatory {
    Signatory { link: LinkTerms { agent: None, expires: Some(expires) }, ..Signatory::default() }
}

#[test]
fn a_links_message_that_has_expired_does_nothing() {
    let mut venue = Venue::new();
    let (link, account) = add_link(&mut venue);
    let (bid, label) = (order(account, Side::Buy, 1, 9_900), "mine".parse().unwrap());
    let old = venue.send(link, Placement { order: bid, after: None, deadline: None }.labelled(Some(label)));
    venue.wait(100);
    for action in [
        Action::Cancel { order: old },
        Action::CancelLabelled(Box::new(label)),
        Action::Replace { old, order: bid },
        Action::DeadMan { at: Some(venue.now + 1) },
    ] {
        let passed = until(venue.now - 50);
        assert_eq!(run_by(&mut venue, link, passed, action), Effect::Rejected(Rejection::Late));
        assert_eq!(venue.engine.resting_orders(), 1);
    }
    let in_time = until(venue.now + 1_000);
    run_by(&mut venue, link, in_time, Action::Cancel { order: old });
    assert_eq!(venue.engine.resting_orders(), 0);
}

#[test]
fn a_links_order_expires_while_it_waits_for_a_seal() {
    for (lifetime_ms, resting) in [(100, 0), (1_000, 1)] {
        let mut venue = Venue::new();
        let (link, account) = add_link(&mut venue);
        let bid =
            Order { time_in_force: TimeInForce::GoodTillCancelled, ..order(account, Side::Buy, 1, 9_900) };
        let (key, signatory) =
            (Key::new(venue.now, 1 << 63), until(venue.now + lifetime_ms).unless_default());
        let routed = Routed::new(
            GatewayId(0),
            Stamp::at(venue.now),
            Entry { sender: link, key, action: Action::Place(bid) },
        );
        venue.engine.apply(&[Routed { signatory, ..routed }], &mut |_, _| {});
        venue.seal_on(Seal { complete: venue.now - 1, ..Seal::default() });
        assert!(matches!(venue.engine.fate(link, key), Fate::Committed { .. }));
        venue.engine = restored(&venue.engine.snapshot());
        venue.wait(500);
        venue.seal();
        assert_eq!(venue.engine.resting_orders(), resting);
        assert_eq!(venue.effect(link, key) == Effect::Rejected(Rejection::Late), resting == 0);
    }
}

#[test]
fn a_disconnection_stays_on_record_for_gateways_that_missed_it() {
    let mut venue = Venue::new();
    let (owner, _) = venue.open(DOLLAR);
    let holder = HolderId(owner.0);
    for number in 0..2 {
        let logout = Logout { number, whose: LoggedOut::Holder(holder) };
        venue.send(SenderId::OPERATOR, admin(Admin::Disconnect { holder }));
        assert_eq!(venue.engine.take_logouts(), [logout]);
        venue.seal();
        venue.engine = restored(&venue.engine.snapshot());
        assert_eq!(venue.engine.login(&public_key(owner.0)).unwrap().next_logout, number + 1);
        assert_eq!(venue.engine.logouts_from(number), [logout]);
        assert_eq!(venue.engine.take_logouts(), []);
    }
}

#[test]
fn a_replaced_key_of_the_operators_leaves_no_block_in_doubt() {
    let mut venue = Venue::new();
    let replace = Admin::ReplaceKey { sender: SenderId::OPERATOR, public_key: public_key(100) };
    assert_eq!(run(&mut venue, SenderId::OPERATOR, admin(replace)), Effect::Done);
    venue.seal();
    let answer = venue.engine.query(SenderId::READER, &Query::Admin(AdminQuery::OldKeysUntil));
    assert_eq!(answer, Some(Answer::Error(QueryError::NotFound)));
}
