//! Time priority by arrival, and takes that wait for a seal that covers them.

use tidewater_types::seal::Seal;
use tidewater_types::*;

use crate::venue::{Venue, fills, order, post_only, restored};

const RICH: i128 = 1 << 50;
const RESTED: Effect = Effect::Placed { market: MarketId(0), filled: Size(0), resting: Size(1) };

fn venue() -> (Venue, [(SenderId, AccountId); 3]) {
    let mut venue = Venue::new();
    let traders = [(); 3].map(|()| venue.open(RICH));
    venue.seal();
    venue.wait(20);
    (venue, traders)
}

fn arrive(venue: &mut Venue, gateway: u16, ago_ms: u64, sender: SenderId, order: Order) -> Key {
    let entry = venue.entry(sender, Action::Place(order));
    venue.commit_from(GatewayId(gateway), venue.now - ago_ms, entry)
}

/// The keys of the bids at 99, from the front of the queue. It takes them all.
fn queue(venue: &mut Venue, (sender, account): (SenderId, AccountId), lots: u32) -> Vec<Key> {
    venue.wait(2);
    venue.send(sender, Action::Place(order(account, Side::Sell, lots, 9900)));
    fills(&venue.seal()).iter().map(|fill| fill.maker.order.unwrap().key).collect()
}

#[test]
fn a_post_only_order_is_answered_at_its_commit() {
    let (mut venue, [(ann, account), ..]) = venue();
    let key = venue.send(ann, Action::Place(post_only(account, Side::Buy, 1, 9900)));
    assert_eq!(venue.effect(ann, key), RESTED);
}

#[test]
fn the_queue_follows_stamps_whatever_the_kind_of_order_and_the_order_of_commits() {
    let (mut venue, [(ann, account), _, taker]) = venue();
    let mut sent: Vec<_> = (0..100u64)
        .map(|n| {
            let (ago_ms, kind) = (n * 7 % 10 * 2, [order, post_only][n as usize % 3 % 2]);
            (20 - ago_ms, arrive(&mut venue, 0, ago_ms, ann, kind(account, Side::Buy, 1, 9900)))
        })
        .collect();
    sent.sort();
    venue.seal();
    assert_eq!(queue(&mut venue, taker, 100), sent.iter().map(|&(_, key)| key).collect::<Vec<_>>());
}

#[test]
fn no_stamp_counts_as_earlier_than_the_last_seal_or_later_than_its_commit() {
    let (mut venue, [(ann, account), _, taker]) = venue();
    let bid = post_only(account, Side::Buy, 1, 9900);
    let entry = venue.entry(ann, Action::Place(bid));
    let from_the_future = venue.commit_from(GatewayId(0), venue.now + 500, entry);
    let first = arrive(&mut venue, 0, 10, ann, bid);
    venue.seal();
    let backdated = arrive(&mut venue, 0, 500, ann, bid);
    assert_eq!(queue(&mut venue, taker, 3), [first, from_the_future, backdated]);
}

#[test]
fn gateways_split_their_ties_in_the_queue_and_among_takes() {
    for gateways in [[0, 1], [2, 5], [700, 3]] {
        let (mut venue, [(ann, account), (bob, other), taker]) = venue();
        let (mut first_in_queue, mut first_to_take) = (0, 0);
        for draw in 0..400 {
            venue.wait(6);
            let bid = post_only(account, Side::Buy, 1, 9900);
            let bids = gateways.map(|gateway| arrive(&mut venue, gateway, 0, ann, bid));
            first_in_queue += usize::from(queue(&mut venue, taker, 2) == bids);
            venue.send(ann, Action::Place(post_only(account, Side::Buy, 2, 9900)));
            let ask = order(other, Side::Sell, 1, 9900);
            let takes = gateways.map(|gateway| arrive(&mut venue, gateway, 0, bob, ask));
            let records = venue.seal_on(Seal { draw, ..Seal::default() });
            first_to_take += usize::from(fills(&records)[0].taker.order.unwrap().key == takes[0]);
        }
        assert!([first_in_queue, first_to_take].iter().all(|wins| (160..=240).contains(wins)));
    }
}

#[test]
fn a_take_waits_for_a_cancel_that_arrived_before_it_also_across_a_snapshot() {
    let (mut venue, [(ann, account), (bob, other), _]) = venue();
    let quote = venue.send(ann, Action::Place(post_only(account, Side::Buy, 1, 9900)));
    let take = venue.send(bob, Action::Place(order(other, Side::Sell, 1, 9900)));
    assert_eq!(fills(&venue.seal_on(Seal { complete: venue.now - 1, ..Seal::default() })), []);
    venue.engine = restored(&venue.engine.snapshot());
    assert!(matches!(venue.engine.fate(bob, take), Fate::Committed { .. }));
    venue.send(ann, Action::Cancel { order: quote });
    venue.seal();
    assert_eq!(venue.effect(bob, take), RESTED);
}

#[test]
fn a_take_that_waits_can_be_cancelled_or_revoked_and_ends_by_its_deadline() {
    let (mut venue, [(ann, account), (bob, _), (cat, other)]) = venue();
    venue.send(ann, Action::Grant { account, agent: bob, markets: Vec::new(), expires: None });
    venue.seal();
    let behind = Seal { complete: venue.now - 1, ..Seal::default() };
    let takes = [(ann, account), (bob, account), (cat, other), (ann, account)].map(|(sender, account)| {
        (sender, venue.send(sender, Action::Place(order(account, Side::Buy, 1, 9900))))
    });
    venue.seal_on(behind);
    venue.send(ann, Action::Cancel { order: takes[0].1 });
    venue.send(ann, Action::Revoke { account, agent: bob });
    venue.send(cat, Action::CancelAll { account: None, market: None, agent: None });
    venue.seal_on(behind);
    let causes = [Rejection::CancelledFirst, Rejection::NotAuthorised, Rejection::CancelledFirst];
    for ((sender, key), cause) in takes.into_iter().zip(causes) {
        assert_eq!(venue.effect(sender, key), Effect::Rejected(cause));
    }
    assert!(matches!(venue.engine.fate(ann, takes[3].1), Fate::Committed { .. }));
    for _ in 0..21 {
        venue.wait(500);
        venue.seal_on(behind);
    }
    assert!(matches!(venue.engine.fate(ann, takes[3].1), Fate::Ran { .. }));
}
