//! Named operator keys: roles, daily limits and approvals.

use tidewater_types::Rejection::*;
use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::block::Record;
use tidewater_types::later::Delimited;
use tidewater_types::operators::{OperatorKey, Proposal, Role};
use tidewater_types::risk::Control;
use tidewater_types::*;

use crate::venue::{Venue, assert_conserved, public_key, restored, spec};

const ROOT: SenderId = SenderId::OPERATOR;
const DAY: u64 = 86_400_000;
const ACCOUNT: AccountId = AccountId(0);
const ALL: [Role; 4] = [Role::Halts, Role::Markets, Role::Customers, Role::Money];

/// Every step is followed by a restart.
fn run(venue: &mut Venue, sender: SenderId, operation: Operation) -> Result<Effect, Rejection> {
    let key = venue.send(sender, Action::Operate(operation.into()));
    venue.seal();
    venue.engine = restored(&venue.engine.snapshot());
    match venue.effect(sender, key) {
        Effect::Rejected(rejection) => Err(rejection),
        effect => Ok(effect),
    }
}

fn terms(number: u32, roles: &[Role], limit: i128) -> OperatorKey {
    let name = format!("key {number}").parse().unwrap();
    OperatorKey { name, public_key: public_key(100 + number), roles: roles.into(), daily_limit: Money(limit) }
}

fn add(venue: &mut Venue, terms: OperatorKey) -> SenderId {
    let Ok(Effect::Registered { sender }) = run(venue, ROOT, terms.into()) else { panic!("not added") };
    sender
}

/// With one account, and two keys that may each pay 100 a day.
fn with_two_keys() -> (Venue, [SenderId; 2]) {
    let mut venue = Venue::new();
    venue.open(0);
    let keys = [0, 1].map(|number| add(&mut venue, terms(number, &ALL, 100)));
    (venue, keys)
}

fn credit(amount: i128, reference: &str) -> Operation {
    Operation::Admin(Admin::Credit { account: ACCOUNT, amount: Money(amount), reference: reference.into() })
}

/// Each kind of payment, of 101.
fn payments() -> Vec<Operation> {
    let (amount, owner) = (Money(101), SenderId(2));
    let referenced = [
        Admin::Credit { account: ACCOUNT, amount, reference: "a".into() },
        Admin::Reverse { reference: "a".into() },
        Admin::Enrol { public_key: public_key(50), weight: 1, deposit: amount, reference: "b".into() },
        Admin::OpenAccount { owner, deposit: amount, reference: "c".into() },
        Admin::FundInsurance { amount, reference: "d".into() },
        Admin::PayFees { amount, to_insurance: false, reference: "e".into() },
    ];
    let plain = [
        Operation::Deposit { account: ACCOUNT, amount },
        Operation::OpenAccount { owner, deposit: amount },
        Operation::FundInsurance { amount },
    ];
    referenced.into_iter().map(Operation::Admin).chain(plain).collect()
}

#[test]
fn whoever_can_halt_a_market_cannot_mint_money() {
    let (mut venue, _) = with_two_keys();
    let guard = add(&mut venue, terms(2, &ALL[..3], 1_000));
    assert_eq!(run(&mut venue, guard, Operation::Halt { market: MarketId(0) }), Ok(Effect::Done));
    for payment in payments() {
        assert_eq!(run(&mut venue, guard, payment), Err(NotAuthorised));
    }
    assert_conserved(&venue.engine, 0);

    assert_eq!(add(&mut venue, terms(2, &[Role::Halts], 0)), guard);
    assert_eq!(run(&mut venue, guard, Operation::ListMarket(spec("NEW"))), Err(NotAuthorised));
}

#[test]
fn no_role_chooses_keys_or_oracles_or_sets_the_clock() {
    let (mut venue, [ann, bob]) = with_two_keys();
    let admins = [
        Admin::ReplaceKey { sender: bob, public_key: public_key(50) },
        Admin::AddOracle(Delimited(public_key(50))),
        Admin::RemoveOracle(Delimited(SenderId::ORACLE)),
        Admin::RemoveOperatorKey(Delimited(bob)),
    ];
    let others = [terms(0, &ALL, 1_000).into(), Operation::Control(Control::SetClock)];
    for operation in admins.into_iter().map(Operation::Admin).chain(others) {
        assert_eq!(run(&mut venue, ann, operation), Err(NotAuthorised));
    }
    let own_account = Operation::OpenAccount { owner: ann, deposit: Money(0) };
    assert_eq!(run(&mut venue, ann, own_account), Err(UnknownSender));
}

