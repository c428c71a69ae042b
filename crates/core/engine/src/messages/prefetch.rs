//! What is loaded for a message at each stage of the [pipeline](crate::pipeline).

use tidewater_types::batch::Routed;
use tidewater_types::block::OrderRef;
use tidewater_types::{Action, Entry};

use super::claim::Claim;
use crate::Engine;
use crate::books::{Loader, Notes};
use crate::incoming::Incoming;
use crate::pipeline::Prefetch;

impl Engine {
    #[inline(always)]
    fn loader(&self) -> Loader<'_> {
        Loader { markets: &self.markets, accounts: &self.accounts, access: &self.access, books: &self.books }
    }
}

/// A message at its commit.
impl Prefetch<Engine> for Routed {
    type Notes = Notes;

    #[inline(always)]
    fn prefetch(&self, engine: &Engine, stage: usize, notes: &mut Notes) {
        let Entry { sender, key, ref action } = self.entry;
        if stage == 0 {
            engine.keys.prefetch(sender, key);
        }
        if let Action::Cancel { order } = *action {
            return engine.books.prefetch_cancel(
                (&engine.keys, &engine.accounts),
                sender,
                order,
                stage,
                &mut notes.named,
            );
        }
        let Some(order) = Incoming::of(&self.entry) else { return };
        if let Some(&old) = order.after {
            engine.books.prefetch_cancel(
                (&engine.keys, &engine.accounts),
                sender,
                old,
                stage,
                &mut notes.named,
            );
        }
        if stage < 2 {
            // Its cancel has most likely overtaken it, so it will not rest.
            notes.is_known = stage == 1 && engine.keys.prefetch_row(sender, key);
        }
        if order.is_post_only() && !notes.is_known {
            engine.loader().prefetch_order(&order, stage, notes);
        }
    }
}

/// One of the orders that a message cancels.
impl Prefetch<Engine> for OrderRef {
    type Notes = Notes;

    #[inline(always)]
    fn prefetch(&self, engine: &Engine, stage: usize, notes: &mut Notes) {
        engine.books.prefetch_cancel(
            (&engine.keys, &engine.accounts),
            self.sender,
            self.key,
            stage,
            &mut notes.named,
        );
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
        engine.loader().prefetch_order(&order, stage, notes);
        if !order.is_post_only() {
            engine.loader().prefetch_take(order.terms, stage, notes);
        }
    }
}
