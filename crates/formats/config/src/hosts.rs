//! The host list: the short description of a venue that a cluster file and keys are made from.

use std::collections::HashSet;
use std::path::Path;

use serde::Deserialize;
use tidewater_types::retention::Retention;
use tidewater_types::{FollowerId, GatewayId, Micros, NodeId, REPLICAS, ReplicaId};

use crate::address::is_loopback;
use crate::revise::{self, Likeness};
use crate::{
    Address, ClusterFile, Error, Folder, Follower, Gateway, GenesisKeys, NodeName, Replica, Restore, VERSION,
    Worker, check, keys, read_toml,
};

/// How many followers one node feeds while all is well.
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
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaHosts {
    /// See [`Replica::listed`].
    #[serde(skip)]
    pub listed: Option<u8>,
    pub region: u8,
    pub host: String,
    /// One for each shard. Without them the workers run on `host`.
    #[serde(default)]
    pub workers: Vec<String>,
}

impl ReplicaHosts {
    pub(crate) fn worker_host(&self, shard: usize) -> &str {
        self.workers.get(shard).unwrap_or(&self.host)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayHost {
    /// It is not in the list, and stands in for the private gateways that the list lacks.
    #[serde(skip)]
    pub is_added: bool,
    pub home: ReplicaId,
    pub host: String,
    pub follower: Option<FollowerId>,
    /// See [`Gateway::is_private`].
    pub private: Option<bool>,
    /// See [`Gateway::names`].
    #[serde(default)]
    pub names: Vec<String>,
}

impl GatewayHost {
    fn is_private(&self) -> bool {
        self.private.unwrap_or(self.names.is_empty() && is_loopback(&self.host))
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowerHost {
    pub region: u8,
    pub host: String,
    #[serde(default)]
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
        let mut list: Self = read_toml(path, VERSION, check::hosts)?;
        if !list.replicas.iter().all(|replica| is_loopback(&replica.host)) {
            list.gateways
                .iter_mut()
                .filter(|it| it.is_private())
                .for_each(|it| _ = it.private.get_or_insert(false));
        }
        Ok(list)
    }

    /// This list as an edit of the venue `before`: its replicas in the order of their numbers there.
    pub(crate) fn after(&self, before: Option<&ClusterFile>) -> Self {
        let replicas = before.map(|before| revise::replicas_by_number(&before.replicas, &self.replicas));
        Self { replicas: replicas.unwrap_or_else(|| self.replicas.clone()), ..self.clone() }
            .with_private_gateways()
    }

    /// The operator and the oracle need a private gateway. A list without any gets one in each region, on
    /// the host of its first replica, which faces no internet either.
    fn with_private_gateways(mut self) -> Self {
        if !self.gateways.iter().any(GatewayHost::is_private) {
            let mut regions = HashSet::new();
            for (home, replica) in ReplicaId::all().zip(&self.replicas) {
                if regions.insert(replica.region) {
                    let host = replica.host.clone();
                    self.gateways.push(GatewayHost {
                        is_added: true,
                        home,
                        host,
                        follower: None,
                        private: Some(true),
                        names: Vec::new(),
                    });
                }
            }
        }
        self
    }

    /// The cluster file for `folder`, with a port from `next_port` for each listener on a host. It
    /// makes the genesis keys if they are missing, and writes nothing else.
    pub fn plan(
        &self,
        folder: &Folder,
        next_port: impl FnMut(&str) -> Result<u16, String>,
    ) -> Result<ClusterFile, Error> {
        self.after(None).plan_after(None, folder, next_port)
    }

    /// Gateways and followers keep the numbers that they had `before`.
    pub(crate) fn plan_after(
        &self,
        before: Option<&ClusterFile>,
        folder: &Folder,
        mut next_port: impl FnMut(&str) -> Result<u16, String>,
    ) -> Result<ClusterFile, Error> {
        let (genesis, first_shards, restore) = identity(folder)?;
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
            first_shards,
            pace_us: self.pace_us(),
            round_trips_ms: self.round_trips_ms.clone(),
            emulate: false,
            certify_first: before.is_some_and(|before| before.certify_first),
            genesis,
            restore,
            generations: Default::default(),
            history: self.history,
            store: self.store.clone(),
            replicas: Vec::new(),
            gateways: Vec::new(),
            followers: Vec::new(),
        };
        // Replicas come first, so that adding a gateway or a follower moves none of their ports.
        for replica @ ReplicaHosts { listed, region, host, .. } in &self.replicas {
            let (primary, executor, admin) =
                (address(host, false)?, address(host, false)?, address(host, true)?);
            let mut workers = Vec::new();
            for shard in 0..usize::from(self.shards) {
                let host = replica.worker_host(shard);
                workers.push(Worker { address: address(host, false)?, admin: address(host, true)? });
            }
            cluster.replicas.push(Replica {
                listed: *listed,
                region: *region,
                primary,
                executor,
                admin,
                workers,
            });
        }
        let (gateway_numbers, follower_numbers) = self.numbers(before);
        for (it, number) in self.gateways.iter().zip(gateway_numbers) {
            let GatewayHost { home, host, follower, private, names, .. } = it.clone();
            let (clients, http, admin) =
                (address(&host, false)?, address(&host, false)?, address(&host, true)?);
            let follower = follower.map(|place| FollowerId(follower_numbers[usize::from(place.0)]));
            let number = Some(GatewayId(number));
            cluster.gateways.push(Gateway { number, home, clients, http, admin, follower, private, names });
        }
        for (&FollowerHost { region, ref host, archive, archive_from }, &number) in
            self.followers.iter().zip(&follower_numbers)
        {
            let (address, admin) = (address(host, false)?, address(host, true)?);
            let (upstreams, number) =
                (self.upstreams(region, number, &follower_numbers), Some(FollowerId(number)));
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
        cluster.gateways.sort_by_key(|it| it.number);
        cluster.followers.sort_by_key(|it| it.number);
        Ok(cluster)
    }

    /// Whether this list has turned the line of the private gateway `old` public. Its address may face the internet, so
    /// no gateway that is added may inherit that.
    fn makes_public(&self, before: &ClusterFile, old: &Gateway) -> bool {
        let place = (old.clients.host(), old.home);
        let listed = || self.gateways.iter().filter(|it| !it.is_added && (&*it.host, it.home) == place);
        let were_public =
            before.gateways.iter().filter(|it| !it.is_private() && (it.clients.host(), it.home) == place);
        old.is_private() && !listed().any(GatewayHost::is_private) && listed().count() > were_public.count()
    }

    /// Of the gateways and of the followers, in the order of this list.
    fn numbers(&self, before: Option<&ClusterFile>) -> (Vec<u16>, Vec<u16>) {
        let (mut gateways, mut followers, mut unused) = (Vec::new(), Vec::new(), (0, 0));
        if let Some(file) = before {
            for (id, it) in
                file.gateway_ids().zip(&file.gateways).filter(|(_, it)| !self.makes_public(file, it))
            {
                gateways
                    .push((id.0, Likeness::gateway(it.clients.host(), it.home, it.is_private(), &it.names)));
            }
            for (id, it) in file.follower_ids().zip(&file.followers) {
                followers.push((id.0, Likeness::follower(it.address.host(), it.region, it.archive)));
            }
            for node in file.nodes().chain(file.generations.keys().map(|name| name.0)) {
                match node {
                    NodeId::Gateway(id) => unused.0 = id.0.saturating_add(1).max(unused.0),
                    NodeId::Follower(id) => unused.1 = id.0.saturating_add(1).max(unused.1),
                    _ => {}
                }
            }
        }
        let listed =
            self.gateways.iter().map(|it| Likeness::gateway(&it.host, it.home, it.is_private(), &it.names));
        let gateways = revise::numbers(&gateways, &listed.collect::<Vec<_>>(), unused.0);
        let listed = self.followers.iter().map(|it| Likeness::follower(&it.host, it.region, it.archive));
        (gateways, revise::numbers(&followers, &listed.collect::<Vec<_>>(), unused.1))
    }

    /// A region's followers form two trees, each fed by one executor. Each follower can fall back on
    /// its parent's neighbour, and then on its parent's cousin, so no node is ever asked by more than twelve.
    fn upstreams(&self, region: u8, number: u16, numbers: &[u16]) -> Vec<NodeName> {
        let neighbours = self.followers.iter().zip(numbers).filter(|(it, _)| it.region == region);
        let mut earlier: Vec<u16> =
            neighbours.map(|(_, &other)| other).filter(|&other| other < number).collect();
        earlier.sort_unstable();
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
            parents.into_iter().flatten().map(|parent| NodeId::Follower(FollowerId(earlier[parent])));
        parents.chain(replicas.into_iter().map(NodeId::Executor)).take(3).map(NodeName).collect()
    }
}

/// A venue keeps its genesis keys even if their secret halves have been moved somewhere safer, and the
/// record of its last restore.
fn identity(folder: &Folder) -> Result<(GenesisKeys, Option<u8>, Option<Restore>), Error> {
    if folder.cluster_file().exists() {
        return ClusterFile::load(&folder.cluster_file())
            .map(|file| (file.genesis, file.first_shards, file.restore));
    }
    let public = |path: &Path| keys::read_or_generate(path).map(|key| keys::public(&key));
    Ok((
        GenesisKeys { operator: public(&folder.operator_key())?, oracle: public(&folder.oracle_key())? },
        None,
        None,
    ))
}
