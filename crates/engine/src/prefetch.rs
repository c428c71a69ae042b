//! Loads what a window of messages will touch, before they run.
//!
//! A cancel touches about ten cache lines, each found through the one before. Taking a window through
//! those steps together overlaps the misses. Nothing here changes any result.

use tidewater_types::batch::Routed;
use tidewater_types::{Action, Entry};

use crate::Engine;
use crate::open_block::Claim;
use crate::order::order_id;

pub const WINDOW: usize = 32;

impl Engine {
    pub(crate) fn prefetch_commit(&self, window: &[Routed]) {
        let mut found = [0; WINDOW];
        let mut len = 0;
        for Routed { entry, .. } in window {
            self.keys.prefetch(entry.sender, entry.key);
            if let Action::Cancel { order: old } | Action::Replace { old, .. } = entry.action {
                found[len] = self.orders.hash(order_id(entry.sender, old));
                self.orders.prefetch_index(found[len]);
                len += 1;
            }
        }
        let found = step(&mut found[..len], |hash| {
            self.orders.guess(hash).inspect(|&slot| self.orders.prefetch_row(slot))
        });
        let found = step(found, |slot| {
            let order = &self.orders[slot];
            for link in order.links {
                self.orders.prefetch_row(link.previous);
                self.orders.prefetch_row(link.next);
            }
            self.ledger.prefetch_tally(order.account);
            self.stakes.slab.prefetch_row(order.stake);
            Some(order.stake)
        });
        for &mut stake in found {
            self.ledger.positions.prefetch_row(self.stakes.slab[stake].position);
        }
    }

    pub(crate) fn prefetch_seal(&self, window: &[(Entry, Claim)]) {
        let stakes = &self.stakes.slab;
        let mut found = [0; WINDOW];
        let mut len = 0;
        for (entry, claim) in window {
            self.keys.prefetch_ticket(claim.ticket);
            if let Action::Place(order) | Action::Replace { order, .. } = &entry.action {
                self.orders.prefetch_index(self.orders.hash(order_id(entry.sender, entry.key)));
                self.ledger.prefetch_tally(order.account);
                found[len] = stakes.hash((order.account, entry.sender, order.market));
                stakes.prefetch_index(found[len]);
                len += 1;
            }
        }
        for &mut slot in
            step(&mut found[..len], |hash| stakes.guess(hash).inspect(|&slot| stakes.prefetch_row(slot)))
        {
            self.ledger.positions.prefetch_row(stakes[slot].position);
            if let Some(last) = stakes[slot].orders.last() {
                self.orders.prefetch_row(last);
            }
        }
    }
}

/// Replaces each item by what it leads to, and drops those that lead nowhere.
#[inline(always)]
fn step(items: &mut [u32], mut follow: impl FnMut(u32) -> Option<u32>) -> &mut [u32] {
    let mut len = 0;
    for at in 0..items.len() {
        if let Some(next) = follow(items[at]) {
            items[len] = next;
            len += 1;
        }
    }
    &mut items[..len]
}
