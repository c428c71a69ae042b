//! Which copies a gateway throttles by itself. Some look like a flood's, and must not be.

use tidewater_types::block::OrderRef;
use tidewater_types::client::Verdict;
use tidewater_types::detail::Detail;
use tidewater_types::peer::{Decline, Throttle, ToGateway};
use tidewater_types::*;

use crate::rig::*;

const REFUSAL: Verdict =
    Verdict::Refused(Refusal::Throttled { class: Class::Cancel, rate_per_s: 9, retry_after_ms: 5 });

/// A worker that has just started does not know the key, and judges the retry for its share.
#[test]
fn a_retry_gets_its_outcome_though_a_worker_throttles_it() {
    let mut rig = Rig::new();
    let entry = rig.cancel();
    rig.fates.insert((ALICE, entry.key), ran(&entry));
    rig.run_ms(2_000);
    rig.submit(1, &entry);
    let sent = rig.submission();
    rig.decline(&sent, THROTTLED);
    rig.run_ms(100);
    assert_eq!(rig.verdicts(), [(1, outcome(true))], "the retry was throttled");
}

#[test]
fn only_keys_from_before_a_workers_start_are_looked_up_for_its_throttles() {
    let mut rig = Rig::new();
    rig.run_ms(3_000);
    let [done, unsent] = [(); 2].map(|()| rig.cancel());
    rig.fates.insert((ALICE, done.key), ran(&done));
    [false, true].into_iter().for_each(|healthy| rig.hear(worker(0), ToGateway::Health { healthy }));
    rig.run_ms(1_100);
    let new = rig.cancel();
    for (id, entry) in (1..).zip([done, unsent, new]) {
        rig.submit(id, &entry);
        let sent = rig.submission();
        rig.decline(&sent, THROTTLED);
        rig.run_ms(2);
    }
    assert_eq!(rig.verdicts(), [(1, outcome(true)), (2, REFUSAL), (3, REFUSAL)]);
    assert_eq!(rig.metric("gateway_lookups_total"), 2.0);
}

#[test]
fn a_ration_spares_keys_from_before_it_though_they_rise() {
    let mut rig = Rig::new();
    rig.run_ms(2_000);
    let [unsent, done] = [(); 2].map(|()| rig.cancel());
    rig.fates.insert((ALICE, done.key), ran(&done));
    rig.run_ms(500);
    rig.submit(1, &unsent);
    let sent = rig.submission();
    rig.decline(&sent, throttled(125));
    rig.submit(2, &done);
    let sent = rig.submission();
    rig.decline(&sent, Decline::Duplicate);
    rig.run_ms(2);
    assert_eq!(rig.verdicts(), [(1, REFUSAL), (2, outcome(true))]);
}

/// The burst came as the gateway froze, and the cancel 3 s later. Their sender's clock may be fast.
#[test]
fn a_lone_cancel_is_told_from_an_old_burst_that_it_lay_unread_behind() {
    for lead_ms in [0, 900] {
        let mut rig = Rig::new();
        rig.run_ms(2_000);
        let froze_ms = rig.venue_ms() + lead_ms;
        let [first, second, lone] =
            [0, 1, 3_000].map(|ms| Entry { key: Key::new(froze_ms + ms, 1), ..rig.cancel() });
        rig.now.mono_us += 3_300_000;
        rig.run_ms(20);
        rig.submit(1, &first);
        let burst = rig.submission();
        rig.decline(&burst, throttled(125));
        rig.submit(2, &second);
        rig.submit(3, &lone);
        assert!(rig.verdicts().iter().all(|&(id, _)| id != 3), "the lone cancel was throttled");
        let later_us = burst.1.unread_us - rig.submissions.pop().unwrap().1.unread_us;
        assert!(later_us.abs_diff(3_000_000) < 100_000, "it counts as {later_us} us after the burst");
    }
}

#[test]
fn pulls_beyond_their_ration_do_not_reach_the_worker() {
    let mut rig = Rig::new();
    rig.run_ms(2_000);
    let (account, market, bids) = (AccountId(0), MarketId(0), vec![(Price(9), Size(1))]);
    let ladder = orders::Ladder { account, market, bids, asks: Vec::new(), cancels_only: false };
    let quote = |rig: &mut Rig, id| {
        let entry = Entry { action: Action::Quote(ladder.clone().into()), ..rig.cancel() };
        rig.submit(id, &entry);
    };
    quote(&mut rig, 0);
    // The mass quote is throttled, and then its pull.
    for ration_per_s in [1, 80] {
        let sent = rig.submission();
        let terms = Throttle { rate_per_s: 1, retry_after_ms: 5, ration_per_s };
        rig.decline(&sent, Decline::Throttled(Class::Make, terms));
    }
    for id in 1..=200 {
        rig.run_ms(1);
        quote(&mut rig, id);
    }
    assert!(rig.submissions.iter().all(|(_, copy)| copy.entry.action.is_pull()));
    let pulled =
        std::collections::BTreeSet::from_iter(rig.submissions.iter().map(|(_, it)| it.entry.key)).len();
    let is_throttled = |(_, it): &&(u32, Verdict)| matches!(it, Verdict::Refused(Refusal::Throttled { .. }));
    assert!((17..=22).contains(&pulled), "{pulled} pulls were passed on in 200 ms");
    assert_eq!(rig.verdicts().iter().filter(is_throttled).count(), 201 - pulled);
}

