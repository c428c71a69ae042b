use tidewater_check::Promise::{Unfair, WronglyThrottled};
use tidewater_check::history::{ConnectionId, Event};
use tidewater_types::block::{OrderRef, Record};
use tidewater_types::detail::Detail;
use tidewater_types::*;

use crate::script::*;

const T: Micros = 1000 * MS;

/// Two holders each offer 2,000 cancels a second until the run ends, and get this many in each 100 ms.
fn overload(admitted: [u64; 2]) -> Script {
    traffic(|_| admitted.map(|admitted| (200, admitted)))
}

/// For each 100 ms from 1 s to 6 s, what two holders offer and what they get. The last 2 s are the last
/// window that is judged.
fn traffic(offered_and_admitted: impl Fn(Micros) -> [(u64, u64); 2]) -> Script {
    let mut script = Script::new();
    script.facts.end_us = 6 * T;
    for at_us in (T..6 * T).step_by(100 * MS as usize) {
        for (sender, (offered, admitted)) in [MAKER, TAKER].into_iter().zip(offered_and_admitted(at_us)) {
            burst(&mut script, at_us, sender, admitted);
            for number in 0..offered - admitted {
                script.refuse(at_us + number % 10 * 10 * MS, sender, THROTTLED);
            }
        }
    }
    script
}

fn offer(script: &mut Script, at_us: Micros, sender: SenderId, offered: u64, admitted: u64) {
    burst(script, at_us, sender, admitted);
    (admitted..offered).for_each(|_| drop(script.refuse(at_us, sender, THROTTLED)));
}

#[test]
fn overload_must_fill_the_capacity_and_no_more() {
    overload([45, 45]).holds();
    overload([55, 55]).holds();
    overload([44, 44]).breaks(Unfair);
    overload([56, 56]).breaks(Unfair);
}

#[test]
fn overload_must_be_split_by_weight() {
    overload([54, 46]).holds();
    overload([56, 44]).breaks(Unfair);
    for (admitted, fair) in [([50, 50], false), ([66, 34], true)] {
        let mut script = overload(admitted);
        script.facts.weights.push((HolderId(MAKER.0), 2));
        if fair { script.holds() } else { script.breaks(Unfair) }
    }
}

#[test]
fn a_copy_whose_reply_was_lost_used_share_if_a_look_up_found_that_it_ran() {
    let with_unheard = |admitted: [u64; 2]| {
        let mut script = overload(admitted);
        for at_us in (T..6 * T).step_by(5 * MS as usize) {
            let entry = script.entry(at_us, MAKER, junk_cancel());
            let outcome = Outcome { height: next(at_us), effect: DONE };
            let fate = Fate::Ran { content: entry.action.fingerprint(), outcome };
            script.send(at_us, &entry);
            script.execute(outcome.height, &entry, DONE);
            script.events.push(Event::LookedUp { sender: MAKER, key: entry.key, at_us: at_us + T, fate });
        }
        script.events.push(Event::Disconnected { connection: ConnectionId(0), at_us: 7 * T });
        script
    };
    with_unheard([30, 50]).holds();
    with_unheard([50, 50]).breaks(Unfair);
}

#[test]
fn a_fault_excuses_unfairness() {
    let mut script = overload([60, 30]);
    script.breaks(Unfair);
    script.facts.faults.push(fault(&[0]));
    script.holds();
}

/// The 100 ms that starts this many tenths before the end, and those after it.
fn is_in_last(tenths: u64, at_us: Micros) -> bool {
    at_us >= 6 * T - tenths * 100 * MS
}

#[test]
fn overload_that_stops_dead_is_fair() {
    let mut script = overload([50, 50]);
    script.facts.end_us = 10 * T;
    script.holds();
}

#[test]
fn a_lull_of_over_200_ms_lowers_the_least_to_nine_tenths_of_the_dues() {
    let with_lull = |tenths, admitted| {
        traffic(|at_us| [if is_in_last(tenths, at_us) { (0, 0) } else { (200, admitted) }; 2])
    };
    with_lull(3, 50).holds();
    with_lull(3, 44).breaks(Unfair);
    // Two idle slices are no exception: 18 full ones are then just enough.
    with_lull(2, 50).holds();
    with_lull(2, 49).breaks(Unfair);
    // A lull is not only silence, and what is offered in it is due.
    let thin =
        |admitted| traffic(|at_us| [if is_in_last(10, at_us) { (50, admitted) } else { (200, 50) }; 2]);
    thin(50).holds();
    assert!(thin(39).report().violations[&Unfair] > 0);
}

