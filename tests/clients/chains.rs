//! Cancels of chains of replaces, as a second client of the same key sees them.

use std::time::Duration;

use tidewater_client::{Failure, Sender};
use tidewater_json as json;
use tidewater_types::block::OrderRef;
use tidewater_types::{Action, Effect, Fate, Key, MarketId, Side, Size, TimeInForce};

use crate::assert_says;
use crate::support::{ALICE, MARK, Venue, order};

fn bid() -> Action {
    order(ALICE, Side::Buy, MARK - 100, TimeInForce::PostOnly)
}

fn replacing(old: Key) -> Action {
    Action::Replace { old, order: *bid().order().unwrap() }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_client_is_told_of_the_whole_cancel_and_can_send_it_again() {
    let venue = Venue::start().await;
    let (maker, other) = (venue.login("alice", 0).await, venue.login("alice", 3).await);
    for pause_ms in 0..12 {
        let first = maker.submit(bid()).await;
        let old = first.key();
        first.await.unwrap();
        let mut newest = maker.submit(replacing(old)).await;
        for _ in 0..pause_ms % 3 {
            newest = maker.submit(replacing(newest.key())).await;
        }
        if pause_ms > 0 {
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        }
        let order = newest.key();
        let action = Action::Cancel { order };
        let cancel = maker.submit(action.clone()).await;
        let (key, outcome) = (cancel.key(), cancel.await.unwrap());
        let is_placed = matches!(newest.await.unwrap().effect, Effect::Placed { .. });
        let (market, size) = (is_placed.then_some(MarketId(0)), Size(is_placed.into()));
        assert_eq!(outcome.effect, Effect::Cancelled { market, size });

        assert_eq!(other.resubmit(key, action).await.await, Ok(outcome));
        let again = format!("cancel {} --key {}", json::Key(order).0, json::Key(key).0);
        assert_says(crate::cli::run(venue.path(), &again, 0), &format!("block {}", outcome.height));
        assert!(matches!(other.fate(key).await, Ok(Fate::Ran { outcome: it, .. }) if it == outcome));
        assert_eq!(other.open_orders(ALICE).await.unwrap(), []);
    }

    // A key that ran as something else never stands for a cancel.
    let sweep = maker.submit(Action::CancelAll { account: None, market: None, agent: None }).await;
    let swept = sweep.key();
    sweep.await.unwrap();
    let resting = maker.submit(bid()).await;
    let placed = resting.key();
    resting.await.unwrap();
    assert_eq!(other.resubmit(placed, Action::Cancel { order: swept }).await.await, Err(Failure::KeyReused));
    let outcome = other.resubmit(swept, Action::Cancel { order: placed }).await.await.unwrap();
    assert_eq!(outcome.effect, Effect::Cancelled { market: Some(MarketId(0)), size: Size(1) });
}

async fn agents_order(owner: &Sender, agent: &Sender) -> Key {
    let grant =
        Action::Grant { account: ALICE, agent: agent.id(), markets: vec![MarketId(0)], expires: None };
    owner.execute(grant).await.unwrap();
    let mut old = Key([0; 16]);
    crate::eventually("the grant", async || {
        let order = agent.submit(bid()).await;
        old = order.key();
        matches!(order.await.unwrap().effect, Effect::Placed { .. })
    })
    .await;
    old
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owners_chain_that_failed_to_replace_its_agents_order_is_cancelled_whole() {
    let venue = Venue::start().await;
    let (owner, agent) = (venue.login("alice", 0).await, venue.login("agent", 0).await);
    let old = agents_order(&owner, &agent).await;
    let empty = tidewater_types::Order { size: Size(0), ..*bid().order().unwrap() };
    let link = owner.submit(Action::Replace { old, order: empty }).await;
    let order = link.key();
    assert!(matches!(link.await, Err(Failure::Refused(_))));
    assert!(matches!(
        owner.execute(Action::Cancel { order }).await.unwrap().effect,
        Effect::Cancelled { .. }
    ));
    assert_eq!(owner.open_orders(ALICE).await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn another_client_is_never_told_that_an_agents_placed_link_did_not_run() {
    let venue = Venue::start().await;
    let (owner, agent) = (venue.login("alice", 0).await, venue.login("agent", 0).await);
    let old = agents_order(&owner, &agent).await;
    let link = agent.submit(replacing(old)).await;
    let order = link.key();
    assert!(matches!(link.await.unwrap().effect, Effect::Placed { .. }));
    // What a client of both keys sends while that link is on its way.
    let orders = [old, order].map(|key| OrderRef { sender: agent.id(), key }).to_vec();
    let cancel = owner.submit(Action::CancelMany { orders }).await;
    let (key, outcome) = (cancel.key(), cancel.await.unwrap());
    let other = venue.login("alice", 3).await;
    assert_eq!(other.resubmit(key, Action::Cancel { order }).await.await, Ok(outcome));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancel_many_that_sweeps_another_order_still_ends_the_agents_order_in_its_chain() {
    let venue = Venue::start().await;
    let (owner, agent) = (venue.login("alice", 0).await, venue.login("agent", 0).await);
    let old = agents_order(&owner, &agent).await;
    let empty = tidewater_types::Order { size: Size(0), ..*bid().order().unwrap() };
    let (link, other) =
        (owner.submit(Action::Replace { old, order: empty }).await, owner.submit(bid()).await);
    let orders = [link.key(), other.key()].map(|key| OrderRef { sender: owner.id(), key }).to_vec();
    assert!(matches!((link.await, other.await), (Err(Failure::Refused(_)), Ok(_))));
    let action = Action::CancelMany { orders };
    let cancel = owner.submit(action.clone()).await;
    let (key, outcome) = (cancel.key(), cancel.await.unwrap());
    assert_eq!(outcome.effect, Effect::Swept { orders: 2 });
    assert_eq!(owner.open_orders(ALICE).await.unwrap(), []);
    assert_eq!(venue.login("alice", 3).await.resubmit(key, action).await.await, Ok(outcome));
}
