//! The operator's page in a real browser. `TIDEWATER_SCREENSHOTS` names a folder for a picture of each state.

mod browser;

use std::process::Command;
use std::time::Duration;

use tidewater_cluster::{Disk, Harm, Target};
use tidewater_types::action::Operation;
use tidewater_types::{GatewayId, NodeId, ReplicaId, Shard, Side, TimeInForce};

use self::browser::{Browser, Server};
use crate::assert_says;
use crate::cli::{key_of, run};
use crate::support::{ALICE, MARK, Venue, order};

#[tokio::test(flavor = "multi_thread")]
async fn the_page_says_whether_orders_can_run_and_how_old_it_is() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    // No oracle prices this one.
    venue.operate(Operation::ListMarket(Venue::market("ETH-PERP"))).await;
    let placed = ok("place buy 0.3 BTC-PERP 49990");
    ok("place sell 0.1 BTC-PERP 49990 --as bob --account 1");
    venue.restart_for_faults();

    let serve = || {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        Server::start(command.arg("dashboard").env("TIDEWATER_DIR", venue.path()), "is at ")
    };
    let (server, browser) = (serve(), Browser::start());
    browser.open(&server.said);
    browser.await_text("#verdict.good", "Orders can run");
    browser.await_text("#totals", "leads · 7 of 7 hashes agree");
    browser.await_text("#book", "0.2\t49990");
    browser.await_text("#trades", "sells\t49990\t0.1");
    browser.await_text("#finances", "fees\t2.50\nopen interest\t5,000.00");
    let key = key_of(&placed);
    browser.run(&format!(
        "const it = document.forms[0]; it.sender.value = 2; it.key.value = '{key}'; it.requestSubmit()"
    ));
    browser.await_text("#certificate", "of sender 2 reached gateway 0");
    browser.run("const it = document.forms[0]; it.key.value = 'mistyped'; it.requestSubmit()");
    browser.await_text("#certificate", "a key is a UUID");
    let narrow = "const it = document.forms[0]; it.style.width = '240px'; return it.scrollWidth";
    assert_eq!(browser.run(narrow), 240);
    assert_says(ok("whoami --as reader"), "4294967295");

    ok("operator restrict alice 20");
    let alice = venue.login("alice", 0).await;
    let flood = tokio::spawn(async move {
        loop {
            drop(alice.submit(order(ALICE, Side::Buy, MARK - 500, TimeInForce::PostOnly)).await);
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    });
    browser.await_text("#holders tr:first-child", "% throttled");
    browser.screenshot("throttled");
    flood.abort();

    // The choice takes effect while the server is frozen, so the old book can't be replaced by the right one.
    server.pause();
    browser.run("const it = document.querySelector('#symbol'); it.value = 'ETH-PERP'; it.dispatchEvent(new Event('change'))");
    browser.await_text("#verdict.bad", "Unknown whether orders can run");
    browser.await_text("section[data-age*='s old'] #replicas", "leader");
    assert_eq!(browser.text("#book") + &browser.text("#trades"), "");
    browser.screenshot("frozen");
    let address = server.said.clone();
    drop(server);
    let server = serve();
    assert_eq!(server.said, address);
    browser.await_text("#traded", "ETH-PERP");

    ok("operator halt BTC-PERP");
    browser.await_text("#closed", "Halted: BTC-PERP. Stale price: ETH-PERP");
    let stale = "Orders cannot run: the oracle's prices are stale";
    browser.await_text("#verdict.bad", stale);
    let status = Command::new(env!("CARGO_BIN_EXE_tidewater"))
        .arg("status")
        .env("TIDEWATER_DIR", venue.path())
        .output();
    assert!(status.unwrap().stdout.starts_with(stale.as_bytes()));
    browser.screenshot("stale");

    ok("operator delist ETH-PERP --price 50000");
    browser.await_text("#closed", "Halted: BTC-PERP. Delisted: ETH-PERP");

    let workers = (0..4).map(|replica| Target::Node(NodeId::Worker(ReplicaId(replica), Shard(0))));
    workers.clone().for_each(|worker| venue.cluster.pause(worker).unwrap());
    browser.await_text("#verdict.bad", "there is no quorum in shard 0");
    workers.for_each(|worker| venue.cluster.resume(worker).unwrap());
    browser.await_text("#verdict.bad", "every market is halted");

    for gateway in (0..7).map(GatewayId) {
        venue.cluster.pause(Target::Node(NodeId::Gateway(gateway))).unwrap();
    }
    browser.await_text("#verdict.bad", "no gateway for traders is ready");
    for replica in (0..4).map(ReplicaId) {
        venue.cluster.kill(Target::Node(NodeId::Primary(replica))).unwrap();
    }
    browser.await_text("#verdict.bad", "there is no quorum");
    browser.await_text("#totals", "3 of 3 hashes agree · down: 0, 1, 2, 3");
    browser.screenshot("no-quorum");

    // A replica that cannot catch up has no hash, which is not one that disagrees.
    venue.cluster.restart(Target::Node(NodeId::Primary(ReplicaId(0))), Disk::Kept).unwrap();
    let totals = browser.await_text("#totals", "down: 1, 2, 3");
    assert!(["3 of 3 hashes", "4 of 4 hashes"].iter().any(|it| totals.contains(it)), "{totals}");

    venue.cluster.file().processes().for_each(|node| venue.cluster.kill(Target::Node(node)).unwrap());
    browser.await_text("#verdict.bad", "no node answers");
    browser.await_text("#classes", "cancel\t–\t–\t–");
    assert_says(browser.text("#replicas tr"), "down\t–\t–");
    assert!(!browser.text("#replicas").contains("MB"));
    let totals = browser.text("#totals");
    assert!(!totals.contains("hashes") && !totals.contains("connections"), "{totals}");
    browser.screenshot("no-answer");
    assert_says(run(venue.path(), "status", 1), "The load is unknown");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_page_lists_old_trades_and_follows_its_cluster_file() {
    let venue = Venue::start().await;
    let ok = |line: &str| run(venue.path(), line, 0);
    ok("place buy 0.3 BTC-PERP 49990");
    ok("place sell 0.1 BTC-PERP 49990 --as bob --account 1");
    ok("operator delist BTC-PERP --price 50001");

    // The page's own copy of the cluster file lacks a gateway at first.
    let (own, whole) = (tempfile::tempdir().unwrap(), venue.cluster.file());
    for name in ["ca.pem", "secrets"] {
        std::os::unix::fs::symlink(venue.path().join(name), own.path().join(name)).unwrap();
    }
    let (folder, mut short) = (tidewater_config::Folder::new(own.path()), whole.clone());
    short.gateways.pop();
    short.save(&folder).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    let server = Server::start(command.arg("dashboard").env("TIDEWATER_DIR", own.path()), "is at ");
    let browser = Browser::start();
    browser.open(&server.said);
    browser.await_text("#trades", "sells\t49990\t0.1");
    browser.await_text("#trades", "(settled)\t50001");
    browser.await_text("body", "have other members");
    whole.save(&folder).unwrap();
    crate::eventually("the new file is read", async || !browser.text("body").contains("have other members"))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_page_shows_every_closed_market_a_slow_disk_and_replicas_that_are_down() {
    let venue = Venue::start().await;
    // No oracle prices these, and the banner names only twelve.
    for number in 1..=13 {
        venue.operate(Operation::ListMarket(Venue::market(&format!("M{number}-PERP")))).await;
    }
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    let server = Server::start(command.arg("dashboard").env("TIDEWATER_DIR", venue.path()), "is at ");
    let browser = Browser::start();
    browser.open(&server.said);
    browser.await_text("#closed", "M12-PERP and 1 more");
    browser.await_text("#symbol", "M13-PERP (stale price)");
    browser.run("const it = document.querySelector('#symbol'); it.value = 'M13-PERP'; it.dispatchEvent(new Event('change'))");
    browser.await_text("#mark .bad", "stale price");

    venue.cluster.harm(Target::Node(NodeId::Primary(ReplicaId(5))), Harm::SlowDisk(100_000)).unwrap();
    browser.await_text("#slow", "primary-5 takes");
    browser.await_text("#verdict.good", "Orders can run");
    browser.screenshot("slow-disk");
    for replica in (4..7).map(ReplicaId) {
        venue.cluster.kill(Target::Replica(replica)).unwrap();
    }
    browser
        .await_text("#verdict.caution", "Only 4 of 7 replicas serve, and losing one more would stop trading");
    browser.screenshot("four-left");
}
