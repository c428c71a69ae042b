//! Archive followers, which keep what the replicas discard.

use std::fs;

use tidewater_config::{ClusterFile, Store};
use tidewater_types::{FollowerId, NodeId};

use crate::deployment::{Deployment, host};
use crate::mock_store;
use crate::support::{
    PATIENCE, Running, all_agree, await_status, command, eventually, room_for_a_venue, succeed,
};

const OLD: NodeId = NodeId::Follower(FollowerId(0));
const NEW: NodeId = NodeId::Follower(FollowerId(1));

impl Deployment {
    fn edit_list(&mut self, from: &str, to: &str) -> String {
        let path = self.dir.path().join("hosts.toml");
        let list = fs::read_to_string(&path).unwrap();
        assert!(list.contains(from), "{list}");
        fs::write(&path, list.replace(from, to)).unwrap();
        let said = succeed(self.dir.path(), "init hosts.toml --dir .");
        self.cluster = ClusterFile::load(&self.cluster.folder.cluster_file()).unwrap();
        said
    }

    fn is_healthy(&self) -> bool {
        command(self.dir.path(), "status").output().unwrap().status.success()
    }
}

#[test]
fn status_fails_until_a_new_archive_has_what_the_replicas_discarded() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    let is_primary = |node| matches!(node, NodeId::Primary(_));
    venue.edit_list("snapshot_every_ms = 2000", "snapshot_every_ms = 2000, discard_beyond_mb = 1");
    venue.stop(is_primary);
    venue.start(is_primary);
    await_status(&dir, all_agree);
    let has_discarded = |venue: &Deployment, node| {
        let metrics = venue.admin(node, "metrics").1;
        let oldest = metrics.lines().find(|line| line.starts_with("tidewater_archive_oldest_block"));
        !oldest.unwrap().ends_with(" 1.0")
    };
    let have_all_discarded =
        || venue.cluster.processes().filter(|&node| is_primary(node)).all(|node| has_discarded(&venue, node));
    // A megabyte is a number of blocks, however slowly they come.
    let height = || venue.account().1.0;
    let first = height();
    let mut steps = (first..=first + 1_200).step_by(20);
    while !have_all_discarded() {
        let next = steps.next().expect("a replica still has its first block");
        eventually("more blocks", || height() >= next);
    }

    let (old, new) =
        (format!("'{}', archive = true }}", host(100)), format!("'{}', archive = true", host(101)));
    venue.stop(|node| node == OLD);
    venue.edit_list(&old, &format!("{old}, {{ number = 1, region = 0, host = {new} }}"));
    venue.start(|node| node == NEW);
    let lacks =
        |status: &serde_json::Value| status["problems"].to_string().contains("lacks the blocks before");
    await_status(&dir, lacks);
    venue.edit_list(&new, &format!("{new}, archive_from = 1000000"));
    assert!(!lacks(&await_status(&dir, |_| true)));
    venue.edit_list(", archive_from = 1000000", "");
    await_status(&dir, lacks);

    venue.start(|node| node == OLD);
    eventually("a healthy venue", || venue.is_healthy());
    venue.stop(|node| node == OLD);
    let verified = succeed(venue.folder_of(NEW).path(), "verify data/follower-1 --to 2");
    assert!(verified.contains("blocks 1 to 2 "), "{verified}");
}

#[test]
fn an_archive_uses_the_store_with_its_own_keys_and_runs_without_any() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::new());
    let empty = tempfile::tempdir().unwrap();
    let (endpoint, requests) = mock_store::serve(empty.path().into());
    let store = Some(Store { url: mock_store::URL.into(), endpoint, region: "us-east-1".into() });
    venue.stop(|node| node == OLD);
    ClusterFile { store, ..venue.cluster.clone() }.save(&venue.folder_of(OLD)).unwrap();
    let log = venue.dir.path().join("keyless.log");
    let mut keyless = command(venue.folder_of(OLD).path(), "node follower-0");
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("AWS_")) {
        keyless.env_remove(name);
    }
    keyless.stderr(fs::File::create(&log).unwrap());
    venue.nodes.insert(OLD, Running(keyless.spawn().unwrap()));
    await_status(venue.dir.path(), all_agree);
    assert!(fs::read_to_string(log).unwrap().contains("gets only what other nodes keep"));
    assert!(requests.try_recv().is_err());

    venue.stop(|node| node == OLD);
    let keys =
        [("AWS_ACCESS_KEY_ID", "the-archive"), ("AWS_SECRET_ACCESS_KEY", "for-this-test"), ("NO_PROXY", "*")];
    venue.start_with(|node| node == OLD, &keys);
    let request = requests.recv_timeout(PATIENCE).expect("the follower asks the store");
    let parts = ["GET /record?", "live%2Fvenue-", "epoch-0000", "Credential=the-archive/"];
    assert!(parts.iter().all(|part| request.contains(part)), "{request}");
}

#[test]
fn an_archive_that_loses_its_setting_does_not_start_until_its_mark_is_removed() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::new());
    venue.stop(|node| node == OLD);
    // `init` refuses this edit, but the last release's does not.
    let mut plain = venue.cluster.clone();
    plain.followers[0].archive = false;
    plain.save(&venue.folder_of(OLD)).unwrap();
    let (folder, log) = (venue.folder_of(OLD), venue.dir.path().join("follower-0.log"));
    venue.start(|node| node == OLD);
    let mut exit = None;
    eventually("the follower stop", || {
        exit = venue.nodes.get_mut(&OLD).unwrap().0.try_wait().unwrap();
        exit.is_some()
    });
    let (mark, log) = (folder.data(OLD).join(".archive"), fs::read_to_string(log).unwrap());
    assert!(exit.unwrap().code() == Some(78) && log.contains(mark.to_str().unwrap()), "{log}");

    fs::remove_file(mark).unwrap();
    venue.start(|node| node == OLD);
    await_status(venue.dir.path(), all_agree);
}
