//! The ambushes that stop the venue, and leave it as little as they may to start again from.

use rand::Rng;
use tidewater_types::batch::{LaneId, LaneKind, Tip};
use tidewater_types::dag::Anchor;
use tidewater_types::{NodeId, ReplicaId, Shard};
use tidewater_worker::held_batches;

use super::ambush::{Cast, beats, part_of};
use super::{Disk, Nemesis, Target};
use crate::MS;
use crate::node::Index;
use crate::scenario::pick;
use crate::world::{Failure, World};

impl Nemesis {
    /// Four replicas commit while three are in the dark, and all lose power. Two of the four come back with
    /// old disks, and the other two only after the wait for a seventh. The five must not start.
    pub(super) fn start_the_good_disks_last(
        &mut self,
        world: &mut World,
        order: &[ReplicaId],
    ) -> Result<(), Failure> {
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

    /// A primary is lost for good, and its workers live. Four replicas go on and prune, and then lose power. Those
    /// that are behind can run every block from that replica's workers, before their own come up and lack batches.
    pub(super) fn start_six_with_late_workers(
        &mut self,
        world: &mut World,
        order: &[ReplicaId],
    ) -> Result<(), Failure> {
        self.kill(world, &Target::primaries(world, &order[6..]), Disk::Destroyed, false, 0);
        let (alone_us, absence_us) = (beats(world, 0.5, 2.0), 600 * MS + beats(world, 2.0, 4.0));
        world.run_for(alone_us)?;
        self.kill(world, &Target::replicas(world, &order[4..6]), Disk::Kept, true, absence_us);
        world.run_for(absence_us - 1)?;
        self.kill(world, &Target::replicas(world, &order[..4]), Disk::Kept, true, 0);
        self.kill(world, &Target::replicas(world, &order[3..4]), Disk::Old, true, 0);
        self.delay_workers(world, &Target::replicas(world, &order[3..6]));
        Ok(())
    }

    /// As [`Self::strand_an_anchor`], but it waits until both have voted for cancels that nobody else holds.
    /// Orders will not do, since they are certified before they are proposed.
    pub(super) fn strand_a_cancel(&mut self, world: &mut World, disks: &[Disk]) -> Result<(), Failure> {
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
                bait = anchors.find(|anchor| cancels_of_only(world, anchor, &pair).next().is_some());
                let votes = pair.map(|replica| witness.vertices[&replica].vote);
                if let Some(anchor) = bait.as_ref().filter(|anchor| {
                    votes.iter().all(|vote| vote.term == anchor.id.term && vote.index >= anchor.id.index)
                }) {
                    self.reset(world, &holders, &rest);
                    let disk = pick(&mut world.random, disks);
                    self.kill(world, &holders, disk, true, 0);
                    if disk == Disk::Damaged {
                        holders
                            .nodes
                            .iter()
                            .for_each(|&index| damage_until_lost(world, index, anchor, &pair));
                    }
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

    /// All that has not been synced is lost at once, on every replica. That happens twice.
    pub(super) fn cut_power_to_slow_disks(
        &mut self,
        world: &mut World,
        order: &[ReplicaId],
    ) -> Result<(), Failure> {
        let (slow, delay_us, span_us) =
            (part_of(world, order), beats(world, 0.2, 1.0), beats(world, 0.3, 1.5));
        self.slow_disks(world, &slow, delay_us, span_us);
        world.run_for(span_us)?;
        self.kill(world, &Target::sites(world, order), Disk::Kept, true, 0);
        self.await_all(world)?;
        // Slow workers hold commits back until the votes are synced anyway. So now only the primaries' disks hang.
        let span_us = beats(world, 0.3, 1.0);
        self.slow_disks(world, &Target::primaries(world, order), span_us, span_us);
        world.run_for(span_us - 1)?;
        self.kill(world, &Target::sites(world, order), Disk::Kept, true, 0);
        Ok(())
    }

    /// No executor can store a snapshot for a while, and then all lose power. They must replay what they had run.
    pub(super) fn lose_what_no_snapshot_covers(
        &mut self,
        world: &mut World,
        order: &[ReplicaId],
    ) -> Result<(), Failure> {
        let executors =
            Target::of(world, "the executors".into(), |node| matches!(node.id, NodeId::Executor(_)));
        let span_us = beats(world, 2.0, 3.0);
        self.slow_disks(world, &executors, span_us, span_us);
        world.run_for(span_us - 1)?;
        self.kill(world, &Target::sites(world, order), Disk::Kept, true, 0);
        Ok(())
    }

    /// One shard's disks are so slow that its newest batches are only in memory when all lose
    /// power. Up to two replicas come back with bad disks.
    pub(super) fn cut_power_to_slow_workers(
        &mut self,
        world: &mut World,
        order: &[ReplicaId],
    ) -> Result<(), Failure> {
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
    pub(super) fn strand_an_anchor(&mut self, world: &mut World, order: &[ReplicaId]) -> Result<(), Failure> {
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
    pub(super) fn hide_the_only_good_disk(&mut self, world: &mut World, cast: &Cast) -> Result<(), Failure> {
        let (darkness_us, siege_us) = (beats(world, 0.25, 3.0), 600 * MS + beats(world, 2.0, 4.0));
        self.darken(world, cast.dark, darkness_us)?;
        let pivot = Target::sites(world, cast.pivot);
        self.cut(world, &pivot, &pivot.elsewhere(world), true, siege_us);
        self.kill(world, &Target::replicas(world, cast.knowing), Disk::Old, true, 0);
        Ok(())
    }
}

/// Damage at random seldom hits the newest batches.
fn damage_until_lost(world: &mut World, worker: Index, anchor: &Anchor, holders: &[ReplicaId]) {
    let (bait, disk) = (Vec::from_iter(cancels_of_only(world, anchor, holders)), &world.nodes[worker].disk);
    let holds_any = || {
        let (_, held) = held_batches(&*disk.copy().handle()).expect("a damaged log can be read");
        bait.iter().any(|(lane, tip)| held.get(lane).is_some_and(|&seq| seq >= tip.seq))
    };
    while holds_any() {
        disk.damage(world.random.random());
    }
    world.coverage.count("cancels lost to damage");
}

/// The batches of shard 0's cancels that `anchor` names, and for which no replica but these has a receipt.
fn cancels_of_only(
    world: &World,
    anchor: &Anchor,
    holders: &[ReplicaId],
) -> impl Iterator<Item = (LaneId, Tip)> {
    let others = world.witness.vertices.iter().filter(|(replica, _)| !holders.contains(replica));
    let cancels =
        anchor.cut.lanes().filter(|(lane, _)| lane.kind == LaneKind::Cancels && lane.shard == Shard(0));
    cancels.filter(move |&(lane, tip)| {
        others.clone().all(|(_, vertex)| vertex.receipts.tip(lane).is_some_and(|held| held.seq < tip.seq))
    })
}
