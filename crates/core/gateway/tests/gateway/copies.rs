//! What becomes of a copy while no node fails.

use tidewater_gateway::ConnectionId;
use tidewater_gateway::ReadThrough;
use tidewater_gateway::limits::{MAX_COPIES_PER_KEY, MAX_OVERDUE_PER_HOLDER, MAX_RETRIES};
use tidewater_types::action::Operation;
use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::machine::{Machine, Outbox};
use tidewater_types::peer::{Decline, Notice, Shed, ToGateway};
use tidewater_types::*;

use crate::rig::*;

#[test]
fn a_copy_is_acked_once_at_its_commit_and_answered_when_it_runs() {
    let mut rig = Rig::new();
    let arrived = rig.height();
    let entry = rig.submit_cancel(1);
    assert_eq!(rig.submission().0, worker(0));
    rig.run_ms(20);
    rig.notify(&entry, Fate::Committed { content: entry.action.fingerprint() });
    rig.run_ms(500);
    rig.notify(&entry, ran(&entry));
    rig.notify(&entry, ran(&entry));
    let reply = |verdict| Reply::Copy { id: 1, arrived, verdict };
    assert_eq!(rig.take_replies(), [reply(Verdict::Ack), reply(outcome(false))]);
    assert_eq!(rig.submissions, []);
}

#[test]
fn a_copy_goes_to_its_holders_shard() {
    let mut rig = Rig::new();
    let connection = tidewater_gateway::ConnectionId(2);
    rig.connect(connection, &[BOB]);
    let entry = Entry { sender: BOB, ..rig.cancel() };
    rig.send(connection, Request::Submit { id: 1, entry });
    assert_eq!(rig.submission().0, NodeId::Worker(ReplicaId(0), Shard(1)));
}

#[test]
fn a_throttle_refuses_only_the_copy_that_it_names() {
    let mut rig = Rig::new();
    let entry = rig.submit_cancel(1);
    let first = rig.submission();
    rig.submit(2, &entry);
    rig.decline(&first, THROTTLED);
    rig.notify(&entry, ran(&entry));
    let refusal = Refusal::Throttled { class: Class::Cancel, rate_per_s: 9, retry_after_ms: 5 };
    assert_eq!(rig.verdicts(), [(1, Verdict::Refused(refusal)), (2, outcome(false))]);
}

#[test]
fn a_rationed_sender_is_refused_at_the_gateway_and_its_worker_is_told() {
    let mut rig = Rig::new();
    rig.submit_cancel(1);
    let sent = rig.submission();
    rig.run_ms(2);
    rig.decline(&sent, throttled(125));
    rig.verdicts();
    rig.submit_cancel(2);
    let refusal = Refusal::Throttled { class: Class::Cancel, rate_per_s: 9, retry_after_ms: 8 };
    assert_eq!(rig.verdicts(), [(2, Verdict::Refused(refusal))]);
    assert_eq!(rig.submissions, []);
    let shed = Shed { holder: HolderId(ALICE.0), sender: ALICE, class: Class::Cancel, copies: 1 };
    rig.run_ms(8);
    assert_eq!(rig.shed, [(worker(0), shed)]);
    rig.submit_cancel(3);
    rig.submission();
}

#[test]
fn a_ration_spares_other_classes_other_senders_and_retries() {
    let mut rig = Rig::new();
    rig.connect(ConnectionId(2), &[BOB]);
    let earlier = rig.cancel();
    rig.run_ms(1);
    rig.submit_cancel(1);
    let sent = rig.submission();
    rig.decline(&sent, throttled(125));
    rig.verdicts();
    let action = Action::CancelAll { account: None, market: None, agent: None };
    let (exit, bobs) = (Entry { action, ..rig.cancel() }, Entry { sender: BOB, ..rig.cancel() });
    for (connection, entry) in [(CLIENT, earlier), (CLIENT, exit), (ConnectionId(2), bobs)] {
        rig.send(connection, Request::Submit { id: 2, entry });
        rig.submission();
    }
    assert_eq!(rig.verdicts(), []);
}

