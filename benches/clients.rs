//! Times each way of reaching a venue, on small and large inputs: `cargo bench --bench clients`.
//!
//! The venue is on loopback with no injected delay, so the differences between columns are the cost of
//! the interfaces. Times are medians. The Python and TypeScript columns need `scripts/install-clients` to have been run.
//! To time only some columns, name them: `cargo bench --bench clients -- rust typescript`.

#[path = "clients/hyperliquid.rs"]
mod hyperliquid;
#[path = "../tests/clients/support/mod.rs"]
#[expect(dead_code, unused_imports, reason = "shared with the tests")]
mod support;

use std::path::Path;
use std::time::Instant;

use futures_util::future::join_all;
use futures_util::{SinkExt, StreamExt};
use procfs::process::all_processes;
use serde_json::{Value, json};
use support::{ALICE, BOB, Http, MARK, Venue, WebSocket, order};
use tidewater_client::Sender;
use tidewater_json::{Answer, Reply, Verdict};
use tidewater_types::action::Operation;
use tidewater_types::block::OrderRef;
use tidewater_types::client::{Topic, fresh_key};
use tidewater_types::orders::{Ladder, MAX_CANCELS, MAX_SLOTS};
use tidewater_types::{Action, Effect, Height, MarketId, Price, Side, Size, TimeInForce};

const RESTING: u32 = 20_000;
const CANCELS: usize = 1_000_000;
/// How many of them a message holds: one, and then the most that it may.
const BATCHES: [usize; 2] = [1, MAX_CANCELS];
/// Cancels in flight, where no SDK has a window of its own.
const WINDOW: usize = 4_096;
const QUOTED: &str = r#""type":"quoted""#;
const CPU_ROW: &str = "gateways' CPU for each of those";

const PYTHON: &[&str] = &["../../target/clients/sdk/bin/python", "-B", "benches/timing.py"];
const TYPESCRIPT: &[&str] = &["node", "--import", "tsx", "bench/timing.ts"];
const COLUMNS: [&str; 6] = ["Rust", "WebSocket", "HTTP", "Python", "TypeScript", "Hyperliquid"];

#[derive(Default)]
struct Table {
    /// The last is being timed.
    columns: Vec<&'static str>,
    /// What each row measures, with its figures by column.
    rows: Vec<(String, [String; COLUMNS.len()])>,
}

impl Table {
    fn add(&mut self, name: &str, figure: String) {
        eprintln!("{name}: {figure}");
        let row = self.rows.iter().position(|row| row.0 == name).unwrap_or_else(|| {
            self.rows.push((name.into(), Default::default()));
            self.rows.len() - 1
        });
        self.rows[row].1[self.columns.len() - 1] = figure;
    }

    fn record(&mut self, name: &str, value: f64, unit: &str) {
        self.add(name, format!("{value:.*} {unit}", if value < 100.0 { 2 } else { 0 }));
    }

    async fn latency(&mut self, name: &str, repeats: usize, mut work: impl AsyncFnMut()) {
        let mut times = Vec::new();
        for _ in 0..repeats {
            let began = Instant::now();
            work().await;
            times.push(began.elapsed());
        }
        times.sort();
        self.record(name, times[repeats / 2].as_secs_f64() * 1e3, "ms");
    }

    /// Bob's, outside alice's orders. Each moves every price. `send` says whether it was taken.
    async fn mass_quotes(&mut self, mut send: impl AsyncFnMut(Ladder) -> bool) {
        for slots in [1, MAX_SLOTS] {
            let mut round = 0;
            let quote = async || {
                round += 1;
                let away = (0..slots as u32).map(|slot| 600 + slot + round % 2 * 100);
                let bids = away.clone().map(|away| (Price(MARK - away), Size(1))).collect();
                let asks = away.map(|away| (Price(MARK + away), Size(1))).collect();
                assert!(
                    send(Ladder { account: BOB, market: MarketId(0), bids, asks, cancels_only: false }).await
                );
            };
            self.latency(&format!("a mass quote of {} orders", 2 * slots), 200, quote).await;
        }
    }

