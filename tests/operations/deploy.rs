//! The runbook's steps.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, PipeWriter};
use std::process::Stdio;

use serde_json::Value;
use tidewater_types::{NodeId, ReplicaId, Shard};

use crate::deployment::{Deployment, host, in_replicas, init};
use crate::steps::Steps;
use crate::support::{
    Running, all_agree, await_status, command, eventually, fail, room_for_a_venue, succeed,
};

const LOAD: &str = r#"
name = "rolling-restart"
seed = 1
seconds = 10
venue = { markets = 3, accounts = 20, topology = "metro" }

[[group]]
name = "traders"
senders = 20
role = "owner"
rate = 500
mix = { quote = 45, cancel = 45, take = 10 }
region = 0
"#;

#[test]
fn a_replica_is_replaced_at_another_address_and_then_carries_the_quorum() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::new());
    assert!(fail(venue.dir.path(), "markets --as alice").contains("alice.key"), "there are no built-in keys");
    venue.stop(in_replicas(&[1]));
    venue.set_capacity(111_000);

    venue.cluster = init(venue.dir.path(), [0, 50, 2, 3, 4, 5, 6]);
    venue.start(in_replicas(&[1]));
    await_status(venue.dir.path(), all_agree);

    venue.stop(in_replicas(&[0, 2, 3]));
    venue.set_capacity(222_000);
    assert_eq!(venue.capacity(), 222_000);
}

#[test]
fn a_rolling_restart_under_load_breaks_no_safety_promise() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::new());
    let dir = venue.dir.path().to_owned();
    fs::write(dir.join("load.toml"), LOAD).unwrap();
    succeed(&dir, "bench load.toml --step setup --cluster .");
    let steps =
        Steps::begin(["conduct", "generate"].map(|step| {
            command(&dir, &format!("bench load.toml --step {step} --cluster . --history history"))
        }));

    let mut restart = |which: &dyn Fn(NodeId) -> bool| {
        venue.stop(which);
        venue.start(which);
        await_status(&dir, all_agree);
    };
    (0..7).for_each(|replica| restart(&in_replicas(&[replica])));
    restart(&|node| matches!(node, NodeId::Follower(_)));
    restart(&|node| matches!(node, NodeId::Gateway(_)));

    steps.finish();
    command(&dir, "bench load.toml --step check --history history --report report.json").output().unwrap();
    let report: Value = serde_json::from_slice(&fs::read(dir.join("report.json")).unwrap()).unwrap();
    assert!(report["executed"].as_u64().unwrap() > 0);
    for (promise, count) in report["violations"].as_object().unwrap() {
        let is_about_time =
            ["wrongly_throttled", "late", "unfair", "stalled", "slow_failover"].contains(&promise.as_str());
        assert!(is_about_time || count == 0, "{promise}: {:#}", report["examples"]);
    }
}

#[test]
fn four_replicas_wait_after_a_power_cut_until_the_operator_forces_a_start() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::new());
    venue.set_capacity(333_000);
    await_status(venue.dir.path(), |status| status["capacity_per_s"] == 333_000.0 && all_agree(status));
    venue.stop(|node| node.replica().is_some());

    let (survivors, primary) = ([0, 1, 2, 3], NodeId::Primary(ReplicaId(0)));
    venue.start(in_replicas(&survivors));
    await_status(venue.dir.path(), |status| {
        status["problems"].to_string().contains("4 of 7 replicas are in reach")
    });
    assert_eq!(venue.admin(primary, "health").0, 200);
    let (code, reason) = venue.admin(primary, "ready");
    assert!(code == 503 && reason.contains("a leader"), "{code} {reason}");
    assert!(venue.admin(primary, "metrics").1.contains("\ntidewater_ready{node=\"primary-0\"} 0.0\n"));

    venue.follow_manual("## Force a start", |node| node.replica().is_none() || in_replicas(&survivors)(node));
    await_status(venue.dir.path(), |status| status["ready_nodes"] == 4 * 4 + 2);
    assert_eq!(venue.capacity(), 333_000);
    eventually("a ready primary", || venue.admin(primary, "ready") == (200, "ok\n".to_owned()));

    // They stay out until they have the cluster file, and then need no restart.
    venue.start(in_replicas(&[4, 5, 6]));
    venue.await_problem("the epoch that its cluster file names, which here is 0");
    venue.hand_out(|_| true);
    await_status(venue.dir.path(), all_agree);
}

