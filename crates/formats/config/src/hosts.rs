//! The host list: the short description of a venue that a cluster file and keys are made from.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::Path;

use serde::Deserialize;
use tidewater_types::retention::Retention;
use tidewater_types::{FollowerId, Micros, NodeId, REPLICAS, ReplicaId};

use crate::address::is_loopback;
use crate::tls::Authority;
use crate::{
    Address, ClusterFile, Error, Folder, Follower, Gateway, GenesisKeys, NodeName, Replica, VERSION, Worker,
    check, durable, keys, read_toml,
};

/// How many followers one node feeds while all is well.
const FAN_OUT: usize = 4;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostList {
    pub version: u32,
    pub shards: u8,
    #[serde(default = "ClusterFile::default_pace_us")]
    pub pace_us: Micros,
    pub round_trips_ms: Vec<Vec<f64>>,
    /// Each host's ports count up from here.
    #[serde(default = "HostList::default_first_port")]
    pub first_port: u16,
    /// Puts admin endpoints on each host's own address instead of loopback.
    #[serde(default)]
    pub open_admin: bool,
    #[serde(default)]
    pub history: Retention,
    #[serde(rename = "replica")]
    pub replicas: Vec<ReplicaHosts>,
    #[serde(default, rename = "gateway")]
    pub gateways: Vec<GatewayHost>,
    #[serde(default, rename = "follower")]
    pub followers: Vec<FollowerHost>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaHosts {
    pub region: u8,
    pub host: String,
    /// One for each shard. Without them the workers run on `host`.
    #[serde(default)]
    pub workers: Vec<String>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayHost {
    pub home: ReplicaId,
    pub host: String,
    pub follower: Option<FollowerId>,
    /// See [`Gateway::is_private`].
    pub private: Option<bool>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowerHost {
    pub region: u8,
    pub host: String,
    #[serde(default)]
    pub archive: bool,
}

impl HostList {
    pub const fn default_first_port() -> u16 {
        7000
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        read_toml(path, VERSION, check::hosts).map(Self::with_private_gateways)
    }

    /// The operator and the oracle need a private gateway. A list without any gets one in each region, on
    /// the host of its first replica, which faces no internet either.
    fn with_private_gateways(mut self) -> Self {
        if !self.gateways.iter().any(|it| it.private.unwrap_or(is_loopback(&it.host))) {
            let mut regions = HashSet::new();
            for (home, replica) in ReplicaId::all().zip(&self.replicas) {
                if regions.insert(replica.region) {
                    let host = replica.host.clone();
                    self.gateways.push(GatewayHost { home, host, follower: None, private: Some(true) });
                }
            }
        }
        self
    }

    /// Writes the cluster file, the authority and the operator's and oracle's keys in `folder`, and
    /// under `hosts/` a folder for each host with only its own secrets. Keys that exist are kept, so
    /// running it again after an edit describes the same venue.
    pub fn provision(&self, folder: &Folder) -> Result<ClusterFile, Error> {
        let mut next_ports = HashMap::new();
        let cluster = self.plan(folder, |host| {
            let next = next_ports.entry(host.to_owned()).or_insert(self.first_port);
            let port = *next;
            *next = port.checked_add(1).ok_or(format!("{host} has run out of ports"))?;
            Ok(port)
        })?;
        if let Ok(before) = ClusterFile::load(&folder.cluster_file())
            && before.shards != cluster.shards
        {
            let problem =
                format!("this venue has {} shards, and can never have another number", before.shards);
            return Err(Error::at(&folder.cluster_file())(problem));
        }
        let authority = Authority::open(folder)?;
        let ca = fs::read_to_string(folder.ca_certificate()).map_err(Error::at(&folder.ca_certificate()))?;
        cluster.save(folder)?;
        for (host, nodes) in cluster.nodes_by_host() {
            let own = folder.host(host);
            cluster.save(&own)?;
            durable::replace(&own.ca_certificate(), &ca)?;
            nodes.iter().try_for_each(|&node| authority.issue(&cluster, node, &own))?;
            // A node that has moved to another host leaves no key behind in this one's folder.
            for gone in cluster.nodes().filter(|node| !nodes.contains(node)) {
                for path in
                    [own.certificate(gone), own.certificate_key(gone)].iter().filter(|path| path.exists())
                {
                    fs::remove_file(path).map_err(Error::at(path))?;
                }
            }
        }
        Ok(cluster)
    }

    /// The cluster file for `folder`, with a port from `next_port` for each listener on a host. It
    /// makes the genesis keys if they are missing, and writes nothing else.
    pub fn plan(
        &self,
        folder: &Folder,
        mut next_port: impl FnMut(&str) -> Result<u16, String>,
    ) -> Result<ClusterFile, Error> {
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
            pace_us: self.pace_us,
            round_trips_ms: self.round_trips_ms.clone(),
            emulate: false,
            genesis: genesis_keys(folder)?,
            history: self.history,
            replicas: Vec::new(),
            gateways: Vec::new(),
            followers: Vec::new(),
        };
        // Replicas come first, so that adding a gateway or a follower moves none of their ports.
        for ReplicaHosts { region, host, workers: hosts } in &self.replicas {
            let (primary, executor, admin) =
                (address(host, false)?, address(host, false)?, address(host, true)?);
            let mut workers = Vec::new();
            for shard in 0..usize::from(self.shards) {
                let host = hosts.get(shard).unwrap_or(host);
                workers.push(Worker { address: address(host, false)?, admin: address(host, true)? });
            }
            cluster.replicas.push(Replica { region: *region, primary, executor, admin, workers });
        }
        for &GatewayHost { home, ref host, follower, private } in &self.gateways {
            let (clients, http, admin) = (address(host, false)?, address(host, false)?, address(host, true)?);
            cluster.gateways.push(Gateway { home, clients, http, admin, follower, private });
        }
        for (index, &FollowerHost { region, ref host, archive }) in self.followers.iter().enumerate() {
            let (address, admin) = (address(host, false)?, address(host, true)?);
            cluster.followers.push(Follower {
                region,
                address,
                admin,
                upstreams: self.upstreams(index),
                archive,
            });
        }
        Ok(cluster)
    }

    /// A region's followers form two trees, each fed by one executor. Each follower can fall back on
    /// its parent's neighbour, and then on its parent's cousin, so no node is ever asked by more than twelve.
    fn upstreams(&self, follower: usize) -> Vec<NodeName> {
        let region = self.followers[follower].region;
        let earlier: Vec<usize> =
            (0..follower).filter(|&other| self.followers[other].region == region).collect();
        let place = earlier.len();

        let distance_ms = |replica: &ReplicaId| {
            self.round_trips_ms[usize::from(region)][usize::from(self.replicas[replica.index()].region)]
        };
        let mut replicas: Vec<ReplicaId> = ReplicaId::all().collect();
        replicas.rotate_left(place % REPLICAS);
        replicas.sort_by(|a, b| distance_ms(a).total_cmp(&distance_ms(b)));

        let parent = place.checked_sub(2).map(|child| child / FAN_OUT);
        let cousin = parent.and_then(|parent| parent.checked_sub(2)).map(|child| (child ^ FAN_OUT) + 2);
        let parents = [parent, parent.map(|parent| parent ^ 1), cousin];
        let parents =
            parents.into_iter().flatten().map(|parent| NodeId::Follower(FollowerId(earlier[parent] as u16)));
        parents.chain(replicas.into_iter().map(NodeId::Executor)).take(3).map(NodeName).collect()
    }
}

/// A venue keeps its genesis keys even if their secret halves have been moved somewhere safer.
fn genesis_keys(folder: &Folder) -> Result<GenesisKeys, Error> {
    if folder.cluster_file().exists() {
        return Ok(ClusterFile::load(&folder.cluster_file())?.genesis);
    }
    let public = |path: &Path| keys::read_or_generate(path).map(|key| keys::public(&key));
    Ok(GenesisKeys { operator: public(&folder.operator_key())?, oracle: public(&folder.oracle_key())? })
}
