//! Copies that wait for a slow link are not sent again.

use tidewater_types::Refusal;
use tidewater_types::client::{Request, Verdict};
use tidewater_types::peer::{Decline, ToGateway};

use crate::rig::*;
use crate::sick_replicas::ails;

/// The venue goes on without an order, for half a second in which `each_turn` runs every 10 ms.
fn pass_over_an_order(mut each_turn: impl FnMut(&mut Rig, u64)) -> Rig {
    let mut rig = Rig::new();
    rig.committing = true;
    rig.submit_order(1);
    assert_eq!(rig.submission().0, worker(0));
    for turn in 0..50 {
        each_turn(&mut rig, turn);
        rig.run_ms(10);
    }
    rig
}

fn tell_of_a_queue(rig: &mut Rig, _turn: u64) {
    rig.hear(worker(0), ToGateway::CutOff(false));
}

#[test]
fn a_worker_keeps_its_copies_for_as_long_as_it_says_that_they_are_queued() {
    let mut rig = pass_over_an_order(tell_of_a_queue);
    assert_eq!(rig.submissions, []);
    rig.faults.insert(worker(0), Fault::Silent);
    rig.run_ms(100);
    assert_eq!(rig.submission().0, worker(1));
}

#[test]
fn cancels_that_are_queued_get_no_second_copy() {
    for is_queued in [true, false] {
        let mut rig = Rig::new();
        rig.committing = true;
        rig.submit_cancel(1);
        assert_eq!(rig.submission().0, worker(0));
        for turn in 0..30 {
            if is_queued {
                tell_of_a_queue(&mut rig, turn);
            }
            rig.run_ms(10);
        }
        assert_eq!(rig.submissions.is_empty(), is_queued);
    }
}

#[test]
fn one_that_takes_no_more_keeps_them_too() {
    let mut rig = pass_over_an_order(|rig, turn| {
        tell_of_a_queue(rig, turn);
        if turn == 5 {
            rig.faults.insert(worker(0), Fault::Unfit);
        }
    });
    assert_eq!(rig.submissions, []);
    rig.submit_order(2);
    assert_eq!(rig.submission().0, worker(1));
    rig.run_ms(50);
    assert_eq!(rig.submission().0, worker(1));
}

#[test]
fn a_link_that_drops_ends_the_wait_at_once() {
    let mut rig = pass_over_an_order(tell_of_a_queue);
    rig.faults.insert(worker(0), Fault::Down);
    rig.run_ms(1);
    assert_eq!(rig.submission().0, worker(1));
}

#[test]
fn the_gateways_own_queue_counts_only_while_it_moves() {
    for moves in [true, false] {
        let rig = pass_over_an_order(|rig, turn| {
            let [urgent, _] = rig.out.queues_mut().0.entry(worker(0)).or_default();
            urgent.measure(rig.now.mono_us, 1 << 20, if moves { turn } else { 0 }, 14_000);
        });
        assert_eq!(rig.submissions.is_empty(), moves);
    }
}

#[test]
fn a_duplicate_waits_for_the_attempt_that_is_queued_at_another_worker() {
    let mut rig = Rig::new();
    rig.submit_order(1);
    let first = rig.submission();
    rig.decline(&first, Decline::Duplicate);
    for _ in 0..50 {
        rig.hear(worker(1), ToGateway::CutOff(false));
        rig.run_ms(10);
    }
    assert_eq!(rig.submissions, []);
    rig.run_ms(300);
    assert!(rig.submissions[0].1.insist);
}

#[test]
fn a_copy_that_a_full_worker_declines_is_refused_at_once_by_a_gateway_that_ails_and_stays() {
    let mut rig = Rig::new();
    rig.submit_cancel(1);
    let sent = rig.submission();
    rig.decline(&sent, Decline::Full);
    assert_eq!(rig.verdicts(), [(1, Verdict::Refused(Refusal::Unavailable))]);
    assert!(ails(&mut rig));
    rig.run_ms(600);
    assert!(!ails(&mut rig));
    rig.submit_cancel(2);
    assert_eq!((rig.submission().0, rig.metric("gateway_moves_total")), (worker(0), 0.0));
}

