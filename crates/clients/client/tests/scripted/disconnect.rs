//! Cancel on disconnect.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewater_client::{Failure, Sender, SigningKey};
use tidewater_types::orders::Ladder;
use tidewater_types::*;

use crate::gateway::{Peer, Venue};
use crate::{CANCEL, DONE, RAN};

const HOUR: Duration = Duration::from_secs(3_600);
const NEVER: Action = Action::DeadMan { at: Some(253_370_764_800_000) };

fn quote() -> Action {
    let (bids, asks) = (vec![(Price(1), Size(1))], Vec::new());
    Action::Quote(
        Ladder { account: AccountId(0), market: MarketId(0), bids, asks, cancels_only: false }.into(),
    )
}

fn time_of(renewal: &Entry) -> UnixMillis {
    let Action::DeadMan { at: Some(at) } = renewal.action else { panic!("{renewal:?}") };
    at
}

async fn arm(sender: &Sender, peer: &mut Peer) -> UnixMillis {
    let (armed, renewal) = tokio::join!(sender.cancel_on_disconnect(HOUR), peer.judge(RAN));
    assert_eq!(armed, Ok(()));
    time_of(&renewal)
}

#[tokio::test]
async fn an_order_that_the_switch_would_miss_waits_and_a_cancel_does_not() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    let at = arm(&sender, &mut peer).await;
    sender.submit_under(Key::new(at, 0), quote()).await;
    for (key, action) in [(Key::new(at - 1, 0), quote()), (Key::new(at, 1), CANCEL)] {
        sender.submit_under(key, action).await;
        assert_eq!(peer.judge(RAN).await.key, key);
    }
}

#[tokio::test]
async fn the_switch_is_renewed_until_it_is_disarmed() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    assert!(matches!(sender.cancel_on_disconnect(Duration::ZERO).await, Err(Refusal::Invalid(_))));
    assert!(
        futures_util::poll!(Box::pin(sender.cancel_on_disconnect(Duration::from_millis(100)))).is_pending()
    );
    let first = time_of(&peer.judge(RAN).await);
    while time_of(&peer.judge(RAN).await) < first + 100 {}
    let answer = async { while peer.judge(RAN).await.action != NEVER {} };
    assert_eq!(tokio::join!(sender.keep_on_disconnect(), answer).0, Ok(DONE));
    let order = sender.submit_under(Key::new(first + 60_000, 0), quote()).await;
    while peer.judge(RAN).await.key != order.key() {}
}

#[tokio::test]
async fn an_order_is_refused_if_the_switch_cannot_be_set() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, _peer) = venue.login().await;
    let (armed, placed) = tokio::join!(biased; sender.cancel_on_disconnect(HOUR), sender.execute(quote()));
    assert_eq!((armed, placed), (Err(Refusal::Unavailable), Err(Failure::Refused(Refusal::Unavailable))));
}

#[tokio::test]
async fn renewals_do_not_keep_a_dropped_client_alive() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    arm(&sender, &mut peer).await;
    drop(sender);
    peer.left().await;
}

#[tokio::test]
async fn a_lasting_refusal_of_the_switch_is_reported_with_its_cause() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    let why = Refusal::Invalid("no".into());
    let refusing = peer.judge(client::Verdict::Refused(why.clone()));
    assert_eq!(tokio::join!(sender.cancel_on_disconnect(HOUR), refusing).0, Err(why.clone()));
    assert_eq!(sender.renewal_refused().await, why);
    assert_eq!(sender.execute(quote()).await, Err(Failure::Refused(why)));
}

#[tokio::test]
async fn the_switch_holds_back_a_saved_key_and_a_second_logins_order() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    let at = arm(&sender, &mut peer).await;
    let sibling = sender.client().login(SigningKey::from_bytes(&[1; 32])).await.unwrap();
    sender.resubmit(Key::new(at, 0), quote()).await;
    sibling.submit_under(Key::new(at, 1), quote()).await;
    sibling.resubmit(Key::new(at - 1, 0), quote()).await;
    assert_eq!(peer.judge(RAN).await.key, Key::new(at - 1, 0));
    sender.submit(CANCEL).await;
    assert_eq!(peer.judge(RAN).await.action, CANCEL);
}

