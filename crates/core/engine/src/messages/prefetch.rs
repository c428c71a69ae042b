//! What is loaded for a message at each stage of the [pipeline](crate::pipeline).

use tidewater_types::Entry;
use tidewater_types::block::OrderRef;

use super::claim::Claim;
use crate::Engine;
use crate::books::{Loader, Notes, Placing, order_id};
use crate::incoming::Incoming;
use crate::pipeline::Prefetch;
use crate::store::{Sighting, hash_of};

impl Engine {
    #[inline(always)]
    pub(super) fn loader(&self) -> Loader<'_> {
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
            engine.loader().prefetch_take(order.terms, stage, notes);
        }
    }
}
