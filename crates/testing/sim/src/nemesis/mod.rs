//! Faults. This file has the means, and keeps them within the fault model. The plans that use them
//! are beside it.

mod ambush;
mod clocks;
mod cold_start;
#[cfg(test)]
mod disk_faults;
mod four_left;
mod holes;
mod hub;
mod left_behind;
mod long_outage;
mod mild;
mod narrows;
mod outages;
mod resharding;
mod restart;
mod sick;
mod siege;
mod storm;
mod takeover;
mod upgrading;

use std::collections::BTreeSet;
use std::ops::Range;

use rand::Rng;
use tidewater_check::history::Fault;
use tidewater_store::FakeDisk;
use tidewater_types::{Micros, NodeId, QUORUM, REPLICAS, ReplicaId, Shard};

pub use self::ambush::Ambush;
pub use self::takeover::{Blow, Loss};
use crate::MS;
use crate::node::{Index, Node};
use crate::scenario::pick;
use crate::world::{Failure, World};

/// What becomes of a killed node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Disk {
    Kept,
    Empty,
    Old,
    Damaged,
    /// The replica never comes back.
    Destroyed,
}

/// Some nodes, and what the diary calls them.
#[derive(Clone)]
struct Target {
    name: String,
    nodes: Vec<Index>,
}

impl Target {
    fn of(world: &World, name: String, member: impl Fn(&Node) -> bool) -> Self {
        Self { name, nodes: (0..world.nodes.len()).filter(|&index| member(&world.nodes[index])).collect() }
    }

    fn processes(world: &World, ids: &[NodeId]) -> Self {
        let processes: BTreeSet<_> = ids.iter().map(|&id| world.nodes[world.index(id)].process()).collect();
        let names: Vec<_> = processes.iter().map(ToString::to_string).collect();
        Self::of(world, names.join(", "), |node| processes.contains(&node.process()))
    }

    fn primaries(world: &World, replicas: &[ReplicaId]) -> Self {
        Self::processes(world, &replicas.iter().copied().map(NodeId::Primary).collect::<Vec<_>>())
    }

    fn workers(world: &World, replicas: &[ReplicaId], shard: Shard) -> Self {
        Self::processes(
            world,
            &replicas.iter().map(|&replica| NodeId::Worker(replica, shard)).collect::<Vec<_>>(),
        )
    }

    fn replicas(world: &World, replicas: &[ReplicaId]) -> Self {
        let name = format!("replicas {:?}", numbers(replicas));
        Self::of(world, name, |node| node.id.replica().is_some() && replicas.contains(&node.site))
    }

    /// Replicas with the gateways and followers beside them.
    fn sites(world: &World, replicas: &[ReplicaId]) -> Self {
        Self::of(world, format!("sites {:?}", numbers(replicas)), |node| replicas.contains(&node.site))
    }

    /// All that is not beside any of this.
    fn elsewhere(&self, world: &World) -> Self {
        let beside = |node: &Node| self.nodes.iter().any(|&index| world.nodes[index].site == node.site);
        Self::of(world, "the rest".into(), |node| !beside(node))
    }

    fn stop_until(&self, world: &mut World, end_us: Micros) {
        for &index in &self.nodes {
            let node = &mut world.nodes[index];
            if node.program.is_some() {
                node.paused_until_us = node.paused_until_us.max(end_us);
            }
        }
    }
}

fn numbers(replicas: &[ReplicaId]) -> BTreeSet<u8> {
    replicas.iter().map(|replica| replica.0).collect()
}

pub struct Nemesis {
    /// Each node's disk as it once was.
    backups: Vec<FakeDisk>,
    /// The run of each node that was last seen ready.
    ready_boots: Vec<Option<u32>>,
    /// The run of each node whose disk was last made to fail.
    doomed_boots: Vec<Option<u32>>,
    /// Replicas that got a bad disk, and have not caught up since.
    spoiled: BTreeSet<ReplicaId>,
    destroyed: BTreeSet<ReplicaId>,
    /// Every replica has caught up once. Until then any disk may still be empty, so no more may go bad.
    founded: bool,
    /// How many shards the operator has last asked for.
    shards: u8,
    /// When the last fault so far ends.
    clear_us: Micros,
    /// Every lag and slow disk. On four replicas at once they lengthen the gap that counts as an outage.
    pub delays: Vec<Fault>,
    /// For each restart of everything, the time within which it is known to break `stalled`.
    pub slow_starts_us: Vec<Range<Micros>>,
}

impl Nemesis {
    pub fn new(world: &World) -> Self {
        Self {
            backups: world.nodes.iter().map(|_| FakeDisk::default()).collect(),
            ready_boots: vec![None; world.nodes.len()],
            doomed_boots: vec![None; world.nodes.len()],
            spoiled: BTreeSet::new(),
            founded: false,
            destroyed: BTreeSet::new(),
            shards: world.nodes[0].shards,
            clear_us: 0,
            delays: Vec::new(),
            slow_starts_us: Vec::new(),
        }
    }

