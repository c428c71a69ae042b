//! Follows a change of the number of shards.
//!
//! Any worker takes any holder, so gateways need not move together. One leaves a shard as soon as it hears that the venue
//! deals no holders to it. It goes to a new one only once a worker there has had its watermarks for so long that seals wait
//! for that worker.

use tidewater_policy::failover::Peers;
use tidewater_policy::timers::Timers;
use tidewater_types::machine::Outbox;
use tidewater_types::{Micros, NodeId, ReplicaId, Shard, UnixMillis};

use super::{Routes, Workers};

pub(super) struct Dealing {
    /// How many shards this gateway deals holders to.
    pub shards: u8,
    /// How many the venue does, and as of when.
    told: (u8, UnixMillis),
    /// Since when each new shard has had a worker.
    ready_us: Option<Micros>,
    /// Nearest first, each with whether to keep links to it.
    replicas: Vec<(ReplicaId, bool)>,
    timers: Timers,
}

impl Dealing {
    pub fn new(shards: u8, replicas: Vec<(ReplicaId, bool)>, timers: Timers) -> Self {
        Self { shards, told: (shards, 0), ready_us: None, replicas, timers }
    }

    pub fn peers(&self, node: impl Fn(ReplicaId) -> NodeId) -> Peers {
        Peers::new(self.replicas.iter().map(|&(replica, is_warm)| (node(replica), is_warm)), &self.timers)
    }

    pub fn workers(&self, shard: u8) -> Workers {
        Workers::new(self.peers(|replica| NodeId::Worker(replica, Shard(shard))), &self.timers)
    }
}

impl Routes {
    pub fn hear_shards(&mut self, shards: u8, time: UnixMillis) {
        if time >= self.dealing.told.1 {
            self.dealing.told = (shards, time);
        }
    }

    /// The workers of the shards that have holders here.
    pub fn dealt(&self) -> &[Workers] {
        &self.workers[..self.dealing.shards.into()]
    }

    /// Returns the former number of shards, if holders have just moved.
    pub fn deal(&mut self, now_us: Micros, out: &mut Outbox) -> Option<u8> {
        let Dealing { shards: before, told: (shards, _), timers, .. } = self.dealing;
        let ready_us = self.dealing.ready_us.take().unwrap_or(now_us);
        self.workers.extend((self.workers.len() as u8..shards).map(|shard| self.dealing.workers(shard)));
        for Workers { peers, .. } in self.workers.drain(usize::from(shards)..) {
            (0..peers.len()).for_each(|rank| out.hang_up(peers.node(rank)));
        }
        if shards > before {
            let are_linked = self.workers[before.into()..].iter().all(|workers| workers.current().is_some());
            self.dealing.ready_us = are_linked.then_some(ready_us);
            self.dealing
                .ready_us
                .filter(|ready_us| now_us >= ready_us + timers.overlap_us.max(timers.lane_patience_us))?;
        }
        self.dealing.shards = shards;
        (shards != before).then_some(before)
    }
}
