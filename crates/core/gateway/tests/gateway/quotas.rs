//! Nobody shuts another out of a gateway's subscriptions.

use tidewater_gateway::ConnectionId;
use tidewater_gateway::limits::{MAX_SUBSCRIPTIONS, MAX_SUBSCRIPTIONS_PER_HOLDER, QUERIES_PER_S};
use tidewater_types::client::{Reply, Request, Topic};
use tidewater_types::query::QueryError;
use tidewater_types::venue::Identity;
use tidewater_types::*;

use crate::rig::*;

/// Logs a sender in on a connection of its number, and asks for `count` subscriptions. Returns the
/// connections whose subscriptions ended or were refused as too many.
fn subscribe(rig: &mut Rig, sender: u32, holder: u32, count: u32) -> Vec<u64> {
    let (asker, connection) = (SenderId(sender), ConnectionId(sender.into()));
    let key = PublicKey(Digest::of(&sender.to_le_bytes()).0);
    rig.identities.insert(key, Identity { sender: asker, holder: HolderId(holder) });
    rig.open(connection);
    rig.gateway.vouch(rig.now, connection, key);
    rig.settle();
    for id in 0..count {
        let request = Request::Subscribe { id, asker, topic: Topic::Headers, from: None };
        rig.gateway.handle_request(rig.now, connection, request);
    }
    rig.settle();
    let ended =
        |reply: &Reply| matches!(reply, Reply::FeedEnded { reason: QueryError::TooManySubscriptions, .. });
    rig.replies.drain(..).filter(|(_, reply)| ended(reply)).map(|(connection, _)| connection.0).collect()
}

#[test]
fn minted_keys_give_way_to_their_owner_and_to_each_other() {
    let mut rig = Rig::new();
    assert_eq!(subscribe(&mut rig, 11, 10, MAX_SUBSCRIPTIONS_PER_HOLDER + 1), [11]);
    assert_eq!(subscribe(&mut rig, 12, 10, 2), [11, 11]);
    // This one uses up the rate that the minted keys share.
    subscribe(&mut rig, 13, 10, QUERIES_PER_S as u32);
    let ended = subscribe(&mut rig, 10, 10, 1_000);
    assert!(ended.len() == 1_000 && !ended.contains(&10));
}

#[test]
fn holders_that_have_taken_all_subscriptions_give_way_to_a_newcomer() {
    let mut rig = Rig::new();
    for holder in 100..100 + MAX_SUBSCRIPTIONS as u32 / MAX_SUBSCRIPTIONS_PER_HOLDER {
        assert_eq!(subscribe(&mut rig, holder, holder, MAX_SUBSCRIPTIONS_PER_HOLDER), []);
    }
    assert_eq!(subscribe(&mut rig, 10, 10, 2), [100, 101]);
}
