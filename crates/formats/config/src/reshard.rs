//! Changing the number of workers. New ones are simply listed. Those that go hold committed batches, so one edit has the
//! venue stop using them, and only a second takes them off the list.

use tidewater_types::{NodeId, Shard};

use crate::{ClusterFile, HostList};

impl HostList {
    /// Whether this is that second edit.
    pub fn removes_workers(&self, before: &ClusterFile) -> bool {
        self.shards < before.shards && self.shards == before.wanted_shards()
    }

    /// For a list that [has numbers](Self::has_numbers): the same with the workers that cannot go yet, where they are.
    pub(crate) fn with_retiring_workers(mut self, before: &ClusterFile) -> Self {
        if self.shards >= before.shards || self.removes_workers(before) {
            return self;
        }
        self.pace_us = Some(self.pace_us());
        for replica in &mut self.replicas {
            let number = replica.number.expect("the list has numbers");
            let host = |shard: u8| match shard < self.shards {
                true => replica.worker_host(shard.into()),
                false => before.host(NodeId::Worker(number, Shard(shard))),
            };
            replica.workers = (0..before.shards).map(|shard| host(shard).to_owned()).collect();
        }
        Self { shards: before.shards, ..self }
    }
}
