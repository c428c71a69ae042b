//! Chains of faults aimed at the weak points of a quorum protocol. Chance alone seldom lines them up.

use rand::Rng;
use tidewater_check::history::Fault;
use tidewater_types::{Micros, NodeId, QUORUM, REPLICAS, ReplicaId, Shard};

use super::storm::{replicas, set_clocks};
use super::{Disk, Nemesis, Target};
use crate::MS;
use crate::scenario::pick;
use crate::world::{Failure, World};

/// Each is described at the function that `Nemesis::ambush` calls for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ambush {
    ChangeShards,
    CutOffAGateway,
    CutPowerToSlowDisks,
    CutPowerToSlowWorkers,
    DamageThreeDisks,
    DeafenALimpingLeader,
    ForgetTheOverlap,
    FreezeAfterAColdStart,
    FreezeEveryExecutor,
    FreezeFourFollowers,
    HearLate,
    HideTheOnlyGoodDisk,
    HoleALogWithARegionDown,
    HoleALogWithWorkersDown,
    HuntLeaders,
    KillThroughoutAnUpgrade,
    LagAHome,
    LoseWhatNoSnapshotCovers,
    LeaveACandidateBehind,
    LeaveOneWitness,
    LeaveOnlyAHub,
    LoseAllButThePivot,
    LoseAMinorityThatRanAhead,
    MisleadTheClock,
    OutlastEveryTimer,
    RestartAmongFour,
    RestartEverything,
    SetFourClocksBack,
    SlowTheDisks,
    SlowTheDisksAndKill,
    SlowTheLinks,
    SlowTheLinksIntoLumps,
    SplitOffTheLeader,
    StartEveryWorkerLate,
    StartSixWithLateWorkers,
    StartTheGoodDisksLast,
    StrandACancel,
    StrandACancelOnDamagedDisks,
    StrandAnAnchor,
}

impl Ambush {
    /// What a seed draws from. The richer ones come up more often.
    pub(crate) const FIRST: &[Self] = &[
        Self::CutOffAGateway,
        Self::CutPowerToSlowDisks,
        Self::CutPowerToSlowWorkers,
        Self::DamageThreeDisks,
        Self::DeafenALimpingLeader,
        Self::ForgetTheOverlap,
        Self::ForgetTheOverlap,
        Self::ForgetTheOverlap,
        Self::ForgetTheOverlap,
        Self::FreezeAfterAColdStart,
        Self::HideTheOnlyGoodDisk,
        Self::HoleALogWithARegionDown,
        Self::HoleALogWithWorkersDown,
        Self::HuntLeaders,
        Self::HuntLeaders,
        Self::LeaveACandidateBehind,
        Self::LeaveOneWitness,
        Self::LeaveOnlyAHub,
        Self::LoseAllButThePivot,
        Self::LoseAllButThePivot,
        Self::LoseAMinorityThatRanAhead,
        Self::LoseWhatNoSnapshotCovers,
        Self::MisleadTheClock,
        Self::OutlastEveryTimer,
        Self::RestartAmongFour,
        Self::SplitOffTheLeader,
        Self::StartSixWithLateWorkers,
        Self::StrandAnAnchor,
    ];
    /// These may follow one of those, once all seven have caught up.
    pub(crate) const SECOND: &[Self] =
        &[Self::StartTheGoodDisksLast, Self::StrandACancel, Self::StrandACancelOnDamagedDisks];
}

/// The replicas in three parts. The pivot makes a quorum with either of the others.
pub(super) struct Cast<'a> {
    pub knowing: &'a [ReplicaId],
    pub pivot: &'a [ReplicaId],
    pub dark: &'a [ReplicaId],
}

