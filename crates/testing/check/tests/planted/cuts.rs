//! Takes that are cut short for their share, and closing orders, which never are.

use tidewater_check::Promise::{Unfair, WronglyThrottled};
use tidewater_check::history::Fault;
use tidewater_types::block::Record;
use tidewater_types::detail::Detail;
use tidewater_types::*;

use crate::script::*;

const T: Micros = 1000 * MS;
const UNFILLED: Effect = Effect::Placed { market: MarketId(0), filled: Size(0), resting: Size(0) };

fn take(time_in_force: TimeInForce, reduce_only: bool) -> Action {
    let Action::Place(order) = order(ACCOUNTS[1], Side::Buy, time_in_force) else { unreachable!() };
    Action::Place(Order { reduce_only, ..order })
}

fn plain_take() -> Action {
    take(TimeInForce::ImmediateOrCancel, false)
}

fn run_with(script: &mut Script, at_us: Micros, action: Action, details: &[Detail], effect: Effect) {
    let entry = script.entry(at_us, TAKER, action);
    details
        .iter()
        .for_each(|&detail| script.record(next(at_us), Record::Detail { message: name(&entry), detail }));
    script.run_in(next(at_us), at_us, &entry, effect);
}

/// The taker's floor is 26 at once.
fn cut_at(cost: u32, action: Action, effect: Effect) -> Script {
    let mut script = Script::new();
    busy_at(&mut script, 5 * T);
    run_with(&mut script, 5 * T, action, &[Detail::Cost(cost), Detail::CUT], effect);
    script
}

#[test]
fn a_take_that_is_cut_must_be_over_its_share_at_one_more_than_it_cost() {
    cut_at(25, plain_take(), UNFILLED).breaks(WronglyThrottled);
    cut_at(26, plain_take(), UNFILLED).holds();
    // A fill-or-kill order is rejected instead, and need not have waited for a second.
    let (all_or_none, rejected) =
        (take(TimeInForce::FillOrKill, false), Effect::Rejected(Rejection::Overloaded));
    cut_at(25, all_or_none.clone(), rejected).breaks(WronglyThrottled);
    cut_at(26, all_or_none, rejected).holds();
}

#[test]
fn so_must_it_be_for_an_excuse() {
    // After a stall of its link it may have 1 + 250 × 0.15 at once.
    let released_with = |cost| {
        let mut script = cut_at(cost, plain_take(), UNFILLED);
        (1..=20)
            .for_each(|early| run_with(&mut script, 5 * T - early * 10 * MS, plain_take(), &[], UNFILLED));
        let gateways = vec![GatewayId(0)];
        script.facts.faults.push(Fault {
            end_us: Some(5 * T + 1),
            gateways,
            holds_clients: true,
            ..fault(&[])
        });
        script
    };
    released_with(17).breaks(WronglyThrottled);
    released_with(18).holds();

    let beside = |over| {
        let mut script = cut_at(25, plain_take(), UNFILLED);
        run_with(&mut script, 5 * T, plain_take(), &[Detail::Cost(over)], UNFILLED);
        script
    };
    beside(25).breaks(WronglyThrottled);
    beside(26).holds();
}

#[test]
fn a_refused_copy_of_a_take_that_was_later_cut_used_only_its_list_price() {
    let mut script = Script::new();
    busy_at(&mut script, 5 * T);
    let entry = script.entry(5 * T, TAKER, plain_take());
    script.answer(5 * T, &entry, THROTTLED);
    for detail in [Detail::Cost(500), Detail::CUT] {
        script.record(next(6 * T), Record::Detail { message: name(&entry), detail });
    }
    script.run_in(next(6 * T), 6 * T, &entry, UNFILLED);
    script.breaks(WronglyThrottled);
}

#[test]
fn a_cut_is_judged_by_the_copy_that_ran_and_not_by_a_later_retry() {
    let retried_after_a_cut_at = |cost| {
        let mut script = Script::new();
        busy_at(&mut script, 5 * T);
        let entry = script.entry(5 * T, TAKER, plain_take());
        for detail in [Detail::Cost(cost), Detail::CUT] {
            script.record(next(5 * T), Record::Detail { message: name(&entry), detail });
        }
        script.run_in(next(5 * T), 5 * T, &entry, UNFILLED);
        script.answer(8 * T, &entry, outcome(next(5 * T), UNFILLED));
        script
    };
    retried_after_a_cut_at(25).breaks(WronglyThrottled);
    retried_after_a_cut_at(26).holds();
}

#[test]
fn an_idle_venue_cuts_nothing() {
    let mut script = Script::new();
    run_with(&mut script, 5 * T, plain_take(), &[Detail::Cost(30), Detail::CUT], UNFILLED);
    script.breaks(WronglyThrottled);
}

