//! Reads that move between gateways.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::FutureExt;
use tidewater_client::Sender;
use tidewater_types::client::{Reply, Request, Topic, Update};
use tidewater_types::margin::MarginView;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{AccountId, Fate, Height, Key, MarketId, Money};
use tokio::time::timeout;

use crate::feeds::FOR_EVER;
use crate::gateway::{HEIGHT, Peer, Venue};
use crate::second::resting;
use crate::{CANCEL, DONE, RAN, TRADES, answer_look_up, feed, subscribed};

const NO_MARKETS: Answer = Answer::Markets(Vec::new());

async fn answer(peer: &mut Peer, answer: Answer) {
    let Request::Query { id, .. } = peer.request().await else { panic!("no query") };
    peer.reply(Reply::Answer { id, answer });
}

async fn is_asked_nothing_before(peer: &mut Peer, height: u64) {
    peer.height.store(height - 1, Relaxed);
    assert!(timeout(Duration::from_millis(200), peer.request()).await.is_err(), "it was asked too soon");
    peer.height.store(height, Relaxed);
}

async fn reads_only_from(sender: &Sender, peer: &mut Peer, height: u64) {
    let script = async {
        is_asked_nothing_before(peer, height).await;
        answer(peer, NO_MARKETS).await;
    };
    assert_eq!(tokio::join!(biased; script, sender.markets()).1, Ok(Vec::new()));
}

#[tokio::test]
async fn after_a_failover_a_query_waits_for_the_block_of_an_outcome_but_a_final_fate_does_not() {
    let (sender, first, mut second) = resting(&mut Venue::new(0).await).await;
    first.hang_up().await;
    let (fate, ()) = tokio::join!(sender.fate(Key([1; 16])), answer_look_up(&mut second, Fate::NeverRan));
    assert_eq!(fate, Ok(Fate::NeverRan));
    reads_only_from(&sender, &mut second, DONE.height.0).await;
}

#[tokio::test]
async fn after_a_failover_a_query_waits_for_what_a_feed_or_an_answer_showed() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    let mut trades = sender.subscribe(TRADES, Some(HEIGHT)).await.unwrap();
    let (id, _) = subscribed(&mut peer).await;
    peer.reply(feed(id, 110));
    trades.next().await.unwrap();
    drop(trades);
    // The answer from block 110 may have shown a part of the next.
    for height in [110, 111] {
        peer.hang_up().await;
        peer = venue.accept().await;
        reads_only_from(&sender, &mut peer, height).await;
    }
}

#[tokio::test]
async fn after_a_failover_a_query_waits_for_the_block_that_was_open_for_a_ticker() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    let mut tickers = sender.subscribe(Topic::Tickers(None), Some(HEIGHT)).await.unwrap();
    let (id, _) = subscribed(&mut peer).await;
    peer.reply(Reply::Feed { id, height: Height(110), update: Update::Tickers(Vec::new()) });
    tickers.next().await.unwrap();
    drop(tickers);
    peer.hang_up().await;
    reads_only_from(&sender, &mut venue.accept().await, 111).await;
}

#[tokio::test]
async fn after_a_failover_nothing_is_older_than_the_view_in_a_margin_feed() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    let mut margins = sender.subscribe(Topic::Margin(AccountId(0)), None).await.unwrap();
    let (id, _) = subscribed(&mut peer).await;
    let view = MarginView {
        account: AccountId(0),
        height: Height(115),
        balance: Money(0),
        equity: Money(0),
        initial_margin: Money(0),
        maintenance_margin: Money(0),
        withdrawable: Money(0),
        positions: Vec::new(),
    };
    peer.reply(Reply::Feed { id, height: Height(110), update: Update::Margin(view.into()) });
    margins.next().await.unwrap();
    let cursor = margins.cursor();
    drop(margins);
    peer.hang_up().await;
    reads_only_from(&sender, &mut venue.accept().await, 116).await;
    assert_eq!(cursor, Some(Height(116)));
}

#[tokio::test]
async fn after_a_failover_a_snapshot_waits_for_the_block_of_an_outcome() {
    let (sender, first, mut second) = resting(&mut Venue::new(0).await).await;
    first.hang_up().await;
    tokio::spawn(async move { sender.subscribe(Topic::Book(MarketId(0)), None).await?.next().await });
    is_asked_nothing_before(&mut second, DONE.height.0).await;
    assert_eq!(subscribed(&mut second).await.1, None);
}

