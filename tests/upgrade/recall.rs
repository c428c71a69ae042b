//! `operator recall` on a venue of 0.4.0 whose old blocks are gone.

use std::fs;
use std::process::Command;
use std::time::Duration;

use tidewater_cluster::status;
use tidewater_types::{Action, Key, NodeId, ReplicaId};

use crate::rules_4::confirm_the_clock;
use crate::venue::{BINARY, Venue};
use crate::{BOB, folder, succeed};

/// Fills the archives with cancels of orders that were never sent, until none has a block from before this call.
async fn discard_old_blocks(venue: &Venue) {
    let (bob, executors) = (venue.sender(BOB), Vec::from_iter(ReplicaId::all().map(NodeId::Executor)));
    let newest = bob.header(None).await.unwrap().height.0 as f64;
    let has_let_go =
        |it: &tidewater_cluster::Report| status::metric(it, "archive_oldest_block") > Some(newest);
    for _ in 0..500 {
        let reports = status::fetch(&venue.file, &executors, Duration::from_secs(5));
        if reports.into_iter().all(|it| it.is_ok_and(|it| it.iter().any(has_let_go))) {
            return;
        }
        let unknown = |_| Action::Cancel { order: Key::new(bob.client().now(), rand::random()) };
        bob.execute_all((0..1_000).map(unknown)).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    panic!("a replica still has block {newest}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_whose_block_is_gone_becomes_a_stop_when_the_operator_asks_and_not_before() {
    let folder = folder!("rules-4-unnoted.tar.xz");
    let (dir, file) = (folder.path(), folder.path().join("cluster.toml"));
    let history = "snapshot_every_ms = 1000\ndiscard_beyond_mb = 1";
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("snapshot_every_ms = 20000", history))
        .unwrap();
    let venue = Venue::start_nodes(dir).await;
    confirm_the_clock(&venue, dir).await;
    discard_old_blocks(&venue).await;

    let output = Command::new(BINARY).arg("finalize").env("TIDEWATER_DIR", dir).output().unwrap();
    let (said, remarked) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success() && said.contains("0 resting stops"), "{said}{remarked}");
    assert!(remarked.contains("they may be stops: now run `tidewater operator recall`"), "{remarked}");

    // One is a stop and one a plain reduce-only order, which nothing tells apart any more.
    assert!(remarked.contains("The blocks of 2 resting reduce-only orders"), "{remarked}");
    let said = succeed(dir, "operator recall");
    assert!(said.contains("2 resting stops"), "{said}");
}
