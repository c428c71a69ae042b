//! What a connection may do with no login.

use tidewater_gateway::ConnectionId;
use tidewater_gateway::limits::{
    LOGIN_TIMEOUT_US, MAX_PUBLIC_SUBSCRIPTIONS_PER_CONNECTION, PUBLIC_QUERIES_PER_S,
};
use tidewater_types::client::{Reply, Request, Topic};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::*;

use crate::rig::*;

const VISITOR: ConnectionId = ConnectionId(70);
const OTHER: ConnectionId = ConnectionId(71);

fn is_busy(rig: &mut Rig, connection: ConnectionId) -> bool {
    rig.send(
        connection,
        Request::Query { id: 0, asker: SenderId::PUBLIC, query: Query::Header { height: None } },
    );
    rig.replies
        .drain(..)
        .any(|(_, reply)| matches!(reply, Reply::Answer { answer: Answer::Error(QueryError::Busy), .. }))
}

#[test]
fn a_visitor_that_asks_too_fast_is_refused_alone() {
    let mut rig = Rig::new();
    _ = [VISITOR, OTHER].map(|connection| rig.open(connection));
    assert!((0..2 * PUBLIC_QUERIES_PER_S).all(|_| !is_busy(&mut rig, VISITOR)));
    assert!((0..PUBLIC_QUERIES_PER_S).any(|_| is_busy(&mut rig, VISITOR)));
    assert!(!is_busy(&mut rig, OTHER));
    rig.run_ms(10);
    assert!(!is_busy(&mut rig, VISITOR));
}

#[test]
fn a_visitor_has_few_subscriptions_and_keeps_them_without_logging_in() {
    let mut rig = Rig::new();
    _ = [VISITOR, OTHER].map(|connection| rig.open(connection));
    let most = MAX_PUBLIC_SUBSCRIPTIONS_PER_CONNECTION as u32;
    for id in 0..=most {
        rig.send(
            VISITOR,
            Request::Subscribe { id, asker: SenderId::PUBLIC, topic: Topic::Headers, from: None },
        );
    }
    let refused = Reply::FeedEnded { id: most, next: Height(0), reason: QueryError::TooManySubscriptions };
    assert!(rig.replies.contains(&(VISITOR, refused)));
    (1..most).for_each(|id| rig.send(VISITOR, Request::Unsubscribe { id }));

    rig.run_ms(LOGIN_TIMEOUT_US / 1_000 + 100);
    let dismissed = rig.replies.iter().filter(|(_, reply)| matches!(reply, Reply::Goodbye { .. }));
    assert_eq!(dismissed.map(|&(connection, _)| connection).collect::<Vec<_>>(), [OTHER]);
    assert_eq!(rig.metric("gateway_subscriptions"), 1.0);
}

#[test]
fn a_visitors_unanswered_queries_leave_room_for_anothers() {
    let mut rig = Rig::new();
    _ = [VISITOR, OTHER].map(|connection| rig.open(connection));
    for id in 0..1_000 {
        let query = Query::Header { height: None };
        rig.gateway.handle_request(rig.now, VISITOR, Request::Query { id, asker: SenderId::PUBLIC, query });
    }
    rig.gateway.replies().for_each(drop);
    assert!(!is_busy(&mut rig, OTHER));
}

#[test]
fn a_trader_is_told_of_a_block_before_visitors_are() {
    let mut rig = Rig::new();
    let headers = |asker| Request::Subscribe { id: 0, asker, topic: Topic::Headers, from: None };
    rig.open(VISITOR);
    rig.send(VISITOR, headers(SenderId::PUBLIC));
    rig.send(CLIENT, headers(ALICE));
    rig.replies.clear();
    rig.run_ms(100);
    let feeds = rig.replies.iter().filter(|(_, reply)| matches!(reply, Reply::Feed { .. }));
    let told: Vec<_> = feeds.map(|&(connection, _)| connection).collect();
    assert!(told.len() > 4 && told.chunks(2).all(|pair| pair == [CLIENT, VISITOR]), "{told:?}");
}
