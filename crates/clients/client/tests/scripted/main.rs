//! The client against gateways that follow a script.

mod balancer;
mod chains;
mod disconnect;
mod feeds;
mod gateway;
mod later;
mod pauses;
mod reads;
mod scenarios;
mod second;
mod time;

use std::time::Duration;

use gateway::{HEIGHT, Peer, Venue, local_ms};
use tidewater_client::{Client, Error, Failure};
use tidewater_types::client::{Reply, Request, Topic, Update, Verdict};
use tidewater_types::orders::Ladder;
use tidewater_types::query::{Answer, BookView, Query, QueryError};
use tidewater_types::{Action, Class, Effect, Fate, Height, Key, MarketId, Outcome, Price, Refusal};
use tokio::time::Instant;

const CANCEL: Action = Action::Cancel { order: Key([9; 16]) };
const DONE: Outcome = Outcome { height: Height(101), effect: Effect::Done };
const RAN: Verdict = Verdict::Outcome { outcome: DONE, duplicate: false };
const TRADES: Topic = Topic::Trades(MarketId(0));

fn throttled(retry_after_ms: u32) -> Refusal {
    Refusal::Throttled { class: Class::Cancel, rate_per_s: 10, retry_after_ms }
}

async fn answer_look_up(peer: &mut Peer, fate: Fate) {
    let Request::Query { id, query: Query::Fate { .. }, .. } = peer.request().await else {
        panic!("no look-up")
    };
    peer.reply(Reply::Answer { id, answer: Answer::Fate(fate) });
}

async fn subscribed(peer: &mut Peer) -> (u32, Option<Height>) {
    loop {
        if let Request::Subscribe { id, from, .. } = peer.request().await {
            return (id, from);
        }
    }
}

fn feed(id: u32, height: u64) -> Reply {
    Reply::Feed { id, height: Height(height), update: Update::Trades([].into()) }
}

#[tokio::test]
async fn a_copy_lost_with_its_gateway_is_sent_again_unchanged_at_the_next() {
    let mut venue = Venue::new(0).await;
    let (sender, mut first) = venue.login().await;
    let pending = sender.submit(CANCEL).await;
    let sent = first.judge(Verdict::Ack).await;
    first.hang_up().await;
    let mut second = venue.accept().await;
    assert_eq!((second.gateway, second.judge(RAN).await), (1, sent));
    assert_eq!(pending.await, Ok(DONE));
}

#[tokio::test]
async fn a_key_in_doubt_is_looked_up_and_never_called_refused() {
    let ran = |action: Action| Fate::Ran { content: action.fingerprint(), outcome: DONE };
    let cases = [
        (ran(CANCEL), Ok(DONE)),
        (ran(Action::DeadMan { at: None }), Err(Failure::KeyReused)),
        (Fate::NeverRan, Err(Failure::Expired)),
        (Fate::TooOld, Err(Failure::Unknown)),
    ];
    for (fate, expected) in cases {
        for last_refusal in [throttled(60_000), Refusal::Invalid("no".into())] {
            let (sender, mut peer) = Venue::of(1, 0).await.login().await;
            let pending = sender.submit(CANCEL).await;
            peer.judge(Verdict::InDoubt).await;
            peer.judge(Verdict::Refused(last_refusal)).await;
            answer_look_up(&mut peer, Fate::Unseen).await;
            answer_look_up(&mut peer, fate).await;
            assert_eq!(pending.await, expected);
        }
    }
}

#[tokio::test]
async fn a_copy_with_no_verdict_by_its_deadline_is_looked_up() {
    let (sender, mut peer) = Venue::new(0).await.login().await;
    let pending = sender.resubmit(Key::new(local_ms() - 9_900, 1), CANCEL).await;
    peer.copy().await;
    answer_look_up(&mut peer, Fate::NeverRan).await;
    assert_eq!(pending.await, Err(Failure::Expired));
}

#[tokio::test]
async fn a_key_whose_every_copy_was_refused_is_refused() {
    let (sender, mut peer) = Venue::new(0).await.login().await;
    let pending = sender.submit(CANCEL).await;
    peer.judge(Verdict::Refused(throttled(1))).await;
    peer.judge(Verdict::Refused(throttled(60_000))).await;
    assert_eq!(pending.await, Err(Failure::Refused(throttled(60_000))));
}

