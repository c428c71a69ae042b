//! A host list of release 0.1.0, and the cluster file that its `init` made of it, still work unedited.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use tidewater_config::{ClusterFile, Folder, HostList};

fn released(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released").join(name)
}

/// Data folders are marked with the venue's id, so a released one opens only if the id stays.
#[test]
fn the_cluster_file_names_the_same_venue() {
    let cluster = ClusterFile::load(&released("cluster.toml")).unwrap();
    assert_eq!(format!("{:.16}", cluster.venue_id()), "a5b24b52370b3ce4");
    assert_eq!(cluster.history.snapshot_every_ms, 10_000);
}

#[test]
fn the_host_list_puts_every_node_where_it_was() {
    let (folder, before) =
        (tempfile::tempdir().unwrap(), ClusterFile::load(&released("cluster.toml")).unwrap());
    let mut today =
        HostList::load(&released("hosts.toml")).unwrap().provision(&Folder::new(folder.path())).unwrap();
    // A list with no private gateway gains some, after its own.
    assert!(today.gateways.drain(before.gateways.len()..).all(|gateway| gateway.is_private()));
    assert_eq!(
        (today.replicas, today.gateways, today.followers),
        (before.replicas, before.gateways, before.followers)
    );
}

/// A released SDK program or command line refuses a cluster file with any key that it does not know.
#[test]
fn a_venue_on_loopback_gets_a_cluster_file_that_the_release_can_read() {
    let keys = |path: PathBuf| -> BTreeSet<String> {
        let text = fs::read_to_string(path).unwrap();
        text.lines().filter_map(|line| line.split(' ').next()).map(String::from).collect()
    };
    let folder = tempfile::tempdir().unwrap();
    let (list, text) =
        (folder.path().join("hosts.toml"), fs::read_to_string(released("hosts.toml")).unwrap());
    fs::write(&list, text.replace("\"10.", "\"127.")).unwrap();
    HostList::load(&list).unwrap().provision(&Folder::new(folder.path())).unwrap();
    let new = &keys(folder.path().join("cluster.toml")) - &keys(released("cluster.toml"));
    assert!(new.is_empty(), "{new:?}");
}
