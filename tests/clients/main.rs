//! Every way of trading, against a venue of real processes.

mod admission;
mod bad_input;
mod binary;
mod budgets;
mod chains;
mod cli;
mod customers;
mod diagnosing;
mod discarded;
mod disconnect;
mod failover;
mod figures;
mod generated;
mod http;
mod hyperliquid;
mod margin;
mod market_data;
mod mcp;
mod oracle;
mod page;
mod past;
mod public_certificate;
mod python;
mod quoting;
mod reads;
mod relays;
mod released;
mod risk;
mod screen;
mod sick;
mod slow_enrolment;
mod stolen_gateway;
mod stored;
mod support;
mod typescript;
mod websocket;
#[path = "../weed/mod.rs"]
mod weed;

use serde_json::{Value, json};

/// A bid of alice's, in the JSON API's form.
fn bid(price: &str) -> Value {
    json!({ "type": "place", "order": { "account": 0, "market": "BTC-PERP", "side": "buy", "size": "0.002", "price": price } })
}

#[track_caller]
fn assert_says(said: impl ToString, expected: &str) {
    let said = said.to_string();
    assert!(said.contains(expected), "expected {expected:?} in: {said}");
}

/// Waits for a condition that must come true, however slow the machine.
async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), waiting).await.expect(what);
}
