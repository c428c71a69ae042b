use tidewater_check::Promise::{Late, Stalled, WronglyThrottled};
use tidewater_check::history::{Event, Expect, Fault};
use tidewater_types::client::Verdict;
use tidewater_types::*;

use crate::script::*;

const T: Micros = 1000 * MS;
const UNAVAILABLE: Verdict = Verdict::Refused(Refusal::Unavailable);

/// The maker sends `admitted` cancels at once, and one more that is throttled.
fn throttled_after(admitted: u64, prepare: impl FnOnce(&mut Script)) -> Script {
    let mut script = Script::new();
    prepare(&mut script);
    burst(&mut script, 5 * T, MAKER, admitted);
    script.refuse(5 * T, MAKER, THROTTLED);
    script
}

#[test]
fn the_floor_is_the_budget_over_the_weight_of_those_who_sent_within_two_seconds() {
    let floor_allows = |allowed: u64, prepare: &dyn Fn(&mut Script)| {
        let prepare = |script: &mut Script| {
            busy_at(script, 5 * T);
            prepare(script);
        };
        throttled_after(allowed - 1, prepare).breaks(WronglyThrottled);
        throttled_after(allowed, prepare).holds();
    };
    floor_allows(46, &|_| ());
    floor_allows(23, &|script| burst(script, 3 * T, TAKER, 1));
    floor_allows(23, &|script| burst(script, 7 * T, TAKER, 1));
    floor_allows(46, &|script| burst(script, 3 * T - 1, TAKER, 1));
    floor_allows(46, &|script| burst(script, 7 * T + 1, TAKER, 1));
    floor_allows(31, &|script| {
        burst(script, 5 * T, TAKER, 1);
        script.facts.weights.push((HolderId(MAKER.0), 2));
    });
    // Over the last 500 ms it may send 1 + 450 × 0.6.
    floor_allows(21, &|script| burst(script, 5 * T - 500 * MS, MAKER, 250));
    floor_allows(46, &|script| burst(script, 4 * T - 1, MAKER, 600));
}

#[test]
fn keys_of_one_holder_draw_on_one_floor() {
    let with_agent = |holder: SenderId| {
        throttled_after(10, |script| {
            script.facts.senders[2].holder = HolderId(holder.0);
            burst(script, 5 * T, AGENT, 45);
        })
    };
    with_agent(AGENT).breaks(WronglyThrottled);
    with_agent(MAKER).holds();
}

#[test]
fn a_message_uses_as_much_share_as_it_has_parts() {
    let after_cancelling = |parts: usize| {
        throttled_after(0, |script| {
            busy_at(script, 5 * T);
            let orders = vec![block::OrderRef { sender: MAKER, key: Key::default() }; parts];
            script.run(5 * T, MAKER, Action::CancelMany { orders }, Effect::Swept { orders: 0 });
        })
    };
    after_cancelling(45).breaks(WronglyThrottled);
    after_cancelling(46).holds();
    // A mass quote that is cut down to its cancels was throttled. The venue is idle up to 50.
    let cut_down = |slots: usize| {
        let mut script = Script::new();
        let quotes = |count| vec![(Price(100), Size(1)); count];
        let (account, market, bids, asks) = (ACCOUNTS[0], MarketId(0), quotes(25), quotes(slots - 25));
        let ladder = orders::Ladder { account, market, bids, asks, cancels_only: false };
        script.run(T, MAKER, Action::Quote(Box::new(ladder)), Effect::Rejected(Rejection::CancelsOnly));
        script
    };
    cut_down(50).breaks(WronglyThrottled);
    cut_down(51).holds();
}

#[test]
fn a_mass_quote_that_ran_as_a_pull_was_throttled_whatever_its_outcome_says() {
    let superseded = |cancels_only| {
        let mut script = Script::new();
        let (account, market, bids) = (ACCOUNTS[0], MarketId(0), vec![(Price(100), Size(1))]);
        let ladder = orders::Ladder { account, market, bids, asks: Vec::new(), cancels_only: false };
        let sent = script.entry(T, MAKER, Action::Quote(Box::new(ladder.clone())));
        let ran =
            Entry { action: Action::Quote(Box::new(orders::Ladder { cancels_only, ..ladder })), ..sent };
        let effect = Effect::Rejected(Rejection::Superseded);
        script.execute(next(T), &ran, effect);
        script.answer(T, &sent, outcome(next(T), effect));
        script
    };
    superseded(false).holds();
    superseded(true).breaks(WronglyThrottled);
}

#[test]
fn duplicates_use_no_share() {
    let script = throttled_after(40, |script| {
        busy_at(script, 5 * T);
        let entry = script.run(T, MAKER, junk_cancel(), DONE);
        let duplicate =
            Verdict::Outcome { outcome: Outcome { height: next(T), effect: DONE }, duplicate: true };
        (0..100).for_each(|_| script.answer(5 * T, &entry, duplicate.clone()));
    });
    script.breaks(WronglyThrottled);
}