impl Nemesis {
    /// Returns once the last fault is over, with what the checker must be told if it judges the service.
    pub fn ambush(&mut self, world: &mut World, ambush: Ambush) -> Result<Vec<Fault>, Failure> {
        let order = replicas(world, REPLICAS);
        let cast = Cast { knowing: &order[..3], pivot: &order[3..4], dark: &order[4..] };
        self.back_up(world);
        let lead_us = beats(world, 0.0, 0.5);
        world.run_for(lead_us)?;
        match ambush {
            Ambush::ChangeShards => self.change_shards_and_serve(world)?,
            Ambush::CutOffAGateway => self.cut_off_a_gateway(world),
            Ambush::CutPowerToSlowDisks => self.cut_power_to_slow_disks(world, &order)?,
            Ambush::CutPowerToSlowWorkers => self.cut_power_to_slow_workers(world, &order)?,
            Ambush::DamageThreeDisks => self.damage_three_disks(world, &cast)?,
            Ambush::DeafenALimpingLeader => self.deafen_a_limping_leader(world, order)?,
            Ambush::FreezeAfterAColdStart => self.freeze_after_a_cold_start(world, order)?,
            Ambush::ForgetTheOverlap => self.forget_the_overlap(world, &cast)?,
            Ambush::FreezeEveryExecutor => self.freeze_every_executor(world)?,
            Ambush::FreezeFourFollowers => self.freeze_four_followers(world, &order)?,
            Ambush::HearLate => return Ok(vec![self.hear_late(world)?]),
            Ambush::HideTheOnlyGoodDisk => self.hide_the_only_good_disk(world, &cast)?,
            Ambush::HoleALogWithARegionDown => self.hole_a_log_with_a_region_down(world, &order)?,
            Ambush::HoleALogWithWorkersDown => self.hole_a_log_with_workers_down(world, &order)?,
            Ambush::HuntLeaders => self.hunt_leaders(world)?,
            Ambush::KillThroughoutAnUpgrade => self.kill_throughout_an_upgrade(world)?,
            Ambush::LagAHome => return Ok(vec![self.lag_a_home(world)?]),
            Ambush::LeaveACandidateBehind => self.leave_a_candidate_behind(world, order)?,
            Ambush::LeaveOneWitness => self.leave_one_witness(world, order)?,
            Ambush::LeaveOnlyAHub => self.leave_only_a_hub(world, &order)?,
            Ambush::LoseAllButThePivot => self.lose_all_but_the_pivot(world, &cast)?,
            Ambush::LoseAMinorityThatRanAhead => self.lose_a_minority_that_ran_ahead(world, &order)?,
            Ambush::LoseWhatNoSnapshotCovers => self.lose_what_no_snapshot_covers(world, &order)?,
            Ambush::OutlastEveryTimer => self.outlast_every_timer(world)?,
            Ambush::RestartAmongFour => self.restart_among_four(world, &order)?,
            Ambush::RestartEverything => return Ok(vec![self.restart_everything(world)?]),
            Ambush::SetFourClocksBack => {
                order[..QUORUM].iter().for_each(|&site| set_clocks(world, site, -3_600_000));
            }
            Ambush::MisleadTheClock => self.mislead_the_clock(world, &order)?,
            Ambush::SlowTheDisks => return self.slow_and_serve(world, true, false),
            Ambush::SlowTheDisksAndKill => return self.slow_and_serve(world, true, true),
            Ambush::SlowTheLinks => {
                let kills = world.random.random();
                return self.slow_and_serve(world, false, kills);
            }
            Ambush::SlowTheLinksIntoLumps => self.slow_primaries_into_lumps(world)?,
            Ambush::SplitOffTheLeader => self.split_off_the_leader(world, order),
            Ambush::StartEveryWorkerLate => self.start_every_worker_late(world, &order)?,
            Ambush::StartSixWithLateWorkers => self.start_six_with_late_workers(world, &order)?,
            Ambush::StartTheGoodDisksLast => self.start_the_good_disks_last(world, &order)?,
            Ambush::StrandACancel => self.strand_a_cancel(world, &[Disk::Empty, Disk::Old])?,
            Ambush::StrandACancelOnDamagedDisks => self.strand_a_cancel(world, &[Disk::Damaged])?,
            Ambush::StrandAnAnchor => self.strand_an_anchor(world, &order)?,
        }
        let is_cold = world.nodes[..REPLICAS].iter().filter(|it| it.program.is_some()).count() < QUORUM;
        if is_cold && world.random.random_ratio(1, 3) {
            self.delay_workers(world, &Target::of(world, "everything".into(), |_| true));
        }
        self.wait_until_clear(world).map(|()| Vec::new())
    }

    /// A gateway's messages still get out and run, but it hears nothing until after it has given up.
    fn cut_off_a_gateway(&mut self, world: &mut World) {
        let gateway = NodeId::Gateway(pick(&mut world.random, &Vec::from_iter(world.clients.gateways())));
        let others = Target::of(world, "the rest".into(), |node| node.id != gateway);
        let span_us = 1000 * MS + beats(world, 3.0, 4.0);
        self.cut(world, &others, &Target::processes(world, &[gateway]), false, span_us);
    }

    /// Three replicas come back with damaged disks, over and over until the damage has hit their records.
    fn damage_three_disks(&mut self, world: &mut World, cast: &Cast) -> Result<(), Failure> {
        for _ in 0..6 {
            self.kill(world, &Target::replicas(world, cast.dark), Disk::Damaged, false, 0);
            let up_us = beats(world, 0.1, 0.5);
            world.run_for(up_us)?;
        }
        Ok(())
    }

