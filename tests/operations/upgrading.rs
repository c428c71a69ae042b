//! An upgrade while the venue trades, by the steps of `docs/upgrading.md`, to the stand-in for the next release.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;

use tidewater_cluster::status;
use tidewater_types::dag::Replicas;
use tidewater_types::release::PLAY_NEXT;
use tidewater_types::seal::Rules;
use tidewater_types::{FollowerId, GatewayId, NodeId, ReplicaId, Shard};

use crate::deployment::{Deployment, in_replicas};
use crate::support::{
    PATIENCE, all_agree, await_status, command, eventually, fail, room_for_a_venue, succeed,
};

const THIS: u16 = Rules::NEWEST.0;
const NEXT: u16 = THIS + 1;
const PRIMARY: NodeId = NodeId::Primary(ReplicaId(0));
const WORKER: NodeId = NodeId::Worker(ReplicaId(6), Shard(1));
const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));
const FOLLOWER: NodeId = NodeId::Follower(FollowerId(0));

impl Deployment {
    /// Kills the nodes, starts them on the next release or on this one, and makes one withdrawal.
    fn install(&mut self, which: impl Fn(NodeId) -> bool, is_next: bool) {
        self.stop(&which);
        self.start_with(which, &[(PLAY_NEXT, if is_next { "1" } else { "0" })]);
        await_status(self.dir.path(), all_agree);
        succeed(self.dir.path(), "withdraw 1 --as ann --account 0");
    }

    fn assert_refused(&self, cause: &str) {
        eventually("the refusal", || {
            let Output { status, stdout, .. } = command(self.dir.path(), "finalize").output().unwrap();
            assert_eq!(status.code(), Some(1));
            String::from_utf8(stdout).unwrap().contains(cause)
        });
        let status = await_status(self.dir.path(), |it| it["upgrade"].is_object());
        assert_eq!(status["upgrade"]["required_rules"], THIS);
    }

    fn run_old(&self, node: NodeId) -> String {
        fail(self.folder_of(node).path(), &format!("node {node}"))
    }
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| {
        if path.is_dir() { files(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() }
    };
    paths.flat_map(read).collect()
}

#[test]
fn an_upgrade_can_go_back_until_it_is_final_and_each_unsafe_step_is_refused() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    assert!(succeed(&dir, "finalize").contains("nothing to finalize"));
    venue.install(in_replicas(&[0, 1, 2]), true);
    venue.install(in_replicas(&[3, 4, 5]), true);
    venue.assert_refused(&format!("primary-6 can run only rules up to {THIS}"));
    venue.install(in_replicas(&[0, 1, 2]), false);
    venue.install(in_replicas(&[3, 4, 5]), false);
    venue.install(|node| node != WORKER, true);

    // The leader checks for itself, and obeys only what the authority has signed.
    let mut order = status::sign_finalize(&venue.cluster, NEXT, Replicas::NONE).unwrap();
    let too_old = format!("replica 6 has a node that can run only rules up to {THIS}");
    for (rules, cause) in [(NEXT, &*too_old), (NEXT + 1, "has not signed")] {
        order.rules = rules;
        eventually("the leader's refusal", || {
            let ask = |it| status::finalize(&venue.cluster, NodeId::Primary(it), &order, PATIENCE).unwrap();
            ReplicaId::all().any(|replica| ask(replica).unwrap_err().contains(cause))
        });
    }
    venue.install(|node| node == WORKER, true);
    venue.stop(|node| node == FOLLOWER);
    venue.assert_refused("add `--without follower-0`");
    eventually("a final upgrade", || {
        command(&dir, "finalize --without follower-0").output().unwrap().status.success()
    });
    venue.install(|node| node == FOLLOWER, true);

    let data = [PRIMARY, WORKER, FOLLOWER].map(|node| (node, venue.folder_of(node).data(node)));
    eventually("the marks", || {
        data.iter().all(|(_, folder)| folder.join(format!("needs-rules-{NEXT}")).exists())
    });
    venue.stop(|node| [PRIMARY, WORKER, GATEWAY, FOLLOWER].contains(&node));
    for (node, folder) in &data {
        let before = files(folder);
        assert!(venue.run_old(*node).contains(&format!("upgrade to rules {NEXT} is final")));
        assert!(files(folder) == before, "the old {node} changed its folder");
    }
    // These have no mark to go by.
    fs::remove_dir_all(&data[1].1).unwrap();
    [WORKER, GATEWAY]
        .into_iter()
        .for_each(|node| assert!(venue.run_old(node).contains("release is too old")));

    venue.install(|_| true, true);
    await_status(&dir, |it| it["upgrade"]["rules"] == NEXT);
    assert_eq!(venue.account().0, "92");
    let host = venue.folder_of(NodeId::Primary(ReplicaId(1)));
    let verify =
        |is_next| command(host.path(), "verify data/executor-1").env(PLAY_NEXT, is_next).output().unwrap();
    eventually("blocks of the next rules", || {
        String::from_utf8(verify("0").stderr).unwrap().contains("too old")
    });
    eventually("the whole record", || {
        let Output { status, stdout, .. } = verify("1");
        status.success() && String::from_utf8(stdout).unwrap().contains("blocks 1 to")
    });
}
