//! Today's binary on a released folder.

use std::any::Any;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use tidewater_client::{Client, Error, Options, Sender, SigningKey};
use tidewater_cluster::{LocalCluster, Report, status};
use tidewater_config::{ClusterFile, keys};
use tidewater_types::action::Operation;
use tidewater_types::block::Block;
use tidewater_types::machine::WRONG_CLOCKS;
use tidewater_types::query::QueryError;
use tidewater_types::risk::Control;
use tidewater_types::{Action, Effect, Entry, Fate, Height, NodeId, Outcome, REPLICAS, SenderId};

use crate::calm::OUTLAST_STALLS;
use crate::room::room_for_a_venue;
use crate::weed::{KEY_ID, Running, SECRET};

pub const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");
const PATIENCE: Duration = Duration::from_secs(90);

pub struct Venue {
    senders: BTreeMap<SenderId, Sender>,
    pub file: ClusterFile,
    /// Those that were started one by one.
    pub nodes: BTreeMap<NodeId, Running>,
    /// They are killed when this is dropped.
    _processes: Box<dyn Any>,
}

/// Asks until there is an answer.
pub async fn eventually<T>(what: &str, mut ask: impl AsyncFnMut() -> Option<T>) -> T {
    let asking = async {
        loop {
            match ask().await {
                Some(answer) => return answer,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::time::timeout(PATIENCE, asking).await.expect(what)
}

fn reports(file: &ClusterFile) -> Vec<Report> {
    let processes: Vec<_> = file.processes().collect();
    status::fetch(file, &processes, Duration::from_secs(2)).into_iter().flatten().flatten().collect()
}

pub fn spawn_node(binary: &Path, folder: &Path, node: NodeId) -> Running {
    let mut command = Command::new(binary);
    command.args(["node", &node.to_string(), "--dir"]).arg(folder);
    command.stderr(File::create(folder.join(format!("{node}.log"))).unwrap());
    command.envs([
        ("AWS_ACCESS_KEY_ID", KEY_ID),
        ("AWS_SECRET_ACCESS_KEY", SECRET),
        ("NO_PROXY", "*"),
        ("TIDEWATER_FRUGAL", "1"),
        OUTLAST_STALLS,
    ]);
    Running(command.spawn().unwrap())
}

impl Venue {
    /// As `tidewater up` starts it, with a cluster file and certificates made afresh. It does not wait.
    pub fn spawn(folder: &Path) -> (LocalCluster, impl Any + use<>) {
        let (turn, executable) = (room_for_a_venue(), Some(BINARY.into()));
        let variables = vec![OUTLAST_STALLS];
        let options =
            tidewater_cluster::Options { executable, followers: 1, variables, ..Default::default() };
        (LocalCluster::start(folder, &options).unwrap(), turn)
    }

    pub async fn start(folder: &Path) -> Self {
        let (cluster, turn) = Self::spawn(folder);
        cluster.wait_ready(PATIENCE).unwrap();
        Self::connect(cluster.file().clone(), Box::new((cluster, turn))).await
    }

    /// Starts a venue that cannot get ready, and stops it once every replica names this cause.
    pub async fn await_cause(folder: &Path, cause: &str) {
        let running = Self::spawn(folder);
        let names_it = |it: &Report| it.status.waiting_for.as_ref().is_some_and(|it| it.contains(cause));
        let naming = || reports(running.0.file()).into_iter().filter(names_it).count();
        eventually(cause, async || (naming() == REPLICAS).then_some(())).await;
    }

    /// As on real hosts, with the cluster file and the certificates of the release.
    pub async fn start_nodes(folder: &Path) -> Self {
        Self::start_nodes_of(BINARY.as_ref(), folder).await
    }

    pub async fn start_nodes_of(binary: &Path, folder: &Path) -> Self {
        let (turn, path) = (room_for_a_venue(), folder.join("cluster.toml"));
        // Its ports are fixed, so it gets a loopback address of its own.
        let host = crate::weed::subnet::own_address(1).to_string();
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("127.0.0.1", &host)).unwrap();
        // The changelog's step for a file that marks no gateway.
        let marked = fs::read_to_string(&path)
            .unwrap()
            .replace("private = true\n", "")
            .replace("[[gateway]]\n", "[[gateway]]\nprivate = true\n");
        fs::write(&path, marked).unwrap();
        let file = ClusterFile::load(&path).unwrap();
        let mut nodes: Vec<_> = file.processes().map(|node| spawn_node(binary, folder, node)).collect();
        let is_ready = |it: &Vec<Report>| {
            it.len() == file.nodes().count()
                && it.iter().all(|report| {
                    report.status.waiting_for.as_ref().is_none_or(|it| it.starts_with(WRONG_CLOCKS))
                })
        };
        eventually("every node", async || {
            for (node, Running(process)) in file.processes().zip(&mut nodes) {
                let log = || fs::read_to_string(folder.join(format!("{node}.log"))).unwrap();
                assert!(process.try_wait().unwrap().is_none(), "{node} has stopped: {}", log());
            }
            Some(reports(&file)).filter(is_ready)
        })
        .await;
        Self {
            nodes: file.processes().zip(nodes).collect(),
            ..Self::connect(file.clone(), Box::new(turn)).await
        }
    }

    async fn connect(file: ClusterFile, processes: Box<dyn Any>) -> Self {
        let options = Options { patience: PATIENCE, ..Options::from_cluster(&file).unwrap() };
        let (client, mut senders) = (Client::connect(options).await.unwrap(), BTreeMap::new());
        let named = ["operator", "oracle", "alice", "bob", "agent"].map(|name| file.folder.sender_key(name));
        // The key that alice minted, and the traders of the load, where there was one.
        let seeded = [1].into_iter().chain(10..18).map(|seed| SigningKey::from_bytes(&[seed; 32]));
        for key in named.iter().map(|path| keys::read(path).unwrap()).chain(seeded) {
            senders.extend(client.login(key).await.map(|sender| (sender.id(), sender)));
        }
        Self { senders, file, nodes: BTreeMap::new(), _processes: processes }
    }

    pub fn sender(&self, sender: SenderId) -> &Sender {
        &self.senders[&sender]
    }

    pub async fn execute(&self, sender: SenderId, action: Action) -> Outcome {
        self.sender(sender).execute(action).await.unwrap()
    }

    /// Returns the height at which it ran.
    pub async fn control(&self, control: Control) -> Height {
        let outcome =
            self.execute(SenderId::OPERATOR, Action::Operate(Operation::Control(control).into())).await;
        assert_eq!(outcome.effect, Effect::Done);
        outcome.height
    }

    /// Waits while the entry is committed and has yet to run.
    pub async fn fate(&self, entry: &Entry) -> Fate {
        eventually("an outcome", async || {
            let fate = self.sender(entry.sender).fate(entry.key).await.unwrap();
            Some(fate).filter(|it| !matches!(it, Fate::Committed { .. }))
        })
        .await
    }

    /// Waits for a block that is not sealed yet, or that this gateway's replica is still fetching.
    pub async fn block(&self, height: Height) -> Block {
        eventually("a block", async || match self.sender(SenderId::OPERATOR).block(height).await {
            Err(Error::Query(QueryError::NotFound | QueryError::Unavailable)) => None,
            block => Some(block.unwrap_or_else(|error| panic!("block {height}: {error}"))),
        })
        .await
    }

    /// Waits until all up to the newest block is in those nodes' archives, which it is once a snapshot covers it.
    pub async fn await_archived(&self, nodes: &[&str]) {
        let newest = self.sender(SenderId::OPERATOR).header(None).await.unwrap().height;
        self.await_all("a snapshot", nodes, |it| {
            status::metric(it, "snapshot_height") >= Some(newest.0 as f64)
        })
        .await;
        self.await_fetched(nodes).await;
    }

    /// Waits until those nodes have all the old blocks that they can get. An archive has gaps until then.
    pub async fn await_fetched(&self, nodes: &[&str]) {
        self.await_all("the old blocks", nodes, |it| status::metric(it, "archive_fetching") == Some(0.0))
            .await;
    }

    pub async fn await_all(&self, what: &str, nodes: &[&str], holds: impl Fn(&Report) -> bool) {
        eventually(what, async || {
            let named = reports(&self.file).into_iter().filter(|it| nodes.contains(&&*it.node.0.to_string()));
            (named.filter(&holds).count() == nodes.len()).then_some(())
        })
        .await;
    }

    /// Waits until every replica and the follower show one state hash for a block after the newest.
    pub async fn await_agreement(&self) {
        let newest = self.sender(SenderId::OPERATOR).header(None).await.unwrap().height;
        let hashes = eventually("a hash from every node", async || {
            let mut by_height = BTreeMap::<_, Vec<String>>::new();
            for (height, hash) in reports(&self.file).into_iter().flat_map(|it| it.status.hashes) {
                by_height.entry(height).or_default().push(hash);
            }
            by_height.split_off(&newest).into_values().find(|hashes| hashes.len() == REPLICAS + 1)
        });
        let hashes = hashes.await;
        assert!(hashes.iter().all(|hash| *hash == hashes[0]), "{hashes:?}");
    }
}
