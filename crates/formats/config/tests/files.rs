//! Host lists and cluster files, good and bad.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::{TempDir, tempdir};
use tidewater_config::{Address, ClusterFile, Edit, Folder, HostList, keys};
use tidewater_types::{NodeId, ReplicaId};

const EXAMPLE: &str = include_str!("../../../../deploy/hosts.toml");

fn load_hosts(dir: &TempDir, text: &str) -> Result<HostList, String> {
    let path = dir.path().join("hosts.toml");
    fs::write(&path, text).unwrap();
    HostList::load(&path).map_err(|error| error.to_string())
}

fn provision(dir: &TempDir, text: &str) -> ClusterFile {
    load_hosts(dir, text).unwrap().provision(&Folder::new(dir.path())).unwrap()
}

fn names_in(path: &Path) -> Vec<String> {
    let mut names: Vec<_> =
        fs::read_dir(path).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// The number of the first line of `text` that holds `needle`.
fn line_of(text: &str, needle: &str) -> usize {
    1 + text.lines().position(|line| line.contains(needle)).unwrap()
}

#[test]
fn a_host_gets_its_own_secrets_and_no_others() {
    let dir = tempdir().unwrap();
    let cluster = provision(&dir, EXAMPLE);
    let host = cluster.folder.host("10.0.0.20");
    assert_eq!(names_in(host.path()), ["ca.pem", "certs", "cluster.toml"]);
    assert_eq!(names_in(&host.path().join("certs")), ["worker-0-0.key", "worker-0-0.pem"]);
    for secret in
        [host.path().join("certs/worker-0-0.key"), cluster.folder.operator_key(), cluster.folder.ca_key()]
    {
        assert_eq!(fs::metadata(secret).unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert_eq!(
        ClusterFile::load(&host.cluster_file()).unwrap(),
        ClusterFile { folder: host, ..cluster.clone() }
    );
    assert!(cluster.nodes().all(|node| cluster.admin_address(node).host() == "127.0.0.1"));
    assert!(!cluster.emulate);
    assert_eq!(cluster.layout().round_trip_us(ReplicaId(3), ReplicaId(6)), 24_000);
    assert_ne!(provision(&tempdir().unwrap(), EXAMPLE).genesis, cluster.genesis);
}

#[test]
fn moving_a_replica_changes_only_its_addresses() {
    let dir = tempdir().unwrap();
    let before = provision(&dir, EXAMPLE);
    let authority = fs::read(before.folder.ca_certificate()).unwrap();
    fs::remove_file(before.folder.operator_key()).unwrap();
    let after = provision(&dir, &EXAMPLE.replace("10.0.1.11", "new.example"));

    assert_eq!(after.venue_id(), before.venue_id());
    assert_eq!(fs::read(after.folder.host("new.example").ca_certificate()).unwrap(), authority);
    for node in before.nodes() {
        assert_eq!(
            after.peer_address(node) != before.peer_address(node),
            node.replica() == Some(ReplicaId(4)),
            "{node}"
        );
    }
}

#[test]
fn workers_are_added_in_one_edit_and_removed_in_two_and_nothing_else_moves() {
    let dir = tempdir().unwrap();
    let first = provision(&dir, EXAMPLE);
    let fewer = EXAMPLE.replace("shards = 2", "shards = 1").replace(", \"10.0.0.21\"", "");
    let shrinking = provision(&dir, &fewer);
    assert_eq!(shrinking, ClusterFile { keep_shards: Some(1), ..first.clone() });

    let edit = |edit| load_hosts(&dir, &fewer).unwrap().provision_replacing(&first.folder, &edit);
    assert_eq!(edit(Edit { is_stopped: true, ..Edit::default() }).unwrap().1, Some(Vec::new()));
    assert_eq!(ClusterFile::load(&first.folder.cluster_file()).unwrap(), shrinking);

    let (shrunk, _) = edit(Edit { are_retired: true, ..Edit::default() }).unwrap();
    assert_eq!((shrunk.shards, shrunk.keep_shards), (1, None));
    let grown = provision(&dir, EXAMPLE);
    assert_eq!([shrunk.venue_id(), grown.venue_id()], [first.venue_id(); 2]);
    for node in first.nodes() {
        assert_eq!(grown.admits(node, 0).is_ok(), shrunk.contains(node), "{node}");
        assert!(!shrunk.contains(node) || grown.peer_address(node) == first.peer_address(node), "{node}");
    }
}

#[test]
fn a_hundred_followers_cost_the_replicas_two_streams() {
    let dir = tempdir().unwrap();
    let followers = (0..100)
        .map(|it| format!("{{ number = {it}, region = 1, host = '10.0.1.40' }},"))
        .collect::<String>();
    let cluster = provision(
        &dir,
        &EXAMPLE.replace("{ number = 0, region = 0, host = \"10.0.0.40\", archive = true },", &followers),
    );
    let fed_by = |node| cluster.followers.iter().filter(|follower| follower.upstreams[0].0 == node).count();
    let executors = ReplicaId::all().map(|replica| (replica, fed_by(NodeId::Executor(replica))));
    assert!(
        executors.clone().all(|(replica, fed)| fed == 0 || cluster.layout().regions[replica.index()] == 1)
    );
    assert_eq!(executors.map(|(_, fed)| fed).sum::<usize>(), 2);
    assert!(cluster.nodes().all(|node| fed_by(node) <= 4));
    let may_feed =
        |node| cluster.followers.iter().filter(|it| it.upstreams.iter().any(|up| up.0 == node)).count();
    assert!(cluster.nodes().all(|node| may_feed(node) <= 12));
    let on_executors = cluster.followers.iter().filter(|it| matches!(it.upstreams[2].0, NodeId::Executor(_)));
    assert_eq!(on_executors.count(), 10);
}

#[test]
fn a_mistake_in_a_host_list_names_its_line_and_key() {
    let dir = tempdir().unwrap();
    for (good, bad, complaint) in [
        ("version = 1", "version = 2", "`version`: this build reads only files that say version = 1"),
        ("shards = 2", "shards = 0", "`shards`: must be from 1 to 64"),
        ("shards = 2", "shards = two", "`shards`: "),
        ("shards = 2", "shard = 2", "`shard`: unknown field"),
        ("[20, 24, 0]", "[20, 25, 0]", "`round_trips_ms[2][1]`: must equal round_trips_ms[1][2]"),
        ("[20, 24, 0]", "[20, nan, 0]", "`round_trips_ms[2][1]`: must be from 0 to 1000"),
        ("region = 2", "region = 3", "`replica[5].region`: must be below 3"),
        ("\"10.0.1.11\"", "\"../etc\"", "`replica[4].host`: \"../etc\" is neither"),
        ("\"10.0.1.11\"", "17", "`replica[4].host`: invalid type"),
        ("home = 3", "home = 7", "`gateway[1].home`: must be a replica's number"),
        ("follower = 0", "follower = 1", "`gateway[0].follower`: there is no such follower"),
    ] {
        let error = load_hosts(&dir, &EXAMPLE.replacen(good, bad, 1)).unwrap_err();
        assert!(
            error.contains(&format!("hosts.toml:{}: {complaint}", line_of(EXAMPLE, good))),
            "{bad}: {error}"
        );
    }
}

#[test]
fn an_empty_file_is_not_taken_for_another_version() {
    assert!(load_hosts(&tempdir().unwrap(), "").unwrap_err().contains("hosts.toml: the file is empty"));
}

#[test]
fn a_mistake_in_a_cluster_file_names_its_line_and_key() {
    let dir = tempdir().unwrap();
    let path = provision(&dir, EXAMPLE).folder.cluster_file();
    let text = fs::read_to_string(&path).unwrap();
    for (good, bad, complaint) in [
        (
            "10.0.1.10:7001",
            "10.0.0.10:7000",
            "`replica[3].executor`: 10.0.0.10:7000 is also `replica[0].primary`",
        ),
        ("10.0.1.10:7001", "10.0.1.10", "`replica[3].executor`: \"10.0.1.10\" is not an address"),
        ("operator = \"", "operator = \"00", "`genesis.operator`: a public key is 64 hex digits"),
        (
            "\"executor-0\"",
            "\"follower-0\"",
            "`follower[0].upstreams[0]`: must be an executor or an earlier follower",
        ),
    ] {
        fs::write(&path, text.replacen(good, bad, 1)).unwrap();
        let error = ClusterFile::load(&path).unwrap_err().to_string();
        assert!(
            error.contains(&format!("cluster.toml:{}: {complaint}", line_of(&text, good))),
            "{bad}: {error}"
        );
    }
}

#[test]
fn files_saved_on_windows_read_the_same() {
    let dir = tempdir().unwrap();
    let plain = provision(&dir, EXAMPLE);
    assert_eq!(provision(&dir, &format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n"))), plain);

    let path = dir.path().join("windows.key");
    fs::write(&path, format!("\u{feff}{}\r\n", "AB".repeat(32))).unwrap();
    assert_eq!(keys::read(&path).unwrap().to_bytes(), [0xab; 32]);
    assert!(keys::write(&path, &keys::generate()).is_err(), "a key must never be overwritten");
}

#[test]
fn utf_16_is_named_with_or_without_its_mark() {
    let dir = tempdir().unwrap();
    let path = dir.path().join("file");
    for mark in ["", "\u{feff}"] {
        let bytes: Vec<u8> = format!("{mark}{EXAMPLE}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        fs::write(&path, bytes).unwrap();
        for error in [HostList::load(&path).unwrap_err(), keys::read(&path).unwrap_err()] {
            assert!(error.to_string().ends_with("must be saved as UTF-8"), "{error}");
        }
    }
}

#[test]
fn a_pasted_character_and_a_missing_key_are_named() {
    let dir = tempdir().unwrap();
    let complaint = |good, bad| load_hosts(&dir, &EXAMPLE.replace(good, bad)).unwrap_err();
    assert!(complaint("shards = 2", "shards =\u{a0}2").contains("U+00A0"));
    assert!(complaint("shards = 2", "").ends_with("hosts.toml:1: missing field `shards`"));
}

#[test]
fn addresses_keep_their_spelling() {
    for text in ["10.0.0.1:7000", "[::1]:7000", "replica-3.example.com:1"] {
        assert_eq!(text.parse::<Address>().unwrap().to_string(), text);
    }
    for text in ["::1:7000", "host:0", "host:65536", ":7000", "two words:7000"] {
        assert!(text.parse::<Address>().is_err(), "{text}");
    }
}

#[test]
fn the_pace_suits_the_workers_that_share_a_machine_unless_it_is_given() {
    let pace_us = |settings: &str, workers: &str| {
        let replicas: String = (0..7)
            .map(|number| format!("[[replica]]\nregion = 0\nhost = \"r{number}\"\n{workers}\n"))
            .collect();
        let text = format!(
            "version = 1\n{settings}\nround_trips_ms = [[2]]\n{replicas}[[gateway]]\nhome = 0\nhost = \"g\"\n"
        );
        provision(&TempDir::new().unwrap(), &text).pace_us
    };
    assert_eq!(pace_us("shards = 1", ""), 2_000);
    assert_eq!(pace_us("shards = 4", ""), 4_000);
    assert_eq!(pace_us("shards = 16", ""), 8_000);
    assert_eq!(pace_us("shards = 4", r#"workers = ["a", "b", "c", "d"]"#), 2_000);
    assert_eq!(pace_us("shards = 4", r#"workers = ["a", "a", "a", "d"]"#), 3_000);
    assert_eq!(pace_us("shards = 4\npace_us = 1500", ""), 1_500);
}
