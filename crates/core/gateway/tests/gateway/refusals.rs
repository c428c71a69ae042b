//! The engine's refusal of one attempt.

use tidewater_types::client::Verdict;
use tidewater_types::peer::{Decline, Submission, ToGateway};
use tidewater_types::*;

use crate::rig::*;

const REFUSAL: Verdict =
    Verdict::Refused(Refusal::Throttled { class: Class::Cancel, rate_per_s: 9, retry_after_ms: 5 });

fn refuse(rig: &mut Rig, (_, attempt): &(NodeId, Submission)) {
    rig.refuse(executor(1), attempt);
}

#[test]
fn a_refusal_that_comes_again_does_not_refuse_the_retry() {
    let rig = &mut Rig::new();
    let entry = rig.submit_cancel(1);
    let first = rig.submission();
    refuse(rig, &first);
    rig.submit(2, &entry);
    refuse(rig, &first);
    rig.notify(&entry, ran(&entry));
    assert_eq!(rig.verdicts(), [(1, REFUSAL), (2, outcome(false))]);
}

#[test]
fn a_hedged_copy_is_refused_only_once_both_attempts_are() {
    for order in [[0, 1], [1, 0]] {
        let rig = &mut Rig::new();
        rig.submit_cancel(1);
        while rig.submissions.len() < 2 {
            rig.run_ms(1);
        }
        let attempts = std::mem::take(&mut rig.submissions);
        for (which, verdicts) in order.into_iter().zip([vec![], vec![(1, REFUSAL)]]) {
            refuse(rig, &attempts[which]);
            refuse(rig, &attempts[which]);
            assert_eq!(rig.verdicts(), verdicts);
        }
    }
}

#[test]
fn a_copy_that_two_workers_judged_is_counted_once_and_by_its_end() {
    for (passed_by, counts) in [(Some(0), [1.0, 0.0]), (Some(1), [1.0, 0.0]), (None, [0.0, 1.0])] {
        let rig = &mut Rig::new();
        let entry = rig.submit_cancel(1);
        while rig.submissions.len() < 2 {
            rig.run_ms(1);
        }
        let attempts = std::mem::take(&mut rig.submissions);
        for (_, attempt) in attempts.iter().enumerate().filter(|&(which, _)| Some(which) != passed_by) {
            rig.decline(attempt, THROTTLED);
        }
        passed_by.inspect(|_| rig.notify(&entry, ran(&entry)));
        rig.run_ms(10);
        assert_eq!(rig.admitted_and_throttled(Class::Cancel), counts, "passed by {passed_by:?}");
    }
}

#[test]
fn a_copy_whose_first_worker_died_is_not_refused_for_its_second_attempt() {
    let rig = &mut Rig::new();
    let entry = rig.submit_order(1);
    rig.submission();
    rig.faults.insert(worker(0), Fault::Down);
    rig.run_ms(10);
    let again = rig.submission();
    refuse(rig, &again);
    rig.notify(&entry, ran(&entry));
    assert_eq!(rig.verdicts(), [(1, outcome(false))]);
}

#[test]
fn a_duplicate_is_sent_again_as_soon_as_its_original_is_refused() {
    let rig = &mut Rig::new();
    let entry = rig.submit_cancel(1);
    let first = rig.submission();
    rig.decline(&first, Decline::Duplicate);
    rig.hear(worker(0), ToGateway::Freed(vec![(entry.sender, entry.key)]));
    rig.settle();
    assert_eq!(rig.submission().1.entry, entry);
    rig.notify(&entry, ran(&entry));
    assert_eq!(rig.verdicts(), [(1, outcome(false))]);
}

#[test]
fn a_copy_in_doubt_is_refused_once_the_attempt_at_its_dead_worker_is_too() {
    for order in [[0, 1], [1, 0]] {
        let rig = &mut Rig::new();
        rig.submit_order(1);
        rig.faults.insert(worker(0), Fault::Down);
        rig.run_ms(10);
        let attempts = std::mem::take(&mut rig.submissions);
        for (which, verdicts) in order.into_iter().zip([vec![], vec![(1, REFUSAL)]]) {
            refuse(rig, &attempts[which]);
            assert_eq!(rig.verdicts(), verdicts);
        }
    }
}

