//! Faults of the kinds that a workload can have, which the venue must serve its clients through.

use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_check::history::Fault;
use tidewater_types::{Micros, NodeId, REPLICAS, ReplicaId, Shard};

use super::storm::replicas;
use super::{Disk, Nemesis, Target};
use crate::MS;
use crate::scenario::pick;
use crate::world::{Failure, World};

/// The promises excuse 1 s either side of a fault's start and end, so it must last well over two.
pub(super) const SPAN_US: u64 = 2600 * MS;
pub(super) const AFTER_US: u64 = 1500 * MS;
pub(super) const EXCUSED_US: u64 = 1000 * MS;

impl Nemesis {
    /// Strikes once, trades on until well after, and returns what the checker must be told.
    pub fn mild(&mut self, world: &mut World) -> Result<Fault, Failure> {
        self.back_up(world);
        let lead_us = world.random.random_range(100 * MS..400 * MS);
        world.run_for(lead_us)?;
        let fault = self.begin_mild(world);
        world.run_for(SPAN_US + AFTER_US)?;
        Ok(fault)
    }

    /// Strikes a region, a replica or a worker now, and returns at once.
    pub fn begin_mild(&mut self, world: &mut World) -> Fault {
        let (replica, regions) = (replicas(world, 1)[0], world.scenario.layout.regions);
        let region: Vec<_> =
            ReplicaId::all().filter(|other| regions[other.index()] == regions[replica.index()]).collect();
        let shard = Shard(world.random.random_range(0..world.scenario.layout.shards));
        let target = match world.random.random_range(0..4) {
            0 => Target::sites(world, &region),
            1 => Target::workers(world, &[replica], shard),
            _ => Target::replicas(world, &[replica]),
        };
        self.afflict(world, target, SPAN_US)
    }

    /// Strikes two or three workers of one shard, together or in quick succession. Mostly they are the
    /// leader's and its neighbours'. No primary fails, so blocks get no extra time.
    pub fn strike_workers(&mut self, world: &mut World) -> Result<Vec<Fault>, Failure> {
        let (beat_us, mut faults) = (world.scenario.beat_us(), Vec::new());
        // What a fault excuses must not reach back to the one before.
        world.run_for(EXCUSED_US)?;
        for _ in 0..2 {
            world.run_until("every replica to be ready", 40 * beat_us, |world| {
                self.take_stock(world).len() == REPLICAS
            })?;
            let shard = Shard(world.random.random_range(0..world.scenario.layout.shards));
            let mut struck = replicas(world, REPLICAS);
            let (leader, severing) = (world.witness.leader(), world.random.random());
            if world.random.random_ratio(2, 3) {
                struck.sort_by_key(|&it| (it != leader, world.scenario.layout.round_trip_us(leader, it)));
            }
            struck.truncate(pick(&mut world.random, &[2, 2, 3]));
            struck.shuffle(&mut world.random);
            for replica in struck {
                let (target, span_us) = (Target::workers(world, &[replica], shard), 2 * beat_us);
                faults.push(if severing {
                    self.sever(world, &target, &target.elsewhere(world), span_us);
                    describe(world, &target, span_us)
                } else {
                    self.afflict(world, target, span_us)
                });
                let longest_us = pick(&mut world.random, &[1, 1, beat_us / 8, beat_us]);
                let gap_us = world.random.random_range(0..longest_us);
                world.run_for(gap_us)?;
            }
            self.wait_until_clear(world)?;
            world.run_for(beat_us)?;
        }
        Ok(faults)
    }

    /// Delays what a gateway's replica sends, by too little for anyone to leave it. Only the watermarks then
    /// keep its clients' messages from being late.
    pub fn lag_a_home(&mut self, world: &mut World) -> Result<Fault, Failure> {
        world.run_for(EXCUSED_US)?;
        let home = pick(&mut world.random, &world.scenario.homes);
        let target = Target::replicas(world, &[home]);
        let fault = describe(world, &target, SPAN_US);
        self.lag(world, &target, &target.elsewhere(world), 60 * MS, SPAN_US);
        self.wait_until_clear(world).map(|()| fault)
    }

    /// Kills, pauses, cuts off or delays `target`.
    fn afflict(&mut self, world: &mut World, target: Target, span_us: Micros) -> Fault {
        let mut fault = describe(world, &target, span_us);
        let elsewhere = target.elsewhere(world);
        match world.random.random_range(0..8) {
            0..3 => {
                let disk = pick(&mut world.random, &[Disk::Kept, Disk::Empty, Disk::Old]);
                self.kill(world, &target, disk, false, span_us);
                fault.killed = true;
            }
            3 => self.pause(world, &target, span_us),
            4 => self.cut(world, &target, &elsewhere, true, span_us),
            5 => self.cut(world, &target, &elsewhere, false, span_us),
            6 => self.cut(world, &elsewhere, &target, false, span_us),
            _ => {
                let delay_us = pick(&mut world.random, &[60 * MS, 300 * MS, 2000 * MS]);
                self.lag(world, &target, &elsewhere, delay_us, span_us);
            }
        }
        fault
    }
}

/// What the checker is told of a fault that starts now.
pub(super) fn describe(world: &World, target: &Target, span_us: Micros) -> Fault {
    let (label, start_us) = (target.name.clone(), world.now_us());
    let mut fault = Fault { label, start_us, end_us: Some(start_us + span_us), ..Fault::default() };
    for &index in &target.nodes {
        match world.nodes[index].id {
            NodeId::Primary(replica) => fault.primaries.push(replica),
            NodeId::Worker(replica, shard) => fault.workers.push((replica, shard)),
            NodeId::Gateway(gateway) => fault.gateways.push(gateway),
            NodeId::Executor(_) | NodeId::Follower(_) | NodeId::Relay(_) => {}
        }
    }
    fault
}