#[test]
fn every_metric_that_the_alerts_and_the_manual_name_is_exported() {
    let (_turn, venue) = (room_for_a_venue(), Deployment::with_customer());
    // A stage is exported once a trader's message has passed it.
    succeed(venue.dir.path(), "cancel-all --as ann");
    crate::support::succeed(venue.dir.path(), r#"operator list-market A"B 100 --tick 1 --lot 1"#);
    crate::support::eventually("a mark, with its symbol escaped", || {
        venue.admin(NodeId::Primary(ReplicaId(0)), "metrics").1.contains(r#"market="A\"B"} 100"#)
    });
    let exported: String = venue.cluster.processes().map(|node| venue.admin(node, "metrics").1).collect();
    let text = [
        include_str!("../../deploy/alerts.yml"),
        include_str!("../../docs/operations.md"),
        include_str!("../../docs/diagnosing.md"),
    ]
    .concat();
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    let names: Vec<&str> = words.filter(|word| word.starts_with("tidewater_")).collect();
    assert!(names.len() > 10);
    // This venue has no store, outvoted replica or public certificate, without which those are not exported. Other tests read them.
    let absent = ["tidewater_archive_store_", "tidewater_outvoted", "tidewater_public_certificate_expiry_"];
    // Nor need any of its workers or gateways have been late.
    let absent = [&absent[..], &["tidewater_late_worker", "tidewater_gateway_wait_"]].concat();
    let is_due = |name: &&str| !absent.iter().any(|it| name.starts_with(it));
    for name in names.into_iter().filter(is_due) {
        assert!(exported.contains(&format!("\n{name}{{")), "{name}");
    }
    let helps = exported.lines().filter_map(|line| line.strip_prefix("# HELP ")?.split_once(' '));
    let unexplained: BTreeMap<_, _> = helps.filter(|(_, help)| help.len() < 8).collect();
    assert!(unexplained.is_empty(), "add these to the node's metrics/help.rs: {unexplained:?}");
    for line in ["seconds histogram\n", "seconds_count{", "seconds_bucket{le=\"+Inf\","] {
        assert!(exported.contains(&format!("tidewater_gateway_latency_{line}")), "{line}");
    }
}

#[test]
fn a_node_refuses_a_folder_that_is_in_use_or_not_its_own() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::new());
    let [first, second] = [0, 1].map(|shard| NodeId::Worker(ReplicaId(0), Shard(shard)));
    let folder = venue.folder_of(first);
    assert!(fail(folder.path(), "node worker-0-0").contains("another process is running worker-0-0"));
    assert!(fail(folder.path(), "node worker-0-2").contains("has no worker-0-2"));
    assert!(fail(folder.path(), "node worker-1-0").contains("worker-1-0.pem"));

    venue.stop(|_| true);
    fs::remove_dir_all(folder.data(first)).unwrap();
    fs::rename(folder.data(second), folder.data(first)).unwrap();
    assert!(fail(folder.path(), "node worker-0-0").contains("belongs to another node or venue"));
}

fn pipe_with_no_reader() -> PipeWriter {
    io::pipe().unwrap().1
}

