//! A client of the released binary protocol sends every action, asks every query and follows every topic.

use std::collections::BTreeSet;
use std::time::Duration;

use ed25519_dalek::{Signer, SigningKey};
use serde_json::{Value, json};
use tidewater_types::client::fresh_key;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use super::wire;
use crate::support::{MARK, Venue, certificate_hash, dial};

const OPERATOR: u32 = 0;
const ORACLE: u32 = 1;
const ALICE: u32 = 2;
const BOB: u32 = 3;
const AGENT: u32 = 4;

struct Client {
    stream: TlsStream<TcpStream>,
    next_id: u32,
    /// Every update of every subscription.
    updates: Vec<Value>,
    /// The names of the actions, operations, queries and topics that it has sent.
    used: BTreeSet<String>,
}

impl Client {
    async fn login(venue: &Venue) -> Self {
        let stream = dial(venue, &venue.cluster.file().gateways[0].clients).await;
        let mut client = Self { stream, next_id: 0, updates: Vec::new(), used: BTreeSet::new() };
        let hello = client.receive().await;
        assert_eq!((&hello["is"], &hello["version"]), (&json!("Hello"), &json!(1)));
        let challenge = hex::decode(hello["challenge"].as_str().unwrap()).unwrap();
        let message = [b"tidewater login v1", &challenge[..], &certificate_hash(venue).0].concat();
        client.send(&json!({ "is": "Extend" })).await;
        client.send(&json!({ "is": "Explain" })).await;
        for (sender, name) in ["operator", "oracle", "alice", "bob", "agent"].into_iter().enumerate() {
            let (key, signature) = (venue.key(name), venue.key(name).sign(&message).to_bytes());
            let login = json!({ "is": "Login", "version": 1, "public_key": public(&key), "signature": hex::encode(signature) });
            client.send(&login).await;
            assert_eq!(client.receive().await["identity"]["sender"], sender);
        }
        client
    }

    async fn send(&mut self, request: &Value) {
        let mut frame = Vec::new();
        wire::encode("Request", request, &mut frame);
        self.stream.write_all(&[&(frame.len() as u32).to_le_bytes(), &frame[..]].concat()).await.unwrap();
        self.stream.flush().await.unwrap();
    }

    async fn receive(&mut self) -> Value {
        let mut frame = vec![0; self.stream.read_u32_le().await.unwrap() as usize];
        self.stream.read_exact(&mut frame).await.unwrap();
        let reply = wire::decode("Reply", &frame).expect("a released client would hang up");
        self.updates.extend(reply.get("update").cloned());
        reply
    }

    /// The first reply to `request`, other than an ack or a detail.
    async fn call(&mut self, mut request: Value) -> Value {
        self.next_id += 1;
        request["id"] = self.next_id.into();
        self.send(&request).await;
        loop {
            let reply = self.receive().await;
            if reply["id"] == request["id"] && reply["verdict"]["is"] != "Ack" && reply["is"] != "Detail" {
                return reply;
            }
        }
    }

    fn note(&mut self, kind: &str, value: &Value) {
        self.used.insert(format!("{kind}.{}", value["is"].as_str().unwrap()));
    }

