//! A venue that trades on an earlier release's own binary is upgraded to this one, by the steps of `docs/upgrading.md`.
//! Every node is stopped by SIGKILL.

#[path = "../calm/mod.rs"]
mod calm;
mod epochs;
#[path = "../last_release/mod.rs"]
mod last_release;
#[path = "../room/mod.rs"]
mod room;
mod traders;
mod venue;
mod visitor;
#[path = "../weed/mod.rs"]
mod weed;

use std::fs;
use std::process::Stdio;

use serde_json::Value;
use tidewater_types::release::Release::{self, BeforeLast, Last, This};
use tidewater_types::{NodeId, ReplicaId, Shard};

use crate::room::room_for_a_venue;
use crate::traders::Traders;
use crate::venue::{Venue, eventually, said};
use crate::weed::{Running, URL};

const PRIMARY: NodeId = NodeId::Primary(ReplicaId(0));

fn of_replicas(numbers: &[u8]) -> impl Fn(NodeId) -> bool {
    |node| node.replica().is_some_and(|replica| numbers.contains(&replica.0))
}

/// Commands that work with either release's binary, at either release's gateway.
const COMMANDS: &str = "\
    place buy 0.001 BTC-PERP 49000 --as typist --account 4, quote BTC-PERP --bids 0.001@49100 --as typist --account 4, \
    dead-man 600 --as typist, orders --as typist --account 4, stops --as typist --account 4, cancel-all --as typist, \
    dead-man --off --as typist, withdraw 1 --as typist --account 4, account --as taker --account 1, \
    margin --as taker --account 1, history fills --as taker --account 1, history orders --as typist --account 4, \
    usage --as typist, share --as typist, policy --as typist, markets --as typist, book BTC-PERP --as typist, \
    tickers --as typist, trades BTC-PERP --as typist, candles BTC-PERP --as typist, block --as typist, operator log";

fn use_the_command_line(venue: &Venue) {
    for (release, gateway) in [(venue.old, 0), (venue.old, 1), (This, 0), (This, 1)] {
        for command in COMMANDS.split(", ") {
            // Release 0.5.0 refuses orders while the machine stalls.
            eventually(|| venue.run(release, &format!("{command} --gateway {gateway}")));
        }
    }
    [venue.old, This].into_iter().for_each(|release| _ = eventually(|| venue.run(release, "status")));
}

/// Release 0.5.0 may refuse any message while the machine stalls, so only a venue that has left it is held to this.
fn with_no_failed_message(venue: &mut Venue, traders: &Traders, work: impl FnOnce(&mut Venue)) {
    traders.await_trades();
    let before = traders.failures().len();
    work(venue);
    traders.await_trades();
    let failed = traders.failures().split_off(before);
    assert!(venue.old == BeforeLast || failed.is_empty(), "{failed:#?}");
}

/// The replicas go first, so the other nodes meet the later release on the way forward, and the earlier one on the way back.
fn roll(venue: &mut Venue, traders: &Traders, release: Release) {
    let others = Vec::from_iter(venue.cluster.processes().filter(|node| node.replica().is_none()));
    for step in 0..7 + others.len() {
        match step.checked_sub(7) {
            None => venue.install(release, of_replicas(&[step as u8])),
            Some(place) => venue.install(release, |node| node == others[place]),
        }
        traders.await_trades();
        if [3, 7].contains(&step) {
            use_the_command_line(venue);
        }
    }
    venue.assert_every_message_was_read();
}

