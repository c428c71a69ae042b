//! Every node is killed again and again on its way to the new rules.

use std::fs;
use std::path::Path;
use std::time::Duration;

use crate::given::Given;
use crate::venue::Venue;
use crate::{folder, trade_on, verify};

fn has_switched(folder: &Path) -> bool {
    let mut logs = fs::read_dir(folder.join("logs"))
        .unwrap()
        .map(|log| fs::read(log.unwrap().path()).unwrap_or_default());
    logs.any(|log| String::from_utf8_lossy(&log).contains("the rules have changed"))
}

/// Each start lasts a little longer, up to the moment when some node has changed its rules.
async fn interrupt(folder: &Path) {
    for steps in 1..=200 {
        let _processes = Venue::spawn(folder);
        for _ in 0..10 * steps {
            tokio::time::sleep(Duration::from_millis(10)).await;
            if has_switched(folder) {
                return;
            }
        }
    }
    panic!("the rules never changed");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_from_each_release_that_is_interrupted_keeps_every_word() {
    for folder in
        [folder!("killed.tar.xz"), folder!("rules-2-killed.tar.xz"), folder!("rules-3-killed.tar.xz")]
    {
        interrupt(folder.path()).await;
        let venue = Venue::start(folder.path()).await;
        Given::read(folder.path()).check(&venue).await;
        trade_on(&venue).await;
        venue.await_agreement().await;
        venue.await_archived(&["executor-0"]).await;
        drop(venue);
        verify(folder.path(), "executor-0");
    }
}
