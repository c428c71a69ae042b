//! The second gateway, which a client keeps while it trades.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewater_client::{Failure, Sender};
use tidewater_types::client::{Reply, Request, Topic, Verdict};
use tidewater_types::query::Answer;
use tidewater_types::{AccountId, Action, Effect, Fate, MarketId, Money, Outcome, Refusal, Size};

use crate::gateway::{HEIGHT, Peer, Venue};
use crate::{CANCEL, DONE, RAN, feed, subscribed, throttled};

const OTHER: Action = Action::Withdraw { account: AccountId(0), amount: Money(1) };

/// A sender whose order rests, and its two connections.
pub async fn resting(venue: &mut Venue) -> (Sender, Peer, Peer) {
    let (sender, mut first) = venue.login().await;
    let pending = sender.submit(OTHER).await;
    let effect = Effect::Placed { market: MarketId(0), filled: Size(0), resting: Size(1) };
    first.judge(Verdict::Outcome { outcome: Outcome { effect, ..DONE }, duplicate: false }).await;
    pending.await.unwrap();
    (sender, first, venue.accept().await)
}

#[tokio::test]
async fn a_cancel_goes_to_another_region_when_its_gateway_stops_reading() {
    let mut venue = Venue::of(3, 0).await;
    let addresses = venue.options.gateways.iter().map(|gateway| gateway.address.clone());
    (venue.options.regions, venue.options.preferred) = (addresses.zip([0, 0, 1]).collect(), 3);
    let (sender, first, mut second) = resting(&mut venue).await;
    assert_eq!(second.gateway, 2);
    first.freeze();
    let pending = sender.submit(CANCEL).await;
    assert_eq!(second.judge(RAN).await.key, pending.key());
    assert_eq!(pending.await, Ok(DONE));
    // The frozen one is left long before its `silence` is up, and its neighbour becomes the second.
    assert_eq!(venue.accept().await.gateway, 1);
}

#[tokio::test]
async fn a_cancel_is_not_called_refused_while_its_first_copy_is_unanswered() {
    let mut venue = Venue::new(0).await;
    let (sender, mut first, mut second) = resting(&mut venue).await;
    first.ignore_pings();
    let pending = sender.submit(CANCEL).await;
    let (id, _) = first.copy().await;
    second.judge(Verdict::Refused(throttled(60_000))).await;
    // Its answer comes after the refusal.
    sender.client().height().await.unwrap();
    first.reply(Reply::Copy { id, arrived: HEIGHT, verdict: Verdict::KeyReused });
    assert_eq!(pending.await, Err(Failure::KeyReused));
}

#[tokio::test]
async fn a_gateway_that_sends_its_feed_but_reads_nothing_is_left() {
    let mut venue = Venue::new(0).await;
    venue.options.silence = Duration::from_millis(500);
    let (sender, mut first) = venue.login().await;
    let _trades = sender.subscribe(Topic::Trades(MarketId(0)), Some(HEIGHT)).await.unwrap();
    let (id, _) = subscribed(&mut first).await;
    first.freeze();
    let pending = sender.submit(OTHER).await;
    let feeding = async {
        for height in HEIGHT.0.. {
            first.reply(feed(id, height));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        (_, entry) = async { venue.accept().await.copy().await } => assert_eq!(entry.key, pending.key()),
        () = feeding => {}
    }
}

#[tokio::test]
async fn a_copy_in_doubt_is_followed_by_one_at_another_gateway() {
    let mut venue = Venue::new(0).await;
    let (sender, mut first) = venue.login().await;
    let pending = sender.submit(OTHER).await;
    let sent = first.judge(Verdict::InDoubt).await;
    let mut second = tokio::select! {
        second = venue.accept() => second,
        copy = first.copy() => panic!("{copy:?} went to the same gateway"),
    };
    assert_eq!(second.judge(RAN).await, sent);
    assert_eq!(pending.await, Ok(DONE));
    // The first is left, and so can be dialled as the spare.
    assert_eq!(venue.accept().await.gateway, 0);
}

#[tokio::test]
async fn a_key_in_doubt_is_never_called_refused_by_another_gateway() {
    let ran = Fate::Ran { content: OTHER.fingerprint(), outcome: DONE };
    for (fate, expected) in
        [(ran, Ok(DONE)), (Fate::NeverRan, Err(Failure::Expired)), (Fate::TooOld, Err(Failure::Unknown))]
    {
        for refusal in [throttled(60_000), Refusal::Invalid("no".into())] {
            let mut venue = Venue::new(0).await;
            let (sender, first) = venue.login().await;
            let (pending, mut peers) = (sender.submit(OTHER).await, vec![first]);
            assert_eq!(venue.judge_at_any(&mut peers, Verdict::InDoubt).await.0, 0);
            assert_eq!(venue.judge_at_any(&mut peers, Verdict::Refused(refusal)).await.0, 1);
            for fate in [Fate::Unseen, fate] {
                let (peer, Request::Query { id, .. }) = venue.request_at_any(&mut peers).await else {
                    panic!("no look-up")
                };
                peer.reply(Reply::Answer { id, answer: Answer::Fate(fate) });
            }
            assert_eq!(pending.await, expected);
        }
    }
}

#[tokio::test]
async fn two_gateways_that_show_no_new_block_are_left_for_a_third() {
    let mut venue = Venue::of(3, 0).await;
    (venue.options.silence, venue.options.preferred) = (Duration::from_secs(1), 3);
    let _held = resting(&mut venue).await;
    let third = async { while venue.accept().await.gateway != 2 {} };
    tokio::time::timeout(crate::feeds::FOR_EVER, third).await.unwrap();
}

#[tokio::test]
async fn all_that_is_unanswered_follows_in_order_when_the_first_gateway_freezes_ails_or_dies() {
    for harm in ["freezes", "ails", "dies"] {
        let mut venue = Venue::new(0).await;
        let (sender, mut first) = venue.login().await;
        // Nothing rests, and a second gateway is kept all the same.
        let pending = sender.submit(OTHER).await;
        first.judge(RAN).await;
        pending.await.unwrap();
        let mut second = venue.accept().await;
        second.pinged().await;
        let mut pendings = Vec::new();
        for action in [OTHER, CANCEL, OTHER].into_iter().cycle().take(24) {
            pendings.push(sender.submit(action).await);
        }
        match harm {
            "freezes" => first.freeze(),
            "ails" => first.ails.store(true, Relaxed),
            _ => drop(first),
        }
        for pending in pendings {
            assert_eq!(second.judge(RAN).await.key, pending.key(), "when it {harm}");
            assert_eq!(pending.await, Ok(DONE));
        }
    }
}

#[tokio::test]
async fn a_second_gateway_that_was_lost_is_sought_in_another_region_again() {
    let mut venue = Venue::of(3, 0).await;
    let addresses = venue.options.gateways.iter().map(|gateway| gateway.address.clone());
    (venue.options.regions, venue.options.preferred) = (addresses.zip([0, 0, 1]).collect(), 3);
    let (_sender, _first, second) = resting(&mut venue).await;
    drop(second);
    // A neighbour may stand in while the first gateway's pongs are slow.
    let mut held = Vec::new();
    while held.last().is_none_or(|peer: &Peer| peer.gateway != 2) {
        held.push(tokio::time::timeout(crate::feeds::FOR_EVER, venue.accept()).await.unwrap());
    }
}
