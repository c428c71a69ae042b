//! Several of a gateway's peers are sick at once, so that one could hide the fault of another.

use tidewater_types::client::Verdict;
use tidewater_types::*;

use crate::rig::*;
use crate::traffic::{all_ran, calm};

/// Commits take `usual_ms`, and worker 0 stops for 36 ms in every 42, which never counts as silence.
fn limping(usual_ms: u64) -> impl Fn(NodeId, u64) -> Option<u64> {
    move |to, now_ms| Some(usual_ms + if to == worker(0) { 36u64.saturating_sub(now_ms % 42) } else { 0 })
}

#[test]
fn a_gateway_leaves_a_whole_minority_in_one_move() {
    let (mut rig, mut traffic) = calm();
    // Executors in other regions always trail those at home.
    rig.faults.extend([3, 5].map(|replica| (executor(replica), Fault::BehindBy(2))));
    traffic.run(&mut rig, 1_500, |_, _| Some(28));
    // The cancels in flight are committed, and only replica 5 can say so. The nearest spare takes second copies.
    let (cut, height) = ([0, 1, 3], rig.height());
    rig.faults.extend(cut.map(|replica| (executor(replica), Fault::StuckAt(height))));
    traffic.run(&mut rig, 400, |to, _| (!cut.map(worker).contains(&to)).then_some(28));
    assert!(traffic.longest_ms <= 85, "{}", traffic.longest_ms);
    assert!(rig.metric("gateway_pending_copies") <= 8.0 && all_ran(&mut rig));
}

#[test]
fn a_worker_that_says_it_is_cut_off_is_left_during_a_takeover_unless_all_say_so() {
    for (cut, expected) in [(&[0, 1, 3][..], 5), (&[0, 1, 3, 5], 0)] {
        let (mut rig, mut traffic) = calm();
        (rig.sealing, rig.clock_stands) = (false, true);
        traffic.run(&mut rig, 40, |_, _| None);
        cut.iter().for_each(|&replica| rig.hear(worker(replica), peer::ToGateway::CutOff(true)));
        traffic.run(&mut rig, 20, |_, _| None);
        rig.submissions.clear();
        rig.submit_order(u32::MAX);
        assert_eq!(rig.submission().0, worker(expected));
    }
}

#[test]
fn a_worker_that_was_overtaken_is_left_with_its_executor_even_if_its_last_batch_came_through() {
    let mut rig = Rig::new();
    let (early, order) = (rig.submit_cancel(1), rig.submit_order(4));
    rig.run_ms(2);
    let late = rig.submit_cancel(2);
    rig.submissions.clear();
    // The venue seals no block meanwhile, so the executor misses none.
    rig.sealing = false;
    rig.faults.insert(executor(0), Fault::StuckAt(rig.height()));
    rig.run_ms(70);
    let held = rig.submissions.remove(0);
    rig.decline(&held, peer::Decline::Duplicate);
    [early, late, order].iter().for_each(|entry| rig.notify_from([executor(1)], entry, ran(entry)));
    rig.run_ms(15);
    rig.submissions.clear();
    rig.submit_cancel(3);
    assert_eq!(rig.submission().0, worker(1));
}

#[test]
fn a_spare_that_is_cut_off_gets_no_credit_for_a_cancel_that_it_did_not_decline() {
    let mut rig = Rig::new();
    rig.sealing = false;
    rig.faults.insert(executor(1), Fault::StuckAt(rig.height()));
    let cancel = rig.submit_cancel(1);
    rig.run_ms(70);
    assert_eq!(Vec::from_iter(rig.submissions.iter().map(|it| it.0)), [worker(0), worker(1)]);
    rig.notify(&cancel, ran(&cancel));
    rig.run_ms(50);
    assert_eq!((rig.verdicts(), rig.metric("gateway_moves_total")), (vec![(1, outcome(false))], 0.0));
}

#[test]
fn an_executor_that_limps_does_not_hide_a_worker_that_does() {
    let (mut rig, mut traffic) = calm();
    traffic.late_ms = Some(25);
    traffic.run(&mut rig, 2_000, limping(28));
    traffic.longest_ms = 0;
    traffic.run(&mut rig, 3_000, limping(28));
    assert_eq!(traffic.longest_ms, 28);
}

#[test]
fn an_executor_that_limps_is_not_held_against_a_worker() {
    let (mut rig, mut traffic) = calm();
    traffic.late_ms = Some(25);
    traffic.run(&mut rig, 4_000, |_, _| Some(28));
    assert_eq!(traffic.percent_to(worker(0)), 100);
}

