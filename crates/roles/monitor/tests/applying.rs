//! Which edits `apply` refuses, by what the nodes report.

use std::time::Instant;

use tidewater_cluster::Report;
use tidewater_config::{ClusterFile, Folder, Follower, HostList, NamedEpoch, NodeName, Store};
use tidewater_monitor::{Clearance, Rollout, Running, Sample};
use tidewater_types::{Epoch, FollowerId, GatewayId, Height, NodeId, RelayId, ReplicaId};

const PRIMARY: NodeId = NodeId::Primary(ReplicaId(0));
const OLD: NodeId = NodeId::Follower(FollowerId(0));
const NEW: NodeId = NodeId::Follower(FollowerId(1));

/// The example venue, with relays and two archives. All nodes are ready at block 1,000, and have every block.
fn venue() -> Running {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("hosts.toml");
    std::fs::write(&path, include_str!("../../../../deploy/hosts.toml").replace("# relay =", "relay ="))
        .unwrap();
    let mut cluster = HostList::load(&path).unwrap().provision(&Folder::new(dir.path())).unwrap();
    let archive =
        |number| Follower { number: Some(FollowerId(number)), archive: true, ..cluster.followers[0].clone() };
    cluster.followers = vec![archive(0), archive(1)];
    let ready = |node| {
        let (venue, status, usage) = Default::default();
        let mut report = Report { node: NodeName(node), venue, responsive: true, status, usage };
        report.status.add("build", &[], 1.0);
        report.status.add("cluster_file_digest", &[], 1.0);
        (node, report)
    };
    let reports = cluster.nodes().map(ready).collect();
    let now = Sample { taken: Instant::now(), unix_s: 0.0, reports, silent: Default::default() };
    let mut venue = Running { files: vec![(PRIMARY, cluster.clone())], nodes: cluster, now };
    let all = [("height", 1_000), ("archive_whole_from_block", 1), ("archive_oldest_block", 1)];
    say(&mut venue, executors().chain([OLD, NEW]), &all);
    venue
}

/// The replicas have a limit, and have deleted the blocks before 600.
fn discarding() -> Running {
    let mut venue = venue();
    venue.nodes.history.discard_beyond_mb = Some(1);
    venue.files[0].1 = venue.nodes.clone();
    let figures = [
        ("archive_limit_bytes", 1_000_000),
        ("archive_whole_from_block", 600),
        ("archive_oldest_block", 600),
    ];
    say(&mut venue, executors(), &figures);
    venue
}

fn executors() -> impl Iterator<Item = NodeId> {
    ReplicaId::all().map(NodeId::Executor)
}

