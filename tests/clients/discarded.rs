//! Reads of blocks that only the store still holds, after every replica has had a new disk.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_client::Error;
use tidewater_cluster::status::{fetch, metric};
use tidewater_cluster::{Disk, Options, Target};
use tidewater_config::Store;
use tidewater_types::query::QueryError;
use tidewater_types::query::past::{Cursor, Lines, Span};
use tidewater_types::retention::Retention;
use tidewater_types::{Action, Fate, Height, MarketId, Money, NodeId, ReplicaId, Side, TimeInForce};

use crate::cli::run;
use crate::support::{ALICE, BOB, Http, MARK, Venue, link, order};
use crate::weed::{KEY_ID, SECRET, Server, URL};
use crate::{assert_says, eventually};

/// Whether that metric of every replica's executor is above `floor`.
fn all_exceed(venue: &Venue, name: &str, floor: u64) -> bool {
    let executors: Vec<_> = ReplicaId::all().map(NodeId::Executor).collect();
    let exceeds = |reports: Vec<_>| reports.iter().any(|it| metric(it, name) > Some(floor as f64));
    fetch(venue.cluster.file(), &executors, Duration::from_secs(5))
        .into_iter()
        .all(|it| it.is_ok_and(exceeds))
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS's `weed` on the PATH"]
async fn no_read_of_blocks_that_only_the_store_holds_passes_for_whole() {
    let data = tempfile::tempdir().unwrap();
    let server = Server::new(data.path(), 0);
    let _running = std::thread::scope(|scope| scope.spawn(|| server.start()).join().unwrap());
    let with_keys = data.path().join("tidewater");
    let script = format!(
        "#!/bin/sh\nexport AWS_ACCESS_KEY_ID={KEY_ID} AWS_SECRET_ACCESS_KEY={SECRET} AWS_ENDPOINT_URL={} NO_PROXY='*'\n\
         exec '{}' \"$@\"\n",
        server.endpoint(),
        env!("CARGO_BIN_EXE_tidewater")
    );
    fs::write(&with_keys, script).unwrap();
    fs::set_permissions(&with_keys, fs::Permissions::from_mode(0o700)).unwrap();
    let history = Retention { snapshot_every_ms: 1_000, discard_beyond_mb: Some(1), ..Retention::default() };
    let options =
        Options { history: Some(history), executable: Some(with_keys.clone()), ..Options::default() };
    let venue = Venue::start_with(options).await;

    let (alice, bob) = (venue.login("alice", 0).await, venue.login("bob", 0).await);
    let (path, wallet) = link(&alice).await;
    let rests = TimeInForce::GoodTillCancelled;
    alice.execute(order(ALICE, Side::Buy, MARK, rests)).await.unwrap();
    bob.execute(order(BOB, Side::Sell, MARK, rests)).await.unwrap();
    let withdrawn = alice.execute(Action::Withdraw { account: ALICE, amount: Money(1) }).await.unwrap();
    let key = alice.order_history(ALICE, Span::default()).await.unwrap().rows[0].item.name.key;

    let mut file = venue.cluster.file().clone();
    file.store = Some(Store { url: URL.into(), endpoint: server.endpoint(), region: "us-east-1".into() });
    file.save(&file.folder).unwrap();
    venue.cluster.kill(Target::All).unwrap();
    venue.cluster.restart(Target::All, Disk::Kept).unwrap();
    // A new disk fetches up to the limit, so the trade must lie well beyond that.
    let has_discarded = async || all_exceed(&venue, "archive_oldest_block", withdrawn.height.0 + 300);
    eventually("every replica discards", has_discarded).await;
    let status = || {
        let output =
            Command::new(&with_keys).arg("status").env("TIDEWATER_DIR", venue.path()).output().unwrap();
        let said = String::from_utf8(output.stdout).unwrap();
        println!("{}", said.lines().last().unwrap_or_default());
        output.status.success().then_some(said)
    };
    for replica in ReplicaId::all() {
        venue.cluster.kill(Target::Replica(replica)).unwrap();
        venue.cluster.restart(Target::Replica(replica), Disk::Empty).unwrap();
        eventually("a healthy venue", async || status().is_some()).await;
        if replica.0 == 5 {
            let warning = "Only executor-6 still list them all";
            eventually(warning, async || status().is_some_and(|said| said.contains(warning))).await;
        }
    }
    eventually("every index", async || all_exceed(&venue, "index_whole_from_block", withdrawn.height.0))
        .await;
    assert_says(status().unwrap(), "The past is incomplete");
    assert_says(status().unwrap(), &format!("No node lists them all. `tidewater export {URL}`"));

    // The newest rows must not make a page look whole.
    let (alice, bob) = (venue.login("alice", 0).await, venue.login("bob", 0).await);
    eventually("the end of the reopening", async || {
        alice.execute(order(ALICE, Side::Buy, MARK, rests)).await.unwrap();
        bob.execute(order(BOB, Side::Sell, MARK, rests)).await.unwrap();
        alice.fill_history(ALICE, Span::default()).await.is_ok_and(|page| !page.rows.is_empty())
    })
    .await;
    let too_old = Some(Error::Query(QueryError::TooOld));
    for span in [Span::default(), Span { newest_first: true, ..Span::default() }] {
        assert!(alice.fill_history(ALICE, span).await.unwrap().incomplete);
        assert!(alice.order_history(ALICE, span).await.unwrap().incomplete);
        assert!(alice.trades(MarketId(0), span).await.unwrap().incomplete);
        assert!(venue.operator.withdrawals(None, span).await.unwrap().incomplete);
        let lost = Cursor { height: withdrawn.height, place: 0 };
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

    let tables = data.path().join("tables");
    let mut export = Command::new(&with_keys);
    let output =
        export.args(["export", URL, "--to", &withdrawn.height.to_string(), "--out"]).arg(tables).output();
    assert_says(String::from_utf8(output.unwrap().stdout).unwrap(), "2 sides of fills");
}