#[test]
fn retries_of_keys_that_ran_cannot_fill_the_gateway() {
    let mut rig = Rig::new();
    rig.connect(ConnectionId(2), &[BOB]);
    let retry = |rig: &mut Rig, connection, sender, count| {
        for id in 0..count {
            let entry = Entry { sender, ..rig.cancel() };
            rig.fates.insert((sender, entry.key), ran(&entry));
            rig.gateway.handle_request(rig.now, connection, Request::Submit { id, entry });
        }
        rig.settle();
        let worker = rig.submissions[0].0;
        let declines = rig.submissions.drain(..).map(|(_, copy)| (copy.ticket, Decline::Duplicate));
        let declined = ToGateway::Declined(declines.collect()).into();
        rig.gateway.handle_message(rig.now, worker, declined, &mut Outbox::default());
        rig.settle();
        rig.verdicts().iter().filter(|(_, it)| *it == Verdict::Refused(Refusal::Unavailable)).count() as u32
    };
    for _ in 0..2 {
        assert_eq!(retry(&mut rig, CLIENT, ALICE, MAX_RETRIES), MAX_RETRIES / 2);
        assert_eq!(retry(&mut rig, ConnectionId(2), BOB, 10_000), 0);
        rig.run_ms(300);
        assert!(rig.verdicts().iter().all(|(_, verdict)| *verdict == outcome(true)));
        assert_eq!(rig.metric("gateway_pending_copies"), 0.0);
    }
}

#[test]
fn a_budget_is_refused_until_the_engine_can_enforce_it() {
    let (account, agent, max_slippage_bps) = (AccountId(0), BOB, 100);
    let budget = grants::Budget { max_total_value: None, loss: Some(grants::LossLimit::new(Money(1))) };
    for action in [
        grants::Delegation { budget, ..grants::Delegation::new(account, agent) }.into(),
        grants::Lift { account, agent }.into(),
        grants::Dismissal { account, agent, max_slippage_bps }.into(),
        grants::Closure { account, markets: Vec::new(), max_slippage_bps }.into(),
    ] {
        let mut rig = Rig::new();
        let entry = Entry { action, ..rig.cancel() };
        for (id, next) in [(1, seal::Rules::V6), (2, seal::Rules::V7)] {
            rig.submit(id, &entry);
            let refusal = Refusal::Invalid(orders::AWAITS_FINALIZE.into());
            assert_eq!(rig.verdicts(), [(id, Verdict::Refused(refusal))]);
            assert_eq!(rig.submissions, []);
            rig.hear(executor(0), ToGateway::Required(next));
        }
        rig.submit(3, &entry);
        rig.submission();
    }
}

#[test]
fn a_clients_switch_reaches_no_worker_until_the_engine_can_decode_it() {
    let mut rig = Rig::new();
    let cancel = rig.submit_cancel(1);
    rig.submission();
    let action = orders::ClientSwitch { client: 7, at: None }.into();
    let entry = Entry { key: Key::new(cancel.key.created(), 77), action, ..cancel };
    rig.submit(2, &entry);
    assert_eq!(rig.verdicts(), [(2, Verdict::Refused(Refusal::Invalid(orders::AWAITS_FINALIZE.into())))]);
    assert_eq!(rig.submissions, []);

    rig.hear(executor(0), ToGateway::Required(seal::Rules::V6));
    rig.submit(3, &entry);
    rig.submission();
}

#[test]
fn copies_of_one_key_share_its_outcome_unless_their_content_differs() {
    let mut rig = Rig::new();
    let entry = rig.submit_cancel(1);
    rig.submit(2, &Entry { action: Action::DeadMan { at: None }, ..entry.clone() });
    rig.submit(3, &entry);
    rig.notify(&entry, ran(&entry));
    let acks = [(1, Verdict::Ack), (2, Verdict::KeyReused), (3, Verdict::Ack)];
    assert_eq!(rig.verdicts(), [&acks[..], &[(1, outcome(false)), (3, outcome(true))]].concat());
}

#[test]
fn a_duplicate_is_answered_at_the_next_block_after_another_gateways_copy_runs() {
    let mut rig = Rig::new();
    let entry = rig.submit_cancel(1);
    let sent = rig.submission();
    rig.decline(&sent, Decline::Duplicate);
    rig.run_ms(20);
    rig.fates.insert((ALICE, entry.key), ran(&entry));
    rig.run_ms(10);
    assert_eq!(rig.verdicts(), [(1, outcome(true))]);
    assert_eq!(rig.submissions, []);
}