/// Takes some replicas' primaries back to the old release, and the other replicas' workers.
fn split_the_replicas(venue: &mut Venue, traders: &Traders) {
    for replica in 0..7 {
        let is_primary = replica % 2 == 0;
        venue.install(venue.old, |node| {
            of_replicas(&[replica])(node) && matches!(node, NodeId::Primary(_)) == is_primary
        });
        traders.await_trades();
    }
    use_the_command_line(venue);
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

fn assert_rules(venue: &mut Venue, rules: u16) {
    venue.await_status(This, |status| status["upgrade"]["rules"] == rules);
}

/// The venue trades under `rules`, on its old release.
fn go_forward_and_back_and_finalize_through_kills(venue: &mut Venue, traders: Traders, rules: u16) {
    let (old, all) = (venue.old, &traders);
    let roll = |venue: &mut Venue, release| with_no_failed_message(venue, all, |it| roll(it, all, release));
    verify_store(venue, &traders, This);
    assert!(!traders.has_budgets());

    roll(venue, This);
    assert_eq!([traders.has_clients_switches(), traders.has_budgets()], [rules >= 6, false]);
    let said_by_status = eventually(|| venue.run(This, "status"));
    let warning = format!("under rules {rules}, so the venue keeps the bugs that rules 7 fix");
    assert!(said_by_status.contains(&warning), "{said_by_status}");
    verify_store(venue, &traders, old);
    // Each release catches up from what only the other has written.
    with_no_failed_message(venue, &traders, |venue| {
        replace_disk(venue, old, 6);
        split_the_replicas(venue, &traders);
    });
    // A cold start, with every node on the release that it had.
    venue.restart_all();
    roll(venue, old);
    replace_disk(venue, This, 5);
    assert!(venue.run(This, "finalize").is_err());
    roll(venue, This);
    assert_rules(venue, rules);

    with_no_failed_message(venue, &traders, |venue| {
        let mut command = venue.command(This, venue.dir.path(), "finalize");
        let finalizing = Running(command.stdout(Stdio::null()).spawn().unwrap());
        venue.await_status(This, |_| true);
        venue.install(This, of_replicas(&[0, 1, 2]));
        drop(finalizing);
        eventually(|| venue.run(This, "finalize"));
        assert_rules(venue, 7);
    });
    assert!(traders.has_clients_switches() && traders.has_budgets());
    use_the_command_line(venue);

    let mark = venue.folder_of(PRIMARY).data(PRIMARY).join("needs-rules-7");
    eventually(|| fs::metadata(&mark).map_err(|error| error.to_string()));
    venue.kill(|_| true);
    let refused = venue.node(old, PRIMARY).output().unwrap();
    assert_eq!(refused.status.code(), Some(78), "{}", said(&refused));
    venue.install(This, |_| true);
    verify_store(venue, &traders, This);
    assert!(traders.stop_and_check() > 100);
    venue.assert_every_message_was_read();
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on the PATH, and builds release 0.6.0"]
fn a_trading_venue_of_0_6_0_goes_forward_and_back_and_is_finalized() {
    let (_turn, venue) = (room_for_a_venue(), &mut Venue::new(Last));
    let traders = Traders::start(venue);
    go_forward_and_back_and_finalize_through_kills(venue, traders, 6);
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on the PATH, and builds releases 0.5.0 and 0.6.0"]
fn so_does_one_that_0_6_0_never_finalized() {
    let (_turn, venue) = (room_for_a_venue(), &mut Venue::new(BeforeLast));
    let traders = Traders::start(venue);
    traders.await_trades();
    venue.old = Last;
    venue.install(Last, |_| true);
    go_forward_and_back_and_finalize_through_kills(venue, traders, 5);
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on the PATH, and builds release 0.5.0"]
fn so_does_one_of_0_5_0() {
    let (_turn, venue) = (room_for_a_venue(), &mut Venue::new(BeforeLast));
    let traders = Traders::start(venue);
    go_forward_and_back_and_finalize_through_kills(venue, traders, 5);
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on the PATH, and builds release 0.6.0"]
fn the_folders_and_backup_of_0_6_0_open_whole() {
    open_folders_and_backup(Last);
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on the PATH, and builds release 0.5.0"]
fn the_folders_and_backup_of_0_5_0_open_whole() {
    open_folders_and_backup(BeforeLast);
}

fn open_folders_and_backup(old: Release) {
    let (_turn, venue) = (room_for_a_venue(), &mut Venue::new(old));
    let traders = Traders::start(venue);
    for release in [This, old] {
        traders.await_trades();
        venue.install(release, |_| true);
    }
    verify_store(venue, &traders, old);
    traders.stop_and_check();

    let positions = |venue: &Venue, release| {
        let shown = eventually(|| venue.run(release, "account --as taker --account 1 --json"));
        let answer: Value = serde_json::from_str(&shown).unwrap();
        answer.get("account").unwrap_or(&answer)["positions"][0]["size"].as_str().unwrap().to_owned()
    };
    let (before, host) = (positions(venue, old), venue.folder_of(PRIMARY));
    venue.run(old, &format!("backup backup --dir {}", host.path().display())).unwrap();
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
