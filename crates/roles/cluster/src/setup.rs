//! The cluster file and keys of a venue on loopback.

use std::path::PathBuf;
use std::thread;

use anyhow::{Result, ensure};
use tidewater_config::tls::Authority;
use tidewater_config::{
    ClusterFile, Folder, FollowerHost, GatewayHost, HostList, RelayHost, ReplicaHosts, Topology, VERSION,
};
use tidewater_types::retention::Retention;
use tidewater_types::{Micros, ReplicaId};

use crate::ports::Ports;

#[derive(Clone, Debug)]
pub struct Options {
    pub topology: Topology,
    /// Workers per replica.
    pub shards: u8,
    /// Gateway `g` is beside replica `g % 7`.
    pub gateways_per_replica: u16,
    /// One more gateway after those, beside the last replica.
    pub spare_gateway: bool,
    /// The number of a gateway that is treated as if it faced the internet.
    pub public_gateway: Option<usize>,
    pub followers: u16,
    /// The first four are in one region, so that six make a tree with a spare in another.
    pub relays: u16,
    /// By default it suits the number of cores.
    pub pace_us: Option<Micros>,
    /// By default, what the folder's cluster file said before.
    pub history: Option<Retention>,
    /// Turns that switch on in the cluster file.
    pub certify_first: bool,
    /// Prefers the same ports at every start to random ones.
    pub steady_ports: bool,
    /// Takes no memory, disk or cores ahead of a burst. Turn it off where speed is measured.
    pub frugal: bool,
    /// For each node's environment. Of two with one name, the later counts.
    pub variables: Vec<(&'static str, &'static str)>,
    /// The `tidewater` binary, if the running one is not.
    pub executable: Option<PathBuf>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            topology: Topology::Local,
            shards: 2,
            gateways_per_replica: 1,
            spare_gateway: false,
            public_gateway: None,
            followers: 0,
            relays: 0,
            pace_us: None,
            history: None,
            certify_first: false,
            steady_ports: false,
            frugal: true,
            variables: Vec::new(),
            executable: None,
        }
    }
}

/// Writes the cluster file afresh, for the same venue if `folder` already holds one.
pub(crate) fn prepare(folder: &Folder, options: &Options, ports: &mut Ports) -> Result<ClusterFile> {
    let path = folder.cluster_file();
    let before = path.exists().then(|| ClusterFile::load(&path)).transpose()?;
    if let Some(before) = &before {
        ensure!(
            before.emulate,
            "{} describes a real deployment, which is not to be overwritten",
            path.display()
        );
        ensure!(
            before.shards == options.shards,
            "{} has {} shards, and only a venue with a host list can change that",
            path.display(),
            before.shards
        );
    }

    ensure!(options.relays != 1, "one relay would have no spare: run none, or at least two");
    let host = || "127.0.0.1".to_owned();
    let homes = (0..options.gateways_per_replica).flat_map(|_| ReplicaId::all());
    let homes = homes.chain(ReplicaId::all().last().filter(|_| options.spare_gateway));
    let regions = (0..options.followers).map(|follower| (follower % 3) as u8);
    let store = match tidewater_config::Store::variable("TIDEWATER_STORE") {
        Some(url) => Some(tidewater_config::Store::from_env(url).map_err(anyhow::Error::msg)?),
        None => before.as_ref().and_then(|before| before.store.clone()),
    };
    let hosts = HostList {
        store,
        version: VERSION,
        shards: options.shards,
        pace_us: Some(options.pace_us.unwrap_or_else(pace_for_this_machine_us)),
        round_trips_ms: options.topology.round_trips_ms(),
        leader_region: None,
        first_port: HostList::default_first_port(),
        open_admin: false,
        history: options.history.or(before.map(|before| before.history)).unwrap_or_default(),
        replicas: Topology::REGIONS
            .map(|region| ReplicaHosts { number: None, region, host: host(), workers: Vec::new() })
            .into(),
        gateways: homes
            .enumerate()
            .map(|(number, home)| {
                let private = options.public_gateway != Some(number);
                GatewayHost { number: None, home, host: host(), follower: None, private, names: Vec::new() }
            })
            .collect(),
        relays: (0..options.relays)
            .map(|it| RelayHost { number: None, region: (it / 4 % 3) as u8, host: host() })
            .collect(),
        followers: regions
            .map(|region| FollowerHost {
                number: None,
                region,
                host: host(),
                archive: false,
                archive_from: None,
            })
            .collect(),
    };
    let mut cluster = ClusterFile { emulate: true, ..hosts.plan(folder, |_| ports.take())? };
    cluster.certify_first |= options.certify_first;
    let authority = Authority::open(folder)?;
    cluster.nodes().try_for_each(|node| authority.issue(&cluster, node, folder).map(drop))?;
    cluster.save(folder)?;
    Ok(cluster)
}

/// Every pace costs each of some thirty threads a wake-up, so fewer cores need a longer one.
fn pace_for_this_machine_us() -> Micros {
    let cores = thread::available_parallelism().map_or(1, usize::from) as Micros;
    (32_000 / cores).clamp(1_000, 10_000)
}