#[test]
fn a_duplicate_insists_when_its_original_is_not_committed_in_time() {
    let mut rig = Rig::new();
    let entry = rig.submit_cancel(1);
    let sent = rig.submission();
    assert!(!sent.1.insist);
    rig.decline(&sent, Decline::Duplicate);
    rig.run_ms(80);
    assert_eq!(rig.submissions, []);
    rig.run_ms(40);
    assert!(rig.submission().1.insist);
    rig.notify(&entry, ran(&entry));
    assert_eq!(rig.verdicts(), [(1, outcome(false))]);
}

#[test]
fn a_retry_that_passes_a_workers_filter_is_still_marked_a_duplicate() {
    let mut rig = Rig::new();
    for (is_its_attempt, id) in [(true, 1), (false, 2)] {
        let entry = rig.submit_cancel(id);
        let serial = rig.submission().1.serial ^ u32::from(!is_its_attempt);
        let message = block::OrderRef { sender: ALICE, key: entry.key };
        rig.hear(executor(0), ToGateway::Duplicates(vec![(message, serial)]));
        rig.notify(&entry, ran(&entry));
        // Only a trace shows that an attempt which was not named is the one that ran.
        let ack = (!is_its_attempt).then_some((id, Verdict::Ack));
        assert_eq!(rig.verdicts(), Vec::from_iter(ack.into_iter().chain([(id, outcome(is_its_attempt))])));
    }
}

#[test]
fn so_is_one_behind_a_copy_that_the_engine_passed_over() {
    let mut rig = Rig::new();
    let entry = rig.submit_cancel(1);
    let serial = rig.submission().1.serial;
    rig.submit(2, &entry);
    let message = block::OrderRef { sender: ALICE, key: entry.key };
    rig.hear(executor(0), ToGateway::Duplicates(vec![(message, serial)]));
    rig.notify(&entry, ran(&entry));
    assert_eq!(rig.verdicts(), [(1, outcome(true)), (2, Verdict::Ack), (2, outcome(true))]);
}

#[test]
fn so_is_one_that_a_slower_executors_notice_answers() {
    let mut rig = Rig::new();
    let entry = rig.submit_cancel(1);
    rig.notify(&entry, ran(&entry));
    rig.submit(2, &entry);
    rig.notify_from([executor(1)], &entry, ran(&entry));
    assert_eq!(rig.verdicts(), [(1, outcome(false)), (2, outcome(true))]);
}

/// A copy that is with its worker, and whose key a look-up finds to have this fate, through another gateway.
fn overtaken(rig: &mut Rig, fate: impl Fn(&Entry) -> Fate) -> (Entry, (NodeId, peer::Submission)) {
    let entry = rig.submit_cancel(1);
    let (sent, notice) =
        (rig.submission(), peer::Notice { sender: ALICE, key: entry.key, fate: fate(&entry) });
    rig.hear(executor(0), ToGateway::Fates(vec![notice]));
    (entry, sent)
}

#[test]
fn so_is_one_whose_key_was_found_committed_before_it_was_turned_away() {
    for by_the_worker in [true, false] {
        let mut rig = Rig::new();
        let (entry, sent) = overtaken(&mut rig, |it| Fate::Committed { content: it.action.fingerprint() });
        let message = block::OrderRef { sender: ALICE, key: entry.key };
        match by_the_worker {
            true => rig.decline(&sent, Decline::Duplicate),
            false => rig.hear(executor(0), ToGateway::Duplicates(vec![(message, sent.1.serial)])),
        }
        rig.notify(&entry, ran(&entry));
        assert_eq!(rig.verdicts(), [(1, Verdict::Ack), (1, outcome(true))]);
    }
}

#[test]
fn so_is_one_whose_outcome_was_published_before_it_came() {
    let mut rig = Rig::new();
    let outcome = Outcome { height: rig.height(), effect: Effect::Done };
    let entry = rig.submit_cancel(1);
    rig.notify(&entry, Fate::Ran { content: entry.action.fingerprint(), outcome });
    assert_eq!(rig.verdicts(), [(1, Verdict::Outcome { outcome, duplicate: true })]);
}

#[test]
fn a_key_past_its_deadline_is_answered_by_look_up() {
    let mut rig = Rig::new();
    let created = rig.venue_ms() - 11_000;
    let [first, second, third] = [1, 2, 3].map(|n| Entry { key: Key::new(created, n), ..rig.cancel() });
    rig.fates.insert((ALICE, first.key), ran(&first));
    rig.fates.insert((ALICE, third.key), Fate::TooOld);
    for (id, entry) in (1..).zip([first, second, third]) {
        rig.submit(id, &entry);
    }
    rig.run_ms(5);
    assert_eq!(rig.verdicts(), [(1, outcome(true)), (2, Verdict::Expired), (3, Verdict::TooOld)]);
    assert_eq!(rig.submissions, []);
}