#[test]
fn a_lull_may_begin_inside_a_slice() {
    let stopping_at = |last_us: Micros| {
        let mut script = traffic(|at_us| [if is_in_last(3, at_us) { (0, 0) } else { (200, 50) }; 2]);
        for sender in [MAKER, TAKER] {
            offer(&mut script, 5700 * MS, sender, 100, 46);
            offer(&mut script, last_us, sender, 100, 0);
        }
        script
    };
    stopping_at(5789 * MS).holds();
    stopping_at(5790 * MS).breaks(Unfair);
}

/// The holders that are found to have had the wrong part in the window from 4 s, which is the only one judged.
fn wronged(taker_gone_tenths: u64, taker_was_throttled: bool, together: [u64; 2]) -> u64 {
    let script = traffic(|at_us| match at_us {
        ..2_000_000 => [(0, 0); 2],
        _ if is_in_last(taker_gone_tenths, at_us) => [(200, 100), (0, 0)],
        _ if is_in_last(20, at_us) && !taker_was_throttled => {
            [(200, together[0]), (together[1], together[1])]
        }
        _ => together.map(|admitted| (200, admitted)),
    });
    script.report().violations[&Unfair]
}

#[test]
fn beside_a_holder_that_eases_off_another_gets_from_its_part_to_its_sliced_part() {
    // The maker's part is 1,000. With the taker gone for 1 s its sliced part is 1,500, so it may get 1,655.
    assert_eq!(wronged(10, true, [65, 35]), 0);
    assert_eq!(wronged(10, true, [66, 34]), 1);
    // Gone for 300 ms, it may get from 895 to 1,270.
    assert_eq!([34, 35, 57, 58].map(|got| wronged(3, true, [got, 100 - got])), [1, 0, 0, 1]);
    // 200 ms is no exception, so it may get 1,100.
    assert_eq!([50, 51].map(|got| wronged(2, true, [got, 100 - got])), [0, 1]);
    // Nor is a holder that was never throttled: the maker's part is then 1,000, and it gets 912 or 895.
    assert_eq!([36, 35].map(|got| wronged(3, false, [got, 100 - got])), [0, 1]);
}

#[test]
fn the_committed_capacity_is_followed_down_to_the_floor() {
    let committed = |per_second, floor, admitted| {
        let mut script = overload([admitted; 2]);
        script.facts.capacity_floor = floor;
        script.commit_capacity(0, per_second);
        script
    };
    committed(600, Some(500), 30).holds();
    committed(600, Some(500), 26).breaks(Unfair);
    committed(600, Some(500), 34).breaks(Unfair);
    committed(600, Some(800), 35).breaks(Unfair);
    committed(600, Some(800), 36).holds();
    committed(600, None, 44).breaks(Unfair);
    committed(600, None, 45).holds();
}

#[test]
fn the_capacity_that_the_machines_carry_is_followed_until_it_is_given_back() {
    let found = |figures: &[Option<u32>], admitted| {
        let mut script = overload([admitted; 2]);
        script.facts.capacity_floor = Some(500);
        figures.iter().for_each(|&per_s| script.record(next(0), Record::Capacity { per_s }));
        script
    };
    found(&[Some(600)], 30).holds();
    found(&[Some(600)], 50).breaks(Unfair);
    found(&[Some(100)], 22).breaks(Unfair);
    found(&[Some(5_000)], 50).holds();
    found(&[Some(600), None], 30).breaks(Unfair);
}

#[test]
fn a_message_counts_by_the_cost_that_its_block_shows() {
    let with_one_more = |cost| {
        let mut script = overload([50, 50]);
        for at_us in (T..6 * T).step_by(100 * MS as usize) {
            let action = Action::DeadMan { at: None };
            let Entry { sender, key, .. } = script.run(at_us, MAKER, action, Effect::Done);
            let message = OrderRef { sender, key };
            script.record(next(at_us), Record::Detail { message, detail: Detail::Cost(cost) });
        }
        script
    };
    with_one_more(10).holds();
    with_one_more(11).breaks(Unfair);
}

#[test]
fn shares_and_slices_follow_a_change_of_capacity() {
    let halved_at_4_s = |later| {
        let mut script = traffic(|at_us| [(200, if at_us < 4 * T { 50 } else { later }); 2]);
        script.facts.capacity_floor = Some(100);
        script.commit_capacity(4 * T - 10 * MS, 500);
        script
    };
    halved_at_4_s(25).holds();
    halved_at_4_s(50).breaks(Unfair);
    // A lone holder's floor is then 23 cancels at once, and the venue is idle up to 25.
    let throttled_after = |admitted| {
        let mut script = Script::new();
        script.facts.capacity_floor = Some(100);
        script.commit_capacity(0, 500);
        offer(&mut script, 5 * T, MAKER, admitted + 1, admitted);
        script
    };
    throttled_after(24).breaks(WronglyThrottled);
    throttled_after(25).holds();
}