#[tokio::test]
async fn a_throttle_is_waited_out() {
    let (sender, mut peer) = Venue::new(0).await.login().await;
    let (pending, began) = (sender.submit(CANCEL).await, Instant::now());
    let first = peer.judge(Verdict::Refused(throttled(200))).await;
    assert_eq!(peer.judge(RAN).await, first);
    assert!(began.elapsed() >= Duration::from_millis(200));
    assert_eq!(pending.await, Ok(DONE));
}

#[tokio::test]
async fn a_throttle_holds_back_its_own_class_only() {
    let (sender, mut peer) = Venue::new(0).await.login().await;
    let first = sender.submit(CANCEL).await;
    peer.judge(Verdict::Refused(throttled(60_000))).await;
    first.await.unwrap_err();
    assert_eq!(sender.execute(CANCEL).await, Err(Failure::Refused(throttled(60_000))));
    let exit = sender.submit(Action::DeadMan { at: None }).await;
    assert_eq!(peer.judge(RAN).await.key, exit.key());
}

#[tokio::test]
async fn a_full_window_of_one_class_does_not_block_another() {
    let mut venue = Venue::new(0).await;
    venue.options.window = 1;
    let (sender, mut peer) = venue.login().await;
    sender.submit(CANCEL).await;
    assert!(futures_util::poll!(Box::pin(sender.submit(CANCEL))).is_pending());
    let exit = sender.submit(Action::DeadMan { at: None }).await;
    peer.copy().await;
    assert_eq!(peer.copy().await.1.key, exit.key());
}

#[tokio::test]
async fn an_unavailable_gateway_is_left() {
    let mut venue = Venue::new(0).await;
    let (sender, mut first) = venue.login().await;
    sender.submit(CANCEL).await;
    let sent = first.judge(Verdict::Refused(Refusal::Unavailable)).await;
    assert_eq!(venue.accept().await.copy().await.1, sent);
}

#[tokio::test]
async fn a_gateway_that_is_silent_or_shows_no_new_block_is_left() {
    let mut venue = Venue::new(0).await;
    venue.options.silence = Duration::from_millis(500);
    let (_sender, first) = venue.login().await;
    first.freeze();
    let stuck = venue.accept().await;
    assert_ne!(venue.accept().await.gateway, stuck.gateway);
}

#[tokio::test]
async fn a_sender_does_not_act_as_the_key_that_a_restore_has_given_its_number() {
    let mut venue = Venue::of(1, 0).await;
    let (steady, first) = venue.login().await;
    let keys = [2, 3].map(|it| tidewater_client::SigningKey::from_bytes(&[it; 32]));
    let public = keys.each_ref().map(|key| tidewater_types::PublicKey(key.verifying_key().to_bytes()));
    *venue.crowd.lock().unwrap() = public.into();
    let [undone, _] = futures_util::future::join_all(keys.map(|key| steady.client().login(key)))
        .await
        .try_into()
        .ok()
        .unwrap();
    *venue.crowd.lock().unwrap() = vec![public[1], tidewater_types::PublicKey([0; 32]), public[0]];
    first.hang_up().await;
    let (undone, mut peers) = (undone.unwrap(), vec![venue.accept().await]);
    undone.submit(CANCEL).await;
    let (peer, _) = venue.request_at_any(&mut peers).await;
    assert!(!peer.senders.lock().unwrap().contains(&undone.id()));
}

#[tokio::test]
async fn keys_follow_the_venue_when_the_local_clock_is_an_hour_out() {
    for ahead_ms in [3_600_000, -3_600_000] {
        let (sender, _peer) = Venue::new(ahead_ms).await.login().await;
        let keys: Vec<Key> = (0..10_000).map(|_| sender.client().fresh_key()).collect();
        assert!(keys.is_sorted_by(|earlier, later| earlier < later));
        assert!(keys[0].created().abs_diff(local_ms().saturating_add_signed(ahead_ms)) < 600_000);
    }
}

