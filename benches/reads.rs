//! Times reads of an account beside cancels, through each interface: `cargo bench --bench reads -- [TOPOLOGY [FOLLOWERS]]`.
//!
//! The requests of one venue take turns, with a random pause before each. The venue is idle, then trades, and then is also
//! flooded with reads of another holder's account. Times are medians, with the 99th percentile in brackets.

#[path = "../tests/clients/support/mod.rs"]
#[expect(dead_code, unused_imports, reason = "shared with the tests")]
mod support;

use std::time::{Duration, Instant};

use serde_json::json;
use support::{ALICE, BOB, Http, MARK, Venue, link, order};
use tidewater_client::Sender;
use tidewater_cluster::Options;
use tidewater_hyperliquid::Wallet;
use tidewater_types::client::fresh_key;
use tidewater_types::{Action, Side, TimeInForce};
use tokio::task::JoinSet;
use tokio::time::sleep;

const SPAN: Duration = Duration::from_secs(12);
const ROWS: [&str; 12] = [
    "binary: cancel",
    "binary: account",
    "binary: open orders",
    "JSON: cancel",
    "JSON: account",
    "JSON: fills",
    "JSON: order history",
    "Hyperliquid: cancel",
    "Hyperliquid: clearinghouseState",
    "Hyperliquid: openOrders",
    "Hyperliquid: userFills",
    "Hyperliquid: historicalOrders",
];

struct Clients {
    alice: Sender,
    http: Http,
    path: String,
    wallet: Wallet,
}

impl Clients {
    async fn request(&mut self, row: &str) {
        let status = match row.split_once(": ").unwrap() {
            ("binary", "cancel") => {
                return self.alice.execute(Action::Cancel { order: fresh_key() }).await.map(drop).unwrap();
            }
            ("binary", "account") => return self.alice.account(ALICE).await.map(drop).unwrap(),
            ("binary", _) => return self.alice.open_orders(ALICE).await.map(drop).unwrap(),
            ("JSON", "cancel") => {
                let action = json!({ "type": "cancel", "order": fresh_key().to_string() });
                self.http
                    .post("/v1/actions", json!({ "key": fresh_key().to_string(), "action": action }))
                    .await
            }
            ("JSON", "account") => self.http.get("/v1/accounts/0").await,
            ("JSON", "fills") => self.http.get("/v1/accounts/0/history/fills").await,
            ("JSON", _) => self.http.get("/v1/accounts/0/history/orders").await,
            (_, "cancel") => {
                let nonce = fresh_key().created();
                let action = format!(r#"{{"type":"cancel","cancels":[{{"a":0,"o":{nonce}}}]}}"#);
                self.http
                    .post(&format!("{}/exchange", self.path), self.wallet.sign(&action, nonce).unwrap())
                    .await
            }
            (_, kind) => {
                let question = json!({ "type": kind, "user": self.wallet.address().to_string() });
                self.http.post(&format!("{}/info", self.path), question).await
            }
        };
        assert_eq!(status.0, 200, "{row}: {}", status.1);
    }

    async fn column(&mut self) -> Vec<String> {
        let (mut times, began) = (ROWS.map(|_| Vec::new()), Instant::now());
        while began.elapsed() < SPAN {
            for (row, times) in ROWS.iter().zip(&mut times) {
                sleep(Duration::from_millis(u64::from(fresh_key().0[15] % 8))).await;
                let sent = Instant::now();
                self.request(row).await;
                times.push(sent.elapsed().as_secs_f64() * 1e3);
            }
        }
        let show = |mut times: Vec<f64>| {
            times.sort_by(f64::total_cmp);
            format!("{:.2} ms ({:.1})", times[times.len() / 2], times[times.len() * 99 / 100])
        };
        times.map(show).into()
    }
}

#[tokio::main]
async fn main() {
    let mut arguments = std::env::args().skip(1).filter(|it| it != "--bench");
    let topology = arguments.next().unwrap_or("local".into()).parse().unwrap();
    let followers = arguments.next().map_or(0, |it| it.parse().unwrap());
    let venue = Venue::start_with(Options { topology, followers, frugal: false, ..Options::default() }).await;
    let (alice, bob) = (venue.login("alice", 0).await, venue.login("bob", 0).await);
    // A position, a fill and an open order, so that each read has something to show.
    alice.execute(order(ALICE, Side::Buy, MARK - 9, TimeInForce::PostOnly)).await.unwrap();
    alice.execute(order(ALICE, Side::Buy, MARK, TimeInForce::PostOnly)).await.unwrap();
    while alice.account(ALICE).await.unwrap().positions.is_empty() {
        bob.execute(order(BOB, Side::Sell, MARK, TimeInForce::ImmediateOrCancel)).await.unwrap();
    }
    let (path, wallet) = link(&alice).await;
    let mut clients = Clients { alice, http: Http::login(&venue, "alice").await, path, wallet };
    let idle = clients.column().await;

    let mut load = JoinSet::new();
    for gateway in 0..7 {
        let bob = venue.login("bob", gateway).await;
        load.spawn(async move {
            loop {
                bob.submit(Action::Cancel { order: fresh_key() }).await;
                sleep(Duration::from_millis(1)).await;
            }
        });
    }
    let trading = clients.column().await;

    for gateway in 0..7 {
        let bob = venue.login("bob", gateway).await;
        for bob in std::iter::repeat_n(bob, 60) {
            load.spawn(async move {
                loop {
                    _ = bob.account(BOB).await;
                }
            });
        }
    }
    let answered = || {
        venue
            .cluster
            .statuses()
            .iter()
            .flat_map(|it| it.status.metrics.clone())
            .filter(|it| it.name == "queries_total")
            .map(|it| it.value)
            .sum::<f64>()
    };
    let before = answered();
    let flooded = clients.column().await;
    let per_s = (answered() - before) / SPAN.as_secs_f64();

    println!("| | idle | trading | and {per_s:.0} reads a second |\n|---|---|---|---|");
    for (at, row) in ROWS.iter().enumerate() {
        println!("| {row} | {} | {} | {} |", idle[at], trading[at], flooded[at]);
    }
}
