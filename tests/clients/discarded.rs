//! Reads of blocks that were discarded, after every replica has had a new disk.

use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_client::Error;
use tidewater_cluster::status::{fetch, metric};
use tidewater_cluster::{Disk, Options, Target};
use tidewater_types::query::QueryError;
use tidewater_types::query::past::{Cursor, Lines, Span};
use tidewater_types::retention::Retention;
use tidewater_types::{Action, Fate, Height, Key, MarketId, Money, NodeId, ReplicaId, Side, TimeInForce};

use crate::cli::run;
use crate::support::{ALICE, BOB, Http, MARK, Venue, link, order};
use crate::{assert_says, eventually};

const RESTS: TimeInForce = TimeInForce::GoodTillCancelled;

/// Whether that metric of every replica's executor is above `floor`.
pub fn all_exceed(venue: &Venue, name: &str, floor: u64) -> bool {
    let executors: Vec<_> = ReplicaId::all().map(NodeId::Executor).collect();
    let exceeds = |reports: Vec<_>| reports.iter().any(|it| metric(it, name) > Some(floor as f64));
    fetch(venue.cluster.file(), &executors, Duration::from_secs(5))
        .into_iter()
        .all(|it| it.is_ok_and(exceeds))
}

/// Waits for what takes hundreds of blocks. It allows the 1,200 of an idle venue's two minutes, however slowly they come.
pub async fn await_oldest_block_above(venue: &Venue, floor: u64) {
    let height = async || venue.operator.header(None).await.unwrap().height.0;
    let (first, has_let_go) = (height().await, || all_exceed(venue, "archive_oldest_block", floor));
    for next in (first..=first + 1_200).step_by(20) {
        eventually("more blocks", async || has_let_go() || height().await >= next).await;
        if has_let_go() {
            return;
        }
    }
    panic!("a replica still has block {floor}");
}

/// What `status` prints, if it succeeds.
fn status(venue: &Venue) -> Option<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    let output = command.arg("status").env("TIDEWATER_DIR", venue.path()).output().unwrap();
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
}

pub async fn give_a_new_disk(venue: &Venue, replica: ReplicaId) {
    venue.cluster.kill(Target::Replica(replica)).unwrap();
    venue.cluster.restart(Target::Replica(replica), Disk::Empty).unwrap();
    eventually("a healthy venue", async || status(venue).is_some()).await;
}

