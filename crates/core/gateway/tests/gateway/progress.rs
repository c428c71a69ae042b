//! Workers and executors that call themselves well are judged by what they deliver.

use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::peer::{Decline, Notice, ToGateway};
use tidewater_types::query::Query;
use tidewater_types::*;

use crate::rig::*;
use crate::traffic::{all_ran, calm};

#[test]
fn a_worker_that_the_venue_goes_on_without_is_left_before_its_lane_is_given_up() {
    let (mut rig, mut traffic) = calm();
    traffic.run(&mut rig, 70, |to, _| (to != worker(0)).then_some(28));
    assert!(traffic.sent.iter().filter(|(_, to)| *to == worker(1)).count() >= 17, "{:?}", traffic.sent);
    assert_eq!((rig.watermarks[&worker(0)], rig.watermarks[&worker(1)].is_some()), (None, true));
}

#[test]
fn on_an_idle_venue_a_spare_gets_the_cancel_and_then_the_traffic() {
    let mut rig = Rig::new();
    let (cancel, order) = (rig.submit_cancel(1), rig.submit_order(2));
    rig.submissions.clear();
    rig.run_ms(70);
    let (to, copy) = rig.submission();
    assert_eq!((to, &copy.entry, copy.age_us >= 40_000), (worker(1), &cancel, true));
    rig.notify(&cancel, ran(&cancel));
    let (to, copy) = rig.submission();
    assert_eq!((to, &copy.entry), (worker(1), &order));
}

#[test]
fn a_spare_that_holds_the_workers_batch_clears_it() {
    let mut rig = Rig::new();
    let cancel = rig.submit_cancel(1);
    rig.submission();
    rig.run_ms(70);
    let second = rig.submission();
    rig.decline(&second, Decline::Duplicate);
    rig.notify(&cancel, ran(&cancel));
    assert_eq!((rig.verdicts(), rig.metric("gateway_moves_total")), (vec![(1, outcome(false))], 0.0));
}

#[test]
fn a_cancel_with_two_workers_is_refused_only_once_both_have_declined_it() {
    let mut rig = Rig::new();
    rig.submit_cancel(1);
    let first = rig.submission();
    rig.run_ms(70);
    let second = rig.submission();
    rig.decline(&first, THROTTLED);
    assert_eq!(rig.verdicts(), []);
    rig.decline(&second, THROTTLED);
    assert!(matches!(rig.verdicts()[..], [(1, Verdict::Refused(Refusal::Throttled { .. }))]));
}

#[test]
fn a_stalled_venue_gets_few_second_copies_of_a_burst() {
    let mut rig = Rig::new();
    (0..5_000).for_each(|id| _ = rig.submit_cancel(id));
    rig.submissions.clear();
    rig.run_ms(500);
    assert_eq!((rig.submissions.len(), rig.metric("gateway_moves_total")), (1024, 0.0));
}

#[test]
fn a_worker_that_limps_is_left_within_two_seconds_and_used_again_once_it_is_well() {
    let (mut rig, mut traffic) = calm();
    // It stops for 36 ms in every 42, which is never long enough to count as silence.
    let limping =
        |to, now_ms: u64| Some(28 + if to == worker(0) { 36u64.saturating_sub(now_ms % 42) } else { 0 });
    traffic.run(&mut rig, 2_000, limping);
    traffic.sent.clear();
    traffic.run(&mut rig, 8_000, limping);
    assert_eq!(traffic.percent_to(worker(0)), 0);
    traffic.run(&mut rig, 10_000, |_, _| Some(28));
    traffic.sent.clear();
    traffic.run(&mut rig, 100, |_, _| Some(28));
    assert_eq!(traffic.percent_to(worker(0)), 100);
    assert!(all_ran(&mut rig));
}