#[test]
fn every_kind_of_payment_over_the_limit_needs_a_second_key() {
    let (mut venue, [ann, bob]) = with_two_keys();
    for payment in payments() {
        for _ in 0..2 {
            assert_eq!(run(&mut venue, ann, payment.clone()), Err(AwaitsApproval), "{payment:?}");
        }
        // No fee has been collected.
        let can_run = !matches!(payment, Operation::Admin(Admin::PayFees { .. }));
        let approved = run(&mut venue, bob, payment);
        assert!(approved.is_ok() == can_run && approved != Err(AwaitsApproval), "{approved:?}");
    }
    assert_conserved(&venue.engine, 6 * 101);
    assert_eq!(run(&mut venue, ann, credit(101, "a")), Err(ReferenceTaken));
}

#[test]
fn small_payments_add_up_for_a_day() {
    let (mut venue, [ann, _]) = with_two_keys();
    assert!(run(&mut venue, ann, credit(60, "a")).is_ok());
    assert_eq!(run(&mut venue, ann, credit(-60, "b")), Err(OutOfRange));
    assert_eq!(run(&mut venue, ann, credit(41, "b")), Err(AwaitsApproval));
    assert!(run(&mut venue, ann, credit(40, "c")).is_ok());
    add(&mut venue, terms(0, &ALL, 100));
    venue.wait(DAY + 60_000 - venue.now % 60_000 - 1);
    assert_eq!(run(&mut venue, ann, credit(1, "d")), Err(AwaitsApproval));
    venue.wait(1);
    assert!(run(&mut venue, ann, credit(41, "b")).is_ok());
    assert_conserved(&venue.engine, 141);
}

#[test]
fn an_approval_is_for_one_payment_made_once() {
    let deposit = |amount| Operation::Deposit { account: ACCOUNT, amount: Money(amount) };
    for by_root in [false, true] {
        let (mut venue, [ann, bob]) = with_two_keys();
        venue.send(ann, Action::Operate(deposit(500).into()));
        let is_shown = |it: &Record| matches!(it, Record::Ran { account: Some(_), .. });
        assert!(!venue.seal().iter().any(is_shown), "a customer's feed has no proposals");
        assert_eq!(run(&mut venue, bob, deposit(501)), Err(AwaitsApproval));
        assert!(run(&mut venue, if by_root { ROOT } else { bob }, deposit(500)).is_ok());
        assert_eq!(run(&mut venue, bob, deposit(500)), Err(AwaitsApproval));
        assert_conserved(&venue.engine, 500);
    }
}

#[test]
fn a_proposal_ends_with_its_keys_power_or_after_a_day() {
    let (payment, [ann, bob]) = (credit(500, "a"), with_two_keys().1);
    let ends = [
        Some(Operation::Admin(Admin::RemoveOperatorKey(Delimited(ann)))),
        Some(Operation::Admin(Admin::ReplaceKey { sender: ann, public_key: public_key(50) })),
        Some(Operation::Admin(Admin::DropProposal(Delimited(Proposal::id_of(&payment))))),
        Some(terms(0, &[Role::Halts], 100).into()),
        None,
    ];
    for end in ends {
        let mut venue = with_two_keys().0;
        assert_eq!(run(&mut venue, ann, payment.clone()), Err(AwaitsApproval));
        match end {
            Some(operation) => _ = run(&mut venue, ROOT, operation).unwrap(),
            None => venue.wait(DAY + 1),
        }
        assert_eq!(run(&mut venue, bob, payment.clone()), Err(AwaitsApproval));
    }
}

