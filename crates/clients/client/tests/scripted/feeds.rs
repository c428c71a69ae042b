//! Subscriptions at gateways that are new, slow or full.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewater_types::Height;
use tidewater_types::client::Reply;
use tidewater_types::query::QueryError;

use crate::gateway::{HEIGHT, Venue};
use crate::second::resting;
use crate::{CANCEL, TRADES, feed, subscribed};

/// Only a test that fails waits this long.
pub const FOR_EVER: Duration = Duration::from_secs(50);

#[tokio::test]
async fn now_is_not_taken_from_a_gateway_that_gets_no_blocks() {
    for stuck_at in [0, HEIGHT.0 - 1] {
        let (sender, peer) = Venue::new(0).await.login().await;
        peer.height.store(stuck_at, Relaxed);
        let learning = async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            peer.height.store(HEIGHT.0, Relaxed);
        };
        let (trades, ()) = tokio::join!(sender.subscribe(TRADES, None), learning);
        assert_eq!(trades.unwrap().cursor(), Some(Height(HEIGHT.0 + 1)));
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: now is a stuck gateway's block")]
async fn known_issue_now_is_not_taken_from_a_gateway_that_has_got_stuck() {
    // It has had one block since its hello, and gets the others only after a cut has healed.
    let (sender, peer) = Venue::new(0).await.login().await;
    let height = peer.height.clone();
    tokio::spawn(async move {
        tokio::time::sleep(Duration::from_secs(5)).await;
        height.store(HEIGHT.0 + 9, Relaxed);
    });
    let cursor = sender.subscribe(TRADES, None).await.unwrap().cursor();
    assert_eq!(cursor, Some(Height(HEIGHT.0 + 10)), "known issue: now is a stuck gateway's block");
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