/// Returns the key of Alice's order, and the height of her withdrawal.
pub async fn trade_and_withdraw(venue: &Venue) -> (Key, Height) {
    let (alice, bob) = (venue.login("alice", 0).await, venue.login("bob", 0).await);
    alice.execute(order(ALICE, Side::Buy, MARK, RESTS)).await.unwrap();
    bob.execute(order(BOB, Side::Sell, MARK, RESTS)).await.unwrap();
    let withdrawn = alice.execute(Action::Withdraw { account: ALICE, amount: Money(1) }).await.unwrap();
    (alice.order_history(ALICE, Span::default()).await.unwrap().rows[0].item.name.key, withdrawn.height)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_read_of_discarded_blocks_passes_for_whole() {
    let history = Retention { snapshot_every_ms: 1_000, discard_beyond_mb: Some(1), ..Retention::default() };
    let venue = Venue::start_with(Options { history: Some(history), ..Options::default() }).await;
    let (path, wallet) = link(&venue.login("alice", 0).await).await;
    let (key, withdrawn) = trade_and_withdraw(&venue).await;

    // A new disk fetches up to the limit, so the trade must lie well beyond that.
    await_oldest_block_above(&venue, withdrawn.0 + 300).await;
    for replica in ReplicaId::all() {
        give_a_new_disk(&venue, replica).await;
        if replica.0 == 5 {
            let warning = "Only executor-6 still list them all";
            eventually(warning, async || status(&venue).is_some_and(|said| said.contains(warning))).await;
        }
    }
    eventually("every index", async || all_exceed(&venue, "index_whole_from_block", withdrawn.0)).await;
    for warning in ["The past is incomplete", "No node lists them all."] {
        eventually(warning, async || status(&venue).is_some_and(|said| said.contains(warning))).await;
    }

    // The newest rows must not make a page look whole.
    let (alice, bob) = (venue.login("alice", 0).await, venue.login("bob", 0).await);
    eventually("the end of the reopening", async || {
        alice.execute(order(ALICE, Side::Buy, MARK, RESTS)).await.unwrap();
        bob.execute(order(BOB, Side::Sell, MARK, RESTS)).await.unwrap();
        alice.fill_history(ALICE, Span::default()).await.is_ok_and(|page| !page.rows.is_empty())
    })
    .await;
    let too_old = Some(Error::Query(QueryError::TooOld));
    for span in [Span::default(), Span { newest_first: true, ..Span::default() }] {
        assert!(alice.fill_history(ALICE, span).await.unwrap().incomplete);
        assert!(alice.order_history(ALICE, span).await.unwrap().incomplete);
        assert!(alice.trades(MarketId(0), span).await.unwrap().incomplete);
        assert!(venue.operator.withdrawals(None, span).await.unwrap().incomplete);
        let lost = Cursor { height: withdrawn, place: 0 };
        assert!(venue.operator.withdrawals(Some(lost.into()), span).await.unwrap().incomplete);
        for lines in [Lines::All, Lines::Funding, Lines::Transfers] {
            assert!(alice.ledger(ALICE, lines, span).await.unwrap().incomplete);
        }
    }
    assert_eq!(alice.fills(ALICE, Height(1)).await.err(), too_old);
    assert_eq!(alice.candles(MarketId(0), 1, 100).await.err(), too_old);
    assert_eq!(alice.days(None).await.err(), too_old);
    assert_eq!(alice.certificate(key).await.err(), too_old);
    assert_eq!(alice.fate(key).await, Ok(Fate::TooOld));

    let mut http = Http::login(&venue, "alice").await;
    let pages =
        ["fills", "orders", "ledger", "funding", "transfers"].map(|it| format!("accounts/0/history/{it}"));
    for page in pages.iter().map(String::as_str).chain(["markets/BTC-PERP/trades"]) {
        assert_says(http.get(&format!("/v1/{page}")).await.1, r#""incomplete":true"#);
    }
    for read in ["accounts/0/fills?from=1", "markets/BTC-PERP/candles", "days"] {
        assert_eq!(http.get(&format!("/v1/{read}")).await.0, 410, "{read}");
    }
    assert_says(http.get(&format!("/v1/keys/{key}")).await.1, "too_old");

    let (info, user) = (format!("{path}/info"), wallet.address().to_string());
    let candles = json!({ "coin": "BTC", "interval": "1m", "startTime": 0 });
    for question in [
        json!({ "type": "userFills", "user": user }),
        json!({ "type": "userFillsByTime", "user": user, "startTime": 0 }),
        json!({ "type": "historicalOrders", "user": user }),
        json!({ "type": "recentTrades", "coin": "BTC" }),
        json!({ "type": "candleSnapshot", "req": candles }),
    ] {
        let (code, answer) = http.post(&info, &question).await;
        assert_eq!(code, 410, "{question}: {answer}");
    }
    let contexts = http.post(&info, json!({ "type": "metaAndAssetCtxs" })).await.1;
    assert_eq!(contexts[1][0].get("dayNtlVlm"), Some(&Value::Null));

    for what in ["fills", "orders", "ledger", "funding", "transfers", "payouts"] {
        assert_says(run(venue.path(), &format!("history {what}"), 0), "incomplete");
    }
    assert_says(run(venue.path(), "trades BTC-PERP", 0), "incomplete");
    assert_says(run(venue.path(), &format!("fate {key}"), 0), "older than the history");
    for line in ["fills", "candles BTC-PERP", "volume"] {
        assert_says(run(venue.path(), line, 2), "older than the history");
    }
}
