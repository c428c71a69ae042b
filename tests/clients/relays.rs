//! Feeds that come through relays.

use serde_json::json;
use tidewater_cluster::{Options, Target};
use tidewater_config::NodeName;
use tidewater_types::client::{Topic, Update};
use tidewater_types::{GatewayId, MarketId, NodeId, Price, Side, TimeInForce};

use crate::support::{ALICE, MARK, Venue, WebSocket, order};
use crate::{assert_says, eventually};

async fn source(venue: &Venue, node: NodeId) -> NodeId {
    let mut using = None;
    eventually("a source of feeds", async || {
        let mut metrics = venue.cluster.status(node).into_iter().flat_map(|it| it.metrics);
        using = metrics.find(|it| it.name == "feed_using");
        using.is_some()
    })
    .await;
    using.unwrap().labels[0].1.parse::<NodeName>().unwrap().0
}

#[tokio::test(flavor = "multi_thread")]
async fn a_book_has_no_gap_when_its_relay_is_killed() {
    let venue = Venue::start_as_given(Options { relays: 4, ..Options::default() }).await;
    let alice = venue.login("alice", 0).await;
    let mut book = alice.subscribe(Topic::Book(MarketId(0)), None).await.unwrap();
    assert!(matches!(book.next().await.unwrap().1, Update::BookSnapshot(view) if view.bids.is_empty()));

    let prices = MARK - 20..MARK;
    for price in prices.clone() {
        alice.execute(order(ALICE, Side::Buy, price, TimeInForce::PostOnly)).await.unwrap();
        if price == MARK - 10 {
            let relay = source(&venue, NodeId::Gateway(GatewayId(0))).await;
            assert!(matches!(relay, NodeId::Relay(_)));
            venue.cluster.kill(Target::Node(relay)).unwrap();
        }
    }
    let mut seen = Vec::new();
    while seen.last() != Some(&Price(MARK - 1)) {
        let (_, Update::Levels(levels)) = book.next().await.unwrap() else { panic!("it began again") };
        seen.extend(levels.iter().map(|level| level.1));
    }
    assert_eq!(seen, Vec::from_iter(prices.map(Price)));

    let (mut socket, _) = WebSocket::connect(&venue).await;
    let depth = |levels| json!({ "type": "subscribe", "id": 1, "topic": { "type": "depth", "market": "BTC-PERP", "levels": levels } });
    assert_says(socket.call(depth(3)).await, "`levels` must be 1, 5");
    eventually("the best levels", async || {
        let bids = socket.call(depth(5)).await["update"]["book"]["bids"].take();
        bids.as_array().is_some_and(|bids| bids.len() == 5 && bids[0].to_string().contains("49999"))
    })
    .await;
}