#[test]
fn a_lull_may_be_scattered_and_its_dues_follow_the_committed_capacity() {
    let silent_at = |tenths: &[u64], committed, admitted| {
        let is_silent = |at_us| tenths.contains(&(at_us / (100 * MS)));
        let mut script = traffic(|at_us| [if is_silent(at_us) { (0, 0) } else { (200, admitted) }; 2]);
        script.facts.capacity_floor = Some(500);
        script.commit_capacity(0, committed);
        script
    };
    silent_at(&[49, 54, 59], 1_000, 50).holds();
    silent_at(&[54, 59], 1_000, 49).breaks(Unfair);
    // The only window that is judged ends with the lull.
    let last_window = |committed, admitted| {
        let mut script = traffic(|at_us| match at_us {
            ..2_000_000 | 5_700_000.. => [(0, 0); 2],
            _ => [(200, admitted); 2],
        });
        script.facts.capacity_floor = Some(500);
        script.commit_capacity(0, committed);
        script
    };
    last_window(600, 28).holds();
    last_window(600, 26).breaks(Unfair);
    last_window(100, 23).holds();
    last_window(100, 22).breaks(Unfair);
}

#[test]
fn only_messages_within_their_share_raise_the_most_to_admit() {
    let is_unfair_beside_exits = |sender, admitted| {
        let mut script = overload([admitted; 2]);
        for at_us in (T..6 * T).step_by(100 * MS as usize) {
            (0..150).for_each(|_| _ = script.run(at_us, sender, Action::DeadMan { at: None }, Effect::Done));
        }
        script.report().violations[&Unfair] > 0
    };
    // They need 3,000 in the window, so it may admit 3,300.
    assert_eq!([7, 8].map(|admitted| is_unfair_beside_exits(QUIET, admitted)), [false, true]);
    assert!(is_unfair_beside_exits(AGENT, 7));
}

/// The maker's share is 55 a second. It offers a message of 200 in each 100 ms, and gets those that `admits`. The taker
/// gets the rest of the capacity.
fn with_large_messages(end_us: Micros, admits: impl Fn(Micros) -> bool) -> Script {
    with_large_messages_every(100 * MS, end_us, admits)
}

fn with_large_messages_every(gap_us: Micros, end_us: Micros, admits: impl Fn(Micros) -> bool) -> Script {
    let mut script = Script::new();
    script.facts.end_us = end_us;
    script.facts.weights.push((HolderId(TAKER.0), 17));
    for at_us in (0..end_us).step_by(100 * MS as usize) {
        offer(&mut script, at_us, TAKER, 200, 94);
        if at_us % gap_us > 0 {
            continue;
        }
        let orders = vec![OrderRef { sender: MAKER, key: Key::default() }; 200];
        let entry = script.entry(at_us, MAKER, Action::CancelMany { orders });
        if admits(at_us) {
            script.run_in(next(at_us), at_us, &entry, Effect::Swept { orders: 0 });
        } else {
            script.answer(at_us, &entry, THROTTLED);
        }
    }
    script
}

#[test]
fn bounds_widen_by_one_large_message_but_only_once_in_a_steady_overload() {
    let (none, every_2_s) = (|_| false, |at_us| at_us % (2 * T) == 0);
    with_large_messages(4 * T, none).holds();
    with_large_messages(4 * T, every_2_s).holds();
    with_large_messages(4 * T, |at_us| at_us % T == 0).breaks(Unfair);
    with_large_messages(10 * T, |at_us| at_us % (4 * T) == 0).holds();
    with_large_messages(10 * T, none).breaks(Unfair);
    with_large_messages(10 * T, every_2_s).breaks(Unfair);
}

#[test]
fn so_do_the_venues() {
    // One message of 200 is refused in each 2 s, so the venue must admit 1,800 - 199 in those.
    let admitting = |each_tenth, end_us| {
        let mut script = Script::new();
        script.facts.end_us = end_us;
        (0..end_us)
            .step_by(100 * MS as usize)
            .for_each(|at_us| offer(&mut script, at_us, TAKER, 200, each_tenth));
        for at_us in (0..end_us).step_by(2 * T as usize) {
            let orders = vec![OrderRef { sender: MAKER, key: Key::default() }; 200];
            let entry = script.entry(at_us, MAKER, Action::CancelMany { orders });
            script.answer(at_us, &entry, THROTTLED);
        }
        script
    };
    admitting(81, 4 * T).holds();
    admitting(80, 4 * T).breaks(Unfair);
    admitting(88, 10 * T).holds();
    admitting(87, 10 * T).breaks(Unfair);
}