fn say(venue: &mut Running, nodes: impl IntoIterator<Item = NodeId>, figures: &[(&'static str, u64)]) {
    for node in nodes {
        let status = &mut venue.now.reports.get_mut(&node).unwrap().status;
        for &(name, value) in figures {
            status.metrics.retain(|it| it.name != name);
            status.add(name, &[], value as f64);
        }
    }
}

fn loses(venue: &Running, edit: impl FnOnce(&mut ClusterFile)) -> bool {
    let mut next = venue.nodes.clone();
    edit(&mut next);
    venue.lost_history(&next).is_some()
}

fn remove_both(file: &mut ClusterFile) {
    file.followers.clear();
}

fn store(bucket: &str) -> Option<Store> {
    Some(Store {
        url: format!("s3://{bucket}"),
        endpoint: "http://127.0.0.1:1".into(),
        region: "here".into(),
    })
}

#[test]
fn a_limit_is_judged_against_the_one_in_force_on_the_nodes() {
    let mut venue = venue();
    venue.now.reports.retain(|node, _| ![OLD, NEW].contains(node));
    // Only the folder has it.
    venue.nodes.history.discard_beyond_mb = Some(1);
    assert!(loses(&venue, |_| {}));

    venue.nodes.history.everything = true;
    assert!(!loses(&venue, |_| {}));
    venue.files[0].1 = venue.nodes.clone();
    assert!(loses(&venue, |it| it.history.everything = false));
    assert!(!loses(&venue, |it| (it.history.everything, it.store) = (false, store("new"))));
}

#[test]
fn a_store_that_the_nodes_use_must_stay() {
    let mut venue = venue();
    venue.files[0].1.store = store("old");
    let outcomes = [None, store("new"), store("old")].map(|store| loses(&venue, |it| it.store = store));
    assert_eq!(outcomes, [true, true, false]);
}

#[test]
fn an_archive_goes_only_if_its_blocks_are_seen_elsewhere() {
    assert!(!loses(&venue(), remove_both));
    for is_silent in [false, true] {
        let mut venue = discarding();
        venue.now.reports.retain(|node, _| !is_silent || ![OLD, NEW].contains(node));
        assert!(loses(&venue, remove_both));
        assert!(loses(&venue, |it| (it.followers, it.history.discard_beyond_mb) = (Vec::new(), None)));
        assert!(loses(&venue, |it| (it.followers, it.store) = (Vec::new(), store("empty"))));
        assert!(!loses(&venue, |_| {}));
    }
}

#[test]
fn replicas_that_have_yet_to_restart_without_their_limit_keep_nothing() {
    let mut venue = venue();
    say(&mut venue, executors(), &[("archive_limit_bytes", 1_000_000)]);
    assert!(loses(&venue, remove_both));
    assert!(loses(&venue, |it| (it.followers, it.store) = (Vec::new(), store("empty"))));
}

#[test]
fn a_store_stands_in_for_an_archive_once_it_reaches_the_replicas_blocks() {
    for (last, is_up, is_lost) in [(0, 1, true), (598, 1, true), (599, 0, true), (599, 1, false)] {
        let mut venue = discarding();
        (venue.nodes.store, venue.files[0].1.store) = (store("one"), store("one"));
        say(&mut venue, executors(), &[("archive_stored_block", last), ("archive_store_up", is_up)]);
        assert_eq!(loses(&venue, remove_both), is_lost, "{last}");
    }
}

#[test]
fn an_archive_that_is_behind_or_unwell_stands_in_for_no_other() {
    let remove_old = |file: &mut ClusterFile| drop(file.followers.remove(0));
    assert!(!loses(&discarding(), remove_old));
    for flaw in [
        ("height", 63),
        ("archive_whole_from_block", 2),
        ("archive_fetching", 1),
        ("archive_damaged_pieces", 1),
    ] {
        let mut venue = discarding();
        say(&mut venue, [NEW], &[flaw]);
        assert!(loses(&venue, remove_old), "{flaw:?}");
    }
    let mut venue = discarding();
    venue.now.reports.get_mut(&NEW).unwrap().status.waiting_for = Some("an upstream".into());
    assert!(loses(&venue, remove_old));
}

#[test]
fn a_folder_that_lacks_a_change_of_members_is_refused_whatever_its_revision() {
    let (mut venue, gateway) = (venue(), NodeName(NodeId::Gateway(GatewayId(2))));
    let mut own = venue.nodes.clone();
    let theirs = &mut venue.files[0].1;
    theirs.gateways.remove(2);
    theirs.generations.insert(gateway, 1);
    let theirs = theirs.clone();
    assert!(venue.check_folder(&theirs).is_ok());

    own.generations.insert(NodeName(NEW), 2);
    assert!(venue.check_folder(&own).unwrap_err().contains("gateway-2"));
    assert!(theirs.check_successor(&own).unwrap_err().contains("gateway-2"));
    // Each has had an edit of its own.
    own.generations.insert(gateway, 1);
    assert!(venue.check_folder(&own).is_err());
    own.generations.insert(gateway, 2);
    assert!(venue.check_folder(&own).is_ok());
}

#[test]
fn a_plan_is_neither_handed_out_nor_withdrawn_while_the_venue_is_down() {
    let mut venue = venue();
    let (unplanned, epoch) = (venue.nodes.clone(), Epoch(1));
    let planned = ClusterFile {
        epoch: Some(NamedEpoch { number: epoch, id: 7, ..NamedEpoch::default() }),
        ..unplanned.clone()
    };
    let passes = |venue: &Running| {
        [&unplanned, &planned].map(|cluster| {
            Rollout { cluster, earlier: cluster, without: &[] }.check_nodes(&venue.now).is_ok()
        })
    };
    assert_eq!(passes(&venue), [true, false]);
    say(&mut venue, [PRIMARY], &[("epoch_planned", 1), ("epoch", 1), ("epoch_id", 7)]);
    assert_eq!(passes(&venue), [false, false]);
    say(&mut venue, [PRIMARY], &[("epoch_tag", 9)]);
    assert_eq!(passes(&venue), [false, true]);
    say(&mut venue, [PRIMARY], &[("epoch_tag", 0), ("height", Height(1_001).in_epoch(epoch).0)]);
    assert_eq!(passes(&venue), [false, true]);
}

#[test]
fn a_gateway_depends_on_the_relays_that_it_started_with() {
    let (mut venue, gateway) = (venue(), NodeId::Gateway(GatewayId(0)));
    let [first, second] = [0, 1].map(|it| NodeId::Relay(RelayId(it)));
    let may_stop = |venue: &Running| Clearance::to_stop(&[first], &venue.nodes, &venue.now).ok;
    let mut uses = |node, source: NodeId| {
        say(&mut venue, [node], &[("needs_restart", 1)]);
        venue.now.reports.get_mut(&node).unwrap().status.add(
            "feed_source",
            &[("source", &source.to_string())],
            1.0,
        );
        may_stop(&venue)
    };
    assert!(!uses(gateway, first));
    assert!(uses(gateway, second));
    // Relays that started with different files may name each other.
    assert!(!uses(second, second));
}
