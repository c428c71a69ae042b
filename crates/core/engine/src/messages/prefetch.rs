//! What is loaded for a message at each stage of the [pipeline](crate::pipeline).

use tidewater_types::block::OrderRef;
use tidewater_types::{Class, Entry};

use super::claim::Claim;
use super::cost::prefetch_share;
use crate::Engine;
use crate::books::{Loader, Notes, Placing, order_id};
use crate::incoming::Incoming;
use crate::pipeline::{GAP, Prefetch};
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
        _ = engine.loader().prefetch_cancel(&engine.keys, self, stage, sighting);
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
            &Placing::new(entry.sender, order.terms, hash_of(order_id(entry.sender, entry.key)), 2 * GAP),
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
