//! Cancels that overtake their orders, cancel-alls, and timers.

use tidewater_types::block::Removal;
use tidewater_types::{AccountId, Effect, Key, MarketId, Rejection, SenderId, UnixMillis};

use super::authority::scope_of;
use super::require;
use crate::{Engine, Fence, Scope, Sender};

const KEY_FUTURE_MS: u64 = 1_000;
/// Timers fired and orders removed, for switches and for grants each.
const TIMER_STEPS_PER_BLOCK: usize = 4096;

impl Engine {
    /// Cancels an order that is queued or still on its way.
    pub(crate) fn cancel_early(&mut self, sender: SenderId, key: Key, order: Key) -> Result<(), Rejection> {
        let is_near = order.created().saturating_sub(KEY_FUTURE_MS) <= self.now.max(key.created());
        require(order != key && is_near, Rejection::OutOfRange)?;
        let height = self.open_height();
        require(self.state.keys.cancel(sender, order, self.now, height), Rejection::OrderGone)
    }

    pub(crate) fn cancel_all(
        &mut self,
        sender: SenderId,
        key: Key,
        account: Option<AccountId>,
        market: Option<MarketId>,
        agent: Option<SenderId>,
    ) -> Result<Effect, Rejection> {
        let is_owner = account.map(|account| self.owner(account)).transpose()? == Some(sender);
        require(is_owner || agent.is_none_or(|agent| agent == sender), Rejection::NotAuthorised)?;
        agent.map(|agent| self.check_sender(agent)).transpose()?;
        market.map(|market| self.market(market)).transpose()?;
        let scope = Scope { sender: if is_owner { agent } else { Some(sender) }, account, market };
        self.raise_fence(scope, key);
        let orders = self.sweep_some(scope, |_, order| order < key, usize::MAX, Removal::CancelAll);
        Ok(Effect::Swept { orders: orders as u32 })
    }

    fn raise_fence(&mut self, scope: Scope, key: Key) {
        let key = self.state.fences.get(&scope).map_or(key, |fence| fence.key.max(key));
        self.state.fences.put(Fence { scope, key });
    }

    pub(super) fn is_fenced(&self, sender: SenderId, account: AccountId, market: MarketId, key: Key) -> bool {
        let stops = |sender, account, market| {
            self.state.fences.get(&Scope { sender, account, market }).is_some_and(|fence| key < fence.key)
        };
        [(Some(sender), None), (Some(sender), Some(account)), (None, Some(account))]
            .into_iter()
            .any(|(sender, account)| stops(sender, account, None) || stops(sender, account, Some(market)))
    }

    pub(crate) fn set_dead_man(
        &mut self,
        sender: SenderId,
        key: Key,
        at: Option<UnixMillis>,
    ) -> Result<Effect, Rejection> {
        let row = self.state.senders[&sender].clone();
        require(key >= row.dead_man_key, Rejection::Superseded)?;
        self.put_sender(Sender { dead_man: at, dead_man_key: key, ..row });
        Ok(Effect::Done)
    }

    /// The time of the sender's switch, if it is due and waits for its turn.
    pub(crate) fn overdue_switch(&self, sender: SenderId) -> Option<UnixMillis> {
        self.state.senders.get(&sender)?.dead_man.filter(|&at| at < self.switches.now)
    }

    /// Why the sender's orders on this account are as good as removed, if a timer of theirs is due.
    pub(crate) fn overdue(&self, account: AccountId, sender: SenderId) -> Option<Removal> {
        let switch = self.overdue_switch(sender).and(Some(Removal::DeadMan));
        switch.or(self.has_lapsed((account, sender)).then_some(Removal::GrantExpired))
    }

    pub(crate) fn fire_timers(&mut self) {
        self.switches.advance(self.now);
        let mut steps = 0;
        while steps < TIMER_STEPS_PER_BLOCK
            && let Some((at, sender)) = self.switches.next(&mut self.state.totals.next_to_fire)
        {
            self.put_sender(Sender { dead_man: None, ..self.state.senders[&sender].clone() });
            let scope = Scope { sender: Some(sender), ..Scope::default() };
            self.raise_fence(scope, Key::new(at, 0));
            steps += 1 + self.sweep(scope, Removal::DeadMan);
        }
        self.expiries.advance(self.now);
        steps = 0;
        while steps < TIMER_STEPS_PER_BLOCK
            && let Some((_, grant)) = self.expiries.next(&mut self.state.totals.next_to_expire)
        {
            self.end_grant(grant, Key::default());
            steps += 1 + self.sweep(scope_of(grant), Removal::GrantExpired);
        }
    }
}
