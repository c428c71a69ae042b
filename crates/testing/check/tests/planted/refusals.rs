//! A refused copy was never acknowledged, did not run and never will. It changed nothing but its holder's usage.

use tidewater_check::Promise::RefusedButExecuted;
use tidewater_check::history::{Event, Fault};
use tidewater_types::client::Verdict;
use tidewater_types::*;

use crate::script::*;

const T: Micros = 1000 * MS;

/// The maker is far over its share, and this copy is throttled, with the reply 20 ms later.
fn with_refusal() -> (Script, Entry) {
    let mut script = Script::new();
    burst(&mut script, 5 * T, MAKER, 100);
    let entry = script.refuse(5 * T, MAKER, THROTTLED);
    (script, entry)
}

#[test]
fn it_does_not_run_after_a_restart() {
    let (mut script, entry) = with_refusal();
    script.facts.faults.push(Fault { killed: true, ..fault(&[0]) });
    script.holds();
    script.execute(next(8 * T), &entry, DONE);
    script.breaks(RefusedButExecuted);
}

#[test]
fn a_later_retry_does_not_hide_that_it_ran() {
    let ran_in = |height| {
        let (mut script, entry) = with_refusal();
        let outcome = Outcome { height, effect: DONE };
        script.answer(6 * T, &entry, Verdict::Outcome { outcome, duplicate: true });
        script.execute(height, &entry, DONE);
        script
    };
    ran_in(next(6 * T)).holds();
    ran_in(height(6 * T)).breaks(RefusedButExecuted);
}

#[test]
fn nor_does_one_that_was_sent_in_time_and_arrived_too_late() {
    let arriving_in = |arrived| {
        let (mut script, entry) = with_refusal();
        let (copy, outcome) = (script.send(6 * T, &entry), Outcome { height: next(7 * T), effect: DONE });
        let verdict = Verdict::Outcome { outcome, duplicate: true };
        script.events.push(Event::Replied { copy, at_us: 8 * T, arrived, verdict });
        script.execute(outcome.height, &entry, DONE);
        script
    };
    arriving_in(height(7 * T)).holds();
    arriving_in(next(7 * T)).breaks(RefusedButExecuted);
}

#[test]
fn it_does_not_claim_its_key() {
    let other_content_at = |at_us| {
        let (mut script, entry) = with_refusal();
        script.answer(at_us, &Entry { action: quote(), ..entry }, Verdict::KeyReused);
        script
    };
    // Until it has been refused, its gateway may hold the key for it.
    other_content_at(5 * T + 19 * MS).holds();
    other_content_at(5 * T + 20 * MS).breaks(RefusedButExecuted);
}

#[test]
fn it_was_not_acknowledged_first_even_if_a_retry_runs() {
    let (mut script, entry) = with_refusal();
    let Some(Event::Replied { copy, arrived, .. }) = script.events.last().cloned() else { unreachable!() };
    let place = script.events.len() - 1;
    script.run_in(next(6 * T), 6 * T, &entry, DONE);
    script.holds();
    script.events.insert(place, Event::Replied { copy, at_us: 5 * T + MS, arrived, verdict: Verdict::Ack });
    script.breaks(RefusedButExecuted);
}
