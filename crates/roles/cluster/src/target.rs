use std::fmt;
use std::str::FromStr;

use tidewater_config::ClusterFile;
use tidewater_types::{GatewayId, NodeId, REPLICAS, ReplicaId, Shard};

/// What a fault strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Its primary, executor and workers.
    Replica(ReplicaId),
    Leader,
    Worker(ReplicaId, Shard),
    /// The first gateway beside this replica.
    Gateway(ReplicaId),
    /// With its gateways and followers.
    Region(u8),
    All,
    /// The replicas that are marked. Only a partition names this.
    Replicas([bool; REPLICAS]),
    /// One node. A primary and its executor share a process, so only a limp can name one of them.
    Node(NodeId),
}

impl Target {
    /// `Leader` covers nothing until it is resolved to a replica.
    pub fn covers(self, cluster: &ClusterFile, node: NodeId) -> bool {
        match self {
            Self::Replica(replica) => node.replica() == Some(replica),
            Self::Leader => false,
            Self::Worker(replica, shard) => node == NodeId::Worker(replica, shard),
            Self::Gateway(replica) => node == NodeId::Gateway(GatewayId(replica.0.into())),
            Self::Region(region) => cluster.region(node) == region,
            Self::All => true,
            Self::Replicas(marked) => node.replica().is_some_and(|replica| marked[replica.index()]),
            Self::Node(own) => node == own,
        }
    }
}

impl FromStr for Target {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let replica =
            |text: &str| text.parse().ok().map(ReplicaId).filter(|replica| replica.index() < REPLICAS);
        let parse = || match text.split_once(':') {
            None if text == "leader" => Some(Self::Leader),
            None if text == "all" => Some(Self::All),
            Some(("replica", number)) => Some(Self::Replica(replica(number)?)),
            Some(("gateway", number)) => Some(Self::Gateway(replica(number)?)),
            Some(("region", number)) => Some(Self::Region(number.parse().ok()?)),
            Some(("worker", numbers)) => {
                let (number, shard) = numbers.split_once('.')?;
                Some(Self::Worker(replica(number)?, Shard(shard.parse().ok()?)))
            }
            _ => None,
        };
        parse().ok_or_else(|| {
            format!("{text:?} is not replica:N, leader, worker:N.K, gateway:N, region:N or all")
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(replica) => write!(f, "replica:{replica}"),
            Self::Leader => write!(f, "leader"),
            Self::Worker(replica, shard) => write!(f, "worker:{replica}.{shard}"),
            Self::Gateway(replica) => write!(f, "gateway:{replica}"),
            Self::Region(region) => write!(f, "region:{region}"),
            Self::All => write!(f, "all"),
            Self::Replicas(marked) => {
                let numbers = ReplicaId::all().filter(|it| marked[it.index()]).map(|it| it.to_string());
                write!(f, "replicas:{}", numbers.collect::<Vec<_>>().join(","))
            }
            Self::Node(NodeId::Primary(replica)) => write!(f, "primary:{replica}"),
            Self::Node(NodeId::Executor(replica)) => write!(f, "executor:{replica}"),
            Self::Node(node) => node.fmt(f),
        }
    }
}
