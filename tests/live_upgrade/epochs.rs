//! Upgrades beside restores and forced starts. Release 0.5.0 forced a start with a flag, and wrote no plan.

use std::fs;

use serde_json::Value;
use tidewater_config::ClusterFile;
use tidewater_types::release::Release::{BeforeLast, This};
use tidewater_types::{Epoch, Height, NodeId, ReplicaId};

use crate::room::room_for_a_venue;
use crate::traders::Traders;
use crate::venue::{Venue, eventually, said};
use crate::weed::URL;
use crate::{PRIMARY, of_replicas, roll, verify_store};

fn primary(number: u8) -> NodeId {
    NodeId::Primary(ReplicaId(number))
}

/// Gives the nodes that `which` picks a new machine, with nothing but the cluster file.
fn replace_machine(venue: &mut Venue, which: impl Fn(NodeId) -> bool) {
    venue.kill(&which);
    for host in venue.cluster.processes().filter(|&it| which(it)).map(|it| venue.folder_of(it)) {
        let folders = ["data", "marks"].map(|name| host.path().join(name));
        folders.iter().filter(|it| it.exists()).for_each(|it| fs::remove_dir_all(it).unwrap());
    }
    venue.install(This, which);
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on the PATH, and builds release 0.5.0"]
fn a_venue_that_0_5_0_restored_and_forced_is_upgraded_while_it_trades() {
    let (_turn, venue) = (room_for_a_venue(), &mut Venue::new(BeforeLast));
    let hosts =
        Vec::from_iter(venue.cluster.nodes_by_host().into_keys().map(|it| venue.cluster.folder.host(it)));
    venue
        .run(BeforeLast, &format!("backup backup --dir {}", venue.folder_of(PRIMARY).path().display()))
        .unwrap();
    venue.kill(|_| true);
    venue.run(BeforeLast, "restore backup --after-epoch 0").unwrap();
    for host in &hosts {
        venue.run(BeforeLast, &format!("restore backup --dir {}", host.path().display())).unwrap();
    }
    venue.install(BeforeLast, |_| true);
    venue.kill(|node| matches!(node, NodeId::Primary(_)));
    (0..4).for_each(|it| venue.start(BeforeLast, primary(it), &["--force-start"]));
    eventually(|| venue.run(BeforeLast, "operator capacity 333000"));
    venue.install(BeforeLast, |node| (4..7).any(|it| node == primary(it)));

    let traders = Traders::start(venue);
    let epoch = traders.await_trades().epoch();
    assert!(epoch > Epoch(10), "{epoch}");
    roll(venue, &traders, This);
    venue.install(BeforeLast, of_replicas(&[5, 6]));
    venue.install(This, of_replicas(&[5, 6]));

    let finalized = eventually(|| venue.run(This, "finalize"));
    assert!(finalized.contains(&format!("now names epoch {epoch}")), "{finalized}");
    let plan = ClusterFile::load(&venue.cluster.folder.cluster_file()).unwrap().plan();
    assert!(plan.is_exact && plan.tag != 0, "{plan:?}");
    replace_machine(venue, of_replicas(&[6]));
    // A cold start needs the empty ones, and nothing trades that they could follow.
    venue.kill(|node| node.replica().is_some());
    Vec::from_iter(venue.cluster.processes().filter(|&it| of_replicas(&[0, 1, 2, 3])(it)))
        .into_iter()
        .for_each(|node| venue.start(This, node, &[]));
    replace_machine(venue, of_replicas(&[4, 5, 6]));
    replace_machine(venue, of_replicas(&[0, 1]));
    verify_store(venue, &traders, This);
    assert!(traders.stop_and_check() > 0);
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on the PATH, and builds release 0.5.0"]
fn a_forced_start_in_the_middle_of_a_roll_needs_this_release_and_ends_the_way_back() {
    let (_turn, venue) = (room_for_a_venue(), &mut Venue::new(BeforeLast));
    let traders = Traders::start(venue);
    venue.install(This, of_replicas(&[0, 1]));
    verify_store(venue, &traders, This);
    traders.stop_and_check();
    let account = |venue: &Venue| {
        let shown = eventually(|| venue.run(This, "account --as taker --account 1 --json"));
        let answer: Value = serde_json::from_str(&shown).unwrap();
        let view = answer.get("account").unwrap_or(&answer);
        (view["positions"][0]["size"].clone(), Height(view["height"].as_u64().unwrap()))
    };
    let (position, _) = account(venue);

    venue.kill(|_| true);
    venue.run(This, "force-start --lost 4,5,6").unwrap();
    for host in (0..4).map(|it| venue.folder_of(primary(it))) {
        // A shell on a host has none of the store's keys.
        let mut command = venue.command(This, host.path(), "force-start");
        let output =
            command.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY").output().unwrap();
        assert!(output.status.success(), "{}", said(&output));
    }
    let old = venue.node(BeforeLast, primary(3)).output().unwrap();
    assert!(old.status.code() == Some(78) && said(&old).contains("unknown field `epoch`"), "{}", said(&old));

    venue.install(This, |_| true);
    let (kept, height) = account(venue);
    assert_eq!((kept, height.epoch()), (position, Epoch(1)));
    eventually(|| venue.run(This, "finalize"));
    let verified = eventually(|| venue.run(This, &format!("verify {URL} --dir . --from 1 --to {height}")));
    assert!(verified.contains("blocks 1 to"), "{verified}");
}