#[test]
fn a_key_that_the_engine_has_retired_is_answered_from_the_archive() {
    let mut rig = Rig::new();
    let [expired, done] = [1, 2].map(|id| rig.submit_cancel(id));
    rig.fates.insert((ALICE, expired.key), Fate::NeverRan);
    rig.fates.insert((ALICE, done.key), ran(&done));
    let notices =
        [&expired, &done].map(|it| Notice { sender: ALICE, key: it.key, fate: Fate::TooOld }).into();
    rig.hear(executor(0), ToGateway::Executed { time: rig.venue_ms(), notices, sealed: None });
    rig.run_ms(5);
    assert_eq!(rig.verdicts(), [(1, Verdict::Expired), (2, outcome(true))]);
}

#[test]
fn the_future_is_judged_by_the_venues_clock() {
    let mut rig = Rig::new();
    rig.run_ms(7);
    for (id, ahead_ms) in [(1, 1_000), (2, 1_001)] {
        let entry = Entry { key: Key::new(rig.venue_ms() + ahead_ms, 0), ..rig.cancel() };
        rig.submit(id, &entry);
    }
    assert_eq!(rig.verdicts(), [(2, Verdict::Refused(Refusal::KeyInFuture))]);
    rig.submission();
}

#[test]
fn executors_that_fall_behind_make_no_key_a_future_one_and_are_not_pestered() {
    let mut rig = Rig::new();
    for _ in 0..300 {
        rig.backlog_ms += 9;
        rig.run_ms(10);
    }
    rig.submit_cancel(1);
    rig.run_ms(1_500);
    assert_eq!(rig.verdicts(), []);
    assert_eq!(rig.metric("gateway_lookups_total"), 0.0);
}

#[test]
fn nobody_sends_as_another_or_goes_round_admission() {
    let mut rig = Rig::new();
    let entry = rig.cancel();
    rig.submit(1, &Entry { sender: BOB, ..entry.clone() });
    assert_eq!(rig.verdicts(), [(1, Verdict::Refused(Refusal::NotLoggedIn))]);
    let operate = Action::Operate(Box::new(Operation::SetCapacity { per_second: 1 }));
    for action in [operate, Action::Prices(Vec::new())] {
        rig.submit(2, &Entry { action, ..entry.clone() });
        assert!(matches!(rig.verdicts()[..], [(2, Verdict::Refused(Refusal::Invalid(_)))]));
    }
    assert_eq!(rig.submissions, []);
}

#[test]
fn only_so_many_copies_of_one_key_may_wait() {
    let mut rig = Rig::new();
    let entry = rig.cancel();
    for id in 0..=MAX_COPIES_PER_KEY {
        rig.submit(id as u32, &entry);
    }
    assert_eq!(rig.verdicts(), [(64, Verdict::Refused(Refusal::Unavailable))]);
}

#[test]
fn keys_past_their_deadline_cannot_fill_the_gateway() {
    let mut rig = Rig::new();
    rig.connect(ConnectionId(2), &[BOB]);
    let created = rig.venue_ms() - 60_000;
    let old = |rig: &mut Rig, id: u32| Entry { key: Key::new(created, id.into()), ..rig.cancel() };
    for _ in 0..2 {
        // No look-up is answered until time passes.
        for id in 0..=MAX_OVERDUE_PER_HOLDER {
            let entry = old(&mut rig, id);
            rig.gateway.handle_request(rig.now, CLIENT, Request::Submit { id, entry });
        }
        let entry = Entry { sender: BOB, ..old(&mut rig, 0) };
        rig.gateway.handle_request(rig.now, ConnectionId(2), Request::Submit { id: 0, entry });
        rig.submit_cancel(0);
        rig.submission();
        rig.run_ms(5);
        let mut verdicts = rig.verdicts();
        assert_eq!(verdicts.remove(0), (MAX_OVERDUE_PER_HOLDER, Verdict::Refused(Refusal::Unavailable)));
        assert_eq!(verdicts.len(), MAX_OVERDUE_PER_HOLDER as usize + 1);
        assert!(verdicts.iter().all(|(_, verdict)| *verdict == Verdict::Expired));
    }
}

