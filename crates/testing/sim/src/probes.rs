//! The check that a gateway which can reach a quorum serves: a new message through each, on each shard.

use tidewater_types::{Action, Effect, GatewayId};

use crate::clients::{Ticket, Traders};
use crate::world::{Failure, World};

pub struct Probes(Vec<(GatewayId, Ticket)>);

impl Probes {
    /// Sends through every gateway but the `excused`, and again until there is an outcome.
    pub fn send(world: &mut World, excused: &[GatewayId]) -> Self {
        let (now_us, mut probes) = (world.now_us(), Vec::new());
        for sender in Traders::senders().into_iter().take(world.scenario.layout.shards.into()) {
            for gateway in world.clients.gateways().filter(|gateway| !excused.contains(gateway)) {
                let action = Action::CancelAll { account: None, market: None, agent: None };
                probes.push((gateway, world.clients.insist(now_us, sender.id, action, Some(gateway))));
            }
        }
        Self(probes)
    }

    pub fn are_answered(&self, world: &World) -> bool {
        self.0.iter().all(|&(_, ticket)| world.clients.intents[ticket].effect.is_some())
    }

    /// Fails unless each has run.
    pub fn verdict(&self, world: &mut World) -> Result<(), Failure> {
        world.coverage.add("probes", self.0.len() as u64);
        self.0.iter().try_for_each(|&(gateway, ticket)| match world.clients.intents[ticket].effect {
            None => Err(format!("unserved: gateway {gateway} can reach a quorum, and has not run a cancel")),
            Some(Effect::Rejected(cause)) => Err(format!("a cancel through gateway {gateway} got {cause:?}")),
            Some(_) => Ok(()),
        })
    }
}
