//! The cluster file. Replicas are numbered from 0 in the order written, and so are gateways and followers
//! that have no `number`.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_types::retention::Retention;
use tidewater_types::venue::{Genesis, Layout};
use tidewater_types::{
    Digest, FollowerId, GatewayId, Micros, NodeId, PublicKey, RelayId, ReplicaId, Shard, codec,
};

use crate::toml_file::parse_toml;
use crate::{Address, Error, Folder, check, durable, keys, read_text};

/// The version of the file's format.
pub const VERSION: u32 = 1;
/// Nodes and clients of earlier releases refuse a key that they do not know. So this setting, which they can do without, is a comment to them.
const LEADER_REGION: &str = "#setting: leader_region =";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// The folder that the file was read from.
    #[serde(skip)]
    pub folder: Folder,
    pub version: u32,
    /// Workers per replica.
    pub shards: u8,
    /// While the venue shrinks: how many of them stay. The others run until it no longer needs them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keep_shards: Option<u8>,
    /// How many there were when the venue began, if that has changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_shards: Option<u8>,
    #[serde(default = "ClusterFile::default_pace_us")]
    pub pace_us: Micros,
    /// Between regions, as `round_trips_ms[a][b]`.
    pub round_trips_ms: Vec<Vec<f64>>,
    /// Nodes delay their own traffic by the round trips, and obey a launcher's faults. They must all
    /// run on one machine.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub emulate: bool,
    /// The leader proposes only batches that four replicas already hold, which costs a round trip.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub certify_first: bool,
    /// Where the leader is to be while all is well. The file has it in a [comment](LEADER_REGION).
    #[serde(skip)]
    pub leader_region: Option<u8>,
    pub genesis: GenesisKeys,
    #[serde(default)]
    pub history: Retention,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<crate::Store>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore: Option<crate::Restore>,
    /// It is later than any `restore`. Release 0.5.0 cannot read a file that has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<crate::NamedEpoch>,
    /// The oldest certificate that each node may show. See [`Self::admits`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub generations: BTreeMap<NodeName, u32>,
    #[serde(rename = "replica")]
    pub replicas: Vec<Replica>,
    #[serde(default, rename = "gateway", skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<Gateway>,
    #[serde(default, rename = "follower", skip_serializing_if = "Vec::is_empty")]
    pub followers: Vec<Follower>,
    #[serde(default, rename = "relay", skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<crate::Relay>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisKeys {
    #[serde(with = "hex_key")]
    pub operator: PublicKey,
    #[serde(with = "hex_key")]
    pub oracle: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replica {
    /// Release 0.3.0 wrote this, and nothing reads it.
    #[serde(default, skip_serializing)]
    pub listed: Option<u8>,
    pub region: u8,
    pub primary: Address,
    pub executor: Address,
    /// One for the primary and the executor, which share a process.
    pub admin: Address,
    #[serde(rename = "worker")]
    pub workers: Vec<Worker>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Worker {
    pub address: Address,
    pub admin: Address,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Gateway {
    /// Always there once the file is loaded.
    #[serde(default)]
    pub number: Option<GatewayId>,
    /// The replica that it uses while that one is healthy, and whose region it is in.
    pub home: ReplicaId,
    /// For the binary protocol.
    pub clients: Address,
    /// For JSON over HTTPS and WebSocket.
    pub http: Address,
    pub admin: Address,
    /// Takes feeds and queries off the replicas.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follower: Option<FollowerId>,
    /// Its feeds come from one of these, best first, and then from no follower or replica.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<RelayId>,
    /// It faces no internet, so replicas take its word for the operator and the oracle.
    #[serde(default)]
    pub private: bool,
    /// Other names and addresses by which clients reach it, as through NAT or a load balancer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Follower {
    /// Always there once the file is loaded.
    #[serde(default)]
    pub number: Option<FollowerId>,
    pub region: u8,
    pub address: Address,
    pub admin: Address,
    /// The executors and earlier followers that can feed it, best first.
    pub upstreams: Vec<NodeName>,
    /// Keeps the whole history, whatever the limits.
    #[serde(default)]
    pub archive: bool,
    /// The operator accepts that this archive lacks the blocks of lower numbers. Only `status` reads it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive_from: Option<u64>,
}

/// A node as files and commands spell it, such as `worker-3-1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NodeName(pub NodeId);

impl ClusterFile {
    pub const fn default_pace_us() -> Micros {
        2000
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        Self::parse(&read_text(path).map_err(Error::at(path))?, path)
    }

    /// `text` was read from `path`.
    pub fn parse(text: &str, path: &Path) -> Result<Self, Error> {
        let mut file: Self = parse_toml(text, path, VERSION, check::cluster)?;
        file.folder = Folder::new(path.parent().unwrap_or(Path::new("")));
        if let Some((at, value)) =
            (1..).zip(text.lines()).find_map(|(at, line)| Some((at, line.strip_prefix(LEADER_REGION)?)))
        {
            let blame = |problem| Error::Line {
                path: path.to_owned(),
                line: at,
                problem: format!("`leader_region`: {problem}"),
            };
            file.leader_region =
                Some(value.trim().parse().map_err(|_| blame("must be a region's number".to_owned()))?);
            check::leader_region(file.leader_region, file.layout().regions)
                .map_err(|it| blame(it.problem))?;
        }
        let (gateways, followers): (Vec<_>, Vec<_>) =
            (file.gateway_ids().collect(), file.follower_ids().collect());
        file.gateways.iter_mut().zip(gateways).for_each(|(it, id)| it.number = Some(id));
        file.followers.iter_mut().zip(followers).for_each(|(it, id)| it.number = Some(id));
        Ok(file)
    }

    /// Writes `cluster.toml` in `folder`, so that a node that is reading it sees the old or the new.
    pub fn save(&self, folder: &Folder) -> Result<(), Error> {
        let path = folder.cluster_file();
        check::cluster(self).map_err(|it| Error::at(&path)(format!("`{}`: {}", it.key, it.problem)))?;
        durable::replace(&path, &self.text().map_err(Error::at(&path))?)
    }

    pub fn text(&self) -> Result<String, toml::ser::Error> {
        let comment = self.leader_region.map(|region| format!("{LEADER_REGION} {region}\n"));
        Ok(comment.unwrap_or_default() + &toml::to_string(self)?)
    }

    /// The same in all files that say the same, however they are laid out. It fits a metric.
    pub fn digest(&self) -> u32 {
        let digest = Digest::of(self.text().unwrap_or_default().as_bytes());
        u32::from_le_bytes(*digest.0.first_chunk().expect("32 bytes"))
    }

    /// How many shards are to have holders.
    pub fn wanted_shards(&self) -> u8 {
        self.keep_shards.unwrap_or(self.shards)
    }

    /// A public gateway, or any if all are private.
    pub fn is_for_traders(&self, id: GatewayId) -> bool {
        !self.is_private(id) || self.gateways.iter().all(|it| it.private)
    }

    pub fn layout(&self) -> Layout {
        let micros = |row: &Vec<f64>| row.iter().map(|ms| (ms * 1000.0).round() as Micros).collect();
        Layout {
            shards: self.wanted_shards(),
            regions: std::array::from_fn(|index| self.replicas[index].region),
            round_trips_us: self.round_trips_ms.iter().map(micros).collect(),
            pace_us: self.pace_us.max(Self::default_pace_us()),
        }
    }

    /// A pace under the default is kept only while a machine has cores to spare. So all timers go by the default.
    pub fn quick_pace_us(&self) -> Option<Micros> {
        Some(self.pace_us).filter(|&pace_us| pace_us < Self::default_pace_us())
    }

    pub fn genesis(&self) -> Genesis {
        Genesis { operator: self.genesis.operator, oracle: self.genesis.oracle }
    }

    /// A hash of how the venue began. A data folder is of use only to the venue that wrote it.
    pub fn venue_id(&self) -> Digest {
        Digest::of(&codec::encode(&(self.genesis(), self.first_shards.unwrap_or(self.shards))))
    }

    /// How an executor or a follower keeps the past.
    pub fn retention(&self, node: NodeId) -> Retention {
        let is_archive = matches!(node, NodeId::Follower(id) if self.follower(id).archive);
        Retention { everything: is_archive || self.history.everything, ..self.history }
    }

    /// The size beyond which `node` deletes old blocks, if it does.
    pub fn history_limit_mb(&self, node: NodeId) -> Option<u64> {
        let has_blocks = matches!(node, NodeId::Executor(_) | NodeId::Follower(_));
        self.history.discard_beyond_mb.filter(|_| has_blocks && !self.retention(node).everything)
    }

    /// A hash of the settings that nodes should share, and that they read only when they start.
    pub fn settings_digest(&self) -> Digest {
        let Layout { regions, round_trips_us, .. } = self.layout();
        let kept = format!("{:?}", (self.history, &self.store));
        Digest::of(&codec::encode(&(regions, round_trips_us, self.pace_us, self.certify_first, kept)))
    }

    /// In the order of the entries. One with no number follows the one before.
    pub fn gateway_ids(&self) -> impl Iterator<Item = GatewayId> {
        numbered(self.gateways.iter().map(|it| it.number.map(|id| id.0))).map(GatewayId)
    }

    pub fn follower_ids(&self) -> impl Iterator<Item = FollowerId> {
        numbered(self.followers.iter().map(|it| it.number.map(|id| id.0))).map(FollowerId)
    }

    pub(crate) fn gateway_index(&self, id: GatewayId) -> Option<usize> {
        self.gateways.binary_search_by_key(&Some(id), |it| it.number).ok()
    }

    pub(crate) fn follower_index(&self, id: FollowerId) -> Option<usize> {
        self.followers.binary_search_by_key(&Some(id), |it| it.number).ok()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let shards = self.shards;
        let replicas = ReplicaId::all().flat_map(move |replica| {
            let workers = (0..shards).map(move |shard| NodeId::Worker(replica, Shard(shard)));
            [NodeId::Primary(replica), NodeId::Executor(replica)].into_iter().chain(workers)
        });
        let edge = self.gateway_ids().map(NodeId::Gateway).chain(self.follower_ids().map(NodeId::Follower));
        replicas.chain(edge.chain(self.relays.iter().map(|it| NodeId::Relay(it.number))).collect::<Vec<_>>())
    }

    /// The nodes that are processes: all but the executors, which run inside their primaries.
    pub fn processes(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.nodes().filter(|node| !matches!(node, NodeId::Executor(_)))
    }

    pub fn nodes_by_host(&self) -> BTreeMap<&str, Vec<NodeId>> {
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        for node in self.nodes() {
            hosts.entry(self.host(node)).or_default().push(node);
        }
        hosts
    }

    pub fn contains(&self, node: NodeId) -> bool {
        match node {
            NodeId::Gateway(id) => self.gateway_index(id).is_some(),
            _ => self.peer_address(node).is_some(),
        }
    }

    /// Where other nodes dial `node`. Nobody dials a gateway.
    pub fn peer_address(&self, node: NodeId) -> Option<&Address> {
        match node {
            NodeId::Primary(replica) => Some(&self.replicas.get(replica.index())?.primary),
            NodeId::Executor(replica) => Some(&self.replicas.get(replica.index())?.executor),
            NodeId::Worker(replica, shard) => {
                Some(&self.replicas.get(replica.index())?.workers.get(usize::from(shard.0))?.address)
            }
            NodeId::Gateway(_) => None,
            NodeId::Follower(id) => Some(&self.followers[self.follower_index(id)?].address),
            NodeId::Relay(id) => Some(&self.relays[self.relay_index(id)?].address),
        }
    }

    /// Panics unless the file [contains](Self::contains) `node`, as do the other look-ups below.
    pub fn admin_address(&self, node: NodeId) -> &Address {
        match node {
            NodeId::Primary(replica) | NodeId::Executor(replica) => &self.replicas[replica.index()].admin,
            NodeId::Worker(replica, shard) => {
                &self.replicas[replica.index()].workers[usize::from(shard.0)].admin
            }
            NodeId::Gateway(id) => &self.gateway(id).admin,
            NodeId::Follower(id) => &self.follower(id).admin,
            NodeId::Relay(id) => &self.relay(id).admin,
        }
    }

    pub fn host(&self, node: NodeId) -> &str {
        match node {
            NodeId::Gateway(id) => self.gateway(id).clients.host(),
            _ => self.peer_address(node).expect("the file has this node").host(),
        }
    }

    pub fn gateway(&self, id: GatewayId) -> &Gateway {
        &self.gateways[self.gateway_index(id).expect("the file has this gateway")]
    }

    /// False for a gateway that the file lacks.
    pub fn is_private(&self, id: GatewayId) -> bool {
        self.gateway_index(id).is_some_and(|index| self.gateways[index].private)
    }

    pub fn follower(&self, id: FollowerId) -> &Follower {
        &self.followers[self.follower_index(id).expect("the file has this follower")]
    }

    pub fn region(&self, node: NodeId) -> u8 {
        match node {
            NodeId::Primary(replica) | NodeId::Executor(replica) | NodeId::Worker(replica, _) => {
                self.replicas[replica.index()].region
            }
            NodeId::Gateway(id) => self.replicas[self.gateway(id).home.index()].region,
            NodeId::Follower(id) => self.follower(id).region,
            NodeId::Relay(id) => self.relay(id).region,
        }
    }
}

fn numbered(numbers: impl Iterator<Item = Option<u16>>) -> impl Iterator<Item = u16> {
    numbers.scan(0, |next: &mut u16, number| {
        let number = number.unwrap_or(*next);
        *next = number.saturating_add(1);
        Some(number)
    })
}

impl std::str::FromStr for NodeName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || match *text.split('-').collect::<Vec<_>>() {
            ["primary", replica] => Some(NodeId::Primary(ReplicaId(replica.parse().ok()?))),
            ["executor", replica] => Some(NodeId::Executor(ReplicaId(replica.parse().ok()?))),
            ["worker", replica, shard] => {
                Some(NodeId::Worker(ReplicaId(replica.parse().ok()?), Shard(shard.parse().ok()?)))
            }
            ["gateway", id] => Some(NodeId::Gateway(GatewayId(id.parse().ok()?))),
            ["relay", id] => Some(NodeId::Relay(RelayId(id.parse().ok()?))),
            ["follower", id] => Some(NodeId::Follower(FollowerId(id.parse().ok()?))),
            _ => None,
        };
        let names = "primary-0, executor-0, worker-0-1, gateway-0, relay-0 or follower-0";
        parse().map(Self).ok_or_else(|| format!("{text:?} is not a name like {names}"))
    }
}

impl TryFrom<String> for NodeName {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<NodeName> for String {
    fn from(name: NodeName) -> Self {
        name.0.to_string()
    }
}

mod hex_key {
    use super::{Deserialize, PublicKey, keys};

    pub fn serialize<S: serde::Serializer>(key: &PublicKey, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(key.0))
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<PublicKey, D::Error> {
        keys::parse_public(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