    /// The leader keeps two replicas, and must commit nothing with them while the other four go on.
    fn split_off_the_leader(&mut self, world: &mut World, mut order: Vec<ReplicaId>) {
        order.sort_by_key(|&replica| replica != world.witness.leader());
        let (few, span_us) = (Target::sites(world, &order[..3]), beats(world, 2.0, 4.0));
        self.cut(world, &few, &few.elsewhere(world), true, span_us);
    }

    /// Four replicas commit while three are in the dark. Three of the four, with the leader, go out of reach before
    /// the pivot hears of the last commit. Its vote looks like one that may be dropped, and must not be.
    fn leave_one_witness(&mut self, world: &mut World, mut order: Vec<ReplicaId>) -> Result<(), Failure> {
        order.sort_by_key(|&replica| replica != world.witness.leader());
        let (knowing, pivot) =
            (Target::primaries(world, &order[..3]), Target::primaries(world, &order[3..4]));
        let (dark, darkness_us, siege_us) =
            (Target::primaries(world, &order[4..]), beats(world, 0.5, 1.0), beats(world, 3.0, 5.0));
        self.cut(world, &Target::primaries(world, &order[1..3]), &pivot, false, darkness_us + siege_us);
        self.cut(world, &knowing, &dark, true, darkness_us + siege_us);
        world.run_for(darkness_us)?;
        let committed = world.witness.proofs.next_index();
        while world.witness.proofs.next_index() == committed && world.now_us() < self.clear_us {
            world.run_for(MS / 20)?;
        }
        self.cut(world, &knowing, &pivot, true, siege_us);
        // With a worker stuck the pivot is no successor of choice, so only its vote speaks for it.
        self.pause(world, &Target::workers(world, &order[3..4], Shard(0)), siege_us);
        Ok(())
    }

    /// Four replicas commit while three are in the dark. Then the pivot forgets, and the other three
    /// go out of reach. What is left looks like a quorum, and must not act as one.
    fn forget_the_overlap(&mut self, world: &mut World, cast: &Cast) -> Result<(), Failure> {
        let (darkness_us, down_us, siege_us) =
            (beats(world, 0.25, 3.0), beats(world, 0.0, 0.25), beats(world, 1.0, 6.0));
        self.darken(world, cast.dark, darkness_us)?;
        let disk = pick(&mut world.random, &[Disk::Empty, Disk::Old, Disk::Old, Disk::Damaged]);
        let (pivot, silent) = (part_of(world, cast.pivot), world.random.random());
        self.kill(world, &pivot, disk, silent, down_us);
        let knowing = Target::sites(world, cast.knowing);
        match world.random.random_range(0..3) {
            0 => self.cut(world, &knowing, &knowing.elsewhere(world), true, siege_us),
            1 => self.kill(world, &knowing, Disk::Kept, true, siege_us),
            // One more forgets as all lose power, and the two that still know come back last.
            _ => {
                self.kill(world, &Target::replicas(world, &cast.knowing[..1]), disk, true, down_us);
                self.kill(world, &Target::sites(world, cast.dark), Disk::Kept, true, down_us);
                self.kill(world, &Target::sites(world, &cast.knowing[1..]), Disk::Kept, true, siege_us);
            }
        }
        Ok(())
    }

    /// The pivot forgets, and its batches are hard to get back. The moment that it claims to have
    /// caught up, the others that hold them are destroyed.
    fn lose_all_but_the_pivot(&mut self, world: &mut World, cast: &Cast) -> Result<(), Failure> {
        let (darkness_us, siege_us) = (beats(world, 0.3, 1.0), beats(world, 1.0, 4.0));
        let holders = Target::workers(world, cast.knowing, Shard(0));
        let pivot_worker = Target::workers(world, cast.pivot, Shard(0));
        let dark = Target::replicas(world, cast.dark);
        self.cut(world, &holders, &dark, false, darkness_us + siege_us);
        self.cut(world, &pivot_worker, &dark, false, darkness_us);
        world.run_for(darkness_us - 1)?;
        self.reset(world, &pivot_worker, &dark);
        let (pivot, disk) = (part_of(world, cast.pivot), pick(&mut world.random, &[Disk::Empty, Disk::Old]));
        self.kill(world, &pivot, disk, false, 0);
        self.cut(world, &holders, &pivot_worker, false, siege_us);
        let limit_us = 40 * world.scenario.beat_us();
        world.run_until("the pivot to catch up", limit_us, |world| {
            self.take_stock(world).contains(&cast.pivot[0])
        })?;
        self.destroy(world, cast.knowing);
        Ok(())
    }