#[test]
fn when_all_are_slow_everything_runs_and_the_gateway_settles_down() {
    let (mut rig, mut traffic) = calm();
    rig.block_ms = 900;
    traffic.run(&mut rig, 2_000, |_, _| Some(1_200));
    rig.block_ms = 2_000;
    traffic.run(&mut rig, 6_000, |_, _| Some(2_000));
    let resent = rig.metric("gateway_resent_total") + rig.metric("gateway_hedged_total");
    traffic.run(&mut rig, 6_000, |_, _| Some(2_000));
    assert_eq!(rig.metric("gateway_resent_total") + rig.metric("gateway_hedged_total"), resent);
    assert!(traffic.longest_ms < 2_000, "{}", traffic.longest_ms);
    let verdicts = rig.verdicts();
    assert!(verdicts.iter().all(|(_, it)| matches!(it, Verdict::Outcome { .. } | Verdict::InDoubt)));
    assert!(verdicts[..700].iter().all(|(_, it)| *it != Verdict::InDoubt), "those ran in time");
}

#[test]
fn a_gateway_that_can_reach_a_quorum_serves_through_it() {
    let minorities = (0..128u8).filter(|set| set.count_ones() == 3);
    for cut in minorities.map(|set| (0..7).filter(|replica| set >> replica & 1 == 1).collect::<Vec<u8>>()) {
        let (mut rig, mut traffic) = calm();
        let height = rig.height();
        rig.faults.extend(cut.iter().map(|&replica| (executor(replica), Fault::StuckAt(height))));
        traffic.run(&mut rig, 150, |to, _| cut.iter().all(|&it| to != worker(it)).then_some(28));
        assert!(rig.metric("gateway_pending_copies") <= 8.0, "{cut:?}");
        assert!(all_ran(&mut rig) && rig.metric("height") == rig.height().0 as f64, "{cut:?}");
    }
}

#[test]
fn a_gateway_whose_warm_links_all_go_silent_finds_the_others() {
    let (mut rig, mut traffic) = calm();
    rig.faults.extend(
        [0, 1, 3, 5].into_iter().flat_map(|it| [worker(it), executor(it)]).map(|it| (it, Fault::Silent)),
    );
    traffic.run(&mut rig, 1_000, |to, _| [2, 4, 6].map(worker).contains(&to).then_some(28));
    assert!(rig.metric("gateway_pending_copies") <= 8.0 && all_ran(&mut rig));
}

#[test]
fn an_executor_that_limps_is_left_within_two_seconds_unless_all_do() {
    for (limping, attached) in [(0..1, executor(1)), (0..7, executor(0))] {
        let mut rig = Rig::new();
        rig.faults.extend(limping.map(|replica| (executor(replica), Fault::BehindBy(3))));
        rig.run_ms(2_000);
        assert_eq!(Vec::from_iter(rig.attached), [attached]);
    }
}

#[test]
fn an_executor_that_reports_blocks_but_hears_nothing_is_left() {
    let mut rig = Rig::new();
    rig.faults.insert(executor(0), Fault::Deaf);
    rig.submit_order(1);
    rig.run_ms(200);
    assert!(rig.attached.contains(&executor(1)));
}

/// `source` gives a cancel's outcome, in the block that is still open.
fn cancel_through(rig: &mut Rig, source: NodeId) {
    let entry = rig.submit_cancel(1);
    let outcome = Outcome { height: Height(rig.height().0 + 1), effect: Effect::Done };
    let fate = Fate::Ran { content: entry.action.fingerprint(), outcome };
    let notices = vec![Notice { sender: ALICE, key: entry.key, fate }];
    rig.hear(source, ToGateway::Executed { time: rig.venue_ms(), notices, sealed: None });
}

