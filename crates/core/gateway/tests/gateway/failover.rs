//! Workers and executors fail, and the client does nothing.

use tidewater_gateway::ConnectionId;
use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::machine::{Machine, Outbox};
use tidewater_types::peer::Decline;
use tidewater_types::*;

use crate::rig::*;

const UNAVAILABLE: Verdict = Verdict::Refused(Refusal::Unavailable);

fn replicas_dialled(rig: &Rig) -> Vec<u8> {
    (0..7).filter(|&replica| rig.dialled.contains(&worker(replica))).collect()
}

#[test]
fn a_failed_worker_is_left_and_its_copies_are_sent_again() {
    for (fault, within_ms) in [(Fault::Down, 1), (Fault::Unfit, 10), (Fault::Silent, 80)] {
        let mut rig = Rig::new();
        rig.committing = true;
        let entry = rig.submit_cancel(1);
        let acked = rig.submit_cancel(2);
        rig.notify(&acked, Fate::Committed { content: acked.action.fingerprint() });
        rig.submissions.clear();
        rig.faults.insert(worker(0), fault);
        rig.run_ms(within_ms);
        let (to, copy) = rig.submission();
        assert_eq!((to, copy.insist, &copy.entry), (worker(1), fault == Fault::Down, &entry), "{fault:?}");
        assert!(rig.watermarks[&worker(1)].is_some());
        assert!(fault == Fault::Down || rig.watermarks[&worker(0)].is_none());
    }
}

#[test]
fn a_copy_that_a_silent_worker_may_hold_is_never_refused() {
    let mut rig = Rig::new();
    let entry = rig.submit_cancel(1);
    rig.submission();
    rig.faults.insert(worker(0), Fault::Silent);
    rig.run_ms(100);
    let again = rig.submission();
    rig.decline(&again, THROTTLED);
    assert_eq!(rig.verdicts(), []);
    rig.notify(&entry, ran(&entry));
    assert_eq!(rig.verdicts(), [(1, outcome(false))]);
}

/// The worker might batch one and throttle the other, and the client would be refused what ran.
#[test]
fn a_worker_on_trial_that_traffic_moves_to_gets_a_cancel_only_once() {
    let mut rig = Rig::new();
    let overtaken = rig.submit_cancel(1);
    rig.run_ms(70);
    rig.notify(&overtaken, ran(&overtaken));
    rig.run_ms(10_000);
    rig.submissions.clear();
    for replica in 1..7 {
        rig.gateway.handle_link(rig.now, worker(replica), false, &mut Outbox::default());
    }
    let cancel = rig.submit_cancel(2);
    let (to, copy) = rig.submission();
    assert_eq!((to, copy.entry), (worker(0), cancel));
}

#[test]
fn a_copy_that_a_worker_turned_away_can_still_be_throttled_by_the_next() {
    let mut rig = Rig::new();
    rig.submit_cancel(1);
    let first = rig.submission();
    rig.decline(&first, Decline::Unavailable);
    let second = rig.submission();
    assert_eq!(second.0, worker(1));
    rig.decline(&second, THROTTLED);
    assert!(matches!(rig.verdicts()[..], [(1, Verdict::Refused(Refusal::Throttled { .. }))]));
}

#[test]
fn traffic_goes_home_after_its_watermarks_and_nothing_is_sent_twice() {
    let mut rig = Rig::new();
    rig.faults.insert(worker(0), Fault::Unfit);
    rig.run_ms(20);
    rig.faults.clear();
    rig.run_ms(980);
    assert!(rig.watermarks[&worker(0)].is_some());
    rig.submit_order(1);
    assert_eq!(rig.submission().0, worker(1));
    rig.run_ms(50);
    rig.submit_order(2);
    assert_eq!(rig.submission().0, worker(0));
    assert!(rig.watermarks[&worker(1)].is_some());
    rig.run_ms(100);
    assert_eq!(rig.watermarks[&worker(1)], None);
    assert_eq!(rig.submissions, []);
}

#[test]
fn more_replicas_are_dialled_only_while_the_warm_ones_are_gone() {
    let mut rig = Rig::new();
    rig.run_ms(2_000);
    assert_eq!(replicas_dialled(&rig), [0, 1, 3, 5]);
    rig.faults.extend([0, 1, 3, 5].map(|replica| (worker(replica), Fault::Down)));
    rig.submit_order(1);
    rig.submissions.clear();
    rig.run_ms(900);
    assert_eq!(rig.submission().0, worker(2));
    assert_eq!(replicas_dialled(&rig), [0, 1, 2, 3, 4, 5]);
    rig.faults.clear();
    rig.run_ms(1_500);
    assert_eq!(replicas_dialled(&rig), [0, 1, 3, 5]);
}

