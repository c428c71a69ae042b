//! Which worker of each shard, which executor and which follower a gateway is using.

use tidewater_types::venue::Layout;
use tidewater_types::{FollowerId, HolderId, NodeId, ReplicaId, Shard};

use crate::peers::{Peers, Timing};

pub struct Routes {
    /// By shard.
    pub workers: Vec<Peers>,
    pub executors: Peers,
    pub follower: Peers,
}

impl Routes {
    pub fn new(home: ReplicaId, follower: Option<FollowerId>, layout: &Layout) -> Self {
        let round_trip_us = layout.longest_round_trip_us();
        let silence_us = 60_000 + 20 * layout.pace_us;
        let timing = Timing {
            silence_us,
            lag_us: silence_us + round_trip_us / 2,
            overlap_us: (2 * round_trip_us + 20_000).min(500_000),
            dial_us: 100_000 + 4 * round_trip_us,
        };
        // Warm links go home, to one neighbour and to one other region, whatever the cluster's size.
        let nearest = layout.nearest(home);
        let is_near = |replica: &&ReplicaId| layout.regions[replica.index()] == layout.regions[home.index()];
        let spares = [nearest[1..].iter().find(is_near), nearest.iter().find(|replica| !is_near(replica))];
        let peers = |node: &dyn Fn(ReplicaId) -> NodeId| {
            let is_warm = |replica| replica == home || spares.contains(&Some(&replica));
            Peers::new(nearest.iter().map(|&replica| (node(replica), is_warm(replica))), timing)
        };
        Self {
            workers: (0..layout.shards)
                .map(|shard| peers(&|replica| NodeId::Worker(replica, Shard(shard))))
                .collect(),
            executors: peers(&NodeId::Executor),
            follower: Peers::new(follower.map(|id| (NodeId::Follower(id), true)), timing),
        }
    }

    pub fn shard(&self, holder: HolderId) -> Shard {
        holder.shard(self.workers.len() as u8)
    }

    pub fn worker(&self, shard: Shard) -> Option<NodeId> {
        self.workers[usize::from(shard.0)].current()
    }

    pub fn executor(&self) -> Option<NodeId> {
        self.executors.current()
    }

    /// Where queries and whole blocks come from.
    pub fn reader(&self) -> Option<NodeId> {
        self.follower.current().or(self.executor())
    }

    /// The follower, which may remember a key that `asked` has forgotten.
    pub fn archive(&self, asked: NodeId) -> Option<NodeId> {
        self.follower.current().filter(|&follower| follower != asked)
    }

    /// The group that `node` belongs to.
    pub fn peers_of(&mut self, node: NodeId) -> Option<&mut Peers> {
        match node {
            NodeId::Worker(_, shard) => self.workers.get_mut(usize::from(shard.0)),
            NodeId::Executor(_) => Some(&mut self.executors),
            NodeId::Follower(_) => Some(&mut self.follower),
            NodeId::Primary(_) | NodeId::Gateway(_) => None,
        }
    }

    pub fn all(&mut self) -> impl Iterator<Item = &mut Peers> {
        self.workers.iter_mut().chain([&mut self.executors, &mut self.follower])
    }
}