#[test]
fn a_watermark_counts_from_when_its_block_was_written_to_clients() {
    let mut rig = Rig::new();
    rig.run_ms(5);
    let before = rig.watermarks[&worker(0)];
    rig.gateway.set_input_read(rig.now.mono_us, ReadThrough::all(rig.now.mono_us));
    rig.run_ms(9);
    let due_us = rig.gateway.set_output_written(rig.now.mono_us, None).unwrap();
    rig.run_ms(2);
    for (read_at_us, watermark) in [(due_us - 1, before), (due_us, Some(rig.height()))] {
        rig.gateway.set_input_read(read_at_us, ReadThrough::all(read_at_us));
        rig.settle();
        assert_eq!(rig.watermarks[&worker(0)], watermark);
    }
}

#[test]
fn a_watermark_gives_clients_longer_where_the_pace_is_long() {
    for (pace_us, transit_us) in [(1_000, 3_000), (2_000, 3_000), (8_000, 12_000)] {
        let mut rig = Rig::with(None, pace_us);
        rig.run_ms(25);
        rig.gateway.set_input_read(rig.now.mono_us + 20_000, ReadThrough::all(rig.now.mono_us + 20_000));
        rig.run_ms(10);
        assert_eq!(rig.gateway.set_output_written(rig.now.mono_us, None), Some(rig.now.mono_us + transit_us));
    }
}

#[test]
fn a_watermark_trails_its_block_and_waits_50_ms_for_unread_input() {
    let mut rig = Rig::new();
    let marked = |rig: &Rig| rig.watermarks[&worker(0)].unwrap().0;
    let height = rig.height().0;
    rig.run_ms(2);
    assert_eq!(marked(&rig), height - 1);
    rig.run_ms(1);
    assert_eq!(marked(&rig), height);

    rig.run_ms(7);
    let mut watermarks = Vec::new();
    for _ in 0..54 {
        rig.gateway.set_input_read(rig.now.mono_us + 1000, ReadThrough { quiet_us: Micros::MAX, busy_us: 0 });
        rig.run_ms(1);
        watermarks.push(marked(&rig) - height);
    }
    assert_eq!(watermarks, [[0; 52].as_slice(), &[1, 1]].concat());
}

#[test]
fn watermarks_trail_further_while_a_crowd_logs_in_to_a_new_gateway() {
    let trail = |rig: &Rig| rig.height().0 - rig.watermarks[&worker(0)].unwrap().0;
    let crowd = |from: u32| (from..from + 40).map(SenderId).collect::<Vec<_>>();
    let mut rig = Rig::new();
    let alice = rig.identities[&public(ALICE)];
    rig.identities
        .extend((10..90).map(SenderId).map(|sender| (public(sender), venue::Identity { sender, ..alice })));
    rig.connect(ConnectionId(7), &crowd(10));
    rig.run_ms(105);
    assert_eq!(trail(&rig), 4);
    rig.run_ms(400);
    assert_eq!(trail(&rig), 0);

    rig.run_ms(5_000);
    rig.connect(ConnectionId(8), &crowd(50));
    rig.run_ms(100);
    assert_eq!(trail(&rig), 0);
}

#[test]
fn a_throttled_mass_quote_goes_on_as_its_cancels() {
    let mut rig = Rig::new();
    rig.run_ms(1_000);
    let (account, market, bids) = (AccountId(0), MarketId(0), vec![(Price(9), Size(1))]);
    let action =
        Action::Quote(orders::Ladder { account, market, bids, asks: Vec::new(), cancels_only: false }.into());
    let [first, second] = [(); 2].map(|()| Entry { action: action.clone(), ..rig.cancel() });
    rig.submit(1, &first);
    let whole = rig.submission();
    rig.run_ms(2);
    let Decline::Throttled(_, throttle) = throttled(125) else { unreachable!() };
    rig.decline(&whole, Decline::Throttled(Class::Make, throttle));
    assert_eq!(rig.submission().1.entry.action.class(), Some(Class::Cancel));
    rig.notify(&first, ran(&first));

    // The sender is now held back at the gateway. Only a throttle of its cancels refuses it.
    rig.submit(2, &second);
    let cancels = rig.submission();
    assert_eq!(cancels.1.entry.action.class(), Some(Class::Cancel));
    rig.decline(&cancels, THROTTLED);
    let refusal = Refusal::Throttled { class: Class::Cancel, rate_per_s: 9, retry_after_ms: 5 };
    assert_eq!(rig.verdicts(), [(1, outcome(false)), (2, Verdict::Refused(refusal))]);
}

