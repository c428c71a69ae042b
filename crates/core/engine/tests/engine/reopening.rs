//! The times at which the venue does not trade, and how it starts again.

use tidewater_types::Rejection::*;
use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::risk::Control;
use tidewater_types::seal::Seal;
use tidewater_types::venue::Budgets;
use tidewater_types::*;

use crate::desk::{A, Trader};
use crate::venue::{DOLLAR, Venue, order, post_only, restored};

/// Ann is long 90 lots, and a mark of 93 would liquidate her into Bob's bid.
fn exposed() -> (Venue, Trader, Trader) {
    let mut venue = Venue::new();
    let (ann, bob) = (venue.open(1_000 * DOLLAR), venue.open(1_000_000 * DOLLAR));
    venue.trade(A, ann, bob, 90);
    venue.run(bob.0, Action::Place(post_only(bob.1, Buy, 1_000, 9_300)));
    (venue, ann, bob)
}

fn control(control: Control) -> Operation {
    Operation::Control(control)
}

fn outage(venue: &mut Venue, gap_ms: u64) {
    venue.wait(gap_ms);
    venue.seal_on(Seal::default());
}

/// Ends a block every 100 ms at a price of 93, and returns how long it takes until Ann is liquidated.
fn time_to_liquidation(venue: &mut Venue, ann: Trader) -> u64 {
    let (start, before) = (venue.now, venue.engine.liquidations());
    loop {
        venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(9_300))]));
        assert_eq!(venue.engine.liquidations() - before, u64::from(venue.lots(ann, A) == 0));
        if venue.lots(ann, A) == 0 {
            return venue.now - start;
        }
        assert!(venue.now < start + 100_000, "she is never liquidated");
        venue.wait(100);
    }
}

#[test]
fn a_reopening_lasts_as_long_as_the_gap_within_its_bounds() {
    let cases =
        [(1_000, 0, 0), (1_001, 0, 2_000), (5_000, 5_000, 0), (5_001, 5_000, 5_001), (600_000, 0, 60_000)];
    for (gap_ms, outage_ms, lasts_ms) in cases {
        let (mut venue, ..) = exposed();
        // The blocks of a cold start do not end the gap, since nobody can cancel in them.
        venue.wait(gap_ms - 1);
        venue.seal_on(Seal { trading: false, outage_ms, ..Seal::default() });
        venue.engine = restored(&venue.engine.snapshot());
        venue.wait(1);
        venue.seal_on(Seal { outage_ms, ..Seal::default() });
        assert_eq!(venue.engine.status().reopening_until, (lasts_ms > 0).then_some(venue.now + lasts_ms));
    }
}

#[test]
fn or_as_long_as_a_seal_says_that_makers_could_not_cancel() {
    for (gap_ms, blocked_ms, lasts_ms) in
        [(10, 1, 2_000), (10, 7_000, 7_000), (9_000, 7_000, 9_000), (10, u32::MAX, 60_000)]
    {
        let (mut venue, ann, _) = exposed();
        let take = venue.send(ann.0, Action::Place(order(ann.1, Sell, 1, 9_300)));
        venue.wait(gap_ms);
        venue.seal_on(Seal { blocked_ms, ..Seal::default() });
        assert_eq!(venue.effect(ann.0, take), Effect::Rejected(Reopening));
        assert_eq!(time_to_liquidation(&mut venue, ann), lasts_ms);
    }
}

#[test]
fn while_the_clock_is_unconfirmed_only_cancels_run_whatever_else_the_operator_says() {
    let (mut venue, ann, bob) = exposed();
    let unconfirmed = Seal { clock: clock::ClockState::Unconfirmed, ..Venue::SEAL };
    venue.seal_on(unconfirmed);
    venue.engine = restored(&venue.engine.snapshot());
    venue.operate(control(Control::StartTrading));
    venue.send(SenderId::ORACLE, Action::Prices(vec![(A, Price(9_300))]));
    let actions = [
        Action::Place(order(bob.1, Sell, 1, 9_300)),
        Action::Place(post_only(bob.1, Buy, 1, 9_200)),
        Action::Withdraw { account: bob.1, amount: Money(DOLLAR) },
    ];
    let keys = actions.map(|action| venue.send(bob.0, action));
    let cancel = venue.send(ann.0, Action::CancelAll { account: None, market: None, agent: None });
    venue.seal_on(unconfirmed);
    assert_eq!(keys.map(|key| venue.effect(bob.0, key)), [Effect::Rejected(Stopped); 3]);
    assert_eq!(venue.effect(ann.0, cancel), Effect::Swept { orders: 0 });
    assert!(venue.engine.status().stopped && venue.engine.awaits_clock());
    assert_eq!(time_to_liquidation(&mut venue, ann), 2_000);
}