#[test]
fn a_removed_key_loses_what_it_had_queued_and_never_returns() {
    let (mut venue, [ann, bob]) = with_two_keys();
    let queued = venue.send(ann, Action::Operate(credit(1, "a").into()));
    run(&mut venue, ROOT, Operation::Admin(Admin::RemoveOperatorKey(Delimited(ann)))).unwrap();
    assert_eq!(venue.effect(ann, queued), Effect::Rejected(NotAuthorised));
    assert_eq!([100, 101].map(|it| Some(venue.engine.identify(&public_key(it))?.sender)), [None, Some(bob)]);
    assert_eq!(run(&mut venue, ROOT, terms(0, &ALL, 0).into()), Err(AlreadyExists));

    let renamed = |number| OperatorKey { public_key: public_key(50), ..terms(number, &ALL, 0) };
    assert_eq!(run(&mut venue, ROOT, renamed(1).into()), Err(AlreadyExists));
    assert!(add(&mut venue, renamed(0)) > bob);
}

#[test]
fn one_keys_proposals_leave_room_for_anothers() {
    let (mut venue, [ann, bob]) = with_two_keys();
    for number in 0..100 {
        venue.send(ann, Action::Operate(credit(500, &number.to_string()).into()));
    }
    assert_eq!(run(&mut venue, ann, credit(500, "a")), Err(OutOfRange));
    assert_eq!(run(&mut venue, bob, credit(500, "a")), Err(AwaitsApproval));
}

#[test]
fn the_reader_and_named_keys_get_the_operators_answer_about_working_orders() {
    let (venue, [ann, _]) = with_two_keys();
    let ask =
        |asker| venue.engine.query(asker, &query::Query::WorkingOrders { account: ACCOUNT, after: None });
    assert_eq!([ask(ann), ask(SenderId::READER)], [ask(ROOT), ask(ROOT)]);
}

/// Rules 4 kept only a hash of the reference.
#[test]
fn a_payment_of_rules_4_with_an_unseen_character_inside_is_known_by_its_clean_text() {
    let (mut venue, odd) = (Venue::beside_rules_4(), "wire\u{200b}42");
    venue.open(0);
    assert!(run(&mut venue, ROOT, credit(100, odd)).is_ok());
    venue.leave_rules_4();
    let recall = |text: &str| Operation::Admin(Admin::RecallPayment(Delimited(text.into())));
    assert_eq!(run(&mut venue, ROOT, recall("wire42")), Err(UnknownReference));
    assert!(run(&mut venue, ROOT, recall(odd)).and(run(&mut venue, ROOT, recall(odd))).is_ok());
    for text in [odd, "wire42", " wi\u{ad}re42"] {
        assert_eq!(run(&mut venue, ROOT, credit(100, text)), Err(ReferenceUsed));
    }
    let reverse = |text: &str| Operation::Admin(Admin::Reverse { reference: text.into() });
    assert_eq!(
        ["wire42", odd].map(|it| run(&mut venue, ROOT, reverse(it)).err()),
        [None, Some(ReferenceUsed)]
    );
}

#[test]
fn payments_of_rules_4_still_count_and_vouch_only_for_what_is_known_of_them() {
    let mut venue = Venue::beside_rules_4();
    venue.open(0);
    let ann = add(&mut venue, terms(0, &ALL, 100));
    let fund = Admin::FundInsurance { amount: Money(9), reference: "q1".into() };
    assert!(
        run(&mut venue, ann, credit(100, "a\r")).and(run(&mut venue, ROOT, Operation::Admin(fund))).is_ok()
    );
    venue.leave_rules_4();
    venue.wait(DAY - venue.now % DAY);

    let pay = |amount| {
        Operation::Admin(Admin::PayFees {
            amount: Money(amount),
            to_insurance: false,
            reference: "q1".into(),
        })
    };
    for (payment, rejection) in [
        (credit(100, "a\r"), ReferenceUsed),
        (credit(100, "a"), ReferenceUsed),
        (credit(1, "b"), AwaitsApproval),
        (pay(8), ReferenceTaken),
        (pay(9), ReferenceUnclear),
    ] {
        assert_eq!(run(&mut venue, ann, payment), Err(rejection));
    }
}
