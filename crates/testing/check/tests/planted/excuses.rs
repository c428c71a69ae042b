//! What excuses the throttle of a copy under its floor, and what only looks as if it might.

use tidewater_check::Promise::{Late, WronglyThrottled};
use tidewater_check::history::{ConnectionId, Event, Expect, Fault};
use tidewater_types::block::OrderRef;
use tidewater_types::*;

use crate::script::*;

const T: Micros = 1000 * MS;

/// Gateway 0 reads nothing for this long, from 5 s.
fn stall(lasts_ms: u64, holds_clients: bool) -> Fault {
    let (start_us, end_us) = (5 * T, Some(5 * T + lasts_ms * MS));
    Fault { start_us, end_us, gateways: vec![GatewayId(0)], holds_clients, ..fault(&[]) }
}

/// The maker sends at 400 a second, under its floor of 450, through the stall. One copy is throttled.
fn throttled_in(stall: Fault, throttled: u64) -> Script {
    let mut script = Script::new();
    busy_at(&mut script, 5 * T);
    script.facts.faults.push(stall);
    for number in 1..=160 {
        let at_us = 5 * T + (number - 1) * 2500;
        if number == throttled {
            script.refuse(at_us, MAKER, THROTTLED);
        } else {
            burst(&mut script, at_us, MAKER, 1);
        }
    }
    script
}

#[test]
fn a_stall_of_the_holders_own_link_excuses_only_what_is_over_the_floor_as_it_is_released() {
    // At once it may send 1 + 450 × 0.15.
    throttled_in(stall(400, true), 68).breaks(WronglyThrottled);
    throttled_in(stall(400, true), 69).holds();
    throttled_in(stall(400, true), 160).holds();
    throttled_in(stall(100, true), 160).breaks(WronglyThrottled);
    throttled_in(Fault { start_us: 5 * T + 300 * MS, ..stall(400, true) }, 160).breaks(WronglyThrottled);
    throttled_in(Fault { gateways: vec![GatewayId(1)], ..stall(400, true) }, 160).breaks(WronglyThrottled);
}

#[test]
fn what_was_held_up_and_never_arrived_excuses_nothing() {
    let throttled_after_a_stall = |has_arrived: bool| {
        let mut script = Script::new();
        busy_at(&mut script, 5 * T);
        script.facts.faults.push(stall(400, true));
        for at_us in (5 * T..5 * T + 400 * MS).step_by(2500) {
            if has_arrived {
                burst(&mut script, at_us, MAKER, 1);
            } else {
                let entry = script.entry(at_us, MAKER, junk_cancel());
                script.send(at_us, &entry);
            }
        }
        script.refuse(5 * T + 450 * MS, MAKER, THROTTLED);
        script.events.push(Event::Disconnected { connection: ConnectionId(0), at_us: 6 * T });
        script
    };
    throttled_after_a_stall(true).holds();
    throttled_after_a_stall(false).breaks(WronglyThrottled);
}

#[test]
fn a_node_that_pauses_may_not_throttle_its_backlog() {
    throttled_in(stall(400, false), 160).breaks(WronglyThrottled);
    let worker = Fault { gateways: Vec::new(), workers: vec![(ReplicaId(0), Shard(0))], ..stall(400, false) };
    throttled_in(worker, 160).breaks(WronglyThrottled);
}

/// The maker sends 46 at once, which is its floor, and the first `throttled` of them are.
fn burst_with_throttles(throttled: u64) -> Script {
    let mut script = Script::new();
    busy_at(&mut script, 5 * T);
    (0..throttled).for_each(|_| _ = script.refuse(5 * T, MAKER, THROTTLED));
    burst(&mut script, 5 * T, MAKER, 46 - throttled);
    script
}

fn wrong_throttles(script: &Script) -> u64 {
    script.report().violations[&WronglyThrottled]
}

#[test]
fn each_admitted_copy_over_the_floor_excuses_one_under_it() {
    for (over, wrong) in [(0, 3), (1, 2), (3, 0), (9, 0)] {
        let mut script = burst_with_throttles(3);
        burst(&mut script, 5 * T, MAKER, over);
        assert_eq!(wrong_throttles(&script), wrong);
    }
}

#[test]
fn a_key_is_admitted_once_though_each_copy_is_told_that_it_ran() {
    let mut script = Script::new();
    busy_at(&mut script, 5 * T);
    script.refuse(5 * T, MAKER, THROTTLED);
    let entry = script.run(5 * T, MAKER, junk_cancel(), DONE);
    (0..60).for_each(|_| script.answer(5 * T, &entry, outcome(next(5 * T), DONE)));
    script.refuse(5 * T, MAKER, THROTTLED);
    assert_eq!(wrong_throttles(&script), 2);
}

#[test]
fn a_burst_may_not_be_refused_whole() {
    let mut script = burst_with_throttles(46);
    (0..200).for_each(|_| _ = script.refuse(5 * T, MAKER, THROTTLED));
    assert_eq!(wrong_throttles(&script), 46);
}

#[test]
fn only_the_same_holder_and_class_within_100_ms_excuses() {
    let beside = |at_us, sender, action: fn() -> Action, effect| {
        let mut script = burst_with_throttles(1);
        // With the taker there, the maker's floor must still be 46.
        script.facts.weights.push((HolderId(MAKER.0), 1000));
        script.facts.budgets = [4, 46, 25, 25];
        (0..100).for_each(|_| _ = script.run(at_us, sender, action(), effect));
        wrong_throttles(&script)
    };
    assert_eq!(beside(5 * T + 100 * MS, MAKER, junk_cancel, DONE), 0);
    assert_eq!(beside(5 * T + 100 * MS + 1, MAKER, junk_cancel, DONE), 1);
    assert_eq!(beside(5 * T, TAKER, junk_cancel, DONE), 1);
    assert_eq!(beside(5 * T, MAKER, quote, RESTS), 1);
}