#[test]
fn a_take_from_before_an_outage_does_not_match_in_a_cold_starts_block() {
    let (mut venue, ann, _) = exposed();
    let take = venue.send(ann.0, Action::Place(order(ann.1, Sell, 1, 9_300)));
    venue.wait(5_000);
    venue.seal_on(Seal { trading: false, ..Seal::default() });
    assert_eq!(venue.effect(ann.0, take), Effect::Rejected(Reopening));
}

#[test]
fn in_a_reopening_nothing_takes_and_all_else_runs() {
    let (mut venue, ann, bob) = exposed();
    let take = Action::Place(order(ann.1, Sell, 1, 9_300));
    venue.wait(5_000);
    let first = venue.send(ann.0, take.clone());
    venue.seal_on(Seal::default());
    assert_eq!(venue.effect(ann.0, first), Effect::Rejected(Reopening));
    assert_eq!(venue.engine.status().obstacle(), Some(Reopening));
    let rests = venue.run(ann.0, Action::Place(order(ann.1, Sell, 1, 9_900)));
    assert_eq!(rests, Effect::Placed { market: A, filled: Size(0), resting: Size(1) });
    assert_eq!(venue.run(bob.0, Action::Withdraw { account: bob.1, amount: Money(1) }), Effect::Done);
    venue.wait(4_999);
    assert_eq!(venue.run(ann.0, take.clone()), Effect::Rejected(Reopening));
    venue.wait(1);
    assert_eq!(venue.run(ann.0, take), Effect::Placed { market: A, filled: Size(1), resting: Size(0) });
}

#[test]
fn nobody_is_liquidated_in_a_reopening_which_the_operator_can_lengthen_or_end() {
    // A far price needs a second to act.
    for (in_ms, liquidated_after_ms) in [(None, 5_000), (Some(90_000), 90_000), (Some(0), 1_000)] {
        let (mut venue, ann, _) = exposed();
        venue.wait(5_000);
        in_ms.inspect(|&in_ms| venue.operate(control(Control::Reopen { in_ms })));
        outage(&mut venue, 0);
        assert_eq!(time_to_liquidation(&mut venue, ann), liquidated_after_ms);
    }
}

#[test]
fn an_end_that_was_sent_before_an_outage_does_not_end_its_reopening() {
    let (mut venue, ..) = exposed();
    let held_up =
        venue.entry(SenderId::OPERATOR, Action::Operate(control(Control::Reopen { in_ms: 0 }).into()));
    outage(&mut venue, 100);
    outage(&mut venue, 5_000);
    let key = venue.commit(held_up);
    venue.seal();
    assert_eq!(venue.effect(SenderId::OPERATOR, key), Effect::Rejected(Superseded));
}

#[test]
fn an_end_that_was_committed_before_a_long_outage_does_not_end_its_reopening() {
    let (mut venue, ..) = exposed();
    let held_up =
        venue.entry(SenderId::OPERATOR, Action::Operate(control(Control::Reopen { in_ms: 0 }).into()));
    outage(&mut venue, 100);
    venue.commit(held_up);
    outage(&mut venue, 11_000);
    assert_eq!(venue.engine.status().reopening_until, Some(venue.now + 11_000));
}

