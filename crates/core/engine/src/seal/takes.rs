//! The orders that may take liquidity. They run at a seal, in order of arrival.
//!
//! A take runs only once all that arrived before it has been committed, so that it can't pass a cancel. One that a
//! seal does not cover *waits* for a later seal. So do those for which a seal has no steps left. What
//! waits is state. Its key must outlast the seal, so a take that would wait past its key's deadline is rejected as late.
//!
//! A take buys its steps as it runs, and is *cut* when its holder's share is spent. So a costly one delays nobody.

use std::collections::BTreeMap;
use std::{cmp, mem};

use tidewater_types::peer::Notice;
use tidewater_types::seal::Seal;
use tidewater_types::{Entry, GatewayId, Rejection};

use crate::Engine;
use crate::block::name_of;
use crate::books::Guesses;
use crate::fences::Moment;
use crate::incoming::Incoming;
use crate::limits::STEPS_PER_SEAL;
use crate::messages::{Claim, Phase};
use crate::pipeline::pipeline;

/// The books of so many takes are loaded together, before the first of them enters the pipeline.
const FRONTS_AHEAD: usize = 32;

impl Engine {
    pub(super) fn run_takes(&mut self, seal: &Seal, notify: &mut impl FnMut(GatewayId, Notice)) {
        let mut takes = mem::take(self.queues.of(Phase::Takes));

        // A retry may be committed before the copy that arrived first.
        let mut earliest = BTreeMap::new();
        for (name, priority) in self.queues.retries.drain(..) {
            let least = earliest.entry(name).or_insert(priority);
            *least = cmp::min_by_key(*least, priority, |priority| priority.tick());
        }
        let first_incomplete = self.books.ticks().first_incomplete(seal);
        let mut waiting: Vec<_> = takes
            .extract_if(.., |(entry, claim)| {
                if let Some(&other) = earliest.get(&name_of(entry)) {
                    claim.priority = cmp::min_by_key(claim.priority, other, |priority| priority.tick());
                }
                let is_early = claim.priority.tick() >= first_incomplete;
                // After its key's deadline, the cancel-all that should stop it is forgotten.
                if (is_early || claim.has_waited) && entry.key.deadline() < self.clock.now() {
                    claim.veto = claim.veto.or(Some(Rejection::Late));
                }
                is_early && !self.is_hopeless(entry, *claim)
            })
            .map(|(entry, claim)| (entry, Claim { has_waited: true, ..claim }))
            .collect();
        takes.sort_by_cached_key(|(_, claim)| claim.priority.turn_to_take(claim.gateway, seal));
        let most_steps = self.block.meter.steps_total() + STEPS_PER_SEAL;
        pipeline(self, &takes, |engine, at, &(ref entry, mut claim), notes| {
            if at % FRONTS_AHEAD == 0 {
                let coming = takes.iter().skip(at + FRONTS_AHEAD).take(FRONTS_AHEAD);
                engine.books.prefetch_fronts(coming.filter_map(|(entry, _)| entry.action.order()));
            }
            claim.guesses = Guesses::of(notes);
            if engine.block.meter.steps_total() >= most_steps && !engine.is_hopeless(entry, claim) {
                if entry.key.deadline() >= engine.clock.now() {
                    return waiting.push((entry.clone(), Claim { has_waited: true, ..claim }));
                }
                claim.veto = Some(Rejection::Late);
            }
            engine.block.meter.room = engine.room_for(entry, claim);
            engine.run_at_seal(entry, claim, notify);
        });
        takes.clear();
        takes.append(&mut waiting);
        *self.queues.of(Phase::Takes) = takes;
        // The takes that still wait come before all of the next block's cancel-alls.
        self.fences.forget_commits();
        self.queues.iter_mut().for_each(|(_, claim)| claim.committed = Moment::default());
    }

    /// Whether the order will be rejected whatever the book holds, and so has nothing to wait for.
    fn is_hopeless(&mut self, entry: &Entry, claim: Claim) -> bool {
        let order = Incoming::of(entry).expect("a take is an order");
        self.access.senders().check(entry.sender).is_err()
            || self.check_standing(&order, claim, Some(claim.ticket)).is_err()
    }
}
