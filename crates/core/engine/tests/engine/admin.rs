//! The operator's dealings with customers. Each block is followed by a restore, so nothing may rest on what is
//! not in a snapshot.

use tidewater_types::Rejection::*;
use tidewater_types::action::Operation;
use tidewater_types::admin::{Admin, AdminAnswer, AdminQuery, LoggedOut};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::*;

use crate::venue::{DOLLAR, Venue, assert_conserved, audit, order, public_key, restored};

const OPERATOR: SenderId = SenderId::OPERATOR;

fn admin(admin: Admin) -> Action {
    Action::Operate(Box::new(Operation::Admin(admin)))
}

pub fn run_entry(venue: &mut Venue, entry: Entry) -> Effect {
    let sender = entry.sender;
    let key = venue.commit(entry);
    venue.seal();
    venue.engine = restored(&venue.engine.snapshot());
    venue.wait(1);
    venue.effect(sender, key)
}

pub fn run(venue: &mut Venue, sender: SenderId, action: Action) -> Effect {
    let entry = venue.entry(sender, action);
    run_entry(venue, entry)
}

fn ask(venue: &Venue, query: AdminQuery) -> AdminAnswer {
    match venue.engine.query(SenderId::READER, &Query::Admin(query)) {
        Some(Answer::Admin(answer)) => answer,
        answer => panic!("{answer:?}"),
    }
}

fn with_customer() -> (Venue, SenderId, AccountId) {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(1_000 * DOLLAR);
    venue.seal();
    (venue, owner, account)
}

fn bid(account: AccountId) -> Action {
    Action::Place(order(account, Side::Buy, 1, 9_900))
}

fn credit(account: AccountId, dollars: i128, reference: &str) -> Action {
    admin(Admin::Credit { account, amount: Money(dollars * DOLLAR), reference: reference.into() })
}

#[test]
fn a_replaced_key_never_works_again_and_its_sender_keeps_everything() {
    let (mut venue, owner, account) = with_customer();
    for (sender, new) in [(OPERATOR, 100), (SenderId::ORACLE, 101), (owner, 102)] {
        let (old, new) = (public_key(sender.0), public_key(new));
        venue.send(OPERATOR, admin(Admin::ReplaceKey { sender, public_key: new }));
        assert!(venue.engine.take_logouts().iter().map(|it| it.whose).eq([LoggedOut::Key(old)]));
        let onboard = |public_key| Action::Operate(Box::new(Operation::Onboard { public_key, weight: 1 }));
        for key in [old, new] {
            let mint = Action::MintAgent { public_key: key, proof: Box::new([0; 64]) };
            assert_eq!(run(&mut venue, owner, mint), Effect::Rejected(AlreadyExists));
            assert_eq!(run(&mut venue, OPERATOR, onboard(key)), Effect::Rejected(AlreadyExists));
        }
        let back = admin(Admin::ReplaceKey { sender, public_key: old });
        assert_eq!(run(&mut venue, OPERATOR, back), Effect::Rejected(AlreadyExists));
        assert!(venue.engine.identify(&old).is_none());
        assert_eq!(venue.engine.identify(&new).unwrap().sender, sender);
    }
    let AdminAnswer::Sender(view) = ask(&venue, AdminQuery::KeyOwner { public_key: public_key(owner.0) })
    else {
        panic!()
    };
    assert_eq!(
        (view.identity.sender, view.public_key, view.accounts),
        (owner, public_key(102), vec![account])
    );

    let theft = admin(Admin::ReplaceKey { sender: owner, public_key: public_key(103) });
    assert_eq!(run(&mut venue, owner, theft), Effect::Rejected(NotAuthorised));
}

#[test]
fn a_message_in_flight_under_the_operators_old_key_cannot_take_the_role_back() {
    let mut venue = Venue::new();
    let replace = |number| admin(Admin::ReplaceKey { sender: OPERATOR, public_key: public_key(number) });
    assert_eq!(run(&mut venue, OPERATOR, replace(100)), Effect::Done);
    let replaced_at = venue.now;
    venue.wait(1_000);
    assert_eq!(run(&mut venue, OPERATOR, replace(101)), Effect::Rejected(Superseded));
    venue.wait(5_000);
    assert_eq!(run(&mut venue, OPERATOR, replace(102)), Effect::Done);

    let AdminAnswer::Activity(blocks) = ask(&venue, AdminQuery::Activity { since: replaced_at - 1 }) else {
        panic!()
    };
    let keys: Vec<_> = blocks.iter().map(|block| block.public_key).collect();
    assert_eq!(keys, [0, 0, 100, 100].map(public_key), "the listing, and then the three above");
}

