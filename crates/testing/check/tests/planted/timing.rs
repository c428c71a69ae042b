//! The rules that go by the venue's clock: reopening, and an order's own deadline.

use tidewater_check::Promise::{RefusedButExecuted, Reopening, WronglyThrottled};
use tidewater_check::history::Fault;
use tidewater_types::action::Operation;
use tidewater_types::balance::{Cause, FillKind};
use tidewater_types::orders::Placement;
use tidewater_types::risk::Control;
use tidewater_types::*;

use crate::script::*;

const T: Micros = 1000 * MS;
const TURNED_AWAY: Effect = Effect::Rejected(Rejection::Reopening);
const MARKET: MarketId = MarketId(0);

/// The block at 2 s comes this long after the one before. The venue is never idle for a second.
fn after_gap(gap_ms: u64, then: impl FnOnce(&mut Script, &Entry)) -> Script {
    let mut script = Script::new();
    script.outage = (height(2 * T), gap_ms - 10);
    let resting = script.run(0, MAKER, quote(), RESTS);
    (1..20).for_each(|half| burst(&mut script, half * T / 2 - 20 * MS, QUIET, 1));
    then(&mut script, &resting);
    script
}

/// Runs in the block this long after the gap.
fn take_after(ms: u64) -> impl FnOnce(&mut Script, &Entry) {
    move |script, resting| script.take(2 * T + (ms - 10) * MS, resting)
}

fn liquidate(script: &mut Script, at_us: Micros) {
    let cause = Cause::Fill { market: MARKET, kind: FillKind::Liquidation, profit: Money(0) };
    script.credit(at_us, ACCOUNTS[0], 0, cause);
}

#[test]
fn after_an_outage_nothing_is_taken_for_as_long_again_and_at_least_2_s() {
    after_gap(1000, take_after(10)).holds();
    for (gap_ms, lasts_ms) in [(1001, 2000), (5000, 5000)] {
        after_gap(gap_ms, take_after(lasts_ms - 10)).breaks(Reopening);
        after_gap(gap_ms, take_after(lasts_ms)).holds();
    }
    after_gap(3000, |script, _| liquidate(script, 4 * T)).breaks(Reopening);
    after_gap(3000, |script, _| liquidate(script, 5 * T)).holds();
    let on_long_links = |gap_ms| {
        let mut script = after_gap(gap_ms, take_after(10));
        script.facts.longest_round_trip_us = 300 * MS;
        script
    };
    on_long_links(1200).holds();
    on_long_links(1201).breaks(Reopening);
}

/// Blocks come every 10 ms throughout, so their times show no outage.
fn after_fault(fault: &Fault, then: impl FnOnce(&mut Script, &Entry)) -> Script {
    after_gap(10, |script, resting| {
        script.facts.faults.push(fault.clone());
        then(script, resting);
    })
}

fn turn_a_take_away(at_us: Micros) -> impl FnOnce(&mut Script, &Entry) {
    let take = order(ACCOUNTS[1], Side::Buy, TimeInForce::ImmediateOrCancel);
    move |script, _| drop(script.run(at_us, TAKER, take, TURNED_AWAY))
}

#[test]
fn a_cold_start_is_an_outage_whatever_the_clocks_say() {
    let restart = |primaries| Fault { killed: true, end_us: Some(4 * T + 100 * MS), ..fault(primaries) };
    let (cold, warm) = (restart(&[0, 1, 2, 3]), restart(&[0, 1, 2]));
    after_fault(&cold, |script, resting| script.take(6 * T, resting)).breaks(Reopening);
    after_fault(&cold, |script, _| liquidate(script, 5 * T)).breaks(Reopening);
    after_fault(&cold, |script, resting| script.take(6 * T + 100 * MS, resting)).holds();
    after_fault(&cold, turn_a_take_away(6 * T)).holds();
    after_fault(&cold, turn_a_take_away(6 * T + 400 * MS)).breaks(Reopening);
    after_fault(&warm, |script, resting| script.take(5 * T, resting)).holds();
    after_fault(&warm, turn_a_take_away(5 * T)).breaks(Reopening);
    // The 2 s count from the first block after it, where a gap shows which that is.
    let with_a_gap = |ms| {
        let mut script = after_gap(900, take_after(ms));
        script.facts.faults.push(Fault { start_us: T, end_us: Some(2 * T), ..cold.clone() });
        script
    };
    with_a_gap(1_990).breaks(Reopening);
    with_a_gap(2_000).holds();
    let ended = after_fault(&cold, |script, resting| {
        script.operate(4 * T + 200 * MS, Operation::Control(Control::Reopen { in_ms: 0 }));
        script.take(5 * T, resting);
    });
    ended.holds();
}

