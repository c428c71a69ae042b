//! Disks that give errors, hang or nearly fill for a while, and then are as they were.

use rand::Rng;
use tidewater_store::Errors;
use tidewater_types::{Micros, NodeId, REPLICAS};

use super::storm::replicas;
use super::{Disk, Nemesis, Target};
use crate::MS;
use crate::probes::Probes;
use crate::scenario::pick;
use crate::world::{Failure, World};

/// How the names of the files begin that may fail by themselves.
const FILES: &[&str] = &["", "", "", "snapshot", "tail", "input", "records", "fates", "."];
/// Within the default reserve: near its start, and near its end.
const FREE_BYTES: &[u64] = &[1_900 << 20, 100 << 20];
const PATIENCE_BEATS: u64 = 40;

impl Nemesis {
    /// Strikes once, and returns when the disks are well again.
    pub fn trouble_disks(&mut self, world: &mut World) -> Result<(), Failure> {
        let target = some_disks(world);
        let span_us = world.random.random_range(50 * MS..3_000 * MS);
        match world.random.random_range(0..4) {
            0 => self.stall_disks(world, &target, span_us),
            1 => self.fill_disks(world, &target, span_us),
            _ => self.fail_disks(world, &target, span_us),
        }
    }

    fn fail_disks(&mut self, world: &mut World, target: &Target, span_us: Micros) -> Result<(), Failure> {
        let errors = Errors {
            reads_of: pick(&mut world.random, FILES),
            one_in: pick(&mut world.random, &[1, 1, 3, 20]),
            writes: world.random.random_ratio(1, 4),
        };
        let end_us = self.begin(world, "disk errors", &format!("give {} {errors:?}", target.name), span_us);
        for &index in &target.nodes {
            world.nodes[index].disk.begin_errors(errors, world.random.random());
        }
        self.restart_perhaps(world, target, span_us / 2)?;
        world.run_for(end_us - world.now_us())?;
        target.nodes.iter().for_each(|&index| world.nodes[index].disk.end_errors());
        self.wait_until_clear(world)
    }

    fn stall_disks(&mut self, world: &mut World, target: &Target, span_us: Micros) -> Result<(), Failure> {
        let onset_us = world.random.random_range(MS..200 * MS);
        let what = format!("hang the disks of {}", target.name);
        let end_us = self.begin(world, "hung disks", &what, onset_us + span_us);
        self.note_delay(world, target, span_us, end_us);
        let hang = (span_us, world.now_us() + onset_us);
        target.nodes.iter().for_each(|&index| world.nodes[index].slow_disk = hang);
        self.restart_perhaps(world, target, span_us)?;
        self.wait_until_clear(world)
    }

    /// Cancels must run meanwhile.
    fn fill_disks(&mut self, world: &mut World, target: &Target, span_us: Micros) -> Result<(), Failure> {
        let free_bytes = pick(&mut world.random, FREE_BYTES);
        let what = format!("leave {} MiB on the disks of {}", free_bytes >> 20, target.name);
        self.begin(world, "nearly full disks", &what, span_us);
        target.nodes.iter().for_each(|&index| world.nodes[index].disk.set_free_bytes(free_bytes));
        self.restart_perhaps(world, target, span_us)?;
        self.wait_until_clear(world)?;
        let (probes, limit_us) = (Probes::send(world, &[]), PATIENCE_BEATS * world.scenario.beat_us());
        world.run_until("cancels on nearly full disks", limit_us, |world| probes.are_answered(world))?;
        target.nodes.iter().for_each(|&index| world.nodes[index].disk.set_free_bytes(u64::MAX));
        probes.verdict(world)
    }

    /// A start reads most, and forgets what was only in memory.
    fn restart_perhaps(
        &mut self,
        world: &mut World,
        target: &Target,
        within_us: Micros,
    ) -> Result<(), Failure> {
        let (wait_us, down_us) =
            (world.random.random_range(0..within_us), world.random.random_range(0..20 * MS));
        world.run_for(wait_us)?;
        let all = Target::of(world, "everything".into(), |_| true);
        if let Some(killed) = pick(&mut world.random, &[None, None, Some(target), Some(&all)]) {
            let is_silent = world.random.random();
            self.kill(world, killed, Disk::Kept, is_silent, down_us);
        }
        Ok(())
    }
}

/// Of a few sites or of all: their workers' disks, their other ones, or both.
fn some_disks(world: &mut World) -> Target {
    let count = pick(&mut world.random, &[1, 3, 4, REPLICAS, REPLICAS]);
    let sites = replicas(world, count);
    let Target { name, nodes } = Target::sites(world, &sites);
    let (workers, others) = nodes.iter().partition(|&&it| matches!(world.nodes[it].id, NodeId::Worker(..)));
    match world.random.random_range(0..4) {
        0 => Target { name: format!("the workers of {name}"), nodes: workers },
        1 => Target { name: format!("{name} but their workers"), nodes: others },
        _ => Target { name, nodes },
    }
}