#[tokio::test]
async fn a_message_over_the_limit_is_refused_without_being_sent() {
    let (sender, mut peer) = Venue::new(0).await.login().await;
    let fate = sender.execute(Action::Prices(vec![(MarketId(0), Price(1)); 3_000])).await;
    assert!(matches!(fate, Err(Failure::Refused(Refusal::Invalid(_)))), "{fate:?}");
    sender.submit(CANCEL).await;
    assert_eq!(peer.copy().await.1.action, CANCEL);
}

#[tokio::test]
async fn a_gateway_with_another_authority_is_not_trusted() {
    let mut options = Venue::new(0).await.options;
    options.tls = Venue::new(0).await.options.tls;
    options.patience = Duration::from_secs(2);
    let Err(Error::Unreachable(why)) = Client::connect(options).await else { panic!("it connected") };
    assert!(why.contains("certificate"), "{why}");
}

#[tokio::test]
async fn a_subscription_resumes_after_the_last_block_delivered() {
    let mut venue = Venue::new(0).await;
    let (sender, mut first) = venue.login().await;
    let mut trades = sender.subscribe(TRADES, None).await.unwrap();
    let (id, from) = subscribed(&mut first).await;
    assert_eq!(from, Some(Height(HEIGHT.0 + 1)));
    first.reply(feed(id, 105));
    assert_eq!(trades.next().await.unwrap().0, Height(105));

    first.hang_up().await;
    let script = async {
        let mut second = venue.accept().await;
        let (id, from) = subscribed(&mut second).await;
        assert_eq!(from, Some(Height(106)));
        second.reply(Reply::FeedEnded { id, next: Height(106), reason: QueryError::TooOld });
        second
    };
    assert_eq!(tokio::join!(trades.next(), script).0, Err(QueryError::TooOld.into()));
}

