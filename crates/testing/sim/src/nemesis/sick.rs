//! Parts that are slow or half broken, and do not die. The venue must serve through every other gateway.

use rand::Rng;
use tidewater_check::history::Fault;
use tidewater_config::Topology;
use tidewater_types::{Micros, NodeId, REPLICAS, ReplicaId, Shard};

use super::mild::{AFTER_US, EXCUSED_US, SPAN_US, describe};
use super::storm::replicas;
use super::{Disk, Nemesis, Target, pairs};
use crate::MS;
use crate::probes::Probes;
use crate::scenario::pick;
use crate::world::{Failure, World};

/// However slow all replicas are, a takeover ends within this.
const TAKEOVER_US: Micros = 5000 * MS;
/// For how many milliseconds a limping process runs, and in every how many. It stops for about as long as the
/// others' patience, or for many times that.
pub(super) const DUTY_CYCLES: &[(u64, u64)] = &[(5, 35), (10, 70), (100, 900)];
const DEPOSED: &str = "the leader was deposed for a delay that every replica shares";

impl Nemesis {
    /// Strikes once, trades on until well after, and returns what the checker must be told.
    pub fn sicken(&mut self, world: &mut World) -> Result<Vec<Fault>, Failure> {
        let lead_us = world.random.random_range(100 * MS..400 * MS);
        world.run_for(lead_us)?;
        let faults = match world.random.random_range(0..10) {
            0..3 => vec![self.limp_a_node(world)?],
            3 => vec![self.freeze_a_gateway(world)?],
            4 | 5 => vec![self.partition_replicas(world)?],
            6 => vec![self.restart_everything(world)?],
            9 => vec![self.hear_late(world)?],
            kind => {
                let kills = world.random.random();
                self.slow_and_serve(world, kind == 7, kills)?
            }
        };
        self.wait_until_clear(world)?;
        world.run_for(AFTER_US).map(|()| faults)
    }

    /// Lets `target` run for only a small part of each period, until `end_us`.
    pub(super) fn limp(
        &mut self,
        world: &mut World,
        target: &Target,
        (running_ms, period_ms): (u64, u64),
        end_us: Micros,
    ) -> Result<(), Failure> {
        let what = format!("run {} for {running_ms} ms in every {period_ms}", target.name);
        self.begin(world, "limps", &what, end_us - world.now_us());
        while world.now_us() < end_us {
            let (left_us, stopped_us) = (end_us - world.now_us(), (period_ms - running_ms) * MS);
            target.stop_until(world, world.now_us() + stopped_us.min(left_us));
            world.run_for(left_us.min(period_ms * MS))?;
        }
        Ok(())
    }

    /// The leader hears no other primary, and is never awake for long. Up to two others are paused.
    pub(super) fn deafen_a_limping_leader(
        &mut self,
        world: &mut World,
        mut order: Vec<ReplicaId>,
    ) -> Result<(), Failure> {
        // By then the first leader has handed over, if another is better placed.
        world.run_for(EXCUSED_US + 2 * world.scenario.beat_us())?;
        let (term, span_us) = (world.witness.proposing, 4 * world.scenario.beat_us());
        order.sort_by_key(|&replica| replica != term.leader);
        let paused = world.random.random_range(0..3);
        let [leader, others, paused] =
            [0..1, 1..7, 1..1 + paused].map(|it| Target::primaries(world, &order[it]));
        self.cut(world, &others, &leader, false, span_us);
        self.pause(world, &paused, span_us);
        self.limp(world, &leader, DUTY_CYCLES[0], world.now_us() + span_us - 1)?;
        if world.witness.proposing == term { Err("a deaf leader was not replaced".into()) } else { Ok(()) }
    }

    fn limp_a_node(&mut self, world: &mut World) -> Result<Fault, Failure> {
        let home = pick(&mut world.random, &world.scenario.homes);
        let replica = pick(&mut world.random, &[world.witness.leader(), home]);
        let shard = Shard(world.random.random_range(0..world.scenario.layout.shards));
        let target = match world.random.random_range(0..4) {
            0 => Target::primaries(world, &[replica]),
            1 => Target::workers(world, &[replica], shard),
            2 => Target::of(world, format!("executor {replica}"), |it| it.id == NodeId::Executor(replica)),
            _ => any_gateway(world),
        };
        let (fault, end_us) = (describe(world, &target, SPAN_US), world.now_us() + SPAN_US);
        let duty_cycle = pick(&mut world.random, DUTY_CYCLES);
        self.limp(
            world,
            &target,
            duty_cycle,
            world.now_us() + EXCUSED_US.next_multiple_of(duty_cycle.1 * MS),
        )?;
        let struck = describe(world, &target, 0).gateways;
        let probes = Probes::send(world, &struck);
        self.limp(world, &target, duty_cycle, end_us)?;
        probes.verdict(world).map(|()| fault)
    }