#[test]
fn output_that_nobody_reads_changes_no_exit_code() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    init(dir.path(), [0, 1, 2, 3, 4, 5, 6]);
    for (words, code) in [
        ("sim --seed 3 --trace", 0),
        ("sim --seeds 1", 0),
        ("init hosts.toml --dir .", 0),
        ("keygen carol", 0),
        ("status", 1),
        ("verify nowhere", 2),
    ] {
        let mut command = command(dir.path(), words);
        let status = command.stdout(pipe_with_no_reader()).stderr(pipe_with_no_reader()).status().unwrap();
        assert_eq!(status.code(), Some(code), "{words}");
    }
}

#[test]
fn a_node_outlives_a_log_that_cannot_be_written() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let cluster = init(dir.path(), [0, 1, 2, 3, 4, 5, 6]);
    let mut venue = Deployment { nodes: BTreeMap::new(), cluster, dir };
    let full_disk = || File::options().write(true).open("/dev/full").unwrap();
    for (number, node) in venue.cluster.processes().enumerate() {
        let log = if number % 2 == 0 { Stdio::from(pipe_with_no_reader()) } else { full_disk().into() };
        let mut command = command(venue.folder_of(node).path(), &format!("node {node}"));
        venue.nodes.insert(node, Running(command.stderr(log).spawn().unwrap()));
    }
    await_status(venue.dir.path(), |status| {
        venue.nodes.values_mut().for_each(|node| assert_eq!(node.0.try_wait().unwrap(), None));
        all_agree(status)
    });
}

#[test]
fn status_reaches_a_node_whose_admin_address_is_another_hosts_loopback_and_strangers_do_not() {
    let _turn = room_for_a_venue();
    let (dir, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (mut cluster, mut stranger) =
        (init(dir.path(), [0, 1, 2, 3, 4, 5, 6]), init(other.path(), [0, 1, 2, 3, 4, 5, 6]));
    let folder = cluster.folder.host(&host(100));
    // Hosts have a loopback each, so the node's is at an address that the operator's file does not have.
    let address = |number| format!("{}:7777", host(number)).parse().unwrap();
    cluster.gateways[0].admin = address(101);
    cluster.save(&folder).unwrap();
    cluster.gateways[0].admin = address(102);
    cluster.save(&cluster.folder).unwrap();
    let _gateway = Running(command(folder.path(), "node gateway-0").stderr(Stdio::null()).spawn().unwrap());
    let says = |dir: &std::path::Path, words: &str| {
        String::from_utf8(command(dir, "status").output().unwrap().stdout).unwrap().contains(words)
    };
    eventually("the gateway's answer", || says(dir.path(), "gateway-0 is waiting for"));

    let anonymous = tidewater_config::tls::client_config(&cluster.folder.ca_certificate()).unwrap();
    let name = tidewater_config::tls::GATEWAY_NAME.try_into().unwrap();
    let connection = tokio_rustls::rustls::ClientConnection::new(anonymous, name).unwrap();
    let socket = std::net::TcpStream::connect(format!("{}:7777", host(100))).unwrap();
    let refusal = io::read_to_string(tokio_rustls::rustls::StreamOwned::new(connection, socket)).unwrap_err();
    assert!(refusal.to_string().contains("CertificateRequired"), "{refusal}");

    (stranger.gateways[0].admin, stranger.gateways[0].clients) =
        (address(101), format!("{}:1", host(101)).parse().unwrap());
    stranger.save(&stranger.folder).unwrap();
    assert!(says(other.path(), "gateway-0 does not answer: a node of another venue"));
}

#[test]
fn no_setting_of_the_log_level_hides_why_a_node_stopped() {
    let dir = tempfile::tempdir().unwrap();
    init(dir.path(), [0, 1, 2, 3, 4, 5, 6]);
    for setting in ["warning", "WARN", "verbose", "off", "", "tidewater_net=debug", "=,="] {
        let output = command(dir.path(), "node primary-0").env("TIDEWATER_LOG", setting).output().unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(log.contains("primary-0.pem"), "{setting}: {log}");
        assert_eq!(log.contains("ignoring"), ["verbose", "=,="].contains(&setting), "{setting}: {log}");
    }
}
