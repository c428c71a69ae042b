use tidewater_types::orders::Placement;
use tidewater_types::*;

use crate::links::add_link;
use crate::venue::*;

const OUTAGE_MS: u64 = 360_000;
const UNCONFIRMED: seal::Seal = seal::Seal { clock: clock::ClockState::Unconfirmed, ..Venue::SEAL };
const DISARM: Action = Action::DeadMan { at: None };

fn place(account: AccountId) -> Action {
    Placement { order: post_only(account, Side::Buy, 1, 9_900), after: None, deadline: None }
        .labelled(Some("bid".parse().unwrap()))
}

fn cancel() -> Action {
    Action::CancelLabelled(Box::new("bid".parse().unwrap()))
}

/// Runs a message whose key is this far ahead, while the clock is unconfirmed.
fn run_early(venue: &mut Venue, sender: SenderId, ahead_ms: u64, action: Action) -> (Entry, Effect) {
    venue.seal_on(UNCONFIRMED);
    let entry = Entry { sender, key: Key::new(venue.now + ahead_ms, 0), action };
    venue.commit(entry.clone());
    venue.seal_on(UNCONFIRMED);
    venue.engine = restored(&venue.engine.snapshot());
    let effect = venue.effect(sender, entry.key);
    (entry, effect)
}

#[test]
fn a_links_cancel_runs_ahead_of_an_unconfirmed_clock_and_keeps_its_outcome_after_the_leap() {
    let mut venue = Venue::new();
    let (link, account) = add_link(&mut venue);
    venue.run(link, place(account));
    let (entry, effect) = run_early(&mut venue, link, OUTAGE_MS, cancel());
    assert_eq!(effect, Effect::Swept { orders: 1 });
    for (wait_ms, terms) in [(60_000, UNCONFIRMED), (OUTAGE_MS - 60_000, Venue::SEAL)] {
        venue.wait(wait_ms);
        venue.seal_on(terms);
        let key = venue.commit(entry.clone());
        assert!(venue.seal_on(terms).contains(&block::Record::Duplicate { sender: link, key }));
        assert_eq!(venue.effect(link, key), effect);
    }
}

#[test]
fn its_switch_heeds_the_greatest_key() {
    let mut venue = Venue::new();
    let (link, _) = add_link(&mut venue);
    assert_eq!(run_early(&mut venue, link, OUTAGE_MS + 1, DISARM).1, Effect::Done);
    assert_eq!(run_early(&mut venue, link, OUTAGE_MS, DISARM).1, Effect::Rejected(Rejection::Superseded));
}

#[test]
fn a_key_that_the_confirmed_clock_falls_short_of_overtakes_nothing() {
    let mut venue = Venue::new();
    let (link, account) = add_link(&mut venue);
    assert_eq!(run_early(&mut venue, link, OUTAGE_MS, DISARM).1, Effect::Done);
    run_early(&mut venue, link, OUTAGE_MS + 1, cancel());
    venue.seal();
    assert_eq!(venue.run(link, DISARM), Effect::Done);
    assert!(matches!(venue.run(link, place(account)), Effect::Placed { .. }));
}

#[test]
fn no_other_key_from_the_future_runs() {
    let (mut venue, too_early) = (Venue::new(), Effect::Rejected(Rejection::KeyInFuture));
    let (other, (link, _)) = (venue.onboard(), add_link(&mut venue));
    let key = venue.commit(Entry { sender: link, key: Key::new(venue.now + OUTAGE_MS, 1), action: DISARM });
    assert_eq!(venue.effect(link, key), too_early);
    assert_eq!(run_early(&mut venue, other, OUTAGE_MS, DISARM).1, too_early);
    let all = Action::CancelAll { account: None, market: None, agent: None };
    assert_eq!(run_early(&mut venue, link, OUTAGE_MS, all).1, too_early);
}
