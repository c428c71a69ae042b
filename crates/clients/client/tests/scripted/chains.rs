//! Orders that replace one another, and the cancels of them.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewater_client::{Failure, Pending, Sender, SigningKey};
use tidewater_types::block::OrderRef;
use tidewater_types::chain_cancel::DIVIDER;
use tidewater_types::client::Verdict;
use tidewater_types::orders::MAX_CANCELS;
use tidewater_types::{
    Action, Effect, Fate, Key, MarketId, Order, Outcome, Price, PublicKey, Refusal, Rejection, Side, Size,
    TimeInForce,
};

use crate::gateway::{Peer, Venue};
use crate::{DONE, RAN, answer_look_up};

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

fn naming(sender: &Sender, keys: &[Key]) -> Action {
    Action::CancelMany { orders: keys.iter().map(|&key| OrderRef { sender: sender.id(), key }).collect() }
}

/// What is sent for a plain cancel of `named`.
fn chain(sender: &Sender, earlier: &[Key], named: Key) -> Action {
    let own = |&key: &Key| OrderRef { sender: sender.id(), key };
    let last = [OrderRef { key: named, ..DIVIDER }, own(&named)];
    Action::CancelMany { orders: earlier.iter().map(own).chain(last).collect() }
}

fn ran(effect: Effect) -> Verdict {
    Verdict::Outcome { outcome: Outcome { effect, ..DONE }, duplicate: false }
}

fn swept(orders: u32) -> Verdict {
    ran(Effect::Swept { orders })
}

const SWEPT_NONE: Outcome = Outcome { effect: Effect::Swept { orders: 0 }, ..DONE };
const STOPPED_EARLY: Outcome = Outcome { effect: Effect::Cancelled { market: None, size: Size(0) }, ..DONE };

#[tokio::test]
async fn an_owner_cancels_its_agents_chain_under_the_agents_number() {
    for is_plain in [false, true] {
        let mut venue = Venue::of(1, 0).await;
        let ((agent, mut peer), key) = (venue.login().await, SigningKey::from_bytes(&[2; 32]));
        venue.crowd.lock().unwrap().push(PublicKey(key.verifying_key().to_bytes()));
        let owner = agent.client().login(key).await.unwrap();
        let [first, _, third] = chain_of_three(&agent).await.map(|it| it.key());
        let action = if is_plain { Action::Cancel { order: third } } else { naming(&agent, &[third]) };
        let cancel = owner.submit(action).await;
        assert_eq!(peer.copy().await.1.key, first);
        let effect = if is_plain { STOPPED_EARLY.effect } else { Effect::Swept { orders: 1 } };
        let sent = peer.judge(ran(effect)).await;
        let Action::CancelMany { orders } = sent.action else { panic!("{sent:?}") };
        assert_eq!((sent.sender, sent.key), (owner.id(), cancel.key()));
        assert_eq!([orders[0], orders[2]], [first, third].map(|key| OrderRef { sender: agent.id(), key }));
        assert_eq!(cancel.await, Ok(Outcome { effect, ..DONE }));
    }
}

#[tokio::test]
async fn a_chains_cancel_is_one_message_under_the_callers_key() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    let [first, _, third] = chain_of_three(&sender).await.map(|it| it.key());
    let cancel = sender.submit(Action::Cancel { order: third }).await;
    assert_eq!(peer.judge(RAN).await.key, first);
    // No link goes out while it is in doubt.
    for verdict in [Verdict::InDoubt, ran(STOPPED_EARLY.effect)] {
        let sent = peer.judge(verdict).await;
        assert_eq!((sent.key, sent.action), (cancel.key(), chain(&sender, &[first], third)));
    }
    assert_eq!(cancel.await, Ok(STOPPED_EARLY));
}

#[tokio::test]
async fn a_cancel_takes_an_order_that_its_chain_failed_to_replace() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    let [first, _, third] = chain_of_three(&sender).await;
    for verdict in [RAN, refused(), RAN] {
        peer.judge(verdict).await;
    }
    let order = third.key();
    third.await.unwrap();
    assert_cancel_takes(&sender, &mut peer, order, first.key()).await;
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
    sender.submit(Action::Cancel { order: named }).await;
    let (_, sent) = peer.copy().await;
    let right = [chain(sender, &[earlier], named), chain(sender, &[earlier, RESTING], named)];
    assert!(right.contains(&sent.action), "{sent:?}");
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
        let mut venue = Venue::of(1, 0).await;
        let (sender, mut peer) = venue.login().await;
        let verdict = if is_refused { refused() } else { Verdict::Ack };
        let arming = Box::pin(sender.cancel_on_disconnect(Duration::from_secs(3_600)));
        assert!(futures_util::poll!(arming).is_pending());
        peer.judge(verdict).await;
        let key = sender.client().fresh_key();
        let link = sender.submit_under(key, replacing(RESTING)).await;
        if is_refused {
            link.await.unwrap_err();
        }
        assert_cancel_takes(&sender, &mut peer, key, RESTING).await;
    }
}

