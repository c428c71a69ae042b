//! The check that a gateway which can reach a quorum serves: a new message through each, on each shard,
//! and a read if the run has readers.

use tidewater_types::{Action, Effect, GatewayId};

use crate::clients::{Ticket, Traders};
use crate::world::{Failure, World};

pub struct Probes {
    cancels: Vec<(GatewayId, Ticket)>,
    reads: Vec<(GatewayId, usize)>,
}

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
        let clients = &mut world.clients;
        let is_read = |gateway: &GatewayId| clients.readers.is_on && !excused.contains(gateway);
        let gateways = Vec::from_iter(clients.gateways().filter(is_read));
        let reads = gateways.into_iter().map(|gateway| (gateway, clients.probe_reads(gateway))).collect();
        Self { cancels: probes, reads }
    }

    pub fn are_answered(&self, world: &World) -> bool {
        self.cancels.iter().all(|&(_, ticket)| world.clients.intents[ticket].effect.is_some())
            && self.reads.iter().all(|&(_, probe)| world.clients.has_read(probe))
    }

    /// Fails unless each has run.
    pub fn verdict(&self, world: &mut World) -> Result<(), Failure> {
        world.coverage.add("probes", self.cancels.len() as u64);
        self.cancels.iter().try_for_each(|&(gateway, ticket)| {
            match world.clients.intents[ticket].effect {
                None => {
                    Err(format!("unserved: gateway {gateway} can reach a quorum, and has not run a cancel"))
                }
                Some(Effect::Rejected(cause)) => {
                    Err(format!("a cancel through gateway {gateway} got {cause:?}"))
                }
                Some(_) => Ok(()),
            }
        })?;
        match self.reads.iter().find(|&&(_, probe)| !world.clients.has_read(probe)) {
            Some((gateway, _)) => {
                Err(format!("unserved: gateway {gateway} can reach a quorum, and has answered no read"))
            }
            None => Ok(()),
        }
    }
}