    pub fn has_destroyed(&self, node: NodeId) -> bool {
        node.replica().is_some_and(|replica| self.destroyed.contains(&replica))
    }

    /// Three that have run all along and three that have restarted cannot tell a destroyed replica from one
    /// that is cut off. The operator can, and does what their status says.
    pub fn vouch_for_the_destroyed(&mut self, world: &mut World) {
        if self.destroyed.is_empty() {
            return;
        }
        let now_us = world.now_us();
        let asks = |node: &mut Node| {
            let what = node.status(now_us).and_then(|status| status.waiting_for).unwrap_or_default();
            what.starts_with("the seventh replica") && what.contains(&format!("restart {}", node.id))
        };
        if let Some(index) = world.nodes.iter_mut().take(REPLICAS).position(asks) {
            world.coverage.count("starts vouched for");
            let primary = Target::processes(world, &[world.nodes[index].id]);
            self.kill(world, &primary, Disk::Kept, false, 0);
        }
    }

    /// Notes a fault that lasts `span_us`, and returns when it ends.
    fn begin(&mut self, world: &mut World, kind: &'static str, what: &str, span_us: Micros) -> Micros {
        world.coverage.count(kind);
        world.note(format_args!("{what} for {} ms", span_us / MS));
        let end_us = world.now_us() + span_us;
        self.clear_us = self.clear_us.max(end_us);
        end_us
    }

    fn wait_until_clear(&self, world: &mut World) -> Result<(), Failure> {
        world.run_for((self.clear_us + 1).saturating_sub(world.now_us()))
    }

    fn back_up(&mut self, world: &mut World) {
        world.note("every disk is copied");
        self.backups = world.nodes.iter().map(|node| node.disk.copy()).collect();
    }

    /// Finds the replicas whose every node has said that it is ready since it last started.
    pub fn take_stock(&mut self, world: &mut World) -> BTreeSet<ReplicaId> {
        let now_us = world.now_us();
        let mut replicas: BTreeSet<_> = ReplicaId::all().collect();
        for ((node, ready_boot), doomed_boot) in
            world.nodes.iter_mut().zip(&mut self.ready_boots).zip(&self.doomed_boots)
        {
            let Some(replica) = node.id.replica() else { continue };
            if *ready_boot != Some(node.boot) && node.is_ready(now_us) {
                *ready_boot = Some(node.boot);
            }
            if *ready_boot != Some(node.boot) || *doomed_boot == Some(node.boot) {
                replicas.remove(&replica);
            }
        }
        self.founded |= replicas.len() == REPLICAS;
        self.spoiled.retain(|replica| !replicas.contains(replica));
        replicas
    }

    /// Three replicas may have bad disks while the other four run. With fewer running it is two, and
    /// six must be able to come back. If the fault model allows this kill, it is booked.
    fn book_kill(&mut self, world: &mut World, target: &Target, disk: Disk) -> bool {
        let hit: BTreeSet<_> =
            target.nodes.iter().filter_map(|&index| world.nodes[index].id.replica()).collect();
        let running = self.take_stock(world).difference(&hit).count();
        let (mut spoiled, mut destroyed) = (self.spoiled.clone(), self.destroyed.clone());
        spoiled.extend(hit.iter().filter(|_| disk != Disk::Kept));
        destroyed.extend(hit.iter().filter(|_| disk == Disk::Destroyed));
        let survivable = running >= QUORUM || (spoiled.len() < REPLICAS - QUORUM && destroyed.len() <= 1);
        // Replicas that look caught up may have been struck, and it then takes six to replace two of the others.
        let may_be_struck = world.scenario.strike_after_us.is_some() || world.witness.has_struck;
        let allowed =
            survivable && (!may_be_struck || destroyed.len() <= 1) && (self.founded || disk == Disk::Kept);
        if allowed {
            (self.spoiled, self.destroyed) = (spoiled, destroyed);
        }
        allowed
    }

    /// Does nothing if the fault model forbids it. A kill that is `silent` is a loss of power.
    fn kill(&mut self, world: &mut World, target: &Target, disk: Disk, silent: bool, span_us: Micros) {
        if self.book_kill(world, target, disk) {
            self.end(world, target, disk, silent, span_us);
        }
    }

    /// For a kill that has been booked.
    fn end(&mut self, world: &mut World, target: &Target, disk: Disk, silent: bool, span_us: Micros) {
        let kind = match disk {
            Disk::Kept if silent => "power cuts",
            Disk::Kept => "kills",
            Disk::Empty => "disks wiped",
            Disk::Old => "disks rolled back",
            Disk::Damaged => "disks damaged",
            Disk::Destroyed => "replicas destroyed",
        };
        let what = format!("{} {} ({disk:?} disk)", if silent { "power off" } else { "kill" }, target.name);
        let end_us = self.begin(world, kind, &what, span_us);
        for &index in &target.nodes {
            world.stop(index, silent);
            let node = &mut world.nodes[index];
            match disk {
                Disk::Empty => node.disk = FakeDisk::default(),
                Disk::Old => node.disk = self.backups[index].copy(),
                Disk::Damaged if world.random.random() => node.disk.damage(world.random.random()),
                Disk::Damaged => node.disk.damage_files(world.random.random()),
                Disk::Kept | Disk::Destroyed => {}
            }
            if !self.has_destroyed(node.id) {
                world.start_at(end_us, index);
            }
        }
    }