async fn failed_link(sender: &Sender, peer: &mut Peer, old: Key) -> Key {
    tokio::join!(sender.execute(replacing(old)), peer.judge(refused())).1.key
}

#[tokio::test]
async fn a_chains_cancel_that_is_refused_has_sent_nothing_else() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    let order = failed_link(&sender, &mut peer, RESTING).await;
    let (fate, _) = tokio::join!(sender.execute(Action::Cancel { order }), peer.judge(refused()));
    assert!(matches!(fate, Err(Failure::Refused(_))));
    sender.submit(Action::AddAccount).await;
    assert_eq!(peer.copy().await.1.action, Action::AddAccount);
}

#[tokio::test]
async fn a_chain_that_may_begin_with_an_agents_order_is_not_done_while_that_may_rest() {
    let gone = ran(Effect::Rejected(Rejection::OrderGone));
    for (verdict, expected) in [(gone, Ok(SWEPT_NONE)), (refused(), Err(Failure::Unknown))] {
        let (sender, mut peer) = Venue::of(1, 0).await.login().await;
        let order = failed_link(&sender, &mut peer, RESTING).await;
        let cancel = sender.submit(Action::Cancel { order }).await;
        peer.judge(swept(0)).await;
        assert_eq!(peer.judge(verdict).await.action, Action::Cancel { order: RESTING });
        assert_eq!(cancel.await, expected);
    }
}

#[tokio::test]
async fn names_that_do_not_fit_are_cancelled_before_the_callers_key_is_sent() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    let (old, mut links) = ([(); MAX_CANCELS].map(|()| sender.client().fresh_key()), Vec::new());
    for old in old {
        links.push(failed_link(&sender, &mut peer, old).await);
    }
    let cancel = sender.submit(naming(&sender, &links)).await;
    for (verdict, keys) in
        [(Verdict::InDoubt, &old[..199]), (swept(199), &old[..199]), (swept(1), &old[199..])]
    {
        let names = keys.iter().map(|&key| OrderRef { sender: sender.id(), key }).chain([DIVIDER]);
        assert_eq!(peer.judge(verdict).await.action, Action::CancelMany { orders: names.collect() });
    }
    let last = peer.judge(swept(0)).await;
    assert_eq!((last.key, last.action), (cancel.key(), naming(&sender, &links)));
    for _ in old {
        peer.judge(ran(GONE.effect)).await;
    }
    assert_eq!(cancel.await, Ok(Outcome { effect: Effect::Swept { orders: 200 }, ..DONE }));
}

/// Sends a cancel again whose key has run as one that swept nothing, and gives its repeat that verdict.
async fn resend(sender: &Sender, peer: &mut Peer, order: Key, repeat: Verdict) -> Pending {
    let cancel = sender.resubmit(sender.client().fresh_key(), Action::Cancel { order }).await;
    peer.judge(Verdict::KeyReused).await;
    let outcome = Outcome { effect: Effect::Swept { orders: 0 }, ..DONE };
    answer_look_up(peer, Fate::Ran { content: naming(sender, &[RESTING, order]).fingerprint(), outcome })
        .await;
    peer.judge(repeat).await;
    cancel
}

async fn login_at_the_cancels_block() -> (Sender, Peer) {
    let (sender, peer) = Venue::of(1, 0).await.login().await;
    peer.height.store(DONE.height.0, Relaxed);
    (sender, peer)
}

const GONE: Outcome = Outcome { effect: Effect::Rejected(Rejection::OrderGone), ..DONE };

#[tokio::test]
async fn a_rejection_of_the_repeat_is_not_the_fate_of_a_resent_cancel() {
    let (sender, mut peer) = login_at_the_cancels_block().await;
    let ambiguous = ran(Effect::Rejected(Rejection::Ambiguous));
    let cancel = resend(&sender, &mut peer, sender.client().fresh_key(), ambiguous).await;
    assert_eq!(cancel.await, Err(Failure::Unknown));
}
