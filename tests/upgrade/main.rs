//! Today's binary is started on folders that earlier releases wrote, and must keep every word that they gave.
//! The tests in this file are of release 0.1.0's.

#[path = "../calm/mod.rs"]
mod calm;
#[path = "../../crates/upgrade/upgrade/tests/folders/mod.rs"]
mod folders;
mod given;
mod interrupted;
#[path = "../last_release/mod.rs"]
mod last_release;
mod power_cut;
mod recall;
mod restored;
#[path = "../room/mod.rs"]
mod room;
mod rules_2;
mod rules_3;
mod rules_4;
mod rules_6;
mod stored;
mod venue;
#[path = "../weed/mod.rs"]
mod weed;

use std::fs;
use std::path::Path;
use std::process::Command;

use tidewater_types::block::Record;
use tidewater_types::query::QueryError;
use tidewater_types::risk::Control;
use tidewater_types::{
    AccountId, Action, Effect, Fate, Height, MarketId, Order, Price, Rejection, SenderId, Side, Size,
    TimeInForce,
};

use crate::given::Given;
use crate::venue::Venue;

const ALICE: SenderId = SenderId(2);
const BOB: SenderId = SenderId(3);
const AGENT: SenderId = SenderId(5);

macro_rules! folder {
    ($name:literal) => {
        crate::folders::unpack(include_bytes!(concat!("../../crates/upgrade/upgrade/tests/folders/", $name)))
    };
}
use folder;

/// Every block from the first is run again, under the rules that made it, and so is every anchor.
fn verify_from_genesis(folder: &Path, node: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    let output =
        command.args(["verify", "--from", "1"]).arg(folder.join("data").join(node)).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && said.contains("blocks 1 to"), "{node}: {said}");
    assert!(!said.contains("could not be run again") && !said.contains("\n0 anchors"), "{node}: {said}");
}

fn succeed(folder: &Path, words: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    let output =
        command.current_dir(folder).env("TIDEWATER_DIR", ".").args(words.split(' ')).output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{words}: {said}{}", String::from_utf8_lossy(&output.stderr));
    said
}

/// Removes the files and folders in `data/` whose folder and name begin so.
fn remove(folder: &Path, nodes: &[&str], name: &str) {
    let starts = |path: &Path, start: &str| path.file_name().unwrap().to_str().unwrap().starts_with(start);
    let entries = |path: &Path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let of_nodes = entries(&folder.join("data")).filter(|path| nodes.iter().any(|node| starts(path, node)));
    let files: Vec<_> = of_nodes.flat_map(|node| entries(&node)).filter(|path| starts(path, name)).collect();
    assert!(!files.is_empty());
    files.into_iter().for_each(|file| fs::remove_file(&file).or_else(|_| fs::remove_dir_all(&file)).unwrap());
}

fn verify(folder: &Path, node: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    let output = command.arg("verify").arg(folder.join("data").join(node)).output().unwrap();
    assert!(output.status.success(), "{node}: {output:?}");
}

/// Bob sells into the two orders that alice and her agent left at one price. They fill in their old order.
async fn trade_on(venue: &Venue) {
    let (account, market, price, size) = (AccountId(1), MarketId(0), Price(49_999), Size(20));
    let (side, time_in_force, self_trade) = (Side::Sell, TimeInForce::ImmediateOrCancel, Default::default());
    let sell = Action::Place(Order {
        account,
        market,
        side,
        time_in_force,
        reduce_only: false,
        self_trade,
        price,
        size,
    });
    venue.execute(SenderId::ORACLE, Action::Prices(vec![(market, Price(50_000))])).await;
    // This reopening cannot end by itself in time.
    venue.control(Control::Reopen { in_ms: 600_000 }).await;
    assert_eq!(venue.execute(BOB, sell.clone()).await.effect, Effect::Rejected(Rejection::Reopening));
    venue.control(Control::Reopen { in_ms: 0 }).await;
    let outcome = venue.execute(BOB, sell).await;
    assert_eq!(outcome.effect, Effect::Placed { market, filled: size, resting: Size(0) });
    let block = venue.block(outcome.height).await;
    let makers = block.records().filter_map(|record| match record.unwrap() {
        Record::Fill(fill) => Some((fill.maker.order?.sender, fill.size.0)),
        _ => None,
    });
    assert_eq!(makers.collect::<Vec<_>>(), [(ALICE, 15), (AGENT, 5)]);
}

/// Replica 5 is wiped, so it runs the old rules from the genesis.
#[tokio::test(flavor = "multi_thread")]
async fn a_young_venue_that_was_stopped_is_started_node_by_node() {
    let folder = folders::unpack(folders::STOPPED);
    remove(folder.path(), &["primary-5", "executor-5", "worker-5"], "");
    let venue = Venue::start_nodes(folder.path()).await;
    Given::read(folder.path()).check(&venue).await;
    trade_on(&venue).await;
    venue.await_agreement().await;

    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    let log = command.args(["operator", "log"]).env("TIDEWATER_DIR", folder.path()).output().unwrap();
    let places = ["list_market", "onboard", "reopen"].map(|it| String::from_utf8_lossy(&log.stdout).find(it));
    assert!(places[..2].iter().all(|released| released.is_some() && *released < places[2]), "{log:?}");
}

/// Replica 6 is further behind than the logs reach, and replica 5 is wiped.
#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_was_killed_under_load() {
    let folder = folders::unpack(folders::KILLED);
    let given = Given::read(folder.path());
    assert!(given.has_outcome_beyond_its_headers());
    remove(folder.path(), &["primary-5", "executor-5", "worker-5"], "");
    let venue = Venue::start(folder.path()).await;
    given.check(&venue).await;

    // Killed again, some nodes have no snapshot of the new rules yet.
    drop(venue);
    let venue = Venue::start(folder.path()).await;
    given.check(&venue).await;
    trade_on(&venue).await;
    venue.await_agreement().await;
    let nodes = ["executor-0", "executor-6", "follower-0"];
    venue.await_fetched(&nodes).await;
    drop(venue);
    nodes.into_iter().for_each(|node| verify(folder.path(), node));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_lost_power_and_no_longer_had_its_oldest_blocks() {
    let folder = folders::unpack(folders::KILLED);
    let cancels = power_cut::lose_what_no_worker_had_synced(folder.path());
    assert!(!cancels.is_empty());
    for oldest in ["blocks-00000000000000", "replays-00000000000000", "keys-0000000000000000"] {
        remove(folder.path(), &["executor", "follower"], oldest);
    }
    let venue = Venue::start(folder.path()).await;
    for cancel in cancels {
        let fate = venue.fate(&cancel).await;
        assert!(matches!(fate, Fate::Ran { .. }), "{cancel:?} was committed, and is now {fate:?}");
    }
    let gone = venue.sender(SenderId::OPERATOR).block(Height(20)).await;
    assert!(matches!(gone, Err(tidewater_client::Error::Query(QueryError::TooOld))), "{gone:?}");
    Given::read(folder.path()).check_blocks(&venue, Height(200)).await;
    trade_on(&venue).await;
    venue.await_agreement().await;
    venue.await_fetched(&["executor-0"]).await;
    drop(venue);
    verify(folder.path(), "executor-0");
}
