//! Orders that replace one another, and the cancels of them.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_client::{Failure, Pending, Sender, SigningKey};
use tidewater_types::block::OrderRef;
use tidewater_types::client::Verdict;
use tidewater_types::{
    Action, Effect, Fate, Key, MarketId, Order, Outcome, Price, PublicKey, Refusal, Rejection, Side, Size,
    TimeInForce,
};

use crate::feeds::FOR_EVER;
use crate::gateway::{Peer, Venue};
use crate::{DONE, RAN};

fn bid() -> Order {
    Order {
        account: Default::default(),
        market: MarketId(0),
        side: Side::Buy,
        time_in_force: TimeInForce::PostOnly,
        reduce_only: false,
        self_trade: Default::default(),
        price: Price(1),
        size: Size(1),
    }
}

async fn chain_of_three(sender: &Sender) -> [Pending; 3] {
    let order = bid();
    let first = sender.submit(Action::Place(order)).await;
    let second = sender.submit(Action::Replace { old: first.key(), order }).await;
    let third = sender.submit(Action::Replace { old: second.key(), order }).await;
    [first, second, third]
}

fn refused() -> Verdict {
    Verdict::Refused(Refusal::Invalid("no".into()))
}

#[tokio::test]
async fn a_replace_never_overtakes_the_order_that_it_replaces() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    for pending in chain_of_three(&sender).await {
        // Each link needs a second copy, which the next link would have passed.
        for verdict in [Verdict::InDoubt, RAN] {
            assert_eq!(peer.judge(verdict).await.key, pending.key());
        }
        assert_eq!(pending.await, Ok(DONE));
    }
}

#[tokio::test]
async fn a_replace_never_overtakes_its_order_at_another_gateway() {
    let mut venue = Venue::new(0).await;
    let (sender, first) = venue.login().await;
    let (mut peers, mut gateways) = (vec![first], BTreeSet::new());
    for pending in chain_of_three(&sender).await {
        for verdict in [Verdict::InDoubt, RAN] {
            let (gateway, entry) = venue.judge_at_any(&mut peers, verdict).await;
            assert_eq!(entry.key, pending.key());
            gateways.insert(gateway);
        }
        assert_eq!(pending.await, Ok(DONE));
    }
    assert_eq!(gateways.len(), 2);
}

#[tokio::test]
async fn an_owner_that_names_its_agents_link_cancels_the_chain_or_is_not_told_so() {
    let ambiguous = Outcome { effect: Effect::Rejected(Rejection::Ambiguous), ..DONE };
    for (outcome, expected) in [(DONE, Ok(DONE)), (ambiguous, Err(Failure::Unknown))] {
        let mut venue = Venue::of(1, 0).await;
        let ((agent, mut peer), key) = (venue.login().await, SigningKey::from_bytes(&[2; 32]));
        venue.crowd.lock().unwrap().push(PublicKey(key.verifying_key().to_bytes()));
        let owner = agent.client().login(key).await.unwrap();
        let [first, _, third] = chain_of_three(&agent).await;
        let naming = |it: &Pending| Action::CancelMany {
            orders: vec![OrderRef { sender: agent.id(), key: it.key() }],
        };
        let cancel = owner.submit(naming(&third)).await;
        assert_eq!(peer.copy().await.1.key, first.key());
        assert_eq!(peer.judge(RAN).await.key, cancel.key());
        let earlier = tokio::select! {
            biased;
            entry = peer.judge(Verdict::Outcome { outcome, duplicate: false }) => Some(entry.action),
            () = tokio::time::sleep(FOR_EVER) => None,
        };
        assert_eq!((earlier, cancel.await), (Some(naming(&first)), expected));
    }
}

#[tokio::test]
async fn a_cancel_of_a_chain_that_is_itself_ambiguous_says_so() {
    let outcome = Outcome { effect: Effect::Rejected(Rejection::Ambiguous), ..DONE };
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    let [_, _, third] = chain_of_three(&sender).await;
    let cancel = sender.submit(Action::Cancel { order: third.key() }).await;
    peer.copy().await;
    for _ in 0..2 {
        peer.judge(Verdict::Outcome { outcome, duplicate: false }).await;
    }
    assert_eq!(cancel.await, Ok(outcome));
}

#[tokio::test]
async fn a_cancel_of_an_unsent_link_cancels_the_one_that_was_sent() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    let [first, _, third] = chain_of_three(&sender).await;
    let cancel = sender.submit(Action::Cancel { order: third.key() }).await;
    assert_eq!(peer.judge(RAN).await.key, first.key());
    assert_eq!(peer.judge(RAN).await.key, cancel.key());
    // No link goes out while this one is in doubt.
    for verdict in [Verdict::InDoubt, RAN] {
        assert_eq!(peer.judge(verdict).await.action, Action::Cancel { order: first.key() });
    }
    assert_eq!(cancel.await, Ok(DONE));
}

#[tokio::test]
async fn a_cancel_is_not_done_while_an_order_that_its_chain_failed_to_replace_may_rest() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    let [first, _, third] = chain_of_three(&sender).await;
    for verdict in [RAN, refused(), RAN] {
        peer.judge(verdict).await;
    }
    let order = third.key();
    third.await.unwrap();
    let cancel = sender.submit(Action::Cancel { order }).await;
    peer.judge(RAN).await;
    let fate = tokio::select! {
        biased;
        other = peer.judge(refused()) => other.action,
        () = tokio::time::sleep(FOR_EVER) => panic!("nothing else was cancelled"),
    };
    assert_eq!((fate, cancel.await), (Action::Cancel { order: first.key() }, Err(Failure::Unknown)));
}