#[tokio::test]
async fn after_a_failover_a_book_is_asked_for_though_no_wait_for_it_lasts_a_round_trip() {
    let (sender, mut first, mut second) = resting(&mut Venue::new(0).await).await;
    second.height.store(DONE.height.0, Relaxed);
    let mut book = sender.subscribe(Topic::Book(MarketId(0)), None).await.unwrap();
    subscribed(&mut first).await;
    first.hang_up().await;
    let polling = async {
        loop {
            assert!(book.next().now_or_never().is_none());
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        asked = timeout(FOR_EVER, subscribed(&mut second)) => assert_eq!(asked.unwrap().1, None),
        () = polling => {}
    }
}

#[tokio::test]
async fn an_unavailable_query_is_asked_elsewhere_and_messages_keep_their_connection() {
    let (sender, mut first, mut second) = resting(&mut Venue::new(0).await).await;
    second.pinged().await;
    second.height.store(DONE.height.0, Relaxed);
    let script = async {
        answer(&mut first, Answer::Error(QueryError::Unavailable)).await;
        answer(&mut second, NO_MARKETS).await;
    };
    assert_eq!(tokio::join!(sender.markets(), script).0, Ok(Vec::new()));
    assert_eq!(tokio::join!(sender.execute(CANCEL), first.judge(RAN)).0, Ok(DONE));
}

#[tokio::test]
async fn a_block_that_no_node_can_read_is_not_blamed_on_the_gateways() {
    let mut venue = Venue::of(1, 0).await;
    venue.options.patience = Duration::from_secs(8);
    let (sender, mut peer) = venue.login().await;
    let script = async {
        loop {
            answer(&mut peer, Answer::Error(QueryError::Unavailable)).await;
        }
    };
    tokio::select! {
        block = sender.query(Query::Block { height: Height(1) }) => {
            assert!(block.unwrap_err().to_string().contains("being fetched or made again"))
        }
        () = script => {}
    }
}

#[tokio::test]
async fn a_gateway_is_left_for_an_unavailable_feed_only_if_another_serves_it() {
    for other_serves in [false, true] {
        let (sender, mut first, mut second) = resting(&mut Venue::new(0).await).await;
        second.pinged().await;
        let mut trades = sender.subscribe(TRADES, Some(HEIGHT)).await.unwrap();
        tokio::spawn(async move { trades.next().await });
        let ended = |(id, _)| Reply::FeedEnded { id, next: Height(0), reason: QueryError::Unavailable };
        let refusal = ended(subscribed(&mut first).await);
        first.reply(refusal);
        let asked = subscribed(&mut second).await;
        if other_serves {
            second.reply(feed(asked.0, 100));
            timeout(FOR_EVER, first.left()).await.unwrap();
        } else {
            second.reply(ended(asked));
            assert_eq!(subscribed(&mut first).await.1, Some(HEIGHT));
        }
    }
}

#[tokio::test]
async fn a_feed_that_no_gateway_serves_is_tried_at_each_and_then_changes_no_connection() {
    let mut venue = Venue::of(4, 0).await;
    let (sender, first, second) = resting(&mut venue).await;
    second.pinged().await;
    let mut trades = sender.subscribe(TRADES, Some(HEIGHT)).await.unwrap();
    tokio::spawn(async move { trades.next().await });
    let mut peers = vec![first, second];
    for _ in 0..12 {
        if let (peer, Request::Subscribe { id, .. }) = venue.request_at_any(&mut peers).await {
            peer.reply(Reply::FeedEnded { id, next: Height(0), reason: QueryError::Unavailable });
        }
    }
    let mut dialled = Vec::from_iter(peers.iter().map(|peer| peer.gateway));
    dialled.sort_unstable();
    assert_eq!(dialled, [0, 1, 2, 3]);
}

#[tokio::test]
async fn an_answer_is_kept_while_the_query_that_dates_it_is_called_busy() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    peer.is_busy.store(true, Relaxed);
    assert_eq!(tokio::join!(sender.markets(), answer(&mut peer, NO_MARKETS)).0, Ok(Vec::new()));
    assert!(!peer.is_busy.load(Relaxed));
}
