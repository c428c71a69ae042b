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
use crate::books::{Guesses, Makers, Notes};
use crate::fences::Moment;
use crate::incoming::Incoming;
use crate::limits::{STEPS_PER_SEAL, sized};
use crate::messages::{Claim, Phase};
use crate::pipeline::{Prefetch, STAGES, pipeline};

/// So many takes are loaded together, and then run. All that they touch fits in the processor's second cache.
const TAKES_TOGETHER: usize = sized(64, 3);

/// A take that the seal does not cover.
struct Early<'a>(&'a (Entry, Claim));

impl Prefetch<Engine> for Early<'_> {
    type Notes = ();

    #[inline(always)]
    fn prefetch(&self, engine: &Engine, stage: usize, (): &mut ()) {
        let Self((entry, claim)) = self;
        if stage == 0 {
            engine.keys.prefetch_ticket(claim.ticket);
        }
        if let Some(order) = entry.action.order().filter(|_| stage < 2) {
            engine.loader().prefetch_grant_of(entry.sender, order.account, stage);
        }
    }
}

impl Engine {
    pub(super) fn run_takes(&mut self, seal: &Seal, notify: &mut impl FnMut(GatewayId, Notice)) {
        let mut takes = mem::take(self.queues.of(Phase::Takes));
        let mut waiting = self.hold_back(&mut takes, seal);
        takes.sort_by_cached_key(|(_, claim)| claim.priority.turn_to_take(claim.gateway, seal));
        let most_steps = self.block.meter.steps_total() + STEPS_PER_SEAL;
        for group in takes.chunks_mut(TAKES_TOGETHER) {
            self.load_takes(group);
            for &(ref entry, mut claim) in &*group {
                if self.block.meter.steps_total() >= most_steps && !self.is_hopeless(entry, claim) {
                    if entry.key.deadline() >= self.clock.now() {
                        waiting.push((entry.clone(), Claim { has_waited: true, ..claim }));
                        continue;
                    }
                    claim.veto = Some(Rejection::Late);
                }
                self.block.meter.room = self.room_for(entry, claim);
                self.run_at_seal(entry, claim, notify);
            }
        }
        takes.clear();
        takes.append(&mut waiting);
        *self.queues.of(Phase::Takes) = takes;
        // The takes that still wait come before all of the next block's cancel-alls.
        self.fences.forget_commits();
        self.queues.iter_mut().for_each(|(_, claim)| claim.committed = Moment::default());
    }

    /// Takes out those that must wait for a later seal.
    fn hold_back(&mut self, takes: &mut Vec<(Entry, Claim)>, seal: &Seal) -> Vec<(Entry, Claim)> {
        // A retry may be committed before the copy that arrived first.
        let mut earliest = BTreeMap::new();
        for (name, priority) in self.queues.retries.drain(..) {
            let least = earliest.entry(name).or_insert(priority);
            *least = cmp::min_by_key(*least, priority, |priority| priority.tick());
        }
        let first_incomplete = self.books.ticks().first_incomplete(seal);
        let is_early = |claim: &Claim| claim.priority.tick() >= first_incomplete;
        for (entry, claim) in &mut *takes {
            if let Some(&other) = earliest.get(&name_of(entry)) {
                claim.priority = cmp::min_by_key(claim.priority, other, |priority| priority.tick());
            }
            // After its key's deadline, the cancel-all that should stop it is forgotten.
            if (is_early(claim) || claim.has_waited) && entry.key.deadline() < self.clock.now() {
                claim.veto = claim.veto.or(Some(Rejection::Late));
            }
        }
        let early = Vec::from_iter(takes.iter().filter(|(_, claim)| is_early(claim)).map(Early));
        let mut hopeless = Vec::with_capacity(early.len());
        pipeline(self, &early, |engine, _, Early(it), ()| hopeless.push(engine.is_hopeless(&it.0, it.1)));
        let mut hopeless = hopeless.into_iter();
        let waiting = takes.extract_if(.., |(_, claim)| is_early(claim) && hopeless.next() == Some(false));
        waiting.map(|(entry, claim)| (entry, Claim { has_waited: true, ..claim })).collect()
    }

    /// Starts loading all that these takes and their makers will touch, and gives each claim its guesses.
    #[inline(never)]
    fn load_takes(&self, takes: &mut [(Entry, Claim)]) {
        let (mut notes, loader) = ([Notes::default(); TAKES_TOGETHER], self.loader());
        let hopeful = takes.iter().filter(|(_, claim)| !claim.is_doomed);
        let mut makers = Makers::for_takes(loader, hopeful.filter_map(|(entry, _)| entry.action.order()));
        for stage in 0..STAGES {
            takes.iter().zip(&mut notes).for_each(|(take, notes)| take.prefetch(self, stage, notes));
            makers.prefetch(stage);
        }
        takes.iter_mut().zip(&notes).for_each(|((_, claim), notes)| claim.guesses = Guesses::of(notes));
        makers.prefetch(STAGES);
    }

    /// Whether the order will be rejected whatever the book holds, and so has nothing to wait for.
    fn is_hopeless(&mut self, entry: &Entry, claim: Claim) -> bool {
        let order = Incoming::of(entry).expect("a take is an order");
        self.access.senders().check(entry.sender).is_err()
            || self.check_standing(&order, claim, Some(claim.ticket)).is_err()
    }
}
