use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde_json::{Value, json};
use tidewater_types::action::Operation;
use tidewater_types::client::fresh_key;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::{Key, Side, TimeInForce};

use crate::support::{ALICE, BOB, Http, Venue, catch_up, order};
use crate::{assert_says, bid, eventually};

fn submission(key: Key, action: &Value) -> Value {
    json!({ "key": key.to_string(), "action": action })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trade_and_every_query() {
    let venue = Venue::start().await;
    let (mut alice, key) = (Http::login(&venue, "alice").await, fresh_key());
    let (status, first) = alice.post("/v1/actions", submission(key, &bid("49990"))).await;
    assert_eq!(status, 200, "{first}");
    assert_eq!(
        first["outcome"]["effect"],
        json!({ "type": "placed", "market": "BTC-PERP", "filled": "0", "resting": "0.002" })
    );

    // A retry gets the first outcome, however its numbers are spelt. Other content is a conflict.
    let (status, retry) = alice.post("/v1/actions", submission(key, &bid("49990.000"))).await;
    assert_eq!((status, &retry["outcome"]), (200, &first["outcome"]));
    let (status, reused) = alice.post("/v1/actions", submission(key, &bid("49991"))).await;
    assert_eq!((status, &reused["type"]), (409, &json!("key_reused")));
    assert_eq!(alice.get(&format!("/v1/keys/{key}")).await.1["fate"]["outcome"], first["outcome"]);

    let take = order(BOB, Side::Sell, 49_990, TimeInForce::ImmediateOrCancel);
    let height = venue.login("bob", 0).await.execute(take).await.unwrap().height;
    eventually("the block", async || alice.get(&format!("/v1/blocks/{height}")).await.0 == 200).await;

    let fills = alice.get(&format!("/v1/accounts/0/fills?from={height}")).await.1;
    let maker = json!({ "account": 0, "order": { "sender": 2, "key": key.to_string() }, "fee": "0.004999" });
    let fill = json!({ "market": "BTC-PERP", "price": "49990", "size": "0.001", "taker_side": "sell", "maker": maker, "taker": null });
    assert_eq!(fills["fills"], json!([{ "height": height, "fill": fill }]));
    let book = alice.get("/v1/markets/BTC-PERP/book?depth=1").await.1;
    assert_eq!(book["book"]["bids"], json!([{ "price": "49990", "size": "0.001" }]));
    let account = alice.get("/v1/accounts/0").await.1;
    assert_eq!(
        account["account"]["positions"],
        json!([{ "market": "BTC-PERP", "size": "0.001", "cost": "49.99" }])
    );
    assert_eq!(alice.get("/v1/accounts/0/orders").await.1["orders"][0]["remaining"], "0.001");
    let after = alice.get(&format!("/v1/accounts/0/orders?after_sender=2&after_key={key}")).await.1;
    assert_eq!(after["orders"], json!([]));
    assert_eq!(alice.get("/v1/markets").await.1["markets"][0]["spec"]["lot"], "0.001");
    assert_eq!(alice.get("/v1/policy").await.1["policy"]["budgets"]["cancel"], 45);
    assert_eq!(alice.get("/v1/usage").await.1["usage"]["classes"][1]["cost_percent"], 100);
    assert!(alice.get("/v1/share").await.1["share"]["cancel"].as_u64() > Some(0));
    assert!(alice.get("/v1/blocks/newest").await.1["header"]["height"].as_u64() >= Some(height.0));
    let before = alice.get(&format!("/v1/blocks/{}", height.0 - 1)).await.1;
    assert_eq!(
        alice.get(&format!("/v1/blocks/{height}")).await.1["header"]["parent"],
        before["header"]["hash"]
    );

    let (records, mut operator) =
        (format!("/v1/blocks/{height}/records"), Http::login(&venue, "operator").await);
    for private in
        ["/v1/accounts/1", "/v1/accounts/1/orders", "/v1/accounts/1/fills?from=1", "/v1/audit", &records]
    {
        assert_eq!((alice.get(private).await.0, operator.get(private).await.0), (403, 200), "{private}");
    }
    // A proxy may put the requests of several senders on one connection.
    std::mem::swap(&mut alice.token, &mut operator.token);
    assert_eq!((alice.get("/v1/audit").await.0, operator.get("/v1/audit").await.0), (200, 403));
    std::mem::swap(&mut alice.token, &mut operator.token);
    assert_says(operator.get(&records).await.1, r#""taker":{"account":1"#);

    // A market that is listed later is known at once, and a symbol is only ever text.
    eventually("the listing", async || alice.get("/v1/markets/A%2FB/book").await.0 == 404).await;
    venue.operate(Operation::ListMarket(Venue::market("A/B"))).await;
    eventually("the listing", async || alice.get("/v1/markets/A%2FB/book").await.0 == 200).await;

    // A retry that a second worker gets too, or that other news of its key overtakes, is not called a duplicate.
    eventually("an order whose every retry is a duplicate", async || {
        retries_are_duplicates(&mut alice).await
    })
    .await;
}

/// Places an order, and retries it five times. Past its deadline any copy is a duplicate, so a slow try shows nothing.
async fn retries_are_duplicates(http: &mut Http) -> bool {
    let (began, key) = (Instant::now(), fresh_key());
    let (status, first) = http.post("/v1/actions", submission(key, &bid("49000"))).await;
    assert_eq!((status, &first["outcome"]["effect"]["type"]), (200, &json!("placed")), "{first}");
    for _ in 0..5 {
        let (status, retry) = http.post("/v1/actions", submission(key, &bid("49000.000"))).await;
        assert_eq!((status, &retry["outcome"]), (200, &first["outcome"]));
        if retry["duplicate"] != true {
            return false;
        }
    }
    began.elapsed() < Duration::from_millis(KEY_LIFETIME_MS)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_retry_of_a_take_that_was_cut_before_any_fill_says_so() {
    let venue = Venue::start_for_faults().await;
    let own_asks = (0..4_000).map(|_| order(ALICE, Side::Sell, 50_001, TimeInForce::PostOnly));
    assert!(venue.login("alice", 0).await.execute_all(own_asks).await.iter().all(Result::is_ok));
    venue.operate(Operation::SetCapacity { per_second: 200 }).await;
    // While the ledger remembers the old capacity, for under 2 s of the venue's time, one take could remove every ask.
    let time = async || venue.operator.header(None).await.unwrap().time;
    catch_up(&venue.operator).await;
    let lowered = time().await;
    eventually("the old capacity to be forgotten", async || time().await > lowered + 3_000).await;
    let mut alice = Http::login(&venue, "alice").await;
    eventually("a take that is cut", async || {
        let take = submission(fresh_key(), &bid("50001"));
        let first = alice.post("/v1/actions", &take).await.1;
        let is_cut = first["outcome"]["details"]["cut"] == true;
        if is_cut {
            assert_eq!(alice.post("/v1/actions", &take).await.1["outcome"], first["outcome"]);
        }
        is_cut
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_throttle_is_a_429_with_retry_after() {
    let venue = Venue::start_for_faults().await;
    venue.operate(Operation::SetCapacity { per_second: 20 }).await;
    let mut connections = join_all((0..32).map(|_| Http::login(&venue, "alice"))).await;
    let mut throttled = None;
    eventually("a throttle", async || {
        let body = || submission(fresh_key(), &bid("49000")).to_string();
        let responses =
            join_all(connections.iter_mut().map(|http| http.send("POST", "/v1/actions", body()))).await;
        throttled = responses.into_iter().find(|response| response.status() == 429);
        throttled.is_some()
    })
    .await;
    let response = throttled.unwrap();
    let body: Value = serde_json::from_slice(response.body()).unwrap();
    let (throttle, seconds) =
        (&body["error"]["throttle"], response.headers()["retry-after"].to_str().unwrap());
    assert_eq!((&body["type"], &throttle["class"]), (&json!("refused"), &json!("take")));
    assert!(seconds.parse::<u64>().unwrap() * 1000 >= throttle["retry_after_ms"].as_u64().unwrap());
}