#[test]
fn liquidation_waits_two_seconds_after_a_halt_a_stop_a_stale_price_or_full_disks() {
    let pairs = [
        (Operation::Halt { market: A }, Operation::Resume { market: A }),
        (control(Control::StopTrading), control(Control::StartTrading)),
    ];
    for (close, open) in pairs {
        let (mut venue, ann, _) = exposed();
        venue.operate(close);
        venue.move_marks(&[(A, 9_300)]);
        venue.operate(open);
        assert_eq!(time_to_liquidation(&mut venue, ann), 2_000);
    }

    let (mut venue, ann, _) = exposed();
    venue.wait(31_000);
    assert_eq!(venue.engine.status().stale, [A]);
    assert_eq!(time_to_liquidation(&mut venue, ann), 1_000 + 2_000);

    let (mut venue, ann, _) = exposed();
    for _ in 0..3 {
        venue.send(SenderId::ORACLE, Action::Prices(vec![(A, Price(9_300))]));
        venue.seal_on(Seal { disks_full: true, ..Seal::default() });
        venue.wait(1_000);
    }
    assert_eq!(time_to_liquidation(&mut venue, ann), 2_000);
}

#[test]
fn a_stop_or_full_disks_leave_cancels_and_exits_and_say_why() {
    for cause in [Stopped, DisksFull] {
        let (mut venue, ann, bob) = exposed();
        let quote = venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 1, 9_000)));
        let seal = Seal { disks_full: cause == DisksFull, ..Seal::default() };
        if cause == Stopped {
            venue.operate(control(Control::StopTrading));
        }
        venue.seal_on(seal);
        venue.engine = restored(&venue.engine.snapshot());
        assert_eq!(venue.engine.status().obstacle(), Some(cause));
        let mut run = |sender, action| {
            let key = venue.send(sender, action);
            venue.seal_on(seal);
            venue.effect(sender, key)
        };
        let withdraw = Action::Withdraw { account: bob.1, amount: Money(1) };
        assert_eq!(run(ann.0, Action::Place(order(ann.1, Sell, 1, 9_300))), Effect::Rejected(cause));
        assert_eq!(run(bob.0, Action::Place(post_only(bob.1, Buy, 1, 9_000))), Effect::Rejected(cause));
        assert_eq!(run(bob.0, withdraw.clone()), Effect::Rejected(cause));
        assert_eq!(
            run(bob.0, Action::Cancel { order: quote }),
            Effect::Cancelled { market: Some(A), size: Size(1) }
        );
        let cancel_all = Action::CancelAll { account: None, market: None, agent: None };
        assert_eq!(run(bob.0, cancel_all), Effect::Swept { orders: 1 });
        let deposit = Action::Operate(Operation::Deposit { account: ann.1, amount: Money(1) }.into());
        let expected = if cause == Stopped { Effect::Done } else { Effect::Rejected(cause) };
        assert_eq!(run(SenderId::OPERATOR, deposit), expected);

        venue.operate(control(Control::StartTrading));
        assert_eq!(venue.run(bob.0, withdraw), Effect::Done);
    }
}

#[test]
fn a_setting_that_was_held_up_never_overwrites_a_newer_one() {
    let holder = HolderId(2);
    let pairs = [
        (Operation::Resume { market: A }, Operation::Halt { market: A }),
        (control(Control::StartTrading), control(Control::StopTrading)),
        (Operation::SetCapacity { per_second: 5 }, Operation::SetCapacity { per_second: 7 }),
        (Operation::SetWeight { holder, weight: 5 }, Operation::SetWeight { holder, weight: 1 }),
        (Operation::SetBudgets(Budgets([25; 4])), Operation::SetBudgets(Budgets([10, 30, 30, 30]))),
    ];
    for (older, newer) in pairs {
        let (mut venue, ..) = exposed();
        let held_up = venue.entry(SenderId::OPERATOR, Action::Operate(older.into()));
        venue.operate(newer);
        venue.wait(10_000);
        venue.seal();
        venue.engine = restored(&venue.engine.snapshot());
        let before = (venue.engine.status(), venue.engine.policy().clone());
        let key = venue.commit(held_up);
        assert_eq!(venue.effect(SenderId::OPERATOR, key), Effect::Rejected(Superseded));
        assert_eq!((venue.engine.status(), venue.engine.policy().clone()), before);
    }
}