#[tokio::test]
async fn a_late_renewal_is_followed_on_time_and_at_both_gateways() {
    let mut venue = Venue::new(0).await;
    let (sender, mut first, mut second) = crate::second::resting(&mut venue).await;
    second.pinged().await;
    let (armed, set) = tokio::join!(sender.cancel_on_disconnect(Duration::from_secs(1)), first.judge(RAN));
    assert_eq!(armed, Ok(()));
    let (_, lost) = first.copy().await;
    let both = async { tokio::join!(first.copy(), second.copy()) };
    let ((_, next), (_, spare)) = tokio::time::timeout(Duration::from_millis(700), both).await.unwrap();
    assert!(set.key < lost.key && lost.key < next.key);
    assert_eq!(next, spare);
}

#[tokio::test]
async fn a_renewal_that_came_to_nothing_is_followed_before_its_turn() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    let script = async {
        peer.judge(client::Verdict::Expired).await;
        peer.judge(RAN).await;
        std::future::pending().await
    };
    tokio::select! {
        armed = sender.cancel_on_disconnect(HOUR) => assert_eq!(armed, Ok(())),
        () = script => {}
    }
}

/// The number that the next message names, and whether it arms that switch.
async fn next_switch(peer: &mut Peer, verdict: client::Verdict) -> (Option<u32>, bool) {
    match peer.judge(verdict).await.action {
        Action::DeadMan { at } => (None, at.is_some()),
        Action::ClientDeadMan(it) => (Some(it.0.client), it.0.at.is_some()),
        other => panic!("{other:?}"),
    }
}

/// Answers the question that a client asks over a connection of its own, and gives the client's number.
async fn answer_probe(venue: &mut Venue) -> u32 {
    let mut side = venue.accept().await;
    let (Some(number @ 1..), false) = next_switch(&mut side, RAN).await else { panic!("it is no probe") };
    side.left().await;
    number
}

#[tokio::test]
async fn each_client_of_a_key_arms_and_disarms_only_a_switch_of_its_own() {
    let (mut venue, mut numbers) = (Venue::of(1, 0).await, Vec::new());
    venue.is_finalized.store(true, Relaxed);
    for _ in 0..2 {
        let (sender, mut peer) = venue.login().await;
        let first =
            async { assert!(next_switch(&mut peer, RAN).await.0.is_some(), "it is the plain switch") };
        let (armed, number, ()) =
            tokio::join!(sender.cancel_on_disconnect(HOUR), answer_probe(&mut venue), first);
        let (_, again) = tokio::join!(sender.cancel_on_disconnect(2 * HOUR), next_switch(&mut peer, RAN));
        let (_, last) = tokio::join!(sender.keep_on_disconnect(), next_switch(&mut peer, RAN));
        assert_eq!((armed, again, last), (Ok(()), (Some(number), true), (Some(number), false)));
        numbers.push(number);
    }
    assert_ne!(numbers[0], numbers[1]);
}

#[tokio::test]
async fn the_plain_switch_is_renewed_until_the_clients_own_is_armed_and_is_then_disarmed() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    // The gateway hangs up on the question, and the trading connection stays.
    let (armed, first) = tokio::join!(sender.cancel_on_disconnect(HOUR), async {
        venue.accept().await.left().await;
        next_switch(&mut peer, RAN).await
    });
    let (plain, disarm, lost) = ((None, true), (Some(0), false), client::Verdict::Expired);
    assert_eq!((armed, first), (Ok(()), plain));

    venue.is_finalized.store(true, Relaxed);
    let own = (Some(answer_probe(&mut venue).await), true);
    let lagging = client::Verdict::Refused(Refusal::Invalid(orders::AWAITS_FINALIZE.into()));
    let script = [
        [(lost.clone(), plain), (lagging, own)],
        [(RAN, plain), (RAN, own)],
        [(lost, disarm), (RAN, own)],
        [(RAN, disarm), (RAN, own)],
    ];
    for (verdict, expected) in script.into_iter().flatten() {
        let next = tokio::time::timeout(crate::feeds::FOR_EVER, next_switch(&mut peer, verdict)).await;
        assert_eq!(next, Ok(expected));
    }
}