#[test]
fn so_is_a_time_in_which_a_shard_has_too_few_workers() {
    let without = |workers, end_us| Fault {
        start_us: T,
        end_us: Some(end_us),
        workers: (0..workers).map(|replica| (ReplicaId(replica), Shard(1))).collect(),
        ..fault(&[])
    };
    let take_at = |fault, at_us| after_fault(fault, |script, resting| script.take(at_us, resting));
    let (short, brief, served) = (without(4, 4 * T), without(4, T + 700 * MS), without(3, 4 * T));
    take_at(&short, 3 * T).breaks(Reopening);
    take_at(&short, 6 * T + 400 * MS).breaks(Reopening);
    take_at(&short, 7 * T).holds();
    after_fault(&short, turn_a_take_away(7 * T)).holds();
    after_fault(&short, turn_a_take_away(9 * T + 400 * MS)).breaks(Reopening);
    for harmless in [&brief, &served] {
        take_at(harmless, 3 * T).holds();
        after_fault(harmless, turn_a_take_away(3 * T)).breaks(Reopening);
    }
}

#[test]
fn a_fault_that_was_slow_to_strike_demands_a_reopening_only_from_then() {
    let struck_at = |struck_us| Fault {
        start_us: T,
        end_us: Some(4 * T),
        in_force_us: Some(struck_us..4 * T),
        workers: (0..4).map(|replica| (ReplicaId(replica), Shard(1))).collect(),
        ..fault(&[])
    };
    let take = |script: &mut Script, resting: &Entry| script.take(3 * T, resting);
    after_fault(&struck_at(T + 10 * MS), take).breaks(Reopening);
    after_fault(&struck_at(3 * T), take).holds();
}

#[test]
fn the_operator_may_end_or_lengthen_a_reopening() {
    let set = |in_ms, take_ms| {
        after_gap(3000, |script, resting| {
            script.operate(2500 * MS, Operation::Control(Control::Reopen { in_ms }));
            take_after(take_ms)(script, resting);
        })
    };
    set(0, 600).holds();
    set(5000, 5400).breaks(Reopening);
    set(5000, 5600).holds();
}

#[test]
fn only_takes_are_rejected_for_a_reopening_and_only_in_one() {
    let take = order(ACCOUNTS[1], Side::Buy, TimeInForce::ImmediateOrCancel);
    let rejected = |gap_ms, at_us, action: &Action| {
        after_gap(gap_ms, |script, _| drop(script.run(at_us, TAKER, action.clone(), TURNED_AWAY)))
    };
    rejected(1500, 3 * T, &take).holds();
    rejected(1500, 5 * T, &take).breaks(Reopening);
    rejected(100, 3 * T, &take).breaks(Reopening);
    rejected(1500, 3 * T, &quote()).breaks(Reopening);
    rejected(1500, 3 * T, &junk_cancel()).breaks(Reopening);
}

#[test]
fn a_reopening_lasts_as_long_as_the_gap_between_two_blocks_and_no_longer() {
    let take = order(ACCOUNTS[1], Side::Buy, TimeInForce::ImmediateOrCancel);
    let rejected = |at_us| {
        after_gap(3000, |script, _| {
            let old = script.entry(2 * T - 20 * MS, MAKER, junk_cancel());
            script.execute(height(2 * T), &old, DONE);
            script.run(at_us, TAKER, take.clone(), TURNED_AWAY);
        })
    };
    rejected(4900 * MS).holds();
    rejected(5200 * MS).breaks(Reopening);
}

#[test]
fn nobody_is_liquidated_within_2_s_of_the_end_of_a_halt_a_stale_price_or_full_disks() {
    let endings: [fn(&mut Script); 3] = [
        |script| {
            script.operate(T, Operation::Halt { market: MARKET });
            script.operate(6 * T, Operation::Resume { market: MARKET });
        },
        |script| {
            script.outage = (height(T), 30_000);
            script.operate(T, Operation::Control(Control::Reopen { in_ms: 0 }));
            script.run(6 * T, SenderId::ORACLE, Action::Prices(vec![(MARKET, Price(100))]), Effect::Done);
        },
        |script| drop(script.run(6 * T, MAKER, quote(), Effect::Rejected(Rejection::DisksFull))),
    ];
    for end in endings {
        let liquidating_at = |at_us| {
            let mut script = Script::new();
            end(&mut script);
            liquidate(&mut script, at_us);
            script
        };
        liquidating_at(8 * T - 20 * MS).breaks(Reopening);
        liquidating_at(8 * T).holds();
    }
}

#[test]
fn an_order_is_rejected_after_its_own_deadline_and_not_before() {
    // It runs between 1,000 and 1,010 by the venue's clock.
    let with = |deadline, effect| {
        let mut script = Script::new();
        let placement = Placement { order: *quote().order().unwrap(), after: None, deadline };
        script.run(T, MAKER, placement.into(), effect);
        script
    };
    with(Some(1000), RESTS).holds();
    with(Some(999), RESTS).breaks(RefusedButExecuted);
    let late = Effect::Rejected(Rejection::Late);
    with(Some(1010), late).holds();
    with(Some(1011), late).breaks(WronglyThrottled);
    let mut script = with(None, late);
    script.breaks(WronglyThrottled);
    script.outage = (next(T), 9_989);
    script.breaks(WronglyThrottled);
    script.outage.1 += 1;
    script.holds();
}
