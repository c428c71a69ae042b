//! Cases that random traffic meets about once in 100,000 seeds, and in each of which the engine and its model once differed.
//! Each is scripted, checked to have come about, and then played beside the model.

use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::block::{Record, Removal};
use tidewater_types::later::Delimited;
use tidewater_types::operators::{self, OperatorKey, Role};
use tidewater_types::orders::Placement;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use super::Trial;
use crate::closing::{close, flood, unsettled_in};
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Step, Venue, order, post_only, public_key};

fn assert_the_model_agrees(venue: Venue) {
    let mut trial = Trial::new(0);
    for step in venue.steps.expect("it was recorded") {
        match step {
            Step::Advance(time) => trial.advance(time),
            Step::Apply(batch) => trial.apply(&batch),
            Step::Seal(terms) => trial.seal_on(terms),
        }
    }
    assert_eq!(trial.engine.header(), venue.engine.header(), "the replay went another way");
}

/// An account, whose owner has granted it to this agent.
fn delegated(agent: fn(&mut Venue) -> SenderId) -> (Venue, Trader, SenderId) {
    let mut venue = Venue::recorded();
    let ((owner, account), agent) = (venue.open(100_000 * DOLLAR), agent(&mut venue));
    venue.seal();
    let grant = Action::Grant { account, agent, markets: Vec::new(), expires: None };
    assert_eq!(venue.run(owner, grant), Effect::Done);
    (venue, (owner, account), agent)
}

fn remove_oracle(venue: &mut Venue, oracle: SenderId) -> Vec<Record> {
    venue.operate(Operation::Admin(Admin::RemoveOracle(Delimited(oracle))));
    venue.seal()
}

/// It replaces nothing, so it takes no label from an agent's order of the same key.
#[test]
fn an_order_that_replaces_itself() {
    let (mut venue, (owner, account), agent) = delegated(Venue::onboard);
    let placement = Placement { order: post_only(account, Buy, 1, 9_900), after: None, deadline: None };
    let key = venue.send(agent, placement.labelled("bid".parse().ok()));
    let is_labelled = |records: Vec<Record>| records.iter().any(|it| matches!(it, Record::Labelled { .. }));
    assert_eq!(venue.engine.resting_orders(), 1);
    venue.seal();
    let action = Action::Replace { old: key, order: order(account, Buy, 1, 9_800) };
    venue.commit(Entry { sender: owner, key, action });
    assert!(!is_labelled(venue.seal()));
    assert_the_model_agrees(venue);
}

/// At the last time that there is, a proposal is made, and has not expired when it is sent again.
#[test]
fn a_proposal_at_the_end_of_time() {
    let (mut venue, clerk) = (Venue::recorded(), SenderId(operators::NUMBERS.start));
    let (_, account) = venue.open(0);
    let (name, public_key) = ("clerk".parse().unwrap(), public_key(100));
    venue.operate(OperatorKey { name, public_key, roles: vec![Role::Money], daily_limit: Money(0) }.into());
    venue.seal();
    let pay = Action::Operate(Operation::Deposit { account, amount: Money(5_000) }.into());
    (0..2).for_each(|_| _ = venue.send(clerk, pay.clone()));
    venue.wait(u64::MAX - venue.now);
    let waiting = Effect::Rejected(Rejection::AwaitsApproval);
    let records = venue.seal();
    let proposed = records.iter().filter(|it| matches!(it, Record::Ran { effect, .. } if *effect == waiting));
    assert_eq!(proposed.count(), 2);
    assert_the_model_agrees(venue);
}

#[test]
fn a_take_that_waits_as_its_oracle_is_removed() {
    let (mut venue, (_, account), oracle) = delegated(Venue::add_oracle);
    let take = venue.send(oracle, Action::Place(order(account, Buy, 1, 9_900)));
    assert!(matches!(venue.engine.fate(oracle, take), Fate::Committed { .. }));
    remove_oracle(&mut venue, oracle);
    assert!(matches!(venue.effect(oracle, take), Effect::Rejected(_)));
    assert_the_model_agrees(venue);
}

