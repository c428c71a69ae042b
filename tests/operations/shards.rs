//! The number of workers changes, and the venue keeps its data.

use std::fs;

use tidewater_config::ClusterFile;
use tidewater_types::{NodeId, ReplicaId};

use crate::deployment::{Deployment, in_replicas};
use crate::support::{all_agree, await_status, eventually, fail, room_for_a_venue, succeed, verifies_up_to};

const FIRST: NodeId = NodeId::Primary(ReplicaId(0));
const LAST: NodeId = NodeId::Primary(ReplicaId(6));

/// Takes the steps of `docs/recovery.md`. The host of an `absent` node gets only its new folder.
fn change_shards(venue: &mut Deployment, shards: u8, absent: Option<NodeId>) {
    let dir = venue.dir.path().to_owned();
    let backup = dir.join(format!("before-{shards}")).display().to_string();
    venue.stop(|node| matches!(node, NodeId::Gateway(_)));
    succeed(venue.folder_of(FIRST).path(), &format!("backup {backup}"));
    venue.stop(|_| true);

    let list = fs::read_to_string(dir.join("hosts.toml")).unwrap();
    let list = list.replace(&format!("shards = {}", venue.cluster.shards), &format!("shards = {shards}"));
    fs::write(dir.join("hosts.toml"), list).unwrap();
    assert!(fail(&dir, "init hosts.toml --dir .").contains("restore --shards"));
    succeed(&dir, &format!("restore {backup} --shards {shards} --after-epoch 0"));
    succeed(&dir, "init hosts.toml --dir .");
    venue.cluster = ClusterFile::load(&venue.cluster.folder.cluster_file()).unwrap();
    assert_eq!(venue.cluster.shards, shards);

    for host in venue.cluster.nodes_by_host().into_keys() {
        let folder = venue.cluster.folder.host(host);
        if absent.is_none_or(|node| venue.folder_of(node).path() != folder.path()) {
            succeed(folder.path(), &format!("restore {backup}"));
        }
    }
    venue.start(|_| true, "");
    await_status(&dir, all_agree);
}

#[test]
fn a_venue_gains_and_loses_workers_with_its_money_and_its_whole_record() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    venue.deposit(20);
    change_shards(&mut venue, 4, None);
    // Ann is not among the first two holders, so this passes through new workers.
    succeed(&dir, "withdraw 5 --as ann --account 0");
    assert_eq!(venue.account().0, "115");

    change_shards(&mut venue, 5, Some(NodeId::Primary(ReplicaId(5))));
    change_shards(&mut venue, 3, None);
    venue.stop(in_replicas(&[6]));
    fs::remove_dir_all(venue.folder_of(LAST).path().join("data")).unwrap();
    venue.start(in_replicas(&[6]), "");
    venue.deposit(7);
    await_status(&dir, all_agree);
    assert_eq!(venue.account().0, "122");
    succeed(venue.folder_of(FIRST).path(), "backup afterwards");
    let verified = succeed(venue.folder_of(FIRST).path(), "verify afterwards");
    assert!(verified.contains("blocks 1 to 3000"), "{verified}");
    eventually("the whole history on the replica that was wiped", || {
        verifies_up_to(venue.folder_of(LAST).path(), "data/executor-6", "3000")
    });

    venue.stop(|_| true);
    succeed(venue.folder_of(FIRST).path(), "backup ../../stopped");
    assert!(
        fail(&dir, "restore stopped --shards 2 --after-epoch 30").contains("holds the logs of 3 workers")
    );
    assert_eq!(ClusterFile::load(&venue.cluster.folder.cluster_file()).unwrap().shards, 3);
}
