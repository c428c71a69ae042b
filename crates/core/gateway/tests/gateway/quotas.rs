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
fn a_new_key_of_a_holder_ends_no_feed_of_another_and_minted_keys_leave_their_owner_its_own() {
    let mut rig = Rig::new();
    assert_eq!(subscribe(&mut rig, 11, 10, MAX_SUBSCRIPTIONS_PER_HOLDER + 1), [11]);
    assert_eq!(subscribe(&mut rig, 12, 10, 2), [12, 12]);
    // This one uses up the rate that the minted keys share.
    assert!(!subscribe(&mut rig, 13, 10, QUERIES_PER_S as u32).contains(&11));
    assert_eq!(subscribe(&mut rig, 10, 10, MAX_SUBSCRIPTIONS_PER_HOLDER + 1), [10]);
}

#[test]
fn a_feed_that_resumes_at_the_limit_takes_its_own_place_from_a_connection_that_has_gone_silent() {
    let (mut rig, again) = (Rig::new(), ConnectionId(77));
    let request = |id, market| Request::Subscribe {
        id,
        asker: ALICE,
        topic: Topic::Trades(MarketId(market)),
        from: None,
    };
    (0..MAX_SUBSCRIPTIONS_PER_HOLDER).for_each(|id| rig.send(CLIENT, request(id, 0)));
    rig.connect(again, &[ALICE]);
    let ended = |rig: &mut Rig, market| {
        rig.replies.clear();
        rig.send(again, request(0, market));
        let ends = rig.replies.iter().filter(|(_, reply)| matches!(reply, Reply::FeedEnded { .. }));
        Vec::from_iter(ends.map(|(connection, _)| *connection))
    };
    assert_eq!(ended(&mut rig, 0), [again]);
    rig.run_ms(5_000);
    assert_eq!(ended(&mut rig, 1), [again]);
    assert_eq!(ended(&mut rig, 0), [CLIENT]);
}

#[test]
fn holders_that_have_taken_all_subscriptions_give_way_to_a_newcomer() {
    let mut rig = Rig::new();
    for holder in 100..100 + MAX_SUBSCRIPTIONS as u32 / MAX_SUBSCRIPTIONS_PER_HOLDER {
        assert_eq!(subscribe(&mut rig, holder, holder, MAX_SUBSCRIPTIONS_PER_HOLDER), []);
    }
    assert_eq!(subscribe(&mut rig, 10, 10, 2), [100, 101]);
}
