//! Three replicas are lost, and those that are left restart with no help.

use std::fs;

use tidewater_types::{NodeId, ReplicaId};

use crate::deployment::{Deployment, in_replicas};
use crate::support::{all_agree, await_status, eventually, room_for_a_venue, succeed};

#[test]
fn each_of_the_last_four_restarts_and_the_record_verifies_once_the_others_are_back() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let primary = |replica| NodeId::Primary(ReplicaId(replica));
    venue.stop(in_replicas(&[4, 5, 6]));
    eventually("the strike", || {
        (0..4).all(|it| {
            venue
                .admin(primary(it), "metrics")
                .1
                .lines()
                .any(|line| line.starts_with("tidewater_readmits_with_three") && line.contains(" 1"))
        })
    });
    for replica in 0..4 {
        venue.stop(in_replicas(&[replica]));
        if replica == 2 {
            fs::remove_dir_all(venue.folder_of(primary(replica)).path().join("data")).unwrap();
        }
        venue.start(in_replicas(&[replica]));
        await_status(venue.dir.path(), |status| status["ready_nodes"] == 4 * 4 + 2);
        venue.deposit(1);
    }
    venue.start(in_replicas(&[4, 5, 6]));
    let status = await_status(venue.dir.path(), all_agree);
    assert_eq!(status["builds"][0]["version"], env!("CARGO_PKG_VERSION"));
    assert_eq!(status["nodes"], status["builds"][0]["nodes"].as_array().unwrap().len());
    assert_eq!(venue.account().0, "104");
    let host = venue.folder_of(primary(3));
    succeed(host.path(), "backup afterwards");
    assert!(succeed(host.path(), "verify afterwards").contains("blocks 1 to"));
}
