//! Wall clocks that go wrong together, and an operator who takes them for right.

use rand::{Rng, SeedableRng};
use tidewater_types::action::Operation;
use tidewater_types::risk::Control;
use tidewater_types::{Action, Entry, QUORUM, REPLICAS, ReplicaId, SenderId};

use super::storm::set_clocks;
use crate::Random;
use crate::scenario::pick;
use crate::world::World;

/// Draws from a stream of its own, so that a seed's other faults do not depend on these.
pub(super) struct Leaps(Option<Random>);

impl Leaps {
    /// One storm in four has them, once the venue has been founded.
    pub fn new(world: &World, is_founded: bool) -> Self {
        let mut random = Random::seed_from_u64(world.scenario.seed ^ world.now_us() << 32);
        Self((is_founded && random.random_ratio(1, 4)).then_some(random))
    }

    pub fn strike(&mut self, world: &mut World) {
        let Some(random) = &mut self.0 else { return };
        match random.random_range(0..8) {
            0 | 1 => {
                // Within what is steered, what a cold start follows, and beyond. Or right again.
                let most_ms = pick(random, &[0, 4_000, 240_000, 7_200_000, 7_200_000]);
                let error_ms = random.random_range(-most_ms / 2..=most_ms);
                for site in ReplicaId::all().take(pick(random, &[QUORUM, REPLICAS])) {
                    set_clocks(world, site, error_ms);
                }
            }
            2 => {
                world.coverage.count("clocks confirmed");
                world.note("the operator says set-clock");
                let (now_us, action) = (world.now_us(), Operation::Control(Control::SetClock));
                let (key, action) = (world.clients.key(now_us, 0), Action::Operate(Box::new(action)));
                world.clients.submit(now_us, Entry { sender: SenderId::OPERATOR, key, action }, None, 2);
                world.witness.time.is_confirmed = true;
            }
            _ => {}
        }
    }
}
