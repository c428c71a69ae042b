//! A quorum that meets only at one replica, which lacks the newest vote.

use tidewater_types::ReplicaId;

use super::ambush::beats;
use super::{Nemesis, Target};
use crate::probes::Probes;
use crate::world::{Failure, World};

const BEATS: u64 = 20;

impl Nemesis {
    /// Cuts every link but those of a hub to three spokes. For a while the leader still reaches one spoke.
    pub(super) fn leave_only_a_hub(&mut self, world: &mut World, order: &[ReplicaId]) -> Result<(), Failure> {
        let (leader, beat_us) = (world.witness.leader(), world.scenario.beat_us());
        let others: Vec<ReplicaId> = order.iter().copied().filter(|&it| it != leader).collect();
        let (hub, spokes, end_us) = (others[0], &others[1..4], world.now_us() + BEATS * beat_us);
        let mut cut = |world: &mut World, one, other| {
            let (one, other) = (Target::replicas(world, &[one]), Target::replicas(world, &[other]));
            self.cut(world, &one, &other, true, end_us - world.now_us());
        };
        let is_kept =
            |one, other| one == hub && spokes.contains(&other) || (one, other) == (leader, spokes[0]);
        for (place, &one) in order.iter().enumerate() {
            for &other in order[..place].iter().filter(|&&it| !is_kept(one, it) && !is_kept(it, one)) {
                cut(world, one, other);
            }
        }
        world.run_for(beat_us / 8)?;
        cut(world, leader, spokes[0]);
        world.run_for(BEATS / 2 * beat_us)?;
        let probes = Probes::send(world, &[]);
        world.run_for(end_us - 1 - world.now_us())?;
        probes.verdict(world)?;
        // Only the hub knows that there was no outage.
        let (after_us, hub) = (beats(world, 0.1, 1.0), Target::replicas(world, &[hub]));
        world.run_for(after_us)?;
        self.cut(world, &hub, &hub.elsewhere(world), true, 3 * beat_us);
        Ok(())
    }
}
