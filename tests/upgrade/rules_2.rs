//! Folders that release 0.2.0 wrote, under rules 2.

use std::process::Command;

use tidewater_types::query::QueryError;
use tidewater_types::{Effect, Epoch, Fate, Height, Rejection, SenderId};

use crate::given::Given;
use crate::venue::{Venue, eventually};
use crate::{folder, remove, succeed, trade_on, verify_from_genesis};

/// Replica 5 is wiped, so it runs rules 2 from the genesis.
#[tokio::test(flavor = "multi_thread")]
async fn a_young_venue_that_was_stopped_is_started_node_by_node() {
    let folder = folder!("rules-2-stopped.tar.xz");
    for node in ["primary-5", "executor-5", "worker-5-0", "worker-5-1"] {
        std::fs::remove_dir_all(folder.path().join("data").join(node)).unwrap();
    }
    let venue = Venue::start_nodes(folder.path()).await;
    Given::read(folder.path()).check(&venue).await;
    trade_on(&venue).await;
    venue.await_agreement().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_was_killed_under_load() {
    let folder = folder!("rules-2-killed.tar.xz");
    let given = Given::read(folder.path());
    assert!(given.has_outcome_beyond_its_headers());
    let venue = Venue::start(folder.path()).await;
    given.check(&venue).await;

    // Killed again, some nodes have no snapshot of the new rules yet.
    drop(venue);
    let venue = Venue::start(folder.path()).await;
    given.check(&venue).await;
    trade_on(&venue).await;
    venue.await_agreement().await;
    venue.await_archived(&["executor-0", "follower-0"]).await;
    drop(venue);
    ["executor-0", "follower-0"].into_iter().for_each(|node| verify_from_genesis(folder.path(), node));
}

/// Three replicas start from the snapshot that holds takes without their keys, and four run into it again.
#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_a_waiting_take_had_crashed_for_good() {
    let folder = folder!("rules-2-crashed.tar.xz");
    remove(folder.path(), &["executor-1", "executor-2", "executor-4", "executor-6"], "snapshot-0001");
    let venue = Venue::start(folder.path()).await;
    let mut late = 0;
    for (entry, given) in Given::verdicts(folder.path()) {
        let fate = venue.fate(&entry).await;
        let Fate::Ran { outcome, .. } = fate else { panic!("{entry:?} is now {fate:?}") };
        assert_eq!(outcome, given.unwrap_or(outcome), "{entry:?}");
        late += usize::from(outcome.effect == Effect::Rejected(Rejection::Late));
    }
    assert!(late > 0, "no take had been left waiting");
    venue.await_agreement().await;
    venue.await_archived(&["executor-0", "executor-1"]).await;
    // The operator had acted in the block that was open when epoch 1 began.
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    command.args(["operator", "log", "--dir"]).arg(folder.path());
    let output = eventually("the log", async || command.output().ok().filter(|it| it.status.success())).await;
    let log = String::from_utf8(output.stdout).unwrap();
    assert_eq!(log.matches("block 1000000000185 ").count(), 1, "{log}");
    drop(venue);
    ["executor-0", "executor-1"].into_iter().for_each(|node| verify_from_genesis(folder.path(), node));
}

/// The venue is killed in between, and the second time its new indexes are gone too.
#[tokio::test(flavor = "multi_thread")]
async fn fills_of_discarded_blocks_are_still_listed() {
    let folder = folder!("rules-2-discarded.tar.xz");
    let answers = Given::answers(folder.path());
    assert_eq!(answers.len(), 5);
    for round in 0..3 {
        let venue = Venue::start(folder.path()).await;
        let operator = venue.sender(SenderId::OPERATOR);
        for (query, given) in &answers {
            let answer = eventually("a page", async || match operator.query(query.clone()).await {
                Err(tidewater_client::Error::Query(QueryError::Unavailable | QueryError::Busy)) => None,
                answer => Some(answer),
            });
            assert_eq!(answer.await.ok().as_ref(), Some(given), "{query:?}");
        }
        let first = operator.block(Height(1)).await;
        assert!(matches!(first, Err(tidewater_client::Error::Query(QueryError::TooOld))), "{first:?}");
        drop(venue);
        for node in std::fs::read_dir(folder.path().join("data")).unwrap().filter(|_| round == 1) {
            let index = node.unwrap().path().join("index/past-4");
            assert!(!index.exists() || std::fs::remove_dir_all(index).is_ok());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_whose_bill_no_node_stored_waits_for_a_restore_which_keeps_every_outcome() {
    let folder = folder!("rules-2-narrowed.tar.xz");
    Venue::await_cause(folder.path(), "no replica stored what block").await;
    succeed(folder.path(), "backup backup --node primary-0");
    succeed(folder.path(), "restore backup");

    let venue = Venue::start(folder.path()).await;
    let verdicts = Given::verdicts(folder.path());
    assert!(verdicts.len() > 800);
    for (entry, given) in verdicts {
        let fate = venue.fate(&entry).await;
        let Fate::Ran { outcome, .. } = fate else { panic!("{entry:?} is now {fate:?}") };
        assert_eq!(outcome, given.unwrap_or(outcome), "{entry:?}");
    }
    assert_eq!(venue.sender(SenderId::OPERATOR).header(None).await.unwrap().height.epoch(), Epoch(10));
    venue.await_agreement().await;
    venue.await_archived(&["executor-0"]).await;
    drop(venue);
    verify_from_genesis(folder.path(), "executor-0");
}