#[test]
fn a_retry_of_a_key_that_ran_under_a_ration_gets_its_outcome() {
    let mut rig = Rig::new();
    rig.submit_cancel(1);
    let sent = rig.submission();
    rig.decline(&sent, throttled(125));
    rig.run_ms(10);
    let entry = rig.submit_cancel(2);
    rig.submission();
    rig.notify(&entry, ran(&entry));
    rig.verdicts();
    rig.submit_cancel(3);
    assert!(matches!(rig.verdicts()[..], [(3, Verdict::Refused(Refusal::Throttled { .. }))]));
    rig.submit(4, &entry);
    let sent = rig.submission();
    rig.decline(&sent, Decline::Duplicate);
    assert_eq!(rig.verdicts(), [(4, outcome(true))]);
}

#[test]
fn a_throttled_ladder_costs_one_and_its_throttle_rations_no_cancel() {
    let mut rig = Rig::new();
    let bids = vec![(Price(9), Size(1)); 32];
    let ladder = orders::Ladder {
        account: AccountId(0),
        market: MarketId(0),
        bids,
        asks: vec![],
        cancels_only: false,
    };
    let entry = Entry { action: Action::Quote(Box::new(ladder)), ..rig.cancel() };
    rig.submit(1, &entry);
    for cost in [32, 1] {
        let sent = rig.submission();
        assert_eq!(sent.1.entry.action.cost(), cost);
        let Decline::Throttled(_, terms) = throttled(125) else { unreachable!() };
        rig.decline(&sent, Decline::Throttled(sent.1.entry.action.class().unwrap(), terms));
    }
    rig.submit_cancel(2);
    rig.submission();
}

#[test]
fn workers_are_told_which_copies_may_have_waited_out_a_pause() {
    let mut rig = Rig::new();
    rig.now.mono_us += 500_000;
    for (id, unread_us) in [(1, 500_000), (2, 500_000), (3, 0)] {
        let entry = rig.submit_order(id);
        assert_eq!(rig.submission().1.unread_us, unread_us);
        rig.notify(&entry, ran(&entry));
        rig.run_ms(200);
    }
}

#[test]
fn a_look_up_for_one_retry_marks_the_next_as_a_duplicate_too() {
    let mut rig = Rig::new();
    let entry = rig.submit_cancel(1);
    let first = rig.submission();
    rig.submit(2, &entry);
    rig.fates.insert((ALICE, entry.key), ran(&entry));
    rig.decline(&first, Decline::Duplicate);
    rig.run_ms(5);
    assert_eq!(rig.verdicts(), [(1, outcome(true)), (2, Verdict::Ack), (2, outcome(true))]);
}

#[test]
fn an_idle_gateway_repeats_its_watermark_while_blocks_are_busy_and_its_neighbours_few() {
    for (block_ms, neighbours, expected) in
        [(20, 1, 100..=110), (20, 20, 50..=60), (20, 50, 10..=10), (100, 1, 2..=2)]
    {
        let mut rig = Rig::with(None, 2_000);
        let layout =
            venue::Layout { shards: 2, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 2_000 };
        rig.gateway.set_neighbours(neighbours, &layout);
        rig.block_ms = block_ms;
        rig.run_ms(1_000);
        let mut is_told = || {
            let told = rig.watermarks.remove(&worker(0));
            rig.run_ms(1);
            told.flatten().is_some()
        };
        is_told();
        let count = (0..200).filter(|_| is_told()).count();
        assert!(
            expected.contains(&count),
            "{count} watermarks with blocks of {block_ms} ms, among {neighbours}"
        );
    }
}

#[test]
fn a_cancel_many_with_a_divider_becomes_the_cancel_of_a_chain_only_under_rules_7() {
    for (rules, is_chains) in [(seal::Rules::V6, false), (seal::Rules::V7, true)] {
        let mut rig = Rig::new();
        rig.hear(executor(0), ToGateway::Required(rules));
        let cancel = rig.cancel();
        let name = |number| block::OrderRef { sender: cancel.sender, key: Key::new(1, number) };
        let action = Action::CancelMany { orders: vec![name(1), chain_cancel::DIVIDER, name(2)] };
        rig.submit(1, &Entry { action, ..cancel });
        assert_eq!(matches!(rig.submission().1.entry.action, Action::CancelChains(_)), is_chains);
    }
}
