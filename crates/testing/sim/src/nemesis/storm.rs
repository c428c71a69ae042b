//! Faults of every kind, at random and on top of each other.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewater_types::{Micros, NodeId, QUORUM, REPLICAS, ReplicaId, Shard};

use super::clocks::Leaps;
use super::{Disk, Nemesis, Target};
use crate::scenario::pick;
use crate::world::{Failure, World};

#[derive(Clone, Copy)]
enum Kind {
    Kill,
    BadDisk,
    Destroy,
    Blackout,
    Pause,
    Cut,
    Lag,
    Reset,
    SlowDisk,
    FullDisk,
    WrongClock,
    Reconnect,
    BackUp,
}

const WEIGHTS: [(Kind, u32); 13] = [
    (Kind::Kill, 8),
    (Kind::BadDisk, 8),
    (Kind::Destroy, 1),
    (Kind::Blackout, 2),
    (Kind::Pause, 4),
    (Kind::Cut, 8),
    (Kind::Lag, 4),
    (Kind::Reset, 4),
    (Kind::SlowDisk, 3),
    (Kind::FullDisk, 1),
    (Kind::WrongClock, 1),
    (Kind::Reconnect, 1),
    (Kind::BackUp, 2),
];

impl Nemesis {
    /// Strikes for this many beats, and returns once the last fault is over.
    pub fn storm(&mut self, world: &mut World, beats: u64) -> Result<(), Failure> {
        let (beat_us, start_us) = (world.scenario.beat_us(), world.now_us());
        let end_us = start_us + beats * beat_us;
        // Each storm leaves some kinds out and favours others. An even mix would bury rare patterns.
        let mut weights =
            WEIGHTS.map(|(kind, weight)| (kind, weight * pick(&mut world.random, &[0, 1, 1, 4])));
        weights[0].1 += 1;
        let mean_gap_us = beat_us / pick(&mut world.random, &[1, 2, 4]);
        let mut leaps = Leaps::new(world, self.founded);
        while world.now_us() < end_us {
            leaps.strike(world);
            self.tend_upgrade(world);
            let is_over = self.tend_shards(world);
            if world.scenario.first_shards.is_some()
                && self.founded
                && world.random.random_ratio(1, if is_over { 2 } else { 24 })
            {
                self.edit_shards(world);
            }
            let kind =
                weights.choose_weighted(&mut world.random, |&(_, weight)| weight).expect("one has weight").0;
            let longest_us = pick(&mut world.random, &[beat_us / 8, beat_us, 4 * beat_us]);
            let span_us = world.random.random_range(0..longest_us).min(end_us - world.now_us());
            self.strike(world, kind, span_us);
            if world.scenario.has_narrows && world.random.random_ratio(1, 3) {
                let (target, other) = (target(world), target(world));
                let other = if world.random.random() { target.elsewhere(world) } else { other };
                let span_us = world.random.random_range(0..4 * beat_us).min(end_us - world.now_us());
                self.narrow(world, &target, &other, span_us);
            }
            let gap_us = if world.random.random_ratio(1, 4) {
                0
            } else {
                world.random.random_range(0..2 * mean_gap_us)
            };
            world.run_for(gap_us)?;
        }
        self.wait_until_clear(world)
    }

