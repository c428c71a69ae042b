//! Changing the number of workers, which a restore does between two epochs.

use crate::{Address, ClusterFile, Error, Worker, revise};

impl ClusterFile {
    /// The same venue with this many workers a replica. New ones are beside their primaries, on new ports.
    pub fn with_shards(&self, shards: u8) -> Result<Self, Error> {
        let used = self.processes().flat_map(|node| self.listeners(node)).map(Address::port).max();
        let mut ports = (used.unwrap_or(0)..=u16::MAX).skip(1);
        let mut beside = |other: &Address| {
            let port = ports.next().ok_or_else(|| "there are no ports left for the new workers".to_owned());
            port.and_then(|port| Address::new(other.host(), port))
                .map_err(Error::at(&self.folder.cluster_file()))
        };
        let first_shards = Some(self.first_shards.unwrap_or(self.shards)).filter(|&first| first != shards);
        let mut cluster = Self { shards, first_shards, ..self.clone() };
        for replica in &mut cluster.replicas {
            replica.workers.truncate(shards.into());
            while replica.workers.len() < shards.into() {
                replica
                    .workers
                    .push(Worker { address: beside(&replica.primary)?, admin: beside(&replica.admin)? });
            }
        }
        revise::raise_generations(self, &mut cluster, &[]);
        Ok(cluster)
    }
}
