//! Whether nodes may be stopped, and a runbook may go on, by what they report.

use std::time::Instant;

use tidewater_cluster::Report;
use tidewater_config::{Address, ClusterFile, Folder, HostList, NodeName};
use tidewater_monitor::{Clearance, Overview, Sample, Upgrade};
use tidewater_types::epoch::Plan;
use tidewater_types::{Epoch, GatewayId, NodeId, ReplicaId, Shard};

const PRIMARY: NodeId = NodeId::Primary(ReplicaId(3));

/// The example venue, with relays. Every node is ready.
fn venue() -> (ClusterFile, Sample) {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("hosts.toml");
    std::fs::write(&path, include_str!("../../../../deploy/hosts.toml").replace("# relay =", "relay ="))
        .unwrap();
    HostList::load(&path).unwrap().provision(&Folder::new(dir.path())).unwrap();
    let cluster = ClusterFile::load(&Folder::new(dir.path()).cluster_file()).unwrap();
    let ready = |node| {
        let (venue, status, usage) = Default::default();
        (node, Report { node: NodeName(node), venue, responsive: true, status, usage })
    };
    let reports = cluster.nodes().map(ready).collect();
    (cluster, Sample { taken: Instant::now(), unix_s: 0.0, reports, silent: Default::default() })
}

fn worker(replica: u8) -> NodeId {
    NodeId::Worker(ReplicaId(replica), Shard(0))
}

#[test]
fn a_replica_with_a_full_disk_is_not_counted_on() {
    let (cluster, mut now) = venue();
    for node in [worker(0), worker(1), NodeId::Executor(ReplicaId(2))] {
        assert!(Clearance::to_stop(&[PRIMARY], &cluster, &now).ok);
        now.reports.get_mut(&node).unwrap().status.add("disk_low", &[], 1.0);
    }
    assert!(!Clearance::to_stop(&[PRIMARY], &cluster, &now).ok);
}

#[test]
fn four_replicas_whose_workers_reach_each_other_must_be_left() {
    let (cluster, mut now) = venue();
    for (near, far) in (0..3).flat_map(|near| (3..7).map(move |far| (near, far))) {
        now.reports.get_mut(&worker(near)).unwrap().status.add(
            "linked",
            &[("replica", &far.to_string())],
            0.0,
        );
    }
    assert!(!Clearance::to_stop(&[PRIMARY], &cluster, &now).ok);
    assert!(Clearance::to_stop(&[worker(0)], &cluster, &now).ok);
}

#[test]
fn a_gateway_or_relay_that_does_not_answer_may_be_the_last() {
    let (cluster, mut now) = venue();
    let relay = cluster.nodes().find(|it| matches!(it, NodeId::Relay(_))).unwrap();
    let nodes = [NodeId::Gateway(GatewayId(0)), relay];
    now.reports.retain(|node, _| !nodes.contains(node));
    assert_eq!(nodes.map(|node| Clearance::to_stop(&[node], &cluster, &now).ok), [true; 2]);
    now.reports.retain(|node, _| node.replica().is_some());
    assert_eq!(nodes.map(|node| Clearance::to_stop(&[node], &cluster, &now).ok), [false; 2]);
}

#[test]
fn the_last_gateway_that_is_not_slow_must_stay() {
    let (cluster, mut now) = venue();
    for slow in ["gateway-1", "gateway-2"] {
        now.reports.get_mut(&PRIMARY).unwrap().status.add("slow_gateway", &[("gateway", slow)], 1.0);
    }
    let may_stop = |id| Clearance::to_stop(&[NodeId::Gateway(GatewayId(id))], &cluster, &now).ok;
    assert_eq!([0, 1].map(may_stop), [false, true]);
}

#[test]
fn a_node_with_a_wrong_clock_or_other_members_is_named_as_a_problem() {
    for name in ["wall_clock_seconds", "members_digest"] {
        let (cluster, mut now) = venue();
        for (&node, report) in &mut now.reports {
            let error = if [PRIMARY, worker(2)].contains(&node) { 600.0 } else { 0.0 };
            report.status.add(name, &[], f64::from(cluster.members_digest()) + error);
        }
        let Overview { problems, warnings, .. } = Overview::new(&cluster, &now, &now);
        assert_eq!(Vec::from_iter(problems.iter().map(|it| it.0.0)), [PRIMARY], "{name}");
        assert_eq!(warnings.concat().contains("worker-2-0 has a clock"), name == "wall_clock_seconds");
    }
}

#[test]
fn a_store_that_is_down_is_warned_of_though_no_span_is_due() {
    for is_up in [true, false] {
        let (cluster, mut now) = venue();
        now.reports.get_mut(&NodeId::Executor(ReplicaId(2))).unwrap().status.add(
            "archive_store_up",
            &[],
            is_up.into(),
        );
        assert_eq!(Overview::new(&cluster, &now, &now).warnings.concat().contains("the store"), !is_up);
    }
}

#[test]
fn a_store_that_is_silent_is_warned_of_before_any_request_fails() {
    for (waited_s, is_silent) in [(3.0, false), (12.0, true)] {
        let (cluster, mut now) = venue();
        let status = &mut now.reports.get_mut(&NodeId::Executor(ReplicaId(2))).unwrap().status;
        status.add("archive_store_up", &[], 1.0);
        status.add("archive_store_wait_seconds", &[], waited_s);
        assert_eq!(Overview::new(&cluster, &now, &now).warnings.concat().contains("the store"), is_silent);
    }
}

