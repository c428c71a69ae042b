//! Subscriptions at gateways that are new, slow or full.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewater_client::Error;
use tidewater_types::Height;
use tidewater_types::block::BlockHeader;
use tidewater_types::client::{Reply, Request};
use tidewater_types::query::{Answer, QueryError};

use crate::gateway::{HEIGHT, Venue, local_ms};
use crate::second::resting;
use crate::{CANCEL, TRADES, feed, subscribed};

/// Only a test that fails waits this long.
pub const FOR_EVER: Duration = Duration::from_secs(50);

#[tokio::test]
async fn now_is_not_taken_from_a_gateway_that_is_stuck_or_catching_up() {
    for stuck_at in [0, HEIGHT.0 - 1, HEIGHT.0] {
        let (sender, peer) = Venue::new(0).await.login().await;
        peer.height.store(stuck_at, Relaxed);
        peer.is_stuck.store(true, Relaxed);
        let healing = async {
            for height in [HEIGHT.0 + 1, HEIGHT.0 + 9] {
                tokio::time::sleep(Duration::from_millis(if stuck_at == HEIGHT.0 { 2_500 } else { 200 }))
                    .await;
                peer.height.store(height, Relaxed);
            }
            peer.is_stuck.store(false, Relaxed);
        };
        let (trades, ()) = tokio::join!(sender.subscribe(TRADES, None), healing);
        assert_eq!(trades.unwrap().cursor(), Some(Height(HEIGHT.0 + 10)));
    }
}

#[tokio::test]
async fn now_is_not_taken_from_a_gateway_that_is_cut_off_for_long() {
    let mut venue = Venue::of(1, 0).await;
    venue.options.patience = Duration::from_secs(3);
    let (sender, peer) = venue.login().await;
    peer.is_stuck.store(true, Relaxed);
    let cursor = sender.subscribe(TRADES, None).await.map(|trades| trades.cursor());
    assert!(matches!(cursor, Err(Error::Unreachable(_))), "{cursor:?}");
}

#[tokio::test]
async fn a_subscription_skips_no_block_that_an_outage_has_held_up() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    let before = local_ms() - 1;
    let mut trades = sender.subscribe(TRADES, None).await.unwrap();
    let script = async {
        let (id, from) = subscribed(&mut peer).await;
        assert_eq!(from, Some(Height(101)));
        (101..=104).for_each(|height| peer.reply(feed(id, height)));
        // As of blocks that the outage has held up.
        for time in [before, before, local_ms()] {
            let Request::Query { id, .. } = peer.request().await else { panic!("no query") };
            peer.reply(Reply::Answer {
                id,
                answer: Answer::Header(BlockHeader { time, ..Default::default() }),
            });
        }
        std::future::pending().await
    };
    tokio::select! {
        heights = async { [trades.next().await.unwrap().0.0, trades.next().await.unwrap().0.0] } => assert_eq!(heights, [101, 102]),
        () = script => {}
    }
}

#[tokio::test]
async fn a_new_subscription_over_the_limit_fails_though_it_was_unavailable_at_first() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    let mut trades = sender.subscribe(TRADES, Some(HEIGHT)).await.unwrap();
    let script = async {
        for reason in [QueryError::Unavailable, QueryError::TooManySubscriptions] {
            let (id, _) = subscribed(&mut peer).await;
            peer.reply(Reply::FeedEnded { id, next: HEIGHT, reason });
        }
        subscribed(&mut peer).await
    };
    tokio::select! {
        update = trades.next() => assert_eq!(update, Err(QueryError::TooManySubscriptions.into())),
        _ = script => panic!("it asks again, and its caller is told nothing"),
    }
}

#[tokio::test]
async fn a_subscription_waits_for_the_place_that_its_lost_connection_holds() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, first) = venue.login().await;
    let mut trades = sender.subscribe(TRADES, Some(HEIGHT)).await.unwrap();
    first.hang_up().await;
    let script = async {
        let mut peer = venue.accept().await;
        let (id, reason) = (subscribed(&mut peer).await.0, QueryError::TooManySubscriptions);
        peer.reply(Reply::FeedEnded { id, next: HEIGHT, reason });
        let (id, _) = subscribed(&mut peer).await;
        peer.reply(feed(id, HEIGHT.0));
        std::future::pending::<()>().await;
    };
    tokio::select! {
        update = trades.next() => assert_eq!(update.unwrap().0, HEIGHT),
        () = script => {}
    }
}

#[tokio::test]
async fn a_running_subscription_that_the_gateway_ends_for_another_fails_at_once() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    let mut trades = sender.subscribe(TRADES, Some(HEIGHT)).await.unwrap();
    let (id, reason) = (subscribed(&mut peer).await.0, QueryError::TooManySubscriptions);
    peer.reply(feed(id, HEIGHT.0));
    peer.reply(Reply::FeedEnded { id, next: HEIGHT.plus(1), reason });
    trades.next().await.unwrap();
    tokio::select! {
        update = trades.next() => assert_eq!(update, Err(reason.into())),
        _ = subscribed(&mut peer) => panic!("it asks again, and its caller is told nothing"),
    }
}

#[tokio::test]
async fn a_subscription_waits_at_the_limit_only_for_the_clients_patience() {
    let mut venue = Venue::of(1, 0).await;
    venue.options.patience = Duration::from_secs(3);
    let (sender, mut first) = venue.login().await;
    let mut trades = sender.subscribe(TRADES, Some(HEIGHT)).await.unwrap();
    let (id, _) = subscribed(&mut first).await;
    first.reply(feed(id, HEIGHT.0));
    trades.next().await.unwrap();
    first.hang_up().await;
    let script = async {
        let mut peer = venue.accept().await;
        // The waits between so many tries come to over twice its patience.
        for _ in 0..20 {
            let (id, reason) = (subscribed(&mut peer).await.0, QueryError::TooManySubscriptions);
            peer.reply(Reply::FeedEnded { id, next: HEIGHT, reason });
        }
    };
    tokio::select! {
        update = trades.next() => assert_eq!(update, Err(QueryError::TooManySubscriptions.into())),
        () = script => panic!("it asks again, and its caller is told nothing"),
    }
}

#[tokio::test]
async fn a_gateway_is_not_left_while_an_update_is_arriving() {
    let mut venue = Venue::new(0).await;
    let (sender, mut first, mut second) = resting(&mut venue).await;
    first.ignore_pings();
    let mut trades = sender.subscribe(TRADES, Some(HEIGHT)).await.unwrap();
    let (id, _) = subscribed(&mut first).await;
    first.byte_ms.store(120, Relaxed);
    first.reply(feed(id, HEIGHT.0));
    // The late cancel has the two gateways compared.
    sender.submit(CANCEL).await;
    tokio::select! {
        update = trades.next() => assert_eq!(update.unwrap().0, HEIGHT),
        _ = subscribed(&mut second) => panic!("it was asked for again"),
    }
}
