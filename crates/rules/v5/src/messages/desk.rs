//! The steps of a commit that need no book, account or record. The full rules and the lean path share them.

use tidewater_types::batch::Routed;
use tidewater_types::block::OrderRef;
use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::peer::Refused;
use tidewater_types::stamp::Stamp;
use tidewater_types::venue::Policy;
use tidewater_types::{Class, Fate, GatewayId, Height, Key, Rejection, SenderId};

use super::SealQueues;
use crate::Engine;
use crate::access::Access;
use crate::block::Switches;
use crate::block::name_of;
use crate::books::{Priority, Ticks};
use crate::clock::Clock;
use crate::fences::Fences;
use crate::keys::Keys;
use crate::limits::in_range;
use crate::shares::FairShares;

/// Where a message is judged for its share, gets its key, and waits.
pub struct Desk<'a> {
    pub clock: &'a Clock,
    /// Of the open block.
    pub height: Height,
    pub switches: Switches,
    pub policy: &'a Policy,
    pub shares: &'a mut FairShares,
    pub keys: &'a mut Keys,
    pub access: &'a Access,
    pub fences: &'a mut Fences,
    pub ticks: &'a mut Ticks,
    pub queues: &'a mut SealQueues,
    pub refusals: &'a mut Vec<Refused>,
}

/// An engine's desk. Unlike a method, it leaves the block and the books free for the lean path's other threads.
macro_rules! desk {
    ($engine:ident, $height:expr, $switches:expr, $ticks:expr) => {
        $crate::messages::desk::Desk {
            clock: &$engine.clock,
            height: $height,
            switches: $switches,
            policy: $engine.policy.get(),
            shares: &mut $engine.shares,
            keys: &mut $engine.keys,
            access: &$engine.access,
            fences: &mut $engine.fences,
            ticks: $ticks,
            queues: &mut $engine.queues,
            refusals: &mut $engine.refusals,
        }
    };
}

impl Engine {
    #[inline(always)]
    pub(crate) fn desk(&mut self) -> Desk<'_> {
        desk!(self, self.block.height(), self.block.switches(), self.books.ticks())
    }
}

impl Desk<'_> {
    pub fn fate(&self, OrderRef { sender, key }: OrderRef) -> Fate {
        self.keys.fate(sender, key, self.clock)
    }

    pub fn is_queued(&self, name: OrderRef) -> bool {
        matches!(self.fate(name), Fate::Committed { .. })
    }

    /// That of an order which is committed now.
    #[inline(always)]
    pub fn priority(&mut self, stamp: Stamp, gateway: GatewayId) -> Priority {
        self.ticks.admit(stamp, gateway, self.clock.now())
    }

    /// Returns the fate of a key that this copy could not claim. If that is queued, the copy's gateway will hear of it again.
    pub fn note_repeat(&mut self, &Routed { gateway, stamp, ref entry, .. }: &Routed) -> Fate {
        let name = name_of(entry);
        let fate = self.fate(name);
        if let Fate::Committed { content } = fate {
            self.queues.echoes.push((gateway, name));
            let is_take = entry.action.order().is_some_and(|order| order.class() == Class::Take);
            if is_take && content == entry.action.fingerprint() {
                let priority = self.priority(stamp, gateway);
                self.queues.retries.push((name, priority));
            }
        }
        fate
    }

    /// Has the message `name` cancel its sender's own `order`, which does not rest. `is_owner` if the sender has accounts.
    pub fn cancel_own(&mut self, name: OrderRef, order: Key, is_owner: bool) -> Result<(), Rejection> {
        self.check_cancellable(name.key, order)?;
        self.cancel_early(name.sender, order)?;
        // The order may be of an agent whose grant is on its way too.
        if is_owner && !self.is_queued(OrderRef { key: order, ..name }) {
            self.bar(name.sender, order);
        }
        Ok(())
    }

    /// A cancel is remembered until the order's deadline, which must not be far off.
    pub fn check_cancellable(&self, key: Key, order: Key) -> Result<(), Rejection> {
        let is_near = order.created().saturating_sub(KEY_FUTURE_MS) <= self.clock.now().max(key.created());
        in_range(order != key && (is_near || self.clock.is_spent(order)))
    }

    /// Stops any order with this key on the owner's accounts. A spent key can no longer run, so no cancel of it is kept.
    pub fn bar(&mut self, owner: SenderId, order: Key) {
        if !self.clock.is_spent(order) {
            self.fences.cancel_for_owner(owner, order);
        }
    }

    /// Cancels an order that is queued or still on its way.
    #[inline]
    pub fn cancel_early(&mut self, sender: SenderId, order: Key) -> Result<(), Rejection> {
        if !self.clock.is_spent(order) && self.keys.cancel(sender, order, self.clock.now(), self.height) {
            Ok(())
        } else {
            Err(Rejection::OrderGone)
        }
    }
}
