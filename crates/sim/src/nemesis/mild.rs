//! One fault of a kind that a workload can have, which the venue must serve its clients through.

use rand::Rng;
use tidewater_check::history::Fault;
use tidewater_types::{NodeId, ReplicaId, Shard};

use super::storm::replicas;
use super::{Disk, Nemesis, Target};
use crate::MS;
use crate::scenario::pick;
use crate::world::{Failure, World};

/// The promises excuse 1 s either side of a fault's start and end, so it must last well over two.
const SPAN_US: u64 = 2600 * MS;
const AFTER_US: u64 = 1500 * MS;

impl Nemesis {
    /// Strikes once, trades on until well after, and returns what the checker must be told.
    pub fn mild(&mut self, world: &mut World) -> Result<Fault, Failure> {
        self.back_up(world);
        let lead_us = world.random.random_range(100 * MS..400 * MS);
        world.run_for(lead_us)?;
        let (replica, regions) = (replicas(world, 1)[0], world.scenario.layout.regions);
        let region: Vec<_> =
            ReplicaId::all().filter(|other| regions[other.index()] == regions[replica.index()]).collect();
        let shard = Shard(world.random.random_range(0..world.scenario.layout.shards));
        let target = match world.random.random_range(0..4) {
            0 => Target::sites(world, &region),
            1 => Target::workers(world, &[replica], shard),
            _ => Target::replicas(world, &[replica]),
        };
        let mut fault =
            Fault { start_us: world.now_us(), end_us: Some(world.now_us() + SPAN_US), ..Fault::default() };
        let elsewhere = target.elsewhere(world);
        match world.random.random_range(0..8) {
            0..3 => {
                let disk = pick(&mut world.random, &[Disk::Kept, Disk::Empty, Disk::Old]);
                self.kill(world, &target, disk, false, SPAN_US);
                fault.killed = true;
            }
            3 => self.pause(world, &target, SPAN_US),
            4 => self.cut(world, &target, &elsewhere, true, SPAN_US),
            5 => self.cut(world, &target, &elsewhere, false, SPAN_US),
            6 => self.cut(world, &elsewhere, &target, false, SPAN_US),
            _ => {
                let delay_us = pick(&mut world.random, &[60 * MS, 300 * MS, 2000 * MS]);
                self.lag(world, &target, &elsewhere, delay_us, SPAN_US);
            }
        }
        for &index in &target.nodes {
            match world.nodes[index].id {
                NodeId::Primary(replica) => fault.primaries.push(replica),
                NodeId::Worker(replica, shard) => fault.workers.push((replica, shard)),
                NodeId::Gateway(gateway) => fault.gateways.push(gateway),
                NodeId::Executor(_) | NodeId::Follower(_) => {}
            }
        }
        fault.label = target.name;
        world.run_for(SPAN_US + AFTER_US)?;
        Ok(fault)
    }
}