    /// Sends one key until its verdict is final.
    async fn submit(&mut self, sender: u32, key: &str, action: &Value) -> Value {
        self.note("Action", action);
        let entry = json!({ "sender": sender, "key": key, "action": action });
        loop {
            let verdict = self.call(json!({ "is": "Submit", "entry": entry })).await["verdict"].take();
            if verdict["is"] != "InDoubt" && verdict["of"]["is"] != "Unavailable" {
                return verdict;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Checks the name of the action's effect, or of its rejection. Returns its key and its outcome.
    async fn expect(&mut self, sender: u32, action: Value, expected: &str) -> (String, Value) {
        let key = hex::encode(fresh_key().0);
        let verdict = self.submit(sender, &key, &action).await;
        let effect = &verdict["outcome"]["effect"];
        assert_eq!(effect.get("of").unwrap_or(effect)["is"], expected, "{action}: {verdict}");
        (key, verdict["outcome"].clone())
    }

    async fn operate(&mut self, operation: Value, expected: &str) {
        self.note("Operation", &operation);
        self.expect(OPERATOR, json!({ "is": "Operate", "of": operation }), expected).await;
    }

    async fn ask(&mut self, query: Value) -> Value {
        self.note("Query", &query);
        let asker =
            if ["Fate", "Details"].contains(&query["is"].as_str().unwrap()) { ALICE } else { OPERATOR };
        let answer =
            self.call(json!({ "is": "Query", "asker": asker, "query": query })).await["answer"].take();
        assert_eq!(answer["is"], query["is"], "{query}: {answer}");
        answer
    }

    /// Reads on until an update of the kind `is` has held the text `part`.
    async fn await_update(&mut self, is: &str, part: &str) {
        let holds = |update: &Value| update["is"] == is && update.to_string().contains(part);
        let mut found = self.updates.iter().any(holds);
        while !found {
            found = holds(&self.receive().await["update"]);
        }
    }
}

fn public(key: &SigningKey) -> String {
    hex::encode(key.verifying_key())
}

fn order(account: u32, side: &str, price: u32, size: u32, time_in_force: &str) -> Value {
    json!({
        "account": account, "market": 0, "side": { "is": side }, "time_in_force": { "is": time_in_force },
        "reduce_only": false, "self_trade": { "is": "CancelResting" }, "price": price, "size": size,
    })
}

fn place(account: u32, side: &str, price: u32, size: u32, time_in_force: &str) -> Value {
    json!({ "is": "Place", "of": order(account, side, price, size, time_in_force) })
}

pub async fn sends_asks_and_follows_everything(venue: &Venue) {
    let client = &mut Client::login(venue).await;
    for is in wire::variants("Topic") {
        let topic = json!({ "is": is, "of": 0, "market": 0, "levels": 5, "interval_ms": 100 });
        client.note("Topic", &topic);
        let first = client.call(json!({ "is": "Subscribe", "asker": OPERATOR, "topic": topic })).await;
        assert_eq!(first["is"], "Feed", "{first}");
    }
    trade_and_read(client).await;
    quote_and_label(client).await;
    delegate(client).await;
    isolate_and_stop(client).await;
    operate(client).await;
    client.send(&json!({ "is": "Unsubscribe", "id": 1 })).await;
    assert_eq!(client.call(json!({ "is": "Ping" })).await["is"], "Pong");
    let probed = client.call(json!({ "is": "Probe" })).await;
    assert!(probed["is"] == "Pong" || probed["is"] == "Ailing", "{probed}");

    for (is, part) in [
        ("Header", "state"),
        ("BookSnapshot", "bids"),
        ("Levels", "49990"),
        ("Trades", "49990"),
        ("Tickers", "mark"),
        ("FullTickers", "delisted"),
        ("Fills", "49990"),
        ("Margin", "withdrawable"),
        ("Block", "SetTiers"),
        ("Block", "IsolatedMargin"),
        ("Account", "PlaceStop"),
        ("Block", "SetBudgets"),
        ("Block", "Credit"),
        ("Account", "Balance"),
        ("Account", "Quoted"),
        ("Account", "taker_side"),
        ("Account", r#""cause":{"is":"CancelAll"}"#),
        ("Account", r#""cause":{"is":"Revoked"}"#),
    ] {
        client.await_update(is, part).await;
    }
    for kind in ["Action", "Operation", "Query", "Topic"] {
        for name in wire::variants(kind) {
            assert!(client.used.contains(&format!("{kind}.{name}")), "{kind}.{name} was never sent");
        }
    }
}

async fn trade_and_read(client: &mut Client) {
    client.expect(ORACLE, json!({ "is": "Prices", "of": [[0, MARK]] }), "Done").await;
    let bid = place(0, "Buy", 49_990, 5, "PostOnly");
    let (key, outcome) = client.expect(ALICE, bid.clone(), "Placed").await;
    assert_eq!(client.submit(ALICE, &key, &bid).await["outcome"], outcome);
    assert_eq!(client.submit(ALICE, &key, &place(0, "Buy", 49_000, 5, "PostOnly")).await["is"], "KeyReused");
    assert_eq!(client.ask(json!({ "is": "Fate", "key": key })).await["of"]["outcome"], outcome);

    client.expect(BOB, place(1, "Sell", 49_990, 1, "PostOnly"), "WouldTake").await;
    client.expect(BOB, place(1, "Sell", 49_990, 9, "FillOrKill"), "CannotFill").await;
    client.expect(BOB, place(1, "Sell", 1, 1, "GoodTillCancelled"), "PriceBand").await;
    client.expect(BOB, place(0, "Sell", 49_990, 1, "GoodTillCancelled"), "NotAuthorised").await;
    client.expect(BOB, place(1, "Sell", 50, 1, "Market"), "Placed").await;
    let (_, take) = client.expect(BOB, place(1, "Sell", 49_990, 1, "ImmediateOrCancel"), "Placed").await;
    assert_eq!(take["effect"]["filled"], 1);
    client.await_update("Header", &format!(r#""height":{},"#, take["height"])).await;

    let account = json!({ "market": 0, "size": 2, "cost": 99_980_000 });
    assert_eq!(client.ask(json!({ "is": "Account", "account": 0 })).await["of"]["positions"][0], account);
    assert_eq!(client.ask(json!({ "is": "Audit" })).await["of"]["accounts"][0][1][0], account);
    assert_eq!(client.ask(json!({ "is": "Markets" })).await["of"][0]["open_interest"], 2);
    let book = client.ask(json!({ "is": "Book", "market": 0, "depth": 5 })).await;
    assert_eq!(book["of"]["bids"], json!([[49_990, 3]]));
    let orders = client.ask(json!({ "is": "OpenOrders", "account": 0 })).await;
    assert_eq!(orders["orders"][0]["order"]["key"], key);
    let fills = client.ask(json!({ "is": "Fills", "account": 0, "from": take["height"] })).await;
    assert_eq!(fills["fills"][0][1]["maker"]["order"]["key"], key);
    let header = client.ask(json!({ "is": "Header", "height": take["height"] })).await;
    let block = client.ask(json!({ "is": "Block", "height": take["height"] })).await;
    assert_eq!(block["of"]["header"], header["of"]);
    assert!(block["of"]["body"].as_array().unwrap().iter().any(|record| record["is"] == "Fill"), "{block}");
    assert_eq!(client.ask(json!({ "is": "Policy" })).await["of"]["budgets"], json!([5, 45, 25, 25]));
    for is in ["Share", "Status", "Risk", "Accounts", "Signers", "Usage", "LabelledOrders", "WorkingOrders"] {
        client.ask(json!({ "is": is, "account": 0 })).await;
    }
    for is in ["Margin", "FullMarkets", "Fees", "FullAccount", "FullOpenOrders", "FullWorkingOrders"] {
        client.ask(json!({ "is": is, "account": 0 })).await;
    }
    client.ask(json!({ "is": "Details", "key": key })).await;
    client.ask(json!({ "is": "Admin", "of": { "is": "Sender", "sender": ALICE } })).await;
    let span = json!({ "newest_first": false, "limit": 100 });
    for is in wire::variants("MarketQuery") {
        let query = json!({ "is": is, "market": 0, "span": span, "minutes": 1, "limit": 10 });
        assert_eq!(client.ask(json!({ "is": "Market", "of": query })).await["of"]["is"], is);
    }
    for is in wire::variants("PastQuery") {
        let (all, height) = (json!({ "is": "All" }), &take["height"]);
        let query = json!({
            "is": is, "account": 0, "span": span, "lines": all, "which": all, "from_number": 1, "sender": ALICE,
            "key": key, "height": height,
        });
        client.ask(json!({ "is": "Past", "of": query })).await;
    }

    let replace = json!({ "is": "Replace", "old": key, "order": order(0, "Buy", 49_980, 4, "PostOnly") });
    let (key, _) = client.expect(ALICE, replace, "Placed").await;
    let (_, cancel) = client.expect(ALICE, json!({ "is": "Cancel", "order": key }), "Cancelled").await;
    assert_eq!(cancel["effect"]["size"], 4);
    client.expect(ALICE, json!({ "is": "Cancel", "order": key }), "OrderGone").await;
    client.expect(ALICE, place(0, "Buy", 49_000, 1, "GoodTillCancelled"), "Placed").await;
    assert_eq!(client.expect(ALICE, json!({ "is": "CancelAll" }), "Swept").await.1["effect"]["orders"], 1);
    client.expect(ALICE, json!({ "is": "DeadMan", "at": fresh_key().created() + 60_000 }), "Done").await;
    client.expect(ALICE, json!({ "is": "DeadMan" }), "Done").await;
    client.expect(ALICE, json!({ "is": "Withdraw", "account": 0, "amount": 1_000_000 }), "Done").await;
}

async fn quote_and_label(client: &mut Client) {
    let placement = json!({ "order": order(0, "Buy", 49_000, 2, "PostOnly") });
    let (key, _) = client.expect(ALICE, json!({ "is": "PlaceWith", "of": placement }), "Placed").await;
    let ladder =
        json!({ "account": 0, "market": 0, "bids": [[48_000, 1]], "asks": [], "cancels_only": false });
    let signer = json!({ "address": "00".repeat(20) });
    for (action, effect) in [
        (json!({ "is": "CancelMany", "orders": [{ "sender": ALICE, "key": key }] }), "Swept"),
        (json!({ "is": "PlaceLabelled", "of": { "placement": placement, "label": "a" } }), "Placed"),
        (json!({ "is": "CancelLabelled", "of": "a" }), "Swept"),
        (json!({ "is": "Quote", "of": ladder }), "Quoted"),
        (json!({ "is": "Protect", "of": { "limit": 1_000_000_000, "window_ms": 1_000 } }), "Done"),
        (json!({ "is": "AddAccount" }), "Opened"),
        (json!({ "is": "Transfer", "of": { "from": 0, "to": 2, "amount": 5 } }), "Done"),
        (json!({ "is": "SetSigner", "of": signer }), "NotAuthorised"),
    ] {
        client.expect(ALICE, action, effect).await;
    }
}

async fn delegate(client: &mut Client) {
    let grant = json!({ "account": 0, "agent": AGENT, "markets": [], "limits": { "max_distance_bps": 5 } });
    client.expect(ALICE, json!({ "is": "GrantWithin", "of": grant }), "Done").await;
    client
        .expect(ALICE, json!({ "is": "Grant", "account": 0, "agent": AGENT, "markets": [0] }), "Done")
        .await;
    client.expect(AGENT, place(0, "Sell", 51_000, 1, "GoodTillCancelled"), "Placed").await;
    let (_, revoke) =
        client.expect(ALICE, json!({ "is": "Revoke", "account": 0, "agent": AGENT }), "Swept").await;
    assert_eq!(revoke["effect"]["orders"], 1);

    let minted = SigningKey::from_bytes(&[7; 32]);
    let proof = minted.sign(&[b"tidewater mint v1".as_slice(), &ALICE.to_le_bytes()].concat()).to_bytes();
    let mint = json!({ "is": "MintAgent", "public_key": public(&minted), "proof": hex::encode(proof) });
    let (_, minted) = client.expect(ALICE, mint, "Registered").await;
    client.expect(ALICE, json!({ "is": "RetireKey", "agent": minted["effect"]["sender"] }), "Swept").await;
}

async fn isolate_and_stop(client: &mut Client) {
    let placement = json!({ "order": order(0, "Sell", 50_000, 1, "PostOnly") });
    let expiring = json!({ "placement": placement, "expires": fresh_key().created() + 600_000 });
    let stop = json!({
        "order": order(0, "Sell", 47_000, 1, "GoodTillCancelled"),
        "trigger": { "kind": { "is": "Stop" }, "price": 48_000, "whole_position": false },
    });
    for (action, effect) in [
        (json!({ "is": "PlaceUntil", "of": expiring }), "Placed"),
        (json!({ "is": "PlaceStop", "of": stop }), "Done"),
        (json!({ "is": "PreventSelfTrades", "of": true }), "Done"),
        (json!({ "is": "GrantSupervisor", "of": { "account": 0, "agent": BOB } }), "Done"),
    ] {
        client.expect(ALICE, action, effect).await;
    }
    let stops = client.ask(json!({ "is": "Stops", "account": 0 })).await;
    assert_eq!(stops["stops"][0]["trigger"]["price"], 48_000);

    let choice = json!({ "account": 3, "market": 0, "leverage": 5, "isolated": true });
    for (action, effect) in [
        (json!({ "is": "AddAccount" }), "Opened"),
        (json!({ "is": "Transfer", "of": { "from": 1, "to": 3, "amount": 100_000_000 } }), "Done"),
        (json!({ "is": "SetLeverage", "of": choice }), "Done"),
        (place(3, "Buy", 50_000, 1, "ImmediateOrCancel"), "Placed"),
        (json!({ "is": "MoveMargin", "of": { "account": 3, "market": 0, "amount": 1_000_000 } }), "Done"),
    ] {
        client.expect(BOB, action, effect).await;
    }
    let margin = client.ask(json!({ "is": "Margin", "account": 3 })).await;
    assert_eq!(margin["of"]["positions"][0]["leverage"], 5);
}

async fn operate(client: &mut Client) {
    let spec = json!({
        "symbol": "ETH-PERP", "tick_micros": 100_000, "lot_micros": 10_000, "min_size": 1, "band_bps": 1_000,
        "max_leverage": 20, "maker_fee_ppm": -50, "taker_fee_ppm": 400, "price": 30_000,
    });
    let tiers = json!({ "market": 1, "tiers": [{ "above": 100, "max_leverage": 5 }] });
    let fees = json!({ "holder": BOB, "rates": { "maker_fee_ppm": 50, "taker_fee_ppm": 300 } });
    let newcomer = public(&SigningKey::from_bytes(&[8; 32]));
    for (operation, effect) in [
        (json!({ "is": "Onboard", "public_key": newcomer, "weight": 2 }), "Registered"),
        (json!({ "is": "OpenAccount", "owner": AGENT, "deposit": 5_000_000 }), "Opened"),
        (json!({ "is": "Deposit", "account": 1, "amount": 1 }), "Done"),
        (json!({ "is": "FundInsurance", "amount": 1_000_000 }), "Done"),
        (json!({ "is": "ListMarket", "of": spec }), "Listed"),
        (json!({ "is": "Halt", "market": 1 }), "Done"),
        (json!({ "is": "Resume", "market": 1 }), "Done"),
        (json!({ "is": "SetTiers", "of": tiers }), "Done"),
        (json!({ "is": "ReduceOnly", "of": 1 }), "Done"),
        (json!({ "is": "SetFees", "of": fees }), "Done"),
        (json!({ "is": "Control", "of": { "is": "Delist", "market": 1 } }), "Done"),
        (
            json!({ "is": "Admin", "of": { "is": "Credit", "account": 1, "amount": 1, "reference": "a" } }),
            "Done",
        ),
        (json!({ "is": "SetWeight", "holder": BOB, "weight": 2 }), "Done"),
        (json!({ "is": "SetCapacity", "per_second": 1_000_000 }), "Done"),
        (json!({ "is": "SetBudgets", "of": [10, 40, 30, 20] }), "Done"),
    ] {
        client.operate(operation, effect).await;
    }
}
