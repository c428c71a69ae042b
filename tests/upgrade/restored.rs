//! Copies of the release's folders are restored.

use std::fs;
use std::path::Path;

use tidewater_types::Epoch;

use crate::venue::Venue;
use crate::{folders, remove, succeed, trade_on, verify};

fn names(folder: &Path, prefix: &str) -> Vec<String> {
    let names = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut names: Vec<String> = names.filter(|name| name.starts_with(prefix)).collect();
    names.sort();
    names
}

/// The follower's input reaches beyond its newest snapshot, and its blocks beyond its input.
#[tokio::test(flavor = "multi_thread")]
async fn a_released_archive_is_restored_up_to_its_last_input_and_no_further() {
    let folder = folders::unpack(folders::KILLED);
    let (dir, follower) = (folder.path(), folder.path().join("data/follower-0"));
    for prefix in ["snapshot", "replays"] {
        remove(dir, &["follower-0"], &names(&follower, prefix).pop().unwrap());
    }
    remove(dir, &["follower-0"], &names(&follower, "snapshot").pop().unwrap());
    succeed(dir, "backup backup --node follower-0");
    succeed(dir, "verify backup");
    succeed(dir, "restore backup");

    let venue = Venue::start(dir).await;
    trade_on(&venue).await;
    venue.await_agreement().await;
    let newest = venue.sender(tidewater_types::SenderId::OPERATOR).header(None).await.unwrap().height;
    assert_eq!(newest.epoch(), Epoch(10));
    venue.await_fetched(&["executor-0"]).await;
    drop(venue);
    verify(dir, "executor-0");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_released_replica_is_restored_with_its_logs() {
    let folder = folders::unpack(folders::KILLED);
    let dir = folder.path();
    assert!(succeed(dir, "backup backup --node primary-0").contains("logs"));
    succeed(dir, "verify backup");
    assert!(!succeed(dir, "restore backup").contains("left out"));
    let venue = Venue::start(dir).await;
    trade_on(&venue).await;
    venue.await_agreement().await;
}
