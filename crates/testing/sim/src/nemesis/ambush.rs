//! Chains of faults aimed at the weak points of a quorum protocol. Chance alone seldom lines them up.

use rand::Rng;
use tidewater_types::batch::LaneKind;
use tidewater_types::dag::Anchor;
use tidewater_types::{Micros, REPLICAS, ReplicaId, Shard};

use super::storm::{replicas, set_clocks};
use super::{Disk, Nemesis, Target};
use crate::MS;
use crate::scenario::pick;
use crate::world::{Failure, World};

/// The replicas in three parts. The pivot makes a quorum with either of the others.
struct Cast<'a> {
    knowing: &'a [ReplicaId],
    pivot: &'a [ReplicaId],
    dark: &'a [ReplicaId],
}

impl Nemesis {
    /// Returns once the last fault is over.
    pub fn ambush(&mut self, world: &mut World) -> Result<(), Failure> {
        let order = replicas(world, REPLICAS);
        let cast = Cast { knowing: &order[..3], pivot: &order[3..4], dark: &order[4..] };
        self.back_up(world);
        let lead_us = beats(world, 0.0, 0.5);
        world.run_for(lead_us)?;
        match world.random.random_range(0..14) {
            0..4 => self.forget_the_overlap(world, &cast)?,
            4 | 5 => self.lose_all_but_the_pivot(world, &cast)?,
            6 => self.lose_a_minority_that_ran_ahead(world, &order)?,
            7 => self.cut_power_to_slow_disks(world, &order)?,
            8 => self.strand_an_anchor(world, &order)?,
            9 => self.hide_the_only_good_disk(world, &cast)?,
            10 => self.mislead_the_clock(world, &order)?,
            11 => self.vote_ahead_of_the_workers(world, &order)?,
            _ => self.hunt_leaders(world)?,
        }
        self.wait_until_clear(world)
    }

    /// Stops the whole venue with two bad disks, placed where they do most harm. Needs all seven caught up.
    pub fn ambush_the_cold_start(&mut self, world: &mut World) -> Result<(), Failure> {
        let order = replicas(world, REPLICAS);
        self.back_up(world);
        if world.random.random() {
            self.start_the_good_disks_last(world, &order)?;
        } else {
            self.strand_a_cancel(world)?;
        }
        self.wait_until_clear(world)
    }

    /// Four replicas commit while three are in the dark, and all lose power. Two of the four come back with
    /// old disks, and the other two only after the wait for a seventh. The five must not start.
    fn start_the_good_disks_last(&mut self, world: &mut World, order: &[ReplicaId]) -> Result<(), Failure> {
        let (darkness_us, absence_us) = (beats(world, 2.0, 3.0), 600 * MS + beats(world, 3.0, 5.0));
        let dark = Target::replicas(world, &order[4..]);
        let rest = dark.elsewhere(world);
        self.cut(world, &dark, &rest, true, darkness_us);
        world.run_for(darkness_us - 1)?;
        self.reset(world, &dark, &rest);
        self.kill(world, &Target::sites(world, &order[2..]), Disk::Kept, true, 0);
        self.kill(world, &Target::sites(world, &order[..2]), Disk::Kept, true, absence_us);
        self.kill(world, &Target::replicas(world, &order[2..4]), Disk::Old, true, 0);
        Ok(())
    }