    async fn rate(&mut self, venue: &Venue, batch: usize, work: impl Future) {
        let (used_s, began) = (gateways_cpu_s(venue), Instant::now());
        work.await;
        let per_s = CANCELS as f64 / began.elapsed().as_secs_f64();
        self.record(&format!("a million cancels, {batch} to a message"), per_s, "/s");
        if batch == 1 {
            self.record(CPU_ROW, (gateways_cpu_s(venue) - used_s) * 1e6 / CANCELS as f64, "µs");
        }
    }
}

fn http_connections(batch: usize) -> usize {
    (WINDOW / batch).min(256)
}

fn gateways_cpu_s(venue: &Venue) -> f64 {
    let is_gateway = |words: Vec<String>| {
        words.iter().any(|word| word.starts_with("gateway")) && words.iter().any(|word| venue.path() == word)
    };
    let gateways = all_processes().unwrap().flatten().filter(|it| it.cmdline().is_ok_and(is_gateway));
    let ticks: u64 = gateways.flat_map(|it| it.stat()).map(|stat| stat.utime + stat.stime).sum();
    ticks as f64 / procfs::ticks_per_second() as f64
}

#[tokio::main]
async fn main() {
    let venue = Venue::start_with(tidewater_cluster::Options { frugal: false, ..Default::default() }).await;
    let alice = venue.login("alice", 0).await;
    let listings = (1..150).map(|number| Operation::ListMarket(Venue::market(&format!("M{number}-PERP"))));
    venue.operator.execute_all(listings.map(|listing| Action::Operate(Box::new(listing)))).await;
    let quotes = (0..RESTING).map(|number| match (number % 2, 1 + number / 2 % 500) {
        (0, away) => order(ALICE, Side::Buy, MARK - away, TimeInForce::PostOnly),
        (_, away) => order(ALICE, Side::Sell, MARK + away, TimeInForce::PostOnly),
    });
    let heights: Vec<u64> =
        alice.execute_all(quotes).await.into_iter().map(|fate| fate.unwrap().height.0).collect();
    let blocks = (*heights.iter().min().unwrap(), *heights.iter().max().unwrap());

    let mut table = Table::default();
    let named: Vec<String> = std::env::args().skip(1).filter(|it| !it.starts_with('-')).collect();
    for column in COLUMNS.into_iter().filter(|it| named.is_empty() || named.contains(&it.to_lowercase())) {
        table.columns.push(column);
        match column {
            "Rust" => rust(&mut table, &venue, &alice, blocks).await,
            "WebSocket" => websocket(&mut table, &venue, alice.id().0, blocks).await,
            "HTTP" => http(&mut table, &venue, alice.id().0).await,
            "Python" => program(&mut table, &venue, blocks, "sdk/python", PYTHON).await,
            "TypeScript" => program(&mut table, &venue, blocks, "sdk/typescript", TYPESCRIPT).await,
            _ => hyperliquid::measure(&mut table, &venue, &alice).await,
        }
    }
    println!("| | {} |\n|---|{}", table.columns.join(" | "), "---|".repeat(table.columns.len()));
    for (name, figures) in table.rows {
        println!("| {name} | {} |", figures[..table.columns.len()].join(" | "));
    }
}

fn quote_in_json(ladder: Ladder) -> Value {
    let side = |quotes: Vec<(Price, Size)>| {
        Vec::from_iter(
            quotes.iter().map(|(price, _)| json!({ "price": price.0.to_string(), "size": "0.001" })),
        )
    };
    let ladder = json!({ "account": BOB.0, "market": "BTC-PERP", "bids": side(ladder.bids), "asks": side(ladder.asks) });
    json!({ "type": "quote", "ladder": ladder })
}