#[test]
fn the_100_ms_count_from_each_throttle() {
    // The 47th of the burst is over the floor, and admitted. Copies under the floor are throttled at these times.
    let wrong_at = |times_us: [Micros; 2]| {
        let mut script = Script::new();
        busy_at(&mut script, 5 * T);
        burst(&mut script, 5 * T, MAKER, 47);
        times_us.into_iter().for_each(|at_us| _ = script.refuse(at_us, MAKER, THROTTLED));
        wrong_throttles(&script)
    };
    assert_eq!(wrong_at([5 * T - 100 * MS, 6 * T]), 1);
    assert_eq!(wrong_at([5 * T - 100 * MS - 1, 6 * T]), 2);
    assert_eq!(wrong_at([5 * T + 100 * MS, 6 * T]), 1);
    assert_eq!(wrong_at([5 * T + 100 * MS + 1, 6 * T]), 2);
}

#[test]
fn a_throttle_needs_as_much_cost_to_excuse_it() {
    let wrong_beside = |admitted| {
        let mut script = Script::new();
        busy_at(&mut script, 5 * T);
        let mut many = |count| {
            let orders = vec![OrderRef { sender: MAKER, key: Key::default() }; count];
            script.entry(5 * T, MAKER, Action::CancelMany { orders })
        };
        let (under, over) = (many(46), many(admitted));
        script.answer(5 * T, &under, THROTTLED);
        script.run_in(next(5 * T), 5 * T, &over, Effect::Swept { orders: 0 });
        wrong_throttles(&script)
    };
    assert_eq!([45, 46].map(wrong_beside), [1, 0]);
}

#[test]
fn one_copy_does_not_excuse_a_throttle_on_each_side_of_a_second() {
    let mut script = Script::new();
    busy_at(&mut script, 5 * T);
    script.refuse(5 * T - 50 * MS, MAKER, THROTTLED);
    burst(&mut script, 5 * T - 50 * MS, MAKER, 46);
    script.holds();
    script.refuse(5 * T + 40 * MS, MAKER, THROTTLED);
    assert_eq!(wrong_throttles(&script), 1);
}

#[test]
fn nothing_excuses_the_throttle_of_a_served_group_or_at_an_idle_venue() {
    let mut served = burst_with_throttles(1);
    burst(&mut served, 5 * T, MAKER, 9);
    served.holds();
    served.facts.groups[0].expect = Expect::Served;
    served.breaks(WronglyThrottled);

    let mut idle = Script::new();
    idle.refuse(5 * T, MAKER, THROTTLED);
    burst(&mut idle, 5 * T, MAKER, 49);
    idle.breaks(WronglyThrottled);
}

#[test]
fn nothing_excuses_lateness() {
    let mut script = Script::new();
    busy_at(&mut script, 5 * T);
    let entry = script.entry(5 * T, MAKER, junk_cancel());
    script.run_in(Height(height(5 * T).0 + 4), 5 * T, &entry, DONE);
    burst(&mut script, 5 * T, MAKER, 100);
    script.breaks(Late);
}

#[test]
fn a_cancel_or_an_exit_is_throttled_promptly_or_not_at_all() {
    // Each is far over its share, and arrives in block 500.
    let throttled_after = |wait_us: Micros, action: fn() -> Action| {
        let mut script = Script::new();
        for copies in 0..200 {
            let entry = script.entry(5 * T, MAKER, action());
            if copies < 50 {
                let effect =
                    if action() == quote() { RESTS } else { Effect::Rejected(Rejection::OutOfRange) };
                script.run_in(next(5 * T), 5 * T, &entry, effect);
            } else {
                let at_us = 5 * T + if copies == 199 { wait_us } else { 0 };
                let copy = script.send(5 * T, &entry);
                script.events.push(Event::Replied {
                    copy,
                    at_us,
                    arrived: height(5 * T),
                    verdict: THROTTLED,
                });
            }
        }
        script
    };
    // It may have arrived as late as block 501, 10 ms after it was sent.
    for action in [junk_cancel, || Action::DeadMan { at: None }] {
        throttled_after(260 * MS, action).holds();
        throttled_after(260 * MS + 1, action).breaks(WronglyThrottled);
    }
    throttled_after(T, quote).holds();

    let mut held = throttled_after(T, junk_cancel);
    held.breaks(WronglyThrottled);
    held.facts.faults.push(fault(&[0]));
    held.holds();
    let mut far = throttled_after(800 * MS, junk_cancel);
    far.facts.longest_round_trip_us = 220 * MS;
    far.holds();
}

#[test]
fn nor_is_a_cancel_over_its_share_held_and_then_called_unavailable() {
    let refused_after = |wait_us: Micros| {
        let mut script = Script::new();
        burst(&mut script, 5 * T, MAKER, 60);
        let entry = script.entry(5 * T, MAKER, junk_cancel());
        let copy = script.send(5 * T, &entry);
        let verdict = client::Verdict::Refused(Refusal::Unavailable);
        script.events.push(Event::Replied { copy, at_us: 5 * T + wait_us, arrived: height(5 * T), verdict });
        script
    };
    refused_after(260 * MS).holds();
    refused_after(261 * MS).breaks(WronglyThrottled);
}