#[test]
fn outcomes_missed_while_changing_executor_are_looked_up() {
    for fault in [Fault::Down, Fault::Silent, Fault::Unfit, Fault::StuckAt(Height(20))] {
        let mut rig = Rig::new();
        let entry = rig.submit_cancel(1);
        rig.faults.insert(executor(0), fault);
        while !rig.attached.contains(&executor(1)) {
            assert!(rig.now.mono_us < 320_000, "{fault:?} went unnoticed");
            rig.fates.insert((ALICE, entry.key), ran(&entry));
            rig.run_ms(1);
        }
        rig.run_ms(10);
        // Where the move takes a while, a probe finds the key first. Its outcome then waits for a trace.
        let ack = matches!(fault, Fault::Silent | Fault::StuckAt(_)).then_some((1, Verdict::Ack));
        assert_eq!(rig.verdicts(), Vec::from_iter(ack.into_iter().chain([(1, outcome(false))])), "{fault:?}");
        assert_eq!(rig.metric("height"), rig.height().0 as f64);
    }
}

#[test]
fn a_change_of_leader_moves_nothing_even_if_a_spare_recovers_first() {
    let mut rig = Rig::new();
    let first = rig.submit_order(1);
    rig.submission();
    rig.sealing = false;
    rig.faults.extend((0..7).map(|replica| (worker(replica), Fault::Unfit)));
    rig.run_ms(300);
    let second = rig.submit_order(2);
    rig.sealing = true;
    rig.faults.remove(&worker(3));
    rig.run_ms(20);
    rig.faults.clear();
    rig.run_ms(20);
    let (to, copy) = rig.submission();
    assert_eq!((to, &copy.entry), (worker(0), &second));
    rig.notify(&first, ran(&first));
    assert_eq!(rig.verdicts(), [(1, outcome(false))]);
}

#[test]
fn without_a_quorum_every_copy_is_answered() {
    let mut rig = Rig::new();
    rig.sealing = false;
    rig.submit_cancel(1);
    rig.faults.extend((0..7).map(|replica| (worker(replica), Fault::Unfit)));
    rig.run_ms(10);
    rig.submit_cancel(2);
    rig.run_ms(1_000);
    assert_eq!(rig.verdicts(), []);
    rig.run_ms(200);
    rig.submit_cancel(3);
    assert_eq!(rig.verdicts(), [(1, Verdict::InDoubt), (2, UNAVAILABLE), (3, UNAVAILABLE)]);
    assert!(rig.gateway.status(rig.now).waiting_for.is_some());

    rig.submissions.clear();
    rig.faults.clear();
    rig.sealing = true;
    rig.run_ms(50);
    assert_eq!(rig.submissions, [], "a refused copy was sent after all");
    assert_eq!(rig.gateway.status(rig.now).waiting_for, None);
}

#[test]
fn a_gateway_that_hears_the_venue_but_is_not_heard_says_so() {
    let mut rig = Rig::new();
    rig.submit_cancel(1);
    let acked = rig.submit_cancel(2);
    rig.notify(&acked, Fate::Committed { content: acked.action.fingerprint() });
    assert_eq!(rig.verdicts(), [(2, Verdict::Ack)]);
    rig.run_ms(900);
    assert_eq!(rig.verdicts(), []);
    rig.run_ms(400);
    assert_eq!(rig.verdicts(), [(1, Verdict::InDoubt)]);
}

#[test]
fn a_gateway_that_was_paused_blames_nobody() {
    let mut rig = Rig::new();
    rig.submit_cancel(1);
    rig.submission();
    rig.now.mono_us += 3_000_000;
    rig.settle();
    rig.run_ms(20);
    assert_eq!(rig.verdicts(), []);
    assert_eq!(rig.metric("gateway_moves_total"), 0.0);
}

#[test]
fn a_gateway_with_no_executor_withdraws_its_watermarks() {
    let mut rig = Rig::new();
    rig.faults.extend((0..7).map(|replica| (executor(replica), Fault::Down)));
    rig.run_ms(1);
    assert_eq!(rig.watermarks[&worker(0)], None);
}

#[test]
fn one_good_executor_shadows_the_one_in_use() {
    let mut rig = Rig::new();
    assert_eq!(Vec::from_iter(rig.shadowing.clone()), [executor(1)]);
    rig.faults.insert(executor(0), Fault::Unfit);
    rig.run_ms(20);
    assert_eq!(Vec::from_iter(rig.attached.clone()), [executor(1)]);
    assert_eq!(Vec::from_iter(rig.shadowing.clone()), [executor(3)]);
}

#[test]
fn a_login_that_waited_out_an_outage_is_answered_as_soon_as_an_executor_serves() {
    let mut rig = Rig::new();
    (0..7).for_each(|replica| _ = rig.faults.insert(executor(replica), Fault::Unfit));
    rig.run_ms(50);
    let challenge = rig.open(ConnectionId(2));
    rig.log_in(ConnectionId(2), BOB, &challenge);
    rig.run_ms(50);
    assert_eq!(rig.take_replies(), []);
    rig.faults.clear();
    rig.run_ms(20);
    assert!(matches!(rig.take_replies()[..], [Reply::LoggedIn { .. }]));
}

