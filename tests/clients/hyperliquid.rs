//! Hyperliquid's API: with its own clients, at the versions that `tests/hyperliquid/requirements.txt` pins, and without.

use std::path::Path;

use futures_util::StreamExt;
use serde_json::{Value, json};
use tidewater_cluster::Target;
use tidewater_types::client::fresh_key;
use tidewater_types::{GatewayId, NodeId, ReplicaId};
use tokio::process::Command;
use tokio_tungstenite::tungstenite::Message;

use crate::python::installed;
use crate::support::{ALICE, Http, OUTLAST_STALLS, Venue, WebSocket, catch_up, link};
use crate::{assert_says, eventually};

async fn pytest(file: &str) {
    let (mut python, venue) =
        (Command::new(installed("hyperliquid").join("bin/python")), Venue::start().await);
    python
        .args(format!("-B -m pytest -v -p no:cacheprovider --tb short {file}").split(' '))
        .args(["-o", "faulthandler_timeout=300", "-o", "faulthandler_exit_on_timeout=true"])
        .current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/hyperliquid"))
        .env("TIDEWATER_DIR", venue.path())
        .env("TIDEWATER", env!("CARGO_BIN_EXE_tidewater"))
        .envs([OUTLAST_STALLS])
        .kill_on_drop(true);
    assert!(python.status().await.unwrap().success());
}

/// Each file of `tests/hyperliquid` is a test, with a venue and a time limit of its own.
mod its_sdk_and_ccxt_trade_unmodified {
    use std::collections::BTreeSet;

    macro_rules! files {
        ($($name:ident),*) => {
            const FILES: &[&str] = &[$(concat!("test_", stringify!($name), ".py")),*];
            $(
                #[tokio::test(flavor = "multi_thread")]
                async fn $name() {
                    super::pytest(concat!("test_", stringify!($name), ".py")).await;
                }
            )*
        };
    }

    files!(
        authority,
        budgets,
        ccxt,
        closing,
        fields,
        history,
        leverage,
        markets,
        outcomes,
        sdk,
        state_channels,
        triggers
    );

    #[test]
    fn no_file_is_left_out() {
        let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/hyperliquid")).unwrap();
        let names = folder.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        let found = BTreeSet::from_iter(names.filter(|name| name.starts_with("test_")));
        assert_eq!(found, FILES.iter().map(|&name| name.to_owned()).collect());
    }
}

