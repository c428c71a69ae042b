//! The TypeScript SDK.

use std::path::Path;
use std::process::Stdio;

use tidewater_cluster::Target;
use tidewater_types::ReplicaId;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::python::{makes_a_market, succeeds};
use crate::support::Venue;

pub fn node() -> Command {
    let sdk = Path::new(env!("CARGO_MANIFEST_DIR")).join("sdk/typescript");
    assert!(sdk.join("dist").exists(), "the TypeScript SDK is not built: run scripts/install-clients");
    let mut node = Command::new("node");
    node.current_dir(sdk).kill_on_drop(true);
    node
}

fn vitest(folder: &str) -> Command {
    let mut node = node();
    node.args(["../node_modules/vitest/vitest.mjs", "run", folder]);
    node
}

#[tokio::test]
async fn the_sdk_passes_its_scripted_tests() {
    succeeds(&mut vitest("test/scripted")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sdk_passes_its_live_tests_and_its_package_works_in_node_and_a_browser() {
    let venue = Venue::start().await;
    succeeds(vitest("test/live").env("TIDEWATER_DIR", venue.path())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn its_market_maker_outlives_dead_gateways() {
    let venue = Venue::start_for_faults().await;
    makes_a_market(&venue, node().args(["--import", "tsx", "examples/market-maker.ts"])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_fate_is_true_and_a_feed_has_no_gap_as_gateways_are_killed_and_frozen() {
    let (venue, mut node) = (Venue::start_for_faults().await, node());
    node.args(["--import", "tsx", "test/live/through-faults.ts"]).arg(venue.path());
    let mut trader = node.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut settled_at = BufReader::new(trader.stdout.take().unwrap()).lines();
    for fault in 0..=4 {
        let address = settled_at.next_line().await.unwrap().expect("it has failed");
        let gateway = venue.cluster.file().gateways.iter().position(|it| it.http.to_string() == address);
        let target = Target::Gateway(ReplicaId(gateway.unwrap() as u8));
        match fault {
            0 | 2 => venue.cluster.kill(target).unwrap(),
            1 | 3 => venue.cluster.pause(target).unwrap(),
            _ => drop(trader.stdin.take()),
        }
    }
    assert!(trader.wait().await.unwrap().success());
}
