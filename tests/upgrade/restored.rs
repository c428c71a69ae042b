//! Copies of the release's folders are restored.

use std::fs;
use std::path::Path;

use tidewater_types::{Epoch, Fate};

use crate::given::Given;
use crate::venue::Venue;
use crate::{folder, folders, remove, succeed, trade_on, verify};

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

/// Release 0.1.0 had no `backup`.
#[tokio::test(flavor = "multi_thread")]
async fn backups_that_earlier_releases_made_are_restored() {
    for (folder, copy) in [
        (folder!("rules-2-stopped.tar.xz"), folder!("rules-2-backup.tar.xz")),
        (folder!("rules-3-stopped.tar.xz"), folder!("rules-3-backup.tar.xz")),
        (folder!("rules-4-stopped.tar.xz"), folder!("rules-4-backup.tar.xz")),
        (folder!("rules-5-stopped.tar.xz"), folder!("rules-5-backup.tar.xz")),
        (folder!("rules-6-stopped.tar.xz"), folder!("rules-6-backup.tar.xz")),
    ] {
        let (dir, backup) = (folder.path(), copy.path().join("backup"));
        fs::remove_dir_all(dir.join("data")).unwrap();
        succeed(dir, &format!("verify {}", backup.display()));
        succeed(dir, &format!("restore {}", backup.display()));
        let venue = Venue::start(dir).await;
        let mut given =
            Vec::from_iter(Given::verdicts(dir).into_iter().filter_map(|(entry, it)| Some((entry, it?))));
        // The backup of a stopped replica may lack what was answered last.
        let last = given.iter().map(|(_, outcome)| outcome.height).max().unwrap();
        given.retain(|(_, outcome)| outcome.height < last);
        assert!(given.len() > 10);
        for (entry, given) in given {
            let fate = venue.sender(entry.sender).fate(entry.key).await.unwrap();
            assert!(matches!(fate, Fate::Ran { outcome, .. } if outcome == given), "{entry:?}: {fate:?}");
        }
        trade_on(&venue).await;
        venue.await_agreement().await;
    }
}