#[test]
fn a_moment_in_which_all_are_slow_does_not_excuse_a_worker_that_limps() {
    let (mut rig, mut traffic) = calm();
    traffic.run(&mut rig, 1_100, |_, _| Some(50));
    traffic.run(&mut rig, 1_500, limping(28));
    traffic.sent.clear();
    traffic.run(&mut rig, 2_000, limping(28));
    assert_eq!(traffic.percent_to(worker(0)), 0);
}

#[test]
fn a_venue_that_stays_slower_gets_no_more_second_copies_after_two_trials() {
    let (mut rig, mut traffic) = calm();
    traffic.run(&mut rig, 3_000, |_, _| Some(50));
    let tried = traffic.tried;
    traffic.run(&mut rig, 5_000, |_, _| Some(50));
    assert!((1..=30).contains(&tried), "{tried}");
    assert_eq!((traffic.tried, rig.metric("gateway_moves_total")), (tried, 0.0));
}

#[test]
fn giving_up_on_worker_after_worker_does_not_delay_a_verdict_while_blocks_keep_their_pace() {
    let (mut rig, mut traffic) = calm();
    traffic.run(&mut rig, 30, |_, _| None);
    rig.replies.clear();
    traffic.run(&mut rig, 8_000, |_, _| None);
    assert!(traffic.longest_ms <= 2_000, "{}", traffic.longest_ms);
    let verdicts = rig.verdicts();
    assert!(verdicts.len() >= 1_500 && verdicts.iter().all(|(_, verdict)| *verdict == Verdict::InDoubt));
}

/// The workers of the gateway's region take `slow_ms`, and the others 28 ms.
fn slow_region(slow_ms: impl Fn(u64) -> u64) -> impl Fn(NodeId, u64) -> Option<u64> {
    move |to, now_ms| Some(if [0, 1, 2].map(worker).contains(&to) { slow_ms(now_ms) } else { 28 })
}

#[test]
fn a_region_that_slows_by_degrees_is_left_for_another_and_gone_back_to() {
    for sends_orders in [false, true] {
        let (mut rig, mut traffic) = calm();
        traffic.sends_orders = sends_orders;
        traffic.run(&mut rig, 1_000, |_, _| Some(28));
        let began_ms = rig.now.mono_us / 1000;
        let ramp = slow_region(move |now_ms| 28 + (now_ms - began_ms) / 50);
        traffic.run(&mut rig, 2_500, &ramp);
        (traffic.sent, traffic.longest_ms) = (Vec::new(), 0);
        traffic.run(&mut rig, 3_000, &ramp);
        assert_eq!((traffic.percent_to(worker(3)), traffic.longest_ms), (100, 28), "orders: {sends_orders}");
        traffic.run(&mut rig, 10_000, |_, _| Some(28));
        traffic.sent.clear();
        traffic.run(&mut rig, 500, |_, _| Some(28));
        assert_eq!(traffic.percent_to(worker(0)), 100, "orders: {sends_orders}");
    }
}

#[test]
fn a_region_that_stays_slow_when_the_venue_recovers_is_left() {
    let (mut rig, mut traffic) = calm();
    rig.block_ms = 20;
    traffic.run(&mut rig, 4_000, |_, _| Some(55));
    rig.block_ms = 10;
    traffic.run(&mut rig, 1_500, slow_region(|_| 55));
    traffic.sent.clear();
    traffic.run(&mut rig, 2_000, slow_region(|_| 55));
    assert_eq!(traffic.percent_to(worker(3)), 100);
}

#[test]
fn a_region_that_stays_late_when_the_others_recover_is_left_though_nothing_shows_it() {
    let (mut rig, mut traffic) = calm();
    traffic.run(&mut rig, 3_000, |_, _| Some(55));
    traffic.run(&mut rig, 10_500, slow_region(|_| 55));
    traffic.sent.clear();
    traffic.run(&mut rig, 500, slow_region(|_| 55));
    assert_eq!(traffic.percent_to(worker(3)), 100);
}

/// The nearer spare's samples keep finding the worker in use at its quick moments, so their first reports are early.
#[test]
fn a_spare_that_is_slower_than_the_worker_in_use_wins_no_trial() {
    let (mut rig, mut traffic) = calm();
    traffic.run(&mut rig, 2_500, |to, now_ms| match to {
        _ if to == worker(0) && (now_ms + 24) % 40 >= 8 => Some(52),
        _ if to == worker(1) => Some(76),
        _ => Some(28),
    });
    assert_eq!(traffic.sent.last().map(|&(_, to)| to), Some(worker(3)));
    assert_eq!(rig.metric("gateway_moves_total"), 1.0);
}

