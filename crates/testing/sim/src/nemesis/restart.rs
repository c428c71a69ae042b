//! A restart of the whole venue, on machines that take their time. Its service is judged.
//!
//! It is a known issue that the first block can come too late for `stalled`. The checker counts that, and a run fails only if
//! it is later than the replay and the election explain.

use rand::Rng;
use tidewater_check::history::Fault;
use tidewater_policy::timers::Timers;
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
/// However long the election is, the first block comes within this time or so many round trips, unless the replay is longer.
const WHOLE_START_US: Micros = 1000 * MS;
const WHOLE_START_ROUND_TRIPS: u64 = 8;

impl Nemesis {
    /// Kills every process, and half the time wipes the last region's disks. Each executor then needs a while.
    pub(super) fn restart_everything(&mut self, world: &mut World) -> Result<Fault, Failure> {
        world.run_for(EXCUSED_US)?;
        let all = Target::of(world, "everything".into(), |_| true);
        let replay_us = world.random.random_range(SPREAD_US..REPLAY_US[0]);
        let fault = Fault { killed: true, ..describe(world, &all, EXCUSED_US) };
        if world.random.random() {
            let region = Target::replicas(world, &LAST_REGION);
            self.kill(world, &region, Disk::Empty, false, EXCUSED_US);
        }
        self.kill(world, &all, Disk::Kept, false, EXCUSED_US);
        self.wait_until_clear(world)?;
        let mut quickest = replicas(world, REPLICAS);
        quickest.retain(|replica| !LAST_REGION.contains(replica));
        quickest.truncate(QUORUM);
        let mut up_us = world.now_us();
        for id in Vec::from_iter(world.nodes.iter().map(|node| node.id)) {
            let takes_us = match id {
                NodeId::Executor(replica) if quickest.contains(&replica) => replay_us,
                NodeId::Executor(_) => world.random.random_range(replay_us..REPLAY_US[1]),
                _ => world.random.random_range(0..SPREAD_US),
            };
            let end_us = world.now_us() + takes_us;
            up_us = if matches!(id, NodeId::Executor(_)) { up_us } else { up_us.max(end_us) };
            Target::of(world, id.to_string(), |node| node.id == id).stop_until(world, end_us);
        }
        let began_us = world.now_us();
        while !world.has_a_quorum() && world.now_us() < began_us + REPLAY_US[1] {
            world.run_for(MS)?;
        }
        let (layout, replayed_us) = (&world.scenario.layout, began_us + replay_us);
        let stall_us = Timers::of(layout).stall_us();
        let whole_us = WHOLE_START_US.max(WHOLE_START_ROUND_TRIPS * layout.longest_round_trip_us());
        let latest_us = (world.now_us() + stall_us).min(began_us + whole_us).max(replayed_us + stall_us);
        self.slow_starts_us.push(up_us..latest_us);
        let fault = Fault { end_us: Some(up_us), ..fault };
        world.run_for(began_us + REPLAY_US[1] + EXCUSED_US + AFTER_US - world.now_us()).map(|()| fault)
    }
}
