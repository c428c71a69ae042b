//! Three replicas are left behind in the middle of a start or an election, and the other four trade. Three of those
//! then lose their disks, and reach the first three but not the one that remembers.

use tidewater_types::dag::{Standing, Start};
use tidewater_types::{Micros, NodeId, ReplicaId, Shard};

use super::ambush::beats;
use super::{Disk, Nemesis, Target, pairs};
use crate::MS;
use crate::scenario::pick;
use crate::world::{Failure, World};

impl Nemesis {
    /// The three freeze just after a cold start, before its leader has heard that four are caught up.
    pub(super) fn freeze_after_a_cold_start(
        &mut self,
        world: &mut World,
        mut order: Vec<ReplicaId>,
    ) -> Result<(), Failure> {
        let (first, beat_us) = (world.witness.proposing, world.scenario.beat_us());
        self.kill(world, &Target::primaries(world, &order), Disk::Kept, false, 0);
        let is_cold = |world: &World| {
            world.witness.proposal.as_ref().is_some_and(|it| it.id.term > first && it.start == Start::Cold)
        };
        if !watch(world, 10 * beat_us, is_cold)? {
            return Ok(());
        }
        order.sort_by_key(|&it| it != world.witness.proposing.leader);
        let [leader, behind, rest] = [0..1, 0..3, 3..7].map(|it| Target::primaries(world, &order[it]));
        let (apart_us, siege_us) = (beats(world, 3.0, 5.0), beats(world, 3.0, 5.0));
        let span_us = 2 * beat_us + apart_us + siege_us;
        self.cut(world, &rest, &leader, false, span_us);
        watch(world, beat_us, |world| are_caught_up(world, &order[1..]))?;
        self.cut(world, &rest, &behind, true, span_us);
        watch(world, beat_us, |world| are_caught_up(world, &order))?;
        self.pause(world, &behind, apart_us);
        world.run_for(apart_us - 1)?;
        self.wipe_three(world, &order, siege_us);
        Ok(())
    }

    /// One of the three has stood for leader. It holds a promise from the one that remembers, and one from a replica
    /// that has caught up since.
    pub(super) fn leave_a_candidate_behind(
        &mut self,
        world: &mut World,
        mut order: Vec<ReplicaId>,
    ) -> Result<(), Failure> {
        let (leader, beat_us) = (world.witness.leader(), world.scenario.beat_us());
        let slow = order[usize::from(order[0] == leader)];
        let worker = Target::workers(world, &[slow], Shard(0));
        self.cut(world, &worker.elsewhere(world), &worker, false, 6 * beat_us);
        world.run_for(beat_us)?;
        self.kill(world, &Target::primaries(world, &[slow]), Disk::Kept, false, 0);
        world.run_for(3 * beat_us)?;

        let (first, leader) = (world.witness.proposing, world.witness.leader());
        self.pause(world, &Target::primaries(world, &[leader]), beat_us);
        let newest = |world: &World| world.witness.vertices.values().map(|it| it.term).fold(first, Ord::max);
        watch(world, beat_us, |world| newest(world) > first)?;
        let term = newest(world);
        order.sort_by_key(|&it| (it != term.leader, it != slow, it == leader));
        let (apart_us, siege_us) = (beats(world, 6.0, 8.0), beats(world, 3.0, 5.0));
        let span_us = 2 * beat_us + apart_us + siege_us;
        self.deafen(world, term.leader, &order[4..], span_us);
        watch(world, beat_us, |world| order[..4].iter().all(|it| world.witness.vertices[it].term == term))?;
        world.run_for(world.scenario.layout.longest_round_trip_us() / 2 + world.scenario.jitter_us + MS)?;
        self.deafen(world, term.leader, &[slow, order[3]], span_us);
        let [behind, rest] = [0..3, 3..7].map(|it| Target::primaries(world, &order[it]));
        self.cut(world, &behind, &rest, true, span_us);
        world.run_for(apart_us)?;
        self.wipe_three(world, &order, siege_us);
        Ok(())
    }

    /// Holds all that these primaries send to the `listener`, also what is on its way.
    fn deafen(&mut self, world: &mut World, listener: ReplicaId, to: &[ReplicaId], span_us: Micros) {
        let speakers = Target::primaries(world, to);
        let what = format!("sever {} -> primary-{listener}", speakers.name);
        let end_us = self.begin(world, "one-way cuts", &what, span_us);
        for (from, to) in pairs(&speakers, &Target::primaries(world, &[listener])) {
            world.network.path(from, to).severed_us = world.now_us()..end_us;
        }
    }

    /// The last three of `order` forget, if the others are caught up. That makes four that run, though the executors
    /// of those that are left behind may never have been ready.
    fn wipe_three(&mut self, world: &mut World, order: &[ReplicaId], siege_us: Micros) {
        if !are_caught_up(world, &order[..4]) || !self.spoiled.is_empty() {
            return;
        }
        world.coverage.count("wipes behind a partial partition");
        let [behind, witness, wiped] = [0..3, 3..4, 4..7].map(|it| Target::primaries(world, &order[it]));
        self.cut(world, &witness, &wiped, true, siege_us);
        self.spoiled.extend(&order[4..]);
        let disk = pick(&mut world.random, &[Disk::Empty, Disk::Empty, Disk::Old]);
        self.end(world, &wiped, disk, false, 0);
        for (from, to) in pairs(&behind, &wiped).chain(pairs(&wiped, &behind)) {
            let path = world.network.path(from, to);
            (path.cut_until_us, path.severed_us) = (0, 0..0);
        }
        // The end of a link that was cut would be long in coming.
        for (&near, &far) in order[..3].iter().flat_map(|near| order[4..].iter().map(move |far| (near, far)))
        {
            world.reset(world.index(NodeId::Primary(near)), world.index(NodeId::Primary(far)));
        }
    }
}

fn are_caught_up(world: &World, replicas: &[ReplicaId]) -> bool {
    replicas.iter().all(|it| world.witness.vertices[it].standing == Standing::Active)
}

/// Runs until the very moment of `seen`, or for `limit_us`. Returns which.
fn watch(world: &mut World, limit_us: Micros, seen: impl Fn(&World) -> bool) -> Result<bool, Failure> {
    let end_us = world.now_us() + limit_us;
    while !seen(world) && world.now_us() < end_us {
        world.run_for(MS / 25)?;
    }
    Ok(seen(world))
}
