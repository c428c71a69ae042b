//! Books that the gateway keeps.

use tidewater_types::block::Record;
use tidewater_types::client::{Depth, Reply, Request, Topic, Update};
use tidewater_types::query::{Query, QueryError};
use tidewater_types::*;

use crate::rig::*;

const MARKET: MarketId = MarketId(0);
const BEST: Topic = Topic::Depth(Depth { market: MARKET, levels: 1, interval_ms: 100 });

fn subscribe(rig: &mut Rig, id: u32, topic: Topic) {
    rig.send(CLIENT, Request::Subscribe { id, asker: ALICE, topic, from: None });
}

/// Seals a block. The book begins with 1 lot at 9.
fn bid(rig: &mut Rig, price: u32, size: u64) {
    rig.records.push(Record::Level { market: MARKET, side: Side::Buy, price: Price(price), size });
    rig.run_ms(10);
}

/// Each snapshot's subscription, and the prices of its bids.
fn snapshots(rig: &mut Rig) -> Vec<(u32, Vec<u32>)> {
    let prices = |reply| match reply {
        Reply::Feed { id, update: Update::BookSnapshot(view), .. } => {
            Some((id, view.bids.iter().map(|it| it.0.0).collect()))
        }
        _ => None,
    };
    rig.take_replies().into_iter().filter_map(prices).collect()
}

#[test]
fn only_the_first_subscriber_to_a_book_costs_an_executor_anything() {
    let mut rig = Rig::new();
    subscribe(&mut rig, 1, Topic::Book(MARKET));
    [(8, 5), (9, 0), (7, 2)].into_iter().for_each(|(price, size)| bid(&mut rig, price, size));
    assert!(
        std::mem::take(&mut rig.queried).iter().any(|it| matches!(it.1, Query::Book { depth: u16::MAX, .. }))
    );
    subscribe(&mut rig, 2, Topic::Book(MARKET));
    assert_eq!(snapshots(&mut rig), [(1, vec![9, 8]), (2, vec![8, 7])]);
    assert_eq!((rig.queried.len(), rig.metric("feed_books")), (0, 1.0));
    (1..=2).for_each(|id| rig.send(CLIENT, Request::Unsubscribe { id }));
    assert_eq!(rig.metric("feed_books"), 0.0);
}

#[test]
fn the_best_levels_come_when_they_change_and_at_most_once_an_interval() {
    let mut rig = Rig::new();
    subscribe(&mut rig, 1, BEST);
    rig.run_ms(10);
    bid(&mut rig, 3, 1);
    rig.run_ms(200);
    assert_eq!(snapshots(&mut rig), [(1, vec![9])]);
    (10..=30).for_each(|price| bid(&mut rig, price, 1));
    assert_eq!(snapshots(&mut rig), [10, 20, 30].map(|price| (1, vec![price])));
}

#[test]
fn a_newcomer_is_not_left_with_levels_that_the_others_never_saw() {
    let mut rig = Rig::new();
    subscribe(&mut rig, 1, BEST);
    rig.run_ms(120);
    (10..=11).for_each(|price| bid(&mut rig, price, 1));
    subscribe(&mut rig, 2, BEST);
    bid(&mut rig, 11, 0);
    rig.run_ms(110);
    assert_eq!(
        snapshots(&mut rig),
        [(1, vec![9]), (1, vec![10]), (2, vec![11]), (1, vec![10]), (2, vec![10])]
    );
}

#[test]
fn a_newcomers_second_update_waits_for_its_own_interval() {
    let (mut rig, mut times_us) = (Rig::new(), [const { Vec::new() }; 12]);
    for step in 0..80 {
        if step < 12 {
            subscribe(&mut rig, step, BEST);
        }
        snapshots(&mut rig).iter().for_each(|it| times_us[it.0 as usize].push(rig.now.mono_us));
        bid(&mut rig, 10 + step, 1);
    }
    for times_us in times_us {
        let gaps_us = Vec::from_iter(times_us.windows(2).map(|pair| pair[1] - pair[0]));
        assert!(
            gaps_us.len() > 4 && gaps_us.iter().all(|it| (100_000..=200_000).contains(it)),
            "{gaps_us:?}"
        );
    }
}

#[test]
fn an_outage_ends_a_newcomer_as_it_does_the_others() {
    let mut rig = Rig::new();
    subscribe(&mut rig, 1, BEST);
    rig.run_ms(200);
    subscribe(&mut rig, 2, BEST);
    assert_eq!(snapshots(&mut rig), [(1, vec![9]), (2, vec![9])]);
    rig.sealing = false;
    rig.run_ms(3_000);
    let ended = |reply| match reply {
        Reply::FeedEnded { id, reason: QueryError::Unavailable, .. } => Some(id),
        _ => None,
    };
    assert_eq!(Vec::from_iter(rig.take_replies().into_iter().filter_map(ended)), [1, 2]);
}

#[test]
fn a_depth_that_is_not_offered_is_refused() {
    let mut rig = Rig::new();
    subscribe(&mut rig, 1, Topic::Depth(Depth { market: MARKET, levels: 3, interval_ms: 100 }));
    assert!(matches!(rig.take_replies()[..], [Reply::FeedEnded { reason: QueryError::NotFound, .. }]));
}
