//! Changing the number of workers. New ones are simply listed. Those that go hold committed batches, so one edit has the
//! venue stop using them, and only a second takes them off the list.

use tidewater_types::{NodeId, Shard};

use crate::{ClusterFile, HostList};

impl HostList {
    /// Whether this is that second edit.
    pub fn removes_workers(&self, before: &ClusterFile) -> bool {
        self.shards < before.shards && self.shards == before.wanted_shards()
    }

    /// For a list that [has numbers](Self::has_numbers): the same with the workers that cannot go yet. Each stays where it is,
    /// unless all the nodes of its replica that shared its machine have moved.
    pub(crate) fn with_retiring_workers(mut self, before: &ClusterFile) -> Self {
        if self.shards >= before.shards {
            return self;
        }
        self.pace_us = Some(self.pace_us());
        for replica in &mut self.replicas {
            let number = replica.number.expect("the list has numbers");
            let old_host = |shard| before.host(NodeId::Worker(number, Shard(shard)));
            let kept = (0..self.shards).map(|shard| (old_host(shard), replica.worker_host(shard.into())));
            let moves = || kept.clone().chain([(before.host(NodeId::Primary(number)), &*replica.host)]);
            let retiring = (self.shards..before.shards).map(old_host).map(|host| {
                let neighbours = moves().filter(|&(from, _)| from == host).map(|(_, to)| to);
                neighbours.min_by_key(|&to| to != host).unwrap_or(host)
            });
            replica.workers = kept.clone().map(|(_, to)| to).chain(retiring).map(str::to_owned).collect();
        }
        Self { shards: before.shards, ..self }
    }
}
