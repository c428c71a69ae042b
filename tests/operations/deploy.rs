//! The runbook's steps.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, PipeWriter};
use std::process::Stdio;

use serde_json::Value;
use tidewater_bench::clock;
use tidewater_types::{NodeId, ReplicaId, Shard};

use crate::deployment::{Deployment, in_replicas, init};
use crate::support::{
    Running, all_agree, await_status, command, eventually, fail, one_venue_at_a_time, succeed,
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
    let (_turn, mut venue) = (one_venue_at_a_time(), Deployment::new());
    assert!(fail(venue.dir.path(), "markets --as alice").contains("alice.key"), "there are no built-in keys");
    venue.stop(in_replicas(&[1]));
    venue.set_capacity(111_000);

    venue.cluster = init(venue.dir.path(), [0, 50, 2, 3, 4, 5, 6]);
    venue.start(in_replicas(&[1]), "");
    await_status(venue.dir.path(), all_agree);

    venue.stop(in_replicas(&[0, 2, 3]));
    venue.set_capacity(222_000);
    assert_eq!(venue.capacity(), 222_000);
}

#[test]
fn a_rolling_restart_under_load_breaks_no_safety_promise() {
    let (_turn, mut venue) = (one_venue_at_a_time(), Deployment::new());
    let dir = venue.dir.path().to_owned();
    fs::write(dir.join("load.toml"), LOAD).unwrap();
    succeed(&dir, "bench load.toml --step setup --cluster .");
    let start_us = (clock::now_us() / 1_000_000 + 6) * 1_000_000;
    let steps = ["conduct", "generate"].map(|step| {
        let start = start_us / 1_000_000;
        let words = format!("bench load.toml --step {step} --cluster . --history history --start {start}");
        Running(command(&dir, &words).stdout(Stdio::null()).spawn().unwrap())
    });
    eventually("the start of the load", || clock::now_us() >= start_us);

    let mut restart = |which: &dyn Fn(NodeId) -> bool| {
        venue.stop(which);
        venue.start(which, "");
        await_status(&dir, all_agree);
    };
    (0..7).for_each(|replica| restart(&in_replicas(&[replica])));
    restart(&|node| matches!(node, NodeId::Follower(_)));
    restart(&|node| matches!(node, NodeId::Gateway(_)));

    for mut step in steps {
        assert!(step.0.wait().unwrap().success());
    }
    command(&dir, "bench load.toml --step check --history history --report report.json").output().unwrap();
    let report: Value = serde_json::from_slice(&fs::read(dir.join("report.json")).unwrap()).unwrap();
    assert!(report["executed"].as_u64().unwrap() > 0);
    for (promise, count) in report["violations"].as_object().unwrap() {
        let is_about_time = ["wrongly_throttled", "late", "unfair", "stalled"].contains(&promise.as_str());
        assert!(is_about_time || count == 0, "{promise}: {:#}", report["examples"]);
    }
}

#[test]
fn four_replicas_wait_after_a_power_cut_until_the_operator_forces_a_start() {
    let (_turn, mut venue) = (one_venue_at_a_time(), Deployment::new());
    venue.set_capacity(333_000);
    await_status(venue.dir.path(), |status| status["capacity_per_s"] == 333_000.0 && all_agree(status));
    venue.stop(|node| node.replica().is_some());

    let (survivors, primary) = ([0, 1, 2, 3], NodeId::Primary(ReplicaId(0)));
    venue.start(in_replicas(&survivors), "");
    await_status(venue.dir.path(), |status| {
        status["problems"].to_string().contains("4 of 7 replicas are in reach")
    });
    assert_eq!(venue.admin(primary, "health").0, 200);
    let (code, reason) = venue.admin(primary, "ready");
    assert!(code == 503 && reason.contains("a leader"), "{code} {reason}");
    assert!(venue.admin(primary, "metrics").1.contains("\ntidewater_ready{node=\"primary-0\"} 0.0\n"));

    venue.stop(in_replicas(&survivors));
    venue.start(in_replicas(&survivors), " --force-start");
    await_status(venue.dir.path(), |status| status["ready_nodes"] == 4 * 4 + 2);
    assert_eq!(venue.capacity(), 333_000);
    assert_eq!(venue.admin(primary, "ready"), (200, "ok\n".to_owned()));

    venue.start(in_replicas(&[4, 5, 6]), "");
    await_status(venue.dir.path(), all_agree);
}

#[test]
fn every_metric_that_the_alerts_and_the_manual_name_is_exported() {
    let (_turn, venue) = (one_venue_at_a_time(), Deployment::new());
    let exported: String = venue.cluster.processes().map(|node| venue.admin(node, "metrics").1).collect();
    let text = [include_str!("../../deploy/alerts.yml"), include_str!("../../docs/operations.md")].concat();
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    let names: Vec<&str> = words.filter(|word| word.starts_with("tidewater_")).collect();
    assert!(names.len() > 10);
    for name in names {
        assert!(exported.contains(&format!("\n{name}{{")), "{name}");
    }
    for line in ["seconds histogram\n", "seconds_count{", "seconds_bucket{le=\"+Inf\","] {
        assert!(exported.contains(&format!("tidewater_gateway_latency_{line}")), "{line}");
    }
}

#[test]
fn a_node_refuses_a_folder_that_is_in_use_or_not_its_own() {
    let (_turn, mut venue) = (one_venue_at_a_time(), Deployment::new());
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
    let (_turn, dir) = (one_venue_at_a_time(), tempfile::tempdir().unwrap());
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
    let (_turn, dir) = (one_venue_at_a_time(), tempfile::tempdir().unwrap());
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
