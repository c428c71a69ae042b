//! What is loaded for a message at each stage of the [pipeline](crate::pipeline).

use tidewater_types::batch::Routed;
use tidewater_types::block::OrderRef;
use tidewater_types::orders::Predecessor;
use tidewater_types::{Action, Class, Entry};

use super::claim::Claim;
use super::cost::prefetch_share;
use crate::Engine;
use crate::books::{Loader, Notes, Placing, order_id};
use crate::incoming::Incoming;
use crate::keys::Probe;
use crate::pipeline::Prefetch;
use crate::store::{Sighting, hash_of};

impl Engine {
    #[inline(always)]
    pub(crate) fn loader(&self) -> Loader<'_> {
        Loader { markets: &self.markets, accounts: &self.accounts, access: &self.access, books: &self.books }
    }
}

/// An order that a message cancels.
impl Prefetch<Engine> for OrderRef {
    type Notes = Sighting;

    #[inline(always)]
    fn prefetch(&self, engine: &Engine, stage: usize, sighting: &mut Sighting) {
        engine.loader().prefetch_cancel(&engine.keys, self, stage, sighting);
    }
}

/// A message at its commit.
impl Prefetch<Engine> for Routed {
    type Notes = Notes;

    #[inline(always)]
    fn prefetch(&self, engine: &Engine, stage: usize, notes: &mut Notes) {
        let Entry { sender, key, ref action } = self.entry;
        if stage == 0 {
            *notes = Notes::default();
            notes.hash = hash_of(order_id(sender, key));
            engine.keys.prefetch(Probe::new(key, notes.hash));
        } else if stage == 1 {
            engine.keys.prefetch_row(Probe::new(key, notes.hash));
        }
        action
            .class()
            .inspect(|&class| prefetch_share((&engine.shares, &engine.access), sender, class, stage));
        let cancelled = if let Action::Cancel { order } = *action { Some(order) } else { None };
        if let Some(key) = cancelled.or(action.predecessor().map(Predecessor::key)) {
            OrderRef { sender, key }.prefetch(engine, stage, &mut notes.named);
        }
        if let Some(order) = Incoming::of(&self.entry).filter(Incoming::is_post_only) {
            engine.loader().prefetch_order(&Placing::new(sender, order.terms, notes.hash), stage, notes);
        }
    }
}

/// A message at the seal.
impl Prefetch<Engine> for (Entry, Claim) {
    type Notes = Notes;

    #[inline(always)]
    fn prefetch(&self, engine: &Engine, stage: usize, notes: &mut Notes) {
        let (entry, claim) = self;
        let Some(order) = Incoming::of(entry) else { return };
        if stage == 0 {
            engine.keys.prefetch_ticket(claim.ticket);
        }
        if claim.is_doomed {
            return engine.loader().prefetch_authority(entry.sender, order.terms, stage, notes);
        }
        engine.loader().prefetch_order(
            &Placing::new(entry.sender, order.terms, hash_of(order_id(entry.sender, entry.key))),
            stage,
            notes,
        );
        if !order.is_post_only() {
            prefetch_share((&engine.shares, &engine.access), entry.sender, Class::Take, stage);
            if stage == 0 {
                engine.accounts.prefetch_account(order.terms.account);
            }
        }
    }
}
