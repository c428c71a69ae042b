//! The faults of `workloads/takeover.toml`, one at a time.

use rand::Rng;
use tidewater_types::{Micros, REPLICAS, ReplicaId, Shard};

use super::storm::replicas;
use super::{Disk, Nemesis, Target};
use crate::scenario::pick;
use crate::world::{Failure, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blow {
    KillTheLeader,
    FreezeTheLeader,
    MuteTheLeader,
    FreezeAFarReplica,
    FreezeTheLargestRegion,
    /// With its gateways. Clients fail over as the SDKs do, so the region's own are measured too.
    LoseARegion(u8, Loss),
    /// That of `workloads/sick-partition.toml`: gateways still reach all seven.
    CutOffThree,
    /// Up to three workers of a shard are severed or frozen at once. Mostly they are the leader's and its neighbours'.
    FailWorkers,
    /// So many replicas are killed. When the blow ends, all but those that stay `away` are being started again.
    Restart {
        killed: usize,
        away: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    Killed,
    Frozen,
    CutOff,
    /// What is on its way is lost too, so its last batches reach only some of the others.
    Severed,
    /// It hears the others, and they do not hear it.
    Mute,
    Deaf,
}

impl Nemesis {
    /// Returns the replicas whose gateways it takes down as well, or leaves with no quorum.
    pub fn deal(
        &mut self,
        world: &mut World,
        blow: Blow,
        span_us: Micros,
    ) -> Result<Vec<ReplicaId>, Failure> {
        let leader = Target::replicas(world, &[world.witness.leader()]);
        match blow {
            Blow::KillTheLeader => self.kill(world, &leader, Disk::Kept, false, span_us),
            Blow::FreezeTheLeader => self.pause(world, &leader, span_us),
            // The gateway beside it still hears it, and is told that it is well.
            Blow::MuteTheLeader => self.cut(world, &leader, &leader.elsewhere(world), false, span_us),
            Blow::FreezeAFarReplica => self.pause(world, &Target::replicas(world, &[ReplicaId(5)]), span_us),
            Blow::CutOffThree => {
                let few = Target::replicas(world, &[0, 3, 4].map(ReplicaId));
                let most = Target::replicas(world, &[1, 2, 5, 6].map(ReplicaId));
                self.cut(world, &few, &most, true, span_us);
            }
            Blow::FailWorkers => {
                let (mut order, leader) = (replicas(world, REPLICAS), world.witness.leader());
                if world.random.random_ratio(2, 3) {
                    order.sort_by_key(|&it| world.scenario.layout.round_trip_us(leader, it));
                }
                order.truncate(pick(&mut world.random, &[1, 2, 3, 3]));
                let workers = Target::workers(world, &order, Shard(1));
                if world.random.random() {
                    self.sever(world, &workers, &workers.elsewhere(world), span_us);
                } else {
                    self.pause(world, &workers, span_us);
                }
            }
            Blow::Restart { killed, away } => {
                let (killed, down_us) = (replicas(world, killed), world.random.random_range(0..span_us));
                for (place, &replica) in killed.iter().enumerate() {
                    let span_us = down_us + if place < away { span_us } else { 0 };
                    self.kill(world, &Target::replicas(world, &[replica]), Disk::Kept, false, span_us);
                }
                world.run_for(down_us)?;
                return Ok(ReplicaId::all().collect());
            }
            Blow::LoseARegion(region, loss) => {
                let regions = world.scenario.layout.regions;
                let lost = Vec::from_iter(ReplicaId::all().filter(|it| regions[it.index()] == region));
                let lost = Target::sites(world, &lost);
                let elsewhere = lost.elsewhere(world);
                match loss {
                    Loss::Killed => self.kill(world, &lost, Disk::Kept, false, span_us),
                    Loss::Frozen => self.pause(world, &lost, span_us),
                    Loss::CutOff => self.cut(world, &lost, &elsewhere, true, span_us),
                    Loss::Severed => self.sever(world, &lost, &elsewhere, span_us),
                    Loss::Mute => self.cut(world, &lost, &elsewhere, false, span_us),
                    Loss::Deaf => self.cut(world, &elsewhere, &lost, false, span_us),
                }
            }
            Blow::FreezeTheLargestRegion => {
                let region = Vec::from_iter(ReplicaId::all().take(3));
                self.pause(world, &Target::sites(world, &region), span_us);
                return Ok(region);
            }
        }
        Ok(Vec::new())
    }
}