    /// For a cold start: some of the workers that are down come up only well after the last fault has ended.
    fn delay_workers(&mut self, world: &mut World, target: &Target) {
        let share = pick(&mut world.random, &[0.3, 0.6, 1.0]);
        let from_us = self.clear_us.max(world.now_us());
        for &index in &target.nodes {
            let node = &world.nodes[index];
            let (id, is_due) = (node.id, node.program.is_none() && !self.has_destroyed(node.id));
            if matches!(id, NodeId::Worker(..)) && is_due && world.random.random_bool(share) {
                let late_us = world.random.random_range(0..1000 * MS + 4 * world.scenario.beat_us());
                let what = format!("keep {id} down");
                let end_us = self.begin(world, "late workers", &what, from_us + late_us - world.now_us());
                // Stopping it again cancels its start.
                world.stop(index, true);
                world.start_at(end_us, index);
            }
        }
    }

    fn pause(&mut self, world: &mut World, target: &Target, span_us: Micros) {
        let end_us = self.begin(world, "pauses", &format!("pause {}", target.name), span_us);
        target.stop_until(world, end_us);
    }

    /// Holds back what `from` sends to `to`, and if `both_ways` the reverse too.
    fn cut(&mut self, world: &mut World, from: &Target, to: &Target, both_ways: bool, span_us: Micros) {
        let (kind, sign) = if both_ways { ("cuts", "<->") } else { ("one-way cuts", "->") };
        let end_us = self.begin(world, kind, &format!("cut {} {sign} {}", from.name, to.name), span_us);
        for (from, to) in pairs(from, to).chain(pairs(to, from).filter(|_| both_ways)) {
            let path = world.network.path(from, to);
            path.cut_until_us = path.cut_until_us.max(end_us);
        }
    }

    /// A cut both ways that also holds what is on its way, and reaches each link at its own moment.
    fn sever(&mut self, world: &mut World, one: &Target, other: &Target, span_us: Micros) {
        let end_us = self.begin(world, "cuts", &format!("sever {} <-> {}", one.name, other.name), span_us);
        for (from, to) in pairs(one, other).chain(pairs(other, one)) {
            let start_us = world.now_us() + world.random.random_range(0..2 * world.scenario.layout.pace_us);
            let severed_us = &mut world.network.path(from, to).severed_us;
            let running = severed_us.end > start_us;
            *severed_us = if running { severed_us.start.min(start_us) } else { start_us }..end_us;
        }
    }

    fn note_delay(&mut self, world: &World, target: &Target, added_round_trip_us: Micros, end_us: Micros) {
        let slowed: BTreeSet<_> =
            target.nodes.iter().filter_map(|&it| world.nodes[it].id.replica()).collect();
        self.delays.push(Fault {
            label: target.name.clone(),
            start_us: world.now_us(),
            end_us: Some(end_us),
            slowed: slowed.into_iter().collect(),
            added_round_trip_us,
            ..Fault::default()
        });
    }

    fn lag(&mut self, world: &mut World, from: &Target, to: &Target, delay_us: Micros, span_us: Micros) {
        let what = format!("lag {} -> {} by {} ms", from.name, to.name, delay_us / MS);
        let end_us = self.begin(world, "lags", &what, span_us);
        self.note_delay(world, from, delay_us, end_us);
        pairs(from, to).for_each(|(from, to)| world.network.path(from, to).lag = (delay_us, end_us));
    }

    /// Breaks the links between two targets, which loses all that was on its way.
    fn reset(&mut self, world: &mut World, one: &Target, other: &Target) {
        world.coverage.count("resets");
        world.note(format_args!("reset {} <-> {}", one.name, other.name));
        pairs(one, other).chain(pairs(other, one)).for_each(|(near, far)| world.reset(near, far));
    }

    fn slow_disks(&mut self, world: &mut World, target: &Target, delay_us: Micros, span_us: Micros) {
        let what = format!("slow the disks of {} by {} ms", target.name, delay_us / MS);
        let end_us = self.begin(world, "slow disks", &what, span_us);
        self.note_delay(world, target, delay_us, end_us);
        target.nodes.iter().for_each(|&index| world.nodes[index].slow_disk = (delay_us, end_us));
    }
}

fn pairs<'a>(from: &'a Target, to: &'a Target) -> impl Iterator<Item = (Index, Index)> + 'a {
    from.nodes
        .iter()
        .flat_map(|&from| to.nodes.iter().map(move |&to| (from, to)))
        .filter(|(from, to)| from != to)
}