pub fn ails(rig: &mut Rig) -> bool {
    rig.take_replies();
    rig.send(CLIENT, client::Request::Ping { id: 1 });
    rig.send(CLIENT, client::Request::Probe { id: 2 });
    let [client::Reply::Pong { id: 1, .. }, probed] = &rig.take_replies()[..] else { panic!("no pong") };
    matches!(probed, client::Reply::Ailing { id: 2, .. })
}

#[test]
fn a_gateway_that_hears_blocks_across_a_cut_ails_from_the_first_word_of_it_if_it_is_not_heard_there() {
    let mut rig = Rig::new();
    rig.faults.extend([3, 4, 5, 6].map(|replica| (executor(replica), Fault::Deaf)));
    [0, 1].into_iter().for_each(|replica| rig.hear(worker(replica), peer::ToGateway::CutOff(true)));
    for turn in 0..300 {
        rig.run_ms(10);
        assert!(ails(&mut rig), "not in turn {turn}");
    }
    [0, 1].into_iter().for_each(|replica| rig.hear(worker(replica), peer::ToGateway::CutOff(false)));
    assert!(!ails(&mut rig));
}

#[test]
fn an_executor_with_no_sound_worker_in_sight_does_not_show_that_a_gateway_is_beyond_a_cut() {
    let mut rig = Rig::new();
    rig.faults.extend([3, 4, 5, 6].map(|replica| (executor(replica), Fault::Deaf)));
    // With no spare executor left, it dials that of replica 2.
    let unfit = [executor(1), worker(2), NodeId::Worker(ReplicaId(2), Shard(1))];
    rig.faults.extend(unfit.map(|node| (node, Fault::Unfit)));
    [0, 1].into_iter().for_each(|replica| rig.hear(worker(replica), peer::ToGateway::CutOff(true)));
    for turn in 0..100 {
        rig.run_ms(10);
        assert!(ails(&mut rig), "not in turn {turn}");
    }
}

#[test]
fn an_idle_gateway_that_is_on_the_quorums_side_of_a_cut_stays_well() {
    let mut rig = Rig::new();
    rig.hear(worker(0), peer::ToGateway::CutOff(true));
    rig.run_ms(60);
    for turn in 0..300 {
        rig.run_ms(10);
        assert!(!ails(&mut rig), "in turn {turn}");
    }
}

#[test]
fn a_spare_that_is_cut_off_makes_a_gateway_ail_only_until_an_anchor_commits() {
    for commits in [true, false] {
        let mut rig = Rig::new();
        (rig.sealing, rig.clock_stands) = (false, !commits);
        rig.run_ms(10);
        rig.hear(worker(5), peer::ToGateway::CutOff(true));
        rig.run_ms(60);
        assert_eq!(ails(&mut rig), !commits);
    }
}

#[test]
fn a_probe_tells_of_a_cut_until_a_replica_beyond_it_shows_a_block() {
    let mut rig = Rig::new();
    assert!(!ails(&mut rig));
    let height = rig.height();
    rig.faults.extend([2, 3, 4, 5, 6].map(|replica| (executor(replica), Fault::StuckAt(height))));
    [0, 1].into_iter().for_each(|replica| rig.hear(worker(replica), peer::ToGateway::CutOff(true)));
    // Those two are still running what was committed before the cut.
    rig.run_ms(60);
    assert!(ails(&mut rig));
    rig.faults.clear();
    rig.run_ms(60);
    assert!(!ails(&mut rig));
}

#[test]
fn a_gateway_ails_while_the_worker_in_use_finds_it_slow_and_is_silent_on_its_stall_report_while_well() {
    let mut rig = Rig::new();
    for (replica, is_slow, ails) in [(3, true, false), (0, true, true), (0, false, false)] {
        rig.hear(worker(replica), peer::ToGateway::Slow(is_slow));
        rig.run_ms(200);
        rig.send(CLIENT, client::Request::Probe { id: 1 });
        assert_eq!(matches!(rig.take_replies().last(), Some(client::Reply::Ailing { .. })), ails);
        assert_eq!(rig.metric("gateway_slow"), f64::from(ails));
    }
    assert_eq!(rig.stall_reports, []);
}
