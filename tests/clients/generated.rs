//! Clients that other people's tools generate from the served OpenAPI description.

use std::path::Path;

use tokio::process::Command;

use crate::python::{installed, succeeds};
use crate::support::{BOB, Venue, catch_up};

#[tokio::test(flavor = "multi_thread")]
async fn generated_python_and_typescript_clients_trade_with_each_other() {
    let mut check = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/generated/check.sh"));
    check.arg(installed("generators"));
    let venue = Venue::start().await;
    succeeds(check.arg(venue.cluster.file().gateways[0].http.to_string()).arg(venue.path())).await;
    let bob = venue.login("bob", 0).await;
    catch_up(&bob).await;
    assert_eq!(bob.account(BOB).await.unwrap().positions[0].size, 3);
}

#[tokio::test]
async fn the_audits_keys_rise_while_its_clock_stands_or_falls() {
    let script = "import time; from audit.client.keys import new_key
time.time = iter([100, 100, 99, 101]).__next__
keys = [new_key() for _ in range(4)]
assert keys == sorted(set(keys))";
    let mut python = Command::new(installed("audit").join("bin/python"));
    succeeds(python.args(["-B", "-c", script]).current_dir(env!("CARGO_MANIFEST_DIR"))).await;
}