#[test]
fn a_holder_that_sends_large_messages_twice_a_second_may_not_be_starved() {
    with_large_messages_every(500 * MS, 40 * T, |at_us| at_us % (4 * T) == 0).holds();
    with_large_messages_every(500 * MS, 40 * T, |_| false).breaks(Unfair);
    with_large_messages_every(500 * MS, 10 * T, |at_us| at_us % (2 * T) == 0).breaks(Unfair);
}

#[test]
fn one_holders_large_messages_widen_no_other_holders_bounds() {
    let mut script = overload([56, 44]);
    let orders = vec![OrderRef { sender: AGENT, key: Key::default() }; 500];
    for at_us in [3 * T, 5 * T] {
        let entry = script.entry(at_us, AGENT, Action::CancelMany { orders: orders.clone() });
        script.answer(at_us, &entry, THROTTLED);
    }
    script.breaks(Unfair);
}

/// Cancels have all the capacity, so each of ten holders' floors is its share: 10 in 100 ms. The maker sends evenly. The
/// taker has the weight of the other nine, and gets the rest.
fn beside_a_flood(offered_per_s: u64, admitted_per_s: u64) -> Script {
    let mut script = Script::new();
    (script.facts.end_us, script.facts.budgets) = (8 * T, [0, 100, 0, 0]);
    script.facts.weights.push((HolderId(TAKER.0), 9));
    for number in 0..7 * offered_per_s {
        let is_admitted = number < 20 || number * admitted_per_s % offered_per_s < admitted_per_s;
        offer(&mut script, T + number * T / offered_per_s, MAKER, 1, is_admitted.into());
    }
    for at_us in (T..8 * T).step_by(100 * MS as usize) {
        offer(&mut script, at_us, TAKER, 200, if at_us == T { 91 } else { 88 });
    }
    script
}

#[test]
fn what_cannot_be_told_from_the_floor_may_be_admitted_but_a_flooder_gets_no_such_room() {
    beside_a_flood(116, 116).holds();
    beside_a_flood(119, 119).breaks(Unfair);
    let mut one_more = beside_a_flood(116, 116);
    let entry = one_more.entry(7 * T + 999 * MS, MAKER, junk_cancel());
    one_more.record(next(8 * T), Record::Detail { message: name(&entry), detail: Detail::Cost(10) });
    one_more.run_in(next(8 * T), 7 * T + 999 * MS, &entry, DONE);
    one_more.breaks(Unfair);
    beside_a_flood(1000, 108).holds();
    beside_a_flood(1000, 113).breaks(Unfair);
}

/// The maker floods alone until a crowd, with the weight of nine, joins 50 ms into the only window that is judged. The
/// maker then gets `after` in each 100 ms, and the crowd the rest.
fn joined_by_a_crowd(after: u64) -> Script {
    let mut script = Script::new();
    script.facts.end_us = 6 * T;
    script.facts.weights.push((HolderId(TAKER.0), 9));
    script.facts.group_edges_us.push(4050 * MS);
    for at_us in (2 * T..6 * T).step_by(50 * MS as usize) {
        if at_us <= 4 * T {
            offer(&mut script, at_us, MAKER, 100, 50);
        } else {
            offer(&mut script, at_us, MAKER, 100, after / 2);
            offer(&mut script, at_us, TAKER, 100, 50 - after / 2);
        }
    }
    script
}

#[test]
fn a_slice_ends_where_a_group_starts_and_old_flooders_do_not_keep_their_level() {
    let mut script = joined_by_a_crowd(10);
    script.holds();
    script.facts.group_edges_us.clear();
    script.breaks(Unfair);
    // Its sliced part is 245, so it may get 274.
    joined_by_a_crowd(12).breaks(Unfair);
    joined_by_a_crowd(50).breaks(Unfair);
}

#[test]
fn a_group_that_starts_outside_a_window_changes_nothing_in_it() {
    // Its part is 1,000, and 1,102 is within a tenth and 5 of that. The only window that is judged is from 3 s to 5 s.
    let with_edge = |at_us| {
        let mut script =
            traffic(|at_us| if at_us == 4 * T { [(200, 57), (200, 43)] } else { [(200, 55), (200, 45)] });
        (script.facts.end_us, script.facts.group_edges_us) = (5 * T, vec![at_us]);
        script
    };
    with_edge(3 * T + 1).holds();
    with_edge(5 * T - 1).holds();
    with_edge(3 * T).breaks(Unfair);
    with_edge(5 * T).breaks(Unfair);
}