#[test]
fn an_idle_venue_throttles_nobody() {
    throttled_after(49, |_| ()).breaks(WronglyThrottled);
    throttled_after(50, |_| ()).holds();
    throttled_after(49, |script| busy_at(script, 7 * T - MS)).holds();
    throttled_after(49, |script| busy_at(script, 7 * T + MS)).breaks(WronglyThrottled);
    throttled_after(49, |script| busy_at(script, 3 * T)).holds();
    throttled_after(49, |script| busy_at(script, 3 * T - MS)).breaks(WronglyThrottled);
}

#[test]
fn a_served_group_is_always_within_its_share() {
    throttled_after(500, |script| script.facts.groups[0].expect = Expect::Served).breaks(WronglyThrottled);
}

#[test]
fn a_group_that_should_be_throttled_must_be() {
    let expect = |script: &mut Script| script.facts.groups[0].expect = Expect::Throttled;
    throttled_after(500, expect).holds();
    let mut script = Script::new();
    expect(&mut script);
    let report = script.report();
    assert!(!report.ok && report.unmet[0].contains("busy"));
}

#[test]
fn faults_excuse_unavailable_and_expiry_only_near_their_edges_or_without_a_quorum() {
    let refused = |at_us, verdict: &Verdict, fault: &Fault| {
        let mut script = Script::new();
        script.facts.faults.push(fault.clone());
        script.refuse(at_us, QUIET, verdict.clone());
        script
    };
    let three = fault(&[0, 1, 2]);
    for verdict in [UNAVAILABLE, Verdict::Expired, Verdict::InDoubt] {
        for at_us in [3 * T, 5 * T, 7 * T, 9 * T] {
            refused(at_us, &verdict, &three).holds();
        }
        for at_us in [3 * T - 1, 5 * T + 1, 7 * T - 1, 9 * T + 1] {
            refused(at_us, &verdict, &three).breaks(WronglyThrottled);
        }
    }
    refused(6 * T, &UNAVAILABLE, &fault(&[0, 1, 2, 3])).holds();
    refused(6 * T, &UNAVAILABLE, &Fault { workers: vec![(ReplicaId(3), Shard(1))], ..three.clone() }).holds();
    refused(6 * T, &UNAVAILABLE, &Fault { gateways: vec![GatewayId(0)], ..three.clone() }).holds();
    refused(6 * T, &UNAVAILABLE, &Fault { gateways: vec![GatewayId(1)], ..three.clone() })
        .breaks(WronglyThrottled);
    refused(4 * T, &THROTTLED, &fault(&[0, 1, 2, 3])).breaks(WronglyThrottled);
}

#[test]
fn a_killed_replica_restores_the_quorum_only_in_a_cold_start_of_six() {
    let after_return_of = |returning: &[u8], gone: &[u8]| {
        let mut script = Script::new();
        script.facts.faults.push(Fault {
            killed: true,
            start_us: T,
            end_us: Some(2 * T),
            ..fault(returning)
        });
        script.facts.faults.push(Fault { killed: true, start_us: T, end_us: None, ..fault(gone) });
        script.refuse(6 * T, QUIET, UNAVAILABLE);
        script
    };
    after_return_of(&[0, 1], &[2, 3]).holds();
    after_return_of(&[0, 1, 2], &[3]).breaks(WronglyThrottled);
    after_return_of(&[0], &[2, 3]).breaks(WronglyThrottled);
}

#[test]
fn once_only_four_have_run_for_ten_seconds_a_restart_restores_the_quorum() {
    let after_restart_of = |restarted: &[u8], start_us| {
        let mut script = Script::new();
        script.facts.end_us = 20 * T;
        script.facts.faults.push(Fault { start_us: T, end_us: None, ..fault(&[0, 1, 2]) });
        script.facts.faults.push(Fault { killed: true, start_us, end_us: Some(12 * T), ..fault(restarted) });
        script.refuse(14 * T, QUIET, UNAVAILABLE);
        script.report().examples.contains_key(&WronglyThrottled)
    };
    assert!(after_restart_of(&[3], 11 * T));
    assert!(!after_restart_of(&[3], 11 * T - 1) && !after_restart_of(&[3, 4], 11 * T));
}

#[test]
fn the_fourth_block_is_late_unless_the_sender_was_over_its_share() {
    let waiting = |blocks: u64, ahead: u64| {
        let mut script = Script::new();
        burst(&mut script, T, MAKER, ahead);
        let entry = script.entry(T, MAKER, junk_cancel());
        script.run_in(Height(height(T).0 + blocks), T, &entry, DONE);
        script
    };
    waiting(3, 0).holds();
    waiting(4, 0).breaks(Late);
    waiting(4, 100).holds();
}

