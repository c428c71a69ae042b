//! What is loaded for a message at each stage of the [pipeline](crate::pipeline).

use tidewater_types::block::OrderRef;
use tidewater_types::{Class, Entry};

use super::claim::Claim;
use super::cost::prefetch_share;
use crate::Engine;
use crate::books::{Loader, Notes, Placing, order_id};
use crate::incoming::Incoming;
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
            if stage < 2 {
                engine.loader().prefetch_grant_of(entry.sender, order.terms.account, stage);
            }
            return;
        }
        if stage == 0 {
            *notes = Notes::default();
            notes.hash = hash_of(order_id(entry.sender, entry.key));
        }
        let placing = Placing::new(entry.sender, order.terms, notes.hash, 0);
        if engine.loader().prefetch_order(&placing, stage, notes) && stage > 0 {
            engine.loader().prefetch_unusual(&placing, stage, notes);
        }
        if !order.is_post_only() {
            prefetch_share((&engine.shares, &engine.access), entry.sender, Class::Take, stage);
            if stage == 0 {
                engine.accounts.prefetch_account(order.terms.account);
            }
        }
    }
}
