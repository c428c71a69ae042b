//! A client whose own process stands still.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::advance;

use crate::gateway::Venue;

#[tokio::test]
async fn a_pong_that_lay_unread_in_a_pause_does_not_show_that_blocks_have_stopped() {
    let mut venue = Venue::new(0).await;
    let (_sender, mut first) = venue.login().await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    first.pause_ms.store(61_000, Relaxed);
    let began = tokio::time::Instant::now();
    // The next ping is then due.
    advance(Duration::from_secs(25)).await;
    while began.elapsed() < Duration::from_secs(61) {
        tokio::task::yield_now().await;
    }
    first.pause_ms.store(0, Relaxed);
    first.pinged().await;
    first.pinged().await;
    first.height.fetch_add(1, Relaxed);
    assert!(tokio::time::timeout(Duration::from_millis(300), first.left()).await.is_err());
}

#[tokio::test]
async fn a_pause_during_the_handshake_is_not_held_against_the_gateway() {
    let mut venue = Venue::new(0).await;
    venue.options.patience = 3 * venue.options.silence;
    let pause = async {
        for _ in 0..3 {
            tokio::task::yield_now().await;
        }
        advance(Duration::from_secs(61)).await;
    };
    let ((sender, mut first), ()) = tokio::join!(venue.login(), pause);
    let _pending = sender.submit(crate::CANCEL).await;
    first.copy().await;
    assert_eq!(first.gateway, 0);
}