#[test]
fn a_query_goes_to_a_node_that_has_run_the_connections_outcomes() {
    let follower = NodeId::Follower(FollowerId(0));
    for (follows, sources, at_once, reader) in [
        (false, &[0][..], true, executor(0)),
        (false, &[1], true, executor(1)),
        (false, &[1, 0], false, executor(0)),
        (true, &[0], false, follower),
    ] {
        let mut rig = Rig::with_follower(follows.then_some(FollowerId(0)));
        sources.iter().for_each(|&source| cancel_through(&mut rig, executor(source)));
        let query = Query::OpenOrders { account: AccountId(0), after: None };
        rig.send(CLIENT, Request::Query { id: 9, asker: ALICE, query: query.clone() });
        assert_eq!(rig.queried.len(), usize::from(at_once), "{sources:?}");
        rig.run_ms(10);
        assert_eq!(rig.queried, [(reader, query)], "{sources:?}");
        assert!(matches!(rig.take_replies().last(), Some(Reply::Answer { id: 9, .. })));
    }
}

#[test]
fn an_audit_goes_to_a_spare_executor_and_is_not_passed_on_while_that_is_linked() {
    let (mut rig, operator) = (Rig::new(), tidewater_gateway::ConnectionId(2));
    rig.connect(operator, &[SenderId::OPERATOR]);
    rig.run_ms(10);
    rig.faults.insert(executor(5), Fault::Silent);
    rig.send(operator, Request::Query { id: 1, asker: SenderId::OPERATOR, query: Query::Audit });
    rig.run_ms(1_000);
    assert_eq!(rig.queried, [(executor(5), Query::Audit)]);
    rig.faults.insert(executor(5), Fault::Down);
    rig.run_ms(1);
    assert_eq!(rig.queried[1..], [(executor(3), Query::Audit)]);
}

#[test]
fn a_worker_gets_no_credit_for_a_key_that_ran_through_another_gateway() {
    let (mut rig, mut traffic) = calm();
    for _ in 0..10 {
        let entry = rig.submit_cancel(0);
        rig.fates.insert((ALICE, entry.key), ran(&entry));
        traffic.run(&mut rig, 7, |_, _| None);
    }
    assert!(rig.watermarks[&worker(1)].is_some());
}

#[test]
fn a_gateway_waits_for_a_late_block_while_commits_come_late_too() {
    let mut rig = Rig::new();
    (rig.sealing, rig.clock_stands) = (false, true);
    rig.run_ms(600);
    rig.clock_stands = false;
    rig.run_ms(1_000);
    rig.submit_cancel(1);
    assert_eq!(rig.verdicts(), []);
}

#[test]
fn the_first_verdict_comes_within_two_seconds_at_the_longest_pace() {
    let mut rig = Rig::with(None, 50_000);
    // Blocks come, and nothing shows that the copy was passed over.
    rig.clock_stands = true;
    rig.submit_order(1);
    rig.run_ms(2_000);
    assert_eq!(rig.verdicts(), [(1, Verdict::InDoubt)]);
}

#[test]
fn an_executor_that_limps_is_left_within_the_second_that_a_fault_excuses() {
    let mut rig = Rig::new();
    rig.faults.insert(executor(0), Fault::BehindBy(4));
    rig.run_ms(900);
    assert!(!rig.attached.contains(&executor(0)));
}

#[test]
fn cancels_go_to_a_spare_before_their_worker_counts_as_silent() {
    let (mut rig, mut traffic) = calm();
    traffic.run(&mut rig, 500, |_, _| Some(32));
    rig.faults.insert(worker(0), Fault::Silent);
    // It delivers what it had passed on for 32 ms more, and counts as silent 43 ms after that.
    for (span_ms, is_hedged) in [(56, false), (12, true)] {
        traffic.run(&mut rig, span_ms, |to, _| (to != worker(0)).then_some(32));
        assert_eq!(rig.metric("gateway_hedged_total") > 0.0, is_hedged);
    }
}

#[test]
fn a_spare_is_told_the_time_beforehand_and_that_its_copy_is_a_repeat() {
    let mut rig = Rig::new();
    rig.run_ms(1_100);
    assert_eq!(rig.watermarks.get(&worker(1)), Some(&None));
    rig.submit_cancel(1);
    assert!(!rig.submission().1.is_repeat);
    rig.run_ms(70);
    assert!(rig.submission().1.is_repeat);
}
