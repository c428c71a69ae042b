//! Post-only orders that take their place at their commit, and get their outcome at the seal.
//!
//! Cancels wait while a seal runs, so it should have little to do. But no order may have its outcome
//! sooner, since a revocation later in the block must still stop it. So a post-only order that passes its
//! checks is *held*: it is on the book, where nothing trades before the seal. Whatever would remove it
//! *releases* it instead, and it then runs at the seal like one that failed its checks at its commit.

use std::mem;

use tidewater_types::peer::Notice;
use tidewater_types::{Action, Effect, Entry, GatewayId, Key, Order, SenderId};

use crate::Engine;
use crate::open_block::{Claim, Phase};
use crate::order::{Resting, order_id};
use crate::store::prefetch_beyond;

/// Orders between the start of loading a key's row and its use.
const AHEAD: usize = 16;

#[derive(Clone, Copy)]
pub struct Held {
    sender: SenderId,
    key: Key,
    replaces: Option<Key>,
    order: Order,
    claim: Claim,
    effect: Effect,
}

impl Held {
    #[inline(always)]
    fn entry(&self) -> Entry {
        let Self { sender, key, replaces, order, .. } = *self;
        Entry {
            sender,
            key,
            action: replaces.map_or(Action::Place(order), |old| Action::Replace { old, order }),
        }
    }
}

impl Engine {
    /// Holds the entry's post-only order, if it passes its checks now. If not, no state has changed.
    pub(crate) fn hold(&mut self, entry: &Entry, claim: Claim) -> bool {
        let Entry { sender, key, .. } = *entry;
        let (replaces, order) = match entry.action {
            Action::Place(order) => (None, order),
            Action::Replace { old, order } => (Some(old), order),
            _ => return false,
        };
        let Ok(effect) = self.place(sender, key, &order, claim.veto) else { return false };
        self.block.held.push(Some(Held { sender, key, replaces, order, claim, effect }));
        prefetch_beyond(&self.block.held);
        true
    }

    /// Nothing else joins a book while orders are held, so they have the newest priorities.
    #[inline(always)]
    pub(crate) fn place_if_held(&self, order: &Resting) -> Option<usize> {
        let first = self.totals.next_priority - self.block.held.len() as u64;
        order.priority.checked_sub(first).map(|place| place as usize)
    }

    /// Queues an order that has just left the book for the seal, if it was only held.
    #[inline(always)]
    pub(crate) fn release(&mut self, order: &Resting) -> bool {
        let Some(place) = self.place_if_held(order) else { return false };
        let held = self.block.held[place].take().expect("an order leaves the book once");
        self.block.queue(Phase::Makes, &held.entry(), Claim { is_doomed: true, ..held.claim });
        true
    }

    /// Gives the held orders their outcomes, unless the block's prices, a halt or a timer now bar them.
    pub(crate) fn confirm_held(&mut self, notify: &mut impl FnMut(GatewayId, Notice)) {
        let mut all = mem::take(&mut self.block.held);
        for (place, held) in all.iter().enumerate() {
            if let Some(Some(later)) = all.get(place + AHEAD) {
                self.keys.prefetch_ticket(later.claim.ticket);
            }
            let Some(held @ Held { sender, key, order, claim, effect, .. }) = *held else { continue };
            if self.check_price(&order).is_ok() && self.overdue(order.account, sender).is_none() {
                let fate = self.conclude(&held.entry(), claim, Some(order.account), effect);
                notify(claim.gateway, Notice { sender, key, fate });
                self.block.body.catch_up();
            } else {
                self.unrest(order_id(sender, key));
                self.block.queue(Phase::Makes, &held.entry(), claim);
            }
        }
        all.clear();
        self.block.held = all;
    }
}