#[test]
fn a_stop_whose_oracle_is_removed() {
    let (mut venue, (_, account), oracle) = delegated(Venue::add_oracle);
    let stop = Stop::new(order(account, Sell, 1, 9_900), Trigger::stop(Price(9_950)));
    assert_eq!(venue.run(oracle, stop.into()), Effect::Done);
    let records = remove_oracle(&mut venue, oracle);
    assert!(records.iter().any(|it| matches!(it, Record::Removed { cause: Removal::Revoked, .. })));
    assert_the_model_agrees(venue);
}

/// The pending prices help it as a whole, though not enough, and win back less on one position than they lose on another.
#[test]
fn a_bankrupt_account_that_waits_for_a_rebound() {
    const C: MarketId = MarketId(2);
    for (rebound, waits) in [(7_800, true), (7_000, false)] {
        let mut venue = Venue::recorded();
        ["B", "C"].into_iter().for_each(|symbol| venue.list(symbol));
        let [bankrupt, other] = [25_200, 1_000_000].map(|it| venue.open(it * DOLLAR));
        venue.seal();
        venue.trade(A, bankrupt, other, 1_000);
        venue.trade(B, other, bankrupt, 500);
        venue.trade(C, bankrupt, other, 1_000);
        for (wait_ms, cents) in [
            (1_000, [7_000, 10_000, 10_000]),
            (1_000, [7_000, 8_800, 10_000]),
            (100, [rebound, 8_800, 8_800]),
        ] {
            assert_eq!(venue.lots(bankrupt, A), 1_000);
            venue.wait(wait_ms);
            venue
                .run(SenderId::ORACLE, Action::Prices([A, B, C].into_iter().zip(cents.map(Price)).collect()));
        }
        assert_eq!(venue.lots(bankrupt, A) == 1_000, waits);
        assert_the_model_agrees(venue);
    }
}

#[test]
fn a_stop_that_waits_for_its_share_as_the_capacity_is_raised() {
    let mut venue = Venue::recorded();
    let [maker, trader] = [(); 2].map(|()| venue.open(100_000 * DOLLAR));
    venue.seal();
    (0..60).for_each(|_| _ = venue.send(maker.0, Action::Place(post_only(maker.1, Sell, 1, 10_100))));
    // Each has 30 fills, which take about a second of the small capacity.
    let stop = Stop::new(order(trader.1, Buy, 30, 10_100), Trigger::stop(Price(10_010)));
    (0..2).for_each(|_| _ = venue.run(trader.0, stop.into()));
    venue.operate(Operation::SetCapacity { per_second: 200 });
    let lots_after = |venue: &mut Venue, wait_ms, capacity: Option<u32>, cents| {
        venue.wait(wait_ms);
        capacity.into_iter().for_each(|per_second| venue.operate(Operation::SetCapacity { per_second }));
        venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents))]));
        venue.lots(trader, A)
    };
    (0..20).for_each(|_| _ = lots_after(&mut venue, 100, None, 10_000));
    let lots = [None, Some(1_000_000), None].map(|capacity| lots_after(&mut venue, 100, capacity, 10_012));
    assert_eq!(lots, [30, 30, 60]);
    assert_the_model_agrees(venue);
}

#[test]
fn a_closing_order_with_no_share_left_gets_open_interest_only_if_that_bars_it() {
    let (mut venue, loser) =
        unsettled_in(Venue::recorded(), |venue, _| venue.operate(Operation::SetCapacity { per_second: 100 }));
    flood(&mut venue, loser, 7_500);
    let effects = [8, 12].map(|lots| venue.run(loser.0, Action::Place(close(loser, lots))));
    let closed = Effect::Placed { market: A, filled: Size(8), resting: Size(0) };
    assert_eq!(effects, [closed, Effect::Rejected(Rejection::OpenInterest)]);
    assert_the_model_agrees(venue);
}
