//! Takes that are cut short for their share, and closing orders, which never are.

use tidewater_check::Promise::{Unfair, WronglyThrottled};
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
    run_with(&mut script, 5 * T, action, &[Detail::Cost(cost), Detail::Cut], effect);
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
fn an_idle_venue_cuts_nothing() {
    let mut script = Script::new();
    run_with(&mut script, 5 * T, plain_take(), &[Detail::Cost(30), Detail::Cut], UNFILLED);
    script.breaks(WronglyThrottled);
}

#[test]
fn a_cut_take_offered_all_that_a_take_can_cost() {
    // One in each 100 ms is cut at this cost, which is over the floor and over half the capacity.
    let cut_each_at = |cost| {
        let mut script = Script::new();
        script.facts.end_us = 6 * T;
        for at_us in (T..6 * T).step_by(100 * MS as usize) {
            run_with(&mut script, at_us, plain_take(), &[Detail::Cost(cost), Detail::Cut], UNFILLED);
        }
        script
    };
    cut_each_at(51).breaks(Unfair);
    cut_each_at(89).breaks(Unfair);
    cut_each_at(90).holds();
    cut_each_at(111).breaks(Unfair);
}

#[test]
fn only_a_take_that_is_no_closing_order_may_be_cut() {
    cut_at(500, take(TimeInForce::FillOrKill, true), Effect::Rejected(Rejection::Overloaded)).holds();
    for (action, effect) in [(take(TimeInForce::ImmediateOrCancel, true), UNFILLED), (junk_cancel(), DONE)] {
        let mut script = Script::new();
        // It is far over its share.
        for _ in 0..500 {
            run_with(&mut script, 5 * T - 500 * MS, action.clone(), &[], effect);
        }
        script.holds();
        run_with(&mut script, 5 * T, action, &[Detail::Cut], effect);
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