    /// Three replicas take in what the other four cannot get, and are then destroyed with it.
    fn lose_a_minority_that_ran_ahead(
        &mut self,
        world: &mut World,
        order: &[ReplicaId],
    ) -> Result<(), Failure> {
        let darkness_us = beats(world, 0.2, 1.5);
        let holders = Target::workers(world, &order[..3], Shard(0));
        self.cut(world, &holders, &holders.elsewhere(world), false, darkness_us);
        world.run_for(darkness_us - 1)?;
        self.destroy(world, &order[..3]);
        Ok(())
    }

    /// Three clocks go wrong together, and two good ones go away. The other replicas restart in turn,
    /// so that whoever leads has heard only those five. The venue's clock must stay right.
    fn mislead_the_clock(&mut self, world: &mut World, order: &[ReplicaId]) -> Result<(), Failure> {
        let error_ms = pick(&mut world.random, &[-3_600_000, 15_000, 3_600_000]);
        order[..3].iter().for_each(|&site| set_clocks(world, site, error_ms));
        let (absent, limit_us) = (Target::replicas(world, &order[5..]), 40 * world.scenario.beat_us());
        self.kill(world, &absent, Disk::Kept, false, 0);
        // Stopping them again cancels their start.
        absent.nodes.iter().for_each(|&index| world.stop(index, false));
        for &replica in &order[..5] {
            self.kill(world, &Target::primaries(world, &[replica]), Disk::Kept, false, 0);
            world.run_until("a restarted replica to catch up", limit_us, |world| {
                self.take_stock(world).contains(&replica)
            })?;
        }
        let (from_us, from_ms) = (world.now_us(), world.witness.newest.time);
        world.run_for(4 * world.scenario.beat_us())?;
        if (world.witness.newest.time - from_ms) * MS < (world.now_us() - from_us) / 4 {
            return Err("the venue's clock stands still, with only three clocks wrong".into());
        }
        absent.nodes.iter().for_each(|&index| world.start_at(world.now_us(), index));
        Ok(())
    }

    /// Each new leader is cut off from most replicas as it starts, so chains of many terms compete.
    fn hunt_leaders(&mut self, world: &mut World) -> Result<(), Failure> {
        let end_us = world.now_us() + beats(world, 4.0, 8.0);
        let mut hunted = None;
        while world.now_us() < end_us {
            let term = world.witness.proposing;
            if hunted.replace(term) != Some(term) {
                let heard_by = world.random.random_range(0..4);
                let deaf = replicas(world, REPLICAS - heard_by);
                let (leader, deaf) =
                    (Target::primaries(world, &[term.leader]), Target::primaries(world, &deaf));
                let (span_us, both_ways) = (beats(world, 0.2, 2.0), world.random.random());
                self.cut(world, &leader, &deaf, both_ways, span_us);
                if world.random.random() {
                    self.reset(world, &leader, &deaf);
                }
            }
            world.run_for(world.scenario.layout.pace_us / 4)?;
        }
        Ok(())
    }

    /// Cuts off some part of these replicas for a while, and then loses all that was sent to it.
    pub(super) fn darken(
        &mut self,
        world: &mut World,
        replicas: &[ReplicaId],
        span_us: Micros,
    ) -> Result<(), Failure> {
        let dark = part_of(world, replicas);
        let rest = dark.elsewhere(world);
        self.cut(world, &dark, &rest, true, span_us);
        world.run_for(span_us - 1)?;
        self.reset(world, &dark, &rest);
        Ok(())
    }

    /// What they had sent and was still held back is lost with them.
    fn destroy(&mut self, world: &mut World, replicas: &[ReplicaId]) {
        let doomed = Target::replicas(world, replicas);
        self.reset(world, &doomed, &doomed.elsewhere(world));
        self.kill(world, &doomed, Disk::Destroyed, true, 0);
    }
}

/// A span between these numbers of beats.
pub(super) fn beats(world: &mut World, least: f64, most: f64) -> Micros {
    (world.random.random_range(least..most) * world.scenario.beat_us() as f64) as Micros
}

/// These replicas whole, or only their primaries, or only their workers of one shard.
pub(super) fn part_of(world: &mut World, replicas: &[ReplicaId]) -> Target {
    match world.random.random_range(0..4) {
        0 => Target::primaries(world, replicas),
        1 => Target::workers(world, replicas, Shard(0)),
        _ => Target::replicas(world, replicas),
    }
}