    /// Real connections that are slowed this much deliver in lumps. The leader must keep its term, and the venue
    /// must serve, half the time after that leader is killed.
    pub(super) fn slow_primaries_into_lumps(&mut self, world: &mut World) -> Result<(), Failure> {
        world.run_for(EXCUSED_US)?;
        let (delay_us, span_us) = (pick(&mut world.random, &[100, 300]) * MS, 4 * TAKEOVER_US);
        for replica in ReplicaId::all() {
            let sender = Target::replicas(world, &[replica]);
            self.lag(world, &sender, &sender.elsewhere(world), delay_us, span_us);
            for other in ReplicaId::all() {
                let [from, to] = [replica, other].map(|it| world.index(NodeId::Primary(it)));
                let phase_us = world.random.random_range(0..2 * delay_us);
                world.network.path(from, to).lumps_us = Some((2 * delay_us, phase_us));
            }
        }
        // The checker has been told of the lag one way. A round trip also has the other, and may wait for two lumps.
        let all = Target::replicas(world, &Vec::from_iter(ReplicaId::all()));
        self.note_delay(world, &all, 5 * delay_us, world.now_us() + span_us);
        let term = world.witness.proposing;
        for turn in 0..3 {
            // Between continents, suspicions can come round before the delay has been measured.
            if world.witness.proposing != term && world.scenario.topology != Topology::Global {
                return Err(DEPOSED.into());
            }
            if turn == 2 && world.random.random() {
                let leader = Target::primaries(world, &[world.witness.leader()]);
                self.kill(world, &leader, Disk::Kept, false, 2 * TAKEOVER_US);
                world.run_for(TAKEOVER_US / 2)?;
            }
            // Blocks whose votes were on their way as the links slowed prove nothing.
            let draining_us = if turn == 0 { 3 * delay_us } else { 0 };
            world.run_for(draining_us)?;
            let before = world.witness.newest.height;
            world.run_for(TAKEOVER_US - draining_us)?;
            if world.witness.newest.height <= before {
                return Err("no block for 5 s, with every link slow".into());
            }
        }
        Ok(())
    }

    fn freeze_a_gateway(&mut self, world: &mut World) -> Result<Fault, Failure> {
        let target = any_gateway(world);
        let fault = describe(world, &target, SPAN_US);
        self.pause(world, &target, SPAN_US);
        demand_service(world, &fault).map(|()| fault)
    }

    /// Delays what a gateway's replica hears from the others. What it sends is in time, and its clock falls behind.
    pub(super) fn hear_late(&mut self, world: &mut World) -> Result<Fault, Failure> {
        let (home, span_us) = (pick(&mut world.random, &world.scenario.homes), 2 * SPAN_US);
        let others = Vec::from_iter(ReplicaId::all().filter(|&other| other != home));
        let (target, others) = (Target::replicas(world, &[home]), Target::replicas(world, &others));
        let (fault, delay_us) =
            (describe(world, &target, span_us), pick(&mut world.random, &[200, 600, 1000]) * MS);
        let what = format!("lag {} -> {} by {} ms", others.name, target.name, delay_us / MS);
        let end_us = self.begin(world, "lags", &what, span_us);
        pairs(&others, &target).for_each(|(from, to)| world.network.path(from, to).lag = (delay_us, end_us));
        self.wait_until_clear(world).map(|()| fault)
    }

    /// Cuts up to three replicas off from the others. Gateways still reach all seven, and half the time the
    /// three are those that one of them uses.
    fn partition_replicas(&mut self, world: &mut World) -> Result<Fault, Failure> {
        let (mut order, count) = (replicas(world, REPLICAS), pick(&mut world.random, &[1, 2, 3, 3, 3]));
        if world.random.random() {
            order = world.scenario.layout.nearest(pick(&mut world.random, &world.scenario.homes)).to_vec();
        }
        let (few, most) =
            (Target::replicas(world, &order[..count]), Target::replicas(world, &order[count..]));
        let fault = describe(world, &few, SPAN_US);
        self.cut(world, &few, &most, true, SPAN_US);
        demand_service(world, &fault).map(|()| fault)
    }

    /// Delays all that replicas send, or all their disks, and returns half way through.
    fn slow_everything(&mut self, world: &mut World, is_disks: bool) -> Result<Fault, Failure> {
        // By then the first leader has handed over, if another is better placed.
        world.run_for(2 * EXCUSED_US)?;
        let term = world.witness.proposing;
        let (all, span_us) = (Vec::from_iter(ReplicaId::all()), 2 * TAKEOVER_US);
        let target = Target::replicas(world, &all);
        let delay_us = pick(&mut world.random, &[30, 100, 300]) * MS;
        let mut slow = Fault { slowed: all, ..describe(world, &target, span_us) };
        world.coverage.count("slow venues");
        if is_disks {
            slow.added_round_trip_us = delay_us;
            self.slow_disks(world, &target, delay_us, span_us);
        } else {
            slow.added_round_trip_us = 2 * delay_us;
            for replica in ReplicaId::all() {
                let sender = Target::replicas(world, &[replica]);
                self.lag(world, &sender, &sender.elsewhere(world), delay_us, span_us);
            }
        }
        world.run_for(span_us - TAKEOVER_US - 1)?;
        if world.witness.proposing != term {
            return Err(DEPOSED.into());
        }
        Ok(slow)
    }

    /// The same, to the end, with the leader killed half way if `kills`.
    pub(super) fn slow_and_serve(
        &mut self,
        world: &mut World,
        is_disks: bool,
        kills: bool,
    ) -> Result<Vec<Fault>, Failure> {
        let mut faults = vec![self.slow_everything(world, is_disks)?];
        if kills {
            let leader = Target::primaries(world, &[world.witness.leader()]);
            faults.push(Fault { killed: true, ..describe(world, &leader, TAKEOVER_US) });
            self.kill(world, &leader, Disk::Kept, false, TAKEOVER_US);
        }
        let probes = Probes::send(world, &[]);
        world.run_for(TAKEOVER_US)?;
        probes.verdict(world).map(|()| faults)
    }
}

/// Once the second that `fault` excuses is over, every gateway that it spares must serve before it ends.
fn demand_service(world: &mut World, fault: &Fault) -> Result<(), Failure> {
    world.run_for(EXCUSED_US)?;
    let probes = Probes::send(world, &fault.gateways);
    world.run_for(SPAN_US - EXCUSED_US - 1)?;
    probes.verdict(world)
}

fn any_gateway(world: &mut World) -> Target {
    let gateway = pick(&mut world.random, &Vec::from_iter(world.clients.gateways()));
    Target::processes(world, &[NodeId::Gateway(gateway)])
}