/// A cancel that has run, by way of another gateway. Its sender's clock is ahead by `lead_ms`.
fn ran_elsewhere(rig: &mut Rig, lead_ms: u64) -> Entry {
    let entry = Entry { key: Key::new(rig.venue_ms() + lead_ms, 0), ..rig.cancel() };
    rig.fates.insert((ALICE, entry.key), ran(&entry));
    entry
}

/// Sends it again. Each worker that gets it declines it so.
fn retry(rig: &mut Rig, entry: &Entry, decline: Decline) -> Verdict {
    rig.submit(9, entry);
    for sent in std::mem::take(&mut rig.submissions) {
        rig.decline(&sent, decline);
    }
    rig.run_ms(3_000);
    let [(9, verdict)] = &rig.verdicts()[..] else { panic!("it had no verdict, or several") };
    verdict.clone()
}

/// The worker has heard of a commit past the deadline, and so has forgotten the key. The gateway's executor has not yet.
#[test]
fn a_retry_at_its_deadline_gets_the_first_outcome() {
    let mut rig = Rig::new();
    rig.backlog_ms = 100;
    rig.run_ms(2_000);
    let entry = ran_elsewhere(&mut rig, 0);
    rig.run_ms(entry.key.deadline() + 20 - rig.venue_ms());
    let verdict = retry(&mut rig, &entry, THROTTLED);
    assert!(verdict == outcome(true), "the retry got {verdict:?}");
}

#[test]
fn a_retry_of_a_key_from_a_faster_clock_gets_the_first_outcome() {
    let mut rig = Rig::new();
    rig.run_ms(2_000);
    let entry = ran_elsewhere(&mut rig, 300);
    rig.submit_cancel(1);
    let flood = rig.submission();
    rig.decline(&flood, throttled(125));
    rig.take_replies();
    let verdict = retry(&mut rig, &entry, Decline::Duplicate);
    assert!(verdict == outcome(true), "the retry got {verdict:?}");
}

#[test]
fn a_retry_at_a_new_worker_is_not_throttled_while_no_executor_answers() {
    let mut rig = Rig::new();
    let entry = ran_elsewhere(&mut rig, 0);
    rig.run_ms(2_000);
    rig.faults.extend((0..7).map(|replica| (executor(replica), Fault::Deaf)));
    let verdict = retry(&mut rig, &entry, THROTTLED);
    assert_eq!(verdict, Verdict::Refused(Refusal::Unavailable));
}

#[test]
fn a_take_that_is_cut_counts_as_throttled() {
    let mut rig = Rig::new();
    let market = MarketId(0);
    let order = Order {
        account: AccountId(0),
        market,
        side: Side::Buy,
        time_in_force: TimeInForce::ImmediateOrCancel,
        reduce_only: false,
        self_trade: Default::default(),
        price: Price(9),
        size: Size(100),
    };
    let entry @ Entry { sender, key, .. } = Entry { action: Action::Place(order), ..rig.cancel() };
    rig.submit(1, &entry);
    rig.hear(executor(0), ToGateway::Details(vec![(OrderRef { sender, key }, Detail::CUT)]));
    let outcome = Outcome { effect: Effect::Placed { market, filled: Size(4), resting: Size(0) }, ..DONE };
    rig.notify(&entry, Fate::Ran { content: entry.action.fingerprint(), outcome });
    let counts = rig.admitted_and_throttled(Class::Take);
    assert_eq!(counts, [0.0, 1.0]);
}

#[test]
fn a_ration_refuses_its_floods_keys_and_none_that_come_on_another_connection() {
    let (mut rig, other) = (Rig::new(), tidewater_gateway::ConnectionId(2));
    rig.connect(other, &[ALICE]);
    rig.run_ms(2_000);
    rig.submit_cancel(1);
    let flood = rig.submission();
    rig.decline(&flood, throttled(125));
    let entry = ran_elsewhere(&mut rig, 10);
    rig.send(other, client::Request::Submit { id: 2, entry: entry.clone() });
    assert_eq!(rig.submission().1.entry, entry);
    rig.run_ms(1);
    rig.submit_cancel(3);
    assert!(rig.submissions.is_empty() && matches!(rig.verdicts()[..], [(1, _), (3, Verdict::Refused(_))]));
}
