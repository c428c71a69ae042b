//! Cancels: of one order, of many, and by the dead-man switch.

use tidewater_types::block::Removal;
use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::{AccountId, Effect, Key, MarketId, Rejection, SenderId};

use crate::Engine;
use crate::fences::Scope;
use crate::limits::TIMER_STEPS_PER_BLOCK;
use crate::order::{StakeList, order_id};
use crate::store::{Keyed, Slot};

/// Stakes whose orders are loaded together.
const WINDOW: usize = 32;

impl Engine {
    /// The cancel half of a replace. It runs even if the replace is itself cancelled, so that a chain
    /// of replaces leaves only its last order, whichever way round they arrive.
    #[inline]
    pub(crate) fn cancel_replaced(&mut self, sender: SenderId, key: Key, old: Key) -> Result<(), Rejection> {
        if !self.remove(order_id(sender, old), Removal::Replaced { by: key }) {
            self.cancel_early(sender, key, old)?;
        }
        Ok(())
    }

    /// Cancels an order that is queued or still on its way.
    pub(crate) fn cancel_early(&mut self, sender: SenderId, key: Key, order: Key) -> Result<(), Rejection> {
        // The cancel is remembered until the order's deadline, which must not be far off.
        if order == key || order.created().saturating_sub(KEY_FUTURE_MS) > self.now.max(key.created()) {
            return Err(Rejection::OutOfRange);
        }
        if self.keys.cancel(sender, order, self.now, self.open_height()) {
            Ok(())
        } else {
            Err(Rejection::OrderGone)
        }
    }

    pub(crate) fn cancel_all(
        &mut self,
        sender: SenderId,
        key: Key,
        account: Option<AccountId>,
        market: Option<MarketId>,
        agent: Option<SenderId>,
    ) -> Result<Effect, Rejection> {
        let is_owner = account.map(|account| self.ledger.owner(account)).transpose()? == Some(sender);
        if !is_owner && agent.is_some_and(|agent| agent != sender) {
            return Err(Rejection::NotAuthorised);
        }
        agent.map(|agent| self.senders.check(agent)).transpose()?;
        market.map(|market| self.markets.get(market)).transpose()?;
        let scope = Scope { sender: if is_owner { agent } else { Some(sender) }, account, market };
        self.fences.raise(scope, key);
        let stakes = self.stakes.in_scope(scope, Some(key));
        Ok(Effect::Swept { orders: self.sweep(&stakes, Some(key), usize::MAX, Removal::CancelAll) as u32 })
    }

    pub(crate) fn fire_dead_men(&mut self) {
        let mut steps = 0;
        while steps < TIMER_STEPS_PER_BLOCK
            && let Some((at, sender)) = self.senders.pop_dead_man(&mut self.totals.next_to_fire)
        {
            let scope = Scope { sender: Some(sender), account: None, market: None };
            self.fences.raise(scope, Key::new(at, 0));
            steps += 1 + self.sweep_all(scope, Removal::DeadMan);
        }
    }

    /// Removes every resting order in `scope`, and returns how many.
    pub(crate) fn sweep_all(&mut self, scope: Scope, cause: Removal) -> usize {
        let stakes = self.stakes.in_scope(scope, None);
        self.sweep(&stakes, None, usize::MAX, cause)
    }

    /// Removes up to `most` of the stakes' orders with keys below `below`, and returns how many.
    pub(crate) fn sweep(
        &mut self,
        stakes: &[Slot],
        below: Option<Key>,
        most: usize,
        cause: Removal,
    ) -> usize {
        let (mut found, mut removed, mut slots) = (0, 0, Vec::new());
        for window in stakes.chunks(WINDOW) {
            self.prefetch_stakes(window);
            let listed = window.iter().flat_map(|&stake| {
                StakeList::forwards(&self.orders, self.stakes.slab[stake].orders.first())
                    .take_while(|&slot| below.is_none_or(|below| self.orders[slot].key < below))
            });
            for slot in listed {
                if found == most {
                    break;
                }
                found += usize::from(!self.orders[slot].is_spent());
                slots.push(slot);
            }
        }
        self.pipeline(&slots, |engine, _, &slot| {
            if !engine.orders[slot].is_spent() {
                removed += usize::from(engine.remove(engine.orders[slot].id(), cause));
            }
            // So that no later sweep meets it. A full pile has reclaimed it already.
            if engine.orders.get(slot).is_some() {
                engine.detach(slot);
            }
        });
        stakes.iter().for_each(|&stake| self.stakes.raise_floor(&self.orders, stake));
        removed
    }
}