#[tokio::test]
async fn a_subscription_resumes_even_if_every_wait_on_it_is_cancelled() {
    let (sender, mut peer) = Venue::new(0).await.login().await;
    let mut trades = sender.subscribe(TRADES, Some(Height(1))).await.unwrap();
    let (id, _) = subscribed(&mut peer).await;
    peer.reply(Reply::FeedEnded { id, next: Height(1), reason: QueryError::Busy });
    let impatient = async {
        for _ in 0..5_000 {
            assert!(futures_util::FutureExt::now_or_never(trades.next()).is_none());
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        _ = subscribed(&mut peer) => {}
        () = impatient => panic!("it never resumed"),
    }
}

#[tokio::test]
async fn a_subscription_over_the_limit_fails() {
    let (sender, mut peer) = Venue::new(0).await.login().await;
    let mut trades = sender.subscribe(TRADES, Some(Height(1))).await.unwrap();
    let (id, reason) = (subscribed(&mut peer).await.0, QueryError::TooManySubscriptions);
    peer.reply(Reply::FeedEnded { id, next: Height(1), reason });
    assert_eq!(trades.next().await, Err(reason.into()));
}

#[tokio::test]
async fn a_subscriber_that_falls_behind_misses_nothing() {
    let (sender, mut peer) = Venue::new(0).await.login().await;
    let mut trades = sender.subscribe(TRADES, Some(Height(1))).await.unwrap();
    let (id, _) = subscribed(&mut peer).await;
    (1..=2_000).for_each(|height| peer.reply(feed(id, height)));
    assert_eq!(peer.request().await, Request::Unsubscribe { id });
    let script = async {
        let (id, from) = subscribed(&mut peer).await;
        (from.unwrap().0..=2_000).for_each(|height| peer.reply(feed(id, height)));
    };
    let reading = async {
        for height in 1..=2_000 {
            assert_eq!(trades.next().await.unwrap().0, Height(height));
        }
    };
    tokio::join!(reading, script);
}

#[tokio::test]
async fn a_book_behind_the_kept_history_starts_again_from_a_snapshot() {
    let (sender, mut peer) = Venue::new(0).await.login().await;
    let mut book = sender.subscribe(Topic::Book(MarketId(0)), Some(Height(1))).await.unwrap();
    let snapshot =
        Update::BookSnapshot(BookView { market: MarketId(0), height: HEIGHT, bids: vec![], asks: vec![] });
    let script = async {
        let (id, _) = subscribed(&mut peer).await;
        peer.reply(Reply::FeedEnded { id, next: Height(1), reason: QueryError::TooOld });
        let (id, from) = subscribed(&mut peer).await;
        assert_eq!(from, None);
        peer.reply(Reply::Feed { id, height: HEIGHT, update: snapshot.clone() });
    };
    assert_eq!(tokio::join!(book.next(), script).0, Ok((HEIGHT, snapshot.clone())));
}

#[tokio::test]
async fn clients_with_the_same_list_spread_over_it() {
    let mut venue = Venue::new(0).await;
    venue.options.preferred = 0;
    let mut clients = [const { Vec::new() }; 2];
    for _ in 0..40 {
        let (sender, peer) = venue.login().await;
        clients[peer.gateway].push((sender, peer));
    }
    assert!(clients.iter().all(|there| !there.is_empty()));
}

#[tokio::test]
async fn queries_that_wait_for_room_share_one_patience() {
    let mut venue = Venue::new(0).await;
    venue.options.patience = Duration::from_secs(2);
    let (sender, _peer) = venue.login().await;
    // In turns of 32, these would take two minutes.
    let answers = futures_util::future::join_all((0..2_000).map(|_| sender.markets()));
    assert!(tokio::time::timeout(feeds::FOR_EVER, answers).await.unwrap().iter().all(Result::is_err));
}

#[tokio::test]
async fn a_cancel_does_not_wait_for_all_the_other_senders_to_log_in_again() {
    let mut venue = Venue::new(0).await;
    let (sender, first) = venue.login().await;
    let mut crowd = Vec::new();
    for seed in 2..202 {
        let key = tidewater_client::SigningKey::from_bytes(&[seed; 32]);
        venue.crowd.lock().unwrap().push(tidewater_types::PublicKey(key.verifying_key().to_bytes()));
        crowd.push(sender.client().login(key).await.unwrap());
    }
    first.hang_up().await;
    let mut second = venue.accept().await;
    let pending = crowd.last().unwrap().submit(CANCEL).await;
    assert_eq!(tokio::select! { fate = pending => fate, () = second.run_all() => unreachable!() }, Ok(DONE));
}

#[tokio::test]
async fn a_ladder_does_not_wait_behind_a_throttled_order() {
    let (sender, mut peer) = Venue::new(0).await.login().await;
    let (bids, asks) = (vec![(Price(1), tidewater_types::Size(1))], Vec::new());
    let ladder = Ladder { account: Default::default(), market: MarketId(0), bids, asks, cancels_only: false };
    let quote = Action::Quote(Box::new(ladder));
    let first = sender.submit(quote.clone()).await;
    let throttle = Refusal::Throttled { class: Class::Make, rate_per_s: 0, retry_after_ms: 60_000 };
    peer.judge(Verdict::Refused(throttle)).await;
    first.await.unwrap_err();
    assert_eq!(
        tokio::select! { fate = sender.execute(quote) => fate, () = peer.run_all() => unreachable!() },
        Ok(DONE)
    );
}

#[tokio::test]
async fn the_first_key_has_the_venues_time_though_the_hello_came_before_any_block() {
    let mut venue = Venue::new(3_600_000).await;
    venue.is_starting.store(true, std::sync::atomic::Ordering::Relaxed);
    let (sender, mut peer) = venue.login().await;
    let _pending = sender.submit(CANCEL).await;
    assert!(peer.judge(RAN).await.key.created() > local_ms() + 1_800_000);
}

#[tokio::test]
async fn after_a_gateway_has_failed_another_region_is_dialled_next() {
    let mut venue = Venue::of(8, 0).await;
    venue.options.gateways[0].server_name = "another".into();
    let addresses = venue.options.gateways.iter().map(|gateway| gateway.address.clone());
    venue.options.regions = addresses.zip([0, 0, 0, 0, 0, 0, 0, 1]).collect();
    for _ in 0..4 {
        assert_eq!(venue.login().await.1.gateway, 7);
    }
}
