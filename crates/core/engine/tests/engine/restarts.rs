//! Blocks that once left a state that could not be restored, or that differed on a replica that had restarted.

use tidewater_engine::Engine;
use tidewater_types::block::{Block, Record};
use tidewater_types::*;

use crate::venue::{Venue, order, post_only, restored};

const RICH: i128 = 1 << 50;
const LATE: Effect = Effect::Rejected(Rejection::Late);

/// Seals a block that retires the keys of more takes than it has steps for.
fn lose_keys() -> (Venue, Vec<Entry>, Vec<Record>) {
    let mut venue = Venue::new();
    let [(maker, book), (taker, account)] = [(); 2].map(|()| venue.open(RICH));
    venue.operate(action::Operation::SetCapacity { per_second: u32::MAX });
    venue.seal();
    (0..1_000).for_each(|_| _ = venue.send(maker, Action::Place(post_only(book, Side::Sell, 1, 10_000))));
    venue.seal();
    let probe = Order { time_in_force: TimeInForce::FillOrKill, ..order(account, Side::Buy, 2_000, 10_000) };
    let takes: Vec<Entry> = (0..300).map(|_| venue.entry(taker, Action::Place(probe))).collect();
    takes.iter().for_each(|take| _ = venue.commit(take.clone()));
    venue.wait(12_100);
    let records = venue.seal();
    (venue, takes, records)
}

fn effects(records: &[Record]) -> Vec<(Key, Effect)> {
    let ran = |record: &Record| match record {
        Record::Ran { entry, effect, .. } => Some((entry.key, *effect)),
        _ => None,
    };
    records.iter().filter_map(ran).collect()
}

#[test]
fn a_take_does_not_wait_for_its_turn_once_its_key_is_over() {
    let (mut venue, takes, records) = lose_keys();
    let effects = effects(&records);
    assert_eq!(effects.len(), takes.len());
    assert_eq!([effects[0].1, effects[299].1], [Effect::Rejected(Rejection::CannotFill), LATE]);
    venue.engine = restored(&venue.engine.snapshot());
    venue.seal();
}

/// An engine that has seen agents cancel their orders in 39 markets, and one restored since. Each seals a block that
/// takes those markets out of the agents' grants.
fn narrow(agents: usize) -> [(Engine, Block); 2] {
    let mut venue = Venue::new();
    (1..40).for_each(|number| venue.list(&format!("M{number}")));
    let pairs: Vec<_> = (0..agents).map(|_| (venue.open(RICH), venue.onboard())).collect();
    let grant = |account, agent, markets| Action::Grant { account, agent, markets, expires: None };
    pairs.iter().for_each(|&((owner, account), agent)| _ = venue.send(owner, grant(account, agent, vec![])));
    venue.seal();
    for &((_, account), agent) in &pairs {
        let bid = |market| Action::Place(Order { market, ..post_only(account, Side::Buy, 1, 9_900) });
        (0..1_100).for_each(|_| _ = venue.send(agent, bid(MarketId(0))));
        let others: Vec<Key> = (1..40).map(|market| venue.send(agent, bid(MarketId(market)))).collect();
        others.into_iter().for_each(|order| _ = venue.send(agent, Action::Cancel { order }));
    }
    venue.seal();
    let grants: Vec<Entry> = (pairs.iter())
        .map(|&((owner, account), agent)| venue.entry(owner, grant(account, agent, vec![MarketId(0)])))
        .collect();
    let replica = restored(&venue.engine.snapshot());
    [std::mem::replace(&mut venue.engine, Engine::new(&crate::venue::genesis())), replica].map(|engine| {
        venue.engine = engine;
        grants.iter().for_each(|grant| _ = venue.commit(grant.clone()));
        let block = venue.engine.seal(Venue::SEAL, &mut |_, _| {});
        (std::mem::replace(&mut venue.engine, Engine::new(&crate::venue::genesis())), block)
    })
}

#[test]
fn a_narrower_grant_costs_the_same_on_a_replica_that_has_restarted() {
    let [(_, block), (_, replicas)] = narrow(1);
    assert_eq!(block, replicas);
}