#[tokio::test]
async fn a_cancel_outlasts_the_failure_of_an_earlier_orders_cancel() {
    for failure in [Verdict::Refused(crate::throttled(2_500)), Verdict::Expired] {
        let mut venue = Venue::of(1, 0).await;
        venue.options.retry_for = Duration::from_secs(2);
        let (sender, mut peer) = venue.login().await;
        let [first, _, third] = chain_of_three(&sender).await;
        let cancel = sender.submit(Action::Cancel { order: third.key() }).await;
        peer.copy().await;
        peer.judge(RAN).await;
        let failed = peer.judge(failure).await;
        assert_eq!(failed.action, Action::Cancel { order: first.key() });
        // No link goes out meanwhile.
        let (fate, again) = tokio::join!(cancel, tokio::time::timeout(FOR_EVER, peer.judge(RAN)));
        assert_eq!(fate, Ok(DONE));
        assert!(again.is_ok_and(|again| again.action == failed.action && again.key != failed.key));
    }
}

const RESTING: Key = Key([7; 16]);
const PLACED: Verdict = Verdict::Outcome {
    outcome: Outcome {
        effect: Effect::Placed { market: MarketId(0), filled: Size(0), resting: Size(1) },
        ..DONE
    },
    duplicate: false,
};

fn replacing(old: Key) -> Action {
    Action::Replace { old, order: bid() }
}

async fn assert_cancel_takes(sender: &Sender, peer: &mut Peer, named: Key, earlier: Key) {
    let mut cancel = sender.submit(Action::Cancel { order: named }).await;
    peer.judge(RAN).await;
    tokio::select! {
        other = peer.judge(RAN) => assert_eq!(other.action, Action::Cancel { order: earlier }),
        _ = &mut cancel => panic!("nothing else was cancelled"),
    }
}

#[tokio::test]
async fn a_cancel_finds_a_refused_link_that_was_sent_again_and_placed() {
    for is_resent_last in [false, true] {
        let (sender, mut peer) = Venue::of(1, 0).await.login().await;
        let [second, third] = [(); 2].map(|()| sender.client().fresh_key());
        let mut steps = [(second, RESTING, refused()), (second, RESTING, PLACED), (third, second, refused())];
        steps.swap(1, 1 + usize::from(is_resent_last));
        for (key, old, verdict) in steps {
            _ = tokio::join!(sender.submit_under(key, replacing(old)).await, peer.judge(verdict));
        }
        assert_cancel_takes(&sender, &mut peer, third, second).await;
    }
}

#[tokio::test]
async fn a_cancel_finds_the_order_before_a_link_that_the_switch_holds_back() {
    for is_refused in [false, true] {
        let (sender, mut peer) = Venue::of(1, 0).await.login().await;
        let verdict = if is_refused { refused() } else { Verdict::Ack };
        let arming = Box::pin(sender.cancel_on_disconnect(Duration::from_secs(3_600)));
        assert!(futures_util::poll!(arming).is_pending());
        peer.judge(verdict).await;
        let key = sender.client().fresh_key();
        let mut link = Box::pin(sender.submit_under(key, replacing(RESTING)));
        if is_refused {
            link.as_mut().await.await.unwrap_err();
        } else {
            assert!(futures_util::poll!(&mut link).is_pending());
        }
        assert_cancel_takes(&sender, &mut peer, key, RESTING).await;
    }
}

/// The cancel of a link that failed to replace its order, from a client that soon gives up.
async fn hasty_cancel() -> (Sender, Peer, Pending) {
    let mut venue = Venue::of(1, 0).await;
    (venue.options.retry_for, venue.options.patience) = (Duration::ZERO, Duration::from_secs(1));
    let (sender, mut peer) = venue.login().await;
    let (_, link) = tokio::join!(sender.execute(replacing(RESTING)), peer.judge(refused()));
    let cancel = sender.submit(Action::Cancel { order: link.key }).await;
    (sender, peer, cancel)
}

const NOT_NOW: Verdict = Verdict::Refused(Refusal::KeyInFuture);

#[tokio::test]
async fn a_chains_cancel_is_refused_only_if_no_part_of_it_ran() {
    let (_sender, mut peer, cancel) = hasty_cancel().await;
    peer.judge(NOT_NOW).await;
    peer.judge(NOT_NOW).await;
    assert_eq!(cancel.await, Err(Failure::Refused(Refusal::KeyInFuture)));

    let (_sender, mut peer, cancel) = hasty_cancel().await;
    let named = peer.judge(NOT_NOW).await;
    peer.judge(RAN).await;
    let again = tokio::spawn(async move { (peer.judge(RAN).await, peer) });
    assert_eq!(cancel.await, Ok(DONE));
    assert_eq!(again.await.unwrap().0, named);
}

#[tokio::test]
async fn a_chains_cancel_that_was_unknown_goes_on_and_has_not_run_until_its_order_is_gone() {
    let (sender, mut peer, mut cancel) = hasty_cancel().await;
    let named = peer.judge(RAN).await;
    loop {
        tokio::select! {
            _ = peer.judge(NOT_NOW) => {}
            fate = &mut cancel => break assert_eq!(fate, Err(Failure::Unknown)),
        }
    }
    let content = named.action.fingerprint();
    assert_eq!(sender.fate(named.key).await, Ok(Fate::Committed { content }));
    assert_eq!(peer.judge(RAN).await.action, Action::Cancel { order: RESTING });
    while sender.fate(named.key).await == Ok(Fate::Committed { content }) {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert_eq!(sender.fate(named.key).await, Ok(Fate::Ran { content, outcome: DONE }));
}
