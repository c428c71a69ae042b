//! A venue with each host on a loopback address of its own, and with only its own folder.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use tidewater_config::{ClusterFile, Folder};
use tidewater_types::NodeId;

use crate::support::{Running, all_agree, await_status, command, get, succeed};

pub struct Deployment {
    pub nodes: BTreeMap<NodeId, Running>,
    pub cluster: ClusterFile,
    pub dir: TempDir,
}

/// No two tests share an address.
pub fn host(number: u8) -> String {
    crate::weed::subnet::own_address(number + 1).to_string()
}

pub fn init(dir: &Path, replica_hosts: [u8; 7]) -> ClusterFile {
    let line = |(number, at)| format!("{{ number = {number}, region = 0, host = '{}' }}", host(at));
    let replicas = replica_hosts.into_iter().enumerate().map(line).collect::<Vec<_>>().join(", ");
    let list = format!(
        "version = 1\nshards = 2\npace_us = 10000\nround_trips_ms = [[2]]\nopen_admin = true\n\
         history = {{ snapshot_every_ms = 2000 }}\n\
         replica = [{replicas}]\n\
         gateway = [{{ number = 0, home = 0, host = '{0}', private = true }}]\n\
         follower = [{{ number = 0, region = 0, host = '{0}', archive = true }}]\n",
        host(100)
    );
    fs::write(dir.join("hosts.toml"), list).unwrap();
    succeed(dir, "init hosts.toml --dir .");
    ClusterFile::load(&Folder::new(dir).cluster_file()).unwrap()
}

impl Deployment {
    pub fn new() -> Self {
        Self::prepared_by(|_| {})
    }

    /// For a test that is not about outages.
    pub fn outlasting_stalls() -> Self {
        Self::prepared_by(|venue| crate::calm::set_calm(venue.dir.path(), true))
    }

    /// Every host runs from a copy of its folder.
    pub fn with_copies() -> Self {
        Self::prepared_by(|venue| {
            venue.cluster.nodes_by_host().into_keys().for_each(|host| venue.copy_to(host))
        })
    }

    fn prepared_by(prepare: impl FnOnce(&Self)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut venue =
            Self { nodes: BTreeMap::new(), cluster: init(dir.path(), [0, 1, 2, 3, 4, 5, 6]), dir };
        prepare(&venue);
        venue.start(|_| true);
        await_status(venue.dir.path(), all_agree);
        venue
    }

    pub fn folder_of(&self, node: NodeId) -> Folder {
        let (host, _) =
            self.cluster.nodes_by_host().into_iter().find(|(_, nodes)| nodes.contains(&node)).unwrap();
        Some(self.machine(host)).filter(|it| it.path().exists()).unwrap_or(self.cluster.folder.host(host))
    }

    fn machine(&self, host: &str) -> Folder {
        Folder::new(self.dir.path().join("machines").join(host))
    }

    /// Copies a host's folder as an operator would. Its nodes start from the copy from now on, which `init` does not change.
    pub fn copy_to(&self, host: &str) {
        let (from, to) = (self.cluster.folder.host(host), self.machine(host));
        fs::create_dir_all(to.path()).unwrap();
        assert!(
            Command::new("cp")
                .arg("-a")
                .arg(from.path().join("."))
                .arg(to.path())
                .status()
                .unwrap()
                .success()
        );
    }

    pub fn start(&mut self, which: impl Fn(NodeId) -> bool) {
        self.start_with(which, &[]);
    }

    pub fn start_with(&mut self, which: impl Fn(NodeId) -> bool, env: &[(&str, &str)]) {
        for node in self.cluster.processes().filter(|&node| which(node)) {
            let mut command = command(self.folder_of(node).path(), &format!("node {node}"));
            let log = File::options()
                .create(true)
                .append(true)
                .open(self.dir.path().join(format!("{node}.log")))
                .unwrap();
            self.nodes.insert(node, Running(command.envs(env.iter().copied()).stderr(log).spawn().unwrap()));
        }
    }

    pub fn stop(&mut self, which: impl Fn(NodeId) -> bool) {
        self.nodes.retain(|&node, _| !which(node));
    }

    pub fn set_capacity(&self, capacity: u32) {
        succeed(self.dir.path(), &format!("operator capacity {capacity}"));
    }

    pub fn capacity(&self) -> Value {
        let policy: Value =
            serde_json::from_str(&succeed(self.dir.path(), "policy --as operator --json")).unwrap();
        policy["policy"]["capacity"].clone()
    }

    pub fn admin(&self, node: NodeId, path: &str) -> (u16, String) {
        get(&format!("http://{}/{path}", self.cluster.admin_address(node)), None)
    }
}

pub fn in_replicas(numbers: &[u8]) -> impl Fn(NodeId) -> bool {
    |node| node.replica().is_some_and(|replica| numbers.contains(&replica.0))
}