    fn strike(&mut self, world: &mut World, kind: Kind, span_us: Micros) {
        let (target, beat_us, coin) = (target(world), world.scenario.beat_us(), world.random.random());
        let other = if world.random.random() { target.elsewhere(world) } else { self::target(world) };
        match kind {
            Kind::Kill => self.kill(world, &target, Disk::Kept, coin, span_us),
            Kind::BadDisk => {
                let disk = pick(&mut world.random, &[Disk::Empty, Disk::Old, Disk::Damaged]);
                self.kill(world, &target, disk, coin, span_us);
            }
            Kind::Destroy => {
                let replica = replicas(world, 1);
                self.kill(world, &Target::replicas(world, &replica), Disk::Destroyed, coin, 0);
            }
            Kind::Blackout => {
                let everything = Target::of(world, "everything".into(), |_| true);
                self.kill(world, &everything, Disk::Kept, true, span_us);
                if coin {
                    self.delay_workers(world, &everything);
                }
            }
            Kind::Pause => self.pause(world, &target, span_us),
            Kind::Cut => match world.random.random_range(0..4) {
                0 => self.cut(world, &target, &other, false, span_us),
                1 => self.cut(world, &other, &target, false, span_us),
                _ => self.cut(world, &target, &other, true, span_us),
            },
            Kind::Lag => {
                let delay_us = world.random.random_range(0..if coin { beat_us / 2 } else { 3 * beat_us });
                self.lag(world, &target, &other, delay_us, span_us);
            }
            Kind::Reset => self.reset(world, &target, &other),
            Kind::SlowDisk => {
                let delay_us = world.random.random_range(0..beat_us / 2);
                self.slow_disks(world, &target, delay_us, span_us);
            }
            Kind::FullDisk => self.fill_disk(world),
            Kind::WrongClock => set_clocks_wrong(world),
            Kind::Reconnect => {
                let gateway = pick(&mut world.random, &world.clients.gateways().collect::<Vec<_>>());
                world.note(format_args!("the clients of gateway {gateway} connect again"));
                world.clients.reconnect(world.now_us(), gateway);
            }
            Kind::BackUp => self.back_up(world),
        }
    }

    /// The node must stop by itself, and is then started again.
    fn fill_disk(&mut self, world: &mut World) {
        let index = world.random.random_range(0..world.nodes.len());
        let id = world.nodes[index].id;
        let process = Target::processes(world, &[id]);
        if id.replica().is_some()
            && world.nodes[index].program.is_some()
            && self.book_kill(world, &process, Disk::Kept)
        {
            world.coverage.count("full disks");
            world.note(format_args!("the disk of {id} fills"));
            world.nodes[index].disk.fail();
            // It counts as down from now, though it may take a moment to notice.
            self.doomed_boots[index] = Some(world.nodes[index].boot);
        }
    }
}

/// Sets one site's clocks, by up to an hour either way.
fn set_clocks_wrong(world: &mut World) {
    let (site, most_ms) = (replicas(world, 1)[0], pick(&mut world.random, &[300, 15_000, 3_600_000]));
    let error_ms = world.random.random_range(-most_ms..most_ms);
    set_clocks(world, site, error_ms);
}

pub(super) fn set_clocks(world: &mut World, site: ReplicaId, error_ms: i64) {
    world.coverage.count("wrong clocks");
    world.note(format_args!("the clocks at site {site} are off by {error_ms} ms"));
    world.nodes.iter_mut().filter(|node| node.site == site).for_each(|node| node.clock_error_ms = error_ms);
    let ahead =
        ReplicaId::all().filter(|&it| world.nodes[world.index(NodeId::Primary(it))].clock_error_ms > 0);
    world.witness.clock_may_lead |= ahead.count() >= QUORUM;
}

/// Some replicas, more often than not with the leader among them.
pub(super) fn replicas(world: &mut World, count: usize) -> Vec<ReplicaId> {
    let mut all: Vec<_> = ReplicaId::all().collect();
    all.shuffle(&mut world.random);
    if world.random.random_ratio(2, 5) {
        all.sort_by_key(|&replica| replica != world.witness.leader());
    }
    all.truncate(count);
    all
}

fn target(world: &mut World) -> Target {
    let count = pick(&mut world.random, &[1, 1, 1, 1, 2, 3, 3, 4, REPLICAS]);
    let replicas = replicas(world, count);
    match world.random.random_range(0..6) {
        0 => Target::sites(world, &replicas),
        1 | 2 => Target::replicas(world, &replicas),
        3 => {
            let index = world.random.random_range(0..world.nodes.len());
            Target::processes(world, &[world.nodes[index].id])
        }
        4 => Target::primaries(world, &replicas),
        _ => {
            let shard = Shard(world.random.random_range(0..world.scenario.layout.shards));
            Target::workers(world, &replicas, shard)
        }
    }
}
