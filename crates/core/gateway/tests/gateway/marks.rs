//! Just the copy that ran lacks the mark `duplicate`.

use tidewater_types::block::OrderRef;
use tidewater_types::client::Verdict;
use tidewater_types::peer::{Decline, Notice, ToGateway};
use tidewater_types::*;

use crate::rig::*;

fn with_named_claims() -> Rig {
    let mut rig = Rig::new();
    rig.first_attempts = None;
    rig
}

/// An outcome that waits for a trace comes a little later, and after an `Ack`.
pub fn finals(rig: &mut Rig) -> Vec<(u32, Verdict)> {
    rig.run_ms(3);
    rig.verdicts().into_iter().filter(|it| it.1 != Verdict::Ack).collect()
}

fn pass_over(rig: &mut Rig, entry: &Entry, serial: u32) {
    rig.hear(executor(0), ToGateway::Duplicates(vec![(OrderRef { sender: ALICE, key: entry.key }, serial)]));
}

/// A cancel that has gone to two workers, with the serial of each attempt.
fn hedged(rig: &mut Rig) -> (Entry, [u32; 2]) {
    rig.committing = true;
    let entry = rig.submit_cancel(1);
    let first = rig.submission().1.serial;
    rig.faults.insert(worker(0), Fault::Silent);
    rig.run_ms(80);
    (entry, [first, rig.submission().1.serial])
}

#[test]
fn a_notice_of_a_lone_copy_needs_no_trace() {
    let mut rig = with_named_claims();
    let entry = rig.submit_cancel(1);
    rig.notify(&entry, ran(&entry));
    assert_eq!(rig.verdicts(), [(1, outcome(false))]);
}

#[test]
fn a_copy_whose_duplicates_outcome_overtakes_it_is_marked() {
    let mut rig = with_named_claims();
    let entry = rig.submit_cancel(1);
    rig.fates.insert((ALICE, entry.key), ran(&entry));
    rig.hear(
        executor(0),
        ToGateway::Fates(vec![Notice { sender: ALICE, key: entry.key, fate: ran(&entry) }]),
    );
    assert_eq!(finals(&mut rig), [(1, outcome(true))]);
}

#[test]
fn a_hedged_copy_is_marked_unless_one_of_its_attempts_ran() {
    for has_run in [false, true] {
        let mut rig = with_named_claims();
        let (entry, [first, second]) = hedged(&mut rig);
        rig.claims.extend(has_run.then_some(first));
        pass_over(&mut rig, &entry, second);
        rig.notify(&entry, ran(&entry));
        assert_eq!(finals(&mut rig), [(1, outcome(!has_run))]);
    }
}

#[test]
fn the_next_executor_knows_whether_a_copy_ran() {
    for has_run in [false, true] {
        let mut rig = with_named_claims();
        let entry = rig.submit_order(1);
        let serial = rig.submission().1.serial;
        rig.claims.extend(has_run.then_some(serial));
        rig.traced_since = rig.height();
        rig.fates.insert((ALICE, entry.key), ran(&entry));
        rig.faults.insert(executor(0), Fault::Down);
        rig.run_ms(20);
        // The look-up brought the trace with it, so there is no `Ack` to wait behind.
        assert_eq!(rig.verdicts(), [(1, outcome(!has_run))]);
    }
}

#[test]
fn a_copy_is_in_doubt_if_the_next_executor_has_skipped_its_block_and_a_retry_gets_the_outcome() {
    // The executor may have loaded a snapshot of that block, or have gone on into the one that is still open.
    for is_sealed in [true, false] {
        let mut rig = with_named_claims();
        let entry = rig.submit_order(1);
        rig.run_ms(20);
        rig.sealing = false;
        let ran = Outcome { height: rig.height().plus((!is_sealed).into()), effect: Effect::Done };
        rig.traced_since = ran.height;
        rig.fates.insert((ALICE, entry.key), Fate::Ran { content: entry.action.fingerprint(), outcome: ran });
        rig.faults.insert(executor(0), Fault::Down);
        rig.run_ms(20);
        assert_eq!(rig.verdicts(), [(1, Verdict::InDoubt)]);

        rig.submissions.clear();
        rig.submit(2, &entry);
        let retry = rig.submission();
        rig.decline(&retry, Decline::Duplicate);
        assert_eq!(finals(&mut rig), [(2, Verdict::Outcome { outcome: ran, duplicate: true })]);
    }
}

#[test]
fn of_two_copies_at_one_gateway_it_is_the_one_that_ran() {
    for winner in [0, 1] {
        let mut rig = with_named_claims();
        let entry = rig.submit_order(0);
        rig.submit(1, &entry);
        rig.claims.insert(rig.submissions[winner as usize].1.serial);
        rig.notify(&entry, ran(&entry));
        assert_eq!(finals(&mut rig), [0, 1].map(|id| (id, outcome(id != winner))));
    }
}

#[test]
fn a_retry_is_marked_if_a_copy_that_was_given_up_ran() {
    let mut rig = with_named_claims();
    let entry = rig.submit_order(1);
    let serial = rig.submission().1.serial;
    rig.run_ms(6_000);
    assert_eq!(rig.verdicts(), [(1, Verdict::InDoubt)]);
    assert_eq!(rig.metric("gateway_pending_copies"), 0.0);
    rig.submit(2, &entry);
    rig.claims.insert(serial);
    rig.notify(&entry, ran(&entry));
    assert_eq!(finals(&mut rig), [(2, outcome(true))]);
}

#[test]
fn a_late_decline_of_a_second_attempt_does_not_end_the_first_at_the_same_worker() {
    let mut rig = with_named_claims();
    let entry = rig.submit_order(1);
    let first = rig.submission();
    (0..7).for_each(|replica| _ = rig.faults.insert(worker(replica), Fault::Down));
    rig.run_ms(20);
    rig.submissions.clear();
    rig.faults.remove(&first.0);
    rig.run_ms(300);
    let second = rig.submission();
    assert_eq!(second.0, first.0);

    rig.claims.insert(first.1.serial);
    rig.notify(&entry, Fate::Committed { content: entry.action.fingerprint() });
    rig.decline(&second, Decline::Duplicate);
    pass_over(&mut rig, &entry, second.1.serial);
    rig.fates.insert((ALICE, entry.key), ran(&entry));
    rig.notify(&entry, ran(&entry));
    assert_eq!(finals(&mut rig), [(1, outcome(false))]);
}
