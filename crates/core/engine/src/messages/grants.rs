//! Who may act on an account: minting, grants, revocations and expiry.

use std::collections::BTreeSet;

use tidewater_types::block::Removal;
use tidewater_types::orders::Limits;
use tidewater_types::{
    AccountId, Effect, HolderId, Key, MarketId, Money, Order, Price, PublicKey, Rejection, SenderId, Size,
    UnixMillis,
};

use crate::Engine;
use crate::account::closable;

use crate::fences::Scope;
use crate::grants::Terms;
use crate::matching::reaches;
use crate::store::{Keyed, Slot};

impl Engine {
    /// Whether `asker` is the operator, or the account's owner or agent. False if there is no such account.
    pub fn may_read(&self, asker: SenderId, account: AccountId) -> bool {
        self.ledger.owner(account).is_ok_and(|owner| {
            asker == owner || asker.reads_all() || self.grants.terms(account, asker).is_some()
        })
    }

    /// The sender's order list, if it may trade this account in this market.
    #[inline(always)]
    pub(crate) fn authorise(
        &mut self,
        sender: SenderId,
        account: AccountId,
        market: MarketId,
        guess: Slot,
    ) -> Result<Slot, Rejection> {
        let version = Some(self.grants.version());
        if let Some((slot, list)) = self.order_index.slab.find_near((account, sender, market), guess)
            && list.authorised_at == version
            && self.ledger.positions.get(list.position).is_some_and(|held| held.id() == (account, market))
        {
            return Ok(slot);
        }
        self.authorise_afresh(sender, account, market)
    }

    #[inline(never)]
    fn authorise_afresh(
        &mut self,
        sender: SenderId,
        account: AccountId,
        market: MarketId,
    ) -> Result<Slot, Rejection> {
        let is_limited = self.ledger.owner(account)? != sender && {
            let terms = self.grants.terms(account, sender).filter(|terms| terms.covers(market));
            terms.ok_or(Rejection::NotAuthorised)?.limits.is_some()
        };
        if self.registry.is_retired(sender) {
            return Err(Rejection::NotAuthorised);
        }
        self.check_unfrozen(account)?;
        self.markets.get(market)?;
        self.drop_idle_rows();
        let list = self.order_list(account, sender, market);
        self.order_index.slab[list].authorised_at = Some(self.grants.version());
        self.order_index.slab[list].is_limited = is_limited;
        Ok(list)
    }

    /// A reduce-only order adds nothing by itself. But the other orders on its side may have been let through because of
    /// the position that it closes.
    #[inline(never)]
    pub(crate) fn check_grant_limits(
        &self,
        agent: SenderId,
        order: &Order,
        position: Slot,
        price: Price,
        size: Size,
    ) -> Result<(), Rejection> {
        let limits = self.grants.terms(order.account, agent).and_then(|terms| terms.limits.as_deref());
        let Limits { max_order_value, max_position_value, max_distance_bps } =
            limits.copied().unwrap_or_default();
        let (market, position) = (&self.markets[order.market], &self.ledger.positions[position]);
        let fits = |lots: i64, most: Option<Money>| {
            most.is_none_or(|most| i128::from(lots) * market.worth() <= most.0)
        };
        let lots = i64::from(size.0);
        let mut reached = order.side.sign() * position.lots + position.open_lots[order.side as usize] + lots;
        if order.reduce_only {
            let closing = self.reduce_only.lots(order.account, order.market, order.side) + u64::from(size.0);
            reached -= closing.saturating_sub(closable(position.lots, order.side)) as i64;
        }
        let is_within = fits(lots, max_order_value)
            && fits(reached, max_position_value)
            && max_distance_bps
                .is_none_or(|bps| reaches(order.side, market.limit(order.side, bps.into()), price));
        if is_within { Ok(()) } else { Err(Rejection::GrantLimit) }
    }

    pub(crate) fn check_owner(&self, sender: SenderId, account: AccountId) -> Result<(), Rejection> {
        if self.ledger.owner(account)? == sender { Ok(()) } else { Err(Rejection::NotAuthorised) }
    }

    pub(crate) fn check_unfrozen(&self, account: AccountId) -> Result<(), Rejection> {
        if self.registry.is_frozen(account) { Err(Rejection::Frozen) } else { Ok(()) }
    }

    fn check_delegation(
        &self,
        sender: SenderId,
        account: AccountId,
        agent: SenderId,
    ) -> Result<(), Rejection> {
        self.check_owner(sender, account)?;
        self.senders.check(agent)?;
        if agent == sender { Err(Rejection::OutOfRange) } else { Ok(()) }
    }

    pub(crate) fn mint(&mut self, minter: SenderId, public_key: PublicKey) -> Result<Effect, Rejection> {
        if self.senders.is_holder(HolderId(minter.0)) {
            self.check_unused(&public_key)?;
        }
        let sender = self.senders.mint(minter, public_key)?;
        self.fit_tables();
        Ok(Effect::Registered { sender })
    }

    pub(crate) fn grant(
        &mut self,
        sender: SenderId,
        key: Key,
        (account, agent): (AccountId, SenderId),
        markets: &[MarketId],
        expires: Option<UnixMillis>,
        limits: Option<Limits>,
    ) -> Result<(), Rejection> {
        self.check_delegation(sender, account, agent)?;
        self.check_unfrozen(account)?;
        markets.iter().try_for_each(|&market| self.markets.get(market).map(drop))?;
        let values = limits.iter().flat_map(|limits| [limits.max_order_value, limits.max_position_value]);
        if expires.is_some_and(|expires| expires < self.now) || values.flatten().any(|value| value.0 < 0) {
            return Err(Rejection::OutOfRange);
        }
        let grantor = self.senders.holder(sender).expect("the sender was checked");
        let mut terms = Terms { markets: markets.to_vec(), expires, grantor, limits: limits.map(Box::new) };
        terms.markets.sort_unstable();
        terms.markets.dedup();
        terms.markets.shrink_to_fit();
        let left_out = self.left_out(account, agent, &terms);
        let has_expired = self.grants.is_overdue(account, agent);
        self.grants.grant(sender, account, agent, key, terms)?;
        if has_expired {
            self.sweep_all(Scope::of_agent(account, agent), Removal::GrantExpired);
        }
        // A grant replaces the one before, so orders in markets that it leaves out must go.
        for market in left_out {
            self.sweep_all(
                Scope { market: Some(market), ..Scope::of_agent(account, agent) },
                Removal::Revoked,
            );
        }
        Ok(())
    }

    /// The markets that `terms` leave out and in which the agent has orders.
    fn left_out(&mut self, account: AccountId, agent: SenderId, terms: &Terms) -> BTreeSet<MarketId> {
        if terms.markets.is_empty() {
            return BTreeSet::new();
        }
        let lists = self.order_index.in_scope(Scope::of_agent(account, agent)).into_iter();
        let markets =
            lists.filter(|&list| self.has_orders(list)).map(|list| self.order_index.slab[list].market);
        markets.filter(|&market| !terms.covers(market)).collect()
    }

    pub(crate) fn revoke(
        &mut self,
        sender: SenderId,
        key: Key,
        account: AccountId,
        agent: SenderId,
    ) -> Result<Effect, Rejection> {
        self.check_delegation(sender, account, agent)?;
        self.fire_overdue_in(Scope::of_agent(account, agent));
        self.grants.revoke(sender, account, agent, key);
        Ok(Effect::Swept { orders: self.sweep_all(Scope::of_agent(account, agent), Removal::Revoked) as u32 })
    }
}
