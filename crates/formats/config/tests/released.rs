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
    assert!(today.gateways.drain(before.gateways.len()..).all(|gateway| gateway.private));
    assert_eq!(
        (today.replicas, today.gateways, today.followers),
        (before.replicas, before.gateways, before.followers)
    );
}

/// The release's SDK and command line refuse a cluster file of another version, or with any key that they do not know.
#[test]
fn release_0_3_0_can_read_todays_cluster_file() {
    let keys = |path: PathBuf| -> BTreeSet<String> {
        let text = fs::read_to_string(path).unwrap();
        assert!(text.lines().any(|line| line == "version = 1"));
        text.lines()
            .filter(|it| !it.starts_with('#'))
            .filter_map(|it| it.split(' ').next())
            .map(String::from)
            .collect()
    };
    let folder = tempfile::tempdir().unwrap();
    HostList::load(&released("hosts.toml")).unwrap().provision(&Folder::new(folder.path())).unwrap();
    let new = &keys(folder.path().join("cluster.toml")) - &keys(released("cluster.toml"));
    assert_eq!(Vec::from_iter(new), ["number", "private"], "0.3.0 knows these two");
}

#[test]
fn a_gateway_of_a_released_file_is_private_only_if_it_says_so() {
    let text = fs::read_to_string(released("cluster.toml")).unwrap();
    let on_loopback = text.replace("\"10.", "\"127.");
    for (text, private) in [
        (text.replace("10.0.1.30", "127.0.1.30"), [false; 3]),
        (on_loopback.replace("home = 3", "home = 3\nprivate = true"), [false, true, false]),
        (on_loopback.replace("home = 5", "home = 5\nnames = ['a.example.com']"), [false; 3]),
        (on_loopback.replace("region = 2", "region = 2\nlisted = 0"), [false; 3]),
    ] {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("cluster.toml");
        let file = ClusterFile::parse(&text, &path).unwrap();
        assert_eq!(Vec::from_iter(file.gateways.iter().map(|it| it.private)), private);
        file.save(&file.folder).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap().matches("\nprivate = ").count(), 3);
        assert_eq!(ClusterFile::load(&path).unwrap().gateways, file.gateways);
    }
}
