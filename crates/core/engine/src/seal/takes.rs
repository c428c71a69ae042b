//! The orders that may take liquidity. They run at a seal, in order of arrival.
//!
//! A take runs only once all that arrived before it has been committed, so that it can't pass a cancel. One that a
//! seal does not cover *waits* for a later seal. So does one whose holder has had its [turn](crate::take_turns). What
//! waits is state. Its key must outlast the seal, so a take that would wait past its key's deadline, or across a
//! set-back of the clock, is rejected as late.

use std::collections::BTreeMap;
use std::{cmp, mem};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::peer::Notice;
use tidewater_types::seal::Seal;
use tidewater_types::{Entry, GatewayId, Rejection};

use crate::Engine;

use crate::limits::LONGEST_TURN_WAIT_MS;
use crate::open_block::{Claim, Phase};
use crate::placement::name_of;
use crate::take_turns::TakeTurns;
use crate::ticks::Priority;

/// A take between two blocks.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Waiting {
    gateway: GatewayId,
    priority: Priority,
    waited_ms: u16,
    entry: Entry,
}

impl Engine {
    pub(crate) fn run_takes(&mut self, seal: &Seal, notify: &mut impl FnMut(GatewayId, Notice)) {
        let mut takes = mem::take(&mut self.block.queues[Phase::Takes as usize]);
        let mut waiting = Vec::new();
        // A retry may be committed before the copy that arrived first.
        let mut earliest = BTreeMap::new();
        for (name, priority) in self.block.retries.drain(..) {
            let least = earliest.entry(name).or_insert(priority);
            *least = cmp::min_by_key(*least, priority, |priority| priority.tick());
        }
        let first_incomplete = self.totals.ticks.first_incomplete(seal);
        let early = takes
            .extract_if(.., |(entry, claim)| {
                if let Some(&other) = earliest.get(&name_of(entry)) {
                    claim.priority = cmp::min_by_key(claim.priority, other, |priority| priority.tick());
                }
                let is_early = claim.priority.tick() >= first_incomplete;
                // After its key's deadline, the cancel-all that should stop it is forgotten.
                if (is_early || claim.has_waited) && entry.key.deadline() < self.now {
                    claim.veto = claim.veto.or(Some(Rejection::Late));
                }
                is_early && !self.is_stopped(entry, *claim)
            })
            .map(|(entry, claim)| (entry, Claim { has_waited: true, ..claim }));
        waiting.extend(early);
        takes.sort_by_cached_key(|(_, claim)| claim.priority.turn_to_take(claim.gateway, seal));
        let (mut turns, is_set_back) = (TakeTurns::new(self, seal), self.set_back_due().is_some());
        self.pipeline(&takes, |engine, _, &(ref entry, mut claim), _| {
            if turns.is_over(engine, entry.sender, &takes) && !engine.is_stopped(entry, claim) {
                claim.waited_ms += if claim.has_waited { turns.span_ms } else { 0 };
                let loses_key = is_set_back || entry.key.deadline() < engine.now;
                claim.veto = Some(match claim.waited_ms {
                    LONGEST_TURN_WAIT_MS.. => Rejection::Overloaded,
                    _ if loses_key => Rejection::Late,
                    _ => return waiting.push((entry.clone(), Claim { has_waited: true, ..claim })),
                });
            }
            let before = engine.meter.extra_total;
            engine.run_at_seal(entry, claim, notify);
            turns.spend(engine, entry.sender, engine.meter.extra_total - before);
        });
        takes.clear();
        takes.append(&mut waiting);
        self.block.queues[Phase::Takes as usize] = takes;
        self.block.forget_cancel_alls();
    }

    /// Whether the order will be rejected whatever the book holds, and so has nothing to wait for.
    fn is_stopped(&mut self, entry: &Entry, claim: Claim) -> bool {
        let order = entry.action.order().expect("a take is an order");
        self.senders.check(entry.sender).is_err()
            || self.check_standing(entry, order, claim, self.keys.is_cancelled(claim.ticket)).is_err()
    }

    /// Between blocks: the takes that wait.
    pub(crate) fn waiting(&self) -> Vec<Waiting> {
        let takes = self.block.queues[Phase::Takes as usize].iter().cloned();
        takes
            .map(|(entry, Claim { gateway, priority, waited_ms, .. })| Waiting {
                gateway,
                priority,
                waited_ms,
                entry,
            })
            .collect()
    }

    /// False if one of them has no queued key.
    pub(crate) fn restore_waiting(&mut self, waiting: Vec<Waiting>) -> bool {
        for Waiting { gateway, priority, waited_ms, entry } in waiting {
            let content = entry.action.fingerprint();
            let Some(ticket) = self.keys.queued(entry.sender, entry.key, content) else { return false };
            let claim = Claim {
                priority,
                waited_ms,
                has_waited: true,
                ..Claim::new(gateway, content, ticket, false)
            };
            self.block.queue(Phase::Takes, &entry, claim);
        }
        true
    }
}
