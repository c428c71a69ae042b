//! A restart of the whole venue, on machines that take their time. Its service is judged.

use rand::Rng;
use tidewater_check::history::Fault;
use tidewater_types::{Micros, NodeId, QUORUM, REPLICAS, ReplicaId};

use super::mild::{AFTER_US, EXCUSED_US, describe};
use super::storm::replicas;
use super::{Disk, Nemesis, Target};
use crate::MS;
use crate::world::{Failure, World};

/// Processes come up within this time of each other.
const SPREAD_US: Micros = 130 * MS;
const LAST_REGION: [ReplicaId; 2] = [ReplicaId(5), ReplicaId(6)];
/// Four executors have replayed their logs within the first of these, and the rest within the second.
const REPLAY_US: [Micros; 2] = [600 * MS, 2000 * MS];

impl Nemesis {
    /// Kills every process, and half the time wipes the last region's disks. Each executor then needs a while.
    pub(super) fn restart_everything(&mut self, world: &mut World) -> Result<Fault, Failure> {
        world.run_for(EXCUSED_US)?;
        let all = Target::of(world, "everything".into(), |_| true);
        // There is no quorum until four executors have been let go.
        let replay_us = world.random.random_range(SPREAD_US..REPLAY_US[0]);
        let fault = Fault { killed: true, ..describe(world, &all, EXCUSED_US + replay_us) };
        if world.random.random() {
            let region = Target::replicas(world, &LAST_REGION);
            self.kill(world, &region, Disk::Empty, false, EXCUSED_US);
        }
        self.kill(world, &all, Disk::Kept, false, EXCUSED_US);
        self.wait_until_clear(world)?;
        let mut quickest = replicas(world, REPLICAS);
        quickest.retain(|replica| !LAST_REGION.contains(replica));
        quickest.truncate(QUORUM);
        for id in Vec::from_iter(world.nodes.iter().map(|node| node.id)) {
            let takes_us = match id {
                NodeId::Executor(replica) if quickest.contains(&replica) => replay_us,
                NodeId::Executor(_) => world.random.random_range(replay_us..REPLAY_US[1]),
                _ => world.random.random_range(0..SPREAD_US),
            };
            let end_us = world.now_us() + takes_us;
            Target::of(world, id.to_string(), |node| node.id == id).stop_until(world, end_us);
        }
        let began_us = world.now_us();
        while !world.has_a_quorum() && world.now_us() < began_us + REPLAY_US[1] {
            world.run_for(MS)?;
        }
        let fault = Fault { catching_up_us: Some(began_us..world.now_us()), ..fault };
        world.run_for(began_us + REPLAY_US[1] + EXCUSED_US + AFTER_US - world.now_us()).map(|()| fault)
    }
}