async fn rust(table: &mut Table, venue: &Venue, alice: &Sender, (first, last): (u64, u64)) {
    let name = |_| OrderRef { sender: alice.id(), key: fresh_key() };
    let cancel = |batch| match batch {
        1 => Action::Cancel { order: fresh_key() },
        _ => Action::CancelMany { orders: (0..batch).map(name).collect() },
    };
    table.latency("one cancel", 200, async || _ = alice.execute(cancel(1)).await.unwrap()).await;
    let bob = venue.login("bob", 0).await;
    let quote = async |ladder| {
        matches!(bob.execute(Action::Quote(Box::new(ladder))).await.unwrap().effect, Effect::Quoted { .. })
    };
    table.mass_quotes(quote).await;
    for batch in BATCHES {
        let all = alice.execute_all((0..CANCELS / batch).map(|_| cancel(batch)));
        table.rate(venue, batch, async { assert!(all.await.iter().all(Result::is_ok)) }).await;
    }
    table.latency("book, 1 level", 500, async || _ = alice.book(MarketId(0), 1).await.unwrap()).await;
    table.latency("book, 1,000 levels", 100, async || _ = alice.book(MarketId(0), 500).await.unwrap()).await;
    table.latency("150 markets", 100, async || _ = alice.markets().await.unwrap()).await;
    table.latency("20,000 open orders", 5, async || _ = alice.open_orders(ALICE).await.unwrap()).await;
    let replay = async || {
        let mut stream = alice.subscribe(Topic::Account(ALICE), Some(Height(first))).await.unwrap();
        while stream.next().await.unwrap().0.0 < last {}
    };
    table.latency("feed of 20,000 orders", 5, replay).await;
}

