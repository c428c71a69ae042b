//! The gateway's open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use tidewater_types::block::OrderRef;
use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::detail::Detail;
use tidewater_types::peer::{Decline, ToGateway};
use tidewater_types::query::past::{PastQuery, Span};
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;

use crate::rig::*;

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
#[should_panic(expected = "the retry got Refused(Throttled")]
fn known_issue_a_retry_at_its_deadline_gets_the_first_outcome() {
    let mut rig = Rig::new();
    rig.backlog_ms = 100;
    rig.run_ms(2_000);
    let entry = ran_elsewhere(&mut rig, 0);
    rig.run_ms(entry.key.deadline() + 20 - rig.venue_ms());
    let verdict = retry(&mut rig, &entry, THROTTLED);
    assert!(verdict == outcome(true), "the retry got {verdict:?}");
}

#[test]
#[should_panic(expected = "the retry got Refused(Throttled")]
fn known_issue_a_retry_of_a_key_from_a_faster_clock_gets_the_first_outcome() {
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

/// The gateway cannot learn the outcome, so `unavailable` would do.
#[test]
#[should_panic(expected = "the retry got Refused(Throttled")]
fn known_issue_a_retry_at_a_new_worker_is_not_throttled_while_no_executor_answers() {
    let mut rig = Rig::new();
    let entry = ran_elsewhere(&mut rig, 0);
    rig.run_ms(2_000);
    rig.faults.extend((0..7).map(|replica| (executor(replica), Fault::Deaf)));
    let verdict = retry(&mut rig, &entry, THROTTLED);
    assert!(!matches!(verdict, Verdict::Refused(Refusal::Throttled { .. })), "the retry got {verdict:?}");
}

/// `trace` has only this figure to tell the gateway's delay from the customer's.
#[test]
#[should_panic(expected = "after a stall of 20 ms it is said to have waited 0 us")]
fn known_issue_a_short_stall_of_a_gateway_is_recorded_with_the_copies_that_it_delayed() {
    let [long, short] = [40, 20].map(|stall_ms| {
        let mut rig = Rig::new();
        rig.now.mono_us += 1_000 * stall_ms;
        rig.submit_cancel(1);
        rig.submission().1.unread_us
    });
    assert_eq!(long, 40_000);
    assert!(short > 0, "after a stall of 20 ms it is said to have waited {short} us");
}

#[test]
#[should_panic(expected = "it counts as [1.0, 0.0], admitted and throttled")]
fn known_issue_a_take_that_is_cut_counts_as_throttled() {
    let mut rig = Rig::new();
    rig.send(CLIENT, Request::Explain);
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
    assert!(counts[1] > 0.0, "it counts as {counts:?}, admitted and throttled");
}

#[test]
#[should_panic(expected = "with a frozen neighbour the read got Error(Unavailable)")]
fn known_issue_a_read_of_the_past_passes_over_a_frozen_replica() {
    let read = |frozen: Option<NodeId>| {
        let mut rig = Rig::new();
        rig.run_ms(100);
        rig.repairing.insert(executor(0));
        rig.faults.extend(frozen.map(|node| (node, Fault::Silent)));
        rig.run_ms(2_000);
        let query = Query::Past(PastQuery::Fills { account: AccountId(0), span: Span::default() });
        rig.send(CLIENT, Request::Query { id: 1, asker: ALICE, query });
        rig.run_ms(10_000);
        let Some(Reply::Answer { answer, .. }) = rig.take_replies().pop() else { panic!("no answer") };
        answer
    };
    let [sound, frozen] = [None, Some(executor(1))].map(read);
    assert!(matches!(sound, Answer::Past(_)), "{sound:?}");
    assert!(frozen == sound, "with a frozen neighbour the read got {frozen:?}");
}