#[test]
fn a_copy_that_an_earlier_worker_may_have_batched_is_not_refused_for_a_full_one() {
    let mut rig = Rig::new();
    rig.submit_order(1);
    rig.submission();
    rig.faults.insert(worker(0), Fault::Down);
    rig.run_ms(1);
    let again = rig.submission();
    rig.decline(&again, Decline::Full);
    assert_eq!(rig.verdicts(), []);
}

#[test]
fn a_copy_gets_nearly_all_of_its_two_seconds_while_its_worker_delivers_others() {
    let mut rig = Rig::new();
    rig.committing = true;
    rig.submit_order(0);
    let mut doubted_ms = None;
    for id in 1..250 {
        let entry = rig.submit_cancel(id);
        rig.run_ms(10);
        rig.notify(&entry, ran(&entry));
        doubted_ms = doubted_ms.or(rig.verdicts().contains(&(0, Verdict::InDoubt)).then_some(10 * id));
    }
    assert!(doubted_ms.is_some_and(|ms| (1_600..2_000).contains(&ms)), "{doubted_ms:?}");
}

#[test]
fn a_flood_waits_at_the_gateway_for_another_replicas_link_and_quiet_cancels_pass_it() {
    let mut rig = Rig::new();
    rig.faults.insert(worker(0), Fault::Down);
    rig.run_ms(200);
    rig.connect(tidewater_gateway::ConnectionId(2), &[BOB]);
    let set_room = |rig: &mut Rig, room_bytes: u64| {
        let [urgent, _] = rig.out.queues_mut().0.entry(worker(1)).or_default();
        urgent.measure(rig.now.mono_us, 28_000 - room_bytes, rig.now.mono_us, 14_000);
    };
    set_room(&mut rig, 0);
    let keys = Vec::from_iter((0..100).map(|id| rig.submit_cancel(id).key));
    let entry = tidewater_types::Entry { sender: BOB, ..rig.cancel() };
    rig.send(tidewater_gateway::ConnectionId(2), Request::Submit { id: 0, entry });
    let senders = Vec::from_iter(rig.submissions.drain(..).map(|(_, it)| it.entry.sender));
    assert_eq!(senders, [[ALICE; 32].as_slice(), &[BOB]].concat());

    set_room(&mut rig, 800);
    rig.run_ms(1);
    assert_eq!(Vec::from_iter(rig.submissions.drain(..).map(|(_, it)| it.entry.key)), keys[32..]);
    set_room(&mut rig, 0);
    rig.submit_order(100);
    rig.run_ms(1_400);
    assert!(rig.verdicts().contains(&(100, Verdict::Refused(Refusal::Unavailable))));
}

#[test]
fn no_second_executor_reports_cancels_while_the_pace_is_slow() {
    let mut rig = Rig::new();
    rig.hear(worker(0), ToGateway::PaceIsSlow);
    for (span_ms, shadows) in [(400, 0), (200, 1)] {
        rig.run_ms(span_ms);
        assert_eq!(rig.shadowing.len(), shadows);
    }
}

#[test]
fn look_ups_go_only_as_far_as_the_executors_link_has_room() {
    let mut rig = Rig::new();
    let set_room = |rig: &mut Rig, room_bytes: u64| {
        let [urgent, _] = rig.out.queues_mut().0.entry(executor(0)).or_default();
        urgent.measure(rig.now.mono_us, 28_000 - room_bytes, rig.now.mono_us, 14_000);
    };
    set_room(&mut rig, 0);
    for id in 0..100 {
        let entry = rig.submit_cancel(id);
        rig.fates.insert((ALICE, entry.key), ran(&entry));
        let sent = rig.submission();
        rig.decline(&sent, Decline::Duplicate);
    }
    rig.run_ms(20);
    assert_eq!(rig.metric("gateway_lookups_total"), 0.0);
    for (room_bytes, answered) in [(440, 10), (28_000, 90)] {
        set_room(&mut rig, room_bytes);
        rig.run_ms(1);
        assert_eq!(rig.verdicts().len(), answered);
    }
}