/// The fields of a cancel that HTTP and WebSocket share.
fn cancel_fields(sender: u32, batch: usize) -> String {
    let name = |_| format!(r#"{{"sender":{sender},"key":"{}"}}"#, fresh_key());
    let action = match batch {
        1 => format!(r#""cancel","order":"{}""#, fresh_key()),
        _ => format!(r#""cancel_many","orders":[{}]"#, Vec::from_iter((0..batch).map(name)).join(",")),
    };
    format!(r#""key":"{}","action":{{"type":{action}}}"#, fresh_key())
}

async fn next_reply(socket: &mut WebSocket) -> Reply {
    serde_json::from_slice(&socket.stream.next().await.unwrap().unwrap().into_data()).unwrap()
}

async fn cancel_over(socket: &mut WebSocket, sender: u32, count: usize, batch: usize) {
    let (mut sent, mut answered, window) = (0, 0, WINDOW / batch);
    while answered < count {
        if sent - answered <= window * 7 / 8 && sent < count {
            while sent < count.min(answered + window) {
                let text = format!(
                    r#"{{"type":"submit","id":{sent},"sender":{},{}}}"#,
                    socket.sender,
                    cancel_fields(sender, batch)
                );
                socket.stream.feed(text.into()).await.unwrap();
                sent += 1;
            }
            socket.stream.flush().await.unwrap();
        }
        match next_reply(socket).await {
            Reply::Copy { verdict: Verdict::Outcome { .. }, .. } => answered += 1,
            Reply::Copy { verdict: Verdict::Ack, .. } => {}
            other => panic!("{other:?}"),
        }
    }
}

async fn websocket(table: &mut Table, venue: &Venue, sender: u32, (first, last): (u64, u64)) {
    let socket = &mut WebSocket::login(venue, "alice").await;
    table.latency("one cancel", 200, async || cancel_over(socket, sender, 1, 1).await).await;
    let bob = &mut WebSocket::login(venue, "bob").await;
    let quote = async |ladder| {
        let action = quote_in_json(ladder);
        let submit = json!({ "type": "submit", "id": 1, "sender": bob.sender, "key": fresh_key().to_string(), "action": action });
        bob.call(submit).await.to_string().contains(QUOTED)
    };
    table.mass_quotes(quote).await;
    for batch in BATCHES {
        table.rate(venue, batch, cancel_over(socket, sender, CANCELS / batch, batch)).await;
    }
    let mut ask = async |query: Value| {
        socket.send(json!({ "type": "query", "id": 1, "sender": socket.sender, "query": query })).await;
        match next_reply(socket).await {
            Reply::Answer { answer, .. } if !matches!(answer, Answer::Error { .. }) => answer,
            other => panic!("{other:?}"),
        }
    };
    let book = |depth: u16| json!({ "type": "book", "market": "BTC-PERP", "depth": depth });
    table.latency("book, 1 level", 500, async || _ = ask(book(1)).await).await;
    table.latency("book, 1,000 levels", 100, async || _ = ask(book(500)).await).await;
    table.latency("150 markets", 100, async || _ = ask(json!({ "type": "markets" })).await).await;
    let pages = async || {
        let mut after = None;
        while let Answer::OpenOrders { orders, more: true } =
            ask(json!({ "type": "open_orders", "account": 0, "after": after })).await
        {
            after = orders.last().map(|open| open.order);
        }
    };
    table.latency("20,000 open orders", 5, pages).await;
    let mut id = 0;
    let replay = async || {
        id += 1;
        let topic = json!({ "type": "account", "account": 0 });
        socket.send(json!({ "type": "subscribe", "id": id, "sender": socket.sender, "topic": topic, "from": first })).await;
        while !matches!(next_reply(socket).await, Reply::Feed { id: of, height, .. } if of == id && height >= last)
        {
        }
        socket.send(json!({ "type": "unsubscribe", "id": id })).await;
    };
    table.latency("feed of 20,000 orders", 5, replay).await;
}

async fn http(table: &mut Table, venue: &Venue, sender: u32) {
    let cancel = async move |http: &mut Http, count: usize, batch: usize| {
        for _ in 0..count {
            assert_eq!(
                http.send("POST", "/v1/actions", format!("{{{}}}", cancel_fields(sender, batch)))
                    .await
                    .status(),
                200
            );
        }
    };
    let http = &mut Http::login(venue, "alice").await;
    table.latency("one cancel", 200, async || cancel(http, 1, 1).await).await;
    let bob = &mut Http::login(venue, "bob").await;
    let quote = async |ladder| {
        let submit = json!({ "key": fresh_key().to_string(), "action": quote_in_json(ladder) });
        bob.post("/v1/actions", submit).await.1.to_string().contains(QUOTED)
    };
    table.mass_quotes(quote).await;
    for batch in BATCHES {
        let connections = join_all((0..http_connections(batch)).map(|_| Http::login(venue, "alice"))).await;
        let share = CANCELS.div_ceil(batch * connections.len());
        let all = connections
            .into_iter()
            .map(|mut http| tokio::spawn(async move { cancel(&mut http, share, batch).await }));
        table.rate(venue, batch, async { join_all(all).await.into_iter().for_each(Result::unwrap) }).await;
    }
    // The first connection may have been closed as idle meanwhile.
    let http = &mut Http::login(venue, "alice").await;
    let mut get = async |path: &str| -> Answer {
        serde_json::from_slice(http.send("GET", path, String::new()).await.body()).unwrap()
    };
    table.latency("book, 1 level", 500, async || _ = get("/v1/markets/BTC-PERP/book?depth=1").await).await;
    table
        .latency("book, 1,000 levels", 100, async || _ = get("/v1/markets/BTC-PERP/book?depth=500").await)
        .await;
    table.latency("150 markets", 100, async || _ = get("/v1/markets").await).await;
    let pages = async || {
        let mut after = String::new();
        while let Answer::OpenOrders { orders, more: true } =
            get(&format!("/v1/accounts/0/orders{after}")).await
        {
            let last = orders.last().unwrap().order;
            after = format!("?after_sender={}&after_key={}", last.sender, last.key.0);
        }
    };
    table.latency("20,000 open orders", 5, pages).await;
}

/// An SDK's own program, which prints its rows.
async fn program(table: &mut Table, venue: &Venue, (first, last): (u64, u64), folder: &str, words: &[&str]) {
    let mut command = tokio::process::Command::new("env");
    command.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(folder)).env("PYTHONPATH", "src");
    command.args(words).arg(venue.path()).args([first, last].map(|height| height.to_string()));
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    for line in String::from_utf8(output.stdout).unwrap().lines() {
        let [name, value, unit] = line.split('\t').collect::<Vec<_>>()[..] else { panic!("{line}") };
        table.record(name, value.parse().unwrap(), unit);
    }
}