#[tokio::test]
async fn the_question_may_take_longer_than_the_silence_while_its_gateway_answers_pings() {
    let mut venue = Venue::of(1, 0).await;
    venue.is_finalized.store(true, Relaxed);
    let silence = venue.options.silence;
    venue.options.patience = 10 * silence;
    let (sender, mut peer) = venue.login().await;
    let slow_gateway = async {
        let mut apart = venue.accept().await;
        let (id, _) = apart.copy().await;
        for height in 101..113 {
            peer.height.store(height, Relaxed);
            tokio::time::advance(silence / 8).await;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        apart.reply(client::Reply::Copy { id, arrived: DONE.height, verdict: RAN });
        let switch = tokio::time::timeout(silence / 2, next_switch(&mut peer, RAN)).await;
        switch.expect("the answer was not waited for")
    };
    let (armed, (number, _)) = tokio::join!(sender.cancel_on_disconnect(HOUR), slow_gateway);
    assert!(armed.is_ok() && number.is_some(), "it has armed the switch that all clients share");
}

#[tokio::test]
async fn a_key_with_too_many_switches_is_told_so() {
    let mut venue = Venue::of(1, 0).await;
    venue.is_finalized.store(true, Relaxed);
    let (sender, mut peer) = venue.login().await;
    let outcome = Outcome { effect: Effect::Rejected(Rejection::OutOfRange), ..DONE };
    let full = peer.judge(client::Verdict::Outcome { outcome, duplicate: false });
    let (armed, ..) = tokio::join!(sender.cancel_on_disconnect(HOUR), answer_probe(&mut venue), full);
    assert!(armed.unwrap_err().to_string().contains("64 other clients"));
}

#[tokio::test]
async fn no_switch_is_disarmed_while_the_venue_does_not_say_which_it_keeps() {
    let mut venue = Venue::of(1, 0).await;
    venue.is_finalized.store(true, Relaxed);
    venue.options.patience = Duration::from_secs(1);
    let (sender, mut peer) = venue.login().await;
    let hang_up_on_every_question = async {
        loop {
            venue.accept().await.copy().await;
        }
    };
    tokio::select! {
        kept = sender.keep_on_disconnect() => {
            assert!(kept.unwrap_err().to_string().contains("did not say whether it keeps a switch for each client"));
        }
        (_, sent) = peer.copy() => panic!("{sent:?}"),
        () = hang_up_on_every_question => {}
    }
}

#[tokio::test]
async fn a_client_that_has_missed_finalize_disarms_the_plain_switch_alone_and_once() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    arm(&sender, &mut peer).await;
    venue.accept().await.left().await;
    venue.is_finalized.store(true, Relaxed);
    let first = async { assert_eq!(next_switch(&mut peer, RAN).await, (Some(0), false)) };
    let (kept, number, ()) = tokio::join!(sender.keep_on_disconnect(), answer_probe(&mut venue), first);
    assert_eq!(kept, Ok(DONE));
    let again = tokio::join!(sender.keep_on_disconnect(), next_switch(&mut peer, RAN));
    assert_eq!(again, (Ok(DONE), (Some(number), false)));
}

#[tokio::test]
async fn any_client_disarms_the_one_switch_of_a_venue_that_is_not_finalized() {
    let mut venue = Venue::of(1, 0).await;
    let (sender, mut peer) = venue.login().await;
    let (kept, sent) = tokio::join!(sender.keep_on_disconnect(), peer.judge(RAN));
    assert_eq!((kept, sent.action), (Ok(DONE), NEVER));
}
