//! The host list: the short description of a venue that a cluster file and keys are made from.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_types::retention::Retention;
use tidewater_types::{FollowerId, GatewayId, Micros, NodeId, REPLICAS, ReplicaId};

use crate::{
    Address, ClusterFile, Error, Folder, Follower, Gateway, GenesisKeys, NamedEpoch, NodeName, Relay,
    RelayHost, Replica, Restore, VERSION, Worker, check, keys, read_toml,
};

/// How many followers or relays one node feeds while all is well.
const FAN_OUT: usize = 4;
const PACE_PER_WORKER_US: Micros = 1_000;
/// The longest that is chosen unasked.
const LONGEST_PACE_US: Micros = 8_000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostList {
    pub version: u32,
    pub shards: u8,
    /// See [`HostList::pace_us`].
    pub pace_us: Option<Micros>,
    pub round_trips_ms: Vec<Vec<f64>>,
    /// See [`ClusterFile::leader_region`].
    pub leader_region: Option<u8>,
    /// Each host's ports count up from here.
    #[serde(default = "HostList::default_first_port")]
    pub first_port: u16,
    /// Puts admin endpoints on each host's own address instead of loopback.
    #[serde(default)]
    pub open_admin: bool,
    #[serde(default)]
    pub history: Retention,
    #[serde(default)]
    pub store: Option<crate::Store>,
    #[serde(rename = "replica")]
    pub replicas: Vec<ReplicaHosts>,
    #[serde(default, rename = "gateway")]
    pub gateways: Vec<GatewayHost>,
    #[serde(default, rename = "follower")]
    pub followers: Vec<FollowerHost>,
    #[serde(default, rename = "relay")]
    pub relays: Vec<RelayHost>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaHosts {
    pub number: Option<ReplicaId>,
    pub region: u8,
    pub host: String,
    /// One for each shard. Without them the workers run on `host`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub workers: Vec<String>,
}

impl ReplicaHosts {
    pub(crate) fn worker_host(&self, shard: usize) -> &str {
        self.workers.get(shard).unwrap_or(&self.host)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayHost {
    pub number: Option<GatewayId>,
    pub home: ReplicaId,
    pub host: String,
    pub follower: Option<FollowerId>,
    /// See [`Gateway::private`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub private: bool,
    /// See [`Gateway::names`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowerHost {
    pub number: Option<FollowerId>,
    pub region: u8,
    pub host: String,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub archive: bool,
    /// See [`Follower::archive_from`].
    pub archive_from: Option<u64>,
}

impl HostList {
    /// Each worker sends a packet to six peers every pace, and a machine is bound by packets. So by default the
    /// pace grows with the workers of one replica that share a machine (`journal/the-burst-on-small-machines.md`).
    pub fn pace_us(&self) -> Micros {
        let sharing = |replica: &ReplicaHosts| {
            let on = |host: &String| replica.workers.iter().filter(|other| *other == host).count();
            replica.workers.iter().map(on).max().unwrap_or(self.shards.into()) as Micros
        };
        let most = self.replicas.iter().map(sharing).max().unwrap_or(0);
        self.pace_us
            .unwrap_or((most * PACE_PER_WORKER_US).clamp(ClusterFile::default_pace_us(), LONGEST_PACE_US))
    }

    pub const fn default_first_port() -> u16 {
        7000
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        read_toml(path, VERSION, check::hosts)
    }

    /// Panics unless the list [has numbers](Self::has_numbers).
    pub(crate) fn replica(&self, id: ReplicaId) -> &ReplicaHosts {
        self.replicas.iter().find(|it| it.number == Some(id)).expect("each replica has a line")
    }

    /// The cluster file for `folder`, with a port from `next_port` for each listener on a host. It
    /// makes the genesis keys if they are missing, and writes nothing else.
    pub fn plan(
        &self,
        folder: &Folder,
        next_port: impl FnMut(&str) -> Result<u16, String>,
    ) -> Result<ClusterFile, Error> {
        self.numbered(None).map_err(Error::at(&folder.cluster_file()))?.plan_after(None, folder, next_port)
    }

    /// For a list that [has numbers](Self::has_numbers).
    pub(crate) fn plan_after(
        &self,
        before: Option<&ClusterFile>,
        folder: &Folder,
        mut next_port: impl FnMut(&str) -> Result<u16, String>,
    ) -> Result<ClusterFile, Error> {
        let Identity { genesis, first_shards, restore, epoch } = Identity::of(folder)?;
        let mut address = |host: &str, admin: bool| {
            let shown = if admin && !self.open_admin { "127.0.0.1" } else { host };
            next_port(host)
                .and_then(|port| Address::new(shown, port))
                .map_err(Error::at(&folder.cluster_file()))
        };
        let mut cluster = ClusterFile {
            folder: folder.clone(),
            version: VERSION,
            shards: self.shards,
            keep_shards: None,
            first_shards: first_shards.filter(|&first| first != self.shards),
            pace_us: self.pace_us(),
            round_trips_ms: self.round_trips_ms.clone(),
            emulate: false,
            certify_first: before.is_some_and(|before| before.certify_first),
            leader_region: self.leader_region,
            genesis,
            restore,
            epoch,
            generations: Default::default(),
            history: self.history,
            store: self.store.clone(),
            replicas: Vec::new(),
            gateways: Vec::new(),
            followers: Vec::new(),
            relays: Vec::new(),
        };
        // Replicas come first, so that adding a gateway or a follower moves none of their ports.
        for replica @ ReplicaHosts { region, host, .. } in ReplicaId::all().map(|id| self.replica(id)) {
            let (primary, executor, admin) =
                (address(host, false)?, address(host, false)?, address(host, true)?);
            let mut workers = Vec::new();
            for shard in 0..usize::from(self.shards) {
                let host = replica.worker_host(shard);
                workers.push(Worker { address: address(host, false)?, admin: address(host, true)? });
            }
            cluster.replicas.push(Replica {
                listed: None,
                region: *region,
                primary,
                executor,
                admin,
                workers,
            });
        }
        for line in &self.gateways {
            let (relays, GatewayHost { number, home, host, follower, private, names }) =
                (self.relays_of(line), line.clone());
            let (clients, http, admin) =
                (address(&host, false)?, address(&host, false)?, address(&host, true)?);
            cluster.gateways.push(Gateway {
                number,
                home,
                clients,
                http,
                admin,
                follower,
                relays,
                private,
                names,
            });
        }
        for &FollowerHost { number, region, ref host, archive, archive_from } in &self.followers {
            let (address, admin) = (address(host, false)?, address(host, true)?);
            let upstreams = self.upstreams(region, number);
            cluster.followers.push(Follower {
                number,
                region,
                address,
                admin,
                upstreams,
                archive,
                archive_from,
            });
        }
        for line @ &RelayHost { number, region, ref host } in &self.relays {
            let (address, admin) = (address(host, false)?, address(host, true)?);
            cluster.relays.push(Relay {
                number: number.expect("the list is numbered"),
                region,
                address,
                admin,
                upstreams: self.relay_upstreams(line),
            });
        }
        cluster.relays.sort_by_key(|it| it.number);
        cluster.gateways.sort_by_key(|it| it.number);
        cluster.followers.sort_by_key(|it| it.number);
        Ok(cluster)
    }

    /// A region's followers form two trees, each fed by one executor. Each follower can fall back on
    /// its parent's neighbour, and then on its parent's cousin, so no node is ever asked by more than twelve.
    fn upstreams(&self, region: u8, number: Option<FollowerId>) -> Vec<NodeName> {
        let earlier = self.followers.iter().filter(|it| it.region == region && it.number < number);
        let mut earlier: Vec<FollowerId> = earlier.filter_map(|it| it.number).collect();
        earlier.sort_unstable();
        let parents = parents(earlier.len()).map(|parent| NodeId::Follower(earlier[parent]));
        parents.chain(self.executors_around(region, earlier.len())).take(3).map(NodeName).collect()
    }

    /// The nearest first. Ties go round from replica `place`.
    pub(crate) fn executors_around(&self, region: u8, place: usize) -> impl Iterator<Item = NodeId> {
        let distance_ms = |replica: &ReplicaId| {
            self.round_trips_ms[usize::from(region)][usize::from(self.replica(*replica).region)]
        };
        let mut replicas: Vec<ReplicaId> = ReplicaId::all().collect();
        replicas.rotate_left(place % REPLICAS);
        replicas.sort_by(|a, b| distance_ms(a).total_cmp(&distance_ms(b)));
        replicas.into_iter().map(NodeId::Executor)
    }
}

/// The places that can feed this one in a region's two trees, best first. The first two are the roots.
pub(crate) fn parents(place: usize) -> impl Iterator<Item = usize> {
    let parent = place.checked_sub(2).map(|child| child / FAN_OUT);
    let cousin = parent.and_then(|parent| parent.checked_sub(2)).map(|child| (child ^ FAN_OUT) + 2);
    [parent, parent.map(|parent| parent ^ 1), cousin].into_iter().flatten()
}

/// What no edit of the host list changes. A venue keeps its genesis keys even if their secret halves have been moved somewhere
/// safer.
struct Identity {
    genesis: GenesisKeys,
    first_shards: Option<u8>,
    restore: Option<Restore>,
    epoch: Option<NamedEpoch>,
}

impl Identity {
    fn of(folder: &Folder) -> Result<Self, Error> {
        if folder.cluster_file().exists() {
            let ClusterFile { genesis, first_shards, shards, restore, epoch, .. } =
                ClusterFile::load(&folder.cluster_file())?;
            return Ok(Self { genesis, first_shards: first_shards.or(Some(shards)), restore, epoch });
        }
        let public = |path: &Path| keys::read_or_generate(path).map(|key| keys::public(&key));
        let genesis =
            GenesisKeys { operator: public(&folder.operator_key())?, oracle: public(&folder.oracle_key())? };
        Ok(Self { genesis, first_shards: None, restore: None, epoch: None })
    }
}
