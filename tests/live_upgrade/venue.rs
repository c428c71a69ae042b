//! A deployed venue with a store and relays, each of whose nodes runs any of three releases.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;
use tidewater_config::{ClusterFile, Folder};
use tidewater_types::NodeId;
use tidewater_types::release::Release;

use crate::calm::OUTLAST_STALLS;
use crate::last_release::binary_of;
use crate::weed::subnet::own_address;
use crate::weed::{KEY_ID, Running, SECRET, Server, URL};

pub const PATIENCE: Duration = Duration::from_secs(180);

/// Tries until `attempt` succeeds, and fails with its last complaint.
#[track_caller]
pub fn eventually<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let start = Instant::now();
    loop {
        match attempt() {
            Ok(result) => return result,
            Err(complaint) => assert!(start.elapsed() < PATIENCE, "{complaint}"),
        }
        thread::sleep(Duration::from_millis(100));
    }
}

pub fn said(Output { stdout, stderr, .. }: &Output) -> String {
    String::from_utf8_lossy(&[&stdout[..], stderr].concat()).into_owned()
}

pub struct Venue {
    nodes: BTreeMap<NodeId, Running>,
    installed: BTreeMap<NodeId, Release>,
    _store: Running,
    endpoint: String,
    /// The release that it is upgraded from.
    pub old: Release,
    pub cluster: ClusterFile,
    pub dir: TempDir,
}

