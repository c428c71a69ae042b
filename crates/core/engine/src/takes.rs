//! The orders that may take liquidity. They run at a seal, in order of arrival.
//!
//! A take runs only once all that arrived before it has been committed, so that it can't pass a cancel. One that a
//! seal does not cover *waits* for a later seal. What waits is state.

use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::peer::Notice;
use tidewater_types::seal::Seal;
use tidewater_types::{Entry, GatewayId};

use crate::Engine;
use crate::open_block::{Claim, Phase, order_of};
use crate::ticks::Priority;

/// A take between two blocks.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Waiting {
    gateway: GatewayId,
    priority: Priority,
    entry: Entry,
}

impl Engine {
    pub(crate) fn run_takes(&mut self, seal: &Seal, notify: &mut impl FnMut(GatewayId, Notice)) {
        let mut takes = mem::take(&mut self.block.queues[Phase::Takes as usize]);
        let first_incomplete = self.totals.ticks.first_incomplete(seal);
        let waiting: Vec<_> = takes
            .extract_if(.., |(entry, claim)| {
                // After its key's deadline, the cancel-all that should stop it may be forgotten.
                let is_early = claim.priority.tick() >= first_incomplete && entry.key.deadline() >= self.now;
                is_early && !self.is_stopped(entry, *claim)
            })
            .map(|(entry, claim)| (entry, Claim { has_waited: true, ..claim }))
            .collect();
        // The sort is stable, so each gateway keeps its own order.
        takes.sort_by_cached_key(|(_, claim)| claim.priority.turn_to_take(claim.gateway, seal));
        self.block.queues[Phase::Takes as usize] = takes;
        self.run_phase(Phase::Takes, notify);
        self.block.queues[Phase::Takes as usize].extend(waiting);
    }

    /// Whether the order will be rejected whatever the book holds, and so has nothing to wait for.
    fn is_stopped(&mut self, entry: &Entry, claim: Claim) -> bool {
        let order = order_of(&entry.action).expect("a take is an order");
        let veto = self.veto(entry, claim, self.keys.is_cancelled(claim.ticket));
        self.senders.check(entry.sender).is_err()
            || self.check_standing(entry.sender, entry.key, order, veto).is_err()
    }

    /// Between blocks: the takes that wait, in the order of their commits.
    pub(crate) fn waiting(&self) -> Vec<Waiting> {
        let takes = self.block.queues[Phase::Takes as usize].iter().cloned();
        takes.map(|(entry, Claim { gateway, priority, .. })| Waiting { gateway, priority, entry }).collect()
    }

    /// False if one of them has no queued key.
    pub(crate) fn restore_waiting(&mut self, waiting: Vec<Waiting>) -> bool {
        for Waiting { gateway, priority, entry } in waiting {
            let content = entry.action.fingerprint();
            let Some(ticket) = self.keys.queued(entry.sender, entry.key, content) else { return false };
            let claim = Claim { priority, has_waited: true, ..Claim::new(gateway, content, ticket, false) };
            self.block.queue(Phase::Takes, &entry, claim);
        }
        true
    }
}