#[test]
fn the_reader_reads_everything_and_changes_nothing() {
    let (mut venue, owner, account) = with_customer();
    run(
        &mut venue,
        OPERATOR,
        admin(Admin::ReplaceKey { sender: SenderId::READER, public_key: public_key(100) }),
    );
    let reader = venue.engine.identify(&public_key(100)).unwrap().sender;
    let payment = Query::Admin(AdminQuery::Sender { sender: owner });
    for query in [Query::Audit, Query::Account { account }, payment.clone()] {
        assert_eq!(venue.engine.query(reader, &query), venue.engine.query(OPERATOR, &query));
    }
    assert_eq!(venue.engine.query(owner, &payment), Some(Answer::Error(QueryError::Forbidden)));
    let cancel_all = Action::CancelAll { account: Some(account), market: None, agent: None };
    for action in [credit(account, 1, "a"), bid(account), cancel_all, Action::DeadMan { at: Some(1) }] {
        assert_eq!(run(&mut venue, reader, action), Effect::Rejected(UnknownSender));
    }
}

#[test]
fn a_frozen_account_loses_its_orders_and_can_neither_trade_nor_withdraw() {
    let (mut venue, owner, account) = with_customer();
    let freeze = |frozen| admin(Admin::Freeze { account, frozen });
    let early_thaw = venue.entry(OPERATOR, freeze(false));
    run(&mut venue, owner, bid(account));
    // Its authority is cached now, and its last order is in the open block.
    let last = venue.send(owner, bid(account));
    assert_eq!(run(&mut venue, OPERATOR, freeze(true)), Effect::Swept { orders: 1 });
    assert_eq!(venue.effect(owner, last), Effect::Rejected(Frozen));
    assert_eq!(run_entry(&mut venue, early_thaw), Effect::Rejected(Superseded));

    let withdraw = Action::Withdraw { account, amount: Money(1) };
    let grant = Action::Grant { account, agent: venue.onboard(), markets: vec![], expires: None };
    let actions = [bid(account), withdraw, grant];
    for action in actions.clone() {
        assert_eq!(run(&mut venue, owner, action), Effect::Rejected(Frozen));
    }
    run(&mut venue, OPERATOR, freeze(false));
    for action in actions {
        assert!(!matches!(run(&mut venue, owner, action), Effect::Rejected(_)));
    }
}

#[test]
fn a_retired_key_loses_its_orders_its_grants_and_its_login() {
    let (mut venue, owner, account) = with_customer();
    let (stranger, agent) = (venue.onboard(), venue.mint(owner));
    venue.seal();
    let grant = Action::Grant { account, agent, markets: vec![], expires: None };
    run(&mut venue, owner, grant.clone());
    run(&mut venue, agent, bid(account));
    for (sender, agent) in [(stranger, agent), (agent, owner), (OPERATOR, owner)] {
        assert_eq!(run(&mut venue, sender, Action::RetireKey { agent }), Effect::Rejected(NotAuthorised));
    }
    let last = venue.send(agent, bid(account));
    assert_eq!(run(&mut venue, owner, Action::RetireKey { agent }), Effect::Swept { orders: 1 });
    assert_eq!(venue.effect(agent, last), Effect::Rejected(NotAuthorised));
    assert_eq!(venue.engine.identify(&public_key(agent.0)), None);
    run(&mut venue, owner, grant);
    assert_eq!(run(&mut venue, agent, bid(account)), Effect::Rejected(NotAuthorised));
}