/// The first `count` primaries are in one history, at block 900 and under rules 5. The others are in another, at 200 and under rules 4.
/// The cluster file names the history of the `planned` epoch.
fn two_histories(
    count: u8,
    first: (u32, u32),
    second: (u32, u32),
    second_trades: bool,
    planned: u16,
) -> (ClusterFile, Sample) {
    let (cluster, mut now) = venue();
    for replica in ReplicaId::all() {
        let is_first = replica.0 < count;
        let ((epoch, tag), height, rules) = if is_first { (first, 900, 5) } else { (second, 200, 4) };
        let (status, trades) =
            (&mut now.reports.get_mut(&NodeId::Primary(replica)).unwrap().status, !is_first && second_trades);
        status.waiting_for = (!trades).then(|| "a leader".into());
        status.add("build", &[("rules", "5")], 1.0);
        let names = ["epoch", "epoch_tag", "committed_height", "rules", "rules_required", "caught_up"];
        for (name, value) in names.into_iter().zip([epoch, tag, height, rules, rules, trades.into()]) {
            status.add(name, &[], value.into());
        }
    }
    now.disregard_strays(Plan { epoch: Epoch(planned), ..Plan::default() });
    (cluster, now)
}

#[test]
fn machines_of_a_history_that_was_given_up_say_nothing_of_the_venues_height_or_rules() {
    for (strays, theirs, ours) in [(1, (10, 7), (0, 0)), (3, (10, 7), (10, 8))] {
        let (cluster, now) = two_histories(strays, theirs, ours, true, ours.0 as u16);
        assert_eq!(now.committed_height(), Some(200));
        let upgrade = Overview::new(&cluster, &now, &now).upgrade.unwrap();
        assert_eq!((upgrade.rules, upgrade.required_rules, upgrade.newest_rules), (4, 4, 5));
    }
}

/// The four may be empty, or old.
#[test]
fn three_survivors_are_not_taken_for_strays_beside_four_that_do_not_trade() {
    assert_eq!(two_histories(3, (10, 7), (0, 0), false, 10).1.committed_height(), Some(900));
}

#[test]
fn a_stray_says_nothing_of_a_stopped_venues_rules() {
    let (cluster, now) = two_histories(1, (10, 7), (0, 0), false, 0);
    let upgrade = Overview::new(&cluster, &now, &now).upgrade.unwrap();
    assert_eq!(upgrade.rules, 4);
}

#[test]
fn an_upgrade_that_is_not_final_names_the_old_bugs_and_the_way_back_that_is_left() {
    let (mut cluster, _) = venue();
    for (rules, names_an_epoch, way_back) in [
        (5, false, "any node can go back to release 0.5.0"),
        (5, true, "No node can go back to a release before 0.6.0"),
        (6, true, "any node can go back to release 0.6.0"),
    ] {
        cluster.epoch = names_an_epoch.then(Default::default);
        let said = Upgrade { rules, required_rules: rules, newest_rules: 7 }.describe(&cluster).unwrap();
        assert!(said.contains("keeps the bugs that rules 7 fix") && said.contains(way_back), "{said}");
    }
    assert_eq!(Upgrade { rules: 7, required_rules: 7, newest_rules: 7 }.describe(&cluster), None);
}

#[test]
fn links_that_cannot_use_bbr_are_warned_of() {
    for (links, expected) in [(0.0, false), (6.0, true)] {
        let (cluster, mut now) = venue();
        for node in [worker(2), worker(3)] {
            now.reports.get_mut(&node).unwrap().status.add("links_without_bbr", &[], links);
        }
        let warnings = Overview::new(&cluster, &now, &now).warnings.concat();
        assert_eq!(warnings.contains("worker-2-0 and 1 more, which cannot use BBR"), expected);
    }
}

#[test]
fn markets_that_one_oracle_prices_are_warned_of() {
    for (serving, oracles, markets, expected) in
        [(1.0, 1.0, 2.0, true), (1.0, 3.0, 2.0, false), (1.0, 1.0, 0.0, false), (0.0, 1.0, 2.0, false)]
    {
        let (cluster, mut now) = venue();
        let status = &mut now.reports.get_mut(&NodeId::Executor(ReplicaId(2))).unwrap().status;
        for (name, value) in [("serving", serving), ("oracles_counted", oracles), ("markets_open", markets)] {
            status.add(name, &[], value);
        }
        let warnings = Overview::new(&cluster, &now, &now).warnings.concat();
        assert_eq!(warnings.contains("One oracle sets every mark"), expected, "{warnings}");
    }
}

#[test]
fn a_public_gateway_beside_a_key_that_can_speak_for_the_oracles_is_warned_of() {
    let (mut cluster, now) = venue();
    let is_warned = |cluster: &ClusterFile| {
        Overview::new(cluster, &now, &now).warnings.concat().contains("The public gateway-0 shares")
    };
    assert!(!is_warned(&cluster));
    cluster.gateways[3].clients = Address::new("10.0.0.99", 7000).unwrap();
    for host in ["10.0.0.99", "10.0.0.11", "10.0.0.20"] {
        cluster.gateways[0].clients = Address::new(host, 7100).unwrap();
        assert!(is_warned(&cluster), "{host}");
    }
}

#[test]
fn nodes_that_no_datagram_reaches_are_warned_of() {
    let (cluster, mut now) = venue();
    assert!(!Overview::new(&cluster, &now, &now).warnings.concat().contains("UDP"));
    for (node, peer) in [(worker(0), "worker-5-0"), (worker(1), "worker-5-0"), (worker(1), "worker-6-0")] {
        now.reports.get_mut(&node).unwrap().status.add("datagrams_blocked", &[("peer", peer)], 1.0);
    }
    let warnings = Overview::new(&cluster, &now, &now).warnings.concat();
    assert!(
        warnings.contains("worker-5-0 and 1 more, which other regions cannot reach over UDP"),
        "{warnings}"
    );
}