fn bid(price: &str) -> Value {
    json!({ "a": 0, "b": true, "p": price, "s": "0.001", "r": false, "t": { "limit": { "tif": "Alo" } } })
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_input_gets_clear_answers() {
    let venue = Venue::start().await;
    let alice = venue.login("alice", 0).await;
    let (path, wallet) = link(&alice).await;
    let (mut http, exchange) = (Http::connect(&venue).await, format!("{path}/exchange"));
    let sign = |action: &str| wallet.sign(action, fresh_key().created()).unwrap();
    let order = |order: Value| sign(&json!({ "type": "order", "orders": [order] }).to_string());
    let with = |field: &str, value: Value| {
        let mut changed = bid("49000");
        changed[field] = value;
        order(changed)
    };
    let cancels = json!({ "type": "cancel", "cancels": vec![json!({ "a": 0, "o": 1 }); 1_025] });
    let twice = format!(r#"{{"type":"order","orders":[{}],"orders":[{}]}}"#, bid("49000"), bid("49001"));
    for (body, status, why) in [
        ("{".to_owned(), 422, "EOF"),
        (order(bid("49000")).replace(r#""r":"0x"#, r#""r":"0xfff"#), 422, "64 hex digits"),
        (order(bid("49000")).replace(r#""v":2"#, r#""v":9"#), 200, "the signer is neither"),
        (sign(&twice), 422, "duplicate field `orders`"),
        (sign(&cancels.to_string()), 422, "1 to 1024 items"),
        (wallet.sign(r#"{"type":"scheduleCancel"}"#, 1).unwrap(), 200, "Unix milliseconds"),
        (with("x", 1.into()), 422, "unknown field `x`"),
        (with("c", "mine".into()), 422, "32 hex digits"),
        (with("a", 10_000.into()), 200, "no asset 10000"),
        (with("p", "-1".into()), 200, "out of range"),
        (with("s", "0".into()), 200, "above 0"),
        (with("s", "0.0001".into()), 200, "lot, 0.001"),
        (" ".repeat(70_000), 413, "limit"),
    ] {
        let reply = http.post(&exchange, body).await;
        assert_says(&reply.1, why);
        assert!(reply.0 == status && (status == 200 || reply.1["code"] == status), "{reply:?}");
    }
    assert_eq!(alice.open_orders(ALICE).await.unwrap(), []);
    assert_eq!(venue.cluster.exited(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_gets_clear_answers_and_loses_nothing() {
    let venue = Venue::start_for_faults().await;
    let alice = venue.login("alice", 0).await;
    let (path, wallet) = link(&alice).await;
    let exchange = format!("{path}/exchange");
    let order = |order: Value| {
        let action = json!({ "type": "order", "orders": [order] });
        wallet.sign(&action.to_string(), fresh_key().created()).unwrap()
    };
    let (mut http, mut socket) =
        (Http::connect(&venue).await, WebSocket::open(&venue, &format!("{path}/ws")).await);
    assert_eq!(socket.call("[").await["channel"], "error");
    let subscription = json!({ "type": "orderUpdates", "user": wallet.address() });
    let subscribed = socket.call(json!({ "method": "subscribe", "subscription": subscription })).await;
    assert_eq!(subscribed["channel"], "subscriptionResponse");

    let quorum = || (0..4).map(|replica| Target::Node(NodeId::Primary(ReplicaId(replica))));
    quorum().for_each(|primary| venue.cluster.pause(primary).unwrap());
    let doubted = order(bid("49000"));
    let (status, reply) = http.post(&exchange, &doubted).await;
    assert!(matches!(status, 503 | 504), "{reply}");
    assert_eq!(socket.receive().await["channel"], "error");
    quorum().for_each(|primary| venue.cluster.resume(primary).unwrap());

    // On a slow machine the first may have expired meanwhile.
    let mut rested = Vec::new();
    for request in [Some(doubted), None] {
        let request = request.unwrap_or_else(|| order(bid("49001")));
        eventually("an outcome", async || {
            let (status, reply) = http.post(&exchange, &request).await;
            rested.extend(reply.pointer("/response/data/statuses/0/resting/oid").cloned());
            status == 200
        })
        .await;
    }
    catch_up(&alice).await;
    assert_eq!(alice.open_orders(ALICE).await.unwrap().len(), rested.len());
    let (mut followed, mut last_price) = (Vec::new(), Value::Null);
    while last_price != "49001" {
        for update in socket.receive().await["data"].as_array().into_iter().flatten() {
            followed.push(update["order"]["oid"].clone());
            last_price = update["order"]["limitPx"].clone();
        }
    }
    assert_eq!(followed, rested);
    assert_eq!(venue.cluster.exited(), []);
}

fn post(request: &str) -> String {
    format!(r#"{{"method":"post","id":1,"request":{{"type":"action","payload":{request}}}}}"#)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_socket_is_told_the_truth_through_an_outage_and_a_stop() {
    let venue = Venue::start_for_faults().await;
    let alice = venue.login("alice", 6).await;
    let (path, wallet) = link(&alice).await;
    let order = |price: &str| {
        let action = json!({ "type": "order", "orders": [bid(price)] });
        post(&wallet.sign(&action.to_string(), fresh_key().created()).unwrap())
    };
    let url = format!("{path}/ws");
    let (mut posting, mut following) =
        (WebSocket::open(&venue, &url).await, WebSocket::open(&venue, &url).await);
    assert_says(&posting.call(order("49000")).await, "resting");

    let primaries = || (0..7).map(|replica| Target::Node(NodeId::Primary(ReplicaId(replica))));
    primaries().for_each(|primary| venue.cluster.pause(primary).unwrap());
    let subscription = json!({ "type": "orderUpdates", "user": wallet.address() });
    following.send(json!({ "method": "subscribe", "subscription": subscription })).await;
    let told = posting.call(order("49001")).await;
    if told["channel"] == "error" {
        assert_says(&told, "in doubt");
        assert_says(&posting.receive().await["data"]["response"]["payload"], "504");
    } else {
        // The gateway had already noticed.
        assert_says(&told, "unavailable");
    }
    // A last block may have been on its way, and the channel has then begun before the outage shows.
    let mut heard = following.receive().await;
    if heard["channel"] == "subscriptionResponse" {
        heard = following.receive().await;
    }
    assert_eq!(heard["channel"], "error");
    primaries().for_each(|primary| venue.cluster.resume(primary).unwrap());

    // The subscription begins where it was asked for, however late it is confirmed.
    eventually("an order", async || {
        let mut reply = posting.call(order("49002")).await;
        if reply["channel"] == "error" {
            reply = posting.receive().await;
        }
        reply.to_string().contains("resting")
    })
    .await;
    let hearing = async { while !following.receive().await.to_string().contains("49002") {} };
    tokio::time::timeout(std::time::Duration::from_secs(120), hearing).await.expect("the channel begins");

    let mut socket = WebSocket::open(&venue, &url).await;
    venue.cluster.terminate(Target::Node(NodeId::Gateway(GatewayId(0)))).unwrap();
    let (mut rested, mut doubted) = (0, 0);
    loop {
        socket.send(order("48000")).await;
        match socket.stream.next().await.expect("a reply or a close frame").expect("a reply or a close frame")
        {
            Message::Close(_) => break,
            reply => {
                rested += usize::from(reply.to_string().contains("resting"));
                doubted += usize::from(reply.to_string().contains("in doubt"));
            }
        }
    }
    catch_up(&alice).await;
    let open = alice.open_orders(ALICE).await.unwrap().iter().filter(|it| it.price.0 == 48_000).count();
    assert!((rested..=rested + doubted).contains(&open), "{open} rest, and {rested} were said to");
}
