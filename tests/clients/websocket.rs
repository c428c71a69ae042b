use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use tidewater_types::client::fresh_key;
use tidewater_types::{Side, TimeInForce};

use crate::bid;
use crate::support::{BOB, Venue, WebSocket, order};

fn subscribe(socket: &WebSocket, topic: &Value, from: Option<u64>) -> Value {
    json!({ "type": "subscribe", "id": 7, "sender": socket.sender, "topic": topic, "from": from })
}

/// The updates that hold something, up to and including block `last`'s.
async fn updates_until(socket: &mut WebSocket, last: u64) -> Vec<Value> {
    let mut updates = Vec::new();
    loop {
        let feed = socket.receive().await;
        assert_eq!((&feed["type"], &feed["id"]), (&json!("feed"), &json!(7)), "{feed}");
        if !feed["update"].as_object().unwrap().values().any(|field| field == &json!([])) {
            updates.push(feed["update"].clone());
        }
        if feed["height"].as_u64().unwrap() >= last {
            return updates;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resumed_stream_repeats_what_a_live_one_said() {
    let venue = Venue::start().await;
    let topics = ["book", "trades"].map(|kind| json!({ "type": kind, "market": "BTC-PERP" }));
    let mut live = Vec::new();
    for topic in topics.into_iter().chain([json!({ "type": "account", "account": 0 })]) {
        let mut socket = WebSocket::login(&venue, "alice").await;
        let first = socket.call(subscribe(&socket, &topic, None)).await;
        assert_eq!(first["update"]["type"] == "book_snapshot", topic["type"] == "book", "{first}");
        live.push((socket, topic, first["height"].as_u64().unwrap() + 1));
    }

    let mut alice = WebSocket::login(&venue, "alice").await;
    let submit = json!({ "type": "submit", "id": 1, "sender": alice.sender, "key": fresh_key().to_string(), "action": bid("49990") });
    assert_eq!(alice.call(submit).await["verdict"]["outcome"]["effect"]["resting"], "0.002");
    let take = order(BOB, Side::Sell, 49_990, TimeInForce::ImmediateOrCancel);
    let last = venue.login("bob", 0).await.execute(take).await.unwrap().height.0;

    let mut told = Vec::new();
    for (mut socket, topic, from) in live {
        let updates = updates_until(&mut socket, last).await;
        let mut resumed = WebSocket::login(&venue, "alice").await;
        resumed.send(subscribe(&resumed, &topic, Some(from))).await;
        assert_eq!(updates_until(&mut resumed, last).await, updates);
        told.push(updates);
    }
    let at = |side, size| json!([{ "side": side, "price": "49990", "size": size }]);
    assert_eq!([&told[0][0]["levels"], &told[0][1]["levels"]], [&at("buy", "0.002"), &at("buy", "0.001")]);
    assert_eq!(told[1][0]["trades"], at("sell", "0.001"));
    assert_eq!(told[2][0]["records"][0]["action"]["order"]["price"], "49990");
    assert_eq!(told[2][1]["records"][0]["fill"]["taker"], Value::Null);

    for private in [json!({ "type": "account", "account": 1 }), json!({ "type": "blocks" })] {
        assert_eq!(alice.call(subscribe(&alice, &private, None)).await["error"]["code"], "forbidden");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_gateway_serves_2500_websockets_at_once() {
    tidewater_cluster::raise_open_file_limit().unwrap();
    let venue = Venue::start().await;
    // A gateway that is behind greets the newest caller first, so none may keep being overtaken.
    let logins = stream::iter(0..2_500).map(|_| WebSocket::login(&venue, "alice"));
    let mut sockets: Vec<WebSocket> = logins.buffered(32).collect().await;
    let calls = stream::iter(&mut sockets).map(|socket| {
        let action = json!({ "type": "cancel", "order": fresh_key().to_string() });
        socket.call(json!({ "type": "submit", "id": 1, "sender": socket.sender, "key": fresh_key().to_string(), "action": action }))
    });
    for reply in calls.buffer_unordered(256).collect::<Vec<_>>().await {
        assert_eq!(reply["verdict"]["type"], "outcome", "{reply}");
    }
}