    /// As [`Self::strand_an_anchor`], but it waits until both have voted for cancels that nobody else holds.
    /// Orders will not do, since they are certified before they are proposed.
    fn strand_a_cancel(&mut self, world: &mut World) -> Result<(), Failure> {
        for _ in 0..8 {
            let leader = world.witness.leader();
            let homes: Vec<_> = world.scenario.homes.iter().copied().filter(|&home| home != leader).collect();
            let pair = [leader, pick(&mut world.random, &homes)];
            let holders = Target::workers(world, &pair, Shard(0));
            let (rest, darkness_us) = (holders.elsewhere(world), world.scenario.beat_us());
            self.cut(world, &holders, &rest, false, darkness_us);
            let mut bait = None;
            while world.now_us() < self.clear_us {
                let witness = &world.witness;
                let mut anchors = [bait, witness.proposal.clone()].into_iter().flatten();
                bait = anchors.find(|anchor| names_cancels_of_only(world, anchor, &pair));
                let votes = pair.map(|replica| witness.vertices[&replica].vote);
                if bait.as_ref().is_some_and(|anchor| {
                    votes.iter().all(|vote| vote.term == anchor.id.term && vote.index >= anchor.id.index)
                }) {
                    self.reset(world, &holders, &rest);
                    let disk = pick(&mut world.random, &[Disk::Empty, Disk::Old]);
                    self.kill(world, &holders, disk, true, 0);
                    self.kill(
                        world,
                        &Target::replicas(world, &Vec::from_iter(ReplicaId::all())),
                        Disk::Kept,
                        true,
                        0,
                    );
                    return Ok(());
                }
                world.run_for(MS)?;
            }
            world.run_for(darkness_us)?;
        }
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

    /// All that has not been synced is lost at once, on every replica.
    fn cut_power_to_slow_disks(&mut self, world: &mut World, order: &[ReplicaId]) -> Result<(), Failure> {
        let (slow, delay_us, span_us) =
            (part_of(world, order), beats(world, 0.2, 1.0), beats(world, 0.3, 1.5));
        self.slow_disks(world, &slow, delay_us, span_us);
        world.run_for(span_us)?;
        self.kill(world, &Target::sites(world, order), Disk::Kept, true, 0);
        Ok(())
    }

    /// One shard's disks are so slow that its newest cancels are only in the primaries' logs when all lose
    /// power. Up to two replicas come back with bad disks.
    fn vote_ahead_of_the_workers(&mut self, world: &mut World, order: &[ReplicaId]) -> Result<(), Failure> {
        let (delay_us, span_us) = (beats(world, 0.5, 1.5), beats(world, 0.3, 1.0));
        self.slow_disks(world, &Target::workers(world, order, Shard(0)), delay_us, span_us);
        world.run_for(span_us)?;
        self.kill(world, &Target::sites(world, order), Disk::Kept, true, 0);
        let spoiled = world.random.random_range(0..3);
        if spoiled > 0 {
            let disk = pick(&mut world.random, &[Disk::Empty, Disk::Old, Disk::Damaged]);
            let part = part_of(world, &order[..spoiled]);
            self.kill(world, &part, disk, true, 0);
        }
        Ok(())
    }

    /// The leader and one more vote for batches that only they hold. Their workers then lose those
    /// batches as the venue stops, so the newest chain ends in anchors that nobody else can vote for.
    fn strand_an_anchor(&mut self, world: &mut World, order: &[ReplicaId]) -> Result<(), Failure> {
        let leader = world.witness.leader();
        let others: Vec<_> = order.iter().copied().filter(|&replica| replica != leader).collect();
        let holders = Target::workers(world, &[leader, others[0]], Shard(0));
        let (rest, darkness_us) = (holders.elsewhere(world), beats(world, 0.3, 0.9));
        self.cut(world, &holders, &rest, false, darkness_us);
        world.run_for(darkness_us - 1)?;
        self.reset(world, &holders, &rest);
        let disk = pick(&mut world.random, &[Disk::Empty, Disk::Old, Disk::Damaged]);
        self.kill(world, &holders, disk, true, 0);
        let stopped = if world.random.random() { order } else { &others[1..] };
        self.kill(world, &Target::replicas(world, stopped), Disk::Kept, true, 0);
        Ok(())
    }

    /// Four replicas commit while three are in the dark. Three of the four go back to old disks, and
    /// the pivot runs on out of reach. The six that are left must not start without it.
    fn hide_the_only_good_disk(&mut self, world: &mut World, cast: &Cast) -> Result<(), Failure> {
        let (darkness_us, siege_us) = (beats(world, 0.25, 3.0), 600 * MS + beats(world, 2.0, 4.0));
        self.darken(world, cast.dark, darkness_us)?;
        let pivot = Target::sites(world, cast.pivot);
        self.cut(world, &pivot, &pivot.elsewhere(world), true, siege_us);
        self.kill(world, &Target::replicas(world, cast.knowing), Disk::Old, true, 0);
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
    fn darken(&mut self, world: &mut World, replicas: &[ReplicaId], span_us: Micros) -> Result<(), Failure> {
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

/// Whether `anchor` names a batch of shard 0's cancels for which no replica but these has a receipt.
fn names_cancels_of_only(world: &World, anchor: &Anchor, holders: &[ReplicaId]) -> bool {
    let others = world.witness.vertices.iter().filter(|(replica, _)| !holders.contains(replica));
    let mut cancels =
        anchor.cut.lanes().filter(|(lane, _)| lane.kind == LaneKind::Cancels && lane.shard == Shard(0));
    cancels.any(|(lane, tip)| {
        others.clone().all(|(_, vertex)| vertex.receipts.tip(lane).is_some_and(|held| held.seq < tip.seq))
    })
}

/// A span between these numbers of beats.
fn beats(world: &mut World, least: f64, most: f64) -> Micros {
    (world.random.random_range(least..most) * world.scenario.beat_us() as f64) as Micros
}

/// These replicas whole, or only their primaries, or only their workers of one shard.
fn part_of(world: &mut World, replicas: &[ReplicaId]) -> Target {
    match world.random.random_range(0..4) {
        0 => Target::primaries(world, replicas),
        1 => Target::workers(world, replicas, Shard(0)),
        _ => Target::replicas(world, replicas),
    }
}
