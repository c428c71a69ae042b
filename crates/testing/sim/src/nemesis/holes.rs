//! The ambushes that take a segment out of one primary's log, while other replicas lack batches.

use rand::Rng;
use tidewater_log::format::VERSION;
use tidewater_log::{file_name, segment_headers};
use tidewater_types::{NodeId, ReplicaId, Shard};

use super::ambush::beats;
use super::{Disk, Nemesis, Target};
use crate::world::{Failure, World};

impl Nemesis {
    /// Each shard is on four disks, and with two shards every other replica lacks one. Then all lose power.
    pub(super) fn hole_a_log_with_workers_down(
        &mut self,
        world: &mut World,
        order: &[ReplicaId],
    ) -> Result<(), Failure> {
        let span_us = beats(world, 3.0, 6.0);
        for (shard, replicas) in (0..world.scenario.layout.shards).zip(order[1..].chunks(3)) {
            self.kill(world, &Target::workers(world, replicas, Shard(shard)), Disk::Kept, false, span_us);
        }
        world.run_for(span_us - 1)?;
        self.kill(world, &Target::sites(world, order), Disk::Kept, true, 0);
        self.hole_a_log(world, order[0]);
        Ok(())
    }

    /// Four replicas go on alone. One of them restarts, so that the other three come back to a cold start.
    pub(super) fn hole_a_log_with_a_region_down(
        &mut self,
        world: &mut World,
        order: &[ReplicaId],
    ) -> Result<(), Failure> {
        let (span_us, rest_us) = (beats(world, 3.0, 6.0), beats(world, 0.0, 2.0));
        self.kill(world, &Target::replicas(world, &order[4..]), Disk::Kept, false, span_us + rest_us);
        world.run_for(span_us)?;
        self.hole_a_log(world, order[0]);
        Ok(())
    }

    /// Restarts a primary without the last segment but one of its log.
    fn hole_a_log(&mut self, world: &mut World, replica: ReplicaId) {
        let primary = Target::primaries(world, &[replica]);
        if !self.book_kill(world, &primary, Disk::Damaged) {
            return;
        }
        self.kill(world, &primary, Disk::Kept, false, 0);
        let disk = world.nodes[world.index(NodeId::Primary(replica))].disk.clone();
        let mut handle = disk.handle();
        let headers = segment_headers(&*handle, &[VERSION]).expect("the disk works");
        let mut files = Vec::from_iter(headers.into_iter().filter_map(|(file, it)| Some((it?.number, file))));
        files.sort_unstable();
        let Some(name) = files.iter().nth_back(1).map(|&(_, file)| file_name(file)) else { return };
        world.coverage.count("holes in logs");
        world.note(format_args!("primary {replica} loses {name}"));
        if world.random.random() {
            handle.remove(&name);
        } else {
            handle.write(&name, 20, vec![0xff]);
        }
        disk.settle();
    }
}