impl Venue {
    /// That release makes it, and runs it.
    pub fn new(old: Release) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let objects = dir.path().join("objects");
        fs::create_dir(&objects).unwrap();
        let server = Server::new(&objects, 0);
        let endpoint = server.endpoint();
        let lines = |count: u8, first_host: u8, more: &dyn Fn(u8) -> String| {
            let line =
                |it| format!("{{ number = {it}, host = '{}', {} }}", own_address(first_host + it), more(it));
            (0..count).map(line).collect::<Vec<_>>().join(", ")
        };
        let region = |_| "region = 0".to_owned();
        let list = format!(
            "version = 1\nshards = 1\npace_us = 10000\nround_trips_ms = [[2]]\nopen_admin = true\n\
             history = {{ snapshot_every_ms = 2000, span_blocks = 512 }}\n\
             store = {{ url = '{URL}', endpoint = '{endpoint}', region = 'us-east-1' }}\n\
             replica = [{}]\ngateway = [{}]\nfollower = [{}]\nrelay = [{}]\n",
            lines(7, 1, &region),
            lines(2, 11, &|it| format!("home = {}, private = true", 4 * it)),
            lines(1, 21, &region),
            lines(2, 31, &region),
        );
        fs::write(dir.path().join("hosts.toml"), list).unwrap();
        let mut init = Command::new(binary_of(old));
        let made = init.args(["init", "hosts.toml", "--dir", "."]).current_dir(dir.path()).output().unwrap();
        assert!(made.status.success(), "{}", said(&made));
        let cluster = ClusterFile::load(&Folder::new(dir.path()).cluster_file()).unwrap();
        let mut venue = Self {
            nodes: BTreeMap::new(),
            installed: BTreeMap::new(),
            _store: server.start(),
            endpoint,
            old,
            cluster,
            dir,
        };
        venue.install(old, |_| true);
        venue
    }

    pub fn folder_of(&self, node: NodeId) -> Folder {
        let hosts = self.cluster.nodes_by_host();
        self.cluster.folder.host(hosts.into_iter().find(|(_, nodes)| nodes.contains(&node)).unwrap().0)
    }

    pub fn command(&self, release: Release, dir: &Path, words: &str) -> Command {
        let mut command = Command::new(binary_of(release));
        command
            .current_dir(dir)
            .args(words.split(' '))
            .env("TIDEWATER_DIR", dir)
            .envs([("TIDEWATER_FRUGAL", "1"), OUTLAST_STALLS]);
        command.env("AWS_ENDPOINT_URL", &self.endpoint).env("NO_PROXY", "*");
        command.env("AWS_ACCESS_KEY_ID", KEY_ID).env("AWS_SECRET_ACCESS_KEY", SECRET);
        command
    }

    /// What a command printed in the operator's folder, as an error if it failed.
    pub fn run(&self, release: Release, words: &str) -> Result<String, String> {
        let output = self.command(release, self.dir.path(), words).output().unwrap();
        if output.status.success() {
            Ok(said(&output))
        } else {
            Err(format!("{release:?}: {words}: {}", said(&output)))
        }
    }

    pub fn node(&self, release: Release, node: NodeId) -> Command {
        self.command(release, self.folder_of(node).path(), &format!("node {node}"))
    }

    /// By SIGKILL. None may have exited by itself. Gateways go first, since those of the old releases fail a read for good if they
    /// see several replicas die.
    pub fn kill(&mut self, which: impl Fn(NodeId) -> bool) {
        self.assert_all_run();
        self.nodes.retain(|&node, _| !(which(node) && matches!(node, NodeId::Gateway(_))));
        self.nodes.retain(|&node, _| !which(node));
    }

    pub fn start(&mut self, release: Release, node: NodeId, flags: &[&str]) {
        let log = File::options().create(true).append(true).open(self.log_of(node)).unwrap();
        self.nodes.insert(node, Running(self.node(release, node).args(flags).stderr(log).spawn().unwrap()));
    }

    /// Kills those nodes, starts them on `release`, and waits until every node is ready and no hash differs.
    pub fn install(&mut self, release: Release, which: impl Fn(NodeId) -> bool) {
        self.installed
            .extend(self.cluster.processes().filter(|&node| which(node)).map(|node| (node, release)));
        self.restart(release, which);
    }

    pub fn restart_all(&mut self) {
        self.restart(Release::This, |_| true);
    }

    /// `release` is the one whose `status` says when they are ready.
    fn restart(&mut self, release: Release, which: impl Fn(NodeId) -> bool) {
        self.kill(&which);
        for node in self.cluster.processes().filter(|&node| which(node)) {
            self.start(self.installed[&node], node, &[]);
        }
        self.await_status(release, |status| status["ready_nodes"] == status["nodes"]);
    }

    pub fn await_status(&mut self, release: Release, wanted: impl Fn(&Value) -> bool) -> Value {
        eventually(|| {
            self.assert_all_run();
            let output = self.command(release, self.dir.path(), "status --json").output().unwrap();
            let status: Value = serde_json::from_slice(&output.stdout).unwrap();
            assert_eq!(status["diverged"], Value::Array(Vec::new()));
            if wanted(&status) { Ok(status) } else { Err(format!("{status:#}")) }
        })
    }

    /// A node closes a link that brings what it cannot read. The sender then tries again or elsewhere, and clients see nothing.
    pub fn assert_every_message_was_read(&self) {
        let complaints = [
            "Unexpected variant",
            "Unexpected length",
            "Not all bytes read",
            "Invalid ",
            "malformed",
            "panicked",
            "exceeded its authority",
        ];
        for node in self.cluster.processes() {
            let log = fs::read_to_string(self.log_of(node)).unwrap();
            assert!(log.contains("link up"), "{node} does not log its links");
            let complaint = log.lines().find(|line| complaints.iter().any(|it| line.contains(it)));
            assert_eq!(complaint, None, "in the log of {node}");
        }
    }

    fn log_of(&self, node: NodeId) -> PathBuf {
        self.dir.path().join(format!("{node}.log"))
    }

    fn assert_all_run(&mut self) {
        let ended = self.nodes.iter_mut().find_map(|(&node, it)| Some((node, it.0.try_wait().unwrap()?)));
        if let Some((node, status)) = ended {
            panic!("{node} ended with {status}:\n{}", fs::read_to_string(self.log_of(node)).unwrap());
        }
    }
}