#[test]
fn so_is_one_that_has_outlived_two_workers() {
    let rig = &mut Rig::new();
    rig.submit_order(1);
    for dead in 0..2 {
        rig.faults.insert(rig.submissions[dead].0, Fault::Down);
        rig.run_ms(10);
    }
    let attempts = std::mem::take(&mut rig.submissions);
    for (which, verdicts) in [(2, vec![]), (0, vec![]), (1, vec![(1, REFUSAL)])] {
        refuse(rig, &attempts[which]);
        assert_eq!(rig.verdicts(), verdicts);
    }
}

#[test]
fn a_cancel_whose_refusal_comes_too_late_is_sent_again() {
    let rig = &mut Rig::new();
    let entry = rig.submit_cancel(1);
    rig.run_ms(210);
    std::mem::take(&mut rig.submissions).iter().for_each(|attempt| refuse(rig, attempt));
    assert_eq!(rig.verdicts(), []);
    assert!(rig.submission().1.insist);
    rig.notify(&entry, ran(&entry));
    assert_eq!(rig.verdicts(), [(1, outcome(false))]);
}

#[test]
fn a_cancel_that_is_about_to_be_sent_again_is_not_called_unavailable() {
    // One of these refusals comes in the turn of the check that would call the copy in doubt.
    for at_ms in 1_700..1_820 {
        let rig = &mut Rig::new();
        rig.clock_stands = true;
        rig.run_ms(20);
        rig.submit_cancel(1);
        let first = rig.submission();
        rig.run_ms(70);
        let second = rig.submission();
        rig.decline(&second, Decline::Duplicate);
        rig.run_ms(at_ms - 70);
        rig.now.mono_us += 1_000;
        refuse(rig, &first);
        assert!(matches!(rig.verdicts()[..], [] | [(1, Verdict::InDoubt)]), "at {at_ms} ms");
    }
}

#[test]
fn while_the_disks_are_nearly_full_only_a_few_of_a_holders_orders_go_on() {
    let rig = &mut Rig::new();
    rig.hear(executor(0), ToGateway::DisksFull(Height(5), true));
    rig.hear(executor(1), ToGateway::DisksFull(Height(4), false));
    let unavailable = |id| (id, Verdict::Refused(Refusal::Unavailable));
    let orders = Vec::from_iter((1..=20).map(|id| rig.submit_order(id)));
    rig.run_ms(5);
    let why = "the venue takes only cancels and exits, since its disks are nearly full";
    assert_eq!(
        rig.verdicts(),
        Vec::from_iter((6..=20).map(|id| (id, Verdict::Refused(Refusal::Invalid(why.into())))))
    );
    orders.iter().for_each(|entry| rig.notify(entry, ran(entry)));
    (_, rig.submissions) = (rig.verdicts(), Default::default());

    // No rejected order is needed to remind it.
    rig.run_ms(3_000);
    rig.submit_cancel(21);
    let cancel = rig.submission();
    refuse(rig, &cancel);
    assert_eq!(rig.verdicts(), [unavailable(21)]);

    rig.hear(executor(0), ToGateway::DisksFull(Height(6), false));
    (22..=40).for_each(|id| drop(rig.submit_order(id)));
    assert_eq!(rig.verdicts(), []);
}

#[test]
fn while_the_disks_are_nearly_full_further_mass_quotes_go_on_as_pulls() {
    let rig = &mut Rig::new();
    rig.hear(executor(0), ToGateway::DisksFull(Height(5), true));
    let (account, market, bids) = (AccountId(0), MarketId(0), vec![(Price(9), Size(1))]);
    let ladder = orders::Ladder { account, market, bids, asks: Vec::new(), cancels_only: false };
    for id in 1..=8 {
        let entry = Entry { action: Action::Quote(ladder.clone().into()), ..rig.cancel() };
        rig.submit(id, &entry);
        assert_eq!(rig.verdicts(), []);
        assert_eq!(rig.submission().1.entry.action.has_pull(), id <= 5);
    }
}