#[test]
fn a_cut_take_offered_all_that_a_take_can_cost() {
    // One in each 100 ms is cut at this cost, which is over the floor and over half the capacity.
    let cut_each_at = |cost| {
        let mut script = Script::new();
        script.facts.end_us = 6 * T;
        for at_us in (T..6 * T).step_by(100 * MS as usize) {
            run_with(&mut script, at_us, plain_take(), &[Detail::Cost(cost), Detail::CUT], UNFILLED);
        }
        script
    };
    cut_each_at(51).breaks(Unfair);
    cut_each_at(89).breaks(Unfair);
    cut_each_at(90).holds();
    cut_each_at(111).breaks(Unfair);
    let mut large = cut_each_at(20_000);
    large.facts.capacity = 300_000;
    large.breaks(Unfair);
}

/// Takes have all the capacity, and the taker's floor is its share: 1,000 a second. Its takes are all cut, 10 ms apart.
#[test]
fn a_flooder_whose_takes_are_cut_gets_no_room_for_being_near_its_floor() {
    let getting = |per_s: u64| {
        let mut script = Script::new();
        (script.facts.end_us, script.facts.budgets, script.facts.capacity) = (6 * T, [0, 0, 0, 100], 10_000);
        script.facts.weights.push((HolderId(MAKER.0), 9));
        for number in 0..500 {
            let (at_us, cost) = (T + number * 10 * MS, (number + 1) * per_s / 100 - number * per_s / 100);
            run_with(&mut script, at_us, plain_take(), &[Detail::Cost(cost as u32), Detail::CUT], UNFILLED);
            let entry =
                script.entry(at_us, MAKER, order(ACCOUNTS[0], Side::Buy, TimeInForce::ImmediateOrCancel));
            for detail in [Detail::Cost(89), Detail::CUT] {
                script.record(next(at_us), Record::Detail { message: name(&entry), detail });
            }
            script.run_in(next(at_us), at_us, &entry, UNFILLED);
        }
        script.report().violations[&Unfair]
    };
    assert_eq!(getting(1_090), 0);
    assert_ne!(getting(1_150), 0);
}

#[test]
fn only_a_take_that_is_no_closing_order_may_be_cut() {
    cut_at(500, take(TimeInForce::FillOrKill, true), Effect::Rejected(Rejection::Overloaded)).holds();
    let (closing, post_only) =
        (take(TimeInForce::ImmediateOrCancel, true), take(TimeInForce::PostOnly, false));
    for (action, effect) in [(closing, UNFILLED), (post_only, RESTS), (junk_cancel(), DONE)] {
        let mut script = Script::new();
        // It is far over its share.
        for _ in 0..500 {
            run_with(&mut script, 5 * T - 500 * MS, action.clone(), &[], effect);
        }
        script.holds();
        run_with(&mut script, 5 * T, action, &[Detail::CUT], effect);
        script.breaks(WronglyThrottled);
    }
}

#[test]
fn a_closing_order_uses_its_list_price_unless_open_interest_rejects_it() {
    let throttled_after = |action, effect| {
        let mut script = Script::new();
        busy_at(&mut script, 5 * T);
        run_with(&mut script, 5 * T, action, &[Detail::Cost(500)], effect);
        let entry = script.entry(5 * T + 200 * MS, TAKER, plain_take());
        script.answer(5 * T + 200 * MS, &entry, THROTTLED);
        script
    };
    let closing = || take(TimeInForce::ImmediateOrCancel, true);
    throttled_after(closing(), UNFILLED).breaks(WronglyThrottled);
    throttled_after(closing(), Effect::Rejected(Rejection::OpenInterest)).holds();
    throttled_after(plain_take(), UNFILLED).holds();
    throttled_after(take(TimeInForce::FillOrKill, true), Effect::Rejected(Rejection::CannotFill)).holds();
}

#[test]
fn a_retry_is_not_billed_again_and_so_excuses_no_throttle() {
    let mut script = Script::new();
    let entry = script.entry(5 * T, TAKER, plain_take());
    script.record(next(5 * T), Record::Detail { message: name(&entry), detail: Detail::Cost(30) });
    script.run_in(next(5 * T), 5 * T, &entry, UNFILLED);
    busy_at(&mut script, 8 * T);
    script.answer(8 * T, &entry, outcome(next(5 * T), UNFILLED));
    let next_take = script.entry(8 * T, TAKER, plain_take());
    script.answer(8 * T, &next_take, THROTTLED);
    script.breaks(WronglyThrottled);
}