#[test]
fn a_reference_is_credited_once_and_reversed_once() {
    let (mut venue, owner, account) = with_customer();
    let reverse = |reference: &str| admin(Admin::Reverse { reference: reference.into() });
    assert_eq!(
        run(&mut venue, OPERATOR, credit(AccountId(9), 5, "wire 1")),
        Effect::Rejected(UnknownAccount)
    );
    assert_eq!(run(&mut venue, OPERATOR, credit(account, 5_000, "wire 1")), Effect::Done);
    venue.wait(365 * 86_400_000);
    assert_eq!(run(&mut venue, OPERATOR, credit(account, 5, "wire 1")), Effect::Rejected(ReferenceTaken));
    assert_eq!(run(&mut venue, OPERATOR, reverse("wire 2")), Effect::Rejected(UnknownReference));

    run(&mut venue, owner, Action::Withdraw { account, amount: Money(1_001 * DOLLAR) });
    assert_eq!(run(&mut venue, OPERATOR, reverse("wire 1")), Effect::Rejected(Margin));
    run(&mut venue, OPERATOR, credit(account, 3, "wire 2"));
    run(&mut venue, OPERATOR, admin(Admin::Freeze { account, frozen: true }));
    assert_eq!(run(&mut venue, OPERATOR, reverse("wire 1")), Effect::Done);
    for (again, cause) in [(reverse("wire 1"), ReferenceUsed), (credit(account, 5, "wire 1"), ReferenceTaken)]
    {
        assert_eq!(run(&mut venue, OPERATOR, again), Effect::Rejected(cause));
    }
    assert_conserved(&venue.engine, 2 * DOLLAR);
}

#[test]
fn an_enrolment_does_all_or_nothing() {
    let mut venue = Venue::new();
    let enrol = |number, deposit, reference: &str| {
        let (public_key, deposit) = (public_key(number), Money(deposit));
        admin(Admin::Enrol { public_key, weight: 1, deposit, reference: reference.into() })
    };
    assert_eq!(run(&mut venue, OPERATOR, enrol(7, -1, "a")), Effect::Rejected(OutOfRange));
    assert_eq!(run(&mut venue, OPERATOR, enrol(7, 5, "a")), Effect::Opened { account: AccountId(0) });
    assert_eq!(run(&mut venue, OPERATOR, enrol(7, 5, "b")), Effect::Rejected(AlreadyExists));
    assert_eq!(run(&mut venue, OPERATOR, enrol(8, 5, "a")), Effect::Rejected(ReferenceTaken));
    assert_eq!(venue.engine.identify(&public_key(8)), None);
    assert_conserved(&venue.engine, 5);
}

#[test]
fn fees_can_be_paid_out_or_into_the_fund_but_not_overdrawn() {
    let (mut venue, maker, account) = with_customer();
    let (taker, other) = venue.open(1_000 * DOLLAR);
    run(&mut venue, maker, bid(account));
    run(&mut venue, taker, Action::Place(order(other, Side::Sell, 1, 9_900)));
    let before = audit(&venue.engine);
    let pay = |amount, to_insurance, reference: &str| {
        admin(Admin::PayFees { amount: Money(amount), to_insurance, reference: reference.into() })
    };
    assert_eq!(run(&mut venue, OPERATOR, pay(before.fees.0 + 1, false, "a")), Effect::Rejected(OutOfRange));
    assert_eq!(run(&mut venue, OPERATOR, pay(10, false, "a")), Effect::Done);
    assert_eq!(run(&mut venue, OPERATOR, pay(10, false, "a")), Effect::Rejected(ReferenceUsed));
    assert_eq!(run(&mut venue, OPERATOR, pay(7, true, "b")), Effect::Done);
    let after = audit(&venue.engine);
    assert_eq!((after.fees.0, after.insurance.0), (before.fees.0 - 17, before.insurance.0 + 7));
    assert_conserved(&venue.engine, venue.deposits - 10);
}

#[test]
fn the_insurance_fund_is_credited_once_for_each_reference() {
    let (mut venue, ..) = with_customer();
    let before = audit(&venue.engine).insurance.0;
    let fund = |amount| admin(Admin::FundInsurance { amount: Money(amount), reference: "a".into() });
    assert_eq!(run(&mut venue, OPERATOR, fund(-1)), Effect::Rejected(OutOfRange));
    assert_eq!(run(&mut venue, OPERATOR, fund(10)), Effect::Done);
    assert_eq!(run(&mut venue, OPERATOR, fund(10)), Effect::Rejected(ReferenceUsed));
    assert_eq!(audit(&venue.engine).insurance.0, before + 10);
    assert_conserved(&venue.engine, venue.deposits + 10);
}