#[test]
fn a_draining_gateway_is_not_ready_and_sends_a_client_away_once_its_copies_are_answered() {
    let mut rig = Rig::new();
    let entry = rig.submit_cancel(1);
    assert!(!rig.gateway.drain(rig.now.mono_us) && rig.gateway.status(rig.now).waiting_for.is_some());
    rig.run_ms(10);
    rig.notify(&entry, ran(&entry));
    assert!(rig.gateway.drain(rig.now.mono_us));
    rig.settle();
    assert!(matches!(rig.take_replies()[..], [Reply::Copy { .. }, Reply::Goodbye { .. }]));
}

#[test]
fn a_draining_gateway_fails_no_copy_of_a_busy_client_whose_last_are_answered_in_time() {
    let mut rig = Rig::new();
    let entry = rig.submit_order(1);
    rig.notify(&entry, Fate::Committed { content: entry.action.fingerprint() });
    for _ in 0..90 {
        rig.gateway.drain(rig.now.mono_us);
        rig.run_ms(10);
    }
    rig.submit_cancel(2);
    rig.notify(&entry, ran(&entry));
    assert_eq!(rig.verdicts(), [(1, Verdict::Ack), (1, outcome(false))]);
    assert!(rig.gateway.drain(rig.now.mono_us), "the cancel was taken");
    rig.settle();
    assert!(matches!(rig.take_replies()[..], [Reply::Goodbye { .. }]));
}

#[test]
fn a_draining_gateway_refuses_a_busy_client_more_and_answers_all_that_it_took() {
    let mut rig = Rig::new();
    let entry = rig.submit_order(1);
    rig.notify(&entry, Fate::Committed { content: entry.action.fingerprint() });
    for _ in 0..100 {
        rig.gateway.drain(rig.now.mono_us);
        rig.run_ms(10);
    }
    rig.submit_cancel(2);
    for _ in 0..15 {
        rig.gateway.drain(rig.now.mono_us);
        rig.run_ms(10);
    }
    rig.submit_cancel(3);
    rig.notify(&entry, ran(&entry));
    assert_eq!(
        rig.verdicts(),
        [
            (1, Verdict::Ack),
            (2, Verdict::Refused(Refusal::Unavailable)),
            (3, Verdict::Refused(Refusal::Unavailable)),
            (1, outcome(false))
        ]
    );
    assert!(rig.gateway.drain(rig.now.mono_us));
    rig.settle();
    assert!(matches!(rig.take_replies()[..], [Reply::Goodbye { .. }]));
}

#[test]
fn a_draining_gateway_keeps_no_cancel_waiting_for_a_clients_last_orders() {
    let mut rig = Rig::new();
    let order = rig.submit_order(1);
    rig.notify(&order, Fate::Committed { content: order.action.fingerprint() });
    for _ in 0..85 {
        rig.gateway.drain(rig.now.mono_us);
        rig.run_ms(10);
    }
    rig.submissions.clear();
    rig.submit_order(2);
    let cancel = rig.submit_cancel(3);
    assert_eq!(rig.submission().1.entry, cancel);
    [order, cancel].iter().for_each(|entry| rig.notify(entry, ran(entry)));
    assert_eq!(rig.verdicts(), [(1, Verdict::Ack), (1, outcome(false)), (3, outcome(false))]);
    assert!(rig.gateway.drain(rig.now.mono_us));
    rig.settle();
    assert!(matches!(rig.take_replies()[..], [Reply::Goodbye { .. }]));
}

#[test]
fn a_client_that_a_draining_gateway_sent_away_cannot_log_in_there_again() {
    let mut rig = Rig::new();
    rig.gateway.drain(rig.now.mono_us);
    rig.settle();
    assert!(matches!(rig.take_replies()[..], [Reply::Goodbye { .. }]));
    let again = tidewater_gateway::ConnectionId(2);
    let challenge = rig.open(again);
    rig.log_in(again, ALICE, &challenge);
    let reason = "unavailable: this gateway is stopping".to_owned();
    assert_eq!(rig.take_replies(), [Reply::Goodbye { reason }]);
}

#[test]
fn a_drain_that_runs_late_or_is_paused_still_gives_a_busy_clients_last_copies_their_time() {
    let mut rig = Rig::new();
    let entry = rig.submit_order(1);
    rig.notify(&entry, Fate::Committed { content: entry.action.fingerprint() });
    rig.gateway.drain(rig.now.mono_us);
    rig.run_ms(1_200);
    rig.gateway.drain(rig.now.mono_us);
    rig.submit_order(2);
    rig.run_ms(50);
    // A pause of the gateway is none of that time.
    rig.now.mono_us += 500_000;
    rig.run_ms(1);
    rig.notify(&entry, ran(&entry));
    assert_eq!(rig.verdicts(), [(1, Verdict::Ack), (1, outcome(false))]);
}

#[test]
fn a_detail_that_two_executors_send_is_given_once() {
    let mut rig = Rig::new();
    rig.send(CLIENT, Request::Explain);
    let Entry { sender, key, .. } = rig.submit_cancel(1);
    let detail = detail::Detail::Cost(9);
    for replica in [0, 1] {
        rig.hear(
            executor(replica),
            peer::ToGateway::Details(vec![(block::OrderRef { sender, key }, detail)]),
        );
    }
    rig.settle();
    assert_eq!(rig.take_replies(), [Reply::Detail { id: 1, detail }]);
}
