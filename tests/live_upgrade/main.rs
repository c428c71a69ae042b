//! A venue that trades on the last release's own binary is upgraded to this one, by the steps of `docs/upgrading.md`.
//! Every node is stopped by SIGKILL.

mod epochs;
#[path = "../room/mod.rs"]
mod room;
mod traders;
mod venue;
#[path = "../weed/mod.rs"]
mod weed;

use std::fs;
use std::process::Stdio;

use serde_json::Value;
use tidewater_types::{NodeId, ReplicaId, Shard};

use crate::room::room_for_a_venue;
use crate::traders::Traders;
use crate::venue::Release::{self, Last, This};
use crate::venue::{Venue, eventually, said};
use crate::weed::{Running, URL};

const PRIMARY: NodeId = NodeId::Primary(ReplicaId(0));

fn of_replicas(numbers: &[u8]) -> impl Fn(NodeId) -> bool {
    |node| node.replica().is_some_and(|replica| numbers.contains(&replica.0))
}

fn roll(venue: &mut Venue, traders: &Traders, release: Release) {
    for replica in 0..7 {
        venue.install(release, of_replicas(&[replica]));
        traders.await_trades();
    }
    for other in Vec::from_iter(venue.cluster.processes().filter(|node| node.replica().is_none())) {
        venue.install(release, |node| node == other);
        traders.await_trades();
    }
}

fn replace_disk(venue: &mut Venue, release: Release, number: u8) {
    venue.kill(of_replicas(&[number]));
    let replica = ReplicaId(number);
    let folder = venue.folder_of(NodeId::Primary(replica));
    for node in [NodeId::Primary(replica), NodeId::Executor(replica), NodeId::Worker(replica, Shard(0))] {
        fs::remove_dir_all(folder.data(node)).unwrap();
    }
    venue.install(release, of_replicas(&[number]));
}

/// `release` runs every block so far again, from the store, and gets the same hashes.
fn verify_store(venue: &Venue, traders: &Traders, release: Release) {
    let height = traders.await_trades();
    let verified = eventually(|| {
        let said = venue.run(release, &format!("verify {URL} --dir . --from 1 --to {height}"))?;
        // Blocks' records can reach the store before what it takes to run them.
        if said.contains("by their hashes") { Err(said) } else { Ok(said) }
    });
    assert!(verified.contains("blocks 1 to"), "{verified}");
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on the PATH, and builds the last release"]
fn a_trading_venue_goes_forward_and_back_and_is_finalized_through_kills() {
    let (_turn, venue) = (room_for_a_venue(), &mut Venue::new());
    let traders = Traders::start(venue);
    verify_store(venue, &traders, This);

    roll(venue, &traders, This);
    verify_store(venue, &traders, Last);
    // Each release catches up from what only the other has written.
    replace_disk(venue, Last, 6);
    roll(venue, &traders, Last);
    replace_disk(venue, This, 5);
    assert!(venue.run(This, "finalize").is_err());
    roll(venue, &traders, This);

    let finalizing =
        Running(venue.command(This, venue.dir.path(), "finalize").stdout(Stdio::null()).spawn().unwrap());
    venue.await_status(This, |_| true);
    venue.install(This, of_replicas(&[0, 1, 2]));
    drop(finalizing);
    eventually(|| venue.run(This, "finalize"));
    venue.await_status(This, |status| status["upgrade"]["rules"] == 6);
    traders.await_trades();

    let mark = venue.folder_of(PRIMARY).data(PRIMARY).join("needs-rules-6");
    eventually(|| fs::metadata(&mark).map_err(|error| error.to_string()));
    venue.kill(|_| true);
    let old = venue.node(Last, PRIMARY).output().unwrap();
    assert_eq!(old.status.code(), Some(78), "{}", said(&old));
    venue.install(This, |_| true);
    verify_store(venue, &traders, This);
    assert!(traders.stop_and_check() > 100);
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on the PATH, and builds the last release"]
fn the_last_releases_folders_and_backup_open_whole() {
    let (_turn, venue) = (room_for_a_venue(), &mut Venue::new());
    let traders = Traders::start(venue);
    for release in [This, Last] {
        traders.await_trades();
        venue.install(release, |_| true);
    }
    verify_store(venue, &traders, Last);
    traders.stop_and_check();

    let positions = |venue: &Venue, release| {
        let shown = eventually(|| venue.run(release, "account --as taker --account 1 --json"));
        let answer: Value = serde_json::from_str(&shown).unwrap();
        answer.get("account").unwrap_or(&answer)["positions"][0]["size"].as_str().unwrap().to_owned()
    };
    let (before, host) = (positions(venue, Last), venue.folder_of(PRIMARY));
    venue.run(Last, &format!("backup backup --dir {}", host.path().display())).unwrap();
    venue.kill(|_| true);
    venue.run(This, "verify backup").unwrap();
    venue.run(This, "restore backup --after-epoch 0").unwrap();
    for host in venue.cluster.nodes_by_host().into_keys().map(|host| venue.cluster.folder.host(host)) {
        fs::copy(venue.cluster.folder.cluster_file(), host.cluster_file()).unwrap();
        venue.run(This, &format!("restore backup --dir {}", host.path().display())).unwrap();
    }
    venue.install(This, |_| true);
    eventually(|| venue.run(This, "finalize"));
    assert_eq!(positions(venue, This), before);
}