#[test]
fn waiting_in_a_socket_is_late_beyond_one_message_in_a_thousand() {
    let with_delayed = |delayed: usize| {
        let mut script = Script::new();
        burst(&mut script, T, QUIET, 1500);
        let sent = script.events.iter_mut().rev().filter_map(|event| match event {
            Event::Sent(sent) => Some(sent),
            _ => None,
        });
        sent.take(delayed).for_each(|sent| sent.seen.0 -= 3);
        script
    };
    with_delayed(1).holds();
    with_delayed(2).breaks(Late);
}

#[test]
fn the_longest_gap_depends_on_the_topology_and_on_what_failed() {
    let allows = |gap_ms: u64, prepare: &dyn Fn(&mut Script)| {
        let mut script = Script::new();
        prepare(&mut script);
        script.stall_us = 4 * T + 1..4 * T + gap_ms * MS;
        script.holds();
        script.stall_us.end += MS;
        script.breaks(Stalled);
    };
    allows(250, &|_| ());
    allows(880, &|script| script.facts.longest_round_trip_us = 220 * MS);
    allows(250, &|script| script.facts.faults.push(fault(&[0, 1, 2])));
    allows(250, &|script| {
        script.facts.faults.push(Fault { workers: vec![(ReplicaId(0), Shard(0))], ..fault(&[]) })
    });
    let slow = |replicas: &[u8]| Fault { primaries: Vec::new(), ..delay(replicas) };
    allows(250, &|script| script.facts.faults.push(slow(&[0, 1, 2])));
    allows(1200, &|script| script.facts.faults.extend([slow(&[0, 1, 2]), slow(&[3])]));
    allows(1300, &|script| {
        script.facts.longest_round_trip_us = 25 * MS;
        script.facts.faults.push(slow(&[0, 1, 2, 3, 4, 5, 6]));
    });
    // The gap counts from the return of a quorum, even by primaries that were started afresh.
    allows(4250, &|script| script.facts.faults.push(fault(&[0, 1, 2, 3])));
    allows(4250, &|script| script.facts.faults.push(Fault { killed: true, ..fault(&[0, 1, 2, 3]) }));
    allows(4250, &|script| {
        let workers = (0..4).map(|replica| (ReplicaId(replica), Shard(0))).collect();
        script.facts.faults.push(Fault { workers, killed: true, ..fault(&[]) })
    });
    allows(4880, &|script| {
        script.facts.longest_round_trip_us = 220 * MS;
        script.facts.faults.push(Fault { killed: true, ..fault(&[0, 1, 2, 3, 4, 5, 6]) });
    });
}

/// Adds 300 ms to the round trips of these replicas, which by itself would count as cutting them off.
fn delay(replicas: &[u8]) -> Fault {
    let fault = fault(replicas);
    Fault { slowed: fault.primaries.clone(), added_round_trip_us: 300 * MS, ..fault }
}

#[test]
fn a_venue_that_is_slow_everywhere_must_serve_but_one_with_full_disks_need_not() {
    let refused = |fault: Fault| {
        let mut script = Script::new();
        script.facts.faults.push(fault);
        script.refuse(6 * T, QUIET, UNAVAILABLE);
        script
    };
    refused(Fault { gateways: vec![GatewayId(0)], ..delay(&[0, 1, 2]) }).holds();
    refused(Fault { gateways: vec![GatewayId(0)], ..delay(&[0, 1, 2, 3]) }).breaks(WronglyThrottled);
    refused(Fault { affected: vec![GatewayId(0)], ..fault(&[]) }).breaks(WronglyThrottled);
    refused(Fault { disks_full: true, ..fault(&[]) }).holds();
    refused(Fault { disks_full: true, end_us: Some(4500 * MS), ..fault(&[]) }).breaks(WronglyThrottled);
}

#[test]
fn blocks_that_stop_for_good_have_stalled() {
    let mut script = Script::new();
    script.stall_us = 9 * T..20 * T;
    script.breaks(Stalled);
}

#[test]
fn only_an_order_that_has_waited_a_second_may_be_rejected_for_that() {
    let rejected_after = |wait_us: Micros, action: Action| {
        let mut script = Script::new();
        (0..3).for_each(|_| busy_at(&mut script, 5 * T));
        burst(&mut script, 5 * T, MAKER, 100);
        let (entry, effect) = (script.entry(5 * T, MAKER, action), Effect::Rejected(Rejection::Overloaded));
        let (copy, at_us) = (script.send(5 * T, &entry), 5 * T + wait_us);
        let verdict = outcome(height(at_us), effect);
        script.events.push(Event::Replied { copy, at_us, arrived: height(5 * T), verdict });
        script.execute(height(at_us), &entry, effect);
        script
    };
    rejected_after(T, quote()).holds();
    rejected_after(T - 1, quote()).breaks(WronglyThrottled);
    rejected_after(T, Action::Cancel { order: Key::new(0, 1) }).breaks(WronglyThrottled);
}
